"""Prefetches across writes, second-order gradients, initializers and options."""

import batchstore
import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, EmbeddingBag, SparseSGD
from support.torch_models import IDS, compare_with_local_model, requires_torch_2
from torch.testing import assert_close


def step_other_module(table):
    module = Embedding(table, freeze=False)
    module(IDS).sum().backward()
    SparseSGD(module, lr=1).step()


@pytest.mark.parametrize(
    "change_rows",
    [
        lambda table: table.put([99, 3], torch.ones(2, 4)),
        lambda table: table.client.open_table(table.name).add(7, torch.ones(4)),
        lambda table: table.compare_and_set(7, 0, torch.ones(4)),
        lambda table: table.client.write_many([batchstore.Add(table, [3], torch.ones(1, 4))]),
        lambda table: table.client.enqueue_writes([batchstore.Add(table, [3], torch.ones(1, 4))]),
        lambda table: table.restore_snapshot(f"{table.name}-saved"),
        lambda table: table.client.restore_snapshots({table: f"{table.name}-saved"}),
        lambda table: [table.put(row_id, torch.ones(4)) for row_id in range(60, 100)],
        step_other_module,
    ],
)
def test_prefetched_input_sees_the_writes_of_its_process(table, change_rows):
    module = Embedding(table)
    table.create_snapshot(f"{table.name}-saved")
    table.put(0, torch.ones(4))
    old_rows = module(prefetched := module.prefetch(IDS))  # Waits for the lookup.
    change_rows(table)
    assert_close(module(prefetched), module(IDS))
    assert not torch.equal(module(IDS), old_rows)


@pytest.mark.filterwarnings("ignore:Using backward")
@pytest.mark.parametrize("uses_grad_attribute", [False, True])
def test_gradient_of_a_table_is_differentiable(table, uses_grad_attribute):
    def differentiate_gradient(model):
        weight, factors = model.embedding.weight, torch.ones(3, requires_grad=True)
        loss = model.embedding(IDS).square().sum(dim=(1, 2)) @ factors + model(IDS[:1])
        if uses_grad_attribute:
            loss.backward(create_graph=True)
            penalty = weight.grad.norm()
        else:
            penalty = torch.autograd.grad(loss, weight, create_graph=True)[0].to_dense().norm()
        return [each.to_dense() for each in torch.autograd.grad(loss + penalty, (factors, weight))]

    compare_with_local_model(table, differentiate_gradient, sparse=False, padding_idx=7)


@requires_torch_2
def test_compiled_lookup_refuses_a_second_order_gradient(table):
    module = Embedding(table, freeze=False)
    loss = torch.compile(module, backend="eager", fullgraph=True)(IDS).square().sum()
    with pytest.raises(UnsupportedOperationError, match="create_graph"):
        torch.autograd.grad(loss, module.weight, create_graph=True)


@pytest.mark.parametrize("name", ["Embedding", "EmbeddingBag"])
def test_initializer_of_torch_modules_does_not_skip_a_table(table, name):
    def initialize_module(module):
        if isinstance(module, getattr(torch.nn, name)):
            torch.nn.init.zeros_(module.weight)

    with pytest.raises(UnsupportedOperationError, match="needs the elements"):
        (Embedding if name == "Embedding" else EmbeddingBag)(table, freeze=False).apply(initialize_module)


@pytest.mark.parametrize("value", [{"items"}, ["items"], {"items": False}, set(), "false", 2, 0.5])
def test_boolean_options_refuse_other_values(table, value):
    module = Embedding(table, freeze=False)
    calls = {
        "freeze": [Embedding, EmbeddingBag, lambda _, freeze: setattr(module, "freeze", freeze)],
        "save_rows": [Embedding, lambda _, save_rows: setattr(module, "save_rows", save_rows)],
        "include_last_offset": [EmbeddingBag],
    }
    for name in (
        "maximize",
        "asynchronous",
        "stochastic_rounding",
        "continue_state",
        "single_trainer",
        "process_group",
    ):
        calls[name] = [lambda _, **options: batchstore.torch.SparseAdam(module, **options)]
    for name, functions in calls.items():
        for function in functions:
            with pytest.raises(batchstore.ArgumentTypeError, match=f"{name} is .*; expected"):
                function(table, **{name: value})
    assert not module.freeze
