"""A table, or a part of its optimizer state, as the matrix that a local model would hold."""

import contextlib
import copy
import threading
from collections.abc import Iterator, Mapping
from typing import TYPE_CHECKING, Any

import torch

from batchstore._arrays import get_torch_dtype
from batchstore._call_time import share_call_time
from batchstore._row_changes import get_state_observers
from batchstore.errors import Error, UnsupportedOperationError, UnwrittenRowError
from batchstore.table import Table
from batchstore.torch._collective_trace import wait_for_readers
from batchstore.torch._inherited_state import InheritedState, make_foreign_state_error
from batchstore.torch._memory import has_memory_for_copy, record_copy
from batchstore.torch._version import count_ranks
from batchstore.torch._write_barrier import RankWrite, compute_write_checksum

if TYPE_CHECKING:
    from batchstore.torch._weight import TableWeight

_CHUNK_ELEMENT_COUNT = 2**20  # Keeps each call far below the client's timeout.
_ALL_STATE_PARTS = 0b111  # Adam's m, v and t.


def find_changed_rows(old_rows: torch.Tensor, new_rows: torch.Tensor) -> torch.Tensor:
    """Returns a mask."""
    has_other_sign = (old_rows == 0) & (old_rows.real.signbit() != new_rows.real.signbit())
    return (has_other_sign | ~torch.isclose(old_rows, new_rows, rtol=0, atol=0, equal_nan=True)).any(dim=1)


def _get_chunk_size(width: int) -> int:
    return min(16384, max(1, _CHUNK_ELEMENT_COUNT // width))


def _split_rows(ids: torch.Tensor, rows: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    chunk_size = _get_chunk_size(rows.shape[1])
    return zip(ids.split(chunk_size), rows.split(chunk_size), strict=True)


def _read_creation_id(table: Table) -> int:
    """Returns that of the table which the handle reads now."""
    if not table._follows_name:
        return table.creation_id
    table.refresh_info()
    return table._get_native_table().get_creation_id()


class TableMatrix:
    """The rows of a weight, in the weight's dtype. All tensors here are on the CPU."""

    def __init__(self, weight: "TableWeight", is_writable: bool) -> None:
        self.weight, self._table, self.is_writable = weight, weight.table, is_writable
        self.shape: tuple[int, ...] = tuple(weight.shape)
        self.dtype: torch.dtype = weight.dtype
        self.part_name = "rows"
        self.is_written_by_all_ranks = True  # False for a write that only completes an earlier change.
        self.inherited_state: InheritedState | None = None  # Of the optimizer whose entry this is.
        self.replacement = weight.replacement  # Set once a local tensor would no longer alias these values.

    def __deepcopy__(self, memo: object) -> "TableMatrix":
        """torch.distributed.checkpoint copies the attributes of each tensor that it stages."""
        return self

    def open_table(self) -> Table:
        return self._table

    def copy_without_weight(self) -> "TableMatrix":
        """Returns a matrix for read_chunks only. A weight that stays alive would be shared by new modules."""
        duplicate = copy.copy(self)
        del duplicate.weight
        return duplicate

    def get_identity(self) -> tuple[object, ...]:
        return self.weight.table.client.cluster_file, _read_creation_id(self.weight.table), self.part_name

    def make_reference(self) -> list[int]:
        """Returns what a file holds in place of the rows of a frozen table that cannot be copied."""
        return [_read_creation_id(self.open_table()) >> 1, 0]

    def check_not_replaced(self) -> None:
        if self.replacement.is_set():
            raise UnsupportedOperationError(
                f"this view is outdated: a load, a conversion, a drop or a step has replaced the "
                f"{self.part_name} of table "
                f"{self._table.name!r}. To keep a state dict across that, deepcopy it first."
            )

    def check_not_inherited(self, first_id: int, rows: torch.Tensor) -> None:
        """Raises if `rows`, a result of read_rows, hold a state that their optimizer must not use."""

    def read_rows(self, first_id: int, row_count: int) -> torch.Tensor:
        """Raises UnsupportedOperationError if the rows cannot all be read, or would not fit in memory."""
        self.check_not_replaced()
        self.weight.raw_copies.check_unmodified()
        rows = self._allocate_rows(row_count)
        try:
            for ids, chunk in _split_rows(torch.arange(first_id, first_id + row_count, device="cpu"), rows):
                chunk.copy_(self._get_chunk(ids))
        except UnwrittenRowError as error:
            raise self._make_copy_error(str(error)) from error
        return rows

    def read_chunks(self, ids: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
        """Yields consecutive parts of `ids` with their rows."""
        for chunk_ids in ids.split(_get_chunk_size(self.shape[1])) if len(ids) else ():
            yield chunk_ids, self._get_chunk(chunk_ids)

    def _allocate_rows(self, row_count: int) -> torch.Tensor:
        byte_count = (
            row_count * self.shape[1] * torch.empty((), dtype=self.dtype, device="cpu").element_size()
        )
        if not self.weight.save_rows and not has_memory_for_copy(byte_count):
            raise self._make_copy_error(
                f"its {byte_count / 2**30:,.1f} GiB and the other copies of tables in this process "
                "take over half of the memory"
            )
        rows = torch.empty(row_count, self.shape[1], dtype=self.dtype, device="cpu")
        if not self.weight.save_rows:
            record_copy(rows)
        return rows

    @share_call_time()
    def write_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        """Stores those of `rows` that differ from what read_rows returns. `ids` are ascending."""
        self.check_not_replaced()
        if len(ids):
            _begin_write(ids, {self: rows})
            with _report_failed_write(self.weight):
                for chunk_ids, chunk in _split_rows(ids, rows):
                    self._put_chunk(chunk_ids, chunk.cpu())
            self.expect_rows(ids, rows)

    def round_rows(self, rows: torch.Tensor) -> torch.Tensor:
        """Returns what read_rows gives after a write of `rows`."""
        return rows.to(get_torch_dtype(self._table.dtype)).to(self.dtype)

    def expect_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        self.weight.replica.expect_rows(self, _split_rows(ids, rows))

    def _check_no_pending_read(self) -> None:
        counts = self.weight.collective_counts
        if self.weight.requires_grad and counts.has_read_since_collective(self.part_name):
            raise UnsupportedOperationError(
                f"another rank may not have read the {self.part_name} of table {self.weight.table.name!r} "
                "yet; call torch.distributed.barrier() on all ranks between the read and the write"
            )
        if self.weight.requires_grad and self.part_name == "rows" and counts.can_other_ranks_be_reading():
            raise UnsupportedOperationError(
                f"other ranks may still be reading table {self.weight.table.name!r}, whose rows all ranks "
                "share; call torch.distributed.barrier() on all ranks before you overwrite them"
            )

    def _make_copy_error(self, cause: str) -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"table {self.weight.table.name!r} cannot be copied: {cause}. "
            "To checkpoint it, create its modules with save_rows=False and take a snapshot."
        )

    def _get_chunk(self, ids: torch.Tensor) -> torch.Tensor:
        return self._table.get(ids).to(self.dtype)

    def _put_chunk(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        table = self.weight.table
        with contextlib.suppress(UnwrittenRowError):
            is_changed = find_changed_rows(old_rows := self._get_chunk(ids), self.round_rows(rows))
            self.weight.record_write(ids[~is_changed].numpy())  # Another rank may have stored them.
            ids, rows = ids[is_changed], rows[is_changed]
            if self.weight.requires_grad:
                self.weight.replica.log_write(self, ids, old_rows[is_changed], rows)
        if not len(ids):
            return
        if not self.weight.requires_grad:
            raise UnsupportedOperationError(
                f"the new values differ from table {table.name!r} in row {ids[0]}, and a frozen module "
                "never writes. To overwrite the table, call requires_grad_() on the module first."
            )
        self.weight.invalidate_detached_views()
        table.put(ids, rows)


def _begin_write(ids: torch.Tensor, parts: Mapping[Any, torch.Tensor]) -> None:
    """Returns once no other rank needs the old values. `parts` has the new rows by matrix, of one weight."""
    first = next(iter(parts))
    weight, names = first.weight, " and ".join(matrix.part_name for matrix in parts)
    for matrix in parts:
        matrix._check_no_pending_read()
    if first.is_written_by_all_ranks and (weight.requires_grad or isinstance(first, StateMatrix)):
        weight.ownership.check_writer(weight.table.name)
        if weight.replica.log:
            checksum = compute_write_checksum(
                tensor
                for matrix, rows in parts.items()
                for chunk_ids, chunk in _split_rows(ids, rows)
                for tensor in (chunk_ids, chunk.to(matrix.dtype))
            )
            write = RankWrite(
                f"{weight.table.creation_id} {names}", checksum, f"the {names} of table {weight.table.name!r}"
            )
            weight.replica.log.wait_for_writers(write, weight.has_synchronous_trainer)
        if count_ranks() > 1:  # Another rank may have freed its trainer, and wait for this one's write.
            counts, name = weight.collective_counts, first.part_name
            collective_count = 0 if weight.has_synchronous_trainer() else counts.count_since_read(name)
            wait_for_readers(weight.table.name, collective_count, counts.get_read_time_ns(name))
    for matrix in parts:
        weight.replica.begin_write(matrix)


@contextlib.contextmanager
def _report_failed_write(weight: "TableWeight") -> Iterator[None]:
    try:
        yield
    except Error:
        if weight.replica.log:
            weight.replica.log.record_failed_write()
        raise


class ReinterpretedMatrix(TableMatrix):
    """The bytes of each row of `source`, as elements of `dtype`."""

    def __init__(self, source: TableMatrix, dtype: torch.dtype) -> None:
        super().__init__(source.weight, source.is_writable)
        row = torch.empty(source.shape[1], dtype=source.dtype, device="cpu")
        self.shape, self.dtype = (source.shape[0], len(row.view(dtype))), dtype
        self.part_name, self._source = source.part_name, source
        self.replacement = source.replacement

    def open_table(self) -> Table:
        return self._source.open_table()

    def round_rows(self, rows: torch.Tensor) -> torch.Tensor:
        return rows.to(self.dtype)

    def copy_without_weight(self) -> TableMatrix:
        duplicate = copy.copy(self)
        duplicate._source = self._source.copy_without_weight()
        return TableMatrix.copy_without_weight(duplicate)

    def write_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        self._source.write_rows(ids, rows.to(self.dtype).contiguous().view(self._source.dtype))

    def _get_chunk(self, ids: torch.Tensor) -> torch.Tensor:
        return self._source._get_chunk(ids).contiguous().view(self.dtype)


class StateMatrix(TableMatrix):
    """One part of the optimizer state `kind`: `width` columns from `first_column`, plus `initial_value`."""

    def __init__(
        self, weight: "TableWeight", kind: str, first_column: int, width: int, initial_value: float
    ) -> None:
        super().__init__(weight, is_writable=True)
        self.shape = (weight.shape[0], width)
        self.dtype = torch.promote_types(get_torch_dtype(weight.table.dtype), torch.float32)
        self.part_name = f"{kind} state from column {first_column}"
        self.replacement = threading.Event()
        self._kind, self.initial_value = kind, initial_value
        self._columns = slice(first_column, first_column + width)
        self._observers = get_state_observers(weight.table.creation_id, kind)
        self._observers[id(self)] = self

    def round_rows(self, rows: torch.Tensor) -> torch.Tensor:
        return rows.to(self.dtype)

    def record_drop(self, creation_id: int) -> None:
        self.replacement.set()

    def open_table(self) -> Table:
        return self._table.open_optimizer_state(self._kind)

    def _get_chunk(self, ids: torch.Tensor) -> torch.Tensor:
        return self.open_table().get(ids)[:, self._columns] + self.initial_value

    def write_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        # The table stores differences from the initial value, whose rounding would absorb a much smaller sum.
        if self.initial_value and len(ids) and (minimum := float(rows.min())) < self.initial_value / 256:
            raise UnsupportedOperationError(
                f"table {self.weight.table.name!r} cannot store the sum {minimum} under "
                f"initial_accumulator_value={self.initial_value}; create the optimizer with a lower value"
            )
        super().write_rows(ids, rows)
        if len(ids) == self.shape[0]:
            self._record_load()
        elif len(ids):
            self._record_write()

    def check_not_inherited(self, first_id: int, rows: torch.Tensor) -> None:
        if self.inherited_state and self.inherited_state.state is not None:
            ids = (rows != self.initial_value).any(dim=1).nonzero()[:, 0] + first_id
            if self.inherited_state.shows_inherited_rows(ids.tolist()):
                raise make_foreign_state_error(self._table, self._kind)

    def _record_load(self) -> None:
        for optimizer in self.weight.optimizers:
            if optimizer.kind == self._kind:
                optimizer.record_loaded_state(self.weight, self)
        self._record_write()  # Supersedes the other optimizers that have just adopted the state.

    def _record_write(self) -> None:
        with _report_failed_write(self.weight):
            for optimizer in self.weight.optimizers:
                if optimizer.kind == self._kind:
                    optimizer.record_written_state(self.weight, self)

    def _put_chunk(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        _put_state_parts(self.open_table(), ids, {self: rows})


def _put_state_parts(table: Table, ids: torch.Tensor, parts: dict[StateMatrix, torch.Tensor]) -> None:
    """Each row's primary keeps the columns outside `parts`. Servers of 0.5.0 store the whole row."""
    stored_rows, is_changed = table.get(ids), torch.zeros_like(ids, dtype=torch.bool)
    for matrix, source in parts.items():
        rows, columns = source.to(matrix.dtype), stored_rows[:, matrix._columns]
        mask = find_changed_rows(old_rows := columns + matrix.initial_value, rows)
        matrix.weight.replica.log_write(matrix, ids[mask], old_rows[mask], rows[mask])
        is_changed |= mask
        columns.copy_(rows - matrix.initial_value)
    if is_changed.any():
        written_parts = sum(1 << (matrix._columns.start // matrix.weight.shape[1]) for matrix in parts)
        table._put_state_parts(ids[is_changed], stored_rows[is_changed], _ALL_STATE_PARTS - written_parts)
    next(iter(parts)).weight.record_write(ids.numpy())


@share_call_time()
def overwrite_state_parts(parts: dict[StateMatrix, torch.Tensor]) -> None:
    """Stores all rows of several `parts` of one optimizer state, with one put per row."""
    widest = max(parts, key=lambda matrix: matrix.shape[1])
    _begin_write(all_ids := torch.arange(widest.shape[0], device="cpu"), parts)
    with _report_failed_write(widest.weight):
        for ids, _ in _split_rows(all_ids, parts[widest]):
            id_range = slice(int(ids[0]), int(ids[-1]) + 1)
            chunks = {matrix: rows[id_range].to("cpu", copy=True) for matrix, rows in parts.items()}
            _put_state_parts(widest.open_table(), ids, chunks)
    for matrix, rows in parts.items():
        matrix.expect_rows(all_ids, rows)
        matrix._record_load()


class MomentMatrix(StateMatrix):
    """One of Adam's moments. The step count of an edited row no longer applies to it."""

    @share_call_time()
    def write_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        super().write_rows(ids, rows)
        if len(ids) < self.shape[0]:  # Otherwise the optimizer decides, because a load may bring counts too.
            StepCountMatrix(self.weight).reset_counts(ids)


class StepCountMatrix(StateMatrix):
    """Adam's step count of each row. It is 0 in a state that has no such column."""

    def __init__(self, weight: "TableWeight") -> None:
        super().__init__(weight, "adam", 2 * weight.shape[1], 1, 0)

    def reset_counts(self, ids: torch.Tensor) -> None:
        """A rank may do this alone, as in the state_dict call of the rank that saves."""
        self.is_written_by_all_ranks = False
        with _report_failed_write(self.weight):  # The program would repeat the load that this completes.
            self.write_rows(ids, ids.new_zeros(()).expand(len(ids), 1))

    def is_stored(self) -> bool:
        return bool(self.open_table().dim == self._columns.stop)

    def write_rows(self, ids: torch.Tensor, rows: torch.Tensor) -> None:
        if len(ids) and self.is_stored():
            super().write_rows(ids, rows)

    def _get_chunk(self, ids: torch.Tensor) -> torch.Tensor:
        return super()._get_chunk(ids) if self.is_stored() else ids.new_zeros(len(ids), 1, dtype=self.dtype)
