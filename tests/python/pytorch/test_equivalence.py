"""What works on nn.Embedding(sparse=True) gives the same result on a table, or raises before any write."""

import copy
import importlib
import inspect
import io
import pickle
from multiprocessing.reduction import ForkingPickler

import batchstore
import pytest
import torch
import torch.utils.checkpoint
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, EmbeddingBag, SparseSGD, list_dense_parameters
from support.torch_models import (
    ALL_IDS,
    IDS,
    Model,
    compare_with_local_model,
    make_local_model,
    requires_torch_2,
    run_steps,
)
from torch.fx.experimental.proxy_tensor import make_fx
from torch.testing import assert_close

requires_tracing = pytest.mark.skipif(torch.__version__ >= "2.16", reason="torch.jit.trace was removed")


def discard_nan_batches(model):
    optimizer = model.make_optimizer()
    for owner in (model, optimizer):
        for set_to_none in (True, False):
            (model(IDS) * float("nan")).backward()
            owner.zero_grad(set_to_none)
            model(IDS[:1]).backward()
            optimizer.step()
            owner.zero_grad(set_to_none)


def freeze_and_unfreeze(model):
    optimizer = model.make_optimizer()
    model.embedding.requires_grad_(False)
    run_steps(model, optimizer)
    for parameter in model.parameters():
        parameter.requires_grad = True
    return run_steps(model, optimizer, step_count=1)


def convert_dtype(model):
    optimizer = model.make_optimizer()
    losses = run_steps(model.double(), optimizer)
    return losses.dtype == torch.float64, losses.float()


def request_selected_gradients(model):
    optimizer = model.make_optimizer()
    torch.autograd.grad(model(IDS), model.head.weight)
    model(IDS).backward(inputs=[model.head.weight])
    (gradient,) = torch.autograd.grad(model(IDS), model.embedding.weight)
    model(IDS[:1]).backward(inputs=list(model.parameters()))
    optimizer.step()
    return gradient.to_dense()


def penalize_output_gradient(model):
    rows = model.embedding(IDS)
    (gradient,) = torch.autograd.grad(rows.pow(3).mean(), rows, create_graph=True)
    gradient.square().sum().backward()
    model.make_optimizer().step()


def edit_gradient(model):
    weight = model.embedding.weight
    weight.register_hook(lambda gradient: gradient * 3)
    loss = model(IDS)
    loss.backward(retain_graph=True)
    loss.backward()
    weight.grad /= 4
    weight.grad = weight.grad * 0.5
    model.make_optimizer().step()
    return copy.deepcopy(weight.grad).to_dense()


def edit_assigned_gradient(model):
    weight = model.embedding.weight
    (gradient,) = torch.autograd.grad(model(IDS) + model(IDS[:1]), weight)
    weight.grad = gradient
    assert weight.grad is gradient
    gradient.mul_(0.5)
    model.make_optimizer().step()


def train_beside_a_copy(model):
    duplicate = copy.deepcopy(model)
    run_steps(model, model.make_optimizer())
    return run_steps(duplicate, duplicate.make_optimizer(lr=0.5))


def restore_checkpoint(model):
    optimizer, file = model.make_optimizer(), io.BytesIO()
    run_steps(model, optimizer)
    torch.save(model.state_dict(), file)
    run_steps(model, optimizer)
    model.load_state_dict(torch.load(io.BytesIO(file.getvalue())))
    return dict(model.state_dict())


def reuse_ids_before_backward(model):
    ids = IDS.clone()
    loss = model(ids if model.has_table() else IDS)
    ids.zero_()
    loss.backward()
    model.make_optimizer().step()


def recompute_activations(model):
    torch.utils.checkpoint.checkpoint(model, IDS, use_reentrant=False).backward()
    model.make_optimizer().step()


def evaluate_then_train_with_autocast(model):
    with torch.inference_mode():
        model(IDS)
    with torch.autocast("cpu"):
        return run_steps(model.share_memory(), model.make_optimizer(), step_count=1)


@pytest.mark.parametrize(
    "program",
    [
        discard_nan_batches,
        freeze_and_unfreeze,
        convert_dtype,
        request_selected_gradients,
        penalize_output_gradient,
        edit_gradient,
        edit_assigned_gradient,
        train_beside_a_copy,
        restore_checkpoint,
        reuse_ids_before_backward,
        recompute_activations,
        evaluate_then_train_with_autocast,
    ],
)
def test_program_matches_torch(table, program):
    compare_with_local_model(table, program)


@pytest.mark.parametrize(
    "clip_gradients",
    [
        lambda parameters: torch.nn.utils.clip_grad_norm_(parameters, 0.05),
        lambda parameters: torch.nn.utils.clip_grad_norm_(parameters, 0.05, norm_type=1),
        lambda parameters: torch.nn.utils.clip_grad_value_(parameters, 0.01),
        pytest.param(
            lambda parameters: torch.nn.utils.clip_grad_norm_(parameters, 0.05, "inf", foreach=True),
            marks=requires_torch_2,
        ),
        pytest.param(
            lambda parameters: torch.nn.utils.clip_grad_value_(parameters, 0.01, foreach=True),
            marks=requires_torch_2,
        ),
    ],
)
def test_clipping_matches_a_dense_weight(table, clip_gradients):
    def train_model(model):
        (model(IDS) + model(IDS[:1])).backward()
        norm = clip_gradients(model.parameters())
        model.make_optimizer().step()
        return norm

    compare_with_local_model(table, train_model, sparse=False)


@requires_torch_2
@pytest.mark.parametrize("unscales_first", [False, True])
@pytest.mark.parametrize("shares_weight", [False, True])
def test_grad_scaler_unscales_once_and_skips_an_overflow(table, unscales_first, shares_weight):
    def train_model(model):
        dense_module = model if shares_weight and model.has_table() else model.head
        optimizers = (torch.optim.SGD(dense_module.parameters(), lr=0.1), model.make_optimizer())
        scaler = torch.amp.GradScaler("cpu")
        for factor in (1, 1e38, 1):
            model.zero_grad()
            scaler.scale(model(IDS) * factor).backward()
            for optimizer in optimizers if unscales_first else ():
                scaler.unscale_(optimizer)
            for optimizer in optimizers:
                scaler.step(optimizer)
            scaler.update()
        assert scaler.get_scale() == 2**15

    compare_with_local_model(table, train_model)


@requires_torch_2
@pytest.mark.parametrize("dense_type", [torch.optim.AdamW, torch.optim.Adagrad, torch.optim.SGD])
@pytest.mark.parametrize("order", [1, -1])
def test_torch_optimizer_skips_a_table_that_has_its_own(table, dense_type, order):
    def train_model(model):
        dense_optimizer = dense_type((model if model.has_table() else model.head).parameters(), lr=0.1)
        optimizers = (model.make_optimizer(), dense_optimizer)
        dense_optimizer.step(lambda: model(IDS).backward())
        return run_steps(model, *optimizers[::order])

    compare_with_local_model(table, train_model)


@requires_torch_2
def test_zero_grad_of_a_torch_optimizer_covers_the_table(table):
    def train_model(model):
        optimizer = model.make_optimizer()
        dense_optimizer = torch.optim.Adam((model if model.has_table() else model.head).parameters())
        assert "set_to_none" in inspect.signature(dense_optimizer.zero_grad).parameters  # For Accelerate.
        for is_discarded in (False, True, False, False):
            (dense_optimizer if model.has_table() else model).zero_grad()
            model(IDS).backward()
            dense_optimizer.step()
            if not is_discarded:
                optimizer.step()
        (dense_optimizer if model.has_table() else model).zero_grad()
        optimizer.step()

    compare_with_local_model(table, train_model)


@requires_torch_2
def test_torch_optimizer_loads_the_state_of_one_that_held_the_weight(table):
    local_model, model = make_local_model(table, sparse=False), Model(Embedding(table, freeze=False))
    source, target = (torch.optim.Adam(each.parameters()) for each in (local_model, model))
    run_steps(local_model, source)
    target.load_state_dict(source.state_dict())
    assert_close(target.state[model.head.bias], source.state[local_model.head.bias])
    assert len(target.state) == 2


@requires_torch_2
def test_optimizer_runs_in_the_backward_pass(table):
    from torch.distributed.optim import _apply_optimizer_in_backward

    def train_model(model):
        _apply_optimizer_in_backward(
            type(model.make_optimizer("Adagrad")), [model.embedding.weight], {"lr": 0.1}
        )
        return run_steps(model)

    compare_with_local_model(table, train_model)


def test_modules_of_one_table_share_a_weight(table):
    def train_model(model):
        if model.has_table():
            bag = EmbeddingBag(table.client.open_table(table.name), freeze=False)
        else:
            bag = torch.nn.EmbeddingBag(100, 4, sparse=True)
            bag.weight = model.embedding.weight
        (model(IDS) + bag(IDS).square().sum()).backward()
        model.make_optimizer("Adagrad").step()

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize(
    "operation",
    [
        lambda model, weight: torch.optim.SGD(model.parameters(), lr=0.1).step(),
        lambda model, weight: (weight.data.add_(weight.grad, alpha=-0.1), model(IDS)),
        lambda model, weight: torch.detach(weight).zero_(),
        lambda model, weight: torch.nn.init.normal_(weight),
        lambda model, weight: setattr(weight, "data", torch.zeros(100, 4)),
        lambda model, weight: setattr(model.embedding, "weight", torch.nn.Parameter(torch.zeros(100, 4))),
        lambda model, weight: torch.nn.functional.linear(torch.ones(4), weight),
        lambda model, weight: sum(parameter.square().sum() for parameter in model.parameters()),
        lambda model, weight: weight[IDS],
        lambda model, weight: copy.deepcopy((model, SparseSGD(model))),
        lambda model, weight: model.load_state_dict(
            pickle.loads(ForkingPickler.dumps(model.state_dict(keep_vars=True)))
        ),
        lambda model, weight: weight.view_as(weight).sum(),
        lambda model, weight: setattr(model.embedding, "max_norm", 1.0),
        lambda model, weight: model.embedding.reset_parameters(),
        lambda model, weight: batchstore.torch.Adagrad([{"params": model, "initial_accumulator_value": 1}]),
        lambda model, weight: copy.deepcopy(weight),
        pytest.param(lambda model, weight: torch.jit.trace(model, IDS), marks=requires_tracing),
        pytest.param(
            lambda model, weight: torch.jit.trace(lambda ids: weight.table.get(ids), IDS),
            marks=requires_tracing,
        ),
        lambda model, weight: make_fx(lambda ids: model.embedding.table.get(ids))(IDS),
    ],
)
def test_unsupported_operation_raises_before_any_write(table, operation):
    model = Model(Embedding(table, freeze=False))
    model(IDS).backward()
    with pytest.raises(UnsupportedOperationError):
        operation(model, model.embedding.weight)
    assert not table.get_versioned(ALL_IDS).written.any()


def test_non_finite_gradient_writes_to_no_table(table, create_table):
    modules = torch.nn.ModuleList(Embedding(table, freeze=False) for table in (table, create_table()))
    (modules[0](IDS).sum() + modules[1](IDS).sum() * float("inf")).backward()
    with pytest.raises(batchstore.NonFiniteError, match=modules[1].table.name):
        SparseSGD(modules, lr=0.1).step()
    assert not any(module.table.get_versioned(ALL_IDS).written.any() for module in modules)


def test_conversion_and_freezing_survive_pickle(table):
    model = pickle.loads(ForkingPickler.dumps(Model(Embedding(table)).to(torch.bfloat16).requires_grad_()))
    assert_close(model.embedding(IDS), table.get(IDS).bfloat16())
    assert not model.embedding.freeze
    assert len(list_dense_parameters(model)) == 2


@pytest.mark.parametrize("method", ["get", "get_versioned", "prefetch"])
def test_filling_a_saved_tensor_fails_the_backward_pass(table, method):
    out, factor = torch.ones(1, 4), torch.ones(1, requires_grad=True)
    loss = (out * factor).sum()
    getattr(table, method)([1], out=out)
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        loss.backward()


def test_frozen_module_of_a_trained_table_stays_frozen(table):
    trained, frozen = Embedding(table, freeze=False), Embedding(table).double()
    assert trained(IDS).dtype == torch.float32
    assert (trained(IDS).requires_grad, frozen(IDS).requires_grad) == (True, False)
    modules = torch.nn.ModuleList([trained, frozen]).requires_grad_()
    (trained(IDS) + frozen(IDS)).sum().backward()
    with pytest.raises(UnsupportedOperationError, match="two weights"):
        SparseSGD(modules).step()
    assert not table.get_versioned(ALL_IDS).written.any()


def test_unreachable_module_passes_no_gradient_to_a_new_one(table):
    module = Embedding(table, freeze=False)
    module.cycle = [module]
    module(IDS).sum().backward()
    del module
    assert Embedding(table, freeze=False).weight.grad is None


@requires_torch_2
def test_no_global_hook_is_registered(table):
    model = Model(Embedding(table, freeze=False))
    run_steps(model, torch.optim.Adam(model.parameters()), model.make_optimizer())
    hooks = [
        hook
        for module in map(importlib.import_module, ("torch.optim.optimizer", "torch.nn.modules.module"))
        for name, registry in vars(module).items()
        if name.startswith("_global_") and name.endswith("_hooks")
        for hook in registry.values()
    ]
    assert not [hook for hook in hooks if "batchstore" in hook.__module__]
