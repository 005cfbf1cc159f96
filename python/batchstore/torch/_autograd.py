"""Connects fetched rows to their weight in the autograd graph."""

from typing import Any

import torch
from torch.autograd.function import once_differentiable

from batchstore.torch._weight import TableWeight


def remove_padding(
    ids: torch.Tensor, values: torch.Tensor, padding_idx: int | None
) -> tuple[torch.Tensor, torch.Tensor]:
    if padding_idx is None:
        return ids, values
    is_trained = ids != padding_idx
    return ids[is_trained], values[is_trained]


class GatheredRows(torch.autograd.Function):
    """Presents `rows` as weight[ids], for distinct and ascending `ids`."""

    @staticmethod
    def forward(
        ctx: Any, weight: TableWeight, ids: torch.Tensor, rows: torch.Tensor, padding_idx: int | None
    ) -> torch.Tensor:
        ctx.weight, ctx.ids, ctx.padding_idx = weight, ids, padding_idx
        return rows.detach()

    @staticmethod
    @once_differentiable
    def backward(ctx: Any, values: torch.Tensor) -> tuple[torch.Tensor | None, ...]:
        gradient = ctx.weight.make_gradient(*remove_padding(ctx.ids, values, ctx.padding_idx))
        return gradient._coalesced_(True), None, None, None


class _Proxy(torch.autograd.Function):
    @staticmethod
    def forward(ctx: Any, weight: TableWeight) -> torch.Tensor:
        ctx.weight = weight
        # Not empty, because Inductor removes an operator whose result has no elements.
        return torch.zeros(1, weight.shape[1], dtype=weight.dtype, device=weight.device)

    @staticmethod
    def backward(ctx: Any, _: torch.Tensor) -> torch.Tensor | None:
        state = ctx.weight.gradient_state
        parts, state.compiled_parts = _list_current_parts(ctx.weight), []
        if not parts:
            return None
        _, ids, values = zip(*parts, strict=True)
        return ctx.weight.make_gradient(torch.cat(ids), torch.cat(values))


def _list_current_parts(weight: TableWeight) -> list[tuple[int, torch.Tensor, torch.Tensor]]:
    """Omits the parts of earlier backward passes, which did not ask for the weight's gradient."""
    task_id = torch._C._current_graph_task_id()
    return [part for part in weight.gradient_state.compiled_parts if part[0] == task_id]


def create_proxy(weight: TableWeight) -> torch.Tensor:
    """Returns a row of zeros that replaces `weight` in compiled graphs, which support no sparse gradients.

    When a backward pass reaches it, the weight receives what that pass has given to add_proxy_gradient.
    """
    requires_grad = weight.requires_grad
    with torch.enable_grad():
        proxy = _Proxy.apply(weight.requires_grad_())
    weight.requires_grad = requires_grad
    return proxy


def add_proxy_gradient(weight: TableWeight, ids: torch.Tensor, values: torch.Tensor) -> None:
    part = (
        torch._C._current_graph_task_id(),
        ids.to(weight.device, copy=True),
        values.to(weight.device, copy=True),
    )
    weight.gradient_state.compiled_parts = [*_list_current_parts(weight), part]
