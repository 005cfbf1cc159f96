"""What the optimizers of tables share. A step sends gradients, and each row's primary applies them."""

import contextlib
from collections.abc import Callable
from typing import Any, ClassVar

import torch

from batchstore._arguments import convert_nonnegative
from batchstore.errors import InvalidArgumentError, NonFiniteError, UnsupportedOperationError
from batchstore.optimizer import OptimizerStep
from batchstore.table import Table
from batchstore.table_requests import Gradient
from batchstore.torch._distributed import synchronize_writes
from batchstore.torch._lookup import mark_written_rows
from batchstore.torch._version import HAS_EXTENSION_API, disable_compilation
from batchstore.torch._weight import TableWeight

Group = dict[str, Any]


def _expand_module(parameters: Any) -> Any:
    if not isinstance(parameters, torch.nn.Module):
        return parameters
    weights = [parameter for parameter in parameters.parameters() if isinstance(parameter, TableWeight)]
    if not any(weight.requires_grad for weight in weights):
        raise InvalidArgumentError("model contains no batchstore.torch module with freeze=False")
    return weights


def list_weights(optimizer: torch.optim.Optimizer) -> list[tuple[Group, TableWeight]]:
    return [
        (group, parameter)
        for group in optimizer.param_groups
        for parameter in group["params"]
        if isinstance(parameter, TableWeight)
    ]


def _get_gradient(weight: TableWeight) -> torch.Tensor | None:
    gradient, state = weight.grad, weight.gradient_state
    if gradient is None:
        return state.skipped_gradient
    if not gradient.is_sparse:
        raise UnsupportedOperationError(
            f"the gradient of table {weight.table.name!r} is dense; expected sparse"
        )
    if state.is_applied and gradient._nnz() != 0:
        raise UnsupportedOperationError(
            f"an earlier step has used the gradient of table {weight.table.name!r}; "
            "call zero_grad between steps"
        )
    if weight.parallel_models and state.process_group is None and gradient._nnz() != 0:
        raise UnsupportedOperationError(
            f"DistributedDataParallel has not averaged the gradient of table {weight.table.name!r}; "
            "run the last backward pass before a step through it, outside no_sync"
        )
    return gradient


class TableOptimizer(torch.optim.Optimizer):
    """`model` is a module, whose tables are trained, or weights of tables, or parameter groups of either.

    With `asynchronous`, step() returns once its writes are queued. Later lookups of the same client see
    them, and a later step() or flush() raises their error.
    With `stochastic_rounding`, 16-bit rows keep small updates.
    """

    kind: ClassVar[str]

    def __init__(
        self,
        model: Any,
        defaults: Group,
        *,
        maximize: bool = False,
        stochastic_rounding: bool = False,
        asynchronous: bool = False,
    ) -> None:
        options = {
            "maximize": maximize,
            "stochastic_rounding": stochastic_rounding,
            "asynchronous": asynchronous,
        }
        super().__init__(_expand_module(model), defaults | options)

    def __setstate__(self, state: dict[str, Any]) -> None:
        """Also runs in load_state_dict, whose groups lack some options if a torch optimizer saved them."""
        super().__setstate__(state)
        for group, weight in list_weights(self):
            group.update(self.defaults | group)
            weight.optimizers.add(self)

    def add_param_group(self, param_group: Group) -> None:
        parameters = _expand_module(param_group["params"])
        parameters = [parameters] if isinstance(parameters, torch.Tensor) else list(parameters)
        for entry in parameters:
            parameter = entry[1] if isinstance(entry, tuple) else entry  # From named_parameters().
            if (
                isinstance(parameter, torch.Tensor)
                and not isinstance(parameter, TableWeight)
                and parameter.numel()
            ):
                raise InvalidArgumentError(
                    f"{type(self).__name__} trains only tables, but got a parameter of shape "
                    f"{tuple(parameter.shape)}. Pass the model, and train the rest with a torch optimizer."
                )
        self._validate_group(self.defaults | param_group)
        super().add_param_group(param_group | {"params": parameters})
        for _, weight in list_weights(self):
            weight.optimizers.add(self)

    @disable_compilation
    def zero_grad(self, set_to_none: bool = True) -> None:
        super().zero_grad(set_to_none)
        for _, weight in list_weights(self):
            weight.gradient_state.skipped_gradient = None

    def flush(self) -> None:
        """Waits for the asynchronous steps, and raises their error unless an earlier call has."""
        for client in {weight.table.client for _, weight in list_weights(self)}:
            client.flush()

    @disable_compilation
    def step(self, closure: Callable[[], Any] | None = None) -> Any:
        """Updates each row that has a gradient, exactly once. Writes nothing if one is not finite."""
        with torch.enable_grad():
            loss = None if closure is None else closure()
        for group in self.param_groups:
            self._validate_group(group)
        with torch.no_grad(), torch._C.DisableTorchFunction():
            self._write_gradients(
                [
                    (group, weight, gradient)
                    for group, weight in list_weights(self)
                    if (gradient := _get_gradient(weight)) is not None
                ]
            )
        return loss

    def _validate_group(self, group: Group) -> None:
        convert_nonnegative(
            "lr", float(group["lr"]) if isinstance(group["lr"], torch.Tensor) else group["lr"]
        )
        for option in ("momentum", "weight_decay"):  # They would change rows that have no gradient.
            if group.get(option):
                raise InvalidArgumentError(f"{option} is {group[option]}; tables support only 0")

    def _get_step_options(self, group: Group, step_number: int) -> Group:
        """Returns the fields of OptimizerStep that depend on the optimizer."""
        return {"learning_rate": float(group["lr"])}

    def _open_state(self, weight: TableWeight) -> Table | None:
        return None

    def _make_write(
        self, group: Group, weight: TableWeight, ids: torch.Tensor, values: torch.Tensor
    ) -> Gradient:
        options = self._get_step_options(group, int(self.state[weight].get("step", 0)) + 1)
        if group["maximize"]:
            options["learning_rate"] *= -1
        step = OptimizerStep(self.kind, stochastic_rounding=group["stochastic_rounding"], **options)
        if (
            process_group := weight.gradient_state.process_group
        ) is not None:  # Each rank has the same gradient.
            share = slice(process_group.rank(), None, process_group.size())
            ids, values = ids[share], values[share]
        return Gradient(weight.table, ids, values, step, self._open_state(weight))

    def _write_gradients(self, gradients: list[tuple[Group, TableWeight, torch.Tensor]]) -> None:
        process_groups = {weight.gradient_state.process_group: weight.device for _, weight, _ in gradients}
        process_groups.pop(None, None)
        calls: dict[tuple[Any, bool], list[Gradient]] = {}
        stack = contextlib.ExitStack()
        for (group, weight, _), (ids, values) in zip(
            gradients, _copy_to_host([entry[2] for entry in gradients]), strict=True
        ):
            # The sum in float64 is finite exactly if all elements of a narrower type are.
            if not values.sum(dtype=torch.float64).isfinite():
                raise NonFiniteError(
                    f"the gradient of table {weight.table.name!r} is not finite; nothing was written"
                )
            stack.callback(mark_written_rows, weight, ids)
            is_queued = group["asynchronous"] and not process_groups
            calls.setdefault((weight.table.client, is_queued), []).append(
                self._make_write(group, weight, ids, values)
            )
        for (
            _,
            weight,
            _,
        ) in gradients:  # First, so that repeating a failed step never applies a gradient twice.
            weight.gradient_state.is_applied, weight.gradient_state.skipped_gradient = True, None
            self.state[weight]["step"] = int(self.state[weight].get("step", 0)) + 1
        with stack:
            for process_group, device in process_groups.items():
                stack.enter_context(synchronize_writes(process_group, device))
            for (client, is_queued), writes in calls.items():
                (client.enqueue_writes if is_queued else client.write_many)(writes)


def _copy_to_host(gradients: list[torch.Tensor]) -> list[list[torch.Tensor]]:
    """Returns the ids and values of each gradient. Copies from a GPU are pinned, and share one wait."""
    copies = [
        [
            part.to("cpu", non_blocking=gradient.is_cuda)
            for part in (gradient._indices()[0], gradient._values())
        ]
        for gradient in gradients
    ]
    for device in {gradient.device for gradient in gradients if gradient.is_cuda}:
        torch.cuda.current_stream(device).synchronize()
    return copies


def _hide_gradients(optimizer: torch.optim.Optimizer) -> None:
    for _group, weight in list_weights(optimizer):
        if (gradient := weight.grad) is None:
            continue
        if not weight.optimizers:
            raise UnsupportedOperationError(
                f"{type(optimizer).__name__} cannot update table {weight.table.name!r}; "
                "give the model to an optimizer of batchstore.torch as well"
            )
        weight.gradient_state.skipped_gradient = gradient
        torch.Tensor.grad.__set__(weight, None)


@disable_compilation
def _prepare_dense_step(optimizer: torch.optim.Optimizer, args: tuple[Any, ...], kwargs: Group) -> Any:
    """Lets a torch optimizer of model.parameters() skip the tables that have their own optimizer."""
    if isinstance(optimizer, TableOptimizer):
        return None
    closure = args[1] if len(args) == 2 else kwargs.get("closure")
    if closure is None:
        return _hide_gradients(optimizer)

    def run_closure() -> Any:
        loss = closure()
        _hide_gradients(optimizer)
        return loss

    return args[:1], kwargs | {"closure": run_closure}


@disable_compilation
def _restore_gradients(optimizer: torch.optim.Optimizer, *_: object) -> None:
    for _group, weight in list_weights(optimizer):
        state = weight.gradient_state
        if state.skipped_gradient is not None:
            weight.grad = state.skipped_gradient
        if state.is_applied:
            state.skipped_gradient = None


def _limit_to_tables(hook: Callable[..., Any]) -> Callable[..., Any]:
    """Spares the optimizers that hold no table a graph break."""

    def run_hook(optimizer: torch.optim.Optimizer, *arguments: Any) -> Any:
        return hook(optimizer, *arguments) if list_weights(optimizer) else None

    return run_hook


if HAS_EXTENSION_API:
    from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

    register_optimizer_step_pre_hook(_limit_to_tables(_prepare_dense_step))
    register_optimizer_step_post_hook(_limit_to_tables(_restore_gradients))
