"""The zero_grad of a torch optimizer that was given the weights of tables."""

import copy
import io
import pickle
from multiprocessing.reduction import ForkingPickler

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, SparseSGD
from support.torch_models import ALL_IDS, IDS, Model, compare_with_local_model, requires_torch_2

pytestmark = requires_torch_2


def make_dense_optimizer(model):
    """With lr=0, it changes no row of a local weight either."""
    return torch.optim.SGD(model.parameters(), lr=0)


@pytest.mark.parametrize("has_overflow", [False, True])
def test_gradient_of_a_skipped_batch_is_not_applied(table, has_overflow):
    def train_model(model):
        optimizer, dense_optimizer = model.make_optimizer(), make_dense_optimizer(model)
        model(IDS).backward()
        if has_overflow:
            model.head.bias.grad.fill_(float("inf"))
        dense_optimizer.zero_grad()
        model.head.bias.sum().backward()
        optimizer.step()

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("has_overflow", [False, True])
def test_step_directly_after_a_skipped_batch_is_refused(table, has_overflow):
    model = Model(Embedding(table, freeze=False))
    optimizer, dense_optimizer = model.make_optimizer(), make_dense_optimizer(model)
    model(IDS).backward()
    if has_overflow:
        model.head.bias.grad.fill_(float("inf"))
    dense_optimizer.zero_grad()
    with pytest.raises(UnsupportedOperationError, match="zero_grad"):
        optimizer.step()
    optimizer.zero_grad()
    optimizer.step()
    assert not table.get_versioned(ALL_IDS).written.any()


def test_gradient_that_is_assigned_after_zero_grad_is_applied(table):
    def train_model(model):
        model(IDS).backward()
        gradient = model.embedding.weight.grad * 2
        make_dense_optimizer(model).zero_grad()
        model.embedding.weight.grad = gradient
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)


def test_table_steps_after_a_wrapper_that_steps_through_another_optimizer(table):
    def train_model(model):
        wrapper = torch.optim.Optimizer((model if model.has_table() else model.head).parameters(), {})
        optimizer, base_optimizer = model.make_optimizer(), torch.optim.SGD(wrapper.param_groups, lr=0.1)
        for _ in range(3):
            model(IDS).backward()
            base_optimizer.step()
            wrapper.zero_grad()
            optimizer.step()
            optimizer.zero_grad()

    compare_with_local_model(table, train_model)


def test_optimizer_can_be_saved_and_copied_without_its_model(table):
    optimizer = make_dense_optimizer(Model(Embedding(table, freeze=False)))
    torch.save(torch.optim.lr_scheduler.StepLR(optimizer, 3), file := io.BytesIO())
    scheduler = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    assert scheduler.optimizer.state_dict() == copy.deepcopy(optimizer).state_dict() == optimizer.state_dict()


@pytest.mark.parametrize("next_module", ["head", "table"])
def test_deferred_zero_grad_takes_effect_in_a_pass_that_omits_the_table(create_table, next_module):
    model, other = Model(Embedding(create_table(), freeze=False)), Embedding(create_table(), freeze=False)
    optimizer = SparseSGD([model.embedding.weight, other.weight])
    dense_optimizer = make_dense_optimizer(model)
    model(IDS).backward()
    dense_optimizer.step()
    dense_optimizer.zero_grad()
    (model.head.bias if next_module == "head" else other(IDS)).sum().backward()
    optimizer.step()
    assert not model.embedding.table.get(ALL_IDS).any()


def test_zeroed_gradient_counts_as_a_step(table):
    def train_model(model):
        optimizer, dense_optimizer = model.make_optimizer("SparseAdam"), make_dense_optimizer(model)
        for _ in range(2):
            model(IDS).backward()
            optimizer.step()
            dense_optimizer.zero_grad(set_to_none=False)
            optimizer.step()

    compare_with_local_model(table, train_model)


def test_table_steps_after_grad_scaler_skipped_the_dense_step(table):
    def train_model(model):
        dense_optimizer = make_dense_optimizer(model if model.has_table() else model.head)
        scaler = torch.amp.GradScaler("cpu")
        scaler.scale(model(IDS)).backward()
        model.head.bias.grad.fill_(float("inf"))
        scaler.unscale_(dense_optimizer)
        model.head.bias.grad.nan_to_num_()
        for optimizer in (dense_optimizer, model.make_optimizer()):
            scaler.step(optimizer)
            optimizer.zero_grad()

    compare_with_local_model(table, train_model)


def test_pickled_optimizer_clears_the_gradient(table):
    def train_model(model):
        trainer = model, model.make_optimizer(), make_dense_optimizer(model)
        for _ in range(2):
            trainer = pickle.loads(ForkingPickler.dumps(trainer))
        duplicate, optimizer, dense_optimizer = trainer
        for _ in range(3):
            dense_optimizer.zero_grad()
            duplicate(IDS).backward()
            optimizer.step()
            dense_optimizer.step()
        model.load_state_dict(duplicate.state_dict())

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize(
    "copy_objects", [copy.deepcopy, lambda objects: pickle.loads(ForkingPickler.dumps(objects))]
)
def test_copied_optimizer_does_not_skip_the_table_silently(table, copy_objects):
    def train_copy(model):
        model, dense_optimizer = copy_objects((model, make_dense_optimizer(model)))
        model(IDS).backward()
        dense_optimizer.step()

    with pytest.raises(UnsupportedOperationError, match="optimizer"):
        train_copy(Model(Embedding(table, freeze=False)))
