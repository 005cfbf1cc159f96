"""Copies the rows of a table, or one of its optimizer states, to and from the entries of a state dict."""

import contextlib
import functools
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from dataclasses import dataclass, replace
from typing import Any, cast

import torch

from batchstore._arrays import get_torch_dtype
from batchstore._row_changes import notify_observers
from batchstore.errors import UnsupportedOperationError, UnwrittenRowError
from batchstore.table import Table
from batchstore.torch._copies import TableCopy, compute_checksum
from batchstore.torch._inherited_state import find_stored_state
from batchstore.torch._load_group import run_load
from batchstore.torch._memory import has_memory_for_copy
from batchstore.torch._options import SaveRows
from batchstore.torch._snapshots import (
    find_or_create_snapshot,
    get_client,
    is_reference,
    list_changed_ids,
    make_reference,
    open_snapshot,
)

ROW_STEP = "row_step"  # The entry of Adam's state with each row's step count, which torch does not have.

_CHUNK_ELEMENT_COUNT, _MAX_CHUNK_ROW_COUNT = 2**20, 16384  # Keep each call far below the client's timeout.

Entries = Mapping[str, torch.Tensor]


class UncopyableTableError(UnsupportedOperationError):
    """The rows do not fit in memory, or cannot all be read."""


def _find_changed_rows(old_rows: torch.Tensor, new_rows: torch.Tensor) -> torch.Tensor:
    """Returns a mask."""
    has_other_sign = (old_rows == 0) & (old_rows.signbit() != new_rows.signbit())
    return (has_other_sign | ~torch.isclose(old_rows, new_rows, rtol=0, atol=0, equal_nan=True)).any(dim=1)


def describe_content(table: Table, kind: str = "") -> str:
    return f"the {f'{kind} state' if kind else 'rows'} of table {table.name!r}"


@dataclass(frozen=True)
class TableContent:
    """The first `row_count` rows of `table`, or of its optimizer state `kind`, as matrices on the CPU."""

    table: Table
    row_count: int
    dtype: torch.dtype
    widths: Mapping[str, int]  # By the name of the entry, in the order of the stored columns.
    save_rows: SaveRows
    kind: str = ""
    initial_value: float = 0  # An entry is the stored value plus this one.
    is_initial: bool = False  # Entries hold initial values, or refer to no snapshot, whatever is stored.
    mask_rows: Callable[[torch.Tensor], torch.Tensor] | None = None  # Selects ids; the others are initial.
    share: tuple[int, ...] = (0, 1)  # Writes cover the ids for which id % share[1] == share[0].

    def _get_columns(self, name: str) -> slice:
        first_column = list(self.widths).index(name) * self.table.dim
        return slice(first_column, first_column + self.widths[name])

    def _split_ids(self, ids: torch.Tensor | None = None) -> Iterator[torch.Tensor]:
        chunk_size = min(_MAX_CHUNK_ROW_COUNT, max(1, _CHUNK_ELEMENT_COUNT // sum(self.widths.values())))
        for start in range(0, self.row_count if ids is None else len(ids), chunk_size):
            end = min(start + chunk_size, self.row_count)
            yield torch.arange(start, end, device="cpu") if ids is None else ids[start : start + chunk_size]

    def _resolve_table(self) -> Table:
        """Returns a handle that stays with one table, even if `table` follows a name."""
        return get_client(self.table).open_table(self.table.name) if self.table._follows_name else self.table

    def _find_source(self, table: Table | None) -> Table | None:
        return find_stored_state(table, self.kind) if self.kind and table is not None else table

    def _read_chunk(self, source: Table | None, ids: torch.Tensor) -> torch.Tensor:
        """Returns the stored values. Those of a missing state, or of Adam's missing step counts, are 0."""
        rows = torch.zeros(len(ids), 0, device="cpu") if source is None else source.get(ids)
        missing_count = sum(self.widths.values()) - rows.shape[1]
        return torch.nn.functional.pad(rows.to(self.dtype), (0, missing_count))

    def _add_initial_value(self, rows: torch.Tensor) -> torch.Tensor:
        return rows + self.initial_value if self.initial_value else rows  # Adding 0 would change -0.0.

    def fits_in_memory(self, names: Iterable[str]) -> bool:
        return self.save_rows is True or has_memory_for_copy(self._count_bytes(names))

    def _count_bytes(self, names: Iterable[str]) -> int:
        element_count = self.row_count * sum(self.widths[name] for name in names)
        return int(element_count * torch.finfo(self.dtype).bits // 8)

    def _check_memory(self, byte_count: int) -> None:
        if self.save_rows is not True and not has_memory_for_copy(byte_count):
            raise self._make_copy_error(
                "it and the other copies of tables would take over half of the memory"
            )

    def _read_values(self, source: Table | None, ids: torch.Tensor, names: list[str]) -> Entries:
        try:
            rows = self._read_chunk(source, ids)
        except UnwrittenRowError as error:
            raise self._make_copy_error(str(error)) from error
        if self.mask_rows:
            rows[~self.mask_rows(ids)] = 0
        return {name: self._add_initial_value(rows[:, self._get_columns(name)]) for name in names}

    def read_matrices(self, names: list[str]) -> dict[str, torch.Tensor]:
        self._check_memory(self._count_bytes(names))
        source = None if self.is_initial and self.kind else self._find_source(self._resolve_table())
        with torch.inference_mode(False):
            shapes = {name: (self.row_count, self.widths[name]) for name in names}
            matrices = {name: torch.empty(shapes[name], dtype=self.dtype, device="cpu") for name in names}
        for ids in self._split_ids():
            for name, values in self._read_values(source, ids, names).items():
                matrices[name][ids[0] : ids[-1] + 1] = values
        return matrices

    def make_zero_counts(self, entries: Entries) -> torch.Tensor:
        """Returns an entry for ROW_STEP that can be written along with `entries`."""
        return torch.zeros((), device="cpu").expand(self.row_count, 1)

    def _make_copy_error(self, cause: str) -> UncopyableTableError:
        return UncopyableTableError(f"table {self.table.name!r} cannot be copied: {cause}")

    def _create_reference(self) -> torch.Tensor:
        table = self._resolve_table()
        with torch.inference_mode(False):
            return make_reference(table, None if self.is_initial else find_or_create_snapshot(table))

    def copy_matrices(self, names: list[str]) -> dict[str, TableCopy]:
        stored = replace(self, save_rows=True, is_initial=False, mask_rows=None)
        return {
            name: TableCopy(matrix, functools.partial(stored._read_matrix, name))
            for name, matrix in self.read_matrices(names).items()
        }

    def _read_matrix(self, name: str) -> torch.Tensor:
        return self.read_matrices([name])[name]

    def copy_entries(self, names: list[str]) -> dict[str, TableCopy]:
        """Copies the rows if possible, and otherwise refers to a snapshot."""
        if self.save_rows != "snapshot":
            try:
                return self.copy_matrices(names)
            except UncopyableTableError as error:
                if self.save_rows:
                    raise
                if not self.is_initial:
                    warnings.warn(
                        f"{error}. Its state dicts refer to snapshots, which stay in the cluster until "
                        'batchstore.torch.drop_snapshots. Pass save_rows="snapshot" to omit this warning.',
                        RuntimeWarning,
                        stacklevel=1,
                    )
        reference = self._create_reference()
        with torch.inference_mode(False):
            return {name: TableCopy(reference.clone(), self._create_reference) for name in names}

    def check_entries(self, entries: Mapping[str, Any], prefix: str = "") -> None:
        """Raises unless write_entries can store them. `prefix` precedes their names in errors."""
        for name, entry in entries.items():
            key = prefix + name
            if is_reference(entry):
                if not all(
                    is_reference(other) and other.tolist() == entry.tolist() for other in entries.values()
                ):
                    raise UnsupportedOperationError(
                        f"the entries {list(entries)} are not from one state dict"
                    )
                open_snapshot(self._resolve_table(), key, entry)
            elif not isinstance(entry, torch.Tensor) or entry.is_meta or hasattr(entry, "table"):
                raise UnsupportedOperationError(
                    f"{key} is {entry!r}, which has no rows; expected a tensor, saved without keep_vars=True"
                )
            else:
                self._check_matrix(key, name, entry, entries)

    def _check_matrix(self, key: str, name: str, entry: torch.Tensor, entries: Entries) -> None:
        if entry.shape != (shape := (self.row_count, self.widths[name])):
            raise UnsupportedOperationError(
                f"size mismatch for {key}: it has shape {tuple(entry.shape)}; "
                f"the module of table {self.table.name!r} has {shape}"
            )
        if self.initial_value:
            self._check_sums(entry)

    def _check_sums(self, sums: torch.Tensor) -> None:
        """The table stores differences from the initial value, whose rounding would absorb a small sum."""
        if (minimum := float(sums.min())) < self.initial_value / 256:
            raise UnsupportedOperationError(
                f"table {self.table.name!r} cannot store the sum {minimum} under "
                f"initial_accumulator_value={self.initial_value}; create the optimizer with a lower value"
            )

    def write_entries(self, entries: Entries, is_needed: bool = True) -> bool:
        """Stores the rows that differ. See run_load."""

        def describe_values() -> str:
            self.table.client.flush()  # Another rank may load the rows that this one has queued.
            checksums = [(name, compute_checksum(entries[name])) for name in sorted(entries)]
            return repr((self.table.creation_id, self.kind, self.row_count, self.initial_value, checksums))

        def write_share(*share: int) -> None:
            replace(self, share=share)._write_rows(entries, refusal=None)

        return run_load(describe_content(self.table, self.kind), describe_values, write_share, is_needed)

    def check_stored(self, entries: Entries, refusal: str) -> None:
        """Raises for the first row that differs. `refusal` explains why it is not written."""
        self._write_rows(entries, refusal)

    def _write_rows(self, entries: Entries, refusal: str | None) -> None:
        target = self.table.open_optimizer_state(self.kind) if self.kind else self._resolve_table()
        if is_reference(first_entry := next(iter(entries.values()))):
            self._write_snapshot(target, first_entry, list(entries), refusal)
        else:
            self._write_matrices(target, entries, refusal)

    def _write_matrices(self, target: Table, entries: Entries, refusal: str | None) -> None:
        for ids in self._split_ids():
            chunks = {name: entry.detach()[ids[0] : ids[-1] + 1].cpu() for name, entry in entries.items()}
            self._write_chunk(target, ids, chunks, refusal)

    def _write_snapshot(
        self, target: Table, reference: torch.Tensor, names: list[str], refusal: str | None
    ) -> None:
        table = self._resolve_table()
        snapshot = open_snapshot(table, names[0], reference)
        table.client.flush()
        changes = list_changed_ids(table, "" if snapshot is None else snapshot.name)
        ids = torch.as_tensor(changes.get(self.kind, ()), dtype=torch.int64, device="cpu")
        exact = replace(self, dtype=get_torch_dtype(target.dtype), initial_value=0)
        exact._write_changed_rows(target, snapshot, ids, names, refusal)

    def _write_changed_rows(
        self, target: Table, snapshot: Table | None, ids: torch.Tensor, names: list[str], refusal: str | None
    ) -> None:
        ids, source = ids[ids < self.row_count], self._find_source(snapshot)
        for chunk_ids in (
            self._split_ids(ids) if target.info.unwritten_rows == "error" and not self.kind else ()
        ):
            try:
                self._read_chunk(source, chunk_ids)
            except UnwrittenRowError as error:
                raise UnsupportedOperationError(
                    f"a load cannot make a row of table {target.name!r} unwritten again ({error}); "
                    f"call table.restore_snapshot({cast(Table, snapshot).name!r}) first"
                ) from error
        for chunk_ids in self._split_ids(ids):
            self._copy_chunk(source, target, chunk_ids, names, refusal)

    def _copy_chunk(
        self, source: Table | None, target: Table, ids: torch.Tensor, names: list[str], refusal: str | None
    ) -> None:
        rows = self._read_chunk(source, ids)
        self._write_chunk(target, ids, {name: rows[:, self._get_columns(name)] for name in names}, refusal)

    def _select_share(self, ids: torch.Tensor) -> torch.Tensor | slice:
        """Returns an index of the ids that this rank writes. The observers also learn of the others."""
        notify_observers(self.table._get_observed_id(), ids.numpy())
        return ids % self.share[1] == self.share[0] if self.share[1] > 1 else slice(None)

    def _find_changed_ids(self, target: Table, ids: torch.Tensor, chunks: Entries) -> torch.Tensor:
        """Returns a mask."""
        is_changed = torch.ones_like(ids, dtype=torch.bool)
        with contextlib.suppress(UnwrittenRowError):
            old_rows = self._add_initial_value(self._read_chunk(target, ids))
            is_changed = ~is_changed
            for name, chunk in chunks.items():
                rounded_rows = chunk.to(get_torch_dtype(target.dtype)).to(self.dtype)
                is_changed |= _find_changed_rows(old_rows[:, self._get_columns(name)], rounded_rows)
        return is_changed

    def _check_writable(self, changed_ids: torch.Tensor, refusal: str | None) -> None:
        if refusal:
            raise UnsupportedOperationError(
                f"the new values differ from table {self.table.name!r} in row {changed_ids[0]}, and {refusal}"
            )

    def _write_chunk(self, target: Table, ids: torch.Tensor, chunks: Entries, refusal: str | None) -> None:
        share = self._select_share(ids)
        ids, chunks = ids[share], {name: chunk[share] for name, chunk in chunks.items()}
        is_changed = self._find_changed_ids(target, ids, chunks)
        if not len(ids := ids[is_changed]):
            return
        self._check_writable(ids, refusal)
        if not self.kind:
            target.put(ids, chunks["weight"][is_changed])
            return
        # Without its entry, Adam's step count of a changed row becomes 0. Other omitted entries are kept.
        rows = torch.zeros(len(ids), sum(self.widths.values()), dtype=self.dtype, device="cpu")
        for name, chunk in chunks.items():
            rows[:, self._get_columns(name)] = chunk[is_changed].to(self.dtype) - self.initial_value
        kept_parts = sum(
            1 << index for index, name in enumerate(self.widths) if name not in (*chunks, ROW_STEP)
        )
        target._put_state_parts(ids, rows[:, : target.dim], kept_parts)
