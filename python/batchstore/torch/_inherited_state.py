"""An optimizer state that is older than an optimizer, which in torch would start from zeros."""

from collections import defaultdict

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arguments import find_member
from batchstore._native import OptimizerKind
from batchstore.errors import NotFoundError, UnsupportedOperationError
from batchstore.table import Table

_BITMAP_SIZE = 1024


class InheritedState:
    """It may be empty, and too large to scan, so each row is checked before the optimizer first steps it."""

    def __init__(self, state: Table | None) -> None:
        self.state = state  # None if the optimizer may use all that is stored.
        self._stepped_bitmaps: dict[int, int] = defaultdict(int)  # By id // _BITMAP_SIZE.

    def record_step(self, ids: NDArray[np.int64]) -> None:
        for row_id in () if self.state is None else ids.tolist():
            self._stepped_bitmaps[row_id // _BITMAP_SIZE] |= 1 << (row_id % _BITMAP_SIZE)

    def _is_stepped(self, row_id: int) -> bool:
        return bool(self._stepped_bitmaps.get(row_id // _BITMAP_SIZE, 0) >> (row_id % _BITMAP_SIZE) & 1)

    def mask_stepped_rows(self, ids: torch.Tensor) -> torch.Tensor:
        return torch.tensor(list(map(self._is_stepped, ids.tolist())), device="cpu")

    def has_inherited_rows(self, ids: NDArray[np.int64]) -> bool:
        if self.state is None:
            return False
        try:
            return bool(
                self.state.get([row_id for row_id in ids.tolist() if not self._is_stepped(row_id)]).any()
            )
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
