"""Connects fetched rows to their weight in the autograd graph."""

from typing import Any

import torch

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._version import call_after_backward, get_backward_id
from batchstore.torch._weight import TableWeight


def remove_padding(
    ids: torch.Tensor, values: torch.Tensor, padding_idx: int | None
) -> tuple[torch.Tensor, torch.Tensor]:
    if padding_idx is None:
        return ids, values
    is_trained = ids != padding_idx
    return ids[is_trained], values[is_trained.to(values.device)]


class GatheredRows(torch.autograd.Function):
    """Presents `rows` as weight[ids], for distinct and ascending `ids`."""

    @staticmethod
    def forward(
        ctx: Any, weight: TableWeight, ids: torch.Tensor, rows: torch.Tensor, padding_idx: int | None
    ) -> torch.Tensor:
        ctx.weight, ctx.ids, ctx.padding_idx = weight, ids, padding_idx
        return rows.detach()

    @staticmethod
    def backward(ctx: Any, values: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        ids, values = remove_padding(ctx.ids, values.to_dense(), ctx.padding_idx)
        gradient = ctx.weight.make_gradient(ids, values)
        return gradient if gradient.requires_grad else gradient._coalesced_(True), None, None, None


# The ids and values that compiled graphs have computed, by backward pass and id of the weight. An entry lives
# only until its pass reaches the weight's proxy, or ends.
_compiled_parts: dict[tuple[int | None, int], list[tuple[torch.Tensor, torch.Tensor]]] = {}


class _Proxy(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, weight: TableWeight) -> torch.Tensor:
        ctx.weight = weight
        # Not empty, because Inductor removes an operator whose result has no elements.
        return torch.zeros(1, weight.shape[1], dtype=weight.dtype, device=weight.device)

    @staticmethod
    def backward(ctx: Any, _: torch.Tensor) -> torch.Tensor | None:
        if parts := _compiled_parts.pop((get_backward_id(), id(ctx.weight)), None):
            if torch.is_grad_enabled():
                raise UnsupportedOperationError(
                    f"a compiled lookup of table {ctx.weight.table.name!r} does not support create_graph=True"
                )
            ids, values = map(torch.cat, zip(*parts, strict=True))
            return ctx.weight.make_gradient(ids, values)
        return None


def create_proxy(weight: TableWeight) -> torch.Tensor:
    """Returns a row of zeros that replaces `weight` in compiled graphs, which support no sparse gradients.

    When a backward pass reaches it, the weight receives what that pass has given to add_proxy_gradient.
    """
    with weight.require_gradient(), torch.inference_mode(False), torch.enable_grad():
        return _Proxy.apply(weight)


def add_proxy_gradient(weight: TableWeight, ids: torch.Tensor, values: torch.Tensor) -> None:
    key = (backward_id := get_backward_id(), id(weight))
    if backward_id is None:
        raise UnsupportedOperationError(f"compiled autograd cannot train table {weight.table.name!r}")
    part = (ids.to(weight.device, copy=True), values.to(weight.device, copy=True))
    _compiled_parts.setdefault(key, []).append(part)
    call_after_backward(lambda: _compiled_parts.pop(key, None))
