"""A table has one state for all its optimizers, so one raises where torch's would have kept another state."""

import copy

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam
from support.torch_models import ALL_IDS, compare_with_local_model, run_steps

FIRST_NAMES = {Adagrad: "sum", SparseAdam: "exp_avg"}

for_each_type = pytest.mark.parametrize("optimizer_type", [Adagrad, SparseAdam])


def step_all_rows(module, optimizer):
    optimizer.zero_grad()
    module(ALL_IDS).sum().backward()
    optimizer.step()


@for_each_type
@pytest.mark.parametrize("convert_state", [dict, copy.deepcopy, None], ids=["alias", "copy", "drop"])
def test_earlier_optimizer_does_not_use_the_state_of_a_later_one(table, optimizer_type, convert_state):
    module = Embedding(table, freeze=False)
    step_all_rows(module, first := optimizer_type(module))
    saved, second = copy.deepcopy(first.state_dict()), optimizer_type(module)
    if convert_state:
        second.load_state_dict(convert_state(first.state_dict()))
    else:
        table.drop_optimizer_state(first.kind)
    step_all_rows(module, second)
    rows = table.get(ALL_IDS)
    for use_optimizer in (first.step, first.state_dict):
        with pytest.raises(UnsupportedOperationError, match="another optimizer"):
            use_optimizer()
    assert torch.equal(table.get(ALL_IDS), rows)
    first.load_state_dict(saved)
    first.step()
    with pytest.raises(UnsupportedOperationError, match="another optimizer"):
        second.step()


@pytest.mark.parametrize("name", ["Adagrad", "SparseAdam"])
def test_alternating_optimizers_that_load_their_states_match_torch(table, name):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer(name))
        optimizers = [optimizer, model.make_optimizer(name, lr=0.2)]
        states = [copy.deepcopy(optimizer.state_dict()) for _ in optimizers]
        for index in (0, 1, 0, 1):
            optimizers[index].load_state_dict(states[index])
            run_steps(model, optimizers[index], step_count=index + 1)
            states[index] = copy.deepcopy(optimizers[index].state_dict())

    compare_with_local_model(table, train_model)


@for_each_type
def test_new_state_of_a_frozen_module_does_not_reset_only_the_step(table, optimizer_type):
    module = Embedding(table, freeze=False)
    step_all_rows(module, optimizer := optimizer_type(module))
    module.requires_grad_(False)
    with pytest.raises(UnsupportedOperationError, match="state_dict has no"):
        optimizer.load_state_dict(optimizer_type([module.weight]).state_dict())
    assert optimizer.state[module.weight]["step"] == 1


@for_each_type
def test_state_dict_from_before_a_drop_restores_the_state(table, optimizer_type):
    module = Embedding(table, freeze=False)
    step_all_rows(module, optimizer := optimizer_type(module))
    saved, name = optimizer.state_dict(), FIRST_NAMES[optimizer_type]
    table.drop_optimizer_state(optimizer.kind)
    assert not optimizer.state[module.weight][name].any()
    step_all_rows(module, optimizer)
    assert optimizer.state_dict()["state"][0][name].all()
    step_all_rows(module, optimizer)
    optimizer.load_state_dict(saved)
    assert torch.equal(optimizer.state[module.weight][name], saved["state"][0][name])


@for_each_type
def test_cleared_optimizer_steps_after_a_drop(create_table, optimizer_type):
    module = Embedding(table := create_table(), freeze=False)
    step_all_rows(module, optimizer := optimizer_type(module, lr=1))
    optimizer.state.clear()
    with pytest.raises(UnsupportedOperationError, match="drop_optimizer_state"):
        optimizer.step()
    table.drop_optimizer_state(optimizer.kind)
    optimizer.step()
    assert table.get(0)[0] == pytest.approx(-2, abs=1e-4)


@for_each_type
def test_partial_write_of_a_second_optimizer_supersedes_the_first(create_table, optimizer_type):
    module = Embedding(create_table(), freeze=False)
    module(ALL_IDS[:4]).sum().backward()
    (first := optimizer_type(module)).step()
    second = optimizer_type(module)
    second.state[module.weight][FIRST_NAMES[optimizer_type]].zero_()
    second.step()
    with pytest.raises(UnsupportedOperationError, match="another optimizer"):
        first.step()


def test_step_can_be_reset_through_entries_from_before_a_drop(table):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("SparseAdam"))
        state = optimizer.state[model.embedding.weight]
        if model.has_table():
            table.drop_optimizer_state("adam")
        else:
            state["exp_avg"].zero_()
            state["exp_avg_sq"].zero_()
        state["step"] = 0
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


def test_step_of_entries_from_before_several_drops_follows_training(table):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("SparseAdam"))
        state, results = optimizer.state[model.embedding.weight], []
        for _ in range(3):
            if model.has_table():
                table.drop_optimizer_state("adam")
            else:
                state["exp_avg"].zero_()
                state["exp_avg_sq"].zero_()
            state["step"] = 0
            results += [run_steps(model, optimizer), state["step"]]
        return results

    compare_with_local_model(table, train_model)


def test_unused_optimizer_does_not_adopt_a_row_that_another_has_written(create_table):
    module = Embedding(create_table(), freeze=False)
    first, second = Adagrad(module), Adagrad(module)
    first.state[module.weight]["sum"][5].fill_(3)
    first.step()
    module(ALL_IDS[:1]).sum().backward()
    second.step()
    with pytest.raises(UnsupportedOperationError, match="another optimizer"):
        step_all_rows(module, second)


def test_assigned_step_does_not_adopt_the_stored_state(create_table):
    module = Embedding(table := create_table(), freeze=False)
    module(ALL_IDS).sum().backward()
    Adagrad(module, lr=1).step()
    optimizer = Adagrad(module, lr=1)
    optimizer.state[module.weight]["step"] += 5
    with pytest.raises(UnsupportedOperationError, match="state of another optimizer"):
        optimizer.step()
    assert table.get(ALL_IDS).eq(-1).all()


@pytest.mark.parametrize("method", ["chunks", "alias", "assignment"])
def test_step_and_unchanged_sums_that_are_loaded_in_place_resume_the_state(create_table, method):
    module = Embedding(table := create_table(), freeze=False)
    module(ALL_IDS).sum().backward()
    (first := Adagrad(module, lr=1)).step()
    saved, optimizer = first.state[module.weight], Adagrad(module, lr=1)
    state = optimizer.state[module.weight]
    if method == "chunks":
        for chunk in state["sum"].split(50):
            chunk.copy_(torch.ones(50, 4))
    elif method == "alias":
        state["sum"].copy_(saved["sum"])
    else:
        state["sum"] = saved["sum"]
    state["step"] = 1
    optimizer.step()
    torch.testing.assert_close(table.get(ALL_IDS), torch.full((100, 4), -1 - 0.5**0.5))


@pytest.mark.parametrize("name", ["Adagrad", "SparseAdam"])
def test_edited_entry_of_a_new_optimizer_does_not_adopt_the_stored_state(table, name):
    def train_model(model):
        run_steps(model, model.make_optimizer(name))
        optimizer = model.make_optimizer(name)
        if state := optimizer.state.get(model.embedding.weight):
            state["sum" if name == "Adagrad" else "exp_avg"].mul_(0.5)
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


def test_sums_that_were_copied_to_a_second_optimizer_are_independent(create_table):
    module = Embedding(table := create_table(), freeze=False)
    first, second = Adagrad(module, lr=1), Adagrad(module, lr=1)
    step_all_rows(module, first)
    second.state[module.weight]["sum"].copy_(first.state[module.weight]["sum"])
    first.state[module.weight]["sum"].zero_()
    second.step()
    assert table.get(0)[0] == pytest.approx(-1 - 0.5**0.5)


@pytest.mark.xfail(strict=True, raises=UnsupportedOperationError, reason="state_dict may also precede a save")
def test_superseded_optimizer_can_be_loaded_in_place(create_table):
    module = Embedding(create_table(), freeze=False)
    step_all_rows(module, first := Adagrad(module))
    (second := Adagrad(module)).load_state_dict(saved := first.state_dict())
    second.step()
    first.state_dict()["state"][0]["sum"].copy_(saved["state"][0]["sum"])
