"""coalesce() returns the gradient itself where torch's does, so that an edit of the result counts."""

import operator

import pytest
import torch
from support.torch_models import IDS, compare_with_local_model, requires_torch_2


@requires_torch_2
@pytest.mark.parametrize("is_coalesced", [False, True])
@pytest.mark.parametrize("method", ["data", "copy_"])
def test_edit_after_an_in_place_operation_matches_torch(table, method, is_coalesced):
    def train_model(model):
        model(IDS).backward()
        weight = model.embedding.weight
        source = weight.grad.coalesce() if is_coalesced else weight.grad.clone()
        if not is_coalesced:
            weight.grad = weight.grad.coalesce()
        if method == "data":
            weight.grad.data = source
        else:
            weight.grad.copy_(source)
        weight.grad.coalesce().values().mul_(-1)
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)


@requires_torch_2
def test_edit_of_the_gradient_of_one_id_matches_torch(table):
    def train_model(model):
        model(IDS[0, :1]).backward()
        model.embedding.weight.grad.coalesce().values().neg_()
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)


@requires_torch_2
@pytest.mark.parametrize("ids", [IDS, IDS[0, :1]], ids=["many_ids", "one_id"])
@pytest.mark.parametrize(
    "scale_gradient",
    [
        lambda gradient: gradient.mul_(2),
        lambda gradient: operator.imul(gradient, torch.tensor(2.0)),
        lambda gradient: torch._foreach_mul_([gradient], 2),
        lambda gradient: gradient.multiply_(2),
        lambda gradient: gradient.div_(2),
        lambda gradient: gradient.neg_(),
    ],
    ids=["mul_", "imul", "foreach_mul_", "multiply_", "div_", "neg_"],
)
def test_edit_after_scaling_matches_torch(table, scale_gradient, ids):
    def train_model(model):
        model(ids).backward()
        weight = model.embedding.weight
        weight.grad = weight.grad.coalesce()
        scale_gradient(weight.grad)
        weight.grad.coalesce().values().mul_(-1)
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)


@requires_torch_2
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the lookup merges the repeated ids")
def test_edit_of_the_gradient_of_one_repeated_id_matches_torch(table):
    def train_model(model):
        model(IDS[2]).backward()
        model.embedding.weight.grad.coalesce().values().neg_()
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)


@requires_torch_2
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="torch's sum of two entries is coalesced")
def test_edit_after_two_passes_of_one_id_matches_torch(table):
    def train_model(model):
        model(IDS[0, :1]).backward()
        model(IDS[1, :1]).backward()
        model.embedding.weight.grad.coalesce().values().neg_()
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)
