"""Ranks share a table, so a rank raises where its local replica would differ from it."""

import contextlib
import copy
import datetime
import gc
import time

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, SparseAdam, SparseSGD
from support.torch_models import ALL_IDS, requires_torch_2, run_ranks
from torch.distributed import barrier
from torch.nn.parallel import DistributedDataParallel

pytestmark = requires_torch_2


def step_all_rows(model, optimizer):
    optimizer.zero_grad()
    model(ALL_IDS).sum().backward()
    optimizer.step()


def load_values(module, *values):
    barrier()
    for value in values:
        module.load_state_dict({"weight": torch.full((100, 4), float(value))})
    barrier()


def check_row_loads(rank, table):
    module = Embedding(table, freeze=False)
    load_values(module, *[[1], []][rank])
    DistributedDataParallel(module)  # It would broadcast the rows of rank 0. Later loads do not wait for it.
    assert module(ALL_IDS).eq(1).all()
    load_values(module, *[[2, 1], []][rank])  # As for the evaluation of averaged rows.
    assert module(ALL_IDS).eq(1).all()
    for value in (3, 5):  # The second time, rank 1 has loaded other values itself.
        load_values(module, *[[value], []][rank])
        for read_rows in (lambda: module(ALL_IDS), module.state_dict()["weight"].clone):
            if rank == 0:
                assert read_rows().eq(value).all()
            else:
                with pytest.raises(UnsupportedOperationError, match="another rank has overwritten"):
                    read_rows()
        load_values(module, 4)
        assert module(ALL_IDS).eq(4).all()
    for writing_rank in range(2):
        barrier()
        if rank == writing_rank:
            module.state_dict()["weight"][7].zero_()
    assert not module(ALL_IDS)[7].any()


def check_state_loads(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(DistributedDataParallel(module), optimizer := SparseAdam(module, lr=1))
    saved = copy.deepcopy(optimizer.state_dict())
    step_all_rows(DistributedDataParallel(module), optimizer)
    if rank == 0:
        optimizer.load_state_dict(saved)
    barrier()
    if rank == 1:
        with pytest.raises(UnsupportedOperationError, match="another rank"):
            copy.deepcopy(optimizer.state_dict())
    with pytest.raises(UnsupportedOperationError, match="optimizers differ"):
        step_all_rows(DistributedDataParallel(module), optimizer)
    if rank == 1:
        optimizer.load_state_dict(saved)
    step_all_rows(DistributedDataParallel(module), optimizer)
    assert table.get(0)[0] == pytest.approx(-3, abs=1e-4)


def check_initial_loads(rank, table):
    module = Embedding(table, freeze=False)
    with pytest.raises(UnsupportedOperationError, match="barrier"):
        module.load_state_dict({"weight": module(ALL_IDS) + 1})
    for order in ((1, 0), (0, 1)):
        for writing_rank in order:
            load_values(module, *[rank + 1] * (rank == writing_rank))
        DistributedDataParallel(module)
        if order[-1] == 0:
            assert module(ALL_IDS).eq(1).all()
        elif rank == 0:
            with pytest.raises(UnsupportedOperationError, match="another rank has overwritten"):
                module(ALL_IDS)


def check_loads_after_a_restart(rank, table):
    """The store holds what a rank of an earlier run could leave: an index of the log without its entry."""
    torch.distributed.distributed_c10d._world.pg_map[torch.distributed.group.WORLD][1].add(
        "batchstore/changes", 1
    )
    check_row_loads(rank, table)


@pytest.mark.parametrize(
    "check_loads", [check_initial_loads, check_row_loads, check_state_loads, check_loads_after_a_restart]
)
def test_rank_does_not_use_what_only_another_has_loaded(create_table, tmp_path, check_loads):
    run_ranks(tmp_path, check_loads, create_table())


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


def test_a_state_broadcast_yields_the_rows_of_the_first_rank(create_table, tmp_path):
    output_file = tmp_path / "output.pt"
    run_ranks(tmp_path, evaluate_after_different_loads, create_table(), output_file)
    assert not output_file.exists() or (torch.load(output_file) == 7).all()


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


def test_safetensors_does_not_save_the_rows_of_another_rank(create_table, tmp_path):
    load_file = pytest.importorskip("safetensors.torch").load_file
    run_ranks(tmp_path, save_after_a_load_on_the_other_rank, create_table(), path := tmp_path / "rows")
    assert not (path.exists() and load_file(path)["weight"].any())


def evaluate_between_training_runs(rank, table):
    """Follows Lightning's validate, fit and test, on two tied modules."""
    from torch.distributed.utils import _sync_module_states

    model = torch.nn.Sequential(Embedding(table, freeze=False))
    model[0].tied = Embedding(table, freeze=False)
    for value in (1.0, 5.0):
        torch.distributed.barrier()
        if rank == 0 or value == 5:
            model[0].tied.load_state_dict({"weight": torch.full((100, 4), value)})
        for _ in range(2):
            _sync_module_states(model, torch.distributed.group.WORLD, 2**20, 0, set())
            assert model(ALL_IDS).eq(value).all()
        wrapper = torch.nn.parallel.DistributedDataParallel(model)
        model.zero_grad()
        wrapper(ALL_IDS).sum().backward()
        SparseSGD(model, lr=1).step()
        assert model(ALL_IDS).eq(value - 1).all()
        del wrapper


def test_state_broadcast_accepts_equal_loads_and_one_on_the_first_rank(create_table, tmp_path):
    run_ranks(tmp_path, evaluate_between_training_runs, create_table())


def evaluate_after_a_late_load(rank, table):
    from torch.distributed.utils import _sync_module_states

    module = Embedding(table, freeze=False)
    module(ALL_IDS)
    barrier()
    if rank == 0:
        time.sleep(1)
        module.load_state_dict({"weight": torch.ones(100, 4)})
    _sync_module_states(torch.nn.Sequential(module), torch.distributed.group.WORLD, 2**20, 0, set())
    assert module(ALL_IDS).eq(1).all()


def test_state_broadcast_of_only_tables_waits_for_the_first_rank(create_table, tmp_path):
    run_ranks(tmp_path, evaluate_after_a_late_load, create_table())


def broadcast_state(module):
    from torch.distributed.utils import _sync_module_states

    barrier()
    _sync_module_states(
        torch.nn.Sequential(module, torch.nn.Linear(4, 1)), torch.distributed.group.WORLD, 2**20, 0, set()
    )


def check_put_between_state_broadcasts(rank, table, loading_ranks):
    module = Embedding(table, freeze=False)
    if rank in loading_ranks:
        module.load_state_dict({"weight": torch.ones(100, 4)})
    broadcast_state(module)
    if rank == 0:
        table.put(ALL_IDS, torch.full((100, 4), 3.0))
    barrier()
    module.state_dict()["weight"][0].zero_()
    broadcast_state(module)
    assert module(ALL_IDS[1:]).eq(3).all()


def check_solo_load_before_the_first_step(rank, table):
    module = Embedding(table, freeze=False)
    _optimizer = SparseSGD(module, process_group=torch.distributed.group.WORLD)
    torch.distributed.distributed_c10d._get_default_store().set_timeout(datetime.timedelta(seconds=30))
    broadcast_state(module)
    if rank == 0:
        module.load_state_dict({"weight": torch.ones(100, 4)})
    broadcast_state(module)
    assert module(ALL_IDS).eq(1).all()


def check_put_after_a_solo_load_between_state_broadcasts(rank, table):
    module = Embedding(table, freeze=False)
    load_values(module, 1)
    broadcast_state(module)
    if rank == 0:
        module.load_state_dict({"weight": torch.full((100, 4), 2.0)})
    broadcast_state(module)
    if rank == 0:
        table.put(ALL_IDS, torch.full((100, 4), 3.0))
    barrier()
    assert module(ALL_IDS).eq(3).all()


@pytest.mark.parametrize(
    "check_rank",
    [check_put_after_a_solo_load_between_state_broadcasts, check_solo_load_before_the_first_step],
)
def test_state_broadcast_does_not_restrict_later_writes(create_table, tmp_path, check_rank):
    run_ranks(tmp_path, check_rank, create_table())


@pytest.mark.xfail(
    strict=True, raises=torch.multiprocessing.ProcessRaisedException, reason="rank 0 verifies its load again"
)
@pytest.mark.parametrize("loading_ranks", [(0,), (0, 1)])
def test_put_can_follow_a_load_and_a_state_broadcast(create_table, tmp_path, loading_ranks):
    run_ranks(tmp_path, check_put_between_state_broadcasts, create_table(), loading_ranks)


def write_column_after_different_loads(rank, table, last_rank):
    module = Embedding(table, freeze=False)
    for loading_rank in (1 - last_rank, last_rank):
        if rank == loading_rank:
            module.load_state_dict({"weight": torch.full((100, 4), 1.0 + rank)})
        barrier()
    _model = DistributedDataParallel(module)
    column = module.state_dict()["weight"][:, 1]
    if last_rank == 0:
        column.zero_()
        assert module(ALL_IDS).eq(torch.tensor([1, 0, 1, 1])).all()
    elif rank == 0:
        torch.distributed.distributed_c10d._get_default_store().set_timeout(datetime.timedelta(seconds=5))
        for _ in range(2):
            with pytest.raises(UnsupportedOperationError, match="another rank has overwritten"):
                column.zero_()
        assert table.get(ALL_IDS).eq(2).all()


@pytest.mark.parametrize("last_rank", [0, 1])
def test_column_write_keeps_only_the_initial_rows_of_the_first_rank(create_table, tmp_path, last_rank):
    run_ranks(tmp_path, write_column_after_different_loads, create_table(), last_rank)


def check_put_after_two_loads_and_a_state_broadcast(rank, table):
    module = Embedding(table, freeze=False)
    load_values(module, 1)
    if rank == 0:
        module.load_state_dict({"weight": torch.full((100, 4), 2.0)})
    broadcast_state(module)
    if rank == 0:
        table.put(ALL_IDS, torch.full((100, 4), 3.0))
    barrier()
    assert module(ALL_IDS).eq(3).all()


@pytest.mark.xfail(
    strict=True, raises=torch.multiprocessing.ProcessRaisedException, reason="rank 0 still expects its load"
)
def test_put_can_follow_different_loads_and_a_state_broadcast(create_table, tmp_path):
    run_ranks(tmp_path, check_put_after_two_loads_and_a_state_broadcast, create_table())


def check_solo_load_after_training_with_a_wrapper(rank, table):
    module = Embedding(table, freeze=False)
    _optimizer = SparseSGD(module, process_group=torch.distributed.group.WORLD)
    step_all_rows(DistributedDataParallel(module), SparseSGD(module))
    gc.collect()
    barrier()
    if rank == 0:
        torch.distributed.distributed_c10d._get_default_store().set_timeout(datetime.timedelta(seconds=1))
        module.load_state_dict({"weight": torch.ones(100, 4)})


@pytest.mark.xfail(
    strict=True, raises=torch.multiprocessing.ProcessRaisedException, reason="any trainer's step counts"
)
def test_unstepped_optimizer_allows_a_solo_load_after_training(create_table, tmp_path):
    run_ranks(tmp_path, check_solo_load_after_training_with_a_wrapper, create_table())
