"""The array or tensor that a lookup fills."""

import sys
from typing import Any

import numpy as np
from numpy.typing import NDArray

from batchstore._arrays import Array, check_shape, get_numpy_dtype, get_torch_dtype, is_tensor, view_tensor
from batchstore.errors import ArgumentTypeError, InvalidArgumentError


class Output:
    """The extension module writes to `buffer`. After it has finished, get_rows returns the result."""

    def __init__(self, rows: Array, buffer: NDArray[Any]) -> None:
        self._rows = rows
        self.buffer = buffer

    def get_rows(self) -> Array:
        return self._rows


class _TensorOutput(Output):
    """A caller's tensor. One on a GPU is filled through pinned memory, by an asynchronous copy."""

    def __init__(self, out: Any) -> None:
        if out.device.type not in ("cpu", "cuda") or out.requires_grad or out.is_sparse:
            raise InvalidArgumentError("out must be a dense CPU or CUDA tensor with requires_grad=False")
        self._host_rows = out
        if out.is_cuda:
            self._host_rows = sys.modules["torch"].empty(
                out.shape, dtype=out.dtype, device="cpu", pin_memory=True
            )
        super().__init__(out, view_tensor(self._host_rows))
        self._increment_version()

    def get_rows(self) -> Array:
        if (host_rows := self._host_rows) is not None:
            if host_rows is not self._rows:
                self._rows.copy_(host_rows, non_blocking=True)
            self._increment_version()
            self._host_rows = None
        return self._rows

    def _increment_version(self) -> None:
        """Makes a backward pass fail that saved the earlier content, as after any in-place operation."""
        if not self._rows.is_inference():
            self._rows.detach()[None][:0].zero_()


def allocate_output(ids: NDArray[np.int64], dim: int, dtype: str, as_tensor: bool) -> Output:
    shape = (*ids.shape, dim)
    if as_tensor:
        tensor = sys.modules["torch"].empty(shape, dtype=get_torch_dtype(dtype), device="cpu")
        return Output(tensor, view_tensor(tensor))
    array = np.empty(shape, get_numpy_dtype(dtype))
    return Output(array, array)


def wrap_output(out: Any, ids: NDArray[np.int64], dim: int, dtype: str) -> Output:
    """Validates the caller's `out`, which is filled in place and so is never converted."""
    is_array = isinstance(out, np.ndarray)
    if not is_array and not is_tensor(out):
        raise ArgumentTypeError(
            f"out has type {type(out).__name__}; expected a NumPy array or a torch tensor"
        )
    if out.dtype != (get_numpy_dtype(dtype) if is_array else get_torch_dtype(dtype)):
        raise ArgumentTypeError(f"out has dtype {out.dtype}; expected {dtype}")
    output = Output(out, out) if is_array else _TensorOutput(out)
    check_shape("out", output.buffer.shape, ids, dim)
    if not output.buffer.flags.carray:
        raise InvalidArgumentError("out must be C-contiguous, aligned and writable")
    if np.may_share_memory(output.buffer, ids):
        raise InvalidArgumentError("out overlaps ids")
    return output
