"""SparseAdam's step count in state dicts without rows, and after loads."""

import copy

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Embedding, SparseAdam


def step_row(module, optimizer, row_id=0):
    optimizer.zero_grad()
    module(torch.tensor([row_id])).sum().backward()
    optimizer.step()


def test_loaded_lower_step_needs_a_restored_snapshot(create_table, tmp_path):
    module = Embedding(table := create_table(), freeze=False, save_rows=False)
    step_row(module, optimizer := SparseAdam(module, lr=1))
    saved = copy.deepcopy(optimizer.state_dict())
    table.create_snapshot(tmp_path.name)
    try:
        step_row(module, optimizer)
        optimizer.load_state_dict(saved)
        with pytest.raises(UnsupportedOperationError, match="was lowered"):
            step_row(module, optimizer)
        table.restore_snapshot(tmp_path.name)
        step_row(module, optimizer)
        assert table.get(0)[0] == pytest.approx(-2, abs=1e-4)
    finally:
        table.client.drop_table(tmp_path.name)


@pytest.mark.parametrize("is_lowered_in_checkpoint", [False, True])
def test_new_optimizer_refuses_a_lowered_step_without_saved_rows(create_table, is_lowered_in_checkpoint):
    module = Embedding(table := create_table(), freeze=False, save_rows=False)
    optimizer = SparseAdam(module)
    for _ in range(3):
        step_row(module, optimizer)
    saved, optimizer = copy.deepcopy(optimizer.state_dict()), SparseAdam(module)
    if is_lowered_in_checkpoint:
        saved["state"][0]["step"] = 1
    optimizer.load_state_dict(saved)
    optimizer.state[module.weight]["step"] = 1
    step_row(module, optimizer, row_id=1)  # Its count is 0, so the lowered step applies.
    with pytest.raises(UnsupportedOperationError, match="was lowered"):
        step_row(module, optimizer)
    assert table.open_optimizer_state("adam").get([0, 1])[:, -1].tolist() == [3, 2]
    table.drop_optimizer_state("adam")
    step_row(module, optimizer)
    assert table.open_optimizer_state("adam").get([0, 1])[:, -1].tolist() == [3, 0]


def test_step_lowered_after_a_load_into_a_bfloat16_module_takes_effect(table):
    module = Embedding(table, freeze=False).bfloat16()
    optimizer = SparseAdam(module)
    optimizer.state[module.weight]["step"] = 1004
    step_row(module, optimizer)
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    optimizer.state[module.weight]["step"] = 1003  # In bfloat16, it equals 1005.
    step_row(module, optimizer)
    assert table.open_optimizer_state("adam").get(0)[-1] == 1004


def test_initial_state_dict_does_not_show_later_steps(create_table):
    module = Embedding(table := create_table(), freeze=False)
    initial = (optimizer := SparseAdam(module)).state_dict()
    step_row(module, optimizer)
    assert initial["state"][0]["step"] == 0
    assert not initial["state"][0]["exp_avg"].any()
    for _ in range(2):
        optimizer.load_state_dict(initial)
    assert not table.open_optimizer_state("adam").get(0).any()
