"""The parameter that stands for a table's rows in a model."""

import contextlib
import gc
import threading
import weakref
from collections.abc import Iterator, Sequence
from multiprocessing.reduction import ForkingPickler
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch.utils._pytree import tree_flatten

from batchstore._arrays import get_torch_dtype
from batchstore._row_changes import ANY_TABLE, get_observers, notify_observers
from batchstore.errors import UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._collectives import CollectiveCounts
from batchstore.torch._dense_optimizer import DeferredZeroGrad, leave_dense_optimizer
from batchstore.torch._fork import ForkOwnership
from batchstore.torch._gradient import RowGradient, make_sparse_rows
from batchstore.torch._matrix import TableMatrix
from batchstore.torch._raw_copy import RawCopies
from batchstore.torch._replica import Replica, fetch_changes
from batchstore.torch._version import (
    disable_compilation,
    forbid_data_access,
    forbid_data_assignment,
    is_in_torch_save,
)
from batchstore.torch._view import TableView

_GRAD = torch.Tensor.grad
_REQUIRES_GRAD = torch.Tensor.requires_grad

_weights: "weakref.WeakValueDictionary[int, TableWeight]" = weakref.WeakValueDictionary()


class TableWeight(torch.nn.Parameter):
    """Has the shape, dtype, device and sparse gradient of a local weight, but no elements.

    Any operation on its elements raises UnsupportedOperationError. detach() reads them, and `table` reads
    and writes them. The shape stays the same if the table grows.
    """

    def __new__(
        cls,
        table: Table,
        save_rows: bool | None,
        shape: tuple[int, ...],
        dtype: torch.dtype,
        device: torch.device,
        requires_grad: bool,
    ) -> Any:
        with torch.inference_mode(False):
            return torch.Tensor._make_wrapper_subclass(
                cls, shape, dtype=dtype, device=device, requires_grad=requires_grad
            )

    def __init__(self, table: Table, save_rows: bool | None, *_: object) -> None:
        forbid_data_access(self, "a TableWeight has no memory; assign its detach().clone() to .data")
        self.table = table
        self._initial_save_rows = save_rows
        self.modules: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self.is_trainable = self.requires_grad  # For compiled code, which cannot read requires_grad.
        self._was_trainable, self._has_pickled_handle = self.is_trainable, False
        self.optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()
        self.deferred_zero_grad: DeferredZeroGrad | None = None  # Set if a torch optimizer was given it.
        self.prefetched_lookups = get_observers(
            ANY_TABLE if table._follows_name else table._get_observed_id()
        )
        self.raw_copies = RawCopies(table)
        self.stepped_ids: dict[str, NDArray[np.int64]] = {}  # Of the last step, by the kind of its optimizer.
        self.parallel_model: weakref.ref[Any] | None = None  # The DistributedDataParallel that averages it.
        self.collective_counts = CollectiveCounts()
        self.replica = Replica(table.creation_id)
        self.ownership = ForkOwnership()
        self.broadcast_names: set[str] | None = None  # The ignored names of the last state broadcast.
        self.replacement = threading.Event()  # That of new views. See TableMatrix.
        self._pending_replacements: list[threading.Event] = []
        _weights[id(self)] = self

    def __repr__(self) -> str:
        return f"TableWeight({self.table!r}, device='{self.device}', requires_grad={self.requires_grad})"

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        if self.is_pickled_with_rows():
            return torch.nn.Parameter, (self.detach().clone(), self.requires_grad)
        if self.save_rows is not False:
            if self._was_trainable:
                raise self._make_pickle_error()
            self._has_pickled_handle = True
        return self.reduce_to_handle()

    def _make_pickle_error(self) -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"the weight of table {self.table.name!r} cannot be both pickled and trainable: the pickle holds "
            "only a handle, so training would change its rows. Save a checkpoint with state_dict() or "
            "torch.save. To pickle the handle, set save_rows=False on the table's modules."
        )

    def reduce_to_handle(self) -> tuple[Any, ...]:
        tensor_options = self.shape, self.dtype, self.device, self.requires_grad
        return _rebuild_weight, (self._was_trainable, self.table, self.save_rows, *tensor_options)

    @property
    def save_rows(self) -> bool | None:
        """Of the options of the modules that share this weight, the one that saves the most."""
        options = [module.save_rows for module in self.modules.values()]
        return max(options, key=(False, None, True).index, default=self._initial_save_rows)

    def is_pickled_with_rows(self) -> bool:
        """torch.save writes a local weight, whereas other uses of pickle copy the table's handle."""
        return self.save_rows is not False and is_in_torch_save()

    def check_pickled_as_handle(self, owner: str) -> None:
        if self.is_pickled_with_rows():
            raise UnsupportedOperationError(
                f"torch.save cannot save {owner} with the rows of table {self.table.name!r}; "
                "save its state_dict(), or create the table's modules with save_rows=False"
            )

    def __deepcopy__(self, memo: object) -> None:
        raise self.make_error("deepcopy")

    @property
    def is_leaf(self) -> bool:
        leave_dense_optimizer(self)  # Optimizer.add_param_group checks this property.
        return True

    @property
    def requires_grad(self) -> bool:
        return bool(_REQUIRES_GRAD.__get__(self))

    @requires_grad.setter
    @disable_compilation
    def requires_grad(self, requires_grad: bool) -> None:
        if requires_grad and self._has_pickled_handle and self.save_rows is not False:
            raise self._make_pickle_error()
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
        if gradient is not None and gradient.is_sparse:
            RowGradient.record_assignment(gradient)
        _GRAD.__set__(self, gradient)
        if self.has_gradient_rows():
            self.collective_counts.record_assignment()
            if self.deferred_zero_grad:
                self.deferred_zero_grad.record_assignment()

    @grad.deleter
    def grad(self) -> None:
        self.grad = None

    def has_gradient_rows(self) -> bool:
        gradient = _GRAD.__get__(self)
        return gradient is not None and (not gradient.is_sparse or gradient._nnz() != 0)

    def detach_views(self) -> None:
        """A local weight would get new memory, so the existing views are valid only until the next write."""
        self.detach_view(self.replacement)
        self.replacement = threading.Event()

    def detach_view(self, replacement: threading.Event) -> None:
        """The next step or write of the rows sets `replacement`."""
        self._pending_replacements.append(replacement)

    def invalidate_detached_views(self) -> None:
        replacements, self._pending_replacements = self._pending_replacements, []
        for replacement in replacements:
            replacement.set()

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
        self.detach_views()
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

    def make_gradient(self, ids: torch.Tensor, values: torch.Tensor, collective_count: int) -> torch.Tensor:
        """Returns what a backward pass gives autograd for this weight. `collective_count` is the lookup's."""
        if self.deferred_zero_grad:
            self.deferred_zero_grad.begin_backward(self)
        if (gradient := _GRAD.__get__(self)) is not None:
            gradient.is_coalesced_in_torch = False
        self.collective_counts.record_gradient(collective_count, self.has_gradient_rows())
        ids = ids.to(self.device, non_blocking=self.is_cuda, copy=True)
        return make_sparse_rows(ids, values.to(self.device, self.dtype), self.shape)

    def record_write(self, ids: NDArray[np.int64]) -> None:
        """Makes the prefetched inputs and raw copies of this table read `ids` again. Thread-safe."""
        notify_observers(self.table._get_observed_id(), ids)

    def join_group(self, group: Any) -> None:
        """From now on, the ranks of `group` train this weight as replicas of one model."""
        self.collective_counts.is_synchronous = True
        self.reset_replica(group)

    def reset_replica(self, group: Any) -> None:
        """All ranks of `group` call it where they would adopt the rows of rank 0."""
        previous, self.replica = self.replica, Replica(self.table.creation_id)
        self.replica.join_group(group, previous)

    def has_synchronous_trainer(self) -> bool:
        """Whether it has joined a group, and a DistributedDataParallel or a group's optimizer holds it."""
        has_model = self.parallel_model is not None and self.parallel_model() is not None
        has_optimizer = any(getattr(each, "_process_group", None) for each in self.optimizers)
        has_joined = self.collective_counts.is_synchronous and self.replica.log is not None
        return has_joined and (has_model or has_optimizer)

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
        # weight.view_as(weight) is how torch finds the node that accumulates the gradient.
        if func is aten.detach.default or (func is aten.view.default and tuple(args[1]) == weight.shape):
            return TableView(TableMatrix(weight, is_writable=False), weight.device)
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
forbid_data_assignment((TableWeight, TableView))


def check_replicas(weights: Sequence[TableWeight]) -> None:
    fetch_changes(weight.replica for weight in weights if weight._was_trainable)
    for weight in weights:
        if weight.replica.has_changes():
            weight.replica.check_rows(TableMatrix(weight, is_writable=False))


def _find_trainable_weight(table: Table) -> TableWeight | None:
    shape = (table.row_count, table.dim)
    for reference in _weights.valuerefs():
        if (weight := reference()) is None or not weight.requires_grad or weight.shape != shape:
            continue
        if weight.table.client is table.client and weight.table.creation_id == table.creation_id:
            return weight
    return None


def open_weight(table: Table, save_rows: bool | None, requires_grad: bool) -> TableWeight:
    """A trainer, which is a client, has one trainable weight per table. Each frozen module has its own."""
    if requires_grad and _find_trainable_weight(table) is not None:
        gc.collect()  # An unreachable model must not pass on its gradient, hooks, dtype or device.
        if (weight := _find_trainable_weight(table)) is not None:
            weight.ownership.claim_weight()
            return weight
    shape, dtype = (table.row_count, table.dim), get_torch_dtype(table.dtype)
    return TableWeight(table, save_rows, shape, dtype, torch.device("cpu"), requires_grad)


def list_dense_parameters(model: torch.nn.Module) -> list[torch.nn.Parameter]:
    """Returns model.parameters() without the weights of tables."""
    return [parameter for parameter in model.parameters() if not isinstance(parameter, TableWeight)]
