"""Tells the PyTorch objects that refer to rows or optimizer states what this process has changed."""

import contextlib
import weakref
from collections.abc import Iterable, Iterator
from typing import Protocol

import numpy as np
from numpy.typing import NDArray


class RowObserver(Protocol):
    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        """`ids` are ascending and not empty. None means all rows."""


ANY_TABLE = -1
"""Replaces the creation id of a handle that follows a name. Every change outdates all its rows."""

Observers = weakref.WeakValueDictionary[int, RowObserver]  # By their id.

_observers_by_table: weakref.WeakValueDictionary[int, Observers] = weakref.WeakValueDictionary()


def get_observers(creation_id: int) -> Observers:
    """Returns the registry of a table's observers, which exists while a caller holds it."""
    return _observers_by_table.setdefault(creation_id, weakref.WeakValueDictionary())


def notify_observers(creation_id: int, ids: NDArray[np.int64] | None) -> None:
    if (observers := _observers_by_table.get(creation_id)) and (ids is None or ids.size):
        ascending_ids = None if ids is None else np.sort(ids, axis=None)
        for reference in observers.valuerefs():
            if observer := reference():
                observer.record_change(ascending_ids)


@contextlib.contextmanager
def report_changes(changes: Iterable[tuple[int, NDArray[np.int64] | None]]) -> Iterator[None]:
    """`changes` are arguments of notify_observers. A block that fails may have changed rows too."""
    try:
        yield
    finally:
        for change in changes if _observers_by_table else ():
            notify_observers(*change)
        notify_observers(ANY_TABLE, None)
