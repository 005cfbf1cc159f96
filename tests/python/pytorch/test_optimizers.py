"""The optimizers of tables against torch's."""

import copy

import batchstore
import pytest
import torch
from batchstore.torch import Adagrad, Embedding, SparseAdam, SparseSGD
from support.torch_models import (
    ALL_IDS,
    IDS,
    Model,
    compare_with_local_model,
    generate_ids,
    make_local_model,
    run_steps,
)
from torch.testing import assert_close


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("SparseSGD", {}),
        ("Adagrad", {}),
        ("Adagrad", {"lr_decay": 0.01, "initial_accumulator_value": 0.1, "eps": 0.01}),
        ("SparseAdam", {"lr": 0.01, "betas": (0.8, 0.99)}),
        ("SparseAdam", {"lr": 0.001, "maximize": True}),
    ],
)
def test_200_scheduled_steps_match_torch(table, name, options):
    def train_model(model):
        optimizer = model.make_optimizer(name, **options)
        scheduler, losses = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.7), []
        for _ in range(4):
            losses.append(run_steps(model, optimizer, step_count=50))
            scheduler.step()
        return losses

    compare_with_local_model(table, train_model, padding_idx=3)


@pytest.mark.parametrize(
    ("name", "options"),
    [
        ("SparseSGD", {}),
        ("Adagrad", {"initial_accumulator_value": 0.5}),
        ("SparseAdam", {}),
        ("SparseAdam", {"maximize": True}),
    ],
)
def test_state_dicts_move_between_torch_and_a_table(table, name, options):
    models = [make_local_model(table), Model(Embedding(table, freeze=False))]
    pairs = [(model, model.make_optimizer(name, **options)) for model in models]
    for source, target in (pairs, pairs[::-1]):
        run_steps(*source, step_count=2)
        run_steps(*target, step_count=5)
        for saved, loaded in zip(source, target, strict=True):
            loaded.load_state_dict(copy.deepcopy(saved.state_dict()))
        assert_close(run_steps(*target), run_steps(*source))
        assert_close(table.get(ALL_IDS), models[0].embedding.weight.detach())


def test_state_dict_from_before_the_first_step_resets_the_state(table):
    model = Model(Embedding(table, freeze=False))
    optimizer = SparseAdam(model)
    state_dict = optimizer.state_dict()
    run_steps(model, optimizer)
    optimizer.load_state_dict(state_dict)
    assert not table.open_optimizer_state("adam").get(ALL_IDS).any()


def test_adam_counts_the_steps_of_all_trainers(local_cluster, create_table):
    """With a constant gradient, each step with the right bias correction moves a row by lr."""
    name = create_table().name
    modules = [Embedding(local_cluster.connect(timeout=120).open_table(name), freeze=False) for _ in range(4)]
    for module, optimizer in [(module, SparseAdam(module, lr=0.01)) for module in modules] * 10:
        optimizer.zero_grad()
        module(ALL_IDS[:1]).sum().backward()
        optimizer.step()
    assert modules[0].table.get(0).tolist() == pytest.approx([-0.4] * 4, abs=1e-5)


@pytest.mark.parametrize(
    "replace_state",
    [
        lambda states, weight: states[weight].clear(),
        lambda states, weight: states.update({weight: {"step": 3}}),
    ],
)
def test_replaced_state_is_refused(table, replace_state):
    model = Model(Embedding(table, freeze=False))
    optimizer = Adagrad(model)
    with pytest.raises(batchstore.UnsupportedOperationError, match="was replaced"):
        run_steps(model, replace_state(optimizer.state, model.embedding.weight) or optimizer)
    assert not table.get_versioned(ALL_IDS).written.any()


def test_parameter_groups_have_their_own_options(create_table):
    modules = [Embedding(create_table(), freeze=False) for _ in range(3)]
    optimizer = SparseSGD([{"params": modules[0]}, {"params": modules[1].parameters(), "lr": 2}], lr=1)
    optimizer.add_param_group({"params": modules[2].weight, "maximize": True})
    optimizer.step(lambda: sum(module(torch.tensor(5)).sum() for module in modules).backward())
    assert [module.table.get(5)[0] for module in modules] == [-1, -2, 1]


def test_prefetching_and_asynchronous_steps_change_no_result(table):
    def train_model(model):
        if not model.has_table():
            return run_steps(model, model.make_optimizer(), step_count=30)
        optimizer, losses = model.make_optimizer(asynchronous=True), []
        inputs = [model.embedding.prefetch(generate_ids(step)) for step in range(2)]
        for step in range(30):
            inputs.append(model.embedding.prefetch(generate_ids(step + 2)))
            losses.append(run_steps(lambda _: model(inputs.pop(0)), optimizer, step_count=1))
        optimizer.flush()
        return torch.cat(losses)

    compare_with_local_model(table, train_model)


def test_flush_raises_the_error_of_an_asynchronous_step(create_table):
    module = Embedding(create_table(dtype="float16"), freeze=False)
    optimizer = SparseSGD(module, lr=1e6, asynchronous=True)
    module(IDS).sum().backward()
    optimizer.step()
    with pytest.raises(batchstore.NonFiniteError):
        optimizer.flush()


def test_stochastic_rounding_is_unbiased(create_table):
    module = Embedding(create_table(dim=1024, dtype="bfloat16"), freeze=False)
    module.table.put(ALL_IDS, torch.ones(100, 1024))
    module(ALL_IDS).sum().backward()
    SparseSGD(module, lr=0.001, stochastic_rounding=True).step()
    assert module.table.get(ALL_IDS).double().mean() == pytest.approx(0.999, abs=5e-5)


def test_invalid_options_are_refused(table):
    model = Model(Embedding(table, freeze=False))
    for create_optimizer, message in (
        (lambda: SparseSGD(model.parameters()), "only tables"),
        (lambda: SparseSGD([{"params": model, "momentum": 0.9}]), "momentum"),
        (lambda: SparseSGD(model, lr=-1), "lr is -1"),
        (lambda: Adagrad(model, weight_decay=0.1), "weight_decay"),
        (lambda: SparseAdam(model, betas=(0.9, 1)), "betas"),
    ):
        with pytest.raises(batchstore.InvalidArgumentError, match=message):
            create_optimizer()
