"""The differences from a local weight that raise no error before a write. See docs/training.md."""

import contextlib
import copy
import datetime
import gc

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseSGD
from support.local_cluster import wait_until
from support.torch_models import ALL_IDS, compare_with_local_model, requires_torch_2, run_ranks, run_steps
from torch.multiprocessing import ProcessRaisedException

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a load in place also only assigns the step")
def test_assigned_step_does_not_adopt_an_unsaved_state(create_table):
    module = Embedding(table := create_table(), freeze=False, save_rows=False)
    module(ALL_IDS).sum().backward()
    Adagrad(module, lr=1).step()
    optimizer = Adagrad(module, lr=1)
    optimizer.state[module.weight]["step"] += 5
    with contextlib.suppress(UnsupportedOperationError):
        optimizer.step()
    assert table.get(0)[0] in (-1, -2)


def train_in_forked_ranks(_, table, directory):
    """Runs in a new process: autograd refuses to run in the fork of one that has used its threads."""
    torch.set_num_threads(1)
    module = Embedding(table, freeze=False)

    def step_all_rows(_):
        with contextlib.suppress(UnsupportedOperationError):
            module(ALL_IDS).sum().backward()
            SparseSGD(module, lr=1, process_group=torch.distributed.group.WORLD).step()

    run_ranks(directory, step_all_rows, start_method="fork")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Lightning forks its ranks in a notebook")
def test_forked_ranks_do_not_train_the_rows_of_their_parent(create_table, tmp_path):
    torch.multiprocessing.spawn(train_in_forked_ranks, (table := create_table(), tmp_path))
    assert not table.get(ALL_IDS).any()


def load_after_a_send(rank, table, output_file):
    """Rank 1 has sent its result to rank 0, while rank 2 is still evaluating."""
    module = Embedding(table, freeze=False)
    store = torch.distributed.distributed_c10d._get_default_store()
    if rank == 0:
        torch.distributed.recv(torch.ones(1), 1)
    elif rank == 1:
        module(ALL_IDS)
        torch.distributed.send(torch.ones(1), 0)
        store.set_timeout(datetime.timedelta(seconds=1))
        with contextlib.suppress(UnsupportedOperationError):
            module.load_state_dict({"weight": torch.ones(100, 4)})
        store.set("has_loaded", "1")
    else:
        store.wait(["has_loaded"])
        torch.save(module(ALL_IDS).detach(), output_file)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="monitored_barrier is counted in the same way")
def test_send_is_no_barrier(create_table, tmp_path):
    run_ranks(tmp_path, load_after_a_send, create_table(), tmp_path / "output.pt", rank_count=3)
    assert not torch.load(tmp_path / "output.pt").any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy between aliases writes nothing")
def test_sums_that_were_copied_to_a_second_optimizer_are_independent(create_table):
    module = Embedding(table := create_table(), freeze=False)
    first, second = Adagrad(module, lr=1), Adagrad(module, lr=1)
    module(ALL_IDS[:2]).sum().backward()
    first.step()
    with contextlib.suppress(UnsupportedOperationError):
        second.state[module.weight]["sum"].copy_(first.state[module.weight]["sum"])
        first.state[module.weight]["sum"].zero_()
        second.step()
    assert table.get(0)[0] in (-1, pytest.approx(-1 - 0.5**0.5))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a state dict with step 0 passes for a new one")
def test_uncopied_state_dict_of_a_reset_adam_follows_training(create_table):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("SparseAdam"))
        optimizer.state[model.embedding.weight]["step"] = 0
        saved = optimizer.state_dict()
        run_steps(model, optimizer)
        return saved["state"][0]["step"]

    compare_with_local_model(create_table(), train_model)


def load_after_a_barrier_in_a_temporary_group(_, table):
    module = Embedding(table, freeze=False)
    module(ALL_IDS)
    torch.distributed.barrier(group := torch.distributed.new_group(backend="gloo"))
    torch.distributed.destroy_process_group(group)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


@pytest.mark.xfail(strict=True, raises=ProcessRaisedException, reason="only existing groups are counted")
def test_collective_of_a_destroyed_group_is_a_barrier(create_table, tmp_path):
    run_ranks(tmp_path, load_after_a_barrier_in_a_temporary_group, create_table())


def load_after_a_gather_and_an_unpaired_load(rank, table, early_table):
    """Rank 1 has not read the first checkpoint yet, so the second load of rank 2 must wait and time out."""
    early_module, module = Embedding(early_table, freeze=False), Embedding(table, freeze=False)
    store = torch.distributed.distributed_c10d._get_default_store()
    torch.nn.parallel.DistributedDataParallel(early_module)
    gc.collect()
    _model = torch.nn.parallel.DistributedDataParallel(module)
    for each in (early_module, module):
        each.load_state_dict({"weight": torch.ones(100, 4)})
    torch.distributed.barrier()
    if rank == 1:
        store.wait(["has_loaded"])
    output = module(ALL_IDS).detach()
    torch.distributed.gather(output, [output.clone() for _ in range(3)] if rank == 0 else None)
    if rank == 2:
        store.set_timeout(datetime.timedelta(seconds=1))
        with contextlib.suppress(UnsupportedOperationError):
            module.load_state_dict({"weight": torch.full((100, 4), 2.0)})
        store.set("has_loaded", "1")
    assert output.eq(1).all()


@pytest.mark.xfail(strict=True, raises=ProcessRaisedException, reason="only a step resumes the pairing")
def test_load_under_a_wrapper_waits_after_a_load_of_an_earlier_table(create_table, tmp_path):
    run_ranks(
        tmp_path, load_after_a_gather_and_an_unpaired_load, create_table(), create_table(), rank_count=3
    )


def train_copy_of_wrapper(rank, table):
    model = torch.nn.Sequential(Embedding(table, freeze=False), torch.nn.Linear(4, 1))
    copied_model = copy.deepcopy(torch.nn.parallel.DistributedDataParallel(model))
    output = copied_model(torch.tensor([rank]))
    with pytest.raises(UnsupportedOperationError, match="wrap it again"):
        output.sum().backward()
    wrapped_again = torch.nn.parallel.DistributedDataParallel(copy.deepcopy(copied_model.module))
    wrapped_again(torch.tensor([rank])).sum().backward()
    assert wrapped_again.module[0].weight.grad.to_dense().any(dim=1).sum() == 2


def test_copy_of_a_wrapper_refuses_gradients_that_it_would_not_average(create_table, tmp_path):
    run_ranks(tmp_path, train_copy_of_wrapper, create_table())


def write_column_after_different_loads(rank, table):
    module = Embedding(table, freeze=False)
    for loading_rank in (1, 0):
        if rank == loading_rank:
            module.load_state_dict({"weight": torch.full((100, 4), rank + 1.0)})
        torch.distributed.barrier()
    torch.distributed.utils._sync_module_states(
        torch.nn.Sequential(module, torch.nn.Linear(1, 1)), torch.distributed.group.WORLD, 1 << 20, 0, set()
    )
    torch.distributed.barrier()
    if rank == 0:
        wait_until(lambda: not table.get(range(100))[:, 1].any(), "rank 1 has written the column")
    module.state_dict()["weight"][:, 1].zero_()


@pytest.mark.xfail(strict=True, raises=ProcessRaisedException, reason="the check includes the written column")
def test_column_write_follows_different_loads_and_a_state_broadcast(create_table, tmp_path):
    run_ranks(tmp_path, write_column_after_different_loads, create_table())
