"""A torch optimizer of model.parameters(). The weights of tables leave its parameter groups.

Thus neither it nor a GradScaler that works for it ever sees their gradients. Only its zero_grad covers them.
"""

import copy
import functools
import weakref
from collections import OrderedDict
from collections.abc import Callable
from multiprocessing.reduction import ForkingPickler
from typing import Any

import torch

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._deferred_zero_grad import DeferredZeroGrad
from batchstore.torch._version import disable_compilation
from batchstore.torch._weight import TableWeight


def _list_parameters(optimizer: torch.optim.Optimizer) -> list[torch.Tensor]:
    return [parameter for group in optimizer.param_groups for parameter in group["params"]]


def _sum_versions(parameters: list[torch.Tensor]) -> int:
    return sum(parameter._version for parameter in parameters if not parameter.is_inference())


class _RemovedWeights:
    """The weights that one optimizer was given. It is that optimizer's zero_grad, and provides its hooks."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self.weights: list[TableWeight] = []
        self.indices: dict[int, list[int]] = {}  # Per index of a group, those that its weights had.
        self._optimizer: Any = optimizer
        self._has_lost_weights = False  # It belongs to a copy that deepcopy or torch.save made.
        # Of the dense parameters at the last zero_grad, or None once the optimizer's own step has run.
        self.version_sum: int | None = 0
        self._watched_parameters: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
        self.__wrapped__, optimizer.zero_grad = optimizer.zero_grad, self  # inspect.signature follows it.
        optimizer.__getstate__ = self._get_optimizer_state
        for name in ("step_pre", "step_post", "load_state_dict_pre"):  # It has none while it is unpickled.
            vars(optimizer).setdefault(f"_optimizer_{name}_hooks", OrderedDict())
        optimizer.register_step_pre_hook(self._check_weights)
        optimizer.register_step_post_hook(self._check_weights)  # A closure computes gradients in the step.
        optimizer.register_step_post_hook(self._record_step)
        optimizer.register_load_state_dict_pre_hook(self._remove_entries)

    def _get_optimizer_state(self) -> dict[str, Any]:
        optimizer_type: Any = type(self._optimizer)
        return {**optimizer_type.__getstate__(self._optimizer), "zero_grad": self}

    def _get_state_without_weights(self) -> tuple[Any, ...]:
        return [], self.indices, self._has_lost_weights or any(each.requires_grad for each in self.weights)

    def __reduce__(self) -> tuple[Any, ...]:
        if any(weight.save_rows is not False for weight in self.weights):
            return _RemovedWeights, (self._optimizer,), self._get_state_without_weights()
        return self.reduce_to_handles()

    def reduce_to_handles(self) -> tuple[Any, ...]:
        return _RemovedWeights, (self._optimizer,), (self.weights, self.indices, self._has_lost_weights)

    def __deepcopy__(self, memo: dict[int, Any]) -> "_RemovedWeights":
        duplicate = _RemovedWeights(copy.deepcopy(self._optimizer, memo))
        duplicate.__setstate__(copy.deepcopy(self._get_state_without_weights()))
        return duplicate

    def __setstate__(self, state: tuple[Any, ...]) -> None:
        self.weights, self.indices, self._has_lost_weights = state
        for weight in self.weights:
            weight.deferred_zero_grad = weight.deferred_zero_grad or DeferredZeroGrad()

    def _list_deferrals(self) -> list[tuple[TableWeight, DeferredZeroGrad]]:
        return [(each, each.deferred_zero_grad) for each in self.weights if each.deferred_zero_grad]

    @disable_compilation
    def __call__(self, *arguments: Any, **options: Any) -> None:
        if self.version_sum is not None:  # A wrapper may step through another optimizer.
            old_sum, self.version_sum = self.version_sum, _sum_versions(_list_parameters(self._optimizer))
            for _, deferral in self._list_deferrals():
                deferral.has_dense_step |= self.version_sum != old_sum
        for weight, deferral in self._list_deferrals():
            deferral.request_zero_grad(bool(arguments[0] if arguments else options.get("set_to_none", True)))
            if not deferral.is_step_expected or weight.grad is None:
                deferral.end_step(weight)
        if any(deferral.is_requested for _, deferral in self._list_deferrals()):
            self._watch_backward_passes()
        self.__wrapped__(*arguments, **options)

    def _watch_backward_passes(self) -> None:
        """The next pass may reach only other parameters of this optimizer, or of the weights' own ones."""
        reference = weakref.ref(self)

        @disable_compilation
        def clear_gradients(_: torch.Tensor) -> None:
            for weight, deferral in removed._list_deferrals() if (removed := reference()) else ():
                if deferral.is_requested:
                    deferral.end_step(weight)

        optimizers = {self._optimizer, *(each for weight in self.weights for each in weight.optimizers)}
        for parameters in (self.weights, *map(_list_parameters, optimizers)):
            for parameter in parameters:
                if parameter.requires_grad and id(parameter) not in self._watched_parameters:
                    self._watched_parameters[id(parameter)] = parameter
                    weakref.finalize(
                        self, parameter.register_post_accumulate_grad_hook(clear_gradients).remove
                    )

    @disable_compilation
    def _record_step(self, *_: object) -> None:
        self.version_sum = None
        for _weight, deferral in self._list_deferrals():
            deferral.has_dense_step = True

    @disable_compilation
    def _check_weights(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
        if self._has_lost_weights:
            raise UnsupportedOperationError(
                "a copy of an optimizer that was given tables would skip the weights of their copies; "
                "create a new optimizer of the copied model"
            )
        for weight in self.weights:
            if not weight.optimizers and weight.has_gradient_rows():
                raise UnsupportedOperationError(
                    f"{type(optimizer).__name__} cannot update table {weight.table.name!r}; "
                    "give the model to an optimizer of batchstore.torch as well"
                )

    def _remove_entries(self, optimizer: torch.optim.Optimizer, state_dict: dict[str, Any]) -> None:
        """Accepts the state dict of an optimizer that held the weights, such as one of a local model."""
        groups, states = [dict(group) for group in state_dict["param_groups"]], dict(state_dict["state"])
        for group_index, (group, own_group) in enumerate(zip(groups, optimizer.param_groups, strict=False)):
            indices = self.indices.get(group_index, [])
            if len(group["params"]) == len(own_group["params"]) + len(indices):
                for index in indices:
                    states.pop(group["params"][index], None)
                _remove_parameters(group, indices)
        state_dict.update(param_groups=groups, state=states)


def _remove_parameters(group: dict[str, Any], indices: list[int]) -> None:
    for key in group.keys() & {"params", "param_names"}:
        group[key] = [value for index, value in enumerate(group[key]) if index not in indices]


def _remove_weights(optimizer: torch.optim.Optimizer) -> None:
    """Removes the weights of tables from the optimizer's last group, unless it trains tables."""
    group = optimizer.param_groups[-1]
    indices = [
        index
        for index, parameter in enumerate(group["params"])
        if isinstance(parameter, TableWeight) and optimizer not in parameter.optimizers
    ]
    if not indices:
        return
    is_known = isinstance(optimizer.zero_grad, _RemovedWeights)
    removed = optimizer.zero_grad if is_known else _RemovedWeights(optimizer)
    removed.indices[len(optimizer.param_groups) - 1] = indices
    for index in indices:
        removed.weights.append(weight := group["params"][index])
        weight.deferred_zero_grad = weight.deferred_zero_grad or DeferredZeroGrad()
    _remove_parameters(group, indices)
    if removed.version_sum is not None:
        removed.version_sum += _sum_versions(group["params"])


def extend_torch_optimizers() -> None:
    """torch has no hook for the parameters that an optimizer is given, so this wraps add_param_group."""
    add_group: Callable[..., None] = torch.optim.Optimizer.add_param_group

    @functools.wraps(add_group)
    def add_param_group(self: torch.optim.Optimizer, param_group: dict[str, Any]) -> None:
        add_group(self, param_group)
        _remove_weights(self)

    torch.optim.Optimizer.add_param_group = add_param_group
    ForkingPickler.register(_RemovedWeights, _RemovedWeights.reduce_to_handles)
