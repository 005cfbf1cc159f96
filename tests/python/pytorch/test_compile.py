"""The lookup as an operator in compiled graphs."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, EmbeddingBag
from support.torch_models import (
    ALL_IDS,
    IDS,
    Model,
    compare_with_local_model,
    make_local_model,
    requires_torch_2,
    run_steps,
)
from torch.testing import assert_close

pytestmark = requires_torch_2


def compile_graph(function, backend="aot_eager"):
    torch.compiler.reset()
    return torch.compile(function, fullgraph=True, backend=backend)


def test_compiled_training_matches_torch(table):
    def train_model(model):
        def compute_loss(ids):  # The two lookups have equal arguments and equal gradients.
            return model.head(model.embedding(ids) + model.embedding(ids)).square().mean()

        compiled = compile_graph(compute_loss, "inductor") if model.has_table() else compute_loss
        torch.autograd.grad(compiled(IDS[[0, 1, 2, 2]]), model.head.weight)
        return run_steps(compiled, model.make_optimizer())

    compare_with_local_model(table, train_model, padding_idx=3)


def test_compiled_model_follows_freezing_and_conversion(table):
    def train_model(model):
        compiled, optimizer = compile_graph(model) if model.has_table() else model, model.make_optimizer()
        for requires_grad in (False, True, False):
            model.embedding.weight.requires_grad = requires_grad
            run_steps(compiled, optimizer)
        model.double().requires_grad_()
        return run_steps(compiled, optimizer).float()

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_compiled_bag_takes_any_shape_and_prefetched_input(table, mode):
    options = {"mode": mode, "padding_idx": 99, "freeze": False}
    module = EmbeddingBag(table, **options)
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(ALL_IDS), **options)
    compiled = compile_graph(module)
    for input, ids in ((IDS, IDS), (IDS[:2], IDS[:2]), (module.prefetch(IDS), IDS)):
        output, expected = compiled(input), reference(ids)
        assert_close(output, expected)
        (output.square().sum() + expected.square().sum()).backward()
    assert_close(module.weight.grad.to_dense(), reference.weight.grad)


def test_one_compiled_graph_serves_each_module_its_own_table(create_table):
    compiled = compile_graph(lambda model, ids: model.embedding(ids))
    for seed in range(10):  # More than the limit of recompilations.
        table = create_table(unwritten_rows="random", initial_seed=seed)
        assert_close(compiled(Model(Embedding(table)), IDS), table.get(IDS))


def test_compiled_training_step_matches_torch(table):
    def train_model(model):
        optimizers = (
            torch.optim.Adam((model if model.has_table() else model.head).parameters()),
            model.make_optimizer(),
        )

        def run_step():
            model.zero_grad()
            model(IDS).backward()
            torch.nn.utils.clip_grad_norm_(model.parameters(), 0.1)
            for optimizer in optimizers:
                optimizer.step()

        function = torch.compile(run_step, backend="eager") if model.has_table() else run_step
        for _ in range(3):
            function()

    compare_with_local_model(table, train_model, sparse=False)


def test_backward_passes_of_several_threads_accumulate(table):
    module = Embedding(table, freeze=False)
    compiled = compile_graph(module)
    compiled(ALL_IDS).sum().backward()
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(lambda _: compiled(ALL_IDS).sum().backward(), range(99)))
    assert module.weight.grad.to_dense().eq(100).all()


def test_compiled_call_refuses_another_weight(table):
    module = Embedding(table)
    compiled = torch.compile(
        lambda weight: torch.func.functional_call(module, {"weight": weight}, IDS), backend="eager"
    )
    with pytest.raises(UnsupportedOperationError, match="replaced"):
        compiled(torch.ones(100, 4))


def test_compiled_autograd_trains_a_model_beside_a_frozen_table(table):
    model, reference = Model(Embedding(table)), make_local_model(table)
    with torch._dynamo.config.patch(compiled_autograd=True):
        torch.compile(lambda: model(IDS).backward(), backend="aot_eager")()
    reference(IDS).backward()
    assert_close(model.head.weight.grad, reference.head.weight.grad)


def test_table_calls_work_between_compiled_graphs(table):
    def double_rows(ids):
        table.put(ids, table.get(ids) * 2)
        return table.get(ids) + 1

    compiled = torch.compile(double_rows, backend="aot_eager")
    for ids in ALL_IDS.split(50):
        expected = table.get(ids) * 2 + 1
        assert_close(compiled(ids), expected)
