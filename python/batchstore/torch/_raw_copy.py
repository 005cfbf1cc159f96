"""Copies of rows whose raw memory a program holds. They follow the writes of this process.

A write to one bypasses torch, and raises afterwards.
"""

import contextlib
import os
import threading
import weakref
import zlib
from collections.abc import Callable
from typing import TYPE_CHECKING

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._connection import list_other_queued_writes
from batchstore._row_changes import get_observers
from batchstore.errors import Error, UnsupportedOperationError
from batchstore.table import Table

if TYPE_CHECKING:
    from batchstore.torch._matrix import TableMatrix


def compute_row_checksums(rows: torch.Tensor) -> NDArray[np.uint32]:
    # contiguous() keeps any stride of a dimension of size 1, which view() refuses.
    rows = rows.contiguous().as_strided(rows.shape, (rows.shape[1], 1))
    row_bytes = rows.view(torch.uint8).cpu().numpy() if len(rows) else ()
    return np.fromiter(map(zlib.crc32, row_bytes), np.uint32, len(rows))


class RawCopy:
    """`rows` are those of `matrix` from `first_id`. In the methods, `ids=None` means all of them."""

    def __init__(
        self, matrix: "TableMatrix", first_id: int, rows: torch.Tensor, on_lost_write: Callable[[], None]
    ) -> None:
        self._matrix, self._first_id, self._rows = matrix, first_id, rows
        self._on_lost_write = on_lost_write
        self._checksums = compute_row_checksums(rows)
        self._locks: dict[int, threading.RLock] = {}  # By process id: a fork may inherit a held one.
        self.is_verified = False  # Since the program last asked for the memory.
        self.is_outdated = False

    def __deepcopy__(self, memo: object) -> "RawCopy":
        """See TableMatrix.__deepcopy__."""
        return self

    def _get_lock(self) -> "threading.RLock":
        return self._locks.setdefault(os.getpid(), threading.RLock())

    def _find_indices(self, ids: NDArray[np.int64] | None) -> NDArray[np.int64]:
        if ids is None:
            return np.arange(len(self._rows))
        return ids[(ids >= self._first_id) & (ids < self._first_id + len(self._rows))] - self._first_id

    def verify_rows(self, ids: NDArray[np.int64] | None = None) -> None:
        indices = slice(None) if ids is None else self._find_indices(ids)
        with self._get_lock():
            checksums = compute_row_checksums(self._rows[indices])
            if (checksums != self._checksums[indices]).any():
                self._checksums = compute_row_checksums(self._rows)
                self._on_lost_write()
            self.is_verified |= ids is None

    def refresh_rows(self, ids: NDArray[np.int64] | None = None) -> None:
        if self._matrix.replacement.is_set():
            return
        with self._get_lock():
            ids = None if self.is_outdated else ids
            self.verify_rows(ids)
            self.is_outdated = True
            own_ids = torch.from_numpy(self._find_indices(ids) + self._first_id)
            for chunk_ids, chunk in self._matrix.read_chunks(own_ids):
                indices = chunk_ids.numpy() - self._first_id
                self._checksums[indices] = compute_row_checksums(chunk)
                self._rows[indices] = chunk.to(self._rows.device)
            self.is_outdated = False

    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        with contextlib.suppress(Error):  # The write must not fail. check_unmodified repeats the read.
            self.refresh_rows(ids)

    def reads_through_other_client(self, client: object) -> bool:
        return self._matrix._table.client is not client


class RawCopies:
    """Those of one weight. Each is verified in full at the weight's next use, and when it is released."""

    def __init__(self, table: Table) -> None:
        self._table = table
        self._observers = get_observers(table._get_observed_id())
        self._copies: weakref.WeakValueDictionary[int, RawCopy] = weakref.WeakValueDictionary()
        self._has_lost_write = False

    def wait_for_queued_writes(self) -> None:
        """Precedes the first read of a copy, because the end of an earlier queued write updates no copy."""
        for operation in list_other_queued_writes(self._table.client, self._table._get_observed_id()):
            with contextlib.suppress(Error):  # Its queue and its future keep the error.
                operation.wait(None)

    def export_rows(
        self, matrix: "TableMatrix", first_id: int, rows: torch.Tensor
    ) -> tuple[torch.Tensor, RawCopy]:
        """Returns an alias of the contiguous `rows` for the program, and the object that updates it."""
        copy = RawCopy(matrix.copy_without_weight(), first_id, rows, self._record_lost_write)
        if rows.is_cpu:  # The array lives as long as any tensor, array or storage that uses the alias.
            owner = rows.view(torch.uint8).numpy()
            alias = torch.from_numpy(owner).view(rows.dtype) if rows.numel() else rows
        else:
            alias = owner = rows.detach()
        weakref.finalize(owner, copy.verify_rows).atexit = False
        self._copies[id(copy)] = self._observers[id(copy)] = copy
        return alias, copy

    def _record_lost_write(self) -> None:
        self._has_lost_write = True

    def check_unmodified(self, ids: NDArray[np.int64] | None = None) -> None:
        """`ids` are those of a lookup, which verifies their rows again."""
        for reference in self._copies.valuerefs():
            if (copy := reference()) is None:
                continue
            if copy.is_outdated:
                copy.refresh_rows(np.zeros(0, np.int64))  # Reads nothing if another thread has finished it.
            if not copy.is_verified:
                copy.verify_rows()
            elif ids is not None:
                copy.verify_rows(ids)
        if self._has_lost_write:
            self._has_lost_write = False
            raise UnsupportedOperationError(
                f"a write through numpy(), data_ptr() or the storage of a view did not reach table "
                f"{self._table.name!r}; write through the view, or clone() it to change only a copy"
            )
