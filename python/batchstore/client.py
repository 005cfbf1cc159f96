"""The connection to a cluster, and its catalog of tables."""

import os
import weakref
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from batchstore import _native
from batchstore._arguments import (
    PathLike,
    check_text,
    convert_dtype,
    convert_nonnegative,
    convert_path,
    convert_unsigned,
    find_member,
)
from batchstore.errors import InvalidArgumentError, NotFoundError
from batchstore.table import Table, TableInfo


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


class _Connection:
    """The native handles of one Client in one process."""

    def __init__(self, native_client: _native.Client) -> None:
        self.native_client = native_client
        self.native_tables: weakref.WeakKeyDictionary[Table, _native.Table] = weakref.WeakKeyDictionary()


# Outside Client, so that pickle omits the native handles. There is no lock, which fork() could leave held.
_connections: "weakref.WeakKeyDictionary[Client, _Connection]" = weakref.WeakKeyDictionary()
# Releasing an inherited native client leaves the parent's sockets and event loop untouched.
os.register_at_fork(after_in_child=_connections.clear)


class Client:
    """Thread-safe and picklable. After fork or unpickling, it connects again on first use. See connect."""

    def __init__(self, cluster_file: Path, cache_bytes: int, deduplicate: bool, timeout: float) -> None:
        self.cluster_file = cluster_file
        self._options = (cache_bytes, deduplicate, timeout)
        self._is_closed = False

    def __repr__(self) -> str:
        return f"Client({str(self.cluster_file)!r})"

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """Refuses new calls. The connections close once the calls and futures in progress are released."""
        self._is_closed = True
        _connections.pop(self, None)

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
    ) -> Table:
        """Takes constant time. Before its first write, a row is "zeros", an "error", or "random":
        uniform in [-initial_scale, initial_scale] and a function of (initial_seed, id).
        """
        native_table = self._get_connection().native_client.create_table(
            check_text("name", name),
            convert_unsigned("rows", rows),
            convert_unsigned("dim", dim, 32),
            convert_dtype(dtype),
            find_member("unwritten_rows", unwritten_rows, _native.UnwrittenRows),
            convert_unsigned("initial_seed", initial_seed),
            convert_nonnegative("initial_scale", initial_scale),
        )
        return self._make_table(native_table)

    def open_table(self, name: str) -> Table:
        return self._make_table(self._get_connection().native_client.open_table(check_text("name", name)))

    def list_tables(self) -> list[TableInfo]:
        """Sorted by name."""
        return [TableInfo(*fields) for fields in self._get_connection().native_client.list_tables()]

    def drop_table(self, name: str) -> None:
        self._get_connection().native_client.drop_table(check_text("name", name))

    def import_table(
        self,
        name: str,
        paths: PathLike | Iterable[PathLike],
        *,
        tensor: str = "",
        dtype: Any = None,
        shape: tuple[int, int] | None = None,
        part_index: int = 0,
        part_count: int = 1,
        order: str = "checked",
    ) -> Table:
        """Creates a table from .npy or .safetensors files, concatenated in order; it appears when complete.

        `tensor` selects a tensor of a .safetensors file. With `shape` and `dtype`, the files are raw rows.
        `part_count` processes can share the import: each makes this call with its own `part_index`.
        Numbered files out of numeric order are refused, unless `order` is "numeric" (sort) or "given".
        """
        if isinstance(paths, str | os.PathLike) or not isinstance(paths, Iterable):
            paths = [paths]
        if shape is not None and (not isinstance(shape, tuple | list) or len(shape) != 2 or not shape[1]):
            raise InvalidArgumentError(f"shape is {shape!r}; expected (rows, dim) with dim > 0")
        if shape is not None and dtype is None:
            raise InvalidArgumentError("shape describes raw files, which also need dtype")
        native_table = self._get_connection().native_client.import_table(
            check_text("name", name),
            [convert_path("paths", path) for path in paths],
            check_text("tensor", tensor),
            None if dtype is None else convert_dtype(dtype),
            0 if shape is None else convert_unsigned("shape[1]", shape[1], 32),
            None if shape is None else convert_unsigned("shape[0]", shape[0]),
            convert_unsigned("part_index", part_index, 32),
            convert_unsigned("part_count", part_count, 32),
            find_member("order", order, _native.ShardOrder),
        )
        return self._make_table(native_table)

    def get_statistics(self) -> Statistics:
        return Statistics(*self._get_connection().native_client.get_statistics())

    def _get_connection(self) -> _Connection:
        if self._is_closed:
            raise InvalidArgumentError("the client is closed")
        return _connections.get(self) or _connections.setdefault(
            self, _Connection(_native.Client.connect(self.cluster_file, *self._options))
        )

    def _make_table(self, native_table: _native.Table) -> Table:
        table = Table(self, TableInfo(*native_table.get_info()))
        self._get_connection().native_tables[table] = native_table
        return table

    def _get_native_table(self, table: Table) -> _native.Table:
        connection = self._get_connection()
        native_table = connection.native_tables.get(table)
        if native_table is None:
            native_table = connection.native_client.open_table(table.name)
            if (info := TableInfo(*native_table.get_info())) != table.info:
                raise NotFoundError(f"{table.info} was dropped; its name now refers to {info}")
            connection.native_tables[table] = native_table
        return native_table


def connect(
    cluster_file: PathLike, *, cache_bytes: int = 256 * 2**20, deduplicate: bool = True, timeout: float = 30.0
) -> Client:
    """Reads cluster.toml and the client secret that it names. Connections are opened on demand.

    `cache_bytes` limits the coherent row cache of each process; 0 turns it off. With `deduplicate`, a
    repeated id is read once per lookup. `timeout` is in seconds, for calls that give none.
    """
    client = Client(
        convert_path("cluster_file", cluster_file),
        convert_unsigned("cache_bytes", cache_bytes),
        bool(deduplicate),
        convert_nonnegative("timeout", timeout),
    )
    client._get_connection()
    return client
