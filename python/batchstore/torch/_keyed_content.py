"""The state dict entries of a keyed table, whose keys differ from one checkpoint to the next."""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
import torch

from batchstore.errors import UnsupportedOperationError, UnwrittenRowError
from batchstore.table import Table
from batchstore.torch._content import ROW_STEP, Entries, TableContent
from batchstore.torch._memory import has_memory_for_copy

_KEY_BYTES = 8
_VALUE_COLUMNS = slice(_KEY_BYTES, -1)
_DTYPE_CODES = {torch.float16: 1, torch.bfloat16: 2, torch.float32: 3, torch.float64: 4}


def _view_bytes(entry: torch.Tensor, columns: slice, dtype: torch.dtype) -> torch.Tensor:
    matrix = entry.detach()[:, columns].cpu()
    flat_bytes = torch.empty(matrix.numel(), dtype=torch.uint8, device="cpu")
    flat_bytes.view(matrix.shape).copy_(matrix)
    element_bytes = flat_bytes.new_empty(0, dtype=dtype).element_size()
    values = flat_bytes.view(dtype) if len(flat_bytes) else flat_bytes.to(dtype)
    return values.view(len(matrix), matrix.shape[1] // element_bytes)


def _extract_keys(entry: torch.Tensor) -> torch.Tensor:
    return _view_bytes(entry, slice(_KEY_BYTES), torch.int64)[:, 0]


def _list_keys(table: Table) -> torch.Tensor:
    """Sorted, so that equal tables give equal entries. A scan can repeat a key that is created again."""
    parts = [np.frombuffer(keys, np.int64) for keys, _ in table._scan_bytes()]
    return torch.from_numpy(np.unique(np.concatenate([np.zeros(0, np.int64), *parts])))


class KeyedContent(TableContent):
    """A copy is a uint8 matrix with a row per key: the key, its values as `dtype`, and that dtype's code."""

    def _count_entry_bytes(self, name: str) -> int:
        return int(_KEY_BYTES + self.widths[name] * torch.finfo(self.dtype).bits // 8 + 1)

    def read_matrices(self, names: list[str]) -> dict[str, torch.Tensor]:
        table = self._resolve_table()
        source = None if self.is_initial and self.kind else self._find_source(table)
        keys = _list_keys(table)
        self._check_memory(len(keys) * sum(map(self._count_entry_bytes, names)))
        with torch.inference_mode(False):
            shapes = {name: (len(keys), self._count_entry_bytes(name)) for name in names}
            entries = {name: torch.empty(shapes[name], dtype=torch.uint8, device="cpu") for name in names}
        for indices, ids in self._split_keys(keys):
            for name, values in self._read_values(source, ids, names).items():
                parts = (ids, values)
                columns = [part.flatten().clone(memory_format=torch.contiguous_format) for part in parts]
                entries[name][indices, -1] = _DTYPE_CODES[self.dtype]
                entries[name][indices, :-1] = torch.cat(
                    [each.view(torch.uint8).view(len(ids), -1) for each in columns], dim=1
                )
        return entries

    def fits_in_memory(self, names: Iterable[str]) -> bool:
        byte_count = self._resolve_table().count_rows() * sum(map(self._count_entry_bytes, names))
        return self.save_rows is True or has_memory_for_copy(byte_count)

    def make_zero_counts(self, entries: Entries) -> torch.Tensor:
        counted_entry = next(iter((entries or self.read_matrices([ROW_STEP])).values()))
        keys = counted_entry.detach()[:, :_KEY_BYTES]
        counts = torch.nn.functional.pad(keys, (0, self._count_entry_bytes(ROW_STEP) - _KEY_BYTES))
        counts[:, -1] = _DTYPE_CODES[self.dtype]
        return counts

    def _split_keys(self, keys: torch.Tensor) -> Iterator[tuple[slice, torch.Tensor]]:
        end = 0
        for ids in self._split_ids(keys):
            yield slice(end, end := end + len(ids)), ids

    def _check_matrix(self, key: str, name: str, entry: torch.Tensor, entries: Entries) -> None:
        width = self._count_entry_bytes(name)
        if entry.dtype != torch.uint8 or entry.shape[1:] != (width,):
            raise UnsupportedOperationError(
                f"size mismatch for {key}: it is {entry.dtype} of shape {tuple(entry.shape)}; the module of "
                f"the keyed table {self.table.name!r} has uint8 of shape (key count, {width})"
            )
        keys, first_entry = _extract_keys(entry), next(iter(entries.values()))
        if (keys[1:] <= keys[:-1]).any() or not keys.equal(_extract_keys(first_entry)):
            raise UnsupportedOperationError(
                f"the keys of {key} are not ascending, or not those of the other entries"
            )
        if (entry[:, -1] != _DTYPE_CODES[self.dtype]).any():
            raise UnsupportedOperationError(
                f"the values of {key} were not saved as {self.dtype}, which the module of the keyed table "
                f"{self.table.name!r} requires"
            )
        if self.initial_value and len(entry):
            self._check_sums(_view_bytes(entry, _VALUE_COLUMNS, self.dtype))

    def _write_matrices(self, target: Table, entries: Entries, refusal: str | None) -> None:
        keys = _extract_keys(next(iter(entries.values())))
        stored_keys = _list_keys(self._resolve_table())
        for ids in self._split_ids(stored_keys[~torch.isin(stored_keys, keys)]):
            self._remove_chunk(target, ids, list(entries), refusal)
        for indices, ids in self._split_keys(keys):
            chunks = {
                name: _view_bytes(entry[indices], _VALUE_COLUMNS, self.dtype)
                for name, entry in entries.items()
            }
            self._write_chunk(target, ids, chunks, refusal)

    def _write_changed_rows(
        self, target: Table, snapshot: Table | None, ids: torch.Tensor, names: list[str], refusal: str | None
    ) -> None:
        source = self._find_source(snapshot)
        for chunk_ids in self._split_ids(ids):
            is_saved = torch.zeros_like(chunk_ids, dtype=torch.bool)
            is_saved = is_saved if snapshot is None else _find_stored_keys(snapshot, chunk_ids)
            self._remove_chunk(target, chunk_ids[~is_saved], names, refusal)
            self._copy_chunk(source, target, chunk_ids[is_saved], names, refusal)

    def _remove_chunk(self, target: Table, ids: torch.Tensor, names: list[str], refusal: str | None) -> None:
        """Deletes keys that a checkpoint lacks, or resets their optimizer state."""
        if self.kind:
            zeros = self._read_chunk(None, ids) + self.initial_value
            self._write_chunk(
                target, ids, {name: zeros[:, self._get_columns(name)] for name in names}, refusal
            )
            return
        ids = ids[self._select_share(ids)]
        if len(ids := ids[_find_stored_keys(target, ids)]):
            self._check_writable(ids, refusal)
            target.delete(ids)

    def _find_changed_ids(self, target: Table, ids: torch.Tensor, chunks: Entries) -> torch.Tensor:
        if self.kind:
            return super()._find_changed_ids(target, ids, chunks)
        is_changed = ~_find_stored_keys(target, ids)  # Even if the key's saved row is its initial one.
        stored_chunks = {name: chunk[~is_changed] for name, chunk in chunks.items()}
        return is_changed.masked_scatter(
            ~is_changed, super()._find_changed_ids(target, ids[~is_changed], stored_chunks)
        )


def _find_stored_keys(table: Table, keys: torch.Tensor) -> torch.Tensor:
    """Returns a mask."""
    try:
        return torch.from_numpy(table.get_versioned(keys).written)
    except UnwrittenRowError as error:
        return torch.from_numpy(np.asarray(error.versions) != 0)


def make_content(table: Table, *arguments: Any, **options: Any) -> TableContent:
    return (KeyedContent if table.is_keyed else TableContent)(table, *arguments, **options)
