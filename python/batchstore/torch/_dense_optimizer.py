"""A torch optimizer of model.parameters(). The weights of tables leave its parameter groups.

Thus neither it nor a GradScaler that works for it ever sees their gradients. Only its zero_grad covers them.
"""

from typing import TYPE_CHECKING, Any

import torch

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._version import disable_compilation, find_method_call

if TYPE_CHECKING:
    from batchstore.torch._weight import TableWeight


class DeferredZeroGrad:
    """A torch optimizer's zero_grad may precede the table's step, as in a loop over both optimizers.

    So it clears a gradient that no step has used only after that step, or before the next backward pass.
    """

    def __init__(self) -> None:
        self._is_step_expected = self._is_requested = False

    def request_zero_grad(self, weight: "TableWeight") -> None:
        self._is_requested = True
        if not self._is_step_expected:
            self.end_step(weight)

    def begin_backward(self, weight: "TableWeight") -> None:
        self.end_step(weight)
        self._is_step_expected = True

    def end_step(self, weight: "TableWeight") -> None:
        if self._is_requested:
            weight.grad = None
        self._is_step_expected = self._is_requested = False


class _RemovedWeights:
    """The weights that one optimizer was given. It is that optimizer's zero_grad, and provides its hooks."""

    def __init__(self, optimizer: torch.optim.Optimizer) -> None:
        self.weights: list[TableWeight] = []
        self.indices: dict[int, list[int]] = {}  # Per index of a group, those that its weights had.
        self.__wrapped__, optimizer.zero_grad = optimizer.zero_grad, self  # inspect.signature follows it.
        optimizer.register_step_pre_hook(self._check_weights)
        optimizer.register_step_post_hook(self._check_weights)  # A closure computes gradients in the step.
        optimizer.register_load_state_dict_pre_hook(self._remove_entries)

    @disable_compilation
    def __call__(self, *arguments: Any, **options: Any) -> None:
        self.__wrapped__(*arguments, **options)
        for weight in self.weights:
            if weight.deferred_zero_grad:
                weight.deferred_zero_grad.request_zero_grad(weight)

    @disable_compilation
    def _check_weights(self, optimizer: torch.optim.Optimizer, *_: object) -> None:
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


@disable_compilation
def leave_dense_optimizer(weight: "TableWeight") -> None:
    """If a torch optimizer is adding a parameter group with `weight`, removes all tables from that group."""
    call = find_method_call(torch.optim.Optimizer, "add_param_group")
    if call is None or (optimizer := call["self"]) in weight.optimizers:
        return
    group = call.get("param_group", {"params": []})
    indices = [
        index for index, parameter in enumerate(group["params"]) if isinstance(parameter, type(weight))
    ]
    if not indices:
        return
    is_known = isinstance(optimizer.zero_grad, _RemovedWeights)
    removed = optimizer.zero_grad if is_known else _RemovedWeights(optimizer)
    removed.indices[len(optimizer.param_groups)] = indices
    for index in indices:
        removed.weights.append(removed_weight := group["params"][index])
        removed_weight.deferred_zero_grad = removed_weight.deferred_zero_grad or DeferredZeroGrad()
    _remove_parameters(group, indices)
