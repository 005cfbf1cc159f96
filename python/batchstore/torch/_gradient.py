"""The sparse gradient of a table's weight."""

from typing import Any

import torch

from batchstore.torch._version import disable_compilation


def make_sparse_rows(ids: torch.Tensor, values: torch.Tensor, shape: torch.Size) -> torch.Tensor:
    """`ids` must be in range, and on the device of `values`."""
    return torch.ops.aten._sparse_coo_tensor_unsafe(
        ids[None], values, shape, dtype=values.dtype, layout=torch.sparse_coo, device=values.device
    )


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
    # The maximum norm of an empty tensor is undefined.
    return gradient._values() if gradient._nnz() else gradient._values().new_zeros(1)


class RowGradient(torch.Tensor):
    """A coalesced sparse gradient. Unlike torch's sparse tensors, it can be clipped."""

    @classmethod
    def wrap_tensor(cls, tensor: torch.Tensor) -> "RowGradient":
        gradient: RowGradient = torch.Tensor._make_subclass(cls, tensor)
        return gradient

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
            is_alias = name == "detach" or func == torch.Tensor.data.__get__
            return cls.wrap_tensor(result) if is_alias else result
