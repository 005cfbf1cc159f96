"""Synchronous training. The ranks of a process group agree on one gradient, and each writes a share of it."""

import contextlib
import inspect
import weakref
import zlib
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel
from torch.nn.parallel.distributed import _find_tensors

from batchstore.errors import OutcomeUnknownError, UnsupportedOperationError
from batchstore.torch._collectives import count_collectives
from batchstore.torch._gradient import make_sparse_rows
from batchstore.torch._version import (
    call_after_backward,
    count_ranks,
    disable_compilation,
    find_function_call,
    find_method_call,
    get_backward_id,
)
from batchstore.torch._weight import TableWeight

_NO_GRADIENT = -1
_UNTIL_STEP = -1  # A pending parameter id that only a step removes.
_REFUSED_STEP = -1  # Replaces a rank's checksum.
_AVERAGING_HOOK_MODULES = {
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}"
    for name in ("default_hooks", "powerSGD_hook", "quantization_hooks")
}

_prepared_models: weakref.WeakSet[DistributedDataParallel] = weakref.WeakSet()
# Gloo's thread would otherwise free its tensor, which aborts the process if the interpreter is exiting.
_last_work_by_group: weakref.WeakKeyDictionary[Any, Any] = weakref.WeakKeyDictionary()


def record_collective_count(weights: Sequence[TableWeight]) -> None:
    """Called by each lookup, for find_process_group."""
    count = count_collectives()
    for weight in weights:
        weight.collective_counts.record_lookup(count)


def _get_parallel_model(weight: TableWeight) -> Any:
    return weight.parallel_model() if weight.parallel_model and count_ranks() else None


def _is_averaging_hook(hook: Any, state: Any, model: DistributedDataParallel) -> bool:
    """Whether the communication hook computes the mean over all ranks of `model`."""
    if getattr(hook, "__module__", None) not in _AVERAGING_HOOK_MODULES or hasattr(hook, "__wrapped__"):
        return False
    if wrapped_hook := inspect.getclosurevars(hook).nonlocals.get("hook"):  # As in fp16_compress_wrapper.
        return _is_averaging_hook(wrapped_hook, state, model)
    group = getattr(state, "process_group", state) or distributed.group.WORLD
    list_ranks = distributed.get_process_group_ranks
    return bool(list_ranks(group) == list_ranks(model.process_group))


def find_process_group(weight: TableWeight) -> Any:
    """Returns the ranks that train `weight` together, or None if this trainer is independent.

    Ranks that exchanged nothing since the lookup are independent. After any other exchange than that of
    DistributedDataParallel, it is unknown whether each of them holds the whole gradient or a part.
    """
    if (model := _get_parallel_model(weight)) is not None:
        if (
            model.pending_parameter_ids == {_UNTIL_STEP}
            and model.has_averaged_pass
            and get_backward_id() is None
        ):
            model.pending_parameter_ids = None
        for hook, state in model._comm_hooks:
            if not _is_averaging_hook(hook, state, model):
                raise UnsupportedOperationError(
                    f"the communication hook {hook!r} does not see the gradient of table "
                    f"{weight.table.name!r}. Create its optimizer with process_group=model.process_group "
                    "to apply the mean gradient of the ranks."
                )
        return model.process_group
    if getattr(weight.grad, "has_added_tensor", False):
        weight.collective_counts.record_assignment()
    if weight.collective_counts.has_collective_since_gradient_began() and weight.has_gradient_rows():
        raise UnsupportedOperationError(
            f"the ranks communicated while they computed the gradient of table {weight.table.name!r}. "
            "Create its optimizer with process_group=torch.distributed.group.WORLD to apply their "
            "mean gradient once, or with process_group=False to apply the gradient of each rank."
        )
    return None


def _gather_tensors(tensor: torch.Tensor, group: Any) -> list[torch.Tensor]:
    tensors = [torch.empty_like(tensor) for _ in range(group.size())]
    distributed.all_gather(tensors, tensor, group)
    return tensors


def _gather_gradients(
    weights: list[TableWeight], group: Any
) -> list[list[tuple[torch.Tensor, torch.Tensor]]]:
    """Returns, per weight, the ids and values of each rank that has a gradient. Takes two collectives."""
    device = weights[0].device
    gradients = [weight.grad for weight in weights]
    parts = [
        part
        for gradient in gradients
        if gradient is not None
        for part in (gradient._indices(), gradient._values())
    ]
    payload = torch.cat(
        [
            torch.zeros(1, dtype=torch.uint8, device=device),
            *(part.flatten().view(torch.uint8) for part in parts if part.numel()),
        ]
    )
    identities = [weight.table.creation_id >> 1 for weight in weights]
    row_counts = [_NO_GRADIENT if gradient is None else gradient._nnz() for gradient in gradients]
    headers = torch.stack(
        _gather_tensors(torch.tensor([len(payload), *row_counts, *identities], device=device), group)
    ).tolist()
    if any(header[1 + len(weights) :] != identities for header in headers):
        raise UnsupportedOperationError("the ranks of a process group must train the same tables")
    padded_payload = torch.nn.functional.pad(
        payload, (0, max(header[0] for header in headers) - len(payload))
    )

    gathered: list[list[tuple[torch.Tensor, torch.Tensor]]] = [[] for _ in weights]
    for header, data in zip(headers, _gather_tensors(padded_payload, group), strict=True):
        offset = 1
        for weight, row_count, rank_gradients in zip(weights, header[1:], gathered, strict=False):
            if row_count == _NO_GRADIENT:
                continue
            ids = torch.empty(row_count, dtype=torch.int64, device=device)
            values = torch.empty(row_count * weight.shape[1], dtype=weight.dtype, device=device)
            for part in (ids.view(torch.uint8), values.view(torch.uint8)):
                offset += len(part.copy_(data[offset : offset + len(part)]))
            rank_gradients.append((ids, values.view(row_count, weight.shape[1])))
    return gathered


@torch.no_grad()
def _average_gradients(weights: list[TableWeight], group: Any) -> None:
    for weight, gradients in zip(weights, _gather_gradients(weights, group), strict=True):
        if gradients:
            ids, values = map(torch.cat, zip(*gradients, strict=True))
            weight.grad = make_sparse_rows(ids, values.div_(group.size()), weight.shape).coalesce()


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
        if will_average or not getattr(_get_parallel_model(weight), "pending_parameter_ids", None):
            weight.parallel_model = weakref.ref(model)


def _expect_gradients(model: DistributedDataParallel, output: Any) -> None:
    """Like the reducer, backward passes average until each parameter in use has received a gradient."""
    ids = {id(each) for each in model.averaged_parameters if each.requires_grad}
    if model.find_unused_parameters or model.static_graph:
        leaf_ids = None if output is None else _find_leaf_ids(output)
        ids = {_UNTIL_STEP} if leaf_ids is None else ids & leaf_ids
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
        weights = [
            each for each in self._weights if each.requires_grad and _get_parallel_model(each) is model
        ]
        if model is None or not weights:
            return
        if model._join_config.enable:
            raise UnsupportedOperationError("join() for uneven inputs does not support trainable tables")
        _average_gradients(weights, model.process_group)


class _Placeholder(torch.nn.Module):
    """An empty parameter outside the state dict, because the reducer of DistributedDataParallel needs one."""

    def __init__(self, device: torch.device) -> None:
        super().__init__()
        self.parameter = torch.nn.Parameter(torch.empty(0, device=device))

    def named_modules(self, *arguments: Any, **options: Any) -> Iterator[tuple[str, torch.nn.Module]]:
        """Hides the parameter from all other code, which may pair those of the model and of a copy."""
        if any(find_method_call(DistributedDataParallel, name) for name in ("__init__", "__setstate__")):
            yield from super().named_modules(*arguments, **options)

    def _save_to_state_dict(self, *arguments: object) -> None:
        pass

    def _load_from_state_dict(self, *arguments: object) -> None:
        pass


def join_data_parallel() -> None:
    """If a DistributedDataParallel is listing its parameters, takes over the tables among them."""
    call = find_method_call(DistributedDataParallel, "__init__") if count_ranks() else None
    if (
        call is None
        or (model := call["self"]) in _prepared_models
        or "parameters_to_ignore" not in vars(model)
    ):
        return
    _prepared_models.add(model)
    module, ignored_names = call["module"], model.parameters_to_ignore
    parameters = module.named_parameters(remove_duplicate=False)
    weights = {name: parameter for name, parameter in parameters if isinstance(parameter, TableWeight)}
    if not weights:
        return
    averaged_weights = list(dict.fromkeys(weights[name] for name in weights if name not in ignored_names))
    # Its reducer derives other names, if the root module holds a weight or overrides named_parameters.
    reducer_names = [
        f"{module_name}.{name}"
        for module_name, submodule in module.named_modules(remove_duplicate=False)
        for name, parameter in submodule.named_parameters(recurse=False)
        if isinstance(parameter, TableWeight)
    ]
    ignored_names.update(weights, reducer_names)
    dense_parameters = [
        parameter
        for name, parameter in module.named_parameters()
        if name not in ignored_names and parameter.requires_grad and parameter.numel()
    ]
    model.averaged_parameters = [*dense_parameters, *averaged_weights]
    model.averaged_weights, model.pending_parameter_ids = averaged_weights, None
    _claim_weights(model)
    model.register_forward_hook(_record_forward_pass)
    hook = _AveragingHook(model, averaged_weights)
    handles = [parameter.register_post_accumulate_grad_hook(hook) for parameter in dense_parameters]
    for weight in averaged_weights:
        weight.join_group(model.process_group)
        with weight.require_gradient():
            handles.append(weight.register_post_accumulate_grad_hook(hook))
    weakref.finalize(model, lambda: [handle.remove() for handle in handles])
    if not dense_parameters:
        name, weight = next(iter(weights.items()))
        module.get_submodule(name.rpartition(".")[0]).reducer_placeholder = _Placeholder(weight.device)


def skip_state_broadcast(weight: TableWeight, weight_name: str) -> None:
    """Lightning broadcasts the parameters before it evaluates. The ranks share a table's rows already."""
    call = find_function_call("torch.distributed.utils", "_sync_module_states") if count_ranks() else None
    if call is None or not isinstance(ignored_names := call.get("params_and_buffers_to_ignore"), set):
        return
    is_first_name = weight_name not in ignored_names and weight.broadcast_names is not ignored_names
    ignored_names.add(weight_name)
    if is_first_name and call.get("src") == 0 and not find_method_call(DistributedDataParallel, "__init__"):
        weight.broadcast_names = ignored_names
        weight.reset_replica(call["process_group"])
        # Waits for a load on rank 0. A model without dense parameters has no other collective here.
        _has_any_failed(call["process_group"], weight.device, False)


def _has_any_failed(group: Any, device: torch.device, has_failed: bool) -> bool:
    failure_count = torch.tensor([int(has_failed)], device=device)
    distributed.all_reduce(failure_count, group=group)
    return bool(failure_count)


def _hash_gradients(weights: list[TableWeight]) -> int:
    checksum = 0
    for weight in weights:
        gradient: Any = weight.grad
        checksum = zlib.crc32(b"%d %d" % (weight.table.creation_id, gradient is None), checksum)
        for part in (gradient._indices(), gradient._values()) if weight.has_gradient_rows() else ():
            checksum = zlib.crc32(part.flatten().to("cpu", copy=True).view(torch.uint8).numpy(), checksum)
    return checksum


def _is_within_rounding(gradient: torch.Tensor | None, mean: torch.Tensor | None) -> bool:
    if gradient is None or mean is None:
        return gradient is mean
    error = (gradient - mean).coalesce()._values().norm()
    return not error > torch.finfo(mean.dtype).eps ** 0.5 * mean._values().norm()


def announce_refused_step(group: Any, device: torch.device) -> None:
    """Makes agree_on_gradients raise on the other ranks."""
    _gather_tensors(torch.tensor([_REFUSED_STEP] * 2, device=device), group)


def agree_on_gradients(weights: list[TableWeight], group: Any, options: str) -> None:
    """Gives all ranks the mean gradients. No rank returns before all have stopped reading.

    Each rank applies its share of the rows with its own `options`, which must therefore be equal.
    """
    device = weights[0].device
    checksums = torch.tensor([_hash_gradients(weights), zlib.crc32(options.encode())], device=device)
    distinct_checksums, option_checksums = map(set, torch.stack(_gather_tensors(checksums, group)).T.tolist())
    if _REFUSED_STEP in distinct_checksums:
        raise UnsupportedOperationError("another rank refused the optimizer step; nothing was written")
    if len(option_checksums) > 1:
        raise UnsupportedOperationError(
            f"the ranks' optimizers differ, so nothing was written; this rank has {options}. "
            "Give all ranks the same options and learning rate, and load an optimizer's state dict on all."
        )
    if len(distinct_checksums) == 1:
        return
    own_gradients = [weight.grad for weight in weights]
    _average_gradients(weights, group)
    # The replicas of a local weight would diverge. An optimizer that runs in the backward pass is just early.
    has_diverged = get_backward_id() is None and any(
        _get_parallel_model(weight) is not None and not _is_within_rounding(gradient, weight.grad)
        for weight, gradient in zip(weights, own_gradients, strict=True)
    )
    if _has_any_failed(group, device, has_diverged):
        for weight, gradient in zip(weights, own_gradients, strict=True):
            weight.grad = gradient
        raise UnsupportedOperationError(
            "DistributedDataParallel has not averaged the gradients of the tables; "
            "run the last backward pass before a step through it, outside no_sync"
        )


@dataclass
class StepProgress:
    may_have_written: bool = False


@contextlib.contextmanager
def wait_for_all_writes(group: Any, device: torch.device, progress: StepProgress) -> Iterator[None]:
    """No rank leaves the block before all have written. If one fails, all raise. They share `progress`."""

    def count_failures(has_failed: bool) -> int:
        counts = torch.tensor([int(has_failed), int(progress.may_have_written)], device=device)
        work = _last_work_by_group[group] = distributed.all_reduce(counts, group=group, async_op=True)
        work.wait()
        progress.may_have_written = bool(counts[1])
        return int(counts[0])

    try:
        yield
    except Exception:
        count_failures(True)
        raise
    if count_failures(False):
        raise OutcomeUnknownError("another rank failed to write its share of the optimizer step")
