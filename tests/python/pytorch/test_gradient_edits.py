"""A change of the result of grad.coalesce() counts once it is assigned, and raises otherwise."""

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding
from support.torch_models import ALL_IDS, IDS, Model, compare_with_local_model, requires_torch_2

pytestmark = requires_torch_2

for_each_input = pytest.mark.parametrize(
    "batches",
    [[IDS], [IDS[0, :1]], [IDS[2]], [IDS[0, :1], IDS[1, :1]]],
    ids=["many_ids", "one_id", "one_repeated_id", "two_passes_of_one_id"],
)


@for_each_input
@pytest.mark.parametrize("method", ["grad", "data", "copy_"])
def test_assigned_edit_matches_torch(table, batches, method):
    def train_model(model):
        for ids in batches:
            model(ids).backward()
        weight = model.embedding.weight
        gradient = weight.grad.coalesce()
        gradient.values().neg_()
        if method == "grad":
            weight.grad = gradient
        elif method == "data":
            weight.grad.data = gradient
        else:
            weight.grad.copy_(gradient)
        norm = weight.grad.coalesce().values().norm()
        model.make_optimizer().step()
        return norm

    compare_with_local_model(table, train_model)


@for_each_input
@pytest.mark.parametrize(
    "edit_gradient",
    [
        lambda gradient: gradient.coalesce().values().neg_(),
        lambda gradient: gradient.data.coalesce()._values().data.neg_(),
        lambda gradient: torch._foreach_mul_([gradient.mul_(2).coalesce()], 2),
    ],
)
def test_unassigned_edit_raises_in_the_step(table, batches, edit_gradient):
    model = Model(Embedding(table, freeze=False))
    for ids in batches:
        model(ids).backward()
    edit_gradient(model.embedding.weight.grad)
    with pytest.raises(UnsupportedOperationError, match="Assign it to grad"):
        model.make_optimizer().step()
    assert not table.get_versioned(ALL_IDS).written.any()
