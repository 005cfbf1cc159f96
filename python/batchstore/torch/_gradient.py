"""The sparse gradient of a table's weight."""

from typing import Any

import torch

from batchstore.torch._version import disable_compilation

# In torch, the result of these functions is uncoalesced if an argument is.
_UNCOALESCED_RESULTS = frozenset(
    {"add", "sub", "mul", "div", "neg", "clone", "detach", "to", "float", "double", "cpu", "cuda", "__get__"}
)
# In torch, these leave a gradient uncoalesced unless the factor is sparse.
_MULTIPLICATIONS = frozenset({"mul_", "multiply_", "__imul__", "_foreach_mul_"})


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


def _is_coalesced_in_torch(tensor: torch.Tensor) -> bool:
    return bool(tensor.is_sparse and getattr(tensor, "is_coalesced_in_torch", tensor.is_coalesced()))


class RowGradient(torch.Tensor):
    """A coalesced sparse gradient. Unlike torch's sparse tensors, it can be clipped."""

    has_added_tensor = False  # The program has added or copied another tensor to it.
    is_coalesced_in_torch = False  # If not, coalesce() returns a copy, as for a local weight's gradient.

    @staticmethod
    def record_assignment(gradient: torch.Tensor) -> None:
        """Call it before convert_tensor, for a sparse `gradient` that the program stores in `grad`."""
        if not isinstance(gradient, RowGradient):
            vars(gradient).setdefault("is_coalesced_in_torch", gradient.is_coalesced())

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
            if name in _MULTIPLICATIONS and args[1:] and not getattr(args[1], "is_sparse", False):
                for gradient in args[0] if isinstance(args[0], list | tuple) else args[:1]:
                    if isinstance(gradient, cls):
                        gradient.is_coalesced_in_torch = False
            if args and _needs_only_values(name, args[1:], kwargs):
                result = func(_extract_values(args[0]), *args[1:], **kwargs)
                return args[0] if name.endswith("_") and result is not None else result
            result = func(*args, **kwargs)
            gradients = [each for each in args if isinstance(each, cls)]
            if not all(gradient.is_coalesced_in_torch for gradient in gradients):
                if (
                    name == "coalesce" and result is args[0] and result._nnz() > 1
                ):  # One id is coalesced in torch.
                    return result.clone()
                if name in _UNCOALESCED_RESULTS and isinstance(result, torch.Tensor) and result.is_sparse:
                    result.is_coalesced_in_torch = False
            elif name == "detach" or func == torch.Tensor.data.__get__:
                result.is_coalesced_in_torch = True
            if name == "all_reduce" and args:
                args[0].is_coalesced_in_torch = True
            elif (
                (name == "copy_" or func == torch.Tensor.data.__set__)
                and args[1:]
                and isinstance(args[0], cls)
            ):
                args[0].is_coalesced_in_torch = _is_coalesced_in_torch(args[1])
            if name in ("add_", "sub_", "copy_"):
                result.has_added_tensor = True
            if name == "detach" or func == torch.Tensor.data.__get__:
                result.__class__ = cls
            return result
