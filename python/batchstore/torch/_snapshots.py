"""The snapshots to which state dicts refer in place of rows that are not copied.

A load copies back the rows that have changed since. Unlike a restore, that works for any snapshot, keeps the
newer ones, and treats the rows and each optimizer state separately.
"""

import contextlib
import json
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._row_changes import get_observers
from batchstore.client import Client
from batchstore.errors import AlreadyExistsError, NotFoundError, UnsupportedOperationError, UnwrittenRowError
from batchstore.table import Table
from batchstore.torch._copies import compute_checksum

_HEADER_LENGTH_BYTES = 8  # Of a .safetensors file.

_SAMPLE_ID_COUNT = 16


class _ChangeSample:
    """Some ids that this process has last stepped or loaded. They usually spare the export of all changes."""

    def __init__(self, table: Table) -> None:
        self._ids: NDArray[np.int64] = np.zeros(0, np.int64)
        self._registry = get_observers(table.creation_id)
        self._registry[id(self)] = self

    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        if ids is not None:
            self._ids = ids[:_SAMPLE_ID_COUNT].copy()

    def has_changed_rows(self, table: Table, snapshot: Table) -> bool:
        """Compares the rows: a load may have written none, and all ranks must get the same result."""
        is_valid = table.is_keyed | ((self._ids >= 0) & (self._ids < snapshot.row_count))
        ids = torch.from_numpy(self._ids[is_valid])
        with contextlib.suppress(UnwrittenRowError):
            return compute_checksum(table.get(ids)) != compute_checksum(snapshot.get(ids))
        return False


_samples_by_table: dict[int, _ChangeSample] = {}


def get_client(table: Table) -> Client:
    return cast(Client, table.client)


def make_reference(table: Table, snapshot: Table | None) -> torch.Tensor:
    """A tensor, so that every format can store it and an in-place load of it is detected."""
    return torch.tensor(
        [table.creation_id >> 1, 0 if snapshot is None else snapshot.creation_id >> 1], device="cpu"
    )


def is_reference(entry: Any) -> bool:
    return isinstance(entry, torch.Tensor) and entry.dtype == torch.int64 and entry.shape == (2,)


def _make_name_prefix(table: Table) -> str:
    return f"state-dict-{table.creation_id:016x}-"


def _list_snapshot_names(table: Table) -> dict[int, str]:
    """Returns them by sequence number, oldest first."""
    prefix = _make_name_prefix(table)
    names = [info.name for info in get_client(table).list_tables()]
    numbers = [name.removeprefix(prefix) for name in names if name.startswith(prefix)]
    return dict(sorted((int(number), prefix + number) for number in numbers if number.isdecimal()))


def list_changed_ids(table: Table, snapshot_name: str) -> dict[str, NDArray[np.int64]]:
    """Returns the ids that were written or deleted after the snapshot, or ever if `snapshot_name` is empty.

    The keys are the kinds of optimizer states, and "" for the rows. See docs/formats/backup.md.
    """
    with tempfile.TemporaryDirectory(prefix="batchstore-") as directory:
        path = Path(directory) / "changes.safetensors"
        table.export(path, written_only=True, since=snapshot_name, progress=False)
        with path.open("rb") as file:
            header_bytes = int.from_bytes(file.read(_HEADER_LENGTH_BYTES), "little")
            header = json.loads(file.read(header_bytes))

        def read_first_column(name: str) -> NDArray[np.int64]:
            offset = _HEADER_LENGTH_BYTES + header_bytes + header[name]["data_offsets"][0]
            row_count, column_count = header[name]["shape"]
            return np.fromfile(path, np.int64, row_count * column_count, offset=offset)[::column_count]

        deleted_keys = read_first_column("deleted_keys") if table.is_keyed else np.zeros(0, np.int64)
        return {
            name.rpartition(".")[0]: np.union1d(read_first_column(name), deleted_keys)
            for name in header
            if name.endswith("ids_and_checksums")
        }


def find_or_create_snapshot(table: Table) -> Table:
    """Reuses the newest one if nothing was written since, so that ranks and optimizers share it."""
    table.client.flush()
    sample = _samples_by_table.setdefault(table.creation_id, _ChangeSample(table))
    while True:
        number, name = max(_list_snapshot_names(table).items(), default=(0, ""))
        if name:
            snapshot = get_client(table).open_table(name)
            if not sample.has_changed_rows(table, snapshot) and not any(
                map(len, list_changed_ids(table, name).values())
            ):
                return snapshot
        with contextlib.suppress(AlreadyExistsError):  # Another process has just created it.
            return table.create_snapshot(f"{_make_name_prefix(table)}{number + 1}")


def open_snapshot(table: Table, key: str, reference: torch.Tensor) -> Table | None:
    """`key` names `reference` in errors. Returns None if it was made without a snapshot."""
    table_id, snapshot_id = reference.tolist()
    if table_id != table.creation_id >> 1:
        raise UnsupportedOperationError(
            f"{key} was saved without its rows, as a reference to another table than {table.name!r}. "
            "Load it into a module of that table, or save it with save_rows=True."
        )
    if not snapshot_id:
        return None
    for name in reversed(_list_snapshot_names(table).values()):
        if (snapshot := get_client(table).open_table(name)).creation_id >> 1 == snapshot_id:
            return snapshot
    raise NotFoundError(f"{key} refers to a snapshot of table {table.name!r} that was dropped")


def _list_snapshot_ids(value: Any) -> list[int]:
    if isinstance(value, Mapping | list | tuple):
        elements = value.values() if isinstance(value, Mapping) else value
        return [snapshot_id for element in elements for snapshot_id in _list_snapshot_ids(element)]
    return [int(value[1])] if is_reference(value) else []


def drop_unreferenced_snapshots(tables: Iterable[Table], state_dicts: list[Mapping[Any, Any]]) -> list[str]:
    kept_ids, dropped_names = set(_list_snapshot_ids(state_dicts)), []
    for table in tables:
        for name in _list_snapshot_names(table).values():
            snapshot = get_client(table).open_table(name)
            if snapshot.is_snapshot and snapshot.creation_id >> 1 not in kept_ids:
                get_client(table).drop_table(name)
                dropped_names.append(name)
    return dropped_names
