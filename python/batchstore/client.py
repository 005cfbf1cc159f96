"""The connection to a cluster, and its catalog of tables."""

import contextlib
import io
import os
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np

from batchstore import _arrays, _native
from batchstore._arguments import (
    PathLike,
    check_iterable,
    check_text,
    check_type,
    convert_dtype,
    convert_nonnegative,
    convert_path,
    convert_pool,
    convert_table_options,
    convert_timeout,
    convert_unsigned,
    find_member,
)
from batchstore._arrays import Array, convert_ids, is_tensor
from batchstore._arrow_files import StorageOptions, is_file_set
from batchstore._arrow_import import is_arrow_data, is_arrow_input, spool_inputs
from batchstore._connection import Connection
from batchstore._output import Output
from batchstore._progress import ProgressCallback, convert_progress
from batchstore._row_changes import report_changes
from batchstore.errors import ArgumentTypeError, Error, InvalidArgumentError
from batchstore.future import Future
from batchstore.table import Table, TableInfo, Versions
from batchstore.table_requests import Lookup, Write, convert_writes

NamedSnapshots = Mapping[Table, str] | Iterable[tuple[Table, str]]

_LOOKUP_DEFAULTS: tuple[Any, ...] = tuple(Lookup._field_defaults.values())


def _convert_snapshots(snapshots: NamedSnapshots) -> list[tuple[_native.Table, str]]:
    pairs = snapshots.items() if isinstance(snapshots, Mapping) else snapshots
    converted = []
    for pair in pairs if isinstance(pairs, Iterable) else [pairs]:
        if not isinstance(pair, tuple | list) or len(pair) != 2:
            raise ArgumentTypeError(
                "snapshots must be a mapping from tables to names, or pairs (table, name)"
            )
        table, name = pair
        converted.append((check_type("table", table, Table)._get_native_table(), check_text("name", name)))
    return converted


@dataclass(frozen=True)
class LookupPhases:
    """Seconds that lookups spent in each phase. docs/lookup-phases.md defines the phases."""

    client_queue: float
    plan: float
    confirmation: float
    read: float
    decode: float


@dataclass(frozen=True)
class Statistics:
    """Totals of one client in one process."""

    requested_rows: int
    cache_hits: int
    symbols_read: int
    busy_replies: int
    hedged_reads: int
    decode_failures: int
    write_retries: int
    datagram_reads: int
    lookups: int
    lookup_phases: LookupPhases


class Client(Connection):
    """Thread-safe and picklable. After fork or unpickling, it connects again on first use. See connect."""

    def __repr__(self) -> str:
        return f"Client({str(self.cluster_file)!r})"

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def create_table(
        self,
        name: str,
        rows: int,
        dim: int,
        dtype: Any = "float32",
        *,
        unwritten_rows: str = "zeros",
        initial_seed: int = 0,
        initial_scale: float = 0.01,
        pool: str | None = None,
        key_type: str = "row_id",
    ) -> Table:
        """Takes constant time. Before its first write, a row is "zeros", an "error", or "random":
        uniform in [-initial_scale, initial_scale] and a function of (initial_seed, id).
        `pool` stores the rows. By default that is the pool "default", or the first if there is none.
        With key_type="uint64", the table is keyed: any 64-bit id is valid, `rows` is the expected key count,
        and rows can be deleted.
        """
        options = convert_table_options(
            rows,
            dim,
            dtype,
            key_type,
            unwritten_rows=unwritten_rows,
            initial_seed=initial_seed,
            initial_scale=initial_scale,
        )
        native_table = self._get_handles().client.create_table(
            check_text("name", name), options, convert_pool(pool)
        )
        return Table(self, native_table)

    def open_table(self, name: str, *, follow_name: bool = False) -> Table:
        """A handle stays with its table, whatever the table's name.

        With `follow_name`, it only reads, and each lookup reads the one table that has the name then.
        """
        native_table = self._get_handles().client.open_table(
            check_text("name", name), check_type("follow_name", follow_name, bool), 0, None
        )
        return Table(self, native_table, follow_name)

    def rename_table(self, name: str, new_name: str, *, replace: bool = False) -> None:
        """With `replace`, a table that has `new_name` is dropped in the same atomic step."""
        self.rename_tables({check_text("name", name): check_text("new_name", new_name)}, replace=replace)

    def rename_tables(self, new_names: Mapping[str, str], *, replace: bool = False) -> None:
        """Gives each key's table the value as its name: all at one instant, or none.

        A get_many of handles that follow names reads all tables from one side of that instant.
        """
        if not isinstance(new_names, Mapping):
            raise ArgumentTypeError(f"new_names has type {type(new_names).__name__}; expected a mapping")
        names = [
            (check_text("a key of new_names", name), check_text(f"new_names[{name!r}]", new_name))
            for name, new_name in new_names.items()
        ]
        with report_changes(()):
            self._get_handles().client.rename_tables(names, check_type("replace", replace, bool))

    def list_tables(self) -> list[TableInfo]:
        """Sorted by name."""
        return [TableInfo(*fields) for fields in self._get_handles().client.list_tables()]

    def drop_table(self, name: str) -> None:
        with report_changes(()):
            self._get_handles().client.drop_table(check_text("name", name))

    def create_snapshots(self, snapshots: NamedSnapshots) -> list[Table]:
        """Table.create_snapshot for several tables of this client: all at one instant, or none."""
        native_tables = self._get_handles().client.create_snapshots(_convert_snapshots(snapshots))
        return [Table(self, native_table) for native_table in native_tables]

    def restore_snapshots(self, snapshots: NamedSnapshots) -> None:
        """Table.restore_snapshot for several tables of this client: all at one instant, or none."""
        pairs = _convert_snapshots(snapshots)
        with report_changes((table.get_creation_id(), None) for table, _ in pairs):
            self._get_handles().client.restore_snapshots(pairs)

    def accept_restores(self) -> None:
        """Lets all handles of this client write to the tables that other clients have restored so far."""
        self._get_handles().client.accept_restores()

    def import_table(
        self,
        name: str,
        paths: Any,
        *,
        tensor: str = "",
        dtype: Any = None,
        shape: tuple[int, int] | None = None,
        part_index: int = 0,
        part_count: int = 1,
        order: str = "checked",
        replace: bool = False,
        pool: str | None = None,
        id_column: str | None = None,
        row_column: str | None = None,
        storage_options: StorageOptions = None,
        keys: PathLike | None = None,
        rows: int | None = None,
        unwritten_rows: str = "zeros",
        initial_seed: int = 0,
        initial_scale: float = 0.01,
        progress: bool | ProgressCallback = True,
    ) -> Table:
        """Creates a table from .npy, .safetensors, raw, Parquet or Arrow files; it appears when complete.

        `paths` is one path or several.
        `tensor` selects a tensor of a .safetensors file. `shape` is that of the whole table: a distributed
        PyTorch checkpoint needs it, and with it, files other than .safetensors are raw rows of `dtype`.
        `part_count` processes can share the import: each makes this call with its own `part_index`.
        Row shards need a template such as "part-{0..127}.npy" or I-of-N in their names, unless `order` is
        "numeric" (sorted by a number that counts from 0) or "given" (as listed, with no check).
        With `replace`, a table that has the name is dropped in the step in which the new one appears.
        `pool` and the options for unwritten rows are as in create_table.
        `progress` prints to standard error every 5 s, or is a function of (row_count, total_row_count).

        Parquet and Arrow give a keyed table, from `id_column` ("id") and `row_column` ("embedding"). Each
        path may be a directory, a glob, a URL that fsspec opens with `storage_options`, or Arrow data in
        memory. `dtype` converts the rows. For the other formats, `keys` is a .npy file with a key per row.
        `rows` is the expected key count, if that is above the number of imported keys.
        """
        paths = [paths] if isinstance(paths, str | os.PathLike | io.IOBase) or is_arrow_data(paths) else paths
        paths = list(paths) if isinstance(paths, Iterable) else [paths]
        has_matrix_options = tensor or shape or part_index or part_count != 1 or order != "checked" or keys
        is_arrow = (id_column, row_column) != (None, None) or any(
            is_arrow_input(path) or (not has_matrix_options and is_file_set(path)) for path in paths
        )
        if is_arrow and has_matrix_options:
            raise InvalidArgumentError("Parquet and Arrow take no tensor, shape, part, order or keys")
        if rows is not None and not is_arrow and keys is None:
            raise InvalidArgumentError("rows is the expected key count, and needs id_column or keys")
        if shape is not None and (not isinstance(shape, tuple | list) or len(shape) != 2 or not shape[1]):
            raise InvalidArgumentError(f"shape is {shape!r}; expected (rows, dim) with dim > 0")
        dtype = None if dtype is None else convert_dtype(dtype).name
        table_options = convert_table_options(
            rows or 0, unwritten_rows=unwritten_rows, initial_seed=initial_seed, initial_scale=initial_scale
        )
        name, replace = check_text("name", name), check_type("replace", replace, bool)
        pool, on_progress = convert_pool(pool), convert_progress(progress, f"importing {name!r}")
        with report_changes(()), contextlib.ExitStack() as stack:
            if is_arrow:
                spool = stack.enter_context(
                    spool_inputs(paths, id_column, row_column, dtype, storage_options)
                )
                paths, keys, dtype, shape = [spool.rows_path], spool.keys_path, spool.dtype, spool.shape
            native_table = self._get_handles().client.import_table(
                name,
                [convert_path("paths", path) for path in paths],
                check_text("tensor", tensor),
                None if dtype is None else convert_dtype(dtype),
                0 if shape is None else convert_unsigned("shape[1]", shape[1], 32),
                None if shape is None else convert_unsigned("shape[0]", shape[0]),
                convert_unsigned("part_index", part_index, 32),
                convert_unsigned("part_count", part_count, 32),
                find_member("order", order, _native.ShardOrder),
                replace,
                pool,
                None if keys is None else convert_path("keys", keys),
                table_options,
                on_progress,
            )
        return Table(self, native_table)

    def get_statistics(self) -> Statistics:
        totals = self._get_handles().client.get_statistics()
        return Statistics(*totals[:-1], LookupPhases(**totals[-1]))

    def get_many(self, lookups: Iterable[Lookup], *, timeout: float | None = None) -> list[Array]:
        """Looks up rows of several tables of this client in one call, and returns one result per lookup."""
        lookups = list(check_iterable("lookups", lookups))
        if started := self._start_array_lookups(lookups, timeout, is_blocking=True):
            return started[1]
        _, outputs = self._start_lookups(lookups, timeout, is_blocking=True)
        return [output.get_rows() for output in outputs]

    def prefetch_many(
        self, lookups: Iterable[Lookup], *, timeout: float | None = None
    ) -> Future[list[Array]]:
        """Starts get_many in the background."""
        lookups = list(check_iterable("lookups", lookups))
        if started := self._start_array_lookups(lookups, timeout, is_blocking=False):
            return Future(started[0], started[1].copy)
        operation, outputs = self._start_lookups(lookups, timeout, is_blocking=False)
        has_out = any(Lookup(*lookup).out is not None for lookup in lookups)
        return Future(operation, lambda: [output.get_rows() for output in outputs], has_out=has_out)

    def write_many(self, writes: Iterable[Write], *, timeout: float | None = None) -> list[Versions]:
        """Writes to several tables of this client in one call, and returns the new versions per write.

        If one write is invalid, none starts. After a failure, error.versions has all ids in one array.
        """
        requests = convert_writes(writes)
        try:
            with report_changes((each.observed_id, each.ids) for each in requests):
                _native.run_writes(self._get_handles().client, requests, convert_timeout(timeout))
        except Error as error:
            error.versions = np.concatenate(
                [np.zeros(0, np.uint64), *(request.versions for request in requests)], axis=None
            )
            raise
        return [request.versions for request in requests]

    def enqueue_writes(self, writes: Iterable[Write], *, timeout: float | None = None) -> Future[None]:
        """Starts write_many on a copy. Blocks while max_queued_writes such calls are in progress.

        Later calls of this client on these rows start after this one has ended. If an earlier queued write
        has failed, this raises its error instead, once, and queues nothing.
        """
        requests = convert_writes(writes)
        with report_changes((each.observed_id, each.ids) for each in requests):
            handles = self._get_handles()
            operation = _native.enqueue_writes(handles.client, requests, convert_timeout(timeout))
            handles.record_queued_write(operation, {each.observed_id for each in requests})
        return Future(operation, lambda: None)

    def _start_array_lookups(
        self, lookups: list[Lookup], timeout: float | None, *, is_blocking: bool
    ) -> tuple[_native.Operation, list[Array]] | None:
        """Returns None unless all `lookups` are pairs of an opened table and a vector of int64."""
        handles = self._get_handles()
        return _native.start_array_lookups(
            handles.client, lookups, _arrays, Table, handles.tables.get, convert_timeout(timeout), is_blocking
        )

    def _start_lookups(
        self, lookups: list[Lookup], timeout: float | None, *, is_blocking: bool
    ) -> tuple[_native.Operation, list[Output]]:
        handles = self._get_handles()
        find_native_table = handles.tables.get
        requests, outputs = [], []
        for lookup in lookups:  # A call may have thousands, so this loop is tuned.
            if not isinstance(lookup, tuple) or len(lookup) not in (2, 3, 4):
                raise ArgumentTypeError(
                    "each element of lookups must be a tuple (table, ids[, out[, uses_cache]])"
                )
            fields: tuple[Any, ...] = lookup + _LOOKUP_DEFAULTS[len(lookup) - 2 :]
            table, ids, out, uses_cache = fields
            if type(table) is not Table:
                check_type("table", table, Table)
            id_array = convert_ids(ids, table.is_keyed)
            as_tensor = id_array is not ids and is_tensor(ids)
            id_array = id_array.copy()
            output = table._prepare_output(id_array, as_tensor, out)
            outputs.append(output)
            native_table = find_native_table(table) or table._get_native_table()
            requests.append((native_table, id_array, output.buffer, None, bool(uses_cache)))
        return _native.start_lookups(handles.client, requests, convert_timeout(timeout), is_blocking), outputs


def connect(
    cluster_file: PathLike,
    *,
    cache_bytes: int = 256 * 2**20,
    deduplicate: bool = True,
    timeout: float = 30.0,
    max_queued_writes: int = 4,
    cache_name: str = "default",
    slow_lookup_threshold: float = 1.0,
    index_cache_bytes: int = 256 * 2**20,
) -> Client:
    """Reads cluster.toml and the client secret that it names. Connections are opened on demand.

    `cache_bytes` limits the coherent row cache; 0 turns it off. The clients of one user, host and cluster
    share it if their `cache_bytes` and `cache_name` are equal, unless the name is empty. With `deduplicate`,
    a repeated id is read once per lookup. `timeout` is in seconds, for calls that give none.
    `max_queued_writes` limits the enqueue_writes calls in progress. A lookup that takes more than
    `slow_lookup_threshold` seconds prints its phases to standard error, at most every 10 s; 0 turns that off.
    `index_cache_bytes` limits this client's cache of the indexes of keyed tables.
    """
    client = Client(
        convert_path("cluster_file", cluster_file),
        convert_unsigned("cache_bytes", cache_bytes),
        bool(deduplicate),
        convert_nonnegative("timeout", timeout),
        convert_unsigned("max_queued_writes", max_queued_writes),
        check_text("cache_name", cache_name),
        convert_nonnegative("slow_lookup_threshold", slow_lookup_threshold),
        convert_unsigned("index_cache_bytes", index_cache_bytes),
    )
    client._get_handles()
    return client
