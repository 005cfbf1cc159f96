"""coalesce() returns the gradient itself where torch's does, so that an edit of the result counts."""

import pytest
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
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="in torch, mul_ leaves it uncoalesced")
def test_edit_after_scaling_matches_torch(table):
    def train_model(model):
        model(IDS).backward()
        weight = model.embedding.weight
        weight.grad = weight.grad.coalesce()
        weight.grad.mul_(2)
        weight.grad.coalesce().values().mul_(-1)
        model.make_optimizer().step()

    compare_with_local_model(table, train_model)
