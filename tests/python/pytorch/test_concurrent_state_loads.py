"""Adam's entries share a stored row, so a write of one must not revert a concurrent write of another."""

from unittest import mock

import torch
from batchstore import Table
from batchstore.torch import Embedding, SparseAdam
from support.torch_models import ALL_IDS, run_ranks

ENTRIES = {"exp_avg": torch.ones(100, 4), "exp_avg_sq": torch.ones(100, 4), "row_step": torch.ones(100, 1)}


def test_load_state_dict_puts_only_rows_of_the_checkpoint(table):
    """Thus any interleaving of the loads of independent trainers stores the checkpoint."""
    optimizer = SparseAdam(Embedding(table, freeze=False))
    saved = optimizer.state_dict() | {"state": {0: ENTRIES | {"step": 1}}}
    with mock.patch.object(
        Table, "_put_state_parts", autospec=True, side_effect=Table._put_state_parts
    ) as put:
        optimizer.load_state_dict(saved)
    assert put.called
    assert all((call.args[2] == 1).all() for call in put.call_args_list)
    assert (table.open_optimizer_state("adam").get(ALL_IDS) == 1).all()


def check_concurrent_copies(rank, table, store_path):
    """Rank 0 delays its put until rank 1 has written the other moment."""
    module, store = Embedding(table, freeze=False), torch.distributed.FileStore(store_path, 2)
    state, original_put = SparseAdam(module).state[module.weight], Table._put_state_parts

    def delay_put(*arguments):
        store.set("has_read", "1")
        store.wait(["has_written"])
        return original_put(*arguments)

    if rank == 0:
        with mock.patch.object(Table, "_put_state_parts", delay_put):
            state["exp_avg"].copy_(ENTRIES["exp_avg"])
    else:
        store.wait(["has_read"])
        state["exp_avg_sq"].copy_(ENTRIES["exp_avg_sq"])
        store.set("has_written", "1")


def test_in_place_loads_of_ranks_do_not_revert_each_other(table, tmp_path):
    run_ranks(tmp_path, check_concurrent_copies, table, str(tmp_path / "events"))
    assert (table.open_optimizer_state("adam").get(ALL_IDS)[:, :8] == 1).all()


def test_in_place_loads_of_independent_processes_do_not_revert_each_other(table, tmp_path):
    torch.multiprocessing.spawn(check_concurrent_copies, (table, str(tmp_path / "events")), nprocs=2)
    assert (table.open_optimizer_state("adam").get(ALL_IDS)[:, :8] == 1).all()
