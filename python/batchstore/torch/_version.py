"""What the installed PyTorch offers, and the parts of it that have no public name."""

from collections.abc import Callable
from typing import Any, TypeVar

import torch

from batchstore.errors import UnsupportedOperationError

Function = TypeVar("Function", bound=Callable[..., Any])

HAS_EXTENSION_API: bool = torch.__version__ >= "2.4"
"""Custom operators, and hooks on optimizers and on accumulated gradients."""

_HAS_DATA_ACCESS_ERRORS = hasattr(torch._C, "_set_storage_data_ptr_access_error_msg")
_libraries: list[Any] = []  # The destruction of a library removes its kernels.


def disable_compilation(function: Function) -> Function:
    """Keeps torch.compile out of `function`. Unlike torch.compiler.disable, it imports Dynamo lazily."""
    return torch._disable_dynamo(function) if HAS_EXTENSION_API else function


def is_compiling() -> bool:
    return HAS_EXTENSION_API and bool(torch.compiler.is_compiling())


def is_capturing_cuda_graph() -> bool:
    return bool(torch.cuda.is_initialized() and torch.cuda.is_current_stream_capturing())


def forbid_data_access(tensor: torch.Tensor, message: str) -> None:
    """After `other.data = tensor`, kernels on `other` raise `message` and do not read a null pointer."""
    if _HAS_DATA_ACCESS_ERRORS:
        with torch._C.DisableTorchFunction():
            torch._C._set_storage_data_ptr_access_error_msg(torch._C._storage_address(tensor), message)


def forbid_data_assignment(tensor_types: tuple[type, ...]) -> None:
    """Where forbid_data_access has no effect, makes `other.data = tensor` itself raise for `tensor_types`."""
    if _HAS_DATA_ACCESS_ERRORS:
        return
    operator = torch.ops.aten._has_compatible_shallow_copy_type.default

    def check_assignment(destination: torch.Tensor, source: torch.Tensor) -> bool:
        if isinstance(source, tensor_types) and not isinstance(destination, tensor_types):
            raise UnsupportedOperationError(
                f"a {type(source).__name__} has no memory; assign its detach().clone() to .data"
            )
        return bool(operator.decompose(destination, source))

    # Only tensor subclasses with __torch_dispatch__ have this dispatch key.
    _libraries.append(library := torch.library.Library("aten", "IMPL"))
    library.impl(operator, check_assignment, "PythonTLSSnapshot")


def count_ranks() -> int:
    """Returns 0 if there is no process group."""
    distributed = torch.distributed
    return (
        int(distributed.get_world_size())
        if distributed.is_available() and distributed.is_initialized()
        else 0
    )


def get_backward_id() -> int | None:
    """Identifies the innermost backward pass that this thread is running."""
    task_id: int = torch._C._current_graph_task_id()
    return None if task_id == -1 else task_id


def call_after_backward(callback: Callable[[], object]) -> None:
    torch.autograd.Variable._execution_engine.queue_callback(callback)
