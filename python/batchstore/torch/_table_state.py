"""What optimizer.state holds for the weight of a table."""

import weakref
from collections import OrderedDict
from collections.abc import Iterator, Mapping, MutableMapping
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arrays import get_torch_dtype
from batchstore.errors import UnsupportedOperationError
from batchstore.torch._content import ROW_STEP, TableContent, describe_content
from batchstore.torch._copies import CopyMonitor, TableCopy, compute_checksum
from batchstore.torch._inherited_state import InheritedState, find_stored_state, make_foreign_state_error
from batchstore.torch._keyed_content import make_content
from batchstore.torch._snapshots import is_reference
from batchstore.torch._weight import TableWeight

COUNTED_STEP = "counted_step"  # The value of Adam's "step" to which the counts in ROW_STEP belong.


class TableState(MutableMapping[str, Any]):
    """Has the step count, and copies the other entries from the table when the program reads them.

    TorchRec's keyed optimizers load by changing those copies in place, without a call of the optimizer.
    The next step therefore stores each entry that was changed or assigned.
    """

    def __init__(self, weight: TableWeight, kind: str, widths: dict[str, int], is_shared: bool) -> None:
        self._weight, self._kind, self._widths, self._is_shared = weight, kind, widths, is_shared
        self.counts: dict[str, Any] = {"step": 0}  # The entries that the table does not store.
        self.initial_value = 0.0
        self.inherited_state = InheritedState(None if is_shared else find_stored_state(weight.table, kind))
        self.has_own_rows = False  # The optimizer has stepped or loaded a row.
        self._known_write_count = weight.state_write_counts[kind]
        self._monitor = CopyMonitor(describe_content(weight.table, kind))
        # The entries that were read or assigned since the last step, and the copies that were read.
        self._tensors: dict[str, torch.Tensor] = {}
        self._copies: dict[str, TableCopy] = {}
        self._saved_copies: dict[str, TableCopy] = {}  # Of the last state dict, until a write or a load.
        self._saved_entries: weakref.ref[dict[str, Any]] | None = None  # The dict that holds those.

    def _list_names(self) -> list[str]:
        is_trained = self._weight.requires_grad or self.has_own_rows or self.counts["step"]
        return list(self._widths) if self._weight.save_rows is not False and is_trained else []

    def __iter__(self) -> Iterator[str]:
        return iter([*self.counts, *self._list_names()])

    def __len__(self) -> int:
        return len(self.counts) + len(self._list_names())

    def __contains__(self, name: object) -> bool:
        return name in self.counts or name in self._list_names()

    def __repr__(self) -> str:
        return f"TableState({self.counts}, stored={self._list_names()})"

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (self.copy_entries(),)

    def __getitem__(self, name: str) -> Any:
        return self._read_entries([name])[name] if name in self._list_names() else self.counts[name]

    def items(self) -> Any:
        return (self.counts | self._read_entries(self._list_names())).items()

    def __setitem__(self, name: str, value: Any) -> None:
        if name in self._widths:
            self._make_content().check_entries({name: value})
            self._tensors[name] = value
            self._observe_writes()
            return
        self.counts[name] = value
        if name == "step" and value and self._weight.save_rows is False:  # The count is all that is loaded.
            self.adopt_stored_state()

    def __delitem__(self, name: str) -> None:
        raise self.make_replacement_error()

    def replace_entries(self, entries: Mapping[str, Any]) -> None:
        """Takes those that torch's load or pickle has put in place of this object."""
        self.counts = {"step": 0} | {name: entries[name] for name in entries if name not in self._widths}
        self.update({name: entries[name] for name in self._widths if name in entries})

    def make_replacement_error(self) -> UnsupportedOperationError:
        return UnsupportedOperationError(
            f"optimizer.state was replaced for table {self._weight.table.name!r}, which stores that state. "
            f"Call load_state_dict, or table.drop_optimizer_state({self._kind!r}) and create a new optimizer."
        )

    def _make_content(self, initial_value: float | None = None) -> TableContent:
        weight, inherited_state = self._weight, self.inherited_state
        return make_content(
            weight.table,
            len(weight),
            torch.promote_types(get_torch_dtype(weight.table.dtype), torch.float32),
            self._widths,
            weight.save_rows,
            self._kind,
            self.initial_value if initial_value is None else initial_value,
            is_initial=not self.has_own_rows and not self._is_shared,
            mask_rows=None if inherited_state.state is None else inherited_state.mask_stepped_rows,
        )

    def _observe_writes(self) -> None:
        self._weight.observers[id(self)] = self

    def record_change(self, ids: NDArray[np.int64] | None) -> None:
        """None means a restore or a drop, which an earlier change of an entry must not override."""
        self._saved_copies = {}
        if ids is None:
            self._retire_entries(list(self._tensors))
        if not self._tensors:
            self._weight.observers.pop(id(self), None)

    def _retire_entries(self, names: list[str]) -> None:
        """A later change of their copies raises."""
        for name in names:
            self._tensors.pop(name, None)
            if copy := self._copies.pop(name, None):
                self._monitor.add_copy(copy)

    def find_changed_entries(self) -> dict[str, torch.Tensor]:
        return {
            name: tensor
            for name, tensor in self._tensors.items()
            if (copy := self._copies.get(name)) is None
            or copy.is_changed()
            or (not copy.is_exported_as(tensor) and compute_checksum(tensor) != copy.checksum)
        }

    def _copy_stored_entries(self, names: list[str]) -> dict[str, TableCopy]:
        self._check_ownership()
        self._observe_writes()
        return self._make_content().copy_entries(names)

    def _read_entries(self, names: list[str]) -> dict[str, torch.Tensor]:
        changed_entries = self.find_changed_entries()
        if stored_names := [name for name in names if name not in changed_entries]:
            self._retire_entries(stored_names)
            for name, copy in self._copy_stored_entries(stored_names).items():
                self._tensors[name], self._copies[name] = copy.export_tensor(), copy
        return {name: self._tensors[name] for name in names}

    def copy_entries(self) -> dict[str, Any]:
        """Returns them for a state dict, whose changes only load_state_dict stores."""
        if not self.find_changed_entries():
            self._monitor.check_copies()
        entries = OrderedDict(  # A dict has no weak references.
            (name, value.clone() if isinstance(value, torch.Tensor) else value)
            for name, value in (self.counts | self.find_changed_entries()).items()
        )
        self._saved_entries = weakref.ref(entries)
        if stored_names := [name for name in self._list_names() if name not in entries]:
            self._saved_copies = self._copy_stored_entries(stored_names)
            for name, copy in self._saved_copies.items():
                entries[name] = copy.export_tensor()
                self._monitor.add_copy(copy)
        return entries

    def adopt_stored_state(self) -> None:
        self.inherited_state = InheritedState(None)
        self._claim_stored_state()

    def _claim_stored_state(self) -> None:
        self.has_own_rows = True
        self._weight.state_write_counts[self._kind] += 1
        self._known_write_count = self._weight.state_write_counts[self._kind]

    def _check_ownership(self, must_start_empty: bool = False) -> None:
        """In torch, each optimizer of a weight has its own state, which starts from zeros."""
        write_count = self._weight.state_write_counts[self._kind]
        if self._is_shared or (write_count == self._known_write_count and not must_start_empty):
            return
        stored_state = find_stored_state(self._weight.table, self._kind)
        if stored_state is not None and self.has_own_rows:
            raise make_foreign_state_error(self._weight.table, self._kind)
        self.inherited_state, self._known_write_count = InheritedState(stored_state), write_count

    def prepare_step(self, group: Mapping[str, Any], ids: NDArray[np.int64]) -> None:
        """Stores the changed entries, and raises unless the optimizer may use the state of `ids`."""
        if entries := self.find_changed_entries():
            if len(entries) < len(self._widths) and not self._is_shared:
                self._check_ownership()
                if self.inherited_state.state is not None:  # The other entries must not stay inherited.
                    entries = self._read_entries(list(self._widths))
            (content := self._make_content()).check_entries(entries)
            self._write_entries(content, entries, self.counts, is_needed=True)
            for copy in self._copies.values():
                copy.accept_change()
        self._retire_entries(list(self._tensors))
        self._monitor.check_copies(ids)
        if len(ids):  # lr_decay needs the count of the steps that are stored.
            self._check_ownership(must_start_empty=bool(group.get("lr_decay")) and not self.has_own_rows)
            if self.inherited_state.has_inherited_rows(ids):
                raise make_foreign_state_error(self._weight.table, self._kind)

    def record_step(self, ids: NDArray[np.int64]) -> None:
        if len(ids):
            self.inherited_state.record_step(ids)
            self._claim_stored_state()

    def extract_entries(
        self, saved_state: Mapping[str, Any], initial_value: float
    ) -> dict[str, torch.Tensor]:
        """Returns the entries that the table stores, for load_entries. Raises if one is invalid."""
        entries = {name: saved_state[name] for name in self._widths if name in saved_state}
        is_reset = self.counts["step"] and not saved_state.get("step")
        is_required = self._weight.save_rows is not False and (self._weight.requires_grad or is_reset)
        if (entries or is_required) and self._widths.keys() - entries.keys() - {ROW_STEP}:
            raise UnsupportedOperationError(
                f"state_dict has no {self._kind} state for table {self._weight.table.name!r}"
            )
        self._make_content(initial_value).check_entries(entries)
        return entries

    def _is_round_trip(self, entries: Mapping[str, torch.Tensor], source: object) -> bool:
        """Accelerator.prepare loads an optimizer's own state dict, to move it to a device.

        That must neither revert other trainers' steps, nor erase a state that the optimizer has not adopted.
        A move builds new dicts, so it is a restore if `source` is the dict that copy_entries returned.
        Even then an inherited state is kept, because a step raises instead of using it.
        """
        if self._saved_entries and self._saved_entries() is source and self.inherited_state.state is None:
            return False
        copies = self._saved_copies
        if (self.has_own_rows and not self._is_shared) or not copies or copies.keys() != entries.keys():
            return False
        return all(
            not copy.is_changed()
            and (copy.is_exported_as(entries[name]) or not entries[name].is_cpu)
            and copy.checksum == compute_checksum(entries[name])
            for name, copy in copies.items()
        )

    def load_entries(
        self, entries: dict[str, torch.Tensor], counts: dict[str, Any], initial_value: float, source: object
    ) -> None:
        """May change `counts`, which replace those of this object. `source` is the dict that had both."""
        self._weight.table.refresh_info()
        if entries:
            is_needed = not self._is_round_trip(entries, source)
            self._write_entries(self._make_content(initial_value), entries, counts, is_needed)
        elif counts["step"]:
            self.adopt_stored_state()
        self._saved_copies = {}
        self._retire_entries(list(self._tensors))
        self._monitor.accept_changes()

    def _write_entries(
        self, content: TableContent, entries: dict[str, torch.Tensor], counts: dict[str, Any], is_needed: bool
    ) -> bool:
        if is_needed:
            self._weight.ownership.check_writer(self._weight.table.name)
        if is_written := content.write_entries(entries, is_needed):
            self.adopt_stored_state()
        return is_written


def _convert_count(count: Any) -> torch.Tensor:
    """As a tensor, COUNTED_STEP changes along with ROW_STEP if a program scales or casts all entries."""
    with torch.inference_mode(False):
        return torch.tensor(float(count), dtype=torch.float64, device="cpu")


class AdamState(TableState):
    """The rows' step counts must not override a lowered "step", or outlive their moments."""

    _last_step: tuple[int, int] = (0, 0)  # The id of a row of the last step, and the step count then.

    def replace_entries(self, entries: Mapping[str, Any]) -> None:
        super().replace_entries(entries)
        self.counts[COUNTED_STEP] = _convert_count(self.counts.get(COUNTED_STEP, self.counts["step"]))

    def _write_entries(
        self, content: TableContent, entries: dict[str, torch.Tensor], counts: dict[str, Any], is_needed: bool
    ) -> bool:
        is_reset = counts["step"] < counts.get(COUNTED_STEP, 0) and not any(
            map(is_reference, entries.values())
        )
        if is_reset:
            entries = entries | {ROW_STEP: content.make_zero_counts(entries)}
        if is_written := super()._write_entries(content, entries, counts, is_needed):
            self._last_step = (0, 0)
            if is_reset:
                counts[COUNTED_STEP] = _convert_count(counts["step"])
        return is_written

    def load_entries(
        self, entries: dict[str, torch.Tensor], counts: dict[str, Any], initial_value: float, source: object
    ) -> None:
        copies = self._saved_copies
        # An in-place load of a checkpoint without ROW_STEP changes only the moments.
        has_old_counts = (
            ROW_STEP in copies
            and copies[ROW_STEP].is_exported_as(entries.get(ROW_STEP))
            and not copies[ROW_STEP].is_changed()
            and any(copy.is_changed() for copy in copies.values())
        )
        if entries and (has_old_counts or ROW_STEP not in entries) and not is_reference(entries["exp_avg"]):
            entries = entries | {ROW_STEP: self._make_content().make_zero_counts(entries)}
        super().load_entries(entries, counts, initial_value, source)

    def prepare_step(self, group: Mapping[str, Any], ids: NDArray[np.int64]) -> None:
        step, table = self.counts["step"], self._weight.table
        is_lowered = step < self.counts[COUNTED_STEP] and self._weight.save_rows in (None, True)
        if (
            is_lowered
            and not self.find_changed_entries()
            and self._make_content().fits_in_memory(self._widths)
        ):
            self._check_ownership()
            self._tensors[ROW_STEP] = self._make_content().make_zero_counts({})
        super().prepare_step(group, ids)
        row_id, last_count = self._last_step
        checked_ids = [row_id] * (step < last_count) + (
            ids.tolist() if step < self.counts[COUNTED_STEP] else []
        )
        if checked_ids and (state := find_stored_state(table, self._kind)) is not None:
            row_steps = state.get(checked_ids)[:, 2 * table.dim :]
            if (row_step := int(row_steps.max(initial=0))) > step:
                raise UnsupportedOperationError(
                    f'state["step"] was lowered to {step}, but rows of table {table.name!r} have the step '
                    f'count {row_step}; restore a snapshot, or call table.drop_optimizer_state("adam")'
                )

    def record_step(self, ids: NDArray[np.int64]) -> None:
        super().record_step(ids)
        self.counts[COUNTED_STEP] = _convert_count(max(self.counts["step"], self.counts[COUNTED_STEP]))
        if len(ids):
            self._last_step = int(ids[0]), self.counts["step"]
