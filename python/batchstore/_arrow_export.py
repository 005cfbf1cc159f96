"""Writes batches of ids and rows to a Parquet or Arrow IPC file."""

import os
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from batchstore._arrow_files import StorageOptions, import_dependency, name_file_in_errors, replace_file

Batches = Iterable[tuple[NDArray[np.uint64], NDArray[Any]]]


def write_arrow_file(
    path: Any, columns: tuple[str, str], dim: int, dtype: str, batches: Batches, options: StorageOptions
) -> None:
    """Each batch becomes one row group. Arrow has no bfloat16, so such rows are widened to float32."""
    arrow, name = import_dependency("pyarrow"), os.fspath(path)
    element_dtype = np.dtype("float32" if dtype == "bfloat16" else dtype)
    types = arrow.uint64(), arrow.list_(arrow.from_numpy_dtype(element_dtype), dim)
    schema = arrow.schema(zip(columns, types, strict=True))
    with name_file_in_errors(name), replace_file(path, options) as file:
        if name.lower().endswith(".parquet"):
            parquet = import_dependency("pyarrow.parquet")
            writer = parquet.ParquetWriter(file, schema, use_dictionary=False, write_page_checksum=True)
        else:
            writer = arrow.ipc.new_file(file, schema)
        with writer:
            for ids, rows in batches:
                elements = rows.astype(element_dtype, copy=False).ravel()
                row_array = arrow.FixedSizeListArray.from_arrays(elements, dim)
                writer.write_batch(arrow.record_batch([ids, row_array], schema=schema))
