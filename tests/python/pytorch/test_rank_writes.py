"""Ranks that train one table together write it together, or raise before any of them writes."""

import copy
import datetime
import gc
import time
from unittest import mock

import pytest
import torch
from batchstore import UnavailableError, UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam, SparseSGD
from batchstore.torch._matrix import StepCountMatrix
from support.local_cluster import wait_until
from support.torch_models import ALL_IDS, requires_torch_2, run_ranks
from torch import distributed
from torch.multiprocessing import ProcessRaisedException
from torch.nn.parallel import DistributedDataParallel

pytestmark = requires_torch_2


def step_all_rows(model, optimizer):
    optimizer.zero_grad()
    model(ALL_IDS).sum().backward()
    optimizer.step()


def set_store_timeout(seconds):
    distributed.distributed_c10d._get_default_store().set_timeout(datetime.timedelta(seconds=seconds))


def check_load_on_one_rank(rank, table):
    model = DistributedDataParallel(Embedding(table, freeze=False))
    step_all_rows(model, optimizer := Adagrad(model, lr=1))
    checkpoints = [(each, copy.deepcopy(each.state_dict())) for each in (model, optimizer)]
    step_all_rows(model, optimizer)
    rows = table.get(ALL_IDS)
    for loading_rank, (owner, saved) in enumerate(checkpoints):
        distributed.barrier()
        if rank == loading_rank:
            set_store_timeout(1)
            with pytest.raises(UnsupportedOperationError, match="only some ranks write"):
                owner.load_state_dict(saved)
            set_store_timeout(300)
    distributed.barrier()
    assert torch.equal(model.module(ALL_IDS), rows)
    assert (table.open_optimizer_state("adagrad").get(ALL_IDS) == 2).all()
    distributed.barrier()
    for owner, saved in checkpoints:
        owner.load_state_dict(saved)
    step_all_rows(model, optimizer)
    assert torch.equal(table.get(ALL_IDS), rows)


def check_timeout_of_a_second_group(rank, table):
    """Rank 1 loads after the default group's timeout has expired for rank 0."""
    group = distributed.new_group(timeout=datetime.timedelta(seconds=300))
    model = DistributedDataParallel(module := Embedding(table, freeze=False), process_group=group)
    step_all_rows(model, SparseSGD(module))
    distributed.barrier()
    set_store_timeout(0.1 if rank == 0 else 300)
    delay_second_rank(rank, lambda: False)
    if rank == 1:
        time.sleep(1)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


def check_different_loads(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(module, _optimizer := SparseSGD(module, lr=1, process_group=distributed.group.WORLD))
    rows = torch.ones(100, 4)
    rows[-1] = rank
    distributed.barrier()
    with pytest.raises(UnsupportedOperationError, match="different values"):
        module.load_state_dict({"weight": rows})
    assert module(ALL_IDS).eq(-1).all()


def check_loads_in_different_orders(rank, table):
    model = DistributedDataParallel(Embedding(table, freeze=False))
    step_all_rows(model, optimizer := Adagrad(model))
    entries = [model.module.state_dict()["weight"], optimizer.state[model.module.weight]["sum"]]
    distributed.barrier()
    for entry in entries[:: 1 - 2 * rank]:
        entry.copy_(torch.full((100, 4), 3.0))
    distributed.barrier()
    assert all(entry.eq(3).all() for entry in entries)


def check_load_before_a_second_wrapper(rank, table):
    """Rank 0 loads after rank 1 has entered the second constructor."""
    module, store = Embedding(table, freeze=False), distributed.distributed_c10d._get_default_store()
    step_all_rows(model := DistributedDataParallel(module), optimizer := SparseSGD(module, lr=1))
    distributed.barrier()
    join_group = module.weight.join_group

    def report_join(group):
        join_group(group)
        store.set(f"has_joined/{rank}", "1")

    if rank == 0:
        store.wait(["has_joined/1"])
        module.load_state_dict({"weight": torch.full((100, 4), 5.0)})
    with mock.patch.object(module.weight, "join_group", report_join):
        model = DistributedDataParallel(module)
    for _ in range(3):
        step_all_rows(model, optimizer)
    assert module(ALL_IDS).eq(2).all()


def check_optimizer_load_on_one_rank(rank, table):
    module = Embedding(table, freeze=False)
    optimizer = SparseAdam(module)
    distributed.barrier()
    if rank == 0:
        state = {"step": 300, "exp_avg": torch.zeros(100, 4), "exp_avg_sq": torch.zeros(100, 4)}
        optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: state}})
    with pytest.raises(UnsupportedOperationError, match="optimizers differ"):
        step_all_rows(DistributedDataParallel(module), optimizer)
    assert not table.get(ALL_IDS).any()


def delay_second_rank(rank, has_written):
    """Rank 1 continues once rank 0 has written the table, or has begun to wait."""
    store, sleep = distributed.distributed_c10d._get_default_store(), time.sleep
    if rank == 0:
        mock.patch.object(
            time, "sleep", lambda seconds: (store.set("is_waiting", "1"), sleep(seconds))
        ).start()
    else:
        wait_until(lambda: store.check(["is_waiting"]) or has_written(), "rank 0 waits or has written")


def check_rooted_collective(rank, table, group=None):
    """Of three ranks, the first finishes the gather without the second."""
    module = Embedding(table, freeze=False)
    if rank < 2:
        delay_second_rank(rank, lambda: table.get(ALL_IDS).all())
    output = module(ALL_IDS).detach()
    outputs = [torch.empty_like(output) for _ in range(3)] if rank == 2 else None
    distributed.gather(output, outputs, dst=2, group=group)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert not output.any()
    assert module(ALL_IDS).eq(1).all()


def test_load_after_a_gather_waits_for_all_ranks(create_table, tmp_path):
    run_ranks(tmp_path, check_rooted_collective, create_table(), rank_count=3)


def check_second_rooted_collective(rank, table, directory):
    """The ranks name no backend, count a monitored_barrier differently, and gather on a second group."""
    distributed.barrier()
    distributed.destroy_process_group()
    distributed.init_process_group(init_method=(directory / "second").as_uri(), rank=rank, world_size=3)
    set_store_timeout(60)
    distributed.monitored_barrier()
    group, module = distributed.new_group(backend="gloo"), Embedding(table, freeze=False)
    module(ALL_IDS)
    distributed.broadcast(torch.ones(1), 0, group)
    module.load_state_dict({"weight": torch.zeros(100, 4)})
    del module
    check_rooted_collective(rank, table, group)


def test_load_after_a_gather_on_a_second_group_waits_for_all_ranks(create_table, tmp_path):
    run_ranks(tmp_path, check_second_rooted_collective, create_table(), tmp_path, rank_count=3)


def check_load_after_a_restart(rank, table, directory):
    """Both runs use one store, as under torchrun. In the second, rank 1 has not started its load."""
    store = distributed.FileStore(str(directory / "persistent"))
    for run_index in range(2):
        distributed.barrier()
        distributed.destroy_process_group()
        distributed.init_process_group("gloo", store=store, rank=rank, world_size=2)
        module = Embedding(table, freeze=False)
        module(ALL_IDS)
        distributed.broadcast(torch.ones(1), 0)
        if run_index == 0:
            module.load_state_dict({"weight": torch.ones(100, 4)})
            distributed.barrier()
            # Gloo could otherwise connect to the address of the first run.
            assert distributed.distributed_c10d._get_default_store().delete_key(f"cpu//0/{rank}")
        elif rank == 0:
            set_store_timeout(1)
            with pytest.raises(UnsupportedOperationError, match="no barriers"):
                module.load_state_dict({"weight": torch.zeros(100, 4)})
        del module
    assert table.get(ALL_IDS).all()


def test_load_after_a_restart_waits_for_the_other_rank(create_table, tmp_path):
    run_ranks(tmp_path, check_load_after_a_restart, create_table(), tmp_path)


def check_loads_after_collectives_of_a_subgroup(rank, table):
    group, module = distributed.new_group([0, 1]), Embedding(table, freeze=False)
    set_store_timeout(60)
    module(ALL_IDS)
    distributed.broadcast(torch.ones(1), 0)
    if rank < 2:
        distributed.all_reduce(torch.ones(1), group=group)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()
    distributed.barrier()
    if rank < 2:
        module(ALL_IDS)
        distributed.broadcast(torch.ones(1), 0, group)
    module.load_state_dict({"weight": torch.zeros(100, 4)})
    assert not module(ALL_IDS).any()


def test_loads_on_all_ranks_can_follow_collectives_of_a_subgroup(create_table, tmp_path):
    run_ranks(tmp_path, check_loads_after_collectives_of_a_subgroup, create_table(), rank_count=3)


def check_second_load_after_a_broadcast_in_a_subgroup(rank, table):
    """The first load of rank 1 must not pass for its second."""
    group, module = distributed.new_group([0, 1]), Embedding(table, freeze=False)
    distributed.barrier()
    module.load_state_dict({"weight": torch.ones(100, 4)})
    if rank < 2:
        module(ALL_IDS)
        distributed.broadcast(torch.ones(1), 0, group)
    if rank == 0:
        set_store_timeout(1)
        with pytest.raises(UnsupportedOperationError, match="no barriers"):
            module.load_state_dict({"weight": torch.zeros(100, 4)})


def test_earlier_load_does_not_end_the_wait_after_a_collective_of_a_subgroup(create_table, tmp_path):
    run_ranks(tmp_path, check_second_load_after_a_broadcast_in_a_subgroup, create_table(), rank_count=3)


def check_loads_after_a_solo_load_and_a_broadcast_in_a_subgroup(rank, table):
    (group, _), module = distributed.new_subgroups(1), Embedding(table, freeze=False)
    set_store_timeout(3)
    distributed.barrier()
    if rank == 0:
        module.load_state_dict({"weight": torch.zeros(100, 4)})
    module(ALL_IDS)
    distributed.broadcast(torch.ones(1), rank, group)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


@pytest.mark.xfail(strict=True, raises=ProcessRaisedException, reason="the ranks' counts of writes differ")
def test_loads_can_follow_a_solo_load_and_a_broadcast_in_a_subgroup(create_table, tmp_path):
    run_ranks(tmp_path, check_loads_after_a_solo_load_and_a_broadcast_in_a_subgroup, create_table())


def check_second_load_after_two_broadcasts_in_a_subgroup(rank, table):
    """Rank 1 has started only one load, so it may still be reading when rank 0 starts its second."""
    (group, _), module = distributed.new_subgroups(1), Embedding(table, freeze=False)
    distributed.barrier()
    module(ALL_IDS)
    distributed.broadcast(torch.ones(1), rank, group)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    if rank == 0:
        module(ALL_IDS)
        distributed.broadcast(torch.ones(1), rank, group)
        set_store_timeout(1)
        with pytest.raises(UnsupportedOperationError, match="no barriers"):
            module.load_state_dict({"weight": torch.zeros(100, 4)})


def test_each_load_waits_after_a_collective_of_a_subgroup(create_table, tmp_path):
    run_ranks(tmp_path, check_second_load_after_two_broadcasts_in_a_subgroup, create_table())


def check_solo_load_after_a_paired_load(rank, table, other_table):
    """The paired load of rank 1 shows that it has stopped reading."""
    trained, other = Embedding(table, freeze=False), Embedding(other_table, freeze=False)
    step_all_rows(_model := DistributedDataParallel(trained), SparseSGD(trained))
    set_store_timeout(60)
    distributed.barrier()
    other(ALL_IDS)
    distributed.broadcast(torch.ones(1), 0)
    trained.load_state_dict({"weight": torch.ones(100, 4)})
    if rank == 0:
        other.load_state_dict({"weight": torch.ones(100, 4)})
    distributed.barrier()
    assert other(ALL_IDS).eq(1).all()


def test_paired_load_ends_the_wait_of_a_solo_load(create_table, tmp_path):
    run_ranks(tmp_path, check_solo_load_after_a_paired_load, create_table(), create_table())


def check_paired_write_skips_the_flight_recorder(_, table):
    """A dump of its 2,000 entries takes ten times as long as the write of a row."""
    step_all_rows(
        _model := DistributedDataParallel(module := Embedding(table, freeze=False)), SparseSGD(module)
    )
    distributed.barrier()
    with mock.patch("batchstore.torch._collective_trace._list_collectives", side_effect=AssertionError):
        module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


@pytest.mark.xfail(strict=True, raises=ProcessRaisedException, reason="an unpaired write may wait for it")
def test_paired_write_skips_the_flight_recorder(create_table, tmp_path):
    run_ranks(tmp_path, check_paired_write_skips_the_flight_recorder, create_table())


def check_put_after_a_second_load(rank, table):
    """The rows that rank 1 loaded before the wrapper no longer matter."""
    module = Embedding(table, freeze=False)
    module.load_state_dict({"weight": torch.ones(100, 4)})
    distributed.barrier()
    _model = DistributedDataParallel(module)
    module.load_state_dict({"weight": torch.full((100, 4), 2.0)})
    distributed.barrier()
    if rank == 0:
        table.put(ALL_IDS, torch.full((100, 4), 3.0))
    distributed.barrier()
    assert module(ALL_IDS).eq(3).all()


def check_loads_after_one_rank_has_freed_its_wrapper(rank, table):
    step_all_rows(
        model := DistributedDataParallel(module := Embedding(table, freeze=False)), SparseSGD(module)
    )
    set_store_timeout(60)
    if rank == 0:
        del model
        gc.collect()
    module(ALL_IDS)
    distributed.broadcast_object_list(["path"])
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(ALL_IDS).eq(1).all()


def check_load_after_a_monitored_barrier(rank, table):
    module = Embedding(table, freeze=False)
    set_store_timeout(60)
    distributed.broadcast_object_list(["configuration"])
    module(ALL_IDS)
    distributed.monitored_barrier()
    if rank == 0:
        module.load_state_dict({"weight": torch.ones(100, 4)})
    assert DistributedDataParallel(module)(ALL_IDS).eq(1).all()


def check_loads_after_a_load_on_one_rank(rank, table):
    module, options = Embedding(table, freeze=False), {"process_group": distributed.group.WORLD}
    step_all_rows(module, SparseSGD(module, **options))
    gc.collect()
    set_store_timeout(60)
    distributed.barrier()
    if rank == 0:
        module.load_state_dict({"weight": torch.full((100, 4), 5.0)})
    optimizer = SparseSGD(module, lr=1, **options)
    distributed.barrier()
    module.load_state_dict({"weight": torch.ones(100, 4)})
    step_all_rows(module, optimizer)
    distributed.barrier()
    with pytest.raises(UnsupportedOperationError, match="different values"):
        module.load_state_dict({"weight": torch.full((100, 4), 2.0 + rank)})
    assert not table.get(ALL_IDS).any()


def check_unfinished_collective(rank, table):
    entry = Embedding(table, freeze=False).state_dict()["weight"]
    delay_second_rank(rank, lambda: table.get(ALL_IDS).all())
    rows = entry + 1
    work = distributed.all_reduce(torch.ones(1), async_op=True)
    entry.copy_(rows)
    work.wait()
    distributed.barrier()
    assert table.get(ALL_IDS).eq(1).all()


def check_mixed_initial_rows(rank, table):
    """The put of rank 1 is the last for row 0, but not for the last row."""
    module, rows = Embedding(table, freeze=False), torch.ones(100, 4)
    rows[0] += rank
    for writing_rank in range(2):
        if rank == writing_rank:
            module.load_state_dict({"weight": rows})
        distributed.barrier()
    _model = DistributedDataParallel(module)
    if rank == 0:
        with pytest.raises(UnsupportedOperationError, match="another rank has overwritten"):
            module(ALL_IDS)


def check_late_in_place_writes(rank, table):
    module = Embedding(table, freeze=False)
    step_all_rows(model := DistributedDataParallel(module), optimizer := SparseAdam(module))
    prefetched = module.prefetch([3])
    distributed.barrier()
    delay_second_rank(rank, lambda: not table.get(3).any())
    module.state_dict()["weight"][3].zero_()
    optimizer.state[module.weight]["exp_avg"][3].zero_()
    distributed.barrier()
    assert not model(prefetched).any()
    assert not copy.deepcopy(optimizer.state_dict())["state"][0]["row_step"][3]


def check_load_during_a_save(rank, table):
    """Like safetensors, rank 1 saves through the storage."""
    model = DistributedDataParallel(module := Embedding(table, freeze=False))
    step_all_rows(model, SparseSGD(module, lr=1))
    distributed.barrier()
    delay_second_rank(rank, lambda: table.get(ALL_IDS).eq(5).all())
    if rank == 1:
        assert torch.empty(0).set_(module.state_dict()["weight"].untyped_storage()).eq(-1).all()
    module.load_state_dict({"weight": torch.full((100, 4), 5.0)})


def check_gradient_edit_after_all_reduce(rank, table):
    module = Embedding(table, freeze=False)
    module(torch.tensor([0, 0, 2 + rank])).sum().backward()
    distributed.all_reduce(module.weight.grad)
    module.weight.grad.coalesce().values().div_(2)
    SparseSGD(module, lr=1, process_group=distributed.group.WORLD).step()
    assert table.get(0)[0] == -2


def check_repeated_load_on_one_rank(rank, table):
    model = DistributedDataParallel(module := Embedding(table, freeze=False))
    set_store_timeout(60)
    if rank == 1:
        with (
            mock.patch.object(table, "get", side_effect=UnavailableError("no server replied")),
            pytest.raises(UnavailableError),
        ):
            module.load_state_dict({"weight": torch.ones(100, 4)})
    module.load_state_dict({"weight": torch.ones(100, 4)})
    step_all_rows(model, SparseSGD(module, lr=2))
    assert module(ALL_IDS).eq(-1).all()


def check_repeated_adam_load_on_one_rank(rank, table):
    """The first load of rank 1 fails after its write, when it resets the rows' step counts."""
    model = DistributedDataParallel(module := Embedding(table, freeze=False))
    step_all_rows(model, optimizer := SparseAdam(module))
    state = {"step": 3, "exp_avg": torch.ones(100, 4), "exp_avg_sq": torch.ones(100, 4)}
    saved = optimizer.state_dict() | {"state": {0: state}}
    set_store_timeout(60)
    distributed.barrier()
    if rank == 1:
        with (
            mock.patch.object(
                StepCountMatrix, "is_stored", side_effect=UnavailableError("no coordinator replied")
            ),
            pytest.raises(UnavailableError),
        ):
            optimizer.load_state_dict(saved)
    optimizer.load_state_dict(saved)
    distributed.barrier()
    assert optimizer.state[module.weight]["exp_avg"].eq(1).all()
    assert not optimizer.state[module.weight]["row_step"].any()


def check_rounded_initial_rows(rank, table):
    module = Embedding(table, freeze=False).float()
    for writing_rank in (1, 0):
        if rank == writing_rank:
            module.load_state_dict({"weight": torch.full((100, 4), [0.3, 0.1][rank])})
        distributed.barrier()
    assert DistributedDataParallel(module)(ALL_IDS).eq(torch.tensor(0.3).bfloat16().float()).all()


def test_first_rank_loads_values_that_the_table_rounds(create_table, tmp_path):
    run_ranks(tmp_path, check_rounded_initial_rows, create_table(dtype="bfloat16"))


def check_state_broadcast(rank, table):
    """Lightning makes this call in validate, test and predict."""
    from torch.distributed.utils import _sync_module_states

    model = torch.nn.Sequential(Embedding(table), Embedding(table, freeze=False), torch.nn.Linear(4, 1))
    torch.nn.init.constant_(model[2].bias, rank + 1)
    _sync_module_states(model, distributed.group.WORLD, 2**20, src=0, params_and_buffers_to_ignore=set())
    assert model[2].bias == 1
    assert not table.get_versioned(ALL_IDS).written.any()


@pytest.mark.parametrize(
    "check_rank",
    [
        check_load_on_one_rank,
        check_timeout_of_a_second_group,
        check_different_loads,
        check_put_after_a_second_load,
        check_repeated_adam_load_on_one_rank,
        check_loads_after_one_rank_has_freed_its_wrapper,
        check_loads_in_different_orders,
        check_load_before_a_second_wrapper,
        check_optimizer_load_on_one_rank,
        check_unfinished_collective,
        check_mixed_initial_rows,
        check_late_in_place_writes,
        check_load_during_a_save,
        check_state_broadcast,
        check_repeated_load_on_one_rank,
        check_load_after_a_monitored_barrier,
        check_loads_after_a_load_on_one_rank,
        check_gradient_edit_after_all_reduce,
    ],
)
def test_two_ranks(create_table, tmp_path, check_rank):
    run_ranks(tmp_path, check_rank, create_table())
