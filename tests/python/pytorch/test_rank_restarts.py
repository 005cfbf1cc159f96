"""torchrun keeps its store when it restarts the ranks. One process takes their roles in turn."""

import datetime
import gc

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, _lookup
from support.torch_models import ALL_IDS, requires_torch_2
from torch import distributed

pytestmark = requires_torch_2


@pytest.fixture
def start_rank(monkeypatch):
    """Returns a function that destroys the default group and creates another, without collectives.

    While its result is referenced, that rank has not recorded an exit: it is running, or was killed.
    """
    pytest.importorskip("torch.testing._internal.distributed.fake_pg")
    monkeypatch.setattr(_lookup, "count_collectives", lambda: 0)  # That backend has no counter.
    store = distributed.HashStore()

    def create_group(rank, node, restart_count):
        if distributed.is_initialized():
            distributed.destroy_process_group()
        gc.collect()
        monkeypatch.setenv("GROUP_RANK", str(node))
        monkeypatch.setenv("TORCHELASTIC_RESTART_COUNT", str(restart_count))
        distributed.init_process_group("fake", store=store, rank=rank, world_size=2)
        store.set_timeout(datetime.timedelta(seconds=0.2))
        return distributed.group.WORLD, distributed.distributed_c10d._get_default_store()

    yield create_group
    distributed.destroy_process_group()


def load_value(table, value):
    (module := Embedding(table, freeze=False)).load_state_dict({"weight": torch.full((100, 4), float(value))})
    assert module(ALL_IDS).eq(value).all()


def expect_timeout(table):
    rows = table.get(ALL_IDS)
    with pytest.raises(UnsupportedOperationError, match=r"timeout.*rank 1 does not load"):
        load_value(table, 1)
    assert torch.equal(table.get(ALL_IDS), rows)


def test_load_waits_for_a_node_with_another_restart_count(table, start_rank):
    """Only the node whose rank has failed counts the restart."""
    _running_rank = start_rank(1, node=1, restart_count=0)
    Embedding(table)(ALL_IDS)
    start_rank(0, node=0, restart_count=1)
    expect_timeout(table)


def test_load_does_not_wait_for_a_killed_rank_of_its_node(table, start_rank):
    _killed_rank = start_rank(1, node=0, restart_count=0)
    Embedding(table)(ALL_IDS)
    start_rank(0, node=0, restart_count=1)
    load_value(table, 1)


def test_load_does_not_wait_for_a_killed_rank_whose_successor_has_a_module(table, start_rank):
    """No node counts a restart for a change of membership."""
    _killed_rank = start_rank(1, node=1, restart_count=0)
    Embedding(table)(ALL_IDS)
    _running_rank = start_rank(1, node=1, restart_count=0)
    Embedding(table)
    start_rank(0, node=0, restart_count=0)
    load_value(table, 1)


def test_late_exit_does_not_hide_the_successor(table, start_rank):
    ranks = []
    for _ in range(2):
        ranks.append(start_rank(1, node=1, restart_count=0))
        Embedding(table)(ALL_IDS)
    del ranks[0]
    start_rank(0, node=0, restart_count=0)
    expect_timeout(table)


def test_loads_of_an_earlier_group_do_not_replace_a_load(table, start_rank):
    start_rank(1, node=0, restart_count=0)
    for value in (1, 2):
        load_value(table, value)
    start_rank(0, node=0, restart_count=0)
    load_value(table, 1)


def test_load_does_not_wait_for_a_destroyed_group_that_a_wrapper_references(table, start_rank):
    _group = start_rank(1, node=0, restart_count=0)[0]
    Embedding(table)(ALL_IDS)
    start_rank(0, node=0, restart_count=0)
    load_value(table, 1)


@pytest.mark.xfail(strict=True, raises=UnsupportedOperationError, reason="the successor has not registered")
def test_load_does_not_wait_for_a_killed_rank_whose_successor_has_no_module(table, start_rank):
    _killed_rank = start_rank(1, node=1, restart_count=0)
    Embedding(table)(ALL_IDS)
    _running_rank = start_rank(1, node=1, restart_count=0)
    start_rank(0, node=0, restart_count=1)
    load_value(table, 1)
