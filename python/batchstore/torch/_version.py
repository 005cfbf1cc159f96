"""What the installed PyTorch offers."""

from collections.abc import Callable
from typing import Any, TypeVar

import torch

Function = TypeVar("Function", bound=Callable[..., Any])

HAS_EXTENSION_API: bool = torch.__version__ >= "2.4"
"""Custom operators, and global hooks on modules and optimizers."""


def disable_compilation(function: Function) -> Function:
    """Keeps torch.compile out of `function`. Unlike torch.compiler.disable, it imports Dynamo lazily."""
    return torch._disable_dynamo(function) if HAS_EXTENSION_API else function
