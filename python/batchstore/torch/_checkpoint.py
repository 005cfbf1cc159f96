"""Whole tables as the entries of state dicts. An entry holds either the rows or a reference to the table."""

import warnings
from collections.abc import Iterator

import torch

from batchstore._arrays import get_torch_dtype
from batchstore.errors import UnsupportedOperationError, UnwrittenRowError
from batchstore.table import Table
from batchstore.torch._weight import TableWeight

_MAX_DEFAULT_COPY_BYTES = 2 * 2**30
_CHUNK_ELEMENT_COUNT = 2**20  # Keeps each call far below the client's timeout.


def _split_rows(rows: torch.Tensor) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    chunk_size = min(16384, max(1, _CHUNK_ELEMENT_COUNT // rows.shape[1]))
    return zip(torch.arange(len(rows), device="cpu").split(chunk_size), rows.split(chunk_size), strict=True)


def copy_rows(weight: TableWeight, table: Table) -> torch.Tensor:
    """Raises UnsupportedOperationError if the table has no complete copy of an acceptable size."""
    dtype = get_torch_dtype(table.dtype)
    byte_count = len(weight) * table.dim * torch.finfo(dtype).bits // 8
    if not weight.save_rows and byte_count > _MAX_DEFAULT_COPY_BYTES:
        raise UnsupportedOperationError(
            f"a copy of table {table.name!r} takes {byte_count / 2**30:,.1f} GiB, and the limit without "
            f"save_rows=True is {_MAX_DEFAULT_COPY_BYTES // 2**30} GiB"
        )
    rows = torch.empty(len(weight), table.dim, dtype=dtype, device="cpu")
    try:
        for ids, chunk in _split_rows(rows):
            table.get(ids, out=chunk)
    except UnwrittenRowError as error:
        raise UnsupportedOperationError(f"table {table.name!r} cannot be copied: {error}") from error
    return rows


def _make_reference(table: Table, is_trainable: bool) -> list[int]:
    return [table.creation_id >> 1, int(is_trainable)]


def is_reference(entry: torch.Tensor) -> bool:
    return bool(entry.dtype == torch.int64 and entry.shape == (2,))


def make_entry(weight: TableWeight, table: Table) -> torch.Tensor:
    """`table` is that of `weight`, or one of its optimizer states."""
    try:
        return copy_rows(weight, table)
    except UnsupportedOperationError as error:
        if weight.save_rows:
            raise
        warnings.warn(f"The state dict holds a reference instead of rows: {error}", stacklevel=2)
        return torch.tensor(_make_reference(table, weight.requires_grad), device="cpu")


def check_entry(key: str, entry: torch.Tensor, weight: TableWeight, table: Table) -> None:
    """Raises unless `entry` holds rows for `table`, or refers to it and was saved while it was frozen."""
    if is_reference(entry):
        if entry.tolist() != _make_reference(table, is_trainable=False):
            raise UnsupportedOperationError(
                f"{key} was saved without its rows, so it cannot restore table {table.name!r}. "
                "Restore a snapshot of the table, and create its module with save_rows=False."
            )
    elif entry.shape != (expected_shape := (len(weight), table.dim)):
        raise UnsupportedOperationError(
            f"size mismatch for {key}: it has shape {tuple(entry.shape)}; "
            f"the module of table {table.name!r} has {expected_shape}"
        )


def find_changed_rows(
    table: Table, rows: torch.Tensor, dtype: torch.dtype
) -> Iterator[tuple[torch.Tensor, torch.Tensor]]:
    """Yields, in chunks, the ids and `rows` whose storing would change what a module with `dtype` reads."""
    stored_dtype = get_torch_dtype(table.dtype)
    for ids, chunk in _split_rows(rows.detach().cpu()):
        try:
            is_equal = torch.isclose(
                table.get(ids).to(dtype), chunk.to(stored_dtype).to(dtype), rtol=0, atol=0, equal_nan=True
            )
            is_changed = ~is_equal.all(dim=1)
        except UnwrittenRowError:
            is_changed = torch.ones_like(ids, dtype=torch.bool)
        if is_changed.any():
            yield ids[is_changed], chunk[is_changed]
