"""A load waits for each rank that uses the table, and writes only values on which they agree."""

import contextlib
import datetime
import time
from unittest import mock

import pytest
import torch
from batchstore import Table, UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam, SparseSGD, drop_snapshots
from batchstore.torch._rank_loads import _RankStatuses
from support.torch_models import ALL_IDS, requires_torch_2, run_ranks
from torch import distributed
from torch.nn.parallel import DistributedDataParallel

pytestmark = requires_torch_2


def get_store():
    return distributed.distributed_c10d._get_default_store()


def step_all_rows(model, optimizer):
    optimizer.zero_grad()
    model(ALL_IDS).sum().backward()
    optimizer.step()


def load_value(module, value):
    module.load_state_dict({"weight": torch.full((100, 4), float(value))})


def expect_timeout(function, *arguments, timeout_seconds=0.5):
    get_store().set_timeout(datetime.timedelta(seconds=timeout_seconds))
    with pytest.raises(UnsupportedOperationError, match=r"timeout.*does not load the same values"):
        function(*arguments)
    get_store().set_timeout(datetime.timedelta(seconds=300))


def check_load_on_one_rank(rank, table):
    model = DistributedDataParallel(module := Embedding(table, freeze=False))
    if rank == 0:
        expect_timeout(load_value, module, 5)
    step_all_rows(model, optimizer := Adagrad(model, lr=1))
    checkpoints = [(each, each.state_dict()) for each in (model, optimizer)]
    step_all_rows(model, optimizer)
    rows = table.get(ALL_IDS)
    for loading_rank, (owner, saved) in enumerate(checkpoints):
        if rank == loading_rank:
            expect_timeout(owner.load_state_dict, saved)
    distributed.barrier()
    assert torch.equal(module(ALL_IDS), rows)
    assert (table.open_optimizer_state("adagrad").get(ALL_IDS) == 2).all()
    for _ in range(2):
        for owner, saved in checkpoints:
            owner.load_state_dict(saved)
        step_all_rows(model, optimizer)
        assert torch.equal(table.get(ALL_IDS), rows)


def check_slow_reader(rank, table):
    """No collective separates the loads from the lookups, and no wrapper joins the ranks."""
    module = Embedding(table, freeze=False)
    module(ALL_IDS)
    distributed.barrier()
    for value in (1, 2, 1, 1, 3, 2, 3, 4):
        load_value(module, value)
        time.sleep(0.1 * (rank == value % 3))
        assert module(ALL_IDS).eq(value).all()
    for _ in range(3):
        module.load_state_dict({"weight": module.state_dict()["weight"] + 1})
    assert module(ALL_IDS).eq(7).all()


def check_different_loads(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(module, SparseSGD(module, lr=1, process_group=distributed.group.WORLD))
    for expected_value, value in ((-1, 1), (1, 2)):
        rows = torch.full((100, 4), 9.0)
        rows[-1] = rank == 1
        with pytest.raises(UnsupportedOperationError, match="different values"):
            module.load_state_dict({"weight": rows})
        assert module(ALL_IDS).eq(expected_value).all()
        load_value(module, value)
    assert module(ALL_IDS).eq(2).all()


def check_initial_load_on_one_rank(rank, table):
    module = Embedding(table, freeze=False)
    if rank == 0:
        time.sleep(0.2)
        load_value(module, 4)
        load_value(module, 5)
    model = DistributedDataParallel(module, init_sync=False)
    assert module(ALL_IDS).eq(5).all()
    load_value(module, 4)
    step_all_rows(model, SparseSGD(module, lr=1))
    assert module(ALL_IDS).eq(3).all()


def check_different_initial_loads(rank, table):
    module = Embedding(table, freeze=False)
    if rank == 0:
        load_value(module, 1)
    distributed.barrier()
    if rank == 1:
        expect_timeout(load_value, module, 2)
    assert table.get(ALL_IDS).eq(1).all()


def check_late_start(rank, table):
    """Rank 0 finishes all loads before the others start theirs."""
    optimizer = Adagrad(module := Embedding(table, freeze=False), initial_accumulator_value=0.5)
    if rank:
        get_store().wait(["has_loaded"])
    for value in (1, 2, 4, 1, 4):
        module.load_state_dict({"weight": (rows := torch.full((100, 4), float(value)))})
        optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: {"step": value, "sum": rows}}})
        rows.zero_()
        sums = optimizer.state_dict()["state"][0]["sum"]
        assert all(each.eq(value).all() for each in (module(ALL_IDS), module.state_dict()["weight"], sums))
        if rank and value == 2:
            with pytest.raises(UnsupportedOperationError, match="another rank has replaced"):
                step_all_rows(module, optimizer)
    get_store().set("has_loaded", "1")
    assert table.get(ALL_IDS).eq(4).all()


def check_late_start_with_references(rank, table):
    module, checkpoints = Embedding(table, freeze=False, save_rows="snapshot"), [{}, {}]
    for value in (0, 1) if rank == 0 else ():
        table.put(ALL_IDS, torch.full((100, 4), float(value)))
        checkpoints[value] = module.state_dict()
    distributed.broadcast_object_list(checkpoints)
    if rank:
        get_store().wait(["has_loaded_references"])
    for value, saved in enumerate(checkpoints):
        module.load_state_dict(saved)
        assert module(ALL_IDS).eq(value).all()
        if rank and not value:
            assert torch.equal(module.state_dict()["weight"], saved["weight"])
    get_store().set("has_loaded_references", "1")
    assert table.get(ALL_IDS).eq(1).all()


def check_repeated_load_during_a_late_load(rank, table):
    """The last finished load of rank 1 has the values of the third load of rank 0."""
    module, wait_for_agreement = Embedding(table, freeze=False), _RankStatuses._wait_for_agreement

    def delay_write(*arguments):
        is_current = wait_for_agreement(*arguments)
        get_store().set("has_agreed", "1")
        time.sleep(0.2)
        return is_current

    if rank == 0:
        load_value(module, 1)
        load_value(module, 2)
    distributed.barrier()
    if rank == 1:
        load_value(module, 1)
        with mock.patch.object(_RankStatuses, "_wait_for_agreement", delay_write):
            load_value(module, 2)
        get_store().set("has_written", "1")
        time.sleep(0.2)
    if rank < 2:
        get_store().wait(["has_agreed"])
        load_value(module, 1)
        get_store().wait(["has_written"])
        assert table.get(ALL_IDS).eq(1).all()


def check_independent_trainers(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(module, SparseSGD(module, process_group=False))
    distributed.barrier()
    if rank == 1:
        load_value(module, 1)
    distributed.barrier()
    assert module(ALL_IDS).eq(1).all()


def check_optimizer_load_on_one_rank(rank, table):
    optimizer = SparseAdam(module := Embedding(table, freeze=False))
    distributed.barrier()
    if rank == 0:
        state = {"step": 300, "exp_avg": torch.zeros(100, 4), "exp_avg_sq": torch.zeros(100, 4)}
        optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: state}})
    with pytest.raises(UnsupportedOperationError, match="optimizers differ"):
        step_all_rows(DistributedDataParallel(module), optimizer)
    assert not table.get(ALL_IDS).any()


def check_subgroup(rank, table):
    """Rank 2 does not use the table."""
    group, module = distributed.new_group([0, 1]), Embedding(table, freeze=False)
    if rank < 2:
        step_all_rows(
            DistributedDataParallel(module, process_group=group), SparseSGD(module, process_group=group)
        )
        load_value(module, 1)
        assert module(ALL_IDS).eq(1).all()


def check_state_broadcast(rank, table):
    """Lightning calls it before it evaluates."""
    large_table = table.client.open_table(f"{table.name}-large")
    model = torch.nn.Sequential(Embedding(table, freeze=False), Embedding(large_table), torch.nn.Linear(4, 1))
    if rank == 0:
        time.sleep(0.2)
        load_value(model[0], 7)
    model[2].bias.data.fill_(rank + 1)
    distributed.utils._sync_module_states(model, distributed.group.WORLD, 2**20, 0, set())
    assert model[0](ALL_IDS).eq(7).all()
    assert model[2].bias == 1


def check_prefetch_across_a_load(rank, table):
    module = Embedding(table, freeze=False)
    assert not module(prefetched := module.prefetch(ALL_IDS)).any()
    distributed.barrier()
    load_value(module, 1)
    assert module(prefetched).eq(1).all()


def check_slow_writer(rank, table):
    """Rank 1 has found the rows that differ before another rank writes them."""
    module, put_rows = Embedding(table, freeze=False), Table.put
    module(ALL_IDS)
    distributed.barrier()

    def delay_put(*arguments):
        if rank == 1:
            get_store().set("has_compared", "1")
            time.sleep(0.5)
        get_store().wait(["has_compared"])
        put_rows(*arguments)

    with mock.patch.object(Table, "put", delay_put):
        load_value(module, 1)
    if rank == 0:
        table.put(0, [7] * 4)
    distributed.barrier()
    assert table.get(0)[0] == 7


def check_abandoned_load(rank, table):
    """Rank 1 sees the load of rank 0, which times out before rank 2 starts."""
    (module := Embedding(table, freeze=False))(ALL_IDS)
    distributed.barrier()
    if rank == 2:
        get_store().wait(["has_timed_out"])
    expect_timeout(load_value, module, 1, timeout_seconds=2 if rank == 1 else 0.5)
    get_store().set("has_timed_out", "1")
    assert not table.get(ALL_IDS).any()


def check_reused_snapshot_name(rank, table):
    """A checkpoint may have any rank's reference, so drop_snapshots on rank 0 must keep that snapshot."""
    module = Embedding(table, freeze=False, save_rows="snapshot")
    optimizer = SparseSGD(module, process_group=distributed.group.WORLD)
    module.state_dict()
    step_all_rows(module, optimizer)
    if rank == 0:
        drop_snapshots(module, keep=[])
        module.state_dict()
    distributed.barrier()
    references = [None] * 3
    distributed.all_gather_object(references, module.state_dict()["weight"].tolist())
    assert references == [references[0]] * 3


CHECKS = [
    check_load_on_one_rank,
    check_slow_reader,
    check_different_loads,
    check_initial_load_on_one_rank,
    check_different_initial_loads,
    check_late_start,
    check_repeated_load_during_a_late_load,
    check_late_start_with_references,
    check_independent_trainers,
    check_optimizer_load_on_one_rank,
    check_subgroup,
    check_state_broadcast,
    check_prefetch_across_a_load,
    check_slow_writer,
    check_abandoned_load,
    check_reused_snapshot_name,
]


def run_checks(rank, tables):
    for check, table in zip(CHECKS, tables, strict=True):
        check(rank, table)
        distributed.barrier()


def test_three_ranks(client, create_table, tmp_path):
    tables = [create_table() for _ in CHECKS]
    client.create_table(f"{tables[CHECKS.index(check_state_broadcast)].name}-large", 2**36, 4)
    run_ranks(tmp_path, run_checks, tables, rank_count=3)


def load_after_the_other_rank_has_left(rank, table, directory):
    distributed.init_process_group("gloo", (directory / "rendezvous").as_uri(), rank=rank, world_size=2)
    (module := Embedding(table, freeze=False))(ALL_IDS)
    distributed.barrier()
    if rank == 0:
        load_value(module, 1)
    distributed.destroy_process_group()


def test_load_does_not_wait_for_a_rank_that_has_left(create_table, tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(load_after_the_other_rank_has_left, (table := create_table(), tmp_path), 2)
    assert table.get(ALL_IDS).eq(1).all()


def repeat_load_after_a_put(rank, table):
    load_value(module := Embedding(table, freeze=False), 1)
    distributed.barrier()
    table.put(ALL_IDS, torch.full((100, 4), 2.0))
    distributed.barrier()
    if rank == 0:  # Rank 1 may still be evaluating the rows of the put.
        get_store().set_timeout(datetime.timedelta(seconds=0.5))
        with contextlib.suppress(UnsupportedOperationError):
            load_value(module, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a put does not outdate the ranks' last load")
def test_repeated_load_after_a_put_waits_for_the_other_rank(create_table, tmp_path):
    run_ranks(tmp_path, repeat_load_after_a_put, table := create_table())
    assert table.get(ALL_IDS).eq(2).all()
