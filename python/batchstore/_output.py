"""The array or tensor that a lookup fills."""

import sys
import threading
from typing import Any

import numpy as np
from numpy.typing import NDArray

from batchstore._arrays import Array, check_shape, get_numpy_dtype, get_torch_dtype, is_tensor, view_tensor
from batchstore.errors import ArgumentTypeError, InvalidArgumentError


class Output:
    """The extension module writes to `buffer`. After it has finished, get_rows returns the result."""

    __slots__ = ("_rows", "buffer")

    def __init__(self, rows: Array, buffer: NDArray[Any]) -> None:
        self._rows = rows
        self.buffer = buffer

    def get_rows(self) -> Array:
        return self._rows


class _TensorOutput(Output):
    """A caller's tensor. One on a GPU is filled through pinned memory, by an asynchronous copy.

    The copy is on the stream that started the lookup. The stream that calls get_rows waits for it.
    """

    def __init__(self, out: Any) -> None:
        if out.device.type not in ("cpu", "cuda") or out.requires_grad or out.is_sparse:
            raise InvalidArgumentError("out must be a dense CPU or CUDA tensor with requires_grad=False")
        self._host_rows, self._stream = out, None
        self._copy_event: Any = None
        self._lock = threading.Lock()
        if out.is_cuda:
            torch = sys.modules["torch"]
            self._host_rows = torch.empty(out.shape, dtype=out.dtype, device="cpu", pin_memory=True)
            self._stream = torch.cuda.current_stream(out.device)
        super().__init__(out, view_tensor(self._host_rows))
        self._increment_version()

    def get_rows(self) -> Array:
        cuda = sys.modules["torch"].cuda
        with self._lock:
            if self._host_rows is not None:
                if self._stream is not None:
                    with cuda.stream(self._stream):
                        self._rows.copy_(self._host_rows, non_blocking=True)
                    self._rows.record_stream(self._stream)
                    self._copy_event = self._stream.record_event()
                self._increment_version()
                self._host_rows = None
        if self._copy_event is not None:
            cuda.current_stream(self._rows.device).wait_event(self._copy_event)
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
