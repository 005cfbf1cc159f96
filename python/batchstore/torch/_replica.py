"""Detects that another rank has overwritten rows which this rank's local replica would have kept.

WriteBarrier cannot compare writes that precede the group's training, or that the ranks order differently.
Each writer therefore also appends the first row that it changes to a log in the group's store.
"""

import json
import os
import secrets
import weakref
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import timedelta
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import distributed

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._raw_copy import compute_row_checksums
from batchstore.torch._version import HAS_EXTENSION_API, count_ranks
from batchstore.torch._write_barrier import RankWrite, WriteBarrier

if TYPE_CHECKING:
    from batchstore.torch._matrix import TableMatrix

_BEFORE_JOIN = -1  # The step count of a write that preceded join_group.


class _RowChange(NamedTuple):
    creation_id: int
    join_count: int  # That of the writer's WriteBarrier.
    step_count: int
    part_name: str
    row_id: int
    old_checksum: int
    new_checksum: int
    total_checksum: int = 0  # Of all rows that the rank wrote before join_group.


def _find_own_timeout(group: Any) -> timedelta | None:
    """Returns None for the default group, and for a backend without options."""
    if group is distributed.group.WORLD or not group._device_types:
        return None
    options = getattr(group._get_backend(group._device_types[0]), "options", None)
    return getattr(options, "_timeout", None)


class _ChangeLog:
    def __init__(self, group: Any) -> None:
        self.replicas: weakref.WeakSet[Replica] = weakref.WeakSet()
        self._group, self._process_id = weakref.ref(group), os.getpid()
        self._next_index, self._is_closed = 1, False
        self.write_barrier = WriteBarrier(group, self._find_store(), _find_own_timeout(group))

    def _find_store(self) -> Any:
        """Returns None after the group's destruction, and in a forked child, which shares the socket."""
        entry = distributed.distributed_c10d._world.pg_map.get(self._group())
        return entry[1] if entry and not self._is_closed and os.getpid() == self._process_id else None

    def record_join(self) -> None:
        self.write_barrier.record_join(self._find_store())

    def wait_for_writers(self, write: RankWrite, is_synchronous: Callable[[], bool]) -> None:
        self.fetch_changes()  # Closes the log if its store has stopped.
        if (store := self._find_store()) is not None:
            self.write_barrier.wait_for_ranks(store, write, is_synchronous)

    def record_failed_write(self) -> None:
        """This rank alone may repeat the write."""
        self.fetch_changes()  # Closes the log if its store has stopped.
        if (store := self._find_store()) is not None:
            self.write_barrier.disable_pairing(store)

    def append_change(self, change: _RowChange) -> None:
        """Takes the first free index atomically, so a rank that dies leaves no gap in the log."""
        if (store := self._find_store()) is not None:
            index, entry = self._next_index, json.dumps([secrets.token_hex(8), change])
            while store.compare_set(f"batchstore/changes/{index}", "", entry).decode() != entry:
                index += 1

    def fetch_changes(self) -> None:
        store = self._find_store()
        try:
            while store is not None and store.check([f"batchstore/changes/{(index := self._next_index)}"]):
                change = _RowChange(*json.loads(store.get(f"batchstore/changes/{index}"))[1])
                for replica in self.replicas:
                    replica.record_change(change)
                self._next_index = index + 1
        except (
            distributed.DistNetworkError
        ):  # The store's rank has exited, and the others may still evaluate.
            self._is_closed = True


_logs: weakref.WeakKeyDictionary[Any, _ChangeLog] = weakref.WeakKeyDictionary()


def record_group_step(group: Any) -> None:
    """All ranks of `group` call it after the same collective."""
    if log := _logs.get(group):
        log.write_barrier.record_step()


def _merge_writes(writes: list[tuple[NDArray[np.int64], NDArray[np.uint32]]]) -> NDArray[np.int64]:
    """Returns two rows: the distinct ids of `writes` in ascending order, and the last checksum of each."""
    ids, checksums = (np.concatenate(chunks)[::-1] for chunks in zip(*writes, strict=True))
    distinct_ids, indices = np.unique(ids, return_index=True)
    return np.stack([distinct_ids, checksums[indices]])


class Replica:
    """What this rank expects of one weight and its optimizer state since the last synchronous step."""

    def __init__(self, creation_id: int) -> None:
        self.log: _ChangeLog | None = None
        self._creation_id, self._step_count, self._join_count = creation_id, 0, 0
        self._changes: list[_RowChange] = []
        # By the name of the part: the ascending ids and the checksums of each chunk that this rank wrote.
        self._own_writes: dict[str, list[tuple[NDArray[np.int64], NDArray[np.uint32]]]] = defaultdict(list)
        self._has_initial_rows = self._has_other_initial_rows = False
        self._initial_checksum = 0
        self._unlogged_parts: set[str] = set()
        self._checked_rows: set[tuple[str, int]] = set()
        self._diverged_parts: set[str] = set()

    def join_group(self, group: Any, previous: "Replica") -> None:
        """All ranks of `group` call it before the same collective, from which on their replicas are equal."""
        if not HAS_EXTENSION_API:
            return
        if group not in _logs:
            _logs[group] = _ChangeLog(group)
        self.log = _logs[group]
        self.log.record_join()
        self._join_count = self.log.write_barrier.join_count
        self.log.replicas.add(self)
        # DistributedDataParallel would broadcast the rows of rank 0, so those must be stored.
        if writes := previous._own_writes["rows"]:
            self._initial_checksum = zlib.crc32(_merge_writes(writes).tobytes())
        if writes and group.rank() == 0:
            self._own_writes["rows"], self._has_initial_rows = writes, True
        elif writes:
            row_id, checksum = (int(values[-1]) for values in writes[-1])
            self.log.append_change(
                _RowChange(
                    self._creation_id,
                    self._join_count,
                    _BEFORE_JOIN,
                    "rows",
                    row_id,
                    checksum,
                    checksum,
                    self._initial_checksum,
                )
            )
        self.log.fetch_changes()
        self._changes = [change for change in self._changes if change.step_count == _BEFORE_JOIN]

    def record_change(self, change: _RowChange) -> None:
        # A slower rank may still log the changes of the replica that this one replaces.
        is_current = change.creation_id == self._creation_id and change.join_count >= self._join_count
        if is_current and (change.step_count != _BEFORE_JOIN or self._has_initial_rows):
            self._changes.append(change)
            if change.step_count == _BEFORE_JOIN and change.total_checksum != self._initial_checksum:
                self._has_other_initial_rows = True

    def begin_write(self, matrix: "TableMatrix") -> None:
        if self.log:
            self.log.fetch_changes()  # Closes the log if its store has stopped.
            self._unlogged_parts.add(matrix.part_name)

    def expect_rows(self, matrix: "TableMatrix", chunks: Iterable[tuple[torch.Tensor, torch.Tensor]]) -> None:
        """`chunks` are the ids and rows of a finished write, including those that it found stored already."""
        if count_ranks() < 2:
            return
        writes = [
            (ids.numpy(), compute_row_checksums(matrix.round_rows(rows))) for ids, rows in chunks if len(ids)
        ]
        if sum(len(ids) for ids, _ in writes) == matrix.shape[0]:
            self._own_writes[matrix.part_name].clear()
            self._diverged_parts.discard(matrix.part_name)
            if matrix.part_name == "rows":  # The rows from before join_group no longer matter.
                self._has_initial_rows = self._has_other_initial_rows = False
                self._changes = [change for change in self._changes if change.step_count != _BEFORE_JOIN]
        self._own_writes[matrix.part_name] += writes

    def log_write(
        self, matrix: "TableMatrix", ids: torch.Tensor, old_rows: torch.Tensor, new_rows: torch.Tensor
    ) -> None:
        """Precedes each put of rows that differ."""
        if self.log and len(ids) and matrix.part_name in self._unlogged_parts:
            self._unlogged_parts.remove(matrix.part_name)
            old, new = (
                int(compute_row_checksums(matrix.round_rows(rows[:1]))[0]) for rows in (old_rows, new_rows)
            )
            counts = self.log.write_barrier.join_count, self._step_count
            self.log.append_change(
                _RowChange(self._creation_id, *counts, matrix.part_name, int(ids[0]), old, new)
            )

    def _get_expected_checksum(self, first_change: _RowChange) -> int:
        for ids, checksums in reversed(self._own_writes[first_change.part_name]):
            if (index := ids.searchsorted(first_change.row_id)) < len(ids) and ids[
                index
            ] == first_change.row_id:
                return int(checksums[index])
        return first_change.old_checksum

    def _find_unexpected_rows(self) -> dict[tuple[str, int], int]:
        """Returns the expected checksum, by part name and id, of each row whose last change has another."""
        changes_by_row = defaultdict(list)
        for change in self._changes:
            if max(change.step_count, 0) == self._step_count:
                changes_by_row[change.part_name, change.row_id].append(change)
        return {
            key: expected
            for key, changes in changes_by_row.items()
            if (expected := self._get_expected_checksum(changes[0])) != changes[-1].new_checksum
        }

    def has_changes(self) -> bool:
        return bool(self._changes or self._diverged_parts)

    def _verify_initial_rows(self, matrix: "TableMatrix") -> None:
        """Loads that ran at once can leave any mix of the ranks' rows, so rank 0 reads all that it wrote."""
        ids, checksums = _merge_writes(self._own_writes["rows"])
        stored = [compute_row_checksums(rows) for _, rows in matrix.read_chunks(torch.from_numpy(ids))]
        if not np.array_equal(np.concatenate(stored), checksums):
            self._diverged_parts.add("rows")
        self._has_other_initial_rows = False

    def check_rows(self, matrix: "TableMatrix") -> None:
        """Raises if `matrix` has a row that this rank does not expect. Call fetch_changes first."""
        if self._has_other_initial_rows and matrix.part_name == "rows" and self._own_writes["rows"]:
            self._verify_initial_rows(matrix)
        if matrix.part_name in self._diverged_parts or any(
            part_name == matrix.part_name
            and compute_row_checksums(matrix.read_rows(row_id, 1))[0] != expected
            for (part_name, row_id), expected in self._find_unexpected_rows().items()
        ):
            raise UnsupportedOperationError(
                f"another rank has overwritten the {matrix.part_name} of table {matrix.weight.table.name!r}, "
                "which all ranks share, with values that this rank has not loaded. Load the same values on "
                "all ranks, or on one rank before you create DistributedDataParallel."
            )

    def check_before_column_write(self, matrix: "TableMatrix") -> None:
        """After the write, this rank expects the columns that it kept, which another rank may have loaded."""
        fetch_changes([self])
        if matrix.part_name == "rows" and (self._has_other_initial_rows or "rows" in self._diverged_parts):
            self.check_rows(matrix)

    def begin_step(self) -> None:
        self._checked_rows = set(self._find_unexpected_rows())

    def end_step(self) -> None:
        """A slower rank may have written after begin_step. Call fetch_changes first."""
        self._diverged_parts |= {name for name, _ in self._find_unexpected_rows().keys() - self._checked_rows}
        self._step_count += 1
        self._changes = [change for change in self._changes if change.step_count >= self._step_count]
        self._own_writes.clear()
        self._has_other_initial_rows = False


def fetch_changes(replicas: Iterable[Replica]) -> None:
    for log in {replica.log for replica in replicas if replica.log}:
        log.fetch_changes()
