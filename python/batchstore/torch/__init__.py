"""Embedding modules whose weights are batchstore tables, and their optimizers. See docs/training.md."""

import importlib
from typing import TYPE_CHECKING

try:
    importlib.import_module("torch")
except ModuleNotFoundError as error:
    raise ModuleNotFoundError(f"batchstore.torch needs PyTorch (pip install torch): {error}") from error

from batchstore.torch._lookup import PrefetchedInput
from batchstore.torch._modules import Embedding, EmbeddingBag
from batchstore.torch._optimizers import Adagrad, RowWiseAdagrad, SparseAdam, SparseSGD
from batchstore.torch._weight import TableWeight, list_dense_parameters

__all__ = [
    "Adagrad",
    "Embedding",
    "EmbeddingBag",
    "PrefetchedInput",
    "RowWiseAdagrad",
    "SparseAdam",
    "SparseSGD",
    "TableWeight",
    "list_dense_parameters",
]

if TYPE_CHECKING:
    from batchstore.torch._torchrec import EmbeddingBagCollection as EmbeddingBagCollection
else:

    def __getattr__(name):
        # TorchRec is optional and slow to import.
        if name == "EmbeddingBagCollection":
            return importlib.import_module("batchstore.torch._torchrec").EmbeddingBagCollection
        raise AttributeError(f"module 'batchstore.torch' has no attribute {name!r}")
