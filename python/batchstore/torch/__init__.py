"""Embedding modules whose weights are batchstore tables, and their optimizers. See docs/training.md."""

import importlib
from typing import TYPE_CHECKING

try:
    importlib.import_module("torch")
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"batchstore.torch needs PyTorch (pip install torch): {error}") from error

from batchstore.torch._data_parallel import extend_data_parallel
from batchstore.torch._dense_optimizer import extend_torch_optimizers
from batchstore.torch._load_group import declare_load_group
from batchstore.torch._lookup import PrefetchedInput
from batchstore.torch._modules import Embedding, EmbeddingBag
from batchstore.torch._operator import register_operators
from batchstore.torch._optimizers import Adagrad, RowWiseAdagrad, SparseAdam, SparseSGD
from batchstore.torch._version import HAS_EXTENSION_API
from batchstore.torch._weight import TableWeight, drop_snapshots, list_dense_parameters

__all__ = [
    "Adagrad",
    "Embedding",
    "EmbeddingBag",
    "PrefetchedInput",
    "RowWiseAdagrad",
    "SparseAdam",
    "SparseSGD",
    "TableWeight",
    "declare_load_group",
    "drop_snapshots",
    "list_dense_parameters",
]

if HAS_EXTENSION_API:
    register_operators()
    extend_torch_optimizers()
    extend_data_parallel()

if TYPE_CHECKING:
    from batchstore.torch._torchrec import EmbeddingBagCollection as EmbeddingBagCollection
    from batchstore.torch._torchrec import EmbeddingCollection as EmbeddingCollection
else:

    def __getattr__(name):
        # TorchRec is optional and slow to import.
        if name in ("EmbeddingBagCollection", "EmbeddingCollection"):
            return getattr(importlib.import_module("batchstore.torch._torchrec"), name)
        raise AttributeError(f"module 'batchstore.torch' has no attribute {name!r}")
