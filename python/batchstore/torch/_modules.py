"""Embedding and EmbeddingBag."""

import copy
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import torch
from torch.nn import functional

from batchstore._arguments import check_type
from batchstore._arrays import convert_ids
from batchstore.errors import ArgumentTypeError, InvalidArgumentError, UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._autograd import GatheredRows, create_proxy
from batchstore.torch._lookup import PrefetchedInput, check_weights, create_handle
from batchstore.torch._options import SaveRows, convert_flag, convert_save_rows
from batchstore.torch._pickling import HandleHolder
from batchstore.torch._pooling import Bags, check_offsets, find_bags, sum_bags
from batchstore.torch._version import is_compiling
from batchstore.torch._weight import TableWeight, open_weight

# Attributes of the torch.nn modules that a program can assign, with the only value that a table supports.
_FIXED_OPTIONS = {"max_norm": None, "scale_grad_by_freq": False, "sparse": True}


class LocalEmbedding(NamedTuple):
    """The arguments for which functional.embedding gives the result of a lookup."""

    indices: torch.Tensor
    rows: torch.Tensor
    padding_idx: int | None


class TableModule(HandleHolder, torch.nn.Module):
    """A module whose one parameter is the weight of a table."""

    weight: TableWeight
    save_rows: SaveRows

    def __init__(self, table: Table, padding_idx: int | None, freeze: bool, save_rows: SaveRows) -> None:
        torch.nn.Module.__init__(self)  # That of torch.nn.Embedding would allocate a local weight.
        if "float" not in check_type("table", table, Table).dtype:
            raise ArgumentTypeError(f"table {table.name!r} has dtype {table.dtype}; expected floating point")
        row_count = table.row_count
        if padding_idx is not None and not table.is_keyed and not -row_count <= padding_idx < row_count:
            raise InvalidArgumentError(f"padding_idx is {padding_idx}; expected [{-row_count}, {row_count})")
        self.num_embeddings = row_count
        self.embedding_dim = table.dim
        self.save_rows = save_rows
        self.norm_type = 2.0
        self.weight = open_weight(table, self.save_rows, requires_grad=not convert_flag("freeze", freeze))
        self.padding_idx = padding_idx
        self.__dict__.update(_FIXED_OPTIONS)

    def __setattr__(self, name: str, value: Any) -> None:
        if name in _FIXED_OPTIONS and value != _FIXED_OPTIONS[name]:
            raise UnsupportedOperationError(f"{name} is {value}; tables support only {_FIXED_OPTIONS[name]}")
        if name == "padding_idx" and value is not None and self.table.is_keyed:
            value = int(convert_ids(value, is_keyed=True))
        elif name == "padding_idx" and value is not None and value < 0:
            value += self.num_embeddings
        super().__setattr__(name, convert_save_rows(value) if name == "save_rows" else value)

    @property
    def table(self) -> Table:
        return self.weight.table

    @property
    def freeze(self) -> bool:
        return not self.weight.requires_grad

    @freeze.setter
    def freeze(self, freeze: bool) -> None:
        self.weight.requires_grad = not convert_flag("freeze", freeze)

    def extra_repr(self) -> str:
        return f"{self.table!r}, padding_idx={self.padding_idx}, freeze={self.freeze}"

    def reset_parameters(self) -> None:
        """Raises, because code that resets every module would silently skip one without this method."""
        raise self.weight.make_error("reset_parameters")

    def prefetch(self, input: Any) -> PrefetchedInput:
        """Starts the lookup for a later forward call, which sees this process's writes in between."""
        return PrefetchedInput([self.weight], [input])

    def register_parameter(self, name: str, param: torch.nn.Parameter | None) -> None:
        if name == "weight" and not isinstance(param, TableWeight):
            raise UnsupportedOperationError(
                "weight cannot be replaced by a local tensor; write it with table.put"
            )
        super().register_parameter(name, param)
        self._bind_weight()

    def _bind_weight(self) -> None:
        """Sets the attributes through which compiled code reaches the weight."""
        self.weight.modules[id(self)] = self
        self._handle = create_handle(self)
        self._bound_weights = (self.weight,)  # A tuple is not registered as a parameter.
        self._proxy = create_proxy(self.weight)

    def __getstate__(self) -> dict[str, Any]:
        return {**self.__dict__, "_handle": None, "_proxy": None}

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__({"save_rows": state["_parameters"]["weight"].save_rows, **state})
        self._bind_weight()

    def __deepcopy__(self, memo: dict[int, Any]) -> torch.nn.Module:
        """Returns the torch.nn module with the present rows: a second handle would follow the table."""
        if type(self) not in (Embedding, EmbeddingBag) or self._forward_hooks or self._forward_pre_hooks:
            raise UnsupportedOperationError(
                "deepcopy supports no subclass of a batchstore module, and no hook on one"
            )
        weight = self.weight
        if id(weight) not in memo:
            memo[id(weight)] = torch.nn.Parameter(weight.read_rows(), weight.requires_grad)
        module = memo[id(self)] = object.__new__(self._get_local_type())
        module.__setstate__(copy.deepcopy(self._get_local_state(), memo))
        return module

    def __reduce_ex__(self, protocol: Any) -> Any:
        """Like deepcopy, gives the torch.nn module with the present rows."""
        if type(self) in (Embedding, EmbeddingBag) and self.weight.save_rows is not False:
            return object.__new__, (self._get_local_type(),), self._get_local_state()
        self.weight.check_pickled_as_handle("a subclass of a batchstore module")
        return super().__reduce_ex__(protocol)

    def _get_local_type(self) -> Any:
        return torch.nn.EmbeddingBag if isinstance(self, EmbeddingBag) else torch.nn.Embedding

    def _get_local_state(self) -> dict[str, Any]:
        own_names = {"_handle", "_proxy", "_bound_weights", "_compiled_call_impl", "save_rows"}
        state = {name: value for name, value in vars(self).items() if name not in own_names}
        return state | {"sparse": state.get("mode") != "max"}

    def _apply(self, fn: Callable[[torch.Tensor], torch.Tensor], *arguments: Any, **options: Any) -> Any:
        weight = self.weight
        converted = fn(torch.empty(0, dtype=weight.dtype, device=weight.device))
        weight.convert_to(converted.dtype, converted.device)
        if converted.is_shared() and not converted.is_cuda:  # Every CUDA tensor counts as shared.
            weight.share_memory_()
        self._bind_weight()
        self._parameters["weight"] = None  # A subclass may have more to convert.
        try:
            return super()._apply(fn, *arguments, **options)
        finally:
            self._parameters["weight"] = weight

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars=True)  # detach() would copy the weight.
        for name, _ in (*self.named_parameters(recurse=False), *self.named_buffers(recurse=False)):
            if not keep_vars and name != "weight" and prefix + name in destination:
                destination[prefix + name] = destination[prefix + name].detach()
        if self.save_rows is False:
            del destination[prefix + "weight"]
        elif not keep_vars:
            destination[prefix + "weight"] = self.weight.copy_entry(self.save_rows)

    def _load_from_state_dict(
        self,
        state_dict: dict[str, Any],
        prefix: str,
        metadata: Any,
        strict: bool,
        missing_keys: list[str],
        *errors: list[str],
    ) -> None:
        key, weight, entries = prefix + "weight", self.weight, []
        # The last hook takes the entry, which the others may have changed, before torch would copy it.
        with self._register_load_state_dict_pre_hook(lambda *_: entries.append(state_dict.pop(key, None))):
            super()._load_from_state_dict(state_dict, prefix, metadata, strict, missing_keys, *errors)
        if (entry := entries[0]) is not None:
            state_dict[key] = entry
        if strict and (entry is not None or self.save_rows is False or self.freeze):
            missing_keys.remove(key)
        weight.table.refresh_info()  # A load accepts the restores that other processes have made.
        if entry is not None and entry is not weight:
            weight.load_entry(prefix, entry, load_token=missing_keys)


def _fetch_for_compiler(
    modules: Sequence[TableModule], inputs: Sequence[Any] | PrefetchedInput
) -> list[LocalEmbedding]:
    """Takes one row per id, because the number of distinct ids is unknown at compile time."""
    prefetched = None
    if isinstance(inputs, PrefetchedInput):
        prefetched, inputs = inputs.handle, inputs.inputs
    check_weights([module.weight for module in modules])
    for module in modules:
        if module.weight is not module._bound_weights[0]:
            raise UnsupportedOperationError(
                "a compiled lookup cannot use a weight that functional_call substitutes"
            )
    handles = [module._handle for module in modules]
    inputs = [input.long() if input.dtype == torch.uint64 else input for input in inputs]
    proxies = [module._proxy if module.weight.is_trainable else module._proxy.detach() for module in modules]
    table_rows = torch.ops.batchstore.lookup(handles, list(inputs), proxies, prefetched)
    embeddings = []
    for module, input, rows in zip(modules, inputs, table_rows, strict=True):
        indices = torch.arange(input.numel(), device=rows.device).view(input.shape)
        if module.padding_idx is not None and isinstance(module, EmbeddingBag):
            indices = (indices + 1).masked_fill(input.to(rows.device) == module.padding_idx, 0)
            embeddings.append(LocalEmbedding(indices, functional.pad(rows, (0, 0, 1, 0)), 0))
        else:
            embeddings.append(LocalEmbedding(indices, rows, None))
    return embeddings


def fetch_embeddings(
    modules: Sequence[TableModule], inputs: Sequence[Any] | PrefetchedInput
) -> list[LocalEmbedding]:
    """Looks up one input per module, in one call."""
    if is_compiling():
        return _fetch_for_compiler(modules, inputs)
    weights = [module.weight for module in modules]
    input = inputs if isinstance(inputs, PrefetchedInput) else PrefetchedInput(weights, inputs)
    embeddings = []
    results = input.wait_for_rows(weights)
    for module, lookup, (indices, rows) in zip(modules, input.lookups, results, strict=True):
        if lookup.weight.requires_grad and torch.is_grad_enabled():
            rows = GatheredRows.apply(lookup.weight, lookup.ids, rows, module.padding_idx)
        matches = [] if module.padding_idx is None else torch.nonzero(lookup.ids == module.padding_idx)
        embeddings.append(LocalEmbedding(indices, rows, int(matches[0]) if len(matches) else None))
    return embeddings


def _fetch_embedding(module: TableModule, input: Any) -> LocalEmbedding:
    return fetch_embeddings([module], input if isinstance(input, PrefetchedInput) else [input])[0]


class Embedding(TableModule, torch.nn.Embedding):
    """Like torch.nn.Embedding.from_pretrained(rows, sparse=True) on the table's rows.

    The trainable modules of one table and client share their weight.
    A state dict holds a copy of the rows, or refers to a snapshot if they do not fit in memory. `save_rows`
    selects the copy (True), the reference ("snapshot") or no entry (False).
    """

    def __init__(
        self,
        table: Table,
        padding_idx: int | None = None,
        *,
        freeze: bool = True,
        save_rows: SaveRows = None,
    ) -> None:
        super().__init__(table, padding_idx, freeze, save_rows)

    def forward(self, input: torch.Tensor | PrefetchedInput) -> torch.Tensor:
        return functional.embedding(*_fetch_embedding(self, input))


class EmbeddingBag(TableModule, torch.nn.EmbeddingBag):
    """Like torch.nn.EmbeddingBag.from_pretrained(rows, sparse=True) on the table's rows. See Embedding."""

    def __init__(
        self,
        table: Table,
        mode: str = "mean",
        *,
        padding_idx: int | None = None,
        include_last_offset: bool = False,
        freeze: bool = True,
        save_rows: SaveRows = None,
    ) -> None:
        super().__init__(table, padding_idx, freeze, save_rows)
        if mode not in ("sum", "mean", "max"):
            raise InvalidArgumentError(f"mode is {mode!r}; expected one of sum, mean, max")
        self.mode = mode
        self.include_last_offset = convert_flag("include_last_offset", include_last_offset)

    def forward(
        self,
        input: torch.Tensor | PrefetchedInput,
        offsets: torch.Tensor | None = None,
        per_sample_weights: torch.Tensor | None = None,
    ) -> torch.Tensor:
        embedding = _fetch_embedding(self, input)
        if embedding.rows.requires_grad and (bags := self.find_bags(embedding, offsets, per_sample_weights)):
            return sum_bags([bags])
        return self.pool_rows(embedding, offsets, per_sample_weights)

    def find_bags(
        self, embedding: LocalEmbedding, offsets: torch.Tensor | None, per_sample_weights: torch.Tensor | None
    ) -> Bags | None:
        """Returns None unless sum_bags can replace pool_rows."""
        if self.mode != "sum" or per_sample_weights is not None or embedding.padding_idx is not None:
            return None
        return find_bags(embedding.rows, embedding.indices, offsets, self.include_last_offset)

    def pool_rows(
        self, embedding: LocalEmbedding, offsets: torch.Tensor | None, per_sample_weights: torch.Tensor | None
    ) -> torch.Tensor:
        check_offsets(offsets, embedding.indices.numel())
        device = embedding.rows.device
        return functional.embedding_bag(
            embedding.indices,
            embedding.rows,
            None if offsets is None else offsets.to(device, torch.int64),
            mode=self.mode,
            # The dense backward pass sorts the indices. On a GPU, that makes it deterministic.
            sparse=device.type == "cpu" and self.mode != "max" and not is_compiling(),
            per_sample_weights=None if per_sample_weights is None else per_sample_weights.to(device),
            include_last_offset=self.include_last_offset,
            padding_idx=embedding.padding_idx,
        )
