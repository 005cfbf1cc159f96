"""The native handles behind a client and its tables, which each process opens for itself."""

import os
import weakref
from pathlib import Path
from typing import Any

from batchstore import _native
from batchstore._exit import ExitFlusher
from batchstore.errors import InvalidArgumentError


class NativeHandles:
    """The native handles of one Connection in one process."""

    def __init__(self, client: _native.Client) -> None:
        self.client = client
        self.tables: weakref.WeakKeyDictionary[Any, _native.Table] = weakref.WeakKeyDictionary()
        self.queued_writes: dict[_native.Operation, set[int]] = {}  # The observed ids of their tables.
        self._exit_flusher = ExitFlusher(client)

    def record_queued_write(self, operation: _native.Operation, observed_ids: set[int]) -> None:
        for earlier in list(self.queued_writes):
            if earlier.is_complete():
                self.queued_writes.pop(earlier, None)
        self.queued_writes[operation] = observed_ids


# Outside Connection, so that pickle omits the handles. There is no lock, which fork() could leave held.
_handles: "weakref.WeakKeyDictionary[Connection, NativeHandles]" = weakref.WeakKeyDictionary()
# All Table objects, also those that this process has not opened.
_tables: "weakref.WeakKeyDictionary[Any, None]" = weakref.WeakKeyDictionary()


def register_table(table: object) -> None:
    _tables[table] = None


def list_other_queued_writes(client: object, observed_id: int) -> list[_native.Operation]:
    """Returns those in progress on one table for which the reads of `client` do not wait."""
    return [
        operation
        for reference in _handles.keyrefs()
        if (connection := reference()) and connection is not client and (handles := _handles.get(connection))
        for operation, observed_ids in handles.queued_writes.copy().items()
        if observed_id in observed_ids and not operation.is_complete()
    ]


def _save_all_table_infos() -> None:
    """Copies each table's info and incarnation to its Python object, which outlives the native handle."""
    for reference in _tables.keyrefs():
        if (table := reference()) is not None:
            table._save_info()


# Releasing an inherited native client leaves the parent's sockets and event loop untouched.
os.register_at_fork(before=_save_all_table_infos, after_in_child=_handles.clear)


class Connection:
    """Thread-safe and picklable. After fork or unpickling, it connects again on first use."""

    def __init__(self, cluster_file: Path, *options: Any) -> None:
        """`options` are the further arguments of _native.Client.connect."""
        self.cluster_file = cluster_file
        self._options = options
        self._is_closed = False

    def close(self) -> None:
        """Flushes and refuses new calls. The connections close once the futures in progress are released."""
        self._is_closed = True
        if handles := _handles.get(self):
            _save_all_table_infos()
            # After an interruption the handles stay, so the next close or the exit waits for the writes.
            handles.client.wait_for_queued_writes()
            try:
                handles.client.flush()
            finally:
                _handles.pop(self, None)
                del handles  # A traceback would keep them.

    def flush(self) -> None:
        """Waits for this process's queued writes, and raises their error unless an earlier call has."""
        self._get_handles().client.flush()

    def _get_handles(self) -> NativeHandles:
        if self._is_closed:
            raise InvalidArgumentError("the client is closed")
        return _handles.get(self) or _handles.setdefault(
            self, NativeHandles(_native.Client.connect(self.cluster_file, *self._options))
        )

    def _find_native_table(self, table: object) -> _native.Table | None:
        """Returns None unless this process has opened `table`."""
        handles = _handles.get(self)
        return handles.tables.get(table) if handles else None

    def _resolve_incarnation(self, creation_id: int, incarnation: int) -> int:
        """Applies the restores that this process has accepted to the `incarnation` of an unopened handle."""
        handles = _handles.get(self)
        return handles.client.resolve_incarnation(creation_id, incarnation) if handles else incarnation
