"""Ranks share a table, so a rank raises where its local replica would differ from it."""

import copy

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, SparseAdam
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
