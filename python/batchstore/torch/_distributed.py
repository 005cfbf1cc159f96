"""Synchronous training. The ranks of a process group agree on one gradient, and each writes a share of it."""

import contextlib
import importlib
import inspect
import weakref
import zlib
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import torch
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

from batchstore.errors import OutcomeUnknownError, UnsupportedOperationError
from batchstore.torch._gradient import make_sparse_rows
from batchstore.torch._version import count_ranks, get_backward_id
from batchstore.torch._weight import TableWeight

_NO_GRADIENT = -1
UNTIL_STEP = -1  # A pending parameter id that only a step removes.
_REFUSED_STEP = -1  # Replaces a rank's checksum.
_AVERAGING_HOOK_MODULES = {
    f"torch.distributed.algorithms.ddp_comm_hooks.{name}"
    for name in ("default_hooks", "powerSGD_hook", "quantization_hooks")
}

# Gloo's thread would otherwise free its tensor, which aborts the process if the interpreter is exiting.
_recent_works: weakref.WeakKeyDictionary[Any, deque[Any]] = weakref.WeakKeyDictionary()  # By group.
_RETAINED_WORK_COUNT = 7  # The most collectives that a backward pass and a step take.


def _run_collective(collective: Any, *tensors: Any, group: Any) -> None:
    work = collective(*tensors, group=group, async_op=True)
    _recent_works.setdefault(group, deque(maxlen=_RETAINED_WORK_COUNT)).append(work)
    work.wait()


def get_parallel_model(weight: TableWeight) -> Any:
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
    """Returns the ranks that train `weight` together, for an optimizer that declares no process_group."""
    if (model := get_parallel_model(weight)) is not None:
        if (
            model.pending_parameter_ids == {UNTIL_STEP}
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
    if count_ranks() > 1 and weight.has_gradient_rows():
        raise UnsupportedOperationError(
            f"there are several ranks, and no DistributedDataParallel has table {weight.table.name!r}. "
            "Create its optimizer with process_group=torch.distributed.group.WORLD to apply their "
            "mean gradient once, or with process_group=False to apply the gradient of each rank."
        )
    return None


def _gather_tensors(tensor: torch.Tensor, group: Any) -> list[torch.Tensor]:
    tensors = [torch.empty_like(tensor) for _ in range(group.size())]
    _run_collective(distributed.all_gather, tensors, tensor, group=group)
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
def average_gradients(weights: list[TableWeight], group: Any) -> None:
    for weight, gradients in zip(weights, _gather_gradients(weights, group), strict=True):
        if gradients:
            ids, values = map(torch.cat, zip(*gradients, strict=True))
            weight.grad = make_sparse_rows(ids, values.div_(group.size()), weight.shape).coalesce()


def _has_any_failed(group: Any, device: torch.device, has_failed: bool) -> bool:
    failure_count = torch.tensor([int(has_failed)], device=device)
    _run_collective(distributed.all_reduce, failure_count, group=group)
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
    average_gradients(weights, group)
    # The replicas of a local weight would diverge. An optimizer that runs in the backward pass is just early.
    has_diverged = get_backward_id() is None and any(
        get_parallel_model(weight) is not None and not _is_within_rounding(gradient, weight.grad)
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
        _run_collective(distributed.all_reduce, counts, group=group)
        progress.may_have_written = bool(counts[1])
        return int(counts[0])

    try:
        yield
    except Exception:
        count_failures(True)
        raise
    if count_failures(False):
        raise OutcomeUnknownError("another rank failed to write its share of the optimizer step")


class _Placeholder(torch.nn.Module):
    """Reads an empty parameter that earlier releases saved with a whole module, and discards it."""

    def __setstate__(self, _: object) -> None:
        super().__init__()


def __getattr__(name: str) -> Any:
    """A DistributedDataParallel that an earlier release saved refers to its hook in this module."""
    if name == "_record_forward_pass":
        return importlib.import_module("batchstore.torch._data_parallel")._record_forward_pass
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
