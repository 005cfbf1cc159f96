"""An optimizer state that is older than an optimizer, which in torch would start from zeros."""

from collections import defaultdict

from batchstore._arguments import find_member
from batchstore._native import OptimizerKind
from batchstore.errors import NotFoundError, UnsupportedOperationError
from batchstore.table import Table

_BITMAP_SIZE = 1024


class InheritedState:
    """It may be empty, and too large to scan, so each row is checked before the optimizer first steps it."""

    def __init__(self, state: Table | None) -> None:
        self.state = state  # None if the optimizer may use all that is stored.
        self.has_written_entry = False  # As by a load in place, even one that changed no row.
        self._stepped_bitmaps: dict[int, int] = defaultdict(int)  # By id // _BITMAP_SIZE.

    def record_step(self, ids: list[int]) -> None:
        for row_id in () if self.state is None else ids:
            self._stepped_bitmaps[row_id // _BITMAP_SIZE] |= 1 << (row_id % _BITMAP_SIZE)

    def _is_stepped(self, row_id: int) -> bool:
        return bool(self._stepped_bitmaps[row_id // _BITMAP_SIZE] >> (row_id % _BITMAP_SIZE) & 1)

    def shows_inherited_rows(self, nonzero_ids: list[int]) -> bool:
        """Like has_inherited_rows, for rows that were read already."""
        row_id = next((each for each in nonzero_ids if not self._is_stepped(each)), None)
        return row_id is not None and self.has_inherited_rows([row_id])

    def has_inherited_rows(self, ids: list[int]) -> bool:
        if self.state is None:
            return False
        try:
            return bool(self.state.get([row_id for row_id in ids if not self._is_stepped(row_id)]).any())
        except NotFoundError:
            self.state = None
            return False


def find_stored_state(table: Table, kind: str) -> Table | None:
    try:
        table._get_native_table().find_optimizer_state(find_member("kind", kind, OptimizerKind))
    except NotFoundError:
        return None
    return table.open_optimizer_state(kind)


def make_foreign_state_error(table: Table, kind: str) -> UnsupportedOperationError:
    return UnsupportedOperationError(
        f"table {table.name!r} has the {kind} state of another optimizer. Resume it "
        f"with load_state_dict, reset the state with table.drop_optimizer_state({kind!r}), "
        "or pass continue_state=True to share it, as independent trainers do."
    )
