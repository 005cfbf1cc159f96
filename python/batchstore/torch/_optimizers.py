"""The optimizers of tables. TableOptimizer describes `model` and the keyword options."""

from collections import defaultdict
from dataclasses import replace
from functools import cached_property
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from batchstore._arguments import convert_nonnegative
from batchstore.errors import InvalidArgumentError, NotFoundError, UnsupportedOperationError
from batchstore.table import Table
from batchstore.table_requests import Gradient
from batchstore.torch._content import ROW_STEP
from batchstore.torch._options import convert_flag
from batchstore.torch._table_optimizer import Group, TableOptimizer, list_weights
from batchstore.torch._table_state import COUNTED_STEP, AdamState, TableState
from batchstore.torch._version import HAS_EXTENSION_API
from batchstore.torch._weight import TableWeight


def _is_dropped(state: Table) -> bool:
    try:
        state.get(0)
    except NotFoundError:
        return True
    return False


class SparseSGD(TableOptimizer):
    """Like torch.optim.SGD without momentum."""

    kind = "sgd"

    def __init__(self, model: Any, lr: float = 1e-3, **options: Any) -> None:
        super().__init__(model, {"lr": lr}, **options)


class _StatefulOptimizer(TableOptimizer):
    """Its state per row is stored beside the table, and all trainers of that table share it.

    With `continue_state`, a new optimizer may continue from a state that it has not loaded.
    """

    _state_type: ClassVar[type[TableState]] = TableState
    _continues_state = False

    def __init__(self, model: Any, defaults: Group, *, continue_state: bool = False, **options: Any) -> None:
        self._continues_state = convert_flag("continue_state", continue_state)
        super().__init__(model, defaults, **options)

    def __getstate__(self) -> dict[str, Any]:
        """Like a module, an optimizer is pickled without the rows."""
        states = {weight: self._get_state(weight) for _, weight in list_weights(self)}
        return dict(
            super().__getstate__(),
            state=defaultdict(
                dict, {key: each.counts | each.find_changed_entries() for key, each in states.items()}
            ),
            _continues_state=self._continues_state,
            _owned_weights={weight for weight, state in states.items() if state.has_own_rows},
            _inherited_states={weight: state.inherited_state for weight, state in states.items()},
        )

    def __setstate__(self, state: dict[str, Any]) -> None:
        inherited_states = state.pop("_inherited_states", {})
        owned_weights = state.pop("_owned_weights", ())
        super().__setstate__(state)
        for weight, inherited_state in inherited_states.items():
            table_state = self._table_states[weight]
            if weight in owned_weights or table_state.counts["step"]:
                table_state.adopt_stored_state()
            table_state.inherited_state = inherited_state

    @cached_property
    def _table_states(self) -> dict[TableWeight, TableState]:
        """Unlike `state`, neither the program nor a load replaces it."""
        return {}

    def _get_state_widths(self, dimension: int) -> dict[str, int]:
        """Returns the number of columns of each stored entry."""
        raise NotImplementedError

    def _initialize_state(self, group: Group, weight: TableWeight) -> None:
        weight.optimizers.add(self)
        if weight not in self._table_states or not self.state[weight]:  # New, or cleared by the program.
            widths = self._get_state_widths(weight.shape[1])
            self._table_states[weight] = self._state_type(weight, self.kind, widths, self._continues_state)
        state = self._table_states[weight]
        state.initial_value = group.get("initial_accumulator_value", 0)
        if (entries := self.state[weight]) is not state:
            state.replace_entries(entries)
            self.state[weight] = state

    def _get_state(self, weight: TableWeight) -> TableState:
        """A program may have cleared the mapping, or replaced it by a dict of entries on another device."""
        if not self.state.get(weight) and not self._continues_state:
            self._initialize_state(
                next(group for group, each in list_weights(self) if each is weight), weight
            )
        state = self._table_states[weight]
        if (entries := self.state.get(weight, {})) is not state:
            if any(name not in entries for name in state):
                raise state.make_replacement_error()
            state.update(entries)
            self.state[weight] = state
        return state

    def _get_counts(self, weight: TableWeight) -> Group:
        return self._table_states[weight].counts

    def _prepare_step(self, group: Group, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        super()._prepare_step(group, weight, ids)
        self._get_state(weight).prepare_step(group, ids)

    def _record_step(self, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        super()._record_step(weight, ids)
        self._table_states[weight].record_step(ids)

    def share_memory(self) -> None:
        """Has no effect, because all processes share the stored state."""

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
        copies = {weight: self._get_state(weight).copy_entries() for _, weight in list_weights(self)}
        self.state.update(copies)  # For torch and the program's hooks.
        try:
            state_dict: dict[str, Any] = super().state_dict()
        finally:
            self.state.update(self._table_states)
        return state_dict

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        if not HAS_EXTENSION_API:
            super().load_state_dict(self._store_entries(state_dict))
            return
        # It runs after the program's hooks, which may change the entries.
        with self.register_load_state_dict_pre_hook(lambda _, saved_dict: self._store_entries(saved_dict)):
            super().load_state_dict(state_dict)

    def _store_entries(self, state_dict: dict[str, Any]) -> dict[str, Any]:
        """Writes the entries that the tables store, and returns `state_dict` without them."""
        groups, states = state_dict["param_groups"], dict(state_dict["state"])
        if [len(each["params"]) for each in groups] != [len(each["params"]) for each in self.param_groups]:
            raise InvalidArgumentError(
                "the parameter groups of state_dict do not match those of the optimizer"
            )
        loads = []
        for group, saved_group in zip(self.param_groups, groups, strict=True):
            initial_value = (group | saved_group).get("initial_accumulator_value", 0)
            for weight, key in zip(group["params"], saved_group["params"], strict=True):
                if isinstance(weight, TableWeight):
                    # torch.distributed.checkpoint loads the step count under the key as a string.
                    saved_state = dict(source := states.get(key, {})) | states.pop(str(key), {})
                    counts: Group = {"step": int(saved_state.get("step", 0))}
                    states[key] = counts
                    if COUNTED_STEP in saved_state:
                        counts[COUNTED_STEP] = float(saved_state[COUNTED_STEP])
                    state = self._table_states[weight]
                    entries = state.extract_entries(saved_state, initial_value)
                    loads.append((state, entries, counts, initial_value, source))
        for state, entries, counts, initial_value, source in loads:
            state.load_entries(entries, counts, initial_value, source)
        return state_dict | {"state": states}


class Adagrad(_StatefulOptimizer):
    """Like torch.optim.Adagrad on sparse gradients."""

    kind = "adagrad"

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

    def _get_state_widths(self, dimension: int) -> dict[str, int]:
        return {"sum": dimension}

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

    def _get_state_widths(self, dimension: int) -> dict[str, int]:
        return {"sum": 1}


class SparseAdam(_StatefulOptimizer):
    """Like torch.optim.SparseAdam. Its bias correction also counts the other trainers' steps on each row.

    A state without step counts needs `single_trainer`: no other trainer updates the table.
    """

    kind = "adam"
    _state_type = AdamState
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
        self._is_single_trainer = convert_flag("single_trainer", single_trainer)
        super().__init__(model, {"lr": lr, "betas": betas, "eps": eps}, **options)

    def __getstate__(self) -> dict[str, Any]:
        return dict(super().__getstate__(), _is_single_trainer=self._is_single_trainer)

    def _get_state_widths(self, dimension: int) -> dict[str, int]:
        return {"exp_avg": dimension, "exp_avg_sq": dimension, ROW_STEP: 1}

    def _prepare_step(self, group: Group, weight: TableWeight, ids: NDArray[np.int64]) -> None:
        super()._prepare_step(group, weight, ids)
        needs_counts = weight.grad is not None and (group["maximize"] or not self._is_single_trainer)
        if needs_counts and self._open_state(weight).dim == 2 * weight.shape[1]:
            del self._state_tables[weight]  # It may have been replaced, or be replaced after this error.
            if weight.table.open_optimizer_state(self.kind).dim == 2 * weight.shape[1]:
                raise UnsupportedOperationError(
                    f"the adam state of table {weight.table.name!r} has no step counts: it is from before "
                    "0.5.0, or its moments take 64 KiB per row. It needs single_trainer=True and "
                    "maximize=False. docs/training.md shows how to convert an old state."
                )

    def _validate_group(self, group: Group) -> None:
        super()._validate_group(group)
        if len(group["betas"]) != 2 or not all(0 <= beta < 1 for beta in group["betas"]):
            raise InvalidArgumentError(f"betas is {group['betas']}; expected two values in [0, 1)")

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        beta1, beta2 = map(float, group["betas"])
        options = {"epsilon": group["eps"], "beta1": beta1, "beta2": beta2, "step_number": step_number}
        return super()._get_step_options(group, step_number) | options
