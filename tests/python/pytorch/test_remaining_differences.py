"""The differences from a local weight that raise no error before a write. See docs/training.md."""

import contextlib
import copy

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, SparseSGD
from support.local_cluster import wait_until
from support.torch_models import ALL_IDS, compare_with_local_model, requires_torch_2, run_ranks, run_steps


def step_all_rows(module):
    module(ALL_IDS).sum().backward()
    SparseSGD(module, lr=1).step()


def load_on_first_rank(rank, table, output_file):
    model = torch.nn.parallel.DistributedDataParallel(Embedding(table, freeze=False))
    saved = copy.deepcopy(model.state_dict())
    step_all_rows(model)
    torch.distributed.barrier()
    if rank == 0:
        model.load_state_dict(saved)
    torch.distributed.barrier()
    if rank == 1:
        with contextlib.suppress(UnsupportedOperationError):
            torch.save(model.module(ALL_IDS).detach(), output_file)


@requires_torch_2
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the ranks share the rows, so their replicas cannot diverge"
)
def test_load_on_one_rank_leaves_the_rows_of_the_other(create_table, tmp_path):
    run_ranks(tmp_path, load_on_first_rank, create_table(), tmp_path / "output.pt")
    assert (tmp_path / "output.pt").exists()
    assert torch.load(tmp_path / "output.pt").eq(-1).all()


def increment_rows(rank, table):
    entry = Embedding(table, freeze=False).state_dict()["weight"]
    if rank == 1:
        wait_until(lambda: table.get(ALL_IDS).all(), "rank 0 has written")
    rows = entry + 1
    work = torch.distributed.all_reduce(torch.ones(1), async_op=True)
    entry.copy_(rows)
    work.wait()


@requires_torch_2
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="torch counts started collectives only")
def test_unfinished_collective_is_no_barrier(create_table, tmp_path):
    run_ranks(tmp_path, increment_rows, table := create_table())
    assert table.get(0)[0] == 1


def use_weight_as_data(table):
    local = torch.nn.Embedding(100, 4)
    with contextlib.suppress(RuntimeError):
        local.weight.data = Embedding(table).weight
        local(ALL_IDS)


@pytest.mark.xfail(
    torch.__version__ < "2", strict=True, raises=AssertionError, reason="it reads a null pointer"
)
def test_weight_assigned_to_data_does_not_crash(table):
    process = torch.multiprocessing.get_context("spawn").Process(target=use_weight_as_data, args=(table,))
    process.start()
    process.join()
    assert process.exitcode == 0


def load_new_state_while_frozen(model, optimizer):
    optimizer.load_state_dict(model.requires_grad_(False).make_optimizer("Adagrad").state_dict())
    model.requires_grad_()


def step_optimizer_that_loaded_the_state(model, optimizer):
    other = model.make_optimizer("Adagrad")
    other.load_state_dict(optimizer.state_dict())  # In torch 2, both now share the tensor `step`.
    run_steps(model, other)


def load_state_dict_from_before_a_drop(model, optimizer):
    saved = optimizer.state_dict()
    if model.has_table():
        model.embedding.table.drop_optimizer_state("adagrad")
    optimizer.load_state_dict(saved)


@requires_torch_2
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a table has one state for all optimizers")
@pytest.mark.parametrize(
    "change_state",
    [load_new_state_while_frozen, step_optimizer_that_loaded_the_state, load_state_dict_from_before_a_drop],
)
def test_uncopied_state_dict_matches_torch(table, change_state):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("Adagrad", lr_decay=0.5))
        change_state(model, optimizer)
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)
