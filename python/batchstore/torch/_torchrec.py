"""TorchRec's EmbeddingBagCollection on batchstore tables."""

from collections.abc import Mapping
from typing import Any

import torch
from torchrec.modules.embedding_configs import EmbeddingBagConfig, pooling_type_to_str
from torchrec.modules.embedding_modules import (
    EmbeddingBagCollectionInterface,
    get_embedding_names_by_table,
    process_pooled_embeddings,
    reorder_inverse_indices,
)
from torchrec.optim.fused import FusedOptimizerModule
from torchrec.sparse.jagged_tensor import JaggedTensor, KeyedJaggedTensor, KeyedTensor

from batchstore.client import Client
from batchstore.errors import InvalidArgumentError, UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._fused_optimizer import InBackwardOptimizer
from batchstore.torch._lookup import PrefetchedInput
from batchstore.torch._modules import EmbeddingBag, LocalEmbedding, fetch_embeddings
from batchstore.torch._options import SaveRows, convert_flag
from batchstore.torch._pickling import HandleHolder
from batchstore.torch._pooling import sum_bags


def _find_table(source: Client | Mapping[str, Table], config: EmbeddingBagConfig) -> Table:
    if not isinstance(source, Client) and config.name not in source:
        raise InvalidArgumentError(f"source has no table for the configuration {config.name!r}")
    table = source.open_table(config.name) if isinstance(source, Client) else source[config.name]
    if (table.row_count, table.dim) != (shape := (config.num_embeddings, config.embedding_dim)):
        raise InvalidArgumentError(f"the configuration {config.name!r} has shape {shape}, unlike {table!r}")
    return table


class EmbeddingBagCollection(HandleHolder, EmbeddingBagCollectionInterface, FusedOptimizerModule):
    """Computes what torchrec.EmbeddingBagCollection does, with one lookup call for all its tables.

    `source` is a client, which opens the tables by the names in `tables`, or maps those names to tables.
    The stored rows are used as they are, so the initializers and data types in `tables` have no effect.
    `freeze` applies to all tables. To freeze one, set `embedding_bags[name].freeze`.
    """

    def __init__(
        self,
        source: Client | Mapping[str, Table],
        tables: list[EmbeddingBagConfig],
        is_weighted: bool = False,
        *,
        freeze: bool = True,
        save_rows: SaveRows = None,
    ) -> None:
        super().__init__()
        self._configs = tables
        self._is_weighted = convert_flag("is_weighted", is_weighted)
        self.embedding_bags = torch.nn.ModuleDict()
        for config in tables:
            if config.name in self.embedding_bags:
                raise InvalidArgumentError(f"tables has two configurations named {config.name!r}")
            config.feature_names = config.feature_names or [config.name]
            self.embedding_bags[config.name] = EmbeddingBag(
                _find_table(source, config),
                pooling_type_to_str(config.pooling),
                include_last_offset=True,
                freeze=freeze,
                save_rows=save_rows,
            )
        self._feature_names = [list(config.feature_names) for config in tables]
        self._output_names = [name for names in get_embedding_names_by_table(tables) for name in names]
        self._output_lengths = [config.embedding_dim for config in tables for _ in config.feature_names]

    def __deepcopy__(self, memo: object) -> None:
        raise UnsupportedOperationError(
            "a deepcopy would follow the tables; load state_dict() into a torchrec.EmbeddingBagCollection"
        )

    def __reduce_ex__(self, protocol: Any) -> Any:
        for bag in self.embedding_bags.values():
            bag.weight.check_pickled_as_handle("an EmbeddingBagCollection")
        return super().__reduce_ex__(protocol)

    @property
    def fused_optimizer(self) -> InBackwardOptimizer:
        """DistributedModelParallel includes it in its own, whose state dict is part of a checkpoint."""
        return InBackwardOptimizer(self)

    def embedding_bag_configs(self) -> list[EmbeddingBagConfig]:
        return self._configs

    def is_weighted(self) -> bool:
        return self._is_weighted

    def prefetch(self, features: KeyedJaggedTensor) -> PrefetchedInput:
        """Starts the lookup for a later forward call, which sees this process's writes in between."""
        weights = [bag.weight for bag in self.embedding_bags.values()]
        return PrefetchedInput(weights, self._collect_ids(features.to_dict()), features)

    def forward(self, features: KeyedJaggedTensor | PrefetchedInput) -> KeyedTensor:
        prefetched = None
        if isinstance(features, PrefetchedInput):
            prefetched, features = features, features.features
        bags, features_by_name = list(self.embedding_bags.values()), features.to_dict()
        embeddings = fetch_embeddings(
            bags, self._collect_ids(features_by_name) if prefetched is None else prefetched
        )
        parts = []  # Per feature, its module and the arguments of pool_rows.
        for bag, names, embedding in zip(bags, self._feature_names, embeddings, strict=True):
            id_counts = [features_by_name[name].values().numel() for name in names]
            index_parts = embedding.indices.split(id_counts) if len(names) > 1 else [embedding.indices]
            for name, indices in zip(names, index_parts, strict=True):
                feature = features_by_name[name]
                weights = feature.weights().to(embedding.rows.dtype) if self._is_weighted else None
                parts.append(
                    (
                        bag,
                        (
                            LocalEmbedding(indices, embedding.rows, embedding.padding_idx),
                            feature.offsets(),
                            weights,
                        ),
                    )
                )
        all_names = [name for names in self._feature_names for name in names]
        inverse_indices = reorder_inverse_indices(features.inverse_indices_or_none(), all_names)
        is_trained = any(each.rows.requires_grad for each in embeddings)
        found = [bag.find_bags(*arguments) for bag, arguments in parts] if is_trained else [None]
        bags_by_feature = [each for each in found if each and each.bag_count == features.stride()]
        if len(bags_by_feature) == len(parts) and not inverse_indices.numel():
            values = sum_bags(bags_by_feature)
        else:
            pooled_rows = [bag.pool_rows(*arguments).float() for bag, arguments in parts]
            values = process_pooled_embeddings(pooled_rows, inverse_indices)
        return KeyedTensor(keys=self._output_names, values=values, length_per_key=self._output_lengths)

    def _collect_ids(self, features_by_name: Mapping[str, JaggedTensor]) -> list[torch.Tensor]:
        parts = [[features_by_name[name].values() for name in names] for names in self._feature_names]
        return [torch.cat(values) if len(values) > 1 else values[0] for values in parts]
