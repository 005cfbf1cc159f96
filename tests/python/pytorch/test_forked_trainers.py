"""A forked child has a private copy of a local weight, unless its parent has called share_memory."""

import multiprocessing
from multiprocessing.reduction import ForkingPickler

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseSGD
from support.torch_models import ALL_IDS, requires_torch_2, run_ranks


def run_in_forked_child(function):
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join()
    assert child.exitcode == 0


def step_all_rows(model):
    model.zero_grad()
    model(ALL_IDS).sum().backward()
    SparseSGD(model, lr=1).step()


def check_private_weight(table):
    module = Embedding(table, freeze=False)
    optimizer = Adagrad(module)

    def check_child():
        assert not module(ALL_IDS).any()
        for write_table in (
            lambda: step_all_rows(module),
            lambda: module.load_state_dict({"weight": torch.ones(100, 4)}),
            lambda: (optimizer.state[module.weight]["sum"].fill_(1), optimizer.step()),
        ):
            with pytest.raises(UnsupportedOperationError, match="share_memory"):
                write_table()

    run_in_forked_child(check_child)
    assert not table.get(ALL_IDS).any()
    assert not optimizer.state[module.weight]["sum"].any()
    step_all_rows(module)
    assert table.get(ALL_IDS).eq(-1).all()


def check_shared_weights(table):
    for count, share_weight in enumerate(
        [torch.nn.Module.share_memory, lambda model: model[0].weight.share_memory_()], 1
    ):
        model = torch.nn.Sequential(Embedding(table)).requires_grad_()
        share_weight(model)
        run_in_forked_child(lambda model=model: step_all_rows(model))
        assert table.get(ALL_IDS).eq(-count).all()


def check_pickled_weight(table):
    ForkingPickler.dumps(module := Embedding(table).requires_grad_())
    run_in_forked_child(lambda: step_all_rows(module))
    assert table.get(ALL_IDS).eq(-1).all()


def check_weight_that_the_child_shares(table):
    module = Embedding(table, freeze=False)

    def check_child():
        for share_weight in (ForkingPickler.dumps, torch.nn.Module.share_memory):
            share_weight(module)
            with pytest.raises(UnsupportedOperationError, match="share_memory"):
                step_all_rows(module)

    run_in_forked_child(check_child)
    assert not table.get(ALL_IDS).any()


def check_shared_optimizer(table):
    module = Embedding(table, freeze=False).share_memory()
    (optimizer := Adagrad(module)).share_memory()
    run_in_forked_child(lambda: optimizer.step(lambda: module(ALL_IDS).sum().backward()))
    assert (table.open_optimizer_state("adagrad").get(ALL_IDS) == 1).all()


def check_module_of_the_child(table):
    module = Embedding(table, freeze=False)
    run_in_forked_child(lambda: step_all_rows(Embedding(table, freeze=False)))
    assert module(ALL_IDS).eq(-1).all()


def run_check(_, check, *arguments):
    """Runs in a new process: autograd refuses to run in the fork of one that has used its threads."""
    torch.set_num_threads(1)
    check(*arguments)


@pytest.mark.parametrize(
    "check",
    [
        check_private_weight,
        check_shared_weights,
        check_pickled_weight,
        check_weight_that_the_child_shares,
        check_shared_optimizer,
        check_module_of_the_child,
    ],
)
def test_forked_child(create_table, check):
    torch.multiprocessing.spawn(run_check, (check, create_table()))


def check_forked_ranks(table, directory):
    module = Embedding(table, freeze=False)

    def train_rank(_):
        module.load_state_dict({"weight": torch.full((100, 4), 3.0)})
        step_all_rows(torch.nn.parallel.DistributedDataParallel(module))
        assert module(ALL_IDS).eq(2).all()

    run_ranks(directory, train_rank, start_method="fork")


@requires_torch_2
def test_forked_ranks_train_an_inherited_module(create_table, tmp_path):
    torch.multiprocessing.spawn(run_check, (check_forked_ranks, create_table(), tmp_path))


def test_conversion_ends_the_sharing_of_a_weight(table):
    module = Embedding(table, freeze=False)
    assert not module.weight.is_shared()
    assert module.share_memory().float().weight.is_shared()
    assert not module.double().weight.is_shared()
