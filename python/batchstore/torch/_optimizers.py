"""The optimizers of tables. TableOptimizer describes `model` and the keyword options."""

from functools import cached_property
from typing import Any, ClassVar

import torch

from batchstore._arguments import convert_nonnegative
from batchstore.errors import InvalidArgumentError, UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._checkpoint import check_entry, find_changed_rows, is_reference, make_entry
from batchstore.torch._table_optimizer import Group, TableOptimizer
from batchstore.torch._weight import TableWeight


class SparseSGD(TableOptimizer):
    """Like torch.optim.SGD without momentum."""

    kind = "sgd"

    def __init__(self, model: Any, lr: float = 1e-3, **options: bool) -> None:
        super().__init__(model, {"lr": lr}, **options)


class _StatefulOptimizer(TableOptimizer):
    """Its state per row is stored beside the table, and all trainers of that table share it."""

    state_names: ClassVar[tuple[str, ...]]  # torch's names of the equal parts of a state row.

    @cached_property
    def _state_tables(self) -> dict[TableWeight, Table]:
        return {}

    def _open_state(self, weight: TableWeight) -> Table:
        if weight not in self._state_tables:
            self._state_tables[weight] = weight.table.open_optimizer_state(self.kind)
        return self._state_tables[weight]

    def _validate_group(self, group: Group) -> None:
        super()._validate_group(group)
        for option in ("eps", "lr_decay", "initial_accumulator_value"):
            convert_nonnegative(option, group.get(option, 0))

    def _match_weights(self, state_dict: dict[str, Any]) -> list[tuple[TableWeight, int, float]]:
        """Returns each weight, its key in `state_dict`, and the initial value that torch's state includes."""
        groups = state_dict["param_groups"]
        if [len(group["params"]) for group in groups] != [
            len(group["params"]) for group in self.param_groups
        ]:
            raise InvalidArgumentError(
                "the parameter groups of state_dict do not match those of the optimizer"
            )
        return [
            (parameter, key, saved_group.get("initial_accumulator_value", 0))
            for group, saved_group in zip(self.param_groups, groups, strict=True)
            for parameter, key in zip(group["params"], saved_group["params"], strict=True)
            if isinstance(parameter, TableWeight)
        ]

    def state_dict(self) -> dict[str, Any]:
        """Includes the state of each row under torch's names, subject to the module's `save_rows`."""
        state_dict: dict[str, Any] = super().state_dict()
        for weight, key, initial_value in self._match_weights(state_dict):
            if weight.save_rows is False or not (weight.requires_grad or key in state_dict["state"]):
                continue
            entry, part_count = make_entry(weight, self._open_state(weight)), len(self.state_names)
            parts = (
                [entry] * part_count
                if is_reference(entry)
                else entry.add_(initial_value).chunk(part_count, 1)
            )
            saved_rows = {name: part.contiguous() for name, part in zip(self.state_names, parts, strict=True)}
            state_dict["state"][key] = {"step": 0} | state_dict["state"].get(key, {}) | saved_rows
        return state_dict

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        states, restored_rows = dict(state_dict["state"]), []
        for weight, key, initial_value in self._match_weights(state_dict):
            state = states.pop(key, {})
            states[key] = {"step": int(state.get("step", 0))}
            parts = [state[name] for name in self.state_names if name in state]
            has_rows = bool(parts) and not is_reference(parts[0])
            if not has_rows and (weight.save_rows is False or not weight.requires_grad):
                continue
            if not parts:
                raise UnsupportedOperationError(
                    f"state_dict has no {self.kind} state for table {weight.table.name!r}"
                )
            entry = torch.cat(parts, dim=1) - initial_value if has_rows else parts[0]
            check_entry(f"state {key}", entry, weight, self._open_state(weight))
            if has_rows:
                restored_rows.append((self._open_state(weight), entry))
        super().load_state_dict(state_dict | {"state": states})
        for table, entry in restored_rows:
            for ids, rows in find_changed_rows(table, entry, torch.float64):
                table.put(ids, rows)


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
        **options: bool,
    ) -> None:
        defaults = {"lr": lr, "lr_decay": lr_decay, "weight_decay": weight_decay, "eps": eps}
        super().__init__(
            model, defaults | {"initial_accumulator_value": initial_accumulator_value}, **options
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


class SparseAdam(_StatefulOptimizer):
    """Like torch.optim.SparseAdam. The bias correction counts the steps of this optimizer object."""

    kind = "adam"
    state_names = ("exp_avg", "exp_avg_sq")

    def __init__(
        self,
        model: Any,
        lr: float = 1e-3,
        betas: tuple[float, float] = (0.9, 0.999),
        eps: float = 1e-8,
        **options: bool,
    ) -> None:
        super().__init__(model, {"lr": lr, "betas": betas, "eps": eps}, **options)

    def _validate_group(self, group: Group) -> None:
        super()._validate_group(group)
        if len(group["betas"]) != 2 or not all(0 <= beta < 1 for beta in group["betas"]):
            raise InvalidArgumentError(f"betas is {group['betas']}; expected two values in [0, 1)")

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        beta1, beta2 = map(float, group["betas"])
        options = {"epsilon": group["eps"], "beta1": beta1, "beta2": beta2, "step_number": step_number}
        return super()._get_step_options(group, step_number) | options
