"""torch.ops.batchstore.lookup, by which compiled graphs read rows."""

import functools
import itertools
from typing import Any

import torch

from batchstore.torch._autograd import add_proxy_gradient, remove_padding
from batchstore.torch._lookup import PrefetchedInput, resolve_handle

Tensors = list[torch.Tensor]

_call_numbers = itertools.count()


def _look_up_rows(
    modules: Tensors, inputs: Tensors, proxies: Tensors, prefetched: torch.Tensor | None
) -> Tensors:
    """Returns one row per element of each input. `modules` and `prefetched` are handles."""
    weights = [resolve_handle(module).weight for module in modules]
    input = PrefetchedInput(weights, inputs) if prefetched is None else resolve_handle(prefetched)
    return [rows[indices.flatten()] for indices, rows in input.wait_for_rows(weights)]


def _make_fake_rows(
    modules: Tensors, inputs: Tensors, proxies: Tensors, prefetched: torch.Tensor | None
) -> Tensors:
    return [
        proxy.new_empty(input.numel(), proxy.shape[1], device=(proxy if input.is_cpu else input).device)
        for input, proxy in zip(inputs, proxies, strict=True)
    ]


def _make_proxy_gradient(
    module: torch.Tensor, input: torch.Tensor, proxy: torch.Tensor, *_: object
) -> torch.Tensor:
    return torch.zeros_like(proxy)


def _record_gradient(
    module: torch.Tensor, input: torch.Tensor, proxy: torch.Tensor, values: torch.Tensor, call_number: int
) -> torch.Tensor:
    """`call_number` keeps the compiler from merging two calls that have equal arguments."""
    target = resolve_handle(module)
    add_proxy_gradient(target.weight, *remove_padding(input.flatten(), values, target.padding_idx))
    return torch.zeros_like(proxy)


def _save_arguments(ctx: Any, inputs: tuple[Any, ...], output: Tensors) -> None:
    ctx.is_trainable = [proxy.requires_grad for proxy in inputs[2]]
    ctx.save_for_backward(*itertools.chain(*inputs[:3]))


def _run_backward(ctx: Any, gradients: Tensors) -> tuple[Any, ...]:
    table_count, arguments = len(gradients), ctx.saved_tensors
    proxy_gradients = [
        torch.ops.batchstore.lookup_backward(*arguments[index::table_count], values, next(_call_numbers))
        if ctx.is_trainable[index]
        else None
        for index, values in enumerate(gradients)
    ]
    return [None] * table_count, [None] * table_count, proxy_gradients, None


def register_operators() -> None:
    schema = "(Tensor[] modules, Tensor[] inputs, Tensor[] proxies, Tensor? prefetched) -> Tensor[]"
    # A replayed CUDA graph would not run the host's part.
    tags = {"tags": (torch.Tag.cudagraph_unsafe,)} if hasattr(torch.Tag, "cudagraph_unsafe") else {}
    define_operator = functools.partial(torch.library.custom_op, mutates_args=(), **tags)
    lookup = define_operator("batchstore::lookup", _look_up_rows, schema=schema)
    lookup.register_fake(_make_fake_rows)
    lookup.register_autograd(_run_backward, setup_context=_save_arguments)
    backward = define_operator("batchstore::lookup_backward", _record_gradient)
    backward.register_fake(_make_proxy_gradient)
