"""The differences from a local weight that raise no error before a write. See docs/training.md."""

import contextlib
import copy
import datetime
import gc
import multiprocessing

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseSGD
from support.local_cluster import wait_until
from support.torch_models import ALL_IDS, compare_with_local_model, requires_torch_2, run_ranks, run_steps

pytestmark = requires_torch_2


def load_on_first_rank(rank, table, output_file):
    module = Embedding(table, freeze=False)
    if rank == 0:
        with contextlib.suppress(UnsupportedOperationError):
            module.load_state_dict({"weight": torch.ones(100, 4)})
    torch.distributed.barrier()
    if rank == 1:
        torch.save(module(ALL_IDS).detach(), output_file)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the ranks may be independent trainers")
def test_load_without_a_wrapper_leaves_the_rows_of_the_other_rank(create_table, tmp_path):
    run_ranks(tmp_path, load_on_first_rank, create_table(), tmp_path / "output.pt")
    assert not torch.load(tmp_path / "output.pt").any()


def evaluate_after_different_loads(rank, table, output_file):
    """Lightning calls _sync_module_states in validate, test and predict."""
    from torch.distributed.utils import _sync_module_states

    model = torch.nn.Sequential(Embedding(table, freeze=False), torch.nn.Linear(4, 1))
    for loading_rank in (0, 1):
        if rank == loading_rank:
            model[0].load_state_dict({"weight": torch.full((100, 4), 7.0 + rank)})
        torch.distributed.barrier()
    with contextlib.suppress(UnsupportedOperationError):
        _sync_module_states(model, torch.distributed.group.WORLD, 2**20, 0, set())
        if rank == 0:
            torch.save(model[0](ALL_IDS).detach(), output_file)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the skipped broadcast compares no loads")
def test_a_state_broadcast_yields_the_rows_of_the_first_rank(create_table, tmp_path):
    output_file = tmp_path / "output.pt"
    run_ranks(tmp_path, evaluate_after_different_loads, create_table(), output_file)
    assert not output_file.exists() or (torch.load(output_file) == 7).all()


def increment_rows(rank, table):
    entry = Embedding(table, freeze=False).state_dict()["weight"]
    if rank == 1:
        wait_until(lambda: table.get(ALL_IDS).all(), "rank 0 has written")
    rows = entry + 1
    work = torch.distributed.all_reduce(torch.ones(1), async_op=True)
    entry.copy_(rows)
    work.wait()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="torch then counts started collectives only")
def test_unfinished_collective_is_no_barrier_without_the_flight_recorder(create_table, tmp_path, monkeypatch):
    monkeypatch.setenv("TORCH_FR_BUFFER_SIZE", "0")
    run_ranks(tmp_path, increment_rows, table := create_table())
    assert table.get(0)[0] == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load in place also only assigns the step")
def test_assigned_step_does_not_adopt_the_stored_state(create_table):
    module = Embedding(table := create_table(), freeze=False)
    module(ALL_IDS).sum().backward()
    Adagrad(module, lr=1).step()
    optimizer = Adagrad(module, lr=1)
    optimizer.state[module.weight]["step"] += 5
    with contextlib.suppress(UnsupportedOperationError):
        optimizer.step()
    assert table.get(0)[0] in (-1, -2)


def save_after_a_load_on_the_other_rank(rank, table, output_file):
    from safetensors.torch import save_file

    module = Embedding(table, freeze=False)
    torch.nn.parallel.DistributedDataParallel(module)
    torch.distributed.barrier()
    if rank == 1:
        module.load_state_dict({"weight": torch.ones(100, 4)})
    torch.distributed.barrier()
    if rank == 0:
        with contextlib.suppress(UnsupportedOperationError):
            save_file(module.state_dict(), output_file)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load also asks for the rows' address")
def test_safetensors_does_not_save_the_rows_of_another_rank(create_table, tmp_path):
    load_file = pytest.importorskip("safetensors.torch").load_file
    run_ranks(tmp_path, save_after_a_load_on_the_other_rank, create_table(), path := tmp_path / "rows")
    assert not (path.exists() and load_file(path)["weight"].any())


def step_in_forked_child(_, table):
    """Runs in a new process: autograd refuses to run in the fork of one that has used its threads."""
    torch.set_num_threads(1)
    module = Embedding(table, freeze=False)

    def step_all_rows():
        with contextlib.suppress(UnsupportedOperationError):
            module(ALL_IDS).sum().backward()
            SparseSGD(module, lr=1).step()

    child = multiprocessing.get_context("fork").Process(target=step_all_rows)
    child.start()
    child.join()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every table acts as after share_memory()")
def test_forked_child_does_not_train_the_rows_of_its_parent(create_table):
    torch.multiprocessing.spawn(step_in_forked_child, (table := create_table(),))
    assert not table.get(ALL_IDS).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="row_step follows training, but step does not")
def test_adam_takes_the_step_count_of_an_uncopied_state_dict(create_table):
    def load_twice(model):
        optimizer = model.make_optimizer("SparseAdam")
        run_steps(model, optimizer)
        optimizer.load_state_dict(saved := optimizer.state_dict())
        run_steps(model, optimizer)
        optimizer.load_state_dict(copy.deepcopy(saved))
        return run_steps(model, optimizer)

    compare_with_local_model(create_table(), load_twice)


@pytest.mark.xfail(strict=True, raises=UnsupportedOperationError, reason="state_dict may also precede a save")
def test_superseded_optimizer_can_be_loaded_in_place(create_table):
    module = Embedding(create_table(), freeze=False)
    module(ALL_IDS).sum().backward()
    (first := Adagrad(module)).step()
    (second := Adagrad(module)).load_state_dict(saved := copy.deepcopy(first.state_dict()))
    second.step()
    first.state_dict()["state"][0]["sum"].copy_(saved["state"][0]["sum"])


def load_different_values_after_a_load_on_one_rank(rank, table):
    module, group = Embedding(table, freeze=False), torch.distributed.group.WORLD
    torch.nn.parallel.DistributedDataParallel(module)
    gc.collect()
    if rank == 0:
        module.load_state_dict({"weight": torch.ones(100, 4)})
    _optimizer = SparseSGD(module, process_group=group)
    torch.distributed.barrier()
    with contextlib.suppress(UnsupportedOperationError):
        module.load_state_dict({"weight": torch.full((100, 4), 2.0 + rank)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a step realigns the ranks' writes")
def test_different_loads_write_nothing_after_a_load_on_one_rank(create_table, tmp_path):
    run_ranks(tmp_path, load_different_values_after_a_load_on_one_rank, table := create_table())
    assert table.get(ALL_IDS).eq(1).all()


def load_different_values_before_the_first_step(rank, table):
    module = Embedding(table, freeze=False)
    _optimizer = SparseSGD(module, process_group=torch.distributed.group.WORLD)
    with contextlib.suppress(UnsupportedOperationError):
        module.load_state_dict({"weight": torch.full((100, 4), 1.0 + rank)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first step joins the group")
def test_different_loads_write_nothing_before_the_first_step(create_table, tmp_path):
    run_ranks(tmp_path, load_different_values_before_the_first_step, table := create_table())
    assert not table.get(ALL_IDS).any()


def load_after_a_restart(rank, table):
    """The store has the key that rank 1 set after the same broadcast of an earlier run."""
    module, store = Embedding(table, freeze=False), torch.distributed.distributed_c10d._get_default_store()
    store.set("batchstore/writers/0/1/1", "1")
    module(ALL_IDS)
    torch.distributed.broadcast(torch.ones(1), 0)
    if rank == 0:
        store.set_timeout(datetime.timedelta(seconds=1))
        with contextlib.suppress(UnsupportedOperationError):
            module.load_state_dict({"weight": torch.ones(100, 4)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the keys do not identify the run")
def test_load_after_a_restart_waits_for_the_other_rank(create_table, tmp_path):
    run_ranks(tmp_path, load_after_a_restart, table := create_table())
    assert not table.get(ALL_IDS).any()
