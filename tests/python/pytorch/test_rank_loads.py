"""A load is a collective of the declared ranks, and writes only values on which they agree."""

import datetime
import os
import random
import time
from unittest import mock

import pytest
import torch
from batchstore import NonFiniteError, OutcomeUnknownError, Put, Table, UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam, SparseSGD, declare_load_group, drop_snapshots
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
        expect_timeout(load_value, module, 3)
        assert not table.get(ALL_IDS).any()
    distributed.barrier()
    if rank == 0:
        with declare_load_group(False):
            load_value(module, 4)
            load_value(module, 5)
    model = DistributedDataParallel(module)
    assert module(ALL_IDS).eq(5).all()
    load_value(module, 4)
    step_all_rows(model, SparseSGD(module, lr=1))
    assert module(ALL_IDS).eq(3).all()


def check_load_before_the_state_broadcast(rank, table):
    """The other ranks get the rows of rank 0, as they would get its local weight."""
    module, group = Embedding(table, freeze=False), distributed.new_group([1, 2])
    get_store().set_timeout(datetime.timedelta(seconds=30))
    for loading_ranks in ([0], [0, 2], [0, 1, 2]):
        for value in (-1, len(loading_ranks)) if rank in loading_ranks else ():
            load_value(module, value)
        DistributedDataParallel(module)
        assert module(ALL_IDS).eq(len(loading_ranks)).all()
    if rank == 1:
        with pytest.raises(UnsupportedOperationError, match="would get those of rank 0"):
            load_value(module, 4)
    DistributedDataParallel(module)
    assert module(ALL_IDS).eq(3).all()
    if rank == 0:
        load_value(module, 5)
    distributed.utils._sync_module_states(module, distributed.group.WORLD, 2**20, 0, set())
    assert module(ALL_IDS).eq(5).all()
    distributed.barrier()
    if rank == 1:
        with declare_load_group(group):
            load_value(module, 6)
    if rank:
        DistributedDataParallel(module, process_group=group)
        assert module(ALL_IDS).eq(6).all()
    get_store().set_timeout(datetime.timedelta(seconds=300))


def check_repetition_after_a_slow_share(rank, table):
    """Rank 1 is still writing when the others time out and repeat the load."""
    module, put_rows = Embedding(table, freeze=False), Table.put

    def delay_put(*arguments):
        if rank == 1:
            get_store().wait(["has_raised/0", "has_raised/2"])
        else:
            get_store().set_timeout(datetime.timedelta(seconds=0.5))
        put_rows(*arguments)

    with mock.patch.object(Table, "put", delay_put), pytest.raises(OutcomeUnknownError):
        load_value(module, 1)
    get_store().set_timeout(datetime.timedelta(seconds=300))
    get_store().set(f"has_raised/{rank}", "1")
    load_value(module, 2)
    assert module(ALL_IDS).eq(2).all()


def check_late_start(rank, table):
    optimizer = Adagrad(module := Embedding(table, freeze=False), initial_accumulator_value=0.5)
    time.sleep(0.3 * rank)
    for value in (1, 2, 4, 1, 4):
        module.load_state_dict({"weight": (rows := torch.full((100, 4), float(value)))})
        optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: {"step": value, "sum": rows}}})
        rows.zero_()
        sums = optimizer.state_dict()["state"][0]["sum"]
        assert all(each.eq(value).all() for each in (module(ALL_IDS), module.state_dict()["weight"], sums))


def check_late_start_with_references(rank, table):
    module, checkpoints = Embedding(table, freeze=False, save_rows="snapshot"), [{}, {}]
    for value in (0, 1) if rank == 0 else ():
        table.put(ALL_IDS, torch.full((100, 4), float(value)))
        checkpoints[value] = module.state_dict()
    distributed.broadcast_object_list(checkpoints)
    time.sleep(0.3 * rank)
    for value, saved in enumerate(checkpoints):
        module.load_state_dict(saved)
        assert module(ALL_IDS).eq(value).all()
    assert table.get(ALL_IDS).eq(1).all()


def check_repeated_load_after_a_put(rank, table):
    load_value(module := Embedding(table, freeze=False), 1)
    distributed.barrier()
    table.put(ALL_IDS, torch.full((100, 4), 2.0))
    for loading_rank in range(3):
        distributed.barrier()
        if rank == loading_rank:
            expect_timeout(load_value, module, 1)
        assert module(ALL_IDS).eq(2).all()
    distributed.barrier()
    load_value(module, 1)
    assert module(ALL_IDS).eq(1).all()


def check_random_loads(rank, table):
    """Some ranks omit a load, load other values or are late by about the timeout."""
    module, generator, expected_value = Embedding(table, freeze=False), random.Random(0), 0
    get_store().set_timeout(datetime.timedelta(seconds=0.3))
    for value in range(1, 25):
        action = generator.choices(["load", "omit", "differ", "delay"], [10, 1, 1, 2], k=3)[rank]
        time.sleep(0.3 * (action == "delay"))
        outcome = "refused"
        try:
            if action != "omit":
                load_value(module, value + 0.5 * (action == "differ"))
                outcome = "loaded"
        except OutcomeUnknownError:
            outcome = "unknown"
        except UnsupportedOperationError:
            outcome = "refused"
        rows, outcomes = module(ALL_IDS), [None] * 3
        distributed.all_gather_object(outcomes, outcome)
        if outcome == "refused":
            assert outcomes == ["refused"] * 3
            assert rows.eq(expected_value).all()
        elif outcome == "loaded":
            assert rows.eq(value).all()
        expected_value = expected_value if outcome == "refused" else value
    get_store().set_timeout(datetime.timedelta(seconds=300))


def check_loads_of_different_tables(rank, table):
    other_table = table.client.open_table(f"{table.name}-other")
    with pytest.raises(UnsupportedOperationError, match="different values"):
        load_value(Embedding(other_table if rank == 2 else table, freeze=False), 1)
    assert not any(each.get(ALL_IDS).any() for each in (table, other_table))


def check_failed_share(rank, table):
    module = Embedding(table, freeze=False)
    with (
        mock.patch.object(Table, "put", side_effect=NonFiniteError("refused") if rank == 1 else None),
        pytest.raises(NonFiniteError if rank == 1 else OutcomeUnknownError),
    ):
        load_value(module, 1)
    load_value(module, 2)
    assert module(ALL_IDS).eq(2).all()


def check_queued_write_before_a_load(rank, table):
    table.client.enqueue_writes([Put(table, ALL_IDS, torch.full((100, 4), 9.0))] * 20 * rank)
    load_value(module := Embedding(table, freeze=False), 1)
    distributed.barrier()
    assert module(ALL_IDS).eq(1).all()


def check_round_trip_on_some_ranks(rank, table):
    """Only rank 0 loads its own entries, which alone would write nothing."""
    module = Embedding(table, freeze=False)
    step_all_rows(module, Adagrad(module, process_group=distributed.group.WORLD))
    saved = (optimizer := Adagrad(module)).state_dict()
    sums = saved["state"][0]["sum"]
    optimizer.load_state_dict(saved | {"state": {0: {"step": 0, "sum": sums.clone() if rank else sums}}})
    assert not table.open_optimizer_state("adagrad").get(ALL_IDS).any()


def check_forked_child(rank, table):
    module = Embedding(table, freeze=False).share_memory()
    if (process_id := os.fork()) == 0:
        try:
            load_value(module, 1)
        except UnsupportedOperationError as error:
            os._exit(0 if "forked child" in str(error) else 1)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0


def check_independent_trainers(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(module, SparseSGD(module, process_group=False))
    distributed.barrier()
    if rank == 1:
        with declare_load_group(False):
            load_value(module, 1)
    distributed.barrier()
    assert module(ALL_IDS).eq(1).all()


def check_optimizer_load_on_one_rank(rank, table):
    optimizer = SparseAdam(module := Embedding(table, freeze=False))
    distributed.barrier()
    if rank == 0:
        state = {"step": 300, "exp_avg": torch.zeros(100, 4), "exp_avg_sq": torch.zeros(100, 4)}
        with declare_load_group(False):
            optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: state}})
    with pytest.raises(UnsupportedOperationError, match="optimizers differ"):
        step_all_rows(DistributedDataParallel(module), optimizer)
    assert not table.get(ALL_IDS).any()


def check_subgroup(rank, table):
    """Rank 0 does not use the table."""
    group, module = distributed.new_group([1, 2]), Embedding(table, freeze=False)
    if rank:
        step_all_rows(
            DistributedDataParallel(module, process_group=group), SparseSGD(module, process_group=group)
        )
        with declare_load_group(group):
            load_value(module, 1)
        assert module(ALL_IDS).eq(1).all()


def check_state_broadcast(rank, table):
    """Lightning calls it before it evaluates."""
    large_table = table.client.open_table(f"{table.name}-large")
    model = torch.nn.Sequential(Embedding(table, freeze=False), Embedding(large_table), torch.nn.Linear(4, 1))
    if rank == 0:
        time.sleep(0.2)
        with declare_load_group(False):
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
    """Rank 0 has counted rank 1 when it times out, which is before rank 2 starts."""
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
    check_load_before_the_state_broadcast,
    check_repetition_after_a_slow_share,
    check_late_start,
    check_repeated_load_after_a_put,
    check_random_loads,
    check_loads_of_different_tables,
    check_failed_share,
    check_queued_write_before_a_load,
    check_round_trip_on_some_ranks,
    check_forked_child,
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
    client.create_table(f"{tables[CHECKS.index(check_loads_of_different_tables)].name}-other", 100, 4)
    run_ranks(tmp_path, run_checks, tables, rank_count=3)
