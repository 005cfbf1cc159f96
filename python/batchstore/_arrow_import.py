"""Validates the id and row columns of Parquet or Arrow data, and copies them to files that C++ imports."""

import bisect
import contextlib
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from batchstore._arguments import check_text, convert_dtype
from batchstore._arrays import convert_ids, convert_rows
from batchstore._arrow_files import (
    InputFile,
    StorageOptions,
    has_arrow_suffix,
    import_dependency,
    list_input_files,
    name_file_in_errors,
)
from batchstore._native import DataType
from batchstore.errors import InvalidArgumentError

_BATCH_BYTES = 4 << 20
_MAX_BATCH_ROW_COUNT = 65536


def is_arrow_data(value: object) -> bool:
    """Tables, record batches, readers and datasets of pyarrow, and other libraries' data frames."""
    return hasattr(value, "__arrow_c_stream__") or hasattr(value, "scanner")


def is_arrow_input(value: object) -> bool:
    return is_arrow_data(value) or has_arrow_suffix(value)


def _find_first_row(mask: Any) -> int:
    return int(np.argmax(np.asarray(mask)))


class _RowError(Exception):
    """Its arguments are the row's index in the batch, and the problem."""


class ArrowSpool:
    """Streams the inputs into keys_path and rows_path. Memory does not grow with their size."""

    def __init__(self, directory: Path, id_column: str, row_column: str, dtype: str | None) -> None:
        self._arrow, self._compute = import_dependency("pyarrow"), import_dependency("pyarrow.compute")
        self.keys_path, self.rows_path = directory / "keys.npy", directory / "rows.bin"
        self._id_column, self._row_column = id_column, row_column
        self._converts_rows = dtype is not None
        self.dtype, self.dim, self.row_count = dtype, 0, 0
        self._names: list[str] = []
        self._first_indices: list[int] = []  # Of each input's rows among all.

    @property
    def shape(self) -> tuple[int, int]:
        return self.row_count, self.dim

    def copy_inputs(self, inputs: list[Any], storage_options: StorageOptions) -> None:
        sources = [
            source
            for each in inputs
            for source in ([each] if is_arrow_data(each) else list_input_files(each, storage_options))
        ]
        with self.keys_path.open("wb") as keys_file, self.rows_path.open("wb") as rows_file:
            self._write_keys_header(keys_file)
            for index, source in enumerate(sources):
                self._names.append(source.name if isinstance(source, InputFile) else f"Arrow input {index}")
                self._first_indices.append(self.row_count)
                for batch in self._read_batches(source):
                    keys, rows = self._convert_batch(batch)
                    keys_file.write(keys.data)
                    rows_file.write(rows.view(np.uint8).data)
                    self.row_count += len(keys)
            keys_file.seek(0)
            self._write_keys_header(keys_file)
        if not self.row_count:
            raise InvalidArgumentError(f"the input has no rows: {self._names}")

    def locate_repeated_key(self, error: InvalidArgumentError) -> InvalidArgumentError:
        """Replaces the indexes in an error of the import by files and rows."""
        if not (match := re.search(r"key (-?\d+) is repeated, at indexes (\d+) and (\d+)", str(error))):
            return error
        first, second = (self._describe_row(index) for index in sorted(map(int, match.groups()[1:])))
        key = int(match[1]) % 2**64
        signed_form = f" (as int64, {key - 2**64})" if key >= 2**63 else ""
        return InvalidArgumentError(f"{second}: id {key}{signed_form} repeats that of {first}")

    def _describe_row(self, index: int) -> str:
        input_index = bisect.bisect_right(self._first_indices, index) - 1
        return f"{self._names[input_index]}, row {index - self._first_indices[input_index]}"

    def _write_keys_header(self, file: BinaryIO) -> None:
        """NumPy pads the header to 128 bytes for any row count."""
        header = {"descr": "<i8", "fortran_order": False, "shape": (self.row_count,)}
        np.lib.format.write_array_header_1_0(file, header)

    def _get_batch_row_count(self) -> int:
        return min(_MAX_BATCH_ROW_COUNT, _BATCH_BYTES // (8 * self.dim) + 1) if self.dim else 1

    def _read_batches(self, source: Any) -> Iterator[Any]:
        with name_file_in_errors(self._names[-1]), contextlib.ExitStack() as stack:
            if isinstance(source, InputFile):
                batches = self._read_file(stack.enter_context(source.open_file()))
            else:
                if hasattr(source, "scanner"):
                    source = source.scanner(columns=[self._id_column, self._row_column]).to_reader()
                batches = self._arrow.RecordBatchReader.from_stream(source)
                self._check_schema(batches.schema)
            for batch in batches:
                batch.validate(full=True)
                while len(batch):
                    row_count = self._get_batch_row_count()
                    yield batch.slice(0, row_count)
                    batch = batch.slice(row_count)

    def _read_file(self, file: Any) -> Iterator[Any]:
        signature = file.read(4)
        file.seek(0)
        if signature == b"PAR1":
            yield from self._read_parquet_file(file)
        elif signature == b"ARRO":
            self._check_schema((reader := self._arrow.ipc.open_file(file)).schema)
            yield from map(reader.get_batch, range(reader.num_record_batches))
        elif signature == b"\xff\xff\xff\xff":
            self._check_schema((reader := self._arrow.ipc.open_stream(file)).schema)
            yield from reader
        else:
            raise InvalidArgumentError(f"{self._names[-1]}: expected a Parquet or Arrow IPC file")

    def _read_parquet_file(self, file: Any) -> Iterator[Any]:
        """Without buffer_size, or with pre_buffer, pyarrow holds a whole row group."""
        reader = import_dependency("pyarrow.parquet").ParquetFile(
            file, buffer_size=_BATCH_BYTES, pre_buffer=False, page_checksum_verification=True
        )
        if not reader.metadata.num_rows:
            return  # pandas cannot infer the types of an empty part.
        self._check_schema(reader.schema_arrow)
        options = {"columns": [self._id_column, self._row_column], "use_threads": False}
        if not self.dim:
            self._convert_batch(next(reader.iter_batches(1, **options)))
        yield from reader.iter_batches(self._get_batch_row_count(), **options)

    def _check_schema(self, schema: Any) -> None:
        name, types = self._names[-1], self._arrow.types
        for column in (self._id_column, self._row_column):
            if (count := schema.names.count(column)) != 1:
                raise InvalidArgumentError(
                    f"{name} has {count} columns named {column!r}; "
                    f"pass id_column and row_column from {schema.names}"
                )
        id_type = schema.field(self._id_column).type
        id_type = id_type.value_type if types.is_dictionary(id_type) else id_type
        if not types.is_integer(id_type) and not (types.is_decimal(id_type) and id_type.scale == 0):
            raise InvalidArgumentError(
                f"{name}: column {self._id_column!r} has type {id_type}; expected integers"
            )
        row_type = schema.field(self._row_column).type
        row_type = getattr(row_type, "storage_type", row_type)  # Of a tensor extension type.
        element_type = row_type.value_type if hasattr(row_type, "value_field") else self._arrow.null()
        if not types.is_integer(element_type) and not types.is_floating(element_type):
            raise InvalidArgumentError(
                f"{name}: column {self._row_column!r} has type {row_type}; expected lists of numbers"
            )
        self.dim = self.dim or getattr(row_type, "list_size", 0)
        dtype = self._arrow.array([], element_type).to_numpy().dtype.name
        self.dtype = self.dtype or dtype
        if not self._converts_rows and (dtype != self.dtype or dtype not in DataType.__members__):
            cause = (
                f"but {self._names[0]} has {self.dtype}" if dtype != self.dtype else "which no table stores"
            )
            raise InvalidArgumentError(f"{name} has {dtype} elements, {cause}; pass dtype to convert them")

    def _convert_batch(self, batch: Any) -> tuple[NDArray[np.int64], NDArray[Any]]:
        try:
            return self._convert_keys(batch[self._id_column]), self._convert_rows(batch[self._row_column])
        except _RowError as error:
            index, problem = error.args
            raise InvalidArgumentError(f"{self._describe_row(self.row_count + index)}: {problem}") from None

    def _convert_keys(self, column: Any) -> NDArray[np.int64]:
        column = column.dictionary_decode() if self._arrow.types.is_dictionary(column.type) else column
        if column.null_count:
            raise _RowError(_find_first_row(column.is_null()), f"{self._id_column!r} is null")
        if self._arrow.types.is_integer(column.type):
            return convert_ids(column.to_numpy(), is_keyed=True)
        keys = list(map(int, column.to_pylist()))  # Spark has no uint64, and uses decimal(20, 0) instead.
        if any(is_invalid := [not -(2**63) <= key < 2**64 for key in keys]):
            raise _RowError(index := _find_first_row(is_invalid), f"id {keys[index]} does not fit in 64 bits")
        return convert_ids(keys, is_keyed=True)

    def _convert_rows(self, column: Any) -> NDArray[Any]:
        name, column = repr(self._row_column), getattr(column, "storage", column)
        if column.null_count:
            raise _RowError(_find_first_row(column.is_null()), f"{name} is null")
        lengths = self._compute.list_value_length(column).to_numpy()
        self.dim = self.dim or int(lengths[0])
        if not self.dim or (lengths != self.dim).any():
            index = _find_first_row(lengths != self.dim)
            raise _RowError(index, f"{name} has {lengths[index]} elements; expected {self.dim or 'some'}")
        if (elements := column.flatten()).null_count:
            index, element_index = divmod(_find_first_row(elements.is_null()), self.dim)
            raise _RowError(index, f"element {element_index} of {name} is null")
        rows = elements.to_numpy().reshape(-1, self.dim)
        try:
            return self._cast_rows(rows)
        except InvalidArgumentError:
            for index, row in enumerate(rows):
                try:
                    self._cast_rows(row[None])
                except InvalidArgumentError as error:
                    raise _RowError(index, error) from None
            raise

    def _cast_rows(self, rows: NDArray[Any]) -> NDArray[Any]:
        ids, dtype = np.empty(len(rows), np.int64), convert_dtype(self.dtype).name
        return convert_rows(repr(self._row_column), rows, ids, self.dim, dtype)


@contextlib.contextmanager
def spool_inputs(
    inputs: list[Any],
    id_column: str | None,
    row_column: str | None,
    dtype: str | None,
    options: StorageOptions,
) -> Iterator[ArrowSpool]:
    """The block imports the spool's files, which it reads in the order of the keys' hashes."""
    id_column = "id" if id_column is None else check_text("id_column", id_column)
    row_column = "embedding" if row_column is None else check_text("row_column", row_column)
    with tempfile.TemporaryDirectory(prefix="batchstore-") as directory:
        spool = ArrowSpool(Path(directory), id_column, row_column, dtype)
        spool.copy_inputs(inputs, options)
        try:
            yield spool
        except InvalidArgumentError as error:
            raise spool.locate_repeated_key(error) from None
