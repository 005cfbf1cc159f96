"""batchstore.torch against torch.nn."""

import itertools
import pickle
import re
import subprocess
import sys
from multiprocessing.reduction import ForkingPickler

import batchstore
import pytest
import torch
from batchstore.torch import Embedding, EmbeddingBag, SparseSGD
from support.local_cluster import REPOSITORY
from support.torch_models import requires_torch_2
from torch.testing import assert_close

ALL_IDS = torch.arange(100)
IDS = torch.tensor([[3, 99, 3], [7, 0, 99], [99, 99, 99]])
OFFSETS = torch.tensor([0, 2, 2, 9])


def check_training(table, module, reference, *arguments):
    """Each step accumulates two backward passes, one of them on prefetched rows."""
    optimizers = (SparseSGD(module, lr=0.01), torch.optim.SGD(reference.parameters(), lr=0.01))
    for _ in range(3):
        for ids in (arguments[0], module.prefetch(arguments[0])):
            output, expected = module(ids, *arguments[1:]), reference(*arguments)
            assert_close(output, expected)
            (output.square().sum() + expected.square().sum()).backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
        assert_close(table.get(ALL_IDS), reference.weight.detach())


@pytest.mark.parametrize("padding_idx", [None, 0, -1, 50])
def test_embedding_matches_torch(table, padding_idx):
    options = {"padding_idx": padding_idx, "freeze": False}
    reference = torch.nn.Embedding.from_pretrained(table.get(ALL_IDS), **options)
    check_training(table, Embedding(table, **options), reference, IDS)


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
@pytest.mark.parametrize("padding_idx", [None, 99])
@pytest.mark.parametrize("arguments", [(IDS,), (IDS.flatten().int(), OFFSETS.int())], ids=["2d", "offsets"])
def test_embedding_bag_matches_torch(table, mode, padding_idx, arguments):
    options = {"mode": mode, "padding_idx": padding_idx, "freeze": False}
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(ALL_IDS), **options)
    check_training(table, EmbeddingBag(table, **options), reference, *arguments)


@requires_torch_2
@pytest.mark.parametrize(
    ("ids", "offsets", "include_last_offset"),
    [
        (IDS.T, None, True),
        (IDS.flatten(), [0, 0, 2, 2, 9, 9], True),
        (IDS.flatten(), [0, 0, 2, 9], False),
        (IDS.flatten()[:0], [0, 0], False),
        (IDS.flatten()[:0], [0, 0], True),
    ],
)
def test_bag_has_the_first_and_second_derivatives_of_torch(table, ids, offsets, include_last_offset):
    options = {"mode": "sum", "include_last_offset": include_last_offset}
    module, rows = EmbeddingBag(table, freeze=False, **options), table.get(ALL_IDS).requires_grad_()
    offsets = offsets and torch.tensor(offsets)
    # torch's own bag has no second derivative, so the reference multiplies by the matrix of the bags.
    matrix = torch.nn.functional.embedding_bag(ids, torch.eye(100), offsets, **options)
    results = []
    for output, weight in ((module(ids, offsets), module.weight), (matrix @ rows, rows)):
        scale = torch.ones((), requires_grad=True)
        (expanded,) = torch.autograd.grad(output.sum(), weight, retain_graph=True)
        padded = torch.cat([output * scale, torch.ones_like(output)], 1)
        (gradient,) = torch.autograd.grad(padded.pow(3).sum(), weight, create_graph=True)
        second = torch.autograd.grad(gradient.to_dense().square().sum(), (weight, scale))
        results.append([each.to_dense() for each in (output, expanded, gradient, *second)])
    assert_close(*results, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize(
    ("ids", "offsets"), [(IDS.flatten(), None), (IDS, [0]), (IDS.flatten(), [1, 2]), (IDS.flatten(), [0, 10])]
)
def test_bag_refuses_the_offsets_that_torch_refuses(table, ids, offsets):
    with pytest.raises((ValueError, RuntimeError), match="offsets"):
        EmbeddingBag(table, "sum", freeze=False)(ids, offsets and torch.tensor(offsets))


@pytest.mark.parametrize("offsets", [[0, 2**63 - 1, -2], [0, -(10**9), 9], [0, 4, 2, 9], [], [0, 1.5, 9]])
@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_bag_refuses_offsets_that_crash_torch_or_have_no_meaning(table, offsets, mode):
    offsets = torch.tensor(offsets, dtype=None if offsets else torch.int64)
    for freeze, include_last_offset in itertools.product([False, True], repeat=2):
        module = EmbeddingBag(table, mode, include_last_offset=include_last_offset, freeze=freeze)
        with pytest.raises(batchstore.Error, match="offsets"):
            module(IDS.flatten(), offsets)


@pytest.mark.parametrize(
    "run_backward",
    [
        lambda output: output.sgn().sum().backward(),
        lambda output: output.backward(output.detach()._neg_view()),
    ],
    ids=["zero_tensor", "negative_view"],
)
def test_bag_accepts_a_gradient_whose_memory_does_not_have_its_values(table, run_backward):
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(ALL_IDS), freeze=False, mode="sum")
    module = EmbeddingBag(table, "sum", freeze=False)
    for each in (module, reference):
        run_backward(each(IDS))
    assert_close(module.weight.grad.to_dense(), reference.weight.grad)


def test_per_sample_weights_and_last_offset_match_torch(table):
    options = {"mode": "sum", "include_last_offset": True, "freeze": False}
    module = EmbeddingBag(table, **options)
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(ALL_IDS), **options)
    weights = torch.linspace(0.5, 2, 9, requires_grad=True)
    check_training(table, module, reference, IDS.flatten(), OFFSETS, weights)
    outputs = [bag(IDS.flatten(), OFFSETS, weights).sum() for bag in (module, reference)]
    assert_close(*(torch.autograd.grad(output, weights) for output in outputs))


@pytest.mark.parametrize("dtype", ["float16", "bfloat16"])
def test_half_precision_tables_train(create_table, dtype):
    module = Embedding(create_table(dtype=dtype), freeze=False)
    module(torch.tensor([1, 1, 2])).float().sum().backward()
    SparseSGD(module, lr=0.5).step()
    assert_close(module(torch.tensor([1, 2]))[:, 0], torch.tensor([-1, -0.5], dtype=getattr(torch, dtype)))


def test_frozen_module_pickles_and_has_no_gradient(table):
    module = pickle.loads(pickle.dumps(Embedding(table, save_rows=False)))
    assert_close(module(IDS), table.get(IDS))
    assert not module(IDS).requires_grad
    assert module(IDS[:0]).shape == (0, 3, 4)
    with pytest.raises(batchstore.InvalidArgumentError, match="freeze=False"):
        SparseSGD(module, lr=1)


def test_invalid_input_is_refused(table, create_table):
    for ids in (torch.tensor([100]), torch.tensor([1.5]), Embedding(create_table()).prefetch(IDS)):
        with pytest.raises(batchstore.InvalidArgumentError):
            Embedding(table)(ids)


def test_recommendation_example_reaches_the_loss_of_a_local_table(local_cluster):
    command = [
        sys.executable,
        REPOSITORY / "examples/recommendation.py",
        "--cluster",
        local_cluster.cluster_file,
    ]
    output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True, timeout=600).stdout
    initial_loss, loss, local_loss = map(float, re.findall(r"loss: (\S+)", output))
    assert loss == pytest.approx(local_loss, rel=1e-3)
    assert loss < initial_loss / 10


def test_module_keeps_its_shape_when_the_table_grows(table):
    module = Embedding(table, freeze=False)
    state_dict = module.state_dict()
    table.resize(200)
    module = pickle.loads(ForkingPickler.dumps(module.double().float()))
    module.load_state_dict(state_dict)
    assert_close(module.state_dict(), state_dict)
    with pytest.raises(batchstore.InvalidArgumentError, match="id 100"):
        module(torch.tensor([100]))


def test_only_lookups_without_a_gradient_use_the_cache(local_cluster, table):
    with local_cluster.connect(cache_name="") as client:
        module = Embedding(client.open_table(table.name), freeze=False)
        for is_training, expected_hit_count in ((True, 0), (True, 0), (False, 0), (False, 100), (True, 100)):
            with torch.set_grad_enabled(is_training):
                assert torch.equal(module(ALL_IDS), table.get(ALL_IDS))
            assert client.get_statistics().cache_hits == expected_hit_count
