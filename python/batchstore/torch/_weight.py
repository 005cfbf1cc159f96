"""The parameter that stands for a table's rows in a model."""

import weakref
from typing import Any

import torch
from torch.utils._pytree import tree_flatten

from batchstore.errors import UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._gradient import GradientState, RowGradient, make_sparse_rows
from batchstore.torch._version import disable_compilation

_GRAD = torch.Tensor.grad
_REQUIRES_GRAD = torch.Tensor.requires_grad


class TableWeight(torch.nn.Parameter):
    """Has the shape, dtype, device and sparse gradient of a local weight, but no elements.

    Any operation on its elements raises UnsupportedOperationError. `table` reads and writes them.
    The shape stays the same if the table grows.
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
        self.table = table
        self.save_rows = save_rows
        self.gradient_state = GradientState(self.requires_grad)
        self.optimizers: weakref.WeakSet[torch.optim.Optimizer] = weakref.WeakSet()
        self.prefetched_lookups: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self.parallel_models: weakref.WeakSet[torch.nn.Module] = weakref.WeakSet()  # With several ranks.

    def __repr__(self) -> str:
        return f"TableWeight({self.table!r}, device='{self.device}', requires_grad={self.requires_grad})"

    def __reduce_ex__(self, protocol: object) -> tuple[Any, ...]:
        return TableWeight, (
            self.table,
            self.save_rows,
            self.shape,
            self.dtype,
            self.device,
            self.requires_grad,
        )

    def __deepcopy__(self, memo: object) -> None:
        raise self._make_error("deepcopy")

    @property
    def requires_grad(self) -> bool:
        return bool(_REQUIRES_GRAD.__get__(self))

    @requires_grad.setter
    @disable_compilation
    def requires_grad(self, requires_grad: bool) -> None:
        _REQUIRES_GRAD.__set__(self, requires_grad)
        self.gradient_state.is_trainable = requires_grad

    def requires_grad_(self, requires_grad: bool = True) -> "TableWeight":
        self.requires_grad = requires_grad
        return self

    @property
    @disable_compilation
    def grad(self) -> torch.Tensor | None:
        gradient = _GRAD.__get__(self)
        with torch._C.DisableTorchFunction():
            is_sparse = gradient is not None and gradient.is_sparse
            if is_sparse and not (isinstance(gradient, RowGradient) and gradient.is_coalesced()):
                gradient = RowGradient.wrap_tensor(gradient.coalesce(), self.gradient_state)
                _GRAD.__set__(self, gradient)
        return gradient

    @grad.setter
    @disable_compilation
    def grad(self, gradient: torch.Tensor | None) -> None:
        _GRAD.__set__(self, gradient)
        if gradient is None:
            self.gradient_state.is_applied = False

    @grad.deleter
    def grad(self) -> None:
        self.grad = None

    def convert_to(self, dtype: torch.dtype, device: torch.device) -> None:
        """Like Module.to on a local parameter, keeps this object, to which optimizers may refer."""
        if (dtype, device) == (self.dtype, self.device):
            return
        gradient = self.grad
        _GRAD.__set__(self, None)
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
        raise self._make_error("assignment to .data")

    def make_gradient(self, ids: torch.Tensor, values: torch.Tensor) -> torch.Tensor:
        """Returns what a backward pass gives autograd for this weight, to accumulate in `grad`."""
        state, previous = self.gradient_state, _GRAD.__get__(self)
        state.is_applied = state.is_applied and previous is not None and previous._nnz() != 0
        state.is_unscaled, state.process_group, state.skipped_gradient = False, None, None
        return make_sparse_rows(ids.to(self.device), values.to(self.device, self.dtype), self.shape)

    def _make_error(self, operation: str) -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"{operation} needs the elements of a weight whose rows are in table {self.table.name!r}. "
            "Read and write them through weight.table, train them with an optimizer of batchstore.torch, "
            "and give other code batchstore.torch.list_dense_parameters(model)."
        )

    @classmethod
    def __torch_dispatch__(cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        weight = next(value for value in tree_flatten((args, kwargs))[0] if isinstance(value, cls))
        aten = torch.ops.aten
        if func is aten.detach.default:
            return cls(weight.table, weight.save_rows, weight.shape, weight.dtype, weight.device, False)
        if (
            func is aten.full_like.default
        ):  # torch.optim.Adagrad allocates state even for what it never updates.
            return torch.full((), args[1], dtype=weight.dtype, device=weight.device).expand(weight.shape)
        raise weight._make_error(str(func))


def list_dense_parameters(model: torch.nn.Module) -> list[torch.nn.Parameter]:
    """Returns model.parameters() without the weights of tables."""
    return [parameter for parameter in model.parameters() if not isinstance(parameter, TableWeight)]
