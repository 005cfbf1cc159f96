"""The sparse gradient of a table's weight."""

from functools import cached_property
from typing import Any

import torch

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._version import disable_compilation


def make_sparse_rows(ids: torch.Tensor, values: torch.Tensor, shape: torch.Size) -> torch.Tensor:
    """`ids` must be in range, and on the device of `values`."""
    return torch.ops.aten._sparse_coo_tensor_unsafe(
        ids[None], values, shape, dtype=values.dtype, layout=torch.sparse_coo, device=values.device
    )


def _has_ascending_ids(gradient: torch.Tensor) -> bool:
    """Autograd forgets that a lookup's gradient is coalesced. Checking that is cheaper than a sorted copy."""
    ids = gradient._indices()[0]
    return gradient.is_cpu and gradient.sparse_dim() == 1 and bool((ids[1:] > ids[:-1]).all())


def _is_scalar(value: Any) -> bool:
    return isinstance(value, int | float) or (isinstance(value, torch.Tensor) and value.dim() == 0)


def _needs_only_values(name: str, arguments: tuple[Any, ...], options: dict[str, Any]) -> bool:
    """Whether the rows that a sparse gradient omits neither affect the function `name` nor change by it."""
    if name in ("norm", "linalg_vector_norm", "_foreach_norm"):
        return len(arguments) <= 1 and options.get("dim") is None
    if name in ("mul_", "div_", "_foreach_mul_", "_foreach_div_"):
        return len(arguments) == 1 and _is_scalar(arguments[0])
    if name in ("clamp_", "_foreach_clamp_min_", "_foreach_clamp_max_"):
        limits = dict(zip(["max"] if "max" in name else ["min", "max"], arguments, strict=False)) | options
        low, high = (0 if limits.get(key) is None else limits[key] for key in ("min", "max"))
        return _is_scalar(low) and _is_scalar(high) and bool(low <= 0 <= high)
    return False


def _extract_values(gradient: Any) -> Any:
    if isinstance(gradient, list | tuple):
        return [_extract_values(element) for element in gradient]
    if not isinstance(gradient, RowGradient):
        return gradient
    values = (
        gradient.coalesce().values()
        if gradient.requires_grad and torch.is_grad_enabled()
        else gradient._values()
    )
    # The maximum norm of an empty tensor is undefined.
    return values if gradient._nnz() else values.new_zeros(1)


class RowGradient(torch.Tensor):
    """A coalesced sparse gradient. Unlike torch's sparse tensors, it can be clipped."""

    @cached_property
    def _coalesced_copies(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Each result of coalesce() since the last step, and its original values."""
        return []

    def check_coalesced_copies(self, table_name: str) -> None:
        """In torch, the ids and the device decide whether coalesce() copies or returns the gradient."""
        copies, self._coalesced_copies[:] = list(self._coalesced_copies), []
        if not all(
            copy._values().shape == values.shape and copy._values().allclose(values, 0, 0, True)
            for copy, values in copies
        ):
            raise UnsupportedOperationError(
                f"grad.coalesce() of table {table_name!r} returned a copy, which was changed in place. "
                "Assign it to grad to apply the change, or clone() it first."
            )

    @classmethod
    def convert_tensor(cls, gradient: torch.Tensor) -> None:
        """Works in place, because the program and autograd may both refer to the sparse `gradient`."""
        if not gradient.is_coalesced():
            with torch.inference_mode(False), torch.no_grad():
                if _has_ascending_ids(gradient):
                    gradient._coalesced_(True)
                else:
                    gradient.copy_(gradient.coalesce())
        gradient.__class__ = cls

    def __deepcopy__(self, memo: object) -> torch.Tensor:
        return self.clone()

    def __reduce_ex__(self, protocol: Any) -> Any:
        return self.clone().__reduce_ex__(protocol)

    @classmethod
    @disable_compilation
    def __torch_function__(cls, func: Any, types: Any, args: tuple[Any, ...] = (), kwargs: Any = None) -> Any:
        name, kwargs = func.__name__, kwargs or {}
        with torch._C.DisableTorchFunction():
            if args and _needs_only_values(name, args[1:], kwargs):
                result = func(_extract_values(args[0]), *args[1:], **kwargs)
                return args[0] if name.endswith("_") and result is not None else result
            result = func(*args, **kwargs)
            gradient = args[0] if args and isinstance(args[0], cls) else None
            if gradient is not None and name == "coalesce":
                result = result.clone()
                gradient._coalesced_copies.append((result, result._values().clone()))
            elif gradient is not None and (name in ("copy_", "zero_") or func == torch.Tensor.data.__set__):
                gradient._coalesced_copies.clear()
            if name == "detach" or func == torch.Tensor.data.__get__:
                result.__class__ = cls
                result._coalesced_copies = args[0]._coalesced_copies
            return result
