"""Detects in-place changes of the tensors that were copied from a table, which do not reach the table."""

import warnings
import weakref
import zlib
from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore.errors import UnsupportedOperationError

_CHECKSUM_CHUNK_ELEMENT_COUNT = 2**22

_copies: "weakref.WeakValueDictionary[int, TableCopy]" = weakref.WeakValueDictionary()


def _compute_row_checksums(rows: torch.Tensor) -> NDArray[np.uint32]:
    """A tensor of one dimension has one element per row."""
    checksums = [np.zeros(0, np.uint32)]
    width = rows.shape[1:].numel()
    for chunk in rows.detach().split(max(1, _CHECKSUM_CHUNK_ELEMENT_COUNT // width)) if len(rows) else ():
        # contiguous() keeps any stride of a dimension of size 1, which view() refuses.
        matrix = chunk.cpu().contiguous().as_strided((len(chunk), width), (width, 1))
        checksums.append(np.fromiter(map(zlib.crc32, matrix.view(torch.uint8).numpy()), np.uint32))
    return np.concatenate(checksums)


def compute_checksum(rows: torch.Tensor) -> int:
    return zlib.crc32(_compute_row_checksums(rows).data)


def count_copied_bytes() -> int:
    return sum(copy.count_bytes() for reference in _copies.valuerefs() if (copy := reference()))


class TableCopy:
    """Outlives the tensor that the program holds, but not that tensor's memory.

    torch's version counter shows each in-place operation, even one that stores equal values. Checksums show
    the writes that bypass the counter, such as those through `.data` or NumPy.
    """

    def __init__(self, rows: torch.Tensor, read_again: Callable[[], torch.Tensor]) -> None:
        self._rows: torch.Tensor | None = rows
        self._read_again = read_again
        self._row_checksums = _compute_row_checksums(rows)
        self._accepted_checksum = self.checksum = zlib.crc32(self._row_checksums.data)
        self._accepted_version, self._is_scanned = 0, False
        _copies[id(self)] = self

    def export_tensor(self) -> torch.Tensor:
        """Returns the plain tensor for the program. Call it once."""
        assert self._rows is not None
        with torch.inference_mode(False):  # An inference tensor has no version counter.
            # The array lives as long as any tensor, array or storage that uses the memory.
            array = self._rows.view(torch.uint8).numpy()
            tensor = torch.from_numpy(array).view(self._rows.dtype)
            self._version_holder = tensor.detach()
            self._version_holder.data = tensor.new_empty(0)
        self._tensor, self._accepted_version = weakref.ref(tensor), tensor._version
        weakref.finalize(array, self._release_rows).atexit = False
        return tensor

    def _release_rows(self) -> None:
        if (tensor := self._tensor()) is not None and tensor.is_shared():  # share_memory_ has moved it.
            self._rows = tensor.detach()
            return
        self._scan_rows()
        self._rows, self._row_checksums = None, np.zeros(0, np.uint32)

    def _scan_rows(self) -> None:
        if (rows := self._rows) is not None:
            self._row_checksums = row_checksums = _compute_row_checksums(rows)
            self.checksum = zlib.crc32(row_checksums.data)

    def count_bytes(self) -> int:
        return 0 if (rows := self._rows) is None else rows.numel() * rows.element_size()

    def is_released(self) -> bool:
        return self._tensor() is None and ((rows := self._rows) is None or rows.is_shared())

    def is_exported_as(self, tensor: torch.Tensor | None) -> bool:
        """An assignment to its `.data` makes it another tensor."""
        rows = self._rows
        if tensor is None or rows is None or tensor.data_ptr() != rows.data_ptr():
            return False
        return self._tensor() is tensor

    def is_changed(self, ids: NDArray[np.int64] | None = None) -> bool:
        """With the `ids` of a lookup, each call after the first compares the checksums of only those rows."""
        has_new_version = self._version_holder._version != self._accepted_version
        rows, row_checksums = self._rows, self._row_checksums
        if ids is None or has_new_version or not self._is_scanned:
            self._scan_rows()
            self._is_scanned |= ids is not None
        elif rows is not None:
            ids = ids[(ids >= 0) & (ids < len(row_checksums))]
            if (_compute_row_checksums(rows[ids]) != row_checksums[ids]).any():
                self._scan_rows()
        return has_new_version or self.has_new_values()

    def has_new_values(self) -> bool:
        return self.checksum != self._accepted_checksum

    def accept_change(self) -> None:
        """Follows is_changed."""
        self._accepted_version, self._accepted_checksum = self._version_holder._version, self.checksum

    def is_equal_to_table(self) -> bool:
        """Follows is_changed."""
        return compute_checksum(self._read_again()) == self.checksum


def _warn_of_changes(copies: dict[int, TableCopy], message: str) -> None:
    if any(copy.is_changed() and copy.has_new_values() for copy in copies.values()):
        warnings.warn(message, RuntimeWarning, stacklevel=1)


class CopyMonitor:
    """The copies of one table's rows, or of one optimizer's state. `description` names them in errors."""

    def __init__(self, description: str) -> None:
        self._copies: dict[int, TableCopy] = {}
        self._message = (
            f"a copy of {description} was changed in place, which does not change the table. To store the "
            "new values, pass them to load_state_dict. To change only the copy, clone() it first."
        )
        weakref.finalize(self, _warn_of_changes, self._copies, self._message)  # No later use can raise.

    def add_copy(self, copy: TableCopy) -> None:
        self._copies[id(copy)] = copy

    def check_copies(self, ids: NDArray[np.int64] | None = None) -> None:
        """Raises once for the changes since the last call, unless the table has the new values."""
        has_lost_change = False
        for key, copy in list(self._copies.items()):
            is_released = copy.is_released()
            if copy.is_changed(ids):
                has_lost_change = has_lost_change or not copy.is_equal_to_table()
                copy.accept_change()
            if is_released:
                self._copies.pop(key, None)
        if has_lost_change:
            raise UnsupportedOperationError(self._message)

    def accept_changes(self) -> None:
        """A load overwrites what the earlier changes would have stored."""
        for copy in list(self._copies.values()):
            copy.is_changed()
            copy.accept_change()
