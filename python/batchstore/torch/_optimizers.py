"""The optimizers of tables. TableOptimizer describes `model` and the keyword options."""

import weakref
from collections import defaultdict
from dataclasses import replace
from functools import cached_property
from typing import Any, ClassVar

import numpy as np
import torch
from numpy.typing import NDArray

from batchstore._arguments import convert_nonnegative
from batchstore._row_changes import StateObservers, get_state_observers
from batchstore.errors import InvalidArgumentError, NotFoundError, UnsupportedOperationError
from batchstore.optimizer import OptimizerStep
from batchstore.table import Table
from batchstore.table_requests import Gradient
from batchstore.torch._inherited_state import InheritedState, find_stored_state, make_foreign_state_error
from batchstore.torch._matrix import (
    MomentMatrix,
    StateMatrix,
    StepCountMatrix,
    TableMatrix,
    overwrite_state_parts,
)
from batchstore.torch._table_optimizer import Group, TableOptimizer, list_weights
from batchstore.torch._version import COPIES_LOADED_STATE, HAS_EXTENSION_API
from batchstore.torch._view import TableView
from batchstore.torch._weight import TableWeight

_ROW_STEP = "row_step"  # The entry of Adam's state with each row's step count, which torch does not have.
_COUNTED_STEP = "counted_step"  # The value of "step" to which those counts belong.
_NO_IDS = np.zeros(0, np.int64)


def _convert_count(count: Any) -> torch.Tensor:
    """As a tensor, _COUNTED_STEP changes along with _ROW_STEP if a program scales or casts all entries."""
    return torch.tensor(float(count), dtype=torch.float64, device="cpu")


def _has_equal_elements(view: TableView, entry: Any) -> bool:
    is_comparable = isinstance(entry, torch.Tensor) and (entry.shape, entry.dtype) == (view.shape, view.dtype)
    return is_comparable and bool(torch.equal(view.cpu(), entry.cpu()))


def _is_dropped(state: Table) -> bool:
    try:
        state.get(0)
    except NotFoundError:
        return True
    return False


def _mark_replaced(matrices: list[TableMatrix], copies: list[tuple[TableView, torch.Tensor]]) -> None:
    """torch's load replaces the tensors of `state`, so the earlier ones must not show the loaded values."""
    sources = {entry._matrix for _, entry in copies if isinstance(entry, TableView)}
    targets = [view._matrix for view, entry in copies if not view.is_alias_of(entry)]
    parts = {(id(matrix.weight), matrix.part_name) for matrix in targets}
    for matrix in matrices:
        if (id(matrix.weight), matrix.part_name) in parts and matrix not in sources:
            matrix.replacement.set()


def _list_gradient_ids(weight: TableWeight) -> list[int]:
    gradient: Any = weight.grad
    ids: list[int] = gradient._indices()[0].tolist()
    return ids


def _make_lowered_step_error(weight: TableWeight, step: int, row_step: int) -> UnsupportedOperationError:
    return UnsupportedOperationError(
        f'state["step"] was lowered to {step}, but rows of table {weight.table.name!r} have '
        f'the step count {row_step}; restore a snapshot, or call table.drop_optimizer_state("adam")'
    )


class SparseSGD(TableOptimizer):
    """Like torch.optim.SGD without momentum."""

    kind = "sgd"

    def __init__(self, model: Any, lr: float = 1e-3, **options: Any) -> None:
        super().__init__(model, {"lr": lr}, **options)


class _StatefulOptimizer(TableOptimizer):
    """Its state per row is stored beside the table, and all trainers of that table share it.

    `state` has views of it under torch's names, so all code that saves or loads optimizers covers it.
    With `continue_state`, a new optimizer may continue from a state that it has not loaded.
    """

    state_names: ClassVar[tuple[str, ...]]  # Of the equal parts of a state row.
    matrix_type: ClassVar[type[StateMatrix]] = StateMatrix
    _continues_state = False

    def __init__(self, model: Any, defaults: Group, *, continue_state: bool = False, **options: Any) -> None:
        self._continues_state = continue_state
        super().__init__(model, defaults, **options)

    def __getstate__(self) -> dict[str, Any]:
        """Like a module, an optimizer is pickled without the rows."""
        steps: dict[Any, Group] = defaultdict(dict)
        for weight, state in self.state.items():
            steps[weight] = {name: state[name] for name in ("step", _COUNTED_STEP) if name in state}
        return dict(
            super().__getstate__(),
            state=steps,
            _continues_state=self._continues_state,
            _empty_step_counts=self._empty_step_counts,
            _inherited_states=self._inherited_states,
            _superseded_weights=self._superseded_weights,
        )

    @cached_property
    def _inherited_states(self) -> dict[TableWeight, InheritedState]:
        return {}

    def _get_state_width(self, weight: TableWeight) -> int:
        return int(weight.shape[1])

    def _make_views(self, group: Group, weight: TableWeight) -> dict[str, TableView]:
        width, initial_value = self._get_state_width(weight), group.get("initial_accumulator_value", 0)
        return {
            name: TableView(
                self.matrix_type(weight, self.kind, index * width, width, initial_value), weight.device
            )
            for index, name in enumerate(self.state_names)
        }

    def _initialize_state(self, group: Group, weight: TableWeight) -> None:
        if "step" not in self.state[weight]:  # The optimizer is new, or its state was cleared.
            stored_state = None if self._continues_state else find_stored_state(weight.table, self.kind)
            self._inherited_states[weight] = InheritedState(stored_state)
            self._empty_step_counts[weight] = 0
            self._superseded_weights.discard(weight)
        super()._initialize_state(group, weight)
        state = self.state[weight]
        has_state = state["step"] or self._empty_step_counts[weight] is None
        if weight.save_rows is not False and (weight.requires_grad or has_state):
            self._set_views(weight, self._make_views(group, weight))

    @cached_property
    def _exported_matrices(self) -> weakref.WeakSet[TableMatrix]:
        """Those of the present and earlier entries of `state`."""
        return weakref.WeakSet()

    def _set_views(self, weight: TableWeight, views: dict[str, TableView]) -> None:
        self.state[weight].update(views)
        for view in views.values():
            self._exported_matrices.add(view._matrix)
            view._matrix.inherited_state = self._inherited_states.get(weight)
        self._state_observers[weight] = get_state_observers(weight.table.creation_id, self.kind)
        self._state_observers[weight][id(self)] = self

    @cached_property
    def _state_observers(self) -> dict[TableWeight, StateObservers]:
        """Keeps the registries alive, also after the program has removed the views from `state`."""
        return {}

    def record_drop(self, creation_id: int) -> None:
        """Earlier state dicts share the dict of a weight's entries, and must keep the outdated views."""
        for group, weight in list_weights(self):
            if weight.table.creation_id == creation_id:
                self._superseded_weights.discard(weight)
                self._apply_assigned_step(weight)
                old_state = self.state.get(weight, {})
                state = self.state[weight] = dict(old_state)
                old_states = [*self._dropped_states.get(weight, ([],))[0], old_state]
                self._dropped_states[weight] = old_states, state, int(old_state.get("step", 0))
                if "step" not in state:  # The program has cleared it.
                    self._initialize_state(group, weight)
                views = self._make_views(group, weight).items()
                self._set_views(
                    weight, {name: view for name, view in views if isinstance(state.get(name), TableView)}
                )

    @cached_property
    def _dropped_states(self) -> dict[TableWeight, tuple[list[Group], Group, int]]:
        """The dicts of a weight's entries before and after record_drop, and their last common "step"."""
        return {}

    def _apply_assigned_step(self, weight: TableWeight) -> None:
        """After a drop, a program may read or reset "step" in the dict that it took from `state` earlier."""
        if weight not in self._dropped_states:
            return
        old_states, state, step = self._dropped_states.pop(weight)
        if self.state.get(weight) is not state:  # A load has replaced it.
            return
        for old_state in old_states:
            if old_state.get("step", step) != step:
                state["step"] = old_state["step"]
        if "step" in state:
            for old_state in old_states:
                old_state["step"] = int(state["step"])
            self._dropped_states[weight] = old_states, state, int(state["step"])

    @cached_property
    def _superseded_weights(self) -> set[TableWeight]:
        """Those whose stored state another optimizer has changed since this one stepped or loaded it."""
        return set()

    def _claim_state(self, weight: TableWeight) -> None:
        """In torch, the other optimizers of `weight` would keep their own state, or share the step count."""
        self._superseded_weights.discard(weight)
        for other in () if self._continues_state else weight.optimizers:
            if other is self or other.kind != self.kind or other._continues_state:
                continue
            if other._empty_step_counts[weight] is None and weight not in other._superseded_weights:
                other._superseded_weights.add(weight)
                for matrix in other._exported_matrices:
                    if matrix.weight is weight:
                        matrix.replacement.set()

    def _check_not_superseded(self, weight: TableWeight) -> None:
        if weight in self._superseded_weights:
            raise make_foreign_state_error(weight.table, self.kind)

    def _take_inherited_state(self, weight: TableWeight, entry: Any) -> None:
        """In torch, the entry of another new optimizer would hold zeros, whatever the table stores."""
        state = entry._matrix.inherited_state if isinstance(entry, TableView) else None
        if state and state.state is not None:
            self._inherited_states[weight] = state

    def _validate_state(self) -> None:
        for group, weight in list_weights(self):
            self._apply_assigned_step(weight)
            state = self.state[weight]
            for entry in state.values():
                self._take_inherited_state(weight, entry)
            replaced_names = [
                name
                for name in state.keys() & {*self.state_names, _ROW_STEP}
                if not (isinstance(state[name], TableView) and state[name].is_view_of(weight))
            ]
            views = self._make_views(group, weight) if replaced_names else {}
            # Moving an optimizer to another device replaces its entries by equal copies.
            if "step" in state and all(
                _has_equal_elements(views[name], state[name]) for name in replaced_names
            ):
                self._set_views(weight, views)
            else:
                raise UnsupportedOperationError(
                    f"optimizer.state was replaced for table {weight.table.name!r}, which stores that state. "
                    "Change its tensors in place, or call load_state_dict or table.drop_optimizer_state."
                )

    def _count_step(self, group: Group, weight: TableWeight) -> OptimizerStep:
        if not self.state[weight]["step"]:  # The weight may have been frozen until now.
            self._initialize_state(group, weight)
        return super()._count_step(group, weight)

    @cached_property
    def _empty_step_counts(self) -> dict[TableWeight, int | None]:
        """The number of steps without rows, or None once this optimizer has stepped or loaded a row."""
        return defaultdict(int)

    def _record_step(self, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        count = self._empty_step_counts[weight]
        self._empty_step_counts[weight] = None if len(ids) or count is None else count + 1
        if len(ids):
            weight.stepped_ids[self.kind] = ids
            self._claim_state(weight)
        if inherited_state := self._inherited_states.get(weight):
            inherited_state.record_step(ids.tolist())
        if len(ids):
            self._mark_state_inherited(weight, self._state_tables.get(weight))
        self._apply_assigned_step(weight)

    def _mark_state_inherited(self, weight: TableWeight, state: Table | None) -> None:
        """The other optimizers that have neither stepped nor loaded now check each row of `state`."""
        for other in weight.optimizers:
            if (
                other is not self
                and other.kind == self.kind
                and not other._continues_state
                and other._empty_step_counts[weight] is not None
            ):
                other._inherited_states.setdefault(weight, InheritedState(None)).state = state

    def _would_use_foreign_state(self, group: Group, weight: TableWeight) -> bool:
        """A torch optimizer would start from zeros, and lr_decay needs the count of the stored steps."""
        is_first_step = self._empty_step_counts[weight] is not None
        if is_first_step and (self.kind in weight.stepped_ids or group.get("lr_decay")):
            ids = [*weight.stepped_ids.get(self.kind, _NO_IDS).tolist(), *_list_gradient_ids(weight)]
            return bool(weight.table.open_optimizer_state(self.kind).get(ids).any())
        state = self._inherited_states.get(weight)
        return state is not None and state.has_inherited_rows(_list_gradient_ids(weight))

    def _has_untouched_entries(self, weight: TableWeight) -> bool:
        """If so, no load has taken place. With save_rows=False, there are no entries to show that."""
        entry, inherited_state = (
            self.state[weight].get(self.state_names[0]),
            self._inherited_states.get(weight),
        )
        return (
            isinstance(entry, TableView)
            and inherited_state is not None
            and entry._matrix.inherited_state is inherited_state
            and not inherited_state.has_written_entry
        )

    def _check_stored_state(self, group: Group, weight: TableWeight) -> None:
        self._check_not_superseded(weight)
        for name in self.state_names if weight.replica.has_changes() else ():
            weight.replica.check_rows(self._make_views(group, weight)[name]._matrix)
        has_assigned_step = self._empty_step_counts[weight] not in (None, int(self.state[weight]["step"]))
        if has_assigned_step and not self._has_untouched_entries(weight):
            self._adopt_stored_state(weight)  # The step count was loaded in place.
        if not self._continues_state and self._would_use_foreign_state(group, weight):
            raise make_foreign_state_error(weight.table, self.kind)

    @cached_property
    def _state_tables(self) -> dict[TableWeight, Table]:
        return {}

    def _open_state(self, weight: TableWeight) -> Table:
        if weight not in self._state_tables:
            self._state_tables[weight] = weight.table.open_optimizer_state(self.kind)
        return self._state_tables[weight]

    def _send_writes(self, client: Any, writes: list[Any], is_queued: bool) -> None:
        """A restore drops a state that is newer than its snapshot. The step then starts from a new one."""
        try:
            if not is_queued:
                super()._send_writes(client, writes, is_queued)
                return
            # A queued write's error would come too late, and enqueue_writes raises only earlier errors.
            client.get_many((write.optimizer_state, write.ids[-1:]) for write in writes)
        except NotFoundError as error:
            self._state_tables.clear()
            writes = self._reopen_states(writes, None if is_queued else error.versions)
            if not writes:
                raise
        super()._send_writes(client, writes, is_queued)

    def _reopen_states(self, writes: list[Any], versions: Any) -> list[Gradient]:
        """Returns what remains to be written, or nothing unless dropped states explain all that failed."""
        remaining_writes, end = [], 0
        for write in writes:
            state, end = write.table.open_optimizer_state(self.kind), end + len(write.ids)
            if versions is None:
                remaining_writes.append(replace(write, optimizer_state=state))
            elif (is_missing := versions[end - len(write.ids) : end] == 0).any():
                if not _is_dropped(write.optimizer_state):
                    return []
                ids, gradients = write.ids[is_missing], write.gradients[is_missing]
                remaining_writes.append(Gradient(write.table, ids, gradients, write.step, state))
        return remaining_writes

    def _validate_group(self, group: Group) -> None:
        super()._validate_group(group)
        for option in ("eps", "lr_decay", "initial_accumulator_value"):
            convert_nonnegative(option, group.get(option, 0))

    def state_dict(self) -> dict[str, Any]:
        self._validate_state()
        for group, weight in list_weights(self):  # New views have no copy from an earlier checkpoint.
            self._check_not_superseded(weight)
            self._initialize_state(group, weight)
        state_dict: dict[str, Any] = super().state_dict()
        return state_dict

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        copies: list[tuple[TableView, torch.Tensor]] = []
        old_matrices: list[TableMatrix] = []

        def extract_rows(_: object, saved_dict: dict[str, Any]) -> dict[str, Any]:
            saved_dict = self._extract_rows(saved_dict, copies)
            for view, entry in copies:
                if view.is_alias_of(entry):
                    self._take_inherited_state(view._matrix.weight, entry)
                if isinstance(entry, TableView):
                    entry._matrix.check_not_replaced()
            old_matrices.extend(self._exported_matrices)
            return saved_dict

        def store_rows(_: object) -> None:
            _mark_replaced(old_matrices, copies)
            self._store_entries(copies)
            for view, entry in copies:
                if not view.is_alias_of(entry):
                    self._claim_state(view._matrix.weight)
                elif COPIES_LOADED_STATE and entry._matrix in old_matrices:
                    view._matrix.weight.detach_view(entry._matrix.replacement)
            for _group, weight in list_weights(self):
                self._superseded_weights.discard(weight)
                self._record_loaded_step(weight)

        if not HAS_EXTENSION_API:
            super().load_state_dict(extract_rows(self, state_dict))
            store_rows(self)
            return
        # The program's pre-hooks see the saved rows, and its post-hooks the stored ones.
        with (
            self.register_load_state_dict_pre_hook(extract_rows),
            self.register_load_state_dict_post_hook(store_rows, prepend=True),
        ):
            super().load_state_dict(state_dict)

    def _store_entries(self, copies: list[tuple[TableView, torch.Tensor]]) -> None:
        for view, entry in copies:
            view.copy_(entry)

    def record_loaded_state(self, weight: TableWeight, matrix: StateMatrix) -> None:
        """Called when all rows of an entry were overwritten, which libraries also do in place."""
        self._adopt_stored_state(weight)

    def record_written_state(self, weight: TableWeight, matrix: StateMatrix) -> None:
        if matrix in self._exported_matrices:
            self._claim_state(weight)
            self._mark_state_inherited(weight, matrix.open_table())

    def _adopt_stored_state(self, weight: TableWeight) -> None:
        self._empty_step_counts[weight] = None
        if inherited_state := self._inherited_states.get(weight):
            inherited_state.state = None

    def _record_loaded_step(self, weight: TableWeight) -> None:
        if self.state[weight]["step"]:
            self._adopt_stored_state(weight)

    def _extract_rows(
        self, state_dict: dict[str, Any], copies: list[tuple[TableView, torch.Tensor]]
    ) -> dict[str, Any]:
        """Returns `state_dict` without the entries that tables store, and appends those to `copies`."""
        groups, states = state_dict["param_groups"], dict(state_dict["state"])
        if [len(group["params"]) for group in groups] != [
            len(group["params"]) for group in self.param_groups
        ]:
            raise InvalidArgumentError(
                "the parameter groups of state_dict do not match those of the optimizer"
            )
        for group, saved_group in zip(self.param_groups, groups, strict=True):
            for weight, key in zip(group["params"], saved_group["params"], strict=True):
                if isinstance(weight, TableWeight):
                    # torch.distributed.checkpoint loads the step count under the key as a string.
                    state = states.get(key, {}) | states.pop(str(key), {})
                    states[key] = {"step": int(state.get("step", 0))}
                    if _COUNTED_STEP in state:  # torch would round a tensor to the weight's dtype.
                        states[key][_COUNTED_STEP] = float(state[_COUNTED_STEP])
                    copies += self._list_copies(saved_group, weight, state)
        return state_dict | {"state": states}

    def _list_copies(
        self, group: Group, weight: TableWeight, state: Group
    ) -> list[tuple[TableView, torch.Tensor]]:
        """Returns the destinations and sources that restore the saved `state`."""
        copies = []
        for name, view in self._make_views(group, weight).items():
            if (entry := state.get(name)) is None:
                is_reset = not state.get("step") and self.state[weight].get("step")
                if weight.save_rows is not False and (weight.requires_grad or is_reset):
                    raise UnsupportedOperationError(
                        f"state_dict has no {self.kind} state for table {weight.table.name!r}"
                    )
            elif view.check_source(name, entry):
                copies.append((view, entry))
        return copies


class Adagrad(_StatefulOptimizer):
    """Like torch.optim.Adagrad on sparse gradients."""

    kind = "adagrad"
    state_names = ("sum",)

    def __init__(
        self,
        model: Any,
        lr: float = 1e-2,
        lr_decay: float = 0,
        weight_decay: float = 0,
        initial_accumulator_value: float = 0,
        eps: float = 1e-10,
        **options: Any,
    ) -> None:
        defaults = {"lr": lr, "lr_decay": lr_decay, "weight_decay": weight_decay, "eps": eps}
        super().__init__(
            model, defaults | {"initial_accumulator_value": initial_accumulator_value}, **options
        )

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        self.defaults["initial_accumulator_value"] = self.param_groups[0]["initial_accumulator_value"]

    def _extract_rows(
        self, state_dict: dict[str, Any], copies: list[tuple[TableView, torch.Tensor]]
    ) -> dict[str, Any]:
        """Sums that were loaded in place are stored relative to their view's initial value, so it stays."""
        weights = [weight for _, weight in list_weights(self)]
        for state in state_dict["state"].values():
            if isinstance(entry := state.get("sum"), TableView) and any(map(entry.is_view_of, weights)):
                option = {"initial_accumulator_value": entry.get_initial_value()}
                state_dict = state_dict | {
                    "param_groups": [each | option for each in state_dict["param_groups"]]
                }
                break
        return super()._extract_rows(state_dict, copies)

    def _validate_group(self, group: Group) -> None:
        """torch ignores a group's initial value, whereas each step here adds it to the stored sums."""
        super()._validate_group(group)
        value, expected = (options["initial_accumulator_value"] for options in (group, self.defaults))
        if value != expected:
            raise UnsupportedOperationError(
                f"a group has initial_accumulator_value={value}; expected the optimizer's {expected}"
            )

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        return {
            "learning_rate": float(group["lr"]) / (1 + (step_number - 1) * group["lr_decay"]),
            "epsilon": group["eps"],
            "initial_accumulator": group["initial_accumulator_value"],
        }


class RowWiseAdagrad(Adagrad):
    """Like torchrec.optim.RowWiseAdagrad: one accumulator per row, of the mean of the squared gradient."""

    kind = "row_wise_adagrad"

    def _get_state_width(self, weight: TableWeight) -> int:
        return 1


class SparseAdam(_StatefulOptimizer):
    """Like torch.optim.SparseAdam. Its bias correction also counts the other trainers' steps on each row.

    A state without step counts needs `single_trainer`: no other trainer updates the table.
    """

    kind = "adam"
    state_names = ("exp_avg", "exp_avg_sq")
    matrix_type = MomentMatrix
    _is_single_trainer = False

    def __init__(
        self,
        model: Any,
        lr: float = 1e-3,
        betas: tuple[float, float] = (0.9, 0.999),
        eps: float = 1e-8,
        *,
        single_trainer: bool = False,
        **options: Any,
    ) -> None:
        self._is_single_trainer = single_trainer
        super().__init__(model, {"lr": lr, "betas": betas, "eps": eps}, **options)

    def __getstate__(self) -> dict[str, Any]:
        return dict(
            super().__getstate__(), _is_single_trainer=self._is_single_trainer, _last_counts=self._last_counts
        )

    def _make_views(self, group: Group, weight: TableWeight) -> dict[str, TableView]:
        return super()._make_views(group, weight) | {
            _ROW_STEP: TableView(StepCountMatrix(weight), weight.device)
        }

    def _initialize_state(self, group: Group, weight: TableWeight) -> None:
        super()._initialize_state(group, weight)
        state = self.state[weight]
        if not torch.is_tensor(state.get(_COUNTED_STEP)):
            state[_COUNTED_STEP] = _convert_count(state.get(_COUNTED_STEP, state["step"]))

    @cached_property
    def _initial_matrices(self) -> weakref.WeakSet[TableMatrix]:
        """Those of the state dicts from before the first step, which are empty in torch."""
        return weakref.WeakSet()

    @cached_property
    def _last_counts(self) -> dict[TableWeight, tuple[int, int]]:
        """The id of a row of the last step, and this optimizer's step count then."""
        return {}

    def _record_step(self, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        state = self.state[weight]
        if len(ids) and self._empty_step_counts[weight] is not None:
            present = {each._matrix for each in state.values() if isinstance(each, TableView)}
            for matrix in self._initial_matrices:
                if matrix.weight is weight and matrix not in present:
                    matrix.replacement.set()
        super()._record_step(weight, ids)
        state[_COUNTED_STEP] = _convert_count(max(state["step"], state.get(_COUNTED_STEP, 0)))
        for count in self._earlier_counts[weight].values():
            with torch.inference_mode():  # It may be an inference tensor.
                count.clamp_(min=state["step"])
        if len(ids):
            self._last_counts[weight] = int(ids[0]), state["step"]

    @cached_property
    def _earlier_counts(self) -> dict[TableWeight, weakref.WeakValueDictionary[int, torch.Tensor]]:
        """_COUNTED_STEP of its own state dicts that it has loaded, whose _ROW_STEP follows training."""
        return defaultdict(weakref.WeakValueDictionary)

    @cached_property
    def _overwritten_types(self) -> dict[TableWeight, set[type]]:
        """Those of the matrices that were overwritten since the last call of _reset_outdated_counts."""
        return defaultdict(set)

    def record_loaded_state(self, weight: TableWeight, matrix: StateMatrix) -> None:
        super().record_loaded_state(weight, matrix)
        self._overwritten_types[weight].add(type(matrix))

    def _record_loaded_step(self, weight: TableWeight) -> None:
        super()._record_loaded_step(weight)
        if self._overwritten_types[weight]:
            self._last_counts.pop(weight, None)
        self._reset_outdated_counts(weight)

    def _check_stored_state(self, group: Group, weight: TableWeight) -> None:
        super()._check_stored_state(group, weight)
        state = self.state[weight]
        if state["step"] < state.get(_COUNTED_STEP, 0):  # With save_rows=False, the counts were not reset.
            rows = weight.table.open_optimizer_state(self.kind).get(_list_gradient_ids(weight))
            if (count := int(rows[:, 2 * weight.shape[1] :].max(initial=0))) > state["step"]:
                raise _make_lowered_step_error(weight, state["step"], count)
        if self._open_state(weight).dim == 2 * weight.shape[1] and (
            group["maximize"] or not self._is_single_trainer
        ):
            del self._state_tables[weight]  # It may have been replaced, or be replaced after this error.
            if not StepCountMatrix(weight).is_stored():
                raise UnsupportedOperationError(
                    f"the adam state of table {weight.table.name!r} has no step counts: it is from before "
                    "0.5.0, or its moments take 64 KiB per row. It needs single_trainer=True and "
                    "maximize=False. docs/training.md shows how to convert an old state."
                )

    def _validate_state(self) -> None:
        super()._validate_state()
        for _, weight in list_weights(self):
            if weight not in self._superseded_weights:
                self._reset_outdated_counts(weight)
                self._check_lowered_step(weight)

    def _reset_outdated_counts(self, weight: TableWeight) -> None:
        """The rows' counts must not override a lowered state["step"], or outlive their moments."""
        state, overwritten_types = self.state[weight], self._overwritten_types[weight]
        is_lowered = _ROW_STEP in state and state["step"] < state.get(_COUNTED_STEP, 0)
        if is_lowered or overwritten_types == {MomentMatrix}:
            StepCountMatrix(weight).reset_counts(torch.arange(len(weight), device="cpu"))
            state[_COUNTED_STEP] = _convert_count(state["step"])
        overwritten_types.clear()

    def _check_lowered_step(self, weight: TableWeight) -> None:
        """With save_rows=False, a lower count needs a snapshot's restore, which may follow the load."""
        state = self.state[weight]
        row_id, count = self._last_counts.get(weight, (0, 0))
        is_lowered = _ROW_STEP not in state and state["step"] < count
        if is_lowered and StepCountMatrix(weight).read_rows(row_id, 1) == count:
            raise _make_lowered_step_error(weight, state["step"], count)

    def state_dict(self) -> dict[str, Any]:
        # torch's SparseAdam creates its state in the first step, so earlier state dicts do not follow it.
        state_dict = super().state_dict()
        initial_state_ids = {id(state) for state in self.state.values() if not state.get("step")}
        for key, state in state_dict.get("state", {}).items():
            if id(state) in initial_state_ids:
                state_dict["state"][key] = dict(state)
        for weight, state in self.state.items():
            if self._empty_step_counts[weight] == 0:
                self._initial_matrices.update(
                    each._matrix for each in state.values() if isinstance(each, TableView)
                )
        return state_dict

    def _list_copies(
        self, group: Group, weight: TableWeight, state: Group
    ) -> list[tuple[TableView, torch.Tensor]]:
        row_steps, count = state.get(_ROW_STEP), state.get(_COUNTED_STEP)
        is_own_view = isinstance(row_steps, TableView) and row_steps._matrix in self._exported_matrices
        if is_own_view and isinstance(count, torch.Tensor):
            self._earlier_counts[weight][id(count)] = count
        has_counts = _ROW_STEP in state and state.get("step", 0) >= float(state.get(_COUNTED_STEP, 0))
        if "exp_avg" in state and not has_counts:  # _record_loaded_step resets the counts.
            state = state | {_ROW_STEP: TableView(StepCountMatrix(weight), weight.device)}
        is_reset = not state.get("step") and (
            self.state[weight].get("step")
            or any(
                isinstance(each, TableView)
                and each._matrix.replacement.is_set()
                and each._matrix in self._initial_matrices
                for each in state.values()
            )
        )
        return [
            (view, torch.zeros(()) if is_reset and view.is_alias_of(entry) else entry)
            for view, entry in super()._list_copies(group, weight, state)
        ]

    def _store_entries(self, copies: list[tuple[TableView, torch.Tensor]]) -> None:
        parts_by_weight: dict[TableWeight, dict[Any, torch.Tensor]] = defaultdict(dict)
        for view, entry in copies:
            if not view.is_alias_of(entry):
                parts_by_weight[view._matrix.weight][view._matrix] = entry.detach().expand(view.shape)
        for parts in parts_by_weight.values():
            overwrite_state_parts(parts)

    def _validate_group(self, group: Group) -> None:
        super()._validate_group(group)
        if len(group["betas"]) != 2 or not all(0 <= beta < 1 for beta in group["betas"]):
            raise InvalidArgumentError(f"betas is {group['betas']}; expected two values in [0, 1)")

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        beta1, beta2 = map(float, group["betas"])
        options = {"epsilon": group["eps"], "beta1": beta1, "beta2": beta2, "step_number": step_number}
        return super()._get_step_options(group, step_number) | options
