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
from batchstore.errors import AlreadyExistsError, NotFoundError, UnsupportedOperationError
from batchstore.table import Table

_HEADER_LENGTH_BYTES = 8  # Of a .safetensors file.

_outdated_names: set[str] = set()  # This process has written the table since, so no export needs to show it.
_observers_by_table: "dict[int, _SnapshotObserver]" = {}


class _SnapshotObserver:
    def __init__(self, table: Table, name: str) -> None:
        self._creation_id, self._name = table.creation_id, name
        self._registry = get_observers(table.creation_id)
        self._registry[id(self)] = _observers_by_table[table.creation_id] = self

    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        _outdated_names.add(self._name)
        _observers_by_table.pop(self._creation_id, None)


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
    """Returns the ids that were written after the snapshot, or ever if `snapshot_name` is empty.

    The keys are the kinds of optimizer states, and "" for the rows. See docs/formats/backup.md.
    """
    with tempfile.TemporaryDirectory(prefix="batchstore-") as directory:
        path = Path(directory) / "changes.safetensors"
        table.export(path, written_only=True, since=snapshot_name, progress=False)
        with path.open("rb") as file:
            header_bytes = int.from_bytes(file.read(_HEADER_LENGTH_BYTES), "little")
            header = json.loads(file.read(header_bytes))
        ids_by_kind = {}
        for name, tensor in header.items():
            if name.endswith("ids_and_checksums"):
                offset = _HEADER_LENGTH_BYTES + header_bytes + tensor["data_offsets"][0]
                pairs = np.fromfile(path, "<i8", 2 * tensor["shape"][0], offset=offset)
                ids_by_kind[name.rpartition(".")[0]] = np.sort(pairs[::2])
        return ids_by_kind


def find_or_create_snapshot(table: Table) -> Table:
    """Reuses the newest one if nothing was written since, so that ranks and optimizers share it."""
    table.client.flush()
    while True:
        number, name = max(_list_snapshot_names(table).items(), default=(0, ""))
        if name and name not in _outdated_names and not any(map(len, list_changed_ids(table, name).values())):
            snapshot = get_client(table).open_table(name)
            break
        with contextlib.suppress(AlreadyExistsError):  # Another process has just created it.
            snapshot = table.create_snapshot(name := f"{_make_name_prefix(table)}{number + 1}")
            _outdated_names.discard(name)
            break
    _SnapshotObserver(table, name)
    return snapshot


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
