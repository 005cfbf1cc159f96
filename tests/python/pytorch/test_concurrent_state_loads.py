"""Adam's entries share a stored row, so a write of one must not revert a concurrent write of another."""

import pickle
from unittest import mock

import pytest
import torch
from batchstore import Table
from batchstore.torch import Embedding, SparseAdam
from support.torch_models import ALL_IDS


def test_load_state_dict_puts_only_rows_of_the_checkpoint(table):
    """Thus any interleaving of the loads of independent trainers stores the checkpoint."""
    optimizer = SparseAdam(Embedding(table, freeze=False))
    entries = {
        "exp_avg": torch.ones(100, 4),
        "exp_avg_sq": torch.ones(100, 4),
        "row_step": torch.ones(100, 1),
    }
    with mock.patch.object(
        Table, "_put_state_parts", autospec=True, side_effect=Table._put_state_parts
    ) as put:
        optimizer.load_state_dict(optimizer.state_dict() | {"state": {0: entries | {"step": 1}}})
    assert put.called
    assert all((call.args[2] == 1).all() for call in put.call_args_list)
    assert (table.open_optimizer_state("adam").get(ALL_IDS) == 1).all()


@pytest.mark.parametrize("names", [("exp_avg", "exp_avg_sq"), ("exp_avg_sq", "exp_avg")])
def test_changed_entries_of_two_trainers_do_not_revert_each_other(table, names):
    optimizers, put_parts = [], Table._put_state_parts
    for name in names:
        module = Embedding(pickle.loads(pickle.dumps(table)), freeze=False)
        optimizers.append(optimizer := SparseAdam(module, continue_state=True))
        optimizer.state[module.weight][name].fill_(1)

    def step_other_trainer_first(*arguments):
        if optimizers:
            optimizers.pop().step()
        put_parts(*arguments)

    with mock.patch.object(Table, "_put_state_parts", step_other_trainer_first):
        optimizers.pop().step()
    assert (table.open_optimizer_state("adam").get(ALL_IDS)[:, :8] == 1).all()
