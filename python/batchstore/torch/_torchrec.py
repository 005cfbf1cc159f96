"""TorchRec's EmbeddingBagCollection and EmbeddingCollection on batchstore tables."""

from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch.nn import functional
from torchrec.modules.embedding_configs import (
    BaseEmbeddingConfig,
    EmbeddingBagConfig,
    EmbeddingConfig,
    pooling_type_to_str,
)
from torchrec.modules.embedding_modules import (
    EmbeddingBagCollectionInterface,
    EmbeddingCollectionInterface,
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
from batchstore.torch._modules import Embedding, EmbeddingBag, LocalEmbedding, TableModule, fetch_embeddings
from batchstore.torch._options import SaveRows, convert_flag
from batchstore.torch._pickling import HandleHolder
from batchstore.torch._pooling import sum_bags

Source = Client | Mapping[str, Table]


def _find_table(source: Source, config: BaseEmbeddingConfig) -> Table:
    if not isinstance(source, Client) and config.name not in source:
        raise InvalidArgumentError(f"source has no table for the configuration {config.name!r}")
    table = source.open_table(config.name) if isinstance(source, Client) else source[config.name]
    shape = (config.num_embeddings, config.embedding_dim)
    if table.dim != config.embedding_dim or not (table.is_keyed or table.row_count == config.num_embeddings):
        raise InvalidArgumentError(f"the configuration {config.name!r} has shape {shape}, unlike {table!r}")
    return table


class _Collection(HandleHolder, FusedOptimizerModule):
    """Looks up the features of several tables in one call."""

    def _create_modules(
        self, source: Source, configs: list[Any], create_module: Callable[[Table, Any], TableModule]
    ) -> torch.nn.ModuleDict:
        modules = torch.nn.ModuleDict()
        for config in configs:
            if config.name in modules:
                raise InvalidArgumentError(f"tables has two configurations named {config.name!r}")
            config.feature_names = config.feature_names or [config.name]
            modules[config.name] = create_module(_find_table(source, config), config)
        self._configs = configs
        self._feature_names = [list(config.feature_names) for config in configs]
        self._output_names = [name for names in get_embedding_names_by_table(configs) for name in names]
        return modules

    def _list_modules(self) -> list[Any]:
        raise NotImplementedError

    def __deepcopy__(self, memo: object) -> None:
        raise UnsupportedOperationError(
            f"a deepcopy would follow the tables; load state_dict() into a torchrec.{type(self).__name__}"
        )

    def __reduce_ex__(self, protocol: Any) -> Any:
        for module in self._list_modules():
            module.weight.check_pickled_as_handle(f"an {type(self).__name__}")
        return super().__reduce_ex__(protocol)

    @property
    def fused_optimizer(self) -> InBackwardOptimizer:
        """DistributedModelParallel includes it in its own, whose state dict is part of a checkpoint."""
        return InBackwardOptimizer(self)

    def embedding_configs(self) -> list[Any]:
        return self._configs

    def prefetch(self, features: KeyedJaggedTensor) -> PrefetchedInput:
        """Starts the lookup for a later forward call, which sees this process's writes in between."""
        weights = [module.weight for module in self._list_modules()]
        return PrefetchedInput(weights, self._collect_ids(features.to_dict()), features)

    def _collect_ids(self, features_by_name: Mapping[str, JaggedTensor]) -> list[torch.Tensor]:
        parts = [[features_by_name[name].values() for name in names] for names in self._feature_names]
        return [torch.cat(values) if len(values) > 1 else values[0] for values in parts]

    def _fetch_features(
        self, input: KeyedJaggedTensor | PrefetchedInput
    ) -> list[tuple[Any, JaggedTensor, LocalEmbedding]]:
        """Returns the module, the input and the rows of each feature, in the order of the output names."""
        modules, features_by_name = self._list_modules(), _get_features(input).to_dict()
        embeddings = fetch_embeddings(
            modules, input if isinstance(input, PrefetchedInput) else self._collect_ids(features_by_name)
        )
        results = []
        for module, names, embedding in zip(modules, self._feature_names, embeddings, strict=True):
            id_counts = [features_by_name[name].values().numel() for name in names]
            index_parts = embedding.indices.split(id_counts) if len(names) > 1 else [embedding.indices]
            for name, indices in zip(names, index_parts, strict=True):
                part = LocalEmbedding(indices, embedding.rows, embedding.padding_idx)
                results.append((module, features_by_name[name], part))
        return results


def _get_features(input: KeyedJaggedTensor | PrefetchedInput) -> KeyedJaggedTensor:
    return input.features if isinstance(input, PrefetchedInput) else input


class EmbeddingBagCollection(_Collection, EmbeddingBagCollectionInterface):
    """Computes what torchrec.EmbeddingBagCollection does, with one lookup call for all its tables.

    `source` is a client, which opens the tables by the names in `tables`, or maps those names to tables.
    The stored rows are used as they are, so the initializers and data types in `tables` have no effect.
    `freeze` applies to all tables. To freeze one, set `embedding_bags[name].freeze`.
    """

    def __init__(
        self,
        source: Source,
        tables: list[EmbeddingBagConfig],
        is_weighted: bool = False,
        *,
        freeze: bool = True,
        save_rows: SaveRows = None,
    ) -> None:
        super().__init__()
        self._is_weighted = convert_flag("is_weighted", is_weighted)

        def create_bag(table: Table, config: EmbeddingBagConfig) -> EmbeddingBag:
            mode = pooling_type_to_str(config.pooling)
            return EmbeddingBag(table, mode, include_last_offset=True, freeze=freeze, save_rows=save_rows)

        self.embedding_bags = self._create_modules(source, tables, create_bag)
        self._output_lengths = [config.embedding_dim for config in tables for _ in config.feature_names]

    def _list_modules(self) -> list[Any]:
        return list(self.embedding_bags.values())

    def embedding_bag_configs(self) -> list[EmbeddingBagConfig]:
        return self._configs

    def is_weighted(self) -> bool:
        return self._is_weighted

    def forward(self, features: KeyedJaggedTensor | PrefetchedInput) -> KeyedTensor:
        parts = []  # Per feature, its module and the arguments of pool_rows.
        for bag, feature, embedding in self._fetch_features(features):
            weights = feature.weights().to(embedding.rows.dtype) if self._is_weighted else None
            parts.append((bag, (embedding, feature.offsets(), weights)))
        batch = _get_features(features)
        all_names = [name for names in self._feature_names for name in names]
        inverse_indices = reorder_inverse_indices(batch.inverse_indices_or_none(), all_names)
        is_trained = any(arguments[0].rows.requires_grad for _, arguments in parts)
        found = [bag.find_bags(*arguments) for bag, arguments in parts] if is_trained else [None]
        bags_by_feature = [each for each in found if each and each.bag_count == batch.stride()]
        if len(bags_by_feature) == len(parts) and not inverse_indices.numel():
            values = sum_bags(bags_by_feature)
        else:
            pooled_rows = [bag.pool_rows(*arguments).float() for bag, arguments in parts]
            values = process_pooled_embeddings(pooled_rows, inverse_indices)
        return KeyedTensor(keys=self._output_names, values=values, length_per_key=self._output_lengths)


class EmbeddingCollection(_Collection, EmbeddingCollectionInterface):
    """Computes what torchrec.EmbeddingCollection does: one row per id. See EmbeddingBagCollection.

    To freeze one table, set `embeddings[name].freeze`.
    """

    def __init__(
        self,
        source: Source,
        tables: list[EmbeddingConfig],
        *,
        need_indices: bool = False,
        freeze: bool = True,
        save_rows: SaveRows = None,
    ) -> None:
        super().__init__()
        if len(dimensions := sorted({config.embedding_dim for config in tables})) != 1:
            raise InvalidArgumentError(f"tables has the embedding_dim values {dimensions}; expected one")
        self._need_indices = convert_flag("need_indices", need_indices)
        self.embeddings = self._create_modules(
            source, tables, lambda table, _: Embedding(table, freeze=freeze, save_rows=save_rows)
        )

    def _list_modules(self) -> list[Any]:
        return list(self.embeddings.values())

    def need_indices(self) -> bool:
        return self._need_indices

    def embedding_dim(self) -> int:
        return int(self._configs[0].embedding_dim)

    def embedding_names_by_table(self) -> list[list[str]]:
        return list(get_embedding_names_by_table(self._configs))

    def forward(self, features: KeyedJaggedTensor | PrefetchedInput) -> dict[str, JaggedTensor]:
        parts = zip(self._output_names, self._fetch_features(features), strict=True)
        return {
            name: JaggedTensor(
                values=functional.embedding(*embedding).float(),
                lengths=feature.lengths(),
                weights=feature.values() if self._need_indices else None,
            )
            for name, (_, feature, embedding) in parts
        }
