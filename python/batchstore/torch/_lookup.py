"""Fetches the distinct rows of inputs, on which torch's own kernels then compute."""

import secrets
import weakref
from collections.abc import Sequence
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arrays import check_not_tracing, convert_ids, get_torch_dtype
from batchstore._connection import list_other_queued_writes
from batchstore.errors import InvalidArgumentError, UnsupportedOperationError, UnwrittenRowError
from batchstore.table_requests import Lookup
from batchstore.torch._version import disable_compilation, is_capturing_cuda_graph
from batchstore.torch._weight import TableWeight

_MAX_RECORDED_WRITE_COUNT = 32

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


def convert_input(input: Any, is_keyed: bool) -> torch.Tensor:
    if isinstance(input, torch.Tensor) and input.dtype in (torch.int32, torch.int64):
        return input.long()
    return torch.tensor(
        convert_ids(input, is_keyed), device=input.device if isinstance(input, torch.Tensor) else "cpu"
    )


def _copy_to_device(tensor: torch.Tensor, device: torch.device) -> torch.Tensor:
    """Returns `tensor` for use on the current stream of `device`. The host does not wait for a GPU."""
    if tensor.is_cuda:
        tensor.record_stream(torch.cuda.current_stream(tensor.device))
        return tensor
    return tensor.pin_memory().to(device, non_blocking=True) if device.type == "cuda" else tensor.to(device)


def _find_distinct_ids(input: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    """Returns them on the CPU, and `input` as indices into them."""
    if not input.is_cpu:
        ids, indices = torch.unique(input, return_inverse=True)
        return ids.cpu(), indices  # This waits for `indices` too, so that any stream can use them.
    id_array, index_array = np.unique(input.numpy(), return_inverse=True)  # Twice as fast as torch's.
    return torch.from_numpy(id_array), torch.from_numpy(index_array.reshape(input.shape))


class TableLookup:
    """The distinct ids of one input, in ascending order, and the input as indices into them."""

    def __init__(self, weight: TableWeight, input: torch.Tensor) -> None:
        self.weight = weight
        self.device = input.device if input.is_cuda else weight.device
        self.ids, self.indices = _find_distinct_ids(input)
        self.id_array = self.ids.numpy()
        last_id = self.id_array[-1] if self.id_array.size and not weight.table.is_keyed else -1
        if last_id >= weight.shape[0]:  # The table may grow.
            raise InvalidArgumentError(
                f"id {last_id} is out of range [0, {len(weight)}) of the module of {weight.table!r}"
            )
        self._is_trained = weight.is_trainable and torch.is_grad_enabled()
        self.written_ids: list[NDArray[np.int64]] = []  # Per later write of this process.
        self.is_outdated = False  # In all rows.

    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        if ids is None or len(self.written_ids) >= _MAX_RECORDED_WRITE_COUNT:
            self.is_outdated = True
        else:
            self.written_ids.append(ids)

    def make_read(self, ids: torch.Tensor) -> Lookup:
        """The next step would invalidate the cache entries of a trained table, so it makes none."""
        table, is_pinned = self.weight.table, self.device.type == "cuda"
        dtype = get_torch_dtype(table.dtype)
        out = (
            torch.empty(len(ids), table.dim, dtype=dtype, device="cpu", pin_memory=True)
            if is_pinned
            else None
        )
        return Lookup(table, ids, out, uses_cache=not self._is_trained)

    def list_outdated_indices(self) -> torch.Tensor:
        ids = self.id_array
        is_written = np.full(len(ids), self.is_outdated)
        for written_ids in list(self.written_ids):
            is_written |= written_ids.take(written_ids.searchsorted(ids), mode="clip") == ids
        return torch.from_numpy(is_written.nonzero()[0])


class _Reads:
    """Lookups in progress, as one call per client."""

    def __init__(self, lookups: Sequence[Lookup]) -> None:
        self._clients: list[Any] = [lookup.table.client for lookup in lookups]
        self._futures = {
            client: client.prefetch_many(lookup for lookup in lookups if lookup.table.client is client)
            for client in set(self._clients)
        }

    def wait_for_rows(self) -> list[torch.Tensor]:
        results = {client: iter(future.result()) for client, future in self._futures.items()}
        return [next(results[client]) for client in self._clients]


def check_weights(weights: Sequence[object]) -> None:
    for weight in weights:
        if not isinstance(weight, TableWeight):
            raise UnsupportedOperationError(
                "the weight of a batchstore module was replaced by a local tensor"
            )


def _check_not_capturing() -> None:
    if is_capturing_cuda_graph():
        raise UnsupportedOperationError(
            "a CUDA graph cannot capture a lookup, because its replay would not read the table; "
            "look the rows up outside the graph, and copy them to its input"
        )


class PrefetchedInput:
    """The result of a module's prefetch. Pass it to that module instead of the input.

    Its rows stay in host memory until then, so the forward call may use another CUDA stream.
    """

    @disable_compilation
    def __init__(self, weights: Sequence[TableWeight], inputs: Sequence[Any], features: Any = None) -> None:
        check_not_tracing()
        _check_not_capturing()
        check_weights(weights)
        self.features = features
        self.inputs = [
            convert_input(input, weight.table.is_keyed).clone()
            for weight, input in zip(weights, inputs, strict=True)
        ]
        self.handle = create_handle(self)
        self.lookups = [TableLookup(*arguments) for arguments in zip(weights, self.inputs, strict=True)]
        for lookup in self.lookups:
            lookup.weight.observers[id(lookup)] = lookup
            if list_other_queued_writes(lookup.weight.table.client, lookup.weight.table._get_observed_id()):
                lookup.record_change(None)
        self._reads = _Reads([lookup.make_read(lookup.ids) for lookup in self.lookups])

    def wait_for_rows(self, weights: Sequence[TableWeight]) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Returns the indices and distinct rows per table, with this process's writes since the prefetch."""
        if [id(weight) for weight in weights] != [id(lookup.weight) for lookup in self.lookups]:
            raise InvalidArgumentError("input was prefetched by another module")
        _check_not_capturing()
        for lookup in self.lookups:
            lookup.weight.check_copies(lookup.id_array)
        outdated = {
            index: indices
            for index, lookup in enumerate(self.lookups)
            if (lookup.written_ids or lookup.is_outdated) and len(indices := lookup.list_outdated_indices())
        }
        lookups = self.lookups
        rereads = _Reads(
            [lookups[index].make_read(lookups[index].ids[outdated[index]]) for index in outdated]
        )
        try:
            rows = self._reads.wait_for_rows()
        except UnwrittenRowError:
            if not outdated:
                raise
            rows = _Reads([lookup.make_read(lookup.ids) for lookup in lookups]).wait_for_rows()
        for (index, indices), new_rows in zip(outdated.items(), rereads.wait_for_rows(), strict=True):
            rows[index] = rows[index].index_copy(0, indices, new_rows)
        for input in self.inputs:  # Compiled graphs read them.
            if input.is_cuda:
                input.record_stream(torch.cuda.current_stream(input.device))
        return [
            (
                _copy_to_device(lookup.indices, lookup.device),
                _copy_to_device(table_rows, lookup.device).to(lookup.weight.dtype),
            )
            for lookup, table_rows in zip(self.lookups, rows, strict=True)
        ]
