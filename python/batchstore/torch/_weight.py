"""The parameter that stands for a table's rows in a model."""

import contextlib
import gc
import warnings
import weakref
from collections import Counter
from collections.abc import Iterator, Mapping
from multiprocessing.reduction import ForkingPickler
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_flatten

from batchstore._arrays import get_torch_dtype
from batchstore._row_changes import ANY_TABLE, get_observers, notify_observers
from batchstore.errors import ArgumentTypeError, UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._content import TableContent, describe_content
from batchstore.torch._copies import CopyMonitor, compute_checksum
from batchstore.torch._deferred_zero_grad import DeferredZeroGrad
from batchstore.torch._fork import ForkOwnership
from batchstore.torch._gradient import RowGradient, make_sparse_rows
from batchstore.torch._keyed_content import make_content
from batchstore.torch._options import SaveRows
from batchstore.torch._snapshots import drop_unreferenced_snapshots, is_reference
from batchstore.torch._version import disable_compilation, forbid_data_access, forbid_data_assignment

_GRAD = torch.Tensor.grad
_REQUIRES_GRAD = torch.Tensor.requires_grad
_FROZEN_REFUSAL = (
    "a frozen module never writes. To overwrite the table, call requires_grad_() on the module first."
)

_weights: "weakref.WeakValueDictionary[int, TableWeight]" = weakref.WeakValueDictionary()


class _OpaqueView(torch.Tensor):
    """torch finds the node that accumulates a weight's gradient through weight.view_as(weight)."""

    __torch_function__ = torch._C._disabled_torch_function_impl

    def __new__(cls, weight: "TableWeight") -> Any:
        view = torch.Tensor._make_wrapper_subclass(
            cls, weight.shape, dtype=weight.dtype, device=weight.device
        )
        forbid_data_access(view, "a view of a TableWeight has no memory")
        view.table = weight.table
        return view

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        view = next(value for value in tree_flatten((args, kwargs))[0] if isinstance(value, cls))
        raise TableWeight.make_error(view, str(func))


class TableWeight(torch.nn.Parameter):
    """Has the shape, dtype, device and sparse gradient of a local weight, but no elements.

    Any operation on its elements raises UnsupportedOperationError. detach() copies them, and `table` reads
    and writes them. The shape stays the same if the table grows.
    """

    def __new__(
        cls,
        table: Table,
        save_rows: SaveRows,
        shape: tuple[int, ...],
        dtype: torch.dtype,
        device: torch.device,
        requires_grad: bool,
    ) -> Any:
        with torch.inference_mode(False):
            return torch.Tensor._make_wrapper_subclass(
                cls, shape, dtype=dtype, device=device, requires_grad=requires_grad
            )

    def __init__(self, table: Table, save_rows: SaveRows, *_: object) -> None:
        forbid_data_access(self, "a TableWeight has no memory; assign its detach().clone() to .data")
        self.table = table
        self._initial_save_rows = save_rows
        self.modules: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self.is_trainable = self.requires_grad  # For compiled code, which cannot read requires_grad.
        self._was_trainable = self.is_trainable
        self._is_written = False  # By a step or a load in this process.
        self.optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()
        self.deferred_zero_grad: DeferredZeroGrad | None = None  # Set if a torch optimizer was given it.
        self.observers = get_observers(ANY_TABLE if table._follows_name else table._get_observed_id())
        self._copy_monitor = CopyMonitor(describe_content(table))
        self._last_tied_entry: tuple[object, str, int] = None, "", 0  # Its load, key and checksum.
        self.state_write_counts: Counter[str] = Counter()  # Of steps and loads, by the kind of optimizer.
        self.parallel_model: weakref.ref[Any] | None = None  # The DistributedDataParallel that averages it.
        self.ownership = ForkOwnership()
        _weights[id(self)] = self

    def __repr__(self) -> str:
        return f"TableWeight({self.table!r}, device='{self.device}', requires_grad={self.requires_grad})"

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        if self.save_rows is False:
            return self.reduce_to_handle()
        if self.save_rows == "snapshot" or not (self.save_rows or self._was_trainable):
            raise self._make_pickle_error("a module", "save_rows=True to store the rows, or with ")
        return torch.nn.Parameter, (self.read_rows(), self.requires_grad)

    def _make_pickle_error(self, owner: str, alternative: str = "") -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"pickle and torch.save refuse {owner} of table {self.table.name!r} with "
            f"save_rows={self.save_rows!r}. Save its state_dict(), or create the table's modules with "
            f"{alternative}save_rows=False to store only the table's handle."
        )

    def reduce_to_handle(self) -> tuple[Any, ...]:
        tensor_options = self.shape, self.dtype, self.device, self.requires_grad
        return _rebuild_weight, (self._was_trainable, self.table, self.save_rows, *tensor_options)

    @property
    def save_rows(self) -> SaveRows:
        """Of the options of the modules that share this weight, the one that saves the most."""
        options = [module.save_rows for module in self.modules.values()]
        return max(options, key=(False, "snapshot", None, True).index, default=self._initial_save_rows)

    def check_pickled_as_handle(self, owner: str) -> None:
        if self.save_rows is not False:
            raise self._make_pickle_error(owner)

    def __deepcopy__(self, memo: object) -> None:
        raise self.make_error("deepcopy")

    @property
    def requires_grad(self) -> bool:
        return bool(_REQUIRES_GRAD.__get__(self))

    @requires_grad.setter
    @disable_compilation
    def requires_grad(self, requires_grad: bool) -> None:
        _REQUIRES_GRAD.__set__(self, requires_grad)
        self.is_trainable = requires_grad
        self._was_trainable |= requires_grad

    def requires_grad_(self, requires_grad: bool = True) -> "TableWeight":
        self.requires_grad = requires_grad
        return self

    def share_memory_(self) -> "TableWeight":
        self.ownership.share_weight()
        return self

    def is_shared(self) -> bool:
        return self.ownership.is_shared

    @contextlib.contextmanager
    def require_gradient(self) -> Iterator[None]:
        """Lets graph nodes and hooks be attached to a frozen weight, which may be trained later."""
        _REQUIRES_GRAD.__set__(self, True)
        try:
            yield
        finally:
            _REQUIRES_GRAD.__set__(self, self.is_trainable)

    @property
    @disable_compilation
    def grad(self) -> torch.Tensor | None:
        """Autograd's own gradient, which this turns into a RowGradient if it is sparse."""
        gradient = _GRAD.__get__(self)
        with torch._C.DisableTorchFunction():
            if gradient is not None and gradient.is_sparse:
                RowGradient.convert_tensor(gradient)
        return gradient

    @grad.setter
    @disable_compilation
    def grad(self, gradient: torch.Tensor | None) -> None:
        _GRAD.__set__(self, gradient)
        if self.deferred_zero_grad and self.has_gradient_rows():
            self.deferred_zero_grad.keep_gradient()

    @grad.deleter
    def grad(self) -> None:
        self.grad = None

    def has_gradient_rows(self) -> bool:
        gradient = _GRAD.__get__(self)
        return gradient is not None and (not gradient.is_sparse or gradient._nnz() != 0)

    def check_copies(self, ids: NDArray[np.int64]) -> None:
        """Precedes a lookup or a step of `ids`."""
        self._copy_monitor.check_copies(ids)

    def _make_content(self, save_rows: SaveRows) -> TableContent:
        """The entry of a weight that was never trainable needs no snapshot."""
        widths, is_initial = {"weight": self.shape[1]}, not self._was_trainable and save_rows != "snapshot"
        dtype = get_torch_dtype(self.table.dtype) if self.table.is_keyed else self.dtype
        return make_content(self.table, len(self), dtype, widths, save_rows, is_initial=is_initial)

    def _check_dense(self, operation: str) -> None:
        if self.table.is_keyed:
            raise UnsupportedOperationError(
                f"{operation} needs a matrix with a row per id, but table {self.table.name!r} is keyed. "
                "Use state_dict() or table.scan(), or save_rows=False to pickle only the table's handle."
            )

    def read_rows(self) -> torch.Tensor:
        """Returns a copy on the weight's device, which the program may change."""
        self._check_dense("a local copy")
        self._copy_monitor.check_copies()
        return self._make_content(self.save_rows).read_matrices(["weight"])["weight"].to(self.device)

    @disable_compilation
    def detach(self) -> torch.Tensor:
        """Returns a copy on the CPU. After a change of it, the weight's next use raises."""
        self._check_dense("detach() or .data")
        self._copy_monitor.check_copies()
        self._copy_monitor.add_copy(
            copy := self._make_content(self.save_rows).copy_matrices(["weight"])["weight"]
        )
        return copy.export_tensor()

    def copy_entry(self, save_rows: SaveRows) -> torch.Tensor:
        """Like detach, but may return a reference to a snapshot."""
        self._copy_monitor.check_copies()
        self._copy_monitor.add_copy(copy := self._make_content(save_rows).copy_entries(["weight"])["weight"])
        return copy.export_tensor()

    def _store_entry(self, content: TableContent, key: str, entry: torch.Tensor, load_token: object) -> None:
        """Tied local weights share one entry, whereas here the last copy would revert a change of another."""
        token, other_key, checksum = self._last_tied_entry
        if token is load_token:
            if compute_checksum(entry) != checksum:  # One may be a reference to the rows of the other.
                refusal = f"{key} would revert {other_key}; give both keys the same tensor"
                content.check_stored({"weight": entry}, refusal)
            return
        if len(self.modules) > 1:
            self._last_tied_entry = load_token, key, compute_checksum(entry)
        self.ownership.check_writer(self.table.name)
        self._is_written = True
        content.write_entries({"weight": entry})

    def load_entry(self, prefix: str, entry: Any, load_token: object) -> None:
        """`prefix` is that of the module in the state dict. `load_token` identifies the model's load."""
        content = self._make_content(self.save_rows)
        content.check_entries({"weight": entry}, prefix)
        if not is_reference(entry) or entry[1]:
            if self.requires_grad:
                self._store_entry(content, f"{prefix}weight", entry, load_token)
            else:
                content.check_stored({"weight": entry}, _FROZEN_REFUSAL)
        elif self._was_trainable:
            message = (
                f"{prefix}weight was saved without its rows while table {self.table.name!r} was frozen, "
                'so it cannot undo the training since. To save a frozen table, pass save_rows="snapshot".'
            )
            if self._is_written:
                raise UnsupportedOperationError(message)
            warnings.warn(message, RuntimeWarning, stacklevel=1)  # Another process may have trained it.
        self._copy_monitor.accept_changes()

    def convert_to(self, dtype: torch.dtype, device: torch.device) -> None:
        """Like Module.to on a local parameter, keeps this object, to which optimizers may refer."""
        if (dtype, device) == (self.dtype, self.device):
            return
        table_dtype = get_torch_dtype(self.table.dtype)
        if dtype != self.dtype and torch.promote_types(self.dtype, table_dtype) != self.dtype:
            raise UnsupportedOperationError(
                f"table {self.table.name!r} keeps its {table_dtype} rows, whereas a local weight that is "
                f"converted from {self.dtype} to {dtype} would stay rounded. Convert only the outputs, "
                "or delete the module and create a new one."
            )
        self.ownership.is_shared = False
        gradient, self.grad = self.grad, None
        torch.Tensor.data.__set__(
            self, TableWeight(self.table, self.save_rows, self.shape, dtype, device, False)
        )
        if gradient is not None:
            self.grad = gradient.to(device, dtype)

    @property
    def data(self) -> torch.Tensor:
        return self.detach()

    @data.setter
    def data(self, _: torch.Tensor) -> None:
        raise self.make_error("assignment to .data")

    def make_gradient(self, ids: torch.Tensor, values: torch.Tensor) -> torch.Tensor:
        """Returns what a backward pass gives autograd for this weight."""
        if self.deferred_zero_grad:
            self.deferred_zero_grad.begin_backward(self)
        ids = ids.to(self.device, non_blocking=self.is_cuda, copy=True)
        return make_sparse_rows(ids, values.to(self.device, self.dtype), self.shape)

    def record_step(self, ids: NDArray[np.int64]) -> None:
        self._is_written = True
        notify_observers(self.table._get_observed_id(), ids)  # Other ranks have written some of them.
        if self.deferred_zero_grad:
            self.deferred_zero_grad.end_step(self)

    def make_error(self, operation: str) -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"{operation} needs the elements of a weight whose rows are in table {self.table.name!r}. "
            "Read and write them through weight.table, train them with an optimizer of batchstore.torch, "
            "and give other code batchstore.torch.list_dense_parameters(model). "
            "For FSDP's fully_shard, pass ignored_params={weight}."
        )

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        weight = next(value for value in tree_flatten((args, kwargs))[0] if isinstance(value, cls))
        aten = torch.ops.aten
        if func is aten.detach.default or (func is aten.view.default and tuple(args[1]) == weight.shape):
            return _OpaqueView(weight)
        if func is aten.zeros_like.default:  # The gradient of the step that initializes an optimizer's state.
            values = torch.empty(0, weight.shape[1], dtype=weight.dtype, device=weight.device)
            return make_sparse_rows(values[:, 0].long(), values, weight.shape)
        raise weight.make_error(str(func))


def _rebuild_weight(was_trainable: bool, *arguments: Any) -> TableWeight:
    weight = TableWeight(*arguments)
    weight._was_trainable = was_trainable
    return weight.share_memory_()


# multiprocessing shares a local weight's memory with the other process, which a handle matches.
ForkingPickler.register(TableWeight, lambda weight: weight.share_memory_().reduce_to_handle())
forbid_data_assignment((TableWeight, _OpaqueView))


def _get_weight_shape(table: Table) -> tuple[int, int]:
    """A keyed table's gradient has the keys as its indices, which may be negative or exceed any size.

    torch does not check them, so the size must make grad.to_dense() fail to allocate.
    """
    return 2**59 // table.dim if table.is_keyed else table.row_count, table.dim


def _find_trainable_weight(table: Table) -> TableWeight | None:
    shape = _get_weight_shape(table)
    for reference in _weights.valuerefs():
        if (weight := reference()) is None or not weight.requires_grad or weight.shape != shape:
            continue
        if weight.table.client is table.client and weight.table.creation_id == table.creation_id:
            return weight
    return None


def open_weight(table: Table, save_rows: SaveRows, requires_grad: bool) -> TableWeight:
    """A trainer, which is a client, has one trainable weight per table. Each frozen module has its own."""
    if requires_grad and _find_trainable_weight(table) is not None:
        gc.collect()  # An unreachable model must not pass on its gradient, hooks, dtype or device.
        if (weight := _find_trainable_weight(table)) is not None:
            weight.ownership.claim_weight()
            return weight
    shape, dtype = _get_weight_shape(table), get_torch_dtype(table.dtype)
    return TableWeight(table, save_rows, shape, dtype, torch.device("cpu"), requires_grad)


def list_dense_parameters(model: torch.nn.Module) -> list[torch.nn.Parameter]:
    """Returns model.parameters() without the weights of tables."""
    return [parameter for parameter in model.parameters() if not isinstance(parameter, TableWeight)]


def drop_snapshots(model: torch.nn.Module, *, keep: list[Mapping[Any, Any]]) -> list[str]:
    """Drops the snapshots that state_dict() has taken of the model's tables, and returns their names.

    Keeps those to which the state dicts in `keep` refer, at any depth.
    """
    if not isinstance(keep, list | tuple) or not all(isinstance(each, Mapping) for each in keep):
        raise ArgumentTypeError(f"keep has type {type(keep).__name__}; expected a list of only state dicts")
    weights = [parameter for parameter in model.parameters() if isinstance(parameter, TableWeight)]
    return drop_unreferenced_snapshots([weight.table for weight in weights], keep)
