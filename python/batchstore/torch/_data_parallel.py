"""Makes DistributedDataParallel average the gradients of tables outside its reducer."""

import contextlib
import functools
import inspect
import weakref
from collections.abc import Iterator
from typing import Any

import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel
from torch.nn.parallel.distributed import _find_tensors

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._distributed import UNTIL_STEP, average_gradients, get_parallel_model
from batchstore.torch._load_group import join_loads
from batchstore.torch._version import call_after_backward, count_ranks, disable_compilation, get_backward_id
from batchstore.torch._weight import TableWeight

_IGNORED_NAMES = "_ddp_params_and_buffers_to_ignore"  # The attribute by which a module declares them.
_PLACEHOLDER_NAME = "reducer_placeholder"


def _find_leaf_ids(output: Any) -> set[int] | None:
    """Returns the id of each parameter in the autograd graph of `output`, or None if it hides some."""
    nodes, visited = [tensor.grad_fn for tensor in _find_tensors(output)], set()
    while nodes:
        if (node := nodes.pop()) is not None and node not in visited:
            visited.add(node)
            nodes.extend(next_node for next_node, _ in node.next_functions)
    if any("CheckpointFunction" in node.name() for node in visited):
        return None
    return {id(node.variable) for node in visited if hasattr(node, "variable")}


def _claim_weights(model: DistributedDataParallel, will_average: bool = True) -> None:
    """Of several wrappers of a weight, the one with the last differentiable forward pass averages it.

    A pass within no_sync leaves the weight to a wrapper that is about to average it.
    """
    for weight in model.averaged_weights:
        if not isinstance(weight, TableWeight):  # A deep copy of the model has local weights.
            continue
        if will_average or not getattr(get_parallel_model(weight), "pending_parameter_ids", None):
            weight.parallel_model = weakref.ref(model)


def _expect_gradients(model: DistributedDataParallel, output: Any) -> None:
    """Like the reducer, backward passes average until each parameter in use has received a gradient."""
    ids = {id(each) for each in model.averaged_parameters if each.requires_grad}
    if model.find_unused_parameters or model.static_graph:
        leaf_ids = None if output is None else _find_leaf_ids(output)
        ids = {UNTIL_STEP} if leaf_ids is None else ids & leaf_ids
    model.pending_parameter_ids, model.has_averaged_pass = ids, False
    # torch and Lightning assign True whenever they prepare the reducer. Storing 1 shows the next assignment.
    model.require_forward_param_sync = int(model.require_forward_param_sync)


def _refuse_backward_pass(_: torch.Tensor) -> None:
    raise UnsupportedOperationError(
        "a copy of a DistributedDataParallel does not average the gradients of its copied tables; "
        "copy only the module, and wrap it again"
    )


@disable_compilation
def _record_forward_pass(model: DistributedDataParallel, _: object, output: Any) -> None:
    if torch.is_grad_enabled():
        # The reducer of a copied wrapper still ignores the weights, which are now local.
        if model.process_group.size() > 1 and any(
            each.requires_grad and not isinstance(each, TableWeight) for each in model.averaged_weights
        ):
            for tensor in _find_tensors(output):
                if tensor.grad_fn is not None:
                    tensor.register_hook(_refuse_backward_pass)
        _claim_weights(model, model.require_backward_grad_sync)
        if model.require_backward_grad_sync:  # False within no_sync.
            _expect_gradients(model, output)


class _AveragingHook:
    """Follows each accumulated gradient of a DistributedDataParallel, and averages when the pass ends."""

    def __init__(self, model: DistributedDataParallel, weights: list[TableWeight]) -> None:
        self._model, self._weights = weakref.ref(model), weights
        self._backward_id: int | None = None

    @disable_compilation
    def __call__(self, parameter: torch.Tensor) -> None:
        if (model := self._model()) is None:
            return
        if model.require_forward_param_sync is True and model._lazy_init_ran:  # No forward hook has seen it.
            _claim_weights(model)
            _expect_gradients(model, None)
        if model.pending_parameter_ids is None:
            return
        model.has_averaged_pass = True
        model.pending_parameter_ids.discard(id(parameter))
        model.pending_parameter_ids = model.pending_parameter_ids or None
        if (backward_id := get_backward_id()) != self._backward_id:
            self._backward_id = backward_id
            call_after_backward(self._average_gradients)

    def _average_gradients(self) -> None:
        model = self._model()
        weights = [each for each in self._weights if each.requires_grad and get_parallel_model(each) is model]
        if model is None or not weights:
            return
        if model._join_config.enable:
            raise UnsupportedOperationError("join() for uneven inputs does not support trainable tables")
        average_gradients(weights, model.process_group)


def _find_weights(module: torch.nn.Module) -> dict[str, TableWeight]:
    if not any(isinstance(parameter, TableWeight) for parameter in module.parameters()):
        return {}  # It may override named_parameters without remove_duplicate.
    parameters = module.named_parameters(remove_duplicate=False)
    return {name: parameter for name, parameter in parameters if isinstance(parameter, TableWeight)}


def _list_reduced_parameters(module: torch.nn.Module, ignored_names: set[str]) -> list[torch.Tensor]:
    return [
        parameter
        for name, parameter in module.named_parameters()
        if name not in ignored_names and parameter.requires_grad and not isinstance(parameter, TableWeight)
    ]


@contextlib.contextmanager
def _provide_reducer_parameter(module: torch.nn.Module, ignored_names: set[str]) -> Iterator[None]:
    """Adds an empty parameter if the reducer, which needs at least one, would have none."""
    submodules = vars(module)["_modules"]
    if not _list_reduced_parameters(module, ignored_names):
        device = next(iter(_find_weights(module).values() or module.parameters())).device
        submodules[_PLACEHOLDER_NAME] = torch.nn.ParameterList([torch.empty(0, device=device)])
    try:
        yield
    finally:
        submodules.pop(_PLACEHOLDER_NAME, None)


@contextlib.contextmanager
def _hide_weights(module: torch.nn.Module, ignored_names: set[str]) -> Iterator[None]:
    # The reducer derives other names, if the root module holds a weight or overrides named_parameters.
    reducer_names = {
        f"{module_name}.{name}"
        for module_name, submodule in module.named_modules(remove_duplicate=False)
        for name, parameter in submodule.named_parameters(recurse=False)
        if isinstance(parameter, TableWeight)
    }
    attributes = vars(module)
    old_attributes = {name: attributes[name] for name in attributes.keys() & {_IGNORED_NAMES}}
    attributes[_IGNORED_NAMES] = ignored_names | reducer_names | _find_weights(module).keys()
    try:
        yield
    finally:
        del attributes[_IGNORED_NAMES]
        attributes.update(old_attributes)


def _register_hooks(
    model: DistributedDataParallel, dense_parameters: list[Any], weights: list[TableWeight]
) -> None:
    model.averaged_parameters = [*dense_parameters, *weights]
    model.averaged_weights, model.pending_parameter_ids = weights, None
    _claim_weights(model)
    model.register_forward_hook(_record_forward_pass)
    hook = _AveragingHook(model, weights)
    handles = [parameter.register_post_accumulate_grad_hook(hook) for parameter in dense_parameters]
    for weight in weights:
        with weight.require_gradient():
            handles.append(weight.register_post_accumulate_grad_hook(hook))
    weakref.finalize(model, lambda: [handle.remove() for handle in handles])


def _wrap_constructor() -> None:
    construct_model = DistributedDataParallel.__init__

    @functools.wraps(construct_model)
    def construct_with_tables(self: Any, module: torch.nn.Module, *arguments: Any, **options: Any) -> None:
        if not (weights := _find_weights(module)):
            construct_model(self, module, *arguments, **options)
            return
        values = inspect.signature(construct_model).bind(self, module, *arguments, **options).arguments
        if count_ranks() > 1 and values.get("init_sync", True) and values.get("device_mesh") is None:
            join_loads(values.get("process_group"))
        ignored_names = set(getattr(module, _IGNORED_NAMES, ()))
        dense_parameters = _list_reduced_parameters(module, ignored_names)
        with _hide_weights(module, ignored_names), _provide_reducer_parameter(module, ignored_names):
            construct_model(self, module, *arguments, **options)
        averaged_weights = list(dict.fromkeys(weights[name] for name in weights if name not in ignored_names))
        _register_hooks(self, dense_parameters, averaged_weights)

    DistributedDataParallel.__init__ = construct_with_tables


def _wrap_unpickling() -> None:
    """A copy builds its own reducer."""
    set_state = DistributedDataParallel.__setstate__

    @functools.wraps(set_state)
    def set_state_with_tables(self: Any, state: dict[str, Any]) -> None:
        with contextlib.ExitStack() as stack:
            if "averaged_weights" in state:
                module, ignored_names = state["_modules"]["module"], state["parameters_to_ignore"]
                stack.enter_context(_provide_reducer_parameter(module, ignored_names))
            set_state(self, state)

    DistributedDataParallel.__setstate__ = set_state_with_tables


def _wrap_state_broadcast() -> None:
    """Lightning broadcasts all parameters before it evaluates, for which it would copy each table."""
    broadcast_state = distributed.utils._sync_module_states

    @functools.wraps(broadcast_state)
    def broadcast_dense_state(
        module: torch.nn.Module,
        process_group: Any,
        broadcast_bucket_size: int,
        src: int,
        params_and_buffers_to_ignore: Any,
        *arguments: Any,
        **options: Any,
    ) -> None:
        if weights := _find_weights(module):
            params_and_buffers_to_ignore = {*params_and_buffers_to_ignore, *weights}
            if src == 0:
                join_loads(process_group)
        broadcast_state(
            module,
            process_group,
            broadcast_bucket_size,
            src,
            params_and_buffers_to_ignore,
            *arguments,
            **options,
        )

    distributed.utils._sync_module_states = broadcast_dense_state


def extend_data_parallel() -> None:
    """torch has no hook for the parameters that it replicates. The wrappers ignore models without tables."""
    if distributed.is_available():
        _wrap_constructor()
        _wrap_unpickling()
        _wrap_state_broadcast()
