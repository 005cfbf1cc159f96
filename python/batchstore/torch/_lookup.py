"""Fetches the distinct rows of inputs, on which torch's own kernels then compute."""

import secrets
import weakref
from collections import deque
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arrays import check_not_tracing, convert_ids, get_torch_dtype
from batchstore.errors import InvalidArgumentError, UnsupportedOperationError
from batchstore.torch._version import disable_compilation
from batchstore.torch._weight import TableWeight

_handle_targets: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def create_handle(target: object) -> torch.Tensor:
    """Returns a tensor by which an operator finds `target`. Random, so that no other process has it."""
    key = secrets.randbits(63)
    _handle_targets[key] = target
    return torch.tensor([key], device="cpu")


def resolve_handle(handle: torch.Tensor) -> Any:
    if (target := _handle_targets.get(int(handle))) is None:
        raise UnsupportedOperationError(
            "the graph refers to a batchstore module that this process does not have"
        )
    return target


def convert_input(input: Any) -> torch.Tensor:
    if isinstance(input, torch.Tensor) and input.dtype in (torch.int32, torch.int64):
        return input.long()
    return torch.tensor(convert_ids(input), device=input.device if isinstance(input, torch.Tensor) else "cpu")


class TableLookup:
    """The distinct ids of one input, in ascending order, and the input as indices into them."""

    def __init__(self, weight: TableWeight, input: torch.Tensor) -> None:
        self.weight = weight
        self.device = weight.device if input.device.type == "cpu" else input.device
        ids, indices = torch.unique(input, return_inverse=True)
        if self.device.type == "cuda" and not indices.is_cuda:
            indices = indices.pin_memory()
        self.ids, self.indices = ids.cpu(), indices.to(self.device, non_blocking=True)
        if len(self.ids) and (last_id := self.ids.numpy()[-1]) >= len(weight):  # The table may have grown.
            raise InvalidArgumentError(
                f"id {last_id} is out of range [0, {len(weight)}) of the module of {weight.table!r}"
            )
        # Per later step of this process. Once it is full, all rows count as outdated.
        self.written_ids: deque[NDArray[np.int64]] = deque(maxlen=16)

    def allocate_rows(self) -> torch.Tensor | None:
        if self.device.type == "cpu":
            return None
        table = self.weight.table
        return torch.empty(len(self.ids), table.dim, dtype=get_torch_dtype(table.dtype), device=self.device)

    def list_outdated_indices(self) -> torch.Tensor:
        if len(self.written_ids) == self.written_ids.maxlen:
            return torch.arange(len(self.ids), device="cpu")
        ids, is_written = self.ids.numpy(), np.zeros(len(self.ids), bool)
        for written_ids in self.written_ids:
            is_written |= written_ids.take(written_ids.searchsorted(ids), mode="clip") == ids
        return torch.from_numpy(is_written.nonzero()[0])


def mark_written_rows(weight: TableWeight, ids: torch.Tensor) -> None:
    """Makes the prefetched inputs of `weight` read the ascending `ids` again. Thread-safe."""
    for reference in weight.prefetched_lookups.valuerefs():
        if (lookup := reference()) and len(ids):
            lookup.written_ids.append(ids.numpy())


class _Reads:
    """Lookups (table, ids, out) in progress, as one call per client."""

    def __init__(self, lookups: Sequence[tuple[Any, ...]]) -> None:
        self._clients = [lookup[0].client for lookup in lookups]
        self._futures = {
            client: client.prefetch_many(lookup for lookup in lookups if lookup[0].client is client)
            for client in set(self._clients)
        }

    def wait_for_rows(self) -> list[torch.Tensor]:
        results = {client: iter(future.result()) for client, future in self._futures.items()}
        return [next(results[client]) for client in self._clients]


class PrefetchedInput:
    """The result of a module's prefetch. Pass it to that module instead of the input."""

    @disable_compilation
    def __init__(self, weights: Sequence[TableWeight], inputs: Sequence[Any], features: Any = None) -> None:
        check_not_tracing()
        if not all(isinstance(weight, TableWeight) for weight in weights):
            raise UnsupportedOperationError(
                "the weight of a batchstore module was replaced by a local tensor"
            )
        self.features = features
        self.inputs = [convert_input(input).clone() for input in inputs]
        self.handle = create_handle(self)
        self.lookups = [TableLookup(*arguments) for arguments in zip(weights, self.inputs, strict=True)]
        for lookup in self.lookups:
            lookup.weight.prefetched_lookups[id(lookup)] = lookup
        self._reads = _Reads(
            [(lookup.weight.table, lookup.ids, lookup.allocate_rows()) for lookup in self.lookups]
        )

    def wait_for_rows(self, weights: Sequence[TableWeight]) -> list[torch.Tensor]:
        """Returns the distinct rows per table, with the steps that their optimizers have made since."""
        if [id(weight) for weight in weights] != [id(lookup.weight) for lookup in self.lookups]:
            raise InvalidArgumentError("input was prefetched by another module")
        outdated = {
            index: indices
            for index, lookup in enumerate(self.lookups)
            if lookup.written_ids and len(indices := lookup.list_outdated_indices())
        }
        rereads = _Reads(
            [(weights[index].table, self.lookups[index].ids[outdated[index]]) for index in outdated]
        )
        rows = self._reads.wait_for_rows()
        for (index, indices), new_rows in zip(outdated.items(), rereads.wait_for_rows(), strict=True):
            device = rows[index].device
            rows[index] = rows[index].index_copy(0, indices.to(device), new_rows.to(device))
        return [table_rows.to(weight.dtype) for table_rows, weight in zip(rows, weights, strict=True)]
