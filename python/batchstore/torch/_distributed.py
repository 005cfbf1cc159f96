"""Makes DistributedDataParallel average the gradients of tables, which its ranks share."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import distributed
from torch.nn.parallel.distributed import DistributedDataParallel, _find_tensors
from torch.utils._pytree import tree_flatten

from batchstore.errors import OutcomeUnknownError, UnsupportedOperationError
from batchstore.torch._version import HAS_EXTENSION_API, disable_compilation
from batchstore.torch._weight import TableWeight, list_dense_parameters

_NO_GRADIENT = -1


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
        raise UnsupportedOperationError("the ranks of DistributedDataParallel must train the same tables")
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
            weight.grad = weight.make_gradient(ids, values.div_(group.size()))
            weight.gradient_state.process_group = group


class _AveragingHook:
    """A forward hook of DistributedDataParallel. Averages at the end of the backward pass, as that does."""

    def __init__(self, weights: list[TableWeight]) -> None:
        self._weights = weights
        self._scheduled_task_id: int | None = None

    @disable_compilation
    def __call__(self, model: DistributedDataParallel, inputs: object, output: object) -> None:
        if not any(weight.gradient_state.is_trainable for weight in self._weights):
            return
        if model._join_config.enable:
            raise UnsupportedOperationError("join() for uneven inputs does not support trainable tables")
        if not torch.is_grad_enabled() or not model.require_backward_grad_sync:
            return
        tensors = list(_find_tensors(tree_flatten(output)[0]))
        if not tensors:
            raise UnsupportedOperationError(
                f"DistributedDataParallel with trainable tables cannot find a tensor in an output "
                f"of type {type(output).__name__}"
            )
        for tensor in tensors:
            if tensor.grad_fn is not None:
                tensor.register_hook(lambda _: self._schedule_averaging(model.process_group))

    def _schedule_averaging(self, group: Any) -> None:
        if (task_id := torch._C._current_graph_task_id()) != self._scheduled_task_id:
            self._scheduled_task_id = task_id
            weights = [weight for weight in self._weights if weight.requires_grad]
            torch.autograd.Variable._execution_engine.queue_callback(
                lambda: _average_gradients(weights, group)
            )


def _prepare_data_parallel(parent: torch.nn.Module, name: str, module: torch.nn.Module | None) -> None:
    """Runs when DistributedDataParallel.__init__ sets its module, before it broadcasts parameters."""
    if not isinstance(parent, DistributedDataParallel) or name != "module" or module is None:
        return
    parameters = module.named_parameters(remove_duplicate=False)
    weights = {name: parameter for name, parameter in parameters if isinstance(parameter, TableWeight)}
    if not weights:
        return
    averaged_weights = {
        id(weight): weight for name, weight in weights.items() if name not in parent.parameters_to_ignore
    }
    parent.register_forward_hook(_AveragingHook(list(averaged_weights.values())))
    if parent.process_group.size() > 1:
        for weight in averaged_weights.values():
            weight.parallel_models.add(parent)
    parent.parameters_to_ignore.update(weights)
    # It derives the name of a parameter of the root module differently in one place.
    parent.parameters_to_ignore.update(f".{name}" for name in weights)
    if not any(parameter.requires_grad for parameter in list_dense_parameters(module)):
        name, weight = next(iter(weights.items()))
        module.get_submodule(name.rpartition(".")[0]).reducer_placeholder = _Placeholder(weight.device)


class _Placeholder(torch.nn.Module):
    """An empty parameter outside the state dict, because the reducer of DistributedDataParallel needs one."""

    def __init__(self, device: torch.device) -> None:
        super().__init__()
        self.parameter = torch.nn.Parameter(torch.empty(0, device=device))

    def _save_to_state_dict(self, *arguments: object) -> None:
        pass

    def _load_from_state_dict(self, *arguments: object) -> None:
        pass


def _has_any_failed(group: Any, device: torch.device, has_failed: bool) -> bool:
    failure_count = torch.tensor([int(has_failed)], device=device)
    distributed.all_reduce(failure_count, group=group)
    return bool(failure_count)


@contextlib.contextmanager
def synchronize_writes(group: Any, device: torch.device) -> Iterator[None]:
    """No rank enters the block before all have stopped reading, or leaves it before all have written."""
    _has_any_failed(group, device, False)
    try:
        yield
    except Exception:
        _has_any_failed(group, device, True)
        raise
    if _has_any_failed(group, device, False):
        raise OutcomeUnknownError("another rank failed to write its share of the optimizer step")


if HAS_EXTENSION_API:
    torch.nn.modules.module.register_module_module_registration_hook(_prepare_data_parallel)
