"""Converts ids and rows to the C-contiguous NumPy arrays that the extension module reads.

An array or CPU tensor with the right dtype and layout is never copied. `dtype` is a table's dtype name.
"""

import functools
import operator
import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from batchstore.errors import ArgumentTypeError, InvalidArgumentError, UnsupportedOperationError

Array = Any
"""A numpy.ndarray or a torch.Tensor."""

Shape = tuple[int, ...]

_INT64 = np.dtype(np.int64)


def is_tensor(value: object) -> bool:
    torch = sys.modules.get("torch")  # No tensor can exist before torch is imported.
    return torch is not None and isinstance(value, torch.Tensor)


@functools.cache
def get_numpy_dtype(dtype: str) -> np.dtype[Any]:
    if dtype != "bfloat16":
        return np.dtype(dtype)
    try:
        import ml_dtypes
    except ImportError:
        raise ArgumentTypeError(
            "NumPy needs ml_dtypes for bfloat16 rows: pip install ml_dtypes, or pass torch tensors"
        ) from None
    bfloat16: np.dtype[Any] = np.dtype(ml_dtypes.bfloat16)
    return bfloat16


def get_torch_dtype(dtype: str) -> Any:
    return getattr(sys.modules["torch"], dtype)


def view_tensor(tensor: Any) -> NDArray[Any]:
    """Shares a CPU tensor's memory, which torch then refuses to reallocate. bfloat16 appears as int16."""
    if tensor.dtype == get_torch_dtype("bfloat16"):
        tensor = tensor.view(get_torch_dtype("int16"))
    array: NDArray[Any] = tensor.numpy()
    return array


def check_not_tracing() -> None:
    """A tracer would record the allocation of a lookup's output, but not how it is filled."""
    torch = sys.modules["torch"]
    modes = torch.utils._python_dispatch._get_current_dispatch_mode_stack()
    if torch.jit.is_tracing() or any(hasattr(mode, "tracer") for mode in modes):  # The second is make_fx.
        raise UnsupportedOperationError("a trace cannot record a call on a table; use torch.compile")


def convert_to_array(parameter: str, value: Any) -> NDArray[Any]:
    """Preserves the values; a bfloat16 tensor becomes float32."""
    try:
        if is_tensor(value):
            check_not_tracing()
            value = value.detach().cpu()
            value = (value.float() if value.dtype == get_torch_dtype("bfloat16") else value).numpy()
        return np.asarray(value)
    except (TypeError, ValueError) as error:
        raise ArgumentTypeError(f"{parameter} is not a dense rectangular array: {error}") from None


def cast_integers(parameter: str, array: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    if array.size == 0:  # An empty list has dtype float64.
        return np.empty(array.shape, dtype)
    if array.dtype.kind not in "iu":
        raise ArgumentTypeError(f"{parameter} has dtype {array.dtype}; expected integers that fit in {dtype}")
    if not np.can_cast(array.dtype, dtype):
        limits = np.iinfo(dtype)
        for value in (int(array.min()), int(array.max())):
            if not limits.min <= value <= limits.max:
                raise InvalidArgumentError(f"{parameter} contains {value}, which does not fit in {dtype}")
    return array.astype(dtype, order="C", copy=False)


def contains_bool(values: Any) -> bool:
    """NumPy silently converts a list such as [2, True] to integers."""
    if not isinstance(values, list | tuple):
        if is_tensor(values):
            return bool(values.dtype == get_torch_dtype("bool"))
        return isinstance(values, bool | np.bool_) or (
            isinstance(values, np.ndarray) and values.dtype.kind == "b"
        )
    return not {int}.issuperset(map(type, values)) and any(map(contains_bool, values))


def _convert_mixed_keys(keys: Any) -> NDArray[Any]:
    """NumPy converts a list such as [-1, 2**63] to floats, which merges keys."""
    elements = np.asarray(keys, dtype=object)
    try:
        values = list(map(operator.index, elements.flat))
    except TypeError as error:
        raise ArgumentTypeError(f"ids contains a value that is not an integer: {error}") from None
    for value in values:
        if not -(2**63) <= value < 2**64:
            raise InvalidArgumentError(f"ids contains {value}, which does not fit in 64 bits")
    return np.array([value % 2**64 for value in values], np.uint64).reshape(elements.shape)


def _reinterpret_keys(keys: Any, array: NDArray[Any]) -> NDArray[Any]:
    """`array` is NumPy's conversion of `keys`."""
    if array.dtype.kind == "O" or (array.dtype.kind == "f" and isinstance(keys, list | tuple | range)):
        array = _convert_mixed_keys(keys)
    return array.astype(np.uint64, order="C", copy=False).view(_INT64) if array.dtype.kind == "u" else array


def convert_ids(ids: Any, is_keyed: bool) -> NDArray[np.int64]:
    """A key of at least 2**63 becomes the negative number with the same bits."""
    if type(ids) is not np.ndarray and is_tensor(ids):
        ids = convert_to_array("ids", ids)
    if type(ids) is np.ndarray and ids.dtype is _INT64 and ids.flags.carray:
        return ids
    array = convert_to_array("ids", ids)
    array = cast_integers("ids", _reinterpret_keys(ids, array) if is_keyed else array, _INT64)
    if array.size != 0 and contains_bool(ids):
        raise ArgumentTypeError("ids contains a bool; expected integers")
    return array if array.flags.aligned else array.copy()


def check_overflow(parameter: str, dtype: str, infinity_count: int, converted_infinity_count: int) -> None:
    if converted_infinity_count != infinity_count:
        raise InvalidArgumentError(f"{parameter} contains a finite value that overflows {dtype}")


def cast_floats(parameter: str, array: NDArray[Any], dtype: str) -> NDArray[Any]:
    # Other libraries store bfloat16 bit patterns in 16-bit integers, so such input is ambiguous.
    is_ambiguous = dtype == "bfloat16" and array.dtype.name in ("int16", "uint16")
    if is_ambiguous or (array.dtype.kind not in "fiu" and array.dtype.name != "bfloat16"):
        raise ArgumentTypeError(f"{parameter} has dtype {array.dtype}, which is not converted to {dtype}")
    with np.errstate(over="ignore"):
        result = array.astype(get_numpy_dtype(dtype), order="C")
    check_overflow(parameter, dtype, int(np.isinf(array).sum()), int(np.isinf(result).sum()))
    return result


def check_shape(parameter: str, shape: Shape, ids: NDArray[np.int64], dim: int) -> None:
    if shape != (*ids.shape, dim) and shape != (ids.size, dim):
        raise InvalidArgumentError(f"{parameter} has shape {shape}; expected {(*ids.shape, dim)}")


def convert_rows(parameter: str, rows: Any, ids: NDArray[np.int64], dim: int, dtype: str) -> NDArray[Any]:
    """Rounds real numbers to a floating-point dtype. Integer dtypes take only integers that fit."""
    if dtype == "bfloat16" and is_tensor(rows) and rows.is_floating_point() and not rows.is_sparse:
        tensor = rows.detach().to("cpu", get_torch_dtype(dtype))
        if tensor.dtype != rows.dtype:
            check_overflow(parameter, dtype, int(rows.isinf().sum()), int(tensor.isinf().sum()))
        array = view_tensor(tensor)
    else:
        array = convert_to_array(parameter, rows)
        if array.dtype != (expected_dtype := get_numpy_dtype(dtype)):
            is_integer = expected_dtype.kind in "iu"
            array = (
                cast_integers(parameter, array, expected_dtype)
                if is_integer
                else cast_floats(parameter, array, dtype)
            )
    if array.size != 0 or ids.size != 0:
        check_shape(parameter, array.shape, ids, dim)
    return array if array.flags.c_contiguous and array.flags.aligned else array.copy()
