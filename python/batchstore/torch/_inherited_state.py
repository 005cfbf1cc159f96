"""An optimizer state that is older than an optimizer, which in torch would start from zeros."""

from collections import defaultdict

from batchstore._arguments import find_member
from batchstore._native import OptimizerKind
from batchstore.errors import NotFoundError
from batchstore.table import Table

_BITMAP_SIZE = 1024


class InheritedState:
    """It may be empty, and too large to scan, so each row is checked before the optimizer first steps it."""

    def __init__(self, state: Table) -> None:
        self._state: Table | None = state  # None once it was dropped.
        self._stepped_bitmaps: dict[int, int] = defaultdict(int)  # By id // _BITMAP_SIZE.

    def record_step(self, ids: list[int]) -> None:
        for row_id in () if self._state is None else ids:
            self._stepped_bitmaps[row_id // _BITMAP_SIZE] |= 1 << (row_id % _BITMAP_SIZE)

    def _is_stepped(self, row_id: int) -> bool:
        return bool(self._stepped_bitmaps[row_id // _BITMAP_SIZE] >> (row_id % _BITMAP_SIZE) & 1)

    def has_inherited_rows(self, ids: list[int]) -> bool:
        if self._state is None:
            return False
        try:
            return bool(self._state.get([row_id for row_id in ids if not self._is_stepped(row_id)]).any())
        except NotFoundError:
            self._state = None
            return False


def find_inherited_state(table: Table, kind: str) -> InheritedState | None:
    try:
        table._get_native_table().find_optimizer_state(find_member("kind", kind, OptimizerKind))
    except NotFoundError:
        return None
    return InheritedState(table.open_optimizer_state(kind))
