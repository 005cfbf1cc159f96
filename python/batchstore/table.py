"""Reads and writes of rows."""

import contextlib
import datetime
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from batchstore import _native
from batchstore._arguments import (
    PathLike,
    check_text,
    check_type,
    convert_nonnegative,
    convert_path,
    convert_pool,
    convert_timeout,
    convert_unsigned,
    find_member,
)
from batchstore._arrays import Array, convert_ids, convert_rows, get_numpy_dtype, is_tensor
from batchstore._arrow_export import Batches, write_arrow_file
from batchstore._arrow_files import StorageOptions, has_arrow_suffix
from batchstore._connection import Connection, register_table
from batchstore._native import CallKind, OptimizerKind
from batchstore._output import Output, allocate_output, wrap_output
from batchstore._progress import ProgressCallback, convert_progress
from batchstore._row_changes import report_changes
from batchstore.errors import Error, InvalidArgumentError, NotFoundError, UnwrittenRowError
from batchstore.future import Future
from batchstore.optimizer import OptimizerStep, convert_step

Versions = NDArray[np.uint64]

_BATCH_BYTES = 16 << 20
_MAX_EXPORT_LOOKUP_ROWS = 8192
_STOCHASTIC_ADD = OptimizerStep("sgd", learning_rate=-1, stochastic_rounding=True)


@dataclass(frozen=True)
class TableInfo:
    """The current name and row count of a table, and the other arguments with which it was created."""

    name: str
    rows: int
    dim: int
    dtype: str
    unwritten_rows: str
    initial_seed: int
    initial_scale: float
    is_snapshot: bool = False
    pool: str = "default"
    key_type: str = "row_id"


class VersionedRows(NamedTuple):
    rows: Array
    versions: Versions
    written: NDArray[np.bool_]


class NativeRequest(NamedTuple):
    """One table's share of a write, as the extension module takes it. A lookup has the first four fields."""

    table: _native.Table
    ids: NDArray[np.int64]
    values: NDArray[Any]
    versions: Versions
    kind: CallKind
    step: _native.OptimizerStep | None
    optimizer_state: _native.Table | None = None
    kept_state_parts: int = 0
    incarnation: int = 0
    """Table.incarnation from before the arguments were converted."""
    observed_id: int = 0
    """Of Table._get_observed_id. The extension module ignores it."""


class Table:
    """A thread-safe, picklable handle. Each row is linearizable; a call on several rows is not atomic.

    `ids` are integers of any shape: a number, list, NumPy array or torch tensor. Rows have the shape
    ids.shape + (dim,). `timeout` is in seconds and defaults to the client's.
    A keyed table takes any 64-bit key as an id. A negative one stands for the uint64 with the same bits.
    """

    is_keyed = False  # For a handle that an earlier release has pickled.
    _incarnation: int | None = None  # For the native handle that a fork or unpickling opens.

    def __init__(self, client: Connection, native_table: _native.Table, follows_name: bool = False) -> None:
        self.client = client
        self._follows_name = follows_name
        self._info = TableInfo(*native_table.get_info())
        self.is_keyed = self._info.key_type != "row_id"
        self.creation_id = native_table.get_creation_id()
        """Of the table that was opened. Differs between tables that had the same name at different times."""
        client._get_handles().tables[self] = native_table
        register_table(self)

    def __getstate__(self) -> dict[str, Any]:
        self._save_info()
        return dict(self.__dict__)

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        register_table(self)

    @property
    def info(self) -> TableInfo:
        """As of the last resize or refresh_info, or a call that found the table grown or migrated."""
        self._save_info()
        return self._info

    def _save_info(self) -> None:
        if native_table := self.client._find_native_table(self):
            self._info = TableInfo(*native_table.get_info())
            self._incarnation = native_table.get_incarnation()
        elif self._incarnation is not None:
            self._incarnation = self.client._resolve_incarnation(self.creation_id, self._incarnation)

    @property
    def incarnation(self) -> int:
        """Each restore raises the table's. A write raises StaleHandleError unless the handle has the same.

        The handle's changes only in refresh_info, and in its client's restores and accept_restores. The
        handles of its optimizer states share it, and a forked or unpickled copy starts with it.
        """
        return self._get_native_table().get_incarnation()

    def refresh_info(self) -> TableInfo:
        """Reads the name, row count and incarnation from the cluster."""
        self._get_native_table().refresh_info()
        return self.info

    @property
    def is_snapshot(self) -> bool:
        return self._get_native_table().is_snapshot()

    def create_snapshot(self, name: str) -> "Table":
        """Returns a read-only table with the current rows and optimizer states. drop_table frees it."""
        snapshots = [(self._get_native_table(), check_text("name", name))]
        return Table(self.client, self.client._get_handles().client.create_snapshots(snapshots)[0])

    def restore_snapshot(self, name: str) -> None:
        """Returns all rows and optimizer states to those of this table's newest snapshot, `name`.

        Earlier writes change nothing afterwards. The handles of other clients become stale: see incarnation.
        """
        snapshots = [(self._get_native_table(), check_text("name", name))]
        with report_changes([(self.creation_id, None)]):
            self.client._get_handles().client.restore_snapshots(snapshots)

    def resize(self, row_count: int) -> None:
        """Adds unwritten rows, which every open handle can use at once. A table cannot shrink.

        For a keyed table, it raises the expected key count.
        """
        self._get_native_table().resize(convert_unsigned("row_count", row_count))

    def migrate(self, pool: str | None = None, *, progress: bool | ProgressCallback = True) -> None:
        """Moves the rows and optimizer states onto all groups of `pool`, by default the table's own.

        Returns when the table has moved. Every handle keeps working, the rows keep their versions, and writes
        pause briefly. `progress` is as in import_table; its total grows with the rows that change meanwhile.
        """
        on_progress = convert_progress(progress, f"migrating {self.name!r}")
        self._get_native_table().migrate(convert_pool(pool), on_progress)

    def cancel_migration(self) -> None:
        """Abandons the table's migration, if one is in progress. Its caller gets CancelledError."""
        self._get_native_table().cancel_migration()

    @property
    def name(self) -> str:
        return self.info.name

    @property
    def row_count(self) -> int:
        """For a keyed table, the expected key count. count_rows gives the actual one."""
        return self.info.rows

    rows = row_count  # The name of the parameter of create_table.

    @property
    def pool(self) -> str:
        return self.info.pool

    @property
    def dim(self) -> int:
        return self._info.dim

    @property
    def dtype(self) -> str:
        return self._info.dtype

    def __len__(self) -> int:
        return self.row_count

    def __repr__(self) -> str:
        key_type = f", key_type={self._info.key_type!r}" if self.is_keyed else ""
        return f"Table({self.name!r}, rows={self.row_count}, dim={self.dim}, dtype={self.dtype!r}{key_type})"

    def get(self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None) -> Array:
        """Returns the rows in order: in `out` if given, else as a tensor if `ids` is one, else an array."""
        _, output = self._start_lookup(
            convert_ids(ids, self.is_keyed), is_tensor(ids), out, None, timeout, is_blocking=True
        )
        return output.get_rows()

    def get_versioned(
        self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None
    ) -> VersionedRows:
        """Like get, with each row's version and whether it was ever written (version > 0)."""
        id_array = convert_ids(ids, self.is_keyed)
        versions = np.zeros(id_array.shape, np.uint64)
        try:
            _, output = self._start_lookup(id_array, is_tensor(ids), out, versions, timeout, is_blocking=True)
        except UnwrittenRowError as error:
            error.versions = versions
            raise
        return VersionedRows(output.get_rows(), versions, versions != 0)

    def prefetch(
        self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None
    ) -> Future[Array]:
        """Starts get in the background. `ids` may be reused at once, `out` when the future is done."""
        operation, output = self._start_lookup(
            convert_ids(ids, self.is_keyed).copy(), is_tensor(ids), out, None, timeout, is_blocking=False
        )
        return Future(operation, output.get_rows, has_out=out is not None)

    def put(self, ids: ArrayLike, rows: ArrayLike, *, timeout: float | None = None) -> Versions:
        """Stores the rows durably and returns their new versions. Of repeated ids, the last row is stored."""
        request = self._prepare_write(
            self.incarnation, CallKind.put, convert_ids(ids, self.is_keyed), "rows", rows
        )
        return self._write_rows(request, timeout)

    def add(
        self,
        ids: ArrayLike,
        deltas: ArrayLike,
        *,
        stochastic_rounding: bool = False,
        timeout: float | None = None,
    ) -> Versions:
        """Adds each delta exactly once, repeated ids included, and returns the new versions.

        With `stochastic_rounding`, a 16-bit sum is exact on average, and a non-finite sum is refused.
        """
        kind, step = (CallKind.gradient, _STOCHASTIC_ADD) if stochastic_rounding else (CallKind.add, None)
        request = self._prepare_write(
            self.incarnation, kind, convert_ids(ids, self.is_keyed), "deltas", deltas, step
        )
        return self._write_rows(request, timeout)

    def compare_and_set(
        self, id: int, expected_version: int, row: ArrayLike, *, timeout: float | None = None
    ) -> int:
        """Stores `row` and returns its new version, or raises VersionMismatchError. 0 means never written."""
        incarnation, ids = self.incarnation, convert_ids(id, self.is_keyed)
        if ids.size != 1:
            raise InvalidArgumentError(f"id has {ids.size} elements; expected 1")
        version = convert_unsigned("expected_version", expected_version)
        request = self._prepare_write(incarnation, CallKind.compare_and_set, ids.reshape(()), "row", row)
        return int(self._write_rows(request, timeout, version))

    def delete(self, ids: ArrayLike, *, timeout: float | None = None) -> None:
        """Removes keys of a keyed table with their optimizer states. A missing key is no error."""
        self._write_rows(self._prepare_deletion(self.incarnation, convert_ids(ids, self.is_keyed)), timeout)

    def delete_stale_rows(self, max_age: float | datetime.timedelta) -> int:
        """Deletes the keys whose last write was over `max_age` seconds ago, and returns their number.

        It spares a key that is written meanwhile. Like count_rows, it reads the whole table.
        """
        seconds = max_age.total_seconds() if isinstance(max_age, datetime.timedelta) else max_age
        with report_changes([(self._get_observed_id(), None)]):
            return _native.delete_stale_rows(
                self._get_native_table(), convert_nonnegative("max_age", seconds)
            )

    def count_rows(self) -> int:
        """Returns the number of keys of a keyed table."""
        return _native.count_rows(self._resolve_native_table())

    def scan(self, *, max_bytes: int = _BATCH_BYTES) -> Iterator[tuple[NDArray[np.uint64], NDArray[Any]]]:
        """Yields the keys and rows of a keyed table in no particular order, about `max_bytes` at a time.

        Each key that exists throughout appears once. Scan a snapshot to get the rows of one instant.
        """
        dtype = get_numpy_dtype(self.dtype)
        for keys, rows in self._scan_bytes(convert_unsigned("max_bytes", max_bytes)):
            yield np.frombuffer(keys, np.uint64), np.frombuffer(rows, dtype).reshape(-1, self.dim)

    def _scan_bytes(self, max_bytes: int = _BATCH_BYTES) -> Iterator[tuple[bytearray, bytearray]]:
        native_table = self._resolve_native_table()
        cursor: int | None = 0
        while cursor is not None:
            keys, rows, cursor = _native.scan_table(native_table, cursor, max_bytes)
            if keys:
                yield keys, rows

    def open_optimizer_state(self, kind: str) -> "Table":
        """Returns the state that all trainers share for the optimizer `kind`, creating it if necessary.

        It is a hidden table with the same row ids, accepts get and put, and is dropped with this one.
        """
        return _OptimizerState(self, find_member("kind", kind, OptimizerKind))

    def drop_optimizer_state(self, kind: str) -> None:
        """Frees the state, so that the next optimizer starts afresh. Its current users get NotFoundError."""
        with report_changes([(self.creation_id, None)]):
            self._get_native_table().drop_optimizer_state(find_member("kind", kind, OptimizerKind))

    def export(
        self,
        path: PathLike,
        *,
        tensor: str = "",
        written_only: bool = False,
        part_index: int = 0,
        part_count: int = 1,
        since: str = "",
        snapshot: bool | None = None,
        id_column: str = "id",
        row_column: str = "embedding",
        storage_options: StorageOptions = None,
        progress: bool | ProgressCallback = True,
    ) -> None:
        """Replaces `path` atomically with a .safetensors, .npy, .parquet or .arrow file.

        The last two have the columns `id_column` and `row_column`, and `path` may be a URL that fsspec opens
        with `storage_options`. `progress` is as in import_table.

        With `written_only`, the file is a backup, or one of its `part_count` parts: the table's options,
        written rows and optimizer states, from which import_table creates an equal table. With `since`, it
        has only the rows that changed after the snapshot of that name.

        The rows come from a temporary snapshot, which needs the administrator's secret and all parts running
        together. The export fails if the cluster cannot take one. `snapshot=False` takes none.
        """
        on_progress = convert_progress(progress, f"exporting {self.name!r}")
        uses_snapshot = snapshot is None or check_type("snapshot", snapshot, bool)
        if has_arrow_suffix(path):
            if tensor or written_only or part_index or part_count != 1 or since:
                raise InvalidArgumentError(
                    f"{path}: tensor, written_only, part_index, part_count and since need a .safetensors file"
                )
            columns = check_text("id_column", id_column), check_text("row_column", row_column)
            if id_column == row_column:
                raise InvalidArgumentError(f"id_column and row_column are both {id_column!r}")
            with contextlib.closing(_native.ExportSource(self._get_native_table(), uses_snapshot)) as source:
                batches = Table(self.client, source.open_table())._read_batches(on_progress)
                write_arrow_file(path, columns, self.dim, self.dtype, batches, storage_options)
            return
        self._get_native_table().export_file(
            convert_path("path", path),
            check_text("tensor", tensor),
            bool(written_only),
            convert_unsigned("part_index", part_index, 32),
            convert_unsigned("part_count", part_count, 32),
            check_text("since", since),
            uses_snapshot,
            on_progress,
        )

    def _read_batches(self, on_progress: ProgressCallback) -> Batches:
        row_count = 0
        for ids, rows in self.scan() if self.is_keyed else self._read_id_ranges():
            yield ids, rows
            row_count += len(ids)
            on_progress(row_count, max(row_count, self.row_count))
        if 0 < row_count < self.row_count:  # A keyed table's total was an estimate.
            on_progress(row_count, row_count)

    def _read_id_ranges(self) -> Batches:
        """Each lookup is small enough to end within the timeout at a low read budget."""
        batch_size = max(1, _BATCH_BYTES // (self.dim * get_numpy_dtype(self.dtype).itemsize))
        for first_id in range(0, self.row_count, batch_size):
            ids = np.arange(first_id, min(first_id + batch_size, self.row_count), dtype=np.uint64)
            parts = np.array_split(ids, len(ids) // _MAX_EXPORT_LOOKUP_ROWS + 1)
            yield ids, np.concatenate([self.get(part) for part in parts])

    def _get_observed_id(self) -> int:
        """Returns the creation id under which the observers of this table's rows are registered."""
        return self.creation_id

    def _open_native_table(self) -> _native.Table:
        creation_id = 0 if self._follows_name else self.creation_id
        client = self.client._get_handles().client
        return client.open_table(self.name, self._follows_name, creation_id, self._incarnation)

    def _get_native_table(self) -> _native.Table:
        native_tables = self.client._get_handles().tables
        native_table = native_tables.get(self)
        if native_table is None:
            native_table = self._open_native_table()
            if not self._follows_name and native_table.get_creation_id() != self.creation_id:
                raise NotFoundError(f"{self!r} was dropped; its name now refers to another table")
            native_table = native_tables.setdefault(self, self._check_row_type(native_table))
        return native_table

    def _resolve_native_table(self) -> _native.Table:
        """Returns a handle that stays with one table, even if this one follows a name."""
        if not self._follows_name:
            return self._get_native_table()
        return self._check_row_type(self.client._get_handles().client.open_table(self.name, False, 0, None))

    def _check_row_type(self, native_table: _native.Table) -> _native.Table:
        info = TableInfo(*native_table.get_info())
        if (info.dim, info.dtype, info.key_type) != (self.dim, self.dtype, self._info.key_type):
            raise NotFoundError(
                f"{self!r} was replaced by one with rows of {info.dim} {info.dtype} and the key type "
                f"{info.key_type}; open it again"
            )
        return native_table

    def _prepare_output(self, ids: NDArray[np.int64], as_tensor: bool, out: Any) -> Output:
        info = self._info
        if out is None:
            return allocate_output(ids, info.dim, info.dtype, as_tensor)
        return wrap_output(out, ids, info.dim, info.dtype)

    def _start_lookup(
        self,
        ids: NDArray[np.int64],
        as_tensor: bool,
        out: Any,
        versions: Versions | None,
        timeout: float | None,
        *,
        is_blocking: bool,
    ) -> tuple[_native.Operation, Output]:
        output = self._prepare_output(ids, as_tensor, out)
        request = (self._get_native_table(), ids, output.buffer, versions, True)
        return _native.start_lookups(
            self.client._get_handles().client, [request], convert_timeout(timeout), is_blocking
        ), output

    def _prepare_write(
        self,
        incarnation: int,
        kind: CallKind,
        ids: NDArray[np.int64],
        parameter: str,
        values: ArrayLike,
        step: OptimizerStep | None = None,
    ) -> NativeRequest:
        dtype = "float32" if step and self.dtype != "float64" else self.dtype
        buffer = convert_rows(parameter, values, ids, self.dim, dtype)
        versions = np.zeros(ids.shape, np.uint64)
        return NativeRequest(
            self._get_native_table(),
            ids,
            buffer,
            versions,
            kind,
            convert_step(step) if step else None,
            incarnation=incarnation,
            observed_id=self._get_observed_id(),
        )

    def _prepare_deletion(self, incarnation: int, ids: NDArray[np.int64]) -> NativeRequest:
        return NativeRequest(
            self._get_native_table(),
            ids,
            np.zeros(0, np.uint8),
            np.zeros(ids.shape, np.uint64),
            CallKind.delete,
            None,
            incarnation=incarnation,
            observed_id=self._get_observed_id(),
        )

    def _put_state_parts(self, ids: ArrayLike, rows: ArrayLike, kept_parts: int) -> None:
        """Like put on an optimizer state. `kept_parts` is TableWrite::kept_state_parts."""
        request = self._prepare_write(
            self.incarnation, CallKind.put, convert_ids(ids, self.is_keyed), "rows", rows
        )
        self._write_rows(request._replace(kept_state_parts=kept_parts), None)

    def _write_rows(
        self, request: NativeRequest, timeout: float | None, expected_version: int = 0
    ) -> Versions:
        client, timeout = self.client._get_handles().client, convert_timeout(timeout)
        try:
            with report_changes([(request.observed_id, request.ids)]):
                if request.kind is CallKind.compare_and_set:
                    _native.run_compare_and_set(client, request, expected_version, timeout)
                else:
                    _native.run_writes(client, [request], timeout)
        except Error as error:
            error.versions = request.versions
            raise
        return request.versions


class _OptimizerState(Table):
    def __init__(self, parent: Table, kind: OptimizerKind) -> None:
        self._parent = parent
        self._kind = kind
        super().__init__(parent.client, parent._get_native_table().open_optimizer_state(kind))

    def export(self, path: PathLike, **options: Any) -> None:
        if self.is_keyed:
            raise InvalidArgumentError(
                f"the optimizer state of the keyed table {self._parent.name!r} is part of that table's backup"
            )
        super().export(path, **options)

    def _get_observed_id(self) -> int:
        return self._parent.creation_id

    def _open_native_table(self) -> _native.Table:
        return self._parent._get_native_table().find_optimizer_state(self._kind)
