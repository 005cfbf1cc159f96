"""The native handles behind a client and its tables, which each process opens for itself."""

import multiprocessing
import os
import sys
import weakref
from multiprocessing.util import Finalize
from pathlib import Path
from typing import Any

from batchstore import _native
from batchstore.errors import Error, InvalidArgumentError


def _fail_forked_child() -> None:
    exception = sys.exc_info()[1]
    if exception is None or (isinstance(exception, SystemExit) and not exception.code):
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(1)


def _flush_without_caller(client: _native.Client) -> None:
    """An exception would be ignored here, so an error is printed and makes the exit status nonzero."""
    try:
        client.flush()
    except Error as error:
        print(f"batchstore: {error}", file=sys.stderr)
        _native.fail_process_at_exit()
        if multiprocessing.parent_process() and multiprocessing.get_start_method() != "spawn":
            Finalize(None, _fail_forked_child, exitpriority=-sys.maxsize)  # It runs no exit handler of C.


class NativeHandles:
    """The native handles of one Connection in one process."""

    def __init__(self, client: _native.Client) -> None:
        self.client = client
        self.tables: weakref.WeakKeyDictionary[object, _native.Table] = weakref.WeakKeyDictionary()
        # Also runs at garbage collection and at exit, even in multiprocessing's children.
        self.finalizer = Finalize(self, _flush_without_caller, (client,), exitpriority=0)


# Outside Connection, so that pickle omits the handles. There is no lock, which fork() could leave held.
_handles: "weakref.WeakKeyDictionary[Connection, NativeHandles]" = weakref.WeakKeyDictionary()
# Releasing an inherited native client leaves the parent's sockets and event loop untouched.
os.register_at_fork(after_in_child=_handles.clear)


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
        if handles := _handles.pop(self, None):
            handles.finalizer.cancel()
            handles.client.flush()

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
