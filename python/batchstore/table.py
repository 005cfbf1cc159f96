"""Reads and writes of rows."""

from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from batchstore import _native
from batchstore._arguments import PathLike, check_text, convert_path, convert_timeout, convert_unsigned
from batchstore._arrays import Array, allocate_output, convert_ids, convert_rows, is_tensor, view_output
from batchstore._native import CallKind
from batchstore.errors import Error, InvalidArgumentError
from batchstore.future import Future

if TYPE_CHECKING:
    from batchstore.client import Client

Versions = NDArray[np.uint64]

_GET = CallKind.get


@dataclass(frozen=True)
class TableInfo:
    """The arguments with which a table was created."""

    name: str
    rows: int
    dim: int
    dtype: str
    unwritten_rows: str
    initial_seed: int
    initial_scale: float


class VersionedRows(NamedTuple):
    rows: Array
    versions: Versions
    written: NDArray[np.bool_]


def _complete_operation(operation: _native.Operation) -> None:
    try:
        operation.wait(None)
    except BaseException:
        operation.cancel()  # The traceback keeps the operation alive, and with it the access to the buffers.
        raise


class Table:
    """A thread-safe, picklable handle. Each row is linearizable; a call on several rows is not atomic.

    `ids` are integers of any shape: a number, list, NumPy array or torch tensor. Rows have the shape
    ids.shape + (dim,). `timeout` is in seconds and defaults to the client's.
    """

    def __init__(self, client: "Client", info: TableInfo) -> None:
        self.client = client
        self.info = info

    @property
    def name(self) -> str:
        return self.info.name

    @property
    def rows(self) -> int:
        return self.info.rows

    @property
    def dim(self) -> int:
        return self.info.dim

    @property
    def dtype(self) -> str:
        return self.info.dtype

    def __len__(self) -> int:
        return self.rows

    def __repr__(self) -> str:
        return f"Table({self.name!r}, rows={self.rows}, dim={self.dim}, dtype={self.dtype!r})"

    def get(self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None) -> Array:
        """Returns the rows in order: in `out` if given, else as a tensor if `ids` is one, else an array."""
        operation, rows = self._start_lookup(convert_ids(ids), is_tensor(ids), out, None, timeout)
        _complete_operation(operation)
        return rows

    def get_versioned(
        self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None
    ) -> VersionedRows:
        """Like get, with each row's version and whether it was ever written (version > 0)."""
        id_array = convert_ids(ids)
        versions = np.zeros(id_array.shape, np.uint64)
        operation, rows = self._start_lookup(id_array, is_tensor(ids), out, versions, timeout)
        _complete_operation(operation)
        return VersionedRows(rows, versions, versions != 0)

    def prefetch(self, ids: ArrayLike, out: Array | None = None, *, timeout: float | None = None) -> Future:
        """Starts get in the background. `ids` may be reused at once, `out` when the future is done."""
        return Future(*self._start_lookup(convert_ids(ids).copy(), is_tensor(ids), out, None, timeout))

    def put(self, ids: ArrayLike, rows: ArrayLike, *, timeout: float | None = None) -> Versions:
        """Stores the rows durably and returns their new versions. Of repeated ids, the last row is stored."""
        return self._write_rows(CallKind.put, convert_ids(ids), "rows", rows, timeout)

    def add(self, ids: ArrayLike, deltas: ArrayLike, *, timeout: float | None = None) -> Versions:
        """Adds each delta exactly once, repeated ids included, and returns the new versions."""
        return self._write_rows(CallKind.add, convert_ids(ids), "deltas", deltas, timeout)

    def compare_and_set(
        self, id: int, expected_version: int, row: ArrayLike, *, timeout: float | None = None
    ) -> int:
        """Stores `row` and returns its new version, or raises VersionMismatchError. 0 means never written."""
        ids = convert_ids(id)
        if ids.size != 1:
            raise InvalidArgumentError(f"id has {ids.size} elements; expected 1")
        version = convert_unsigned("expected_version", expected_version)
        return int(self._write_rows(CallKind.compare_and_set, ids.reshape(()), "row", row, timeout, version))

    def export(self, path: PathLike, *, tensor: str = "") -> None:
        """Replaces `path` atomically with a .safetensors file if it has that extension, else a .npy file."""
        native_table = self.client._get_native_table(self)
        native_table.export_file(convert_path("path", path), check_text("tensor", tensor))

    def _start_lookup(
        self,
        ids: NDArray[np.int64],
        as_tensor: bool,
        out: Any,
        versions: Versions | None,
        timeout: float | None,
    ) -> tuple[_native.Operation, Array]:
        info = self.info
        if out is None:
            out, buffer = allocate_output((*ids.shape, info.dim), info.dtype, as_tensor)
        else:
            buffer = view_output(out, ids, info.dim, info.dtype)
        native_table = self.client._get_native_table(self)
        return _native.Operation(native_table, _GET, ids, buffer, versions, convert_timeout(timeout), 0), out

    def _write_rows(
        self,
        kind: CallKind,
        ids: NDArray[np.int64],
        parameter: str,
        rows: ArrayLike,
        timeout: float | None,
        expected_version: int = 0,
    ) -> Versions:
        buffer = convert_rows(parameter, rows, ids, self.dim, self.dtype)
        versions = np.zeros(ids.shape, np.uint64)
        timeout = convert_timeout(timeout)
        try:
            native_table = self.client._get_native_table(self)
            _complete_operation(
                _native.Operation(native_table, kind, ids, buffer, versions, timeout, expected_version)
            )
        except Error as error:
            error.versions = versions
            raise
        return versions
