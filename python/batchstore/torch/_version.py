"""What the installed PyTorch offers."""

import torch

HAS_EXTENSION_API: bool = torch.__version__ >= "2.4"
"""Custom operators, and global hooks on modules and optimizers."""
