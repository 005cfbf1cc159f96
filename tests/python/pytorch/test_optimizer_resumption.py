"""Checkpoints hold all optimizer state, and no step silently uses a state that does not match its count."""

import collections
import copy
import pickle

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, RowWiseAdagrad, SparseAdam
from support.torch_models import (
    ALL_IDS,
    compare_with_local_model,
    requires_torch_2,
    run_ranks,
    run_steps,
)

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def step_row(module, optimizer, row_id=0):
    optimizer.zero_grad()
    module(torch.tensor([row_id])).sum().backward()
    optimizer.step()


def open_module_on_new_client(table):
    return Embedding(pickle.loads(pickle.dumps(table)), freeze=False)


@pytest.mark.parametrize("is_in_place", [False, True])
def test_adam_checkpoint_restores_the_step_counts_of_rows(create_table, is_in_place):
    """With a constant gradient, each step with the right bias correction moves a row by lr."""
    table = create_table()
    modules = [open_module_on_new_client(table) for _ in range(2)]
    trainers = [(module, SparseAdam(module, lr=1)) for module in modules]
    for trainer in trainers * 3:
        step_row(*trainer)
    checkpoints = copy.deepcopy([[part.state_dict() for part in trainer] for trainer in trainers])
    for trainer in trainers * 3:
        step_row(*trainer)
    for (module, optimizer), (rows, saved) in zip(trainers, checkpoints, strict=True):
        module.load_state_dict(rows)
        if is_in_place:
            state = optimizer.state[module.weight]
            for name, entry in reversed(saved["state"][0].items()):
                state[name] = state[name].copy_(entry) if torch.is_tensor(entry) else entry
        else:
            optimizer.load_state_dict(saved)
    for trainer in trainers:
        step_row(*trainer)
    assert table.get(0)[0] == pytest.approx(-8, abs=1e-3)


@pytest.mark.parametrize("is_resumed", [False, True])
def test_lowered_adam_step_count_takes_effect(table, is_resumed):
    def train_model(model):
        optimizer = model.make_optimizer("SparseAdam")
        run_steps(model, optimizer, step_count=5)
        if is_resumed:
            saved, optimizer = copy.deepcopy(optimizer.state_dict()), model.make_optimizer("SparseAdam")
            optimizer.load_state_dict(saved)
        optimizer.state[model.embedding.weight]["step"] = 0
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


def test_lowered_adam_step_count_is_refused_without_saved_rows(table):
    module = Embedding(table, freeze=False, save_rows=False)
    step_row(module, optimizer := SparseAdam(module))
    optimizer.state[module.weight]["step"] = 0
    with pytest.raises(UnsupportedOperationError, match="was lowered"):
        step_row(module, optimizer)


@requires_torch_2
def test_distributed_checkpoint_restores_sums_under_another_initial_value(table, tmp_path):
    from torch.distributed import checkpoint

    def train_model(model):
        optimizer = model.make_optimizer("Adagrad", initial_accumulator_value=0.1)
        run_steps(model, optimizer)
        directory = tmp_path / str(model.has_table())
        checkpoint.save({"optimizer": optimizer}, checkpoint_id=directory)
        optimizer = model.make_optimizer("Adagrad", initial_accumulator_value=0.5)
        checkpoint.load({"optimizer": optimizer}, checkpoint_id=directory)
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


def test_sum_that_the_initial_value_would_absorb_is_refused(table):
    module = Embedding(table, freeze=False)
    (optimizer := Adagrad(module, initial_accumulator_value=0.1)).state[module.weight]["sum"].fill_(1e-10)
    with pytest.raises(UnsupportedOperationError, match="initial_accumulator_value"):
        optimizer.step()
    assert not table.open_optimizer_state("adagrad").get(ALL_IDS).any()


@requires_torch_2
def test_load_hooks_of_an_optimizer_see_the_state(table):
    def train_model(model):
        def double_sums(optimizer, state_dict):
            state_dict["state"][0]["sum"] *= 2

        optimizer, sums = model.make_optimizer("Adagrad"), []
        run_steps(model, optimizer)
        optimizer.register_load_state_dict_pre_hook(double_sums)
        optimizer.register_load_state_dict_post_hook(
            lambda _: sums.append(optimizer.state[model.embedding.weight]["sum"].clone())
        )
        optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
        return sums, run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("optimizer_type", [Adagrad, SparseAdam])
def test_second_optimizer_of_a_weight_must_choose_its_state(create_table, optimizer_type):
    module = Embedding(table := create_table(), freeze=False)
    step_row(module, first := optimizer_type(module, lr=1))
    with pytest.raises(UnsupportedOperationError, match="another optimizer"):
        step_row(module, second := optimizer_type(module, lr=1))
    assert table.get(0)[0] == pytest.approx(-1, abs=1e-4)
    second.load_state_dict(first.state_dict())
    step_row(module, second)
    step_row(module, optimizer_type(module, lr=1, continue_state=True))
    table.drop_optimizer_state(first.kind)
    step_row(module, optimizer_type(module, lr=1))
    expected = -4 if optimizer_type is SparseAdam else -2 - 2**-0.5 - 3**-0.5
    assert table.get(0)[0] == pytest.approx(expected, abs=1e-4)


@pytest.mark.parametrize("optimizer_type", [Adagrad, RowWiseAdagrad, SparseAdam])
def test_optimizer_of_a_new_trainer_starts_from_zeros_or_raises(create_table, optimizer_type):
    module = Embedding(table := create_table(), freeze=False)
    step_row(module, optimizer_type(module, lr=1))
    optimizer = optimizer_type(module := open_module_on_new_client(table), lr=1)
    for _ in range(2):  # This row has no stored state.
        step_row(module, optimizer, row_id=1)
    with pytest.raises(UnsupportedOperationError, match="continue_state=True"):
        step_row(module, optimizer)
    assert table.get(0)[0] == pytest.approx(-1, abs=1e-4)
    table.drop_optimizer_state(optimizer.kind)
    step_row(module, optimizer_type(module, lr=1))
    assert table.get(0)[0] == pytest.approx(-2, abs=1e-4)
    step_row(module := open_module_on_new_client(table), optimizer_type(module, lr=1, continue_state=True))
    assert table.get(0)[0] == pytest.approx(-3 if optimizer_type is SparseAdam else -2 - 2**-0.5, abs=1e-4)


def check_refused_step(rank, table):
    """Only the row of rank 0 has a state."""
    module = Embedding(table, freeze=False)
    optimizer = Adagrad(module, lr_decay=0.5, process_group=torch.distributed.group.WORLD)
    with pytest.raises(UnsupportedOperationError, match="another rank" if rank else "another optimizer"):
        step_row(module, optimizer, rank)


@requires_torch_2
def test_lr_decay_does_not_restart_on_a_stored_state(create_table, tmp_path):
    module = Embedding(table := create_table(), freeze=False)
    step_row(module, Adagrad(module, lr=1, lr_decay=0.5))
    run_ranks(tmp_path, check_refused_step, table)
    assert table.get([0, 1])[:, 0].tolist() == [-1, 0]


def test_adam_state_without_step_counts_needs_a_single_trainer(create_table):
    module = Embedding(create_table(rows=2, dim=8192), freeze=False)
    for options in ({}, {"single_trainer": True, "maximize": True}):
        with pytest.raises(UnsupportedOperationError, match="no step counts"):
            step_row(module, SparseAdam(module, **options))
    optimizer = SparseAdam(module, lr=1, single_trainer=True)
    for _ in range(2):
        step_row(module, optimizer)
        optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    assert module.table.get(0)[0] == pytest.approx(-2, abs=1e-4)


def test_partial_in_place_load_resets_the_step_counts_of_rows(create_table):
    """This is how torch.distributed.checkpoint loads a checkpoint that has no row_step."""
    module = Embedding(create_table(), freeze=False)
    step_row(module, optimizer := SparseAdam(module, lr=1))
    saved = copy.deepcopy(optimizer.state_dict()["state"][0])
    step_row(module, optimizer)
    optimizer = SparseAdam(module, lr=1)
    state_dict = optimizer.state_dict()
    state_dict["state"][0] = state_dict["state"][0] | {"step": saved["step"]}
    for name in ("exp_avg", "exp_avg_sq"):
        state_dict["state"][0][name].copy_(saved[name])
    optimizer.load_state_dict(state_dict)
    step_row(module, optimizer)
    assert module.table.get(0)[0] == pytest.approx(-3, abs=1e-4)


def test_step_count_that_was_reset_in_a_checkpoint_takes_effect(table):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("SparseAdam"))
        saved = copy.deepcopy(optimizer.state_dict())
        saved["state"][0]["step"] = 1
        optimizer.load_state_dict(saved)
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("zero_entry", [torch.Tensor.zero_, lambda entry: entry.copy_(torch.zeros(100, 4))])
def test_overwritten_moments_do_not_keep_the_step_counts_of_rows(create_table, zero_entry):
    module = Embedding(table := create_table(), freeze=False)
    step_row(module, SparseAdam(module, lr=1))
    optimizer = SparseAdam(module := open_module_on_new_client(table), lr=1)
    for name in ("exp_avg", "exp_avg_sq"):
        zero_entry(optimizer.state[module.weight][name])
    step_row(module, optimizer)
    assert table.get(0)[0] == pytest.approx(-2, abs=1e-4)


def test_checkpoint_whose_counts_overflowed_in_float16_loads(create_table):
    module = Embedding(create_table(), freeze=False)
    optimizer = SparseAdam(module)
    optimizer.state[module.weight]["step"] = 70_000
    step_row(module, optimizer)
    saved = optimizer.state_dict()
    saved["state"][0] = {
        name: entry if name == "step" else entry.half() for name, entry in saved["state"][0].items()
    }
    optimizer.load_state_dict(saved)
    step_row(module, optimizer)
    assert module.table.open_optimizer_state("adam").get(0)[-1] == 70_002


@pytest.mark.parametrize("optimizer_type", [Adagrad, SparseAdam])
def test_state_dict_from_before_a_load_does_not_show_the_loaded_state(table, optimizer_type):
    module = Embedding(table, freeze=False)
    step_row(module, optimizer := optimizer_type(module))
    first = copy.deepcopy(optimizer.state_dict())
    step_row(module, optimizer)
    second = optimizer.state_dict()
    expected_states = copy.deepcopy([first["state"], second["state"]])
    for saved, expected in zip((first, second), expected_states, strict=True):
        optimizer.load_state_dict(saved)
        torch.testing.assert_close(optimizer.state_dict()["state"], expected)


@pytest.mark.parametrize("optimizer_type", [Adagrad, SparseAdam])
@pytest.mark.parametrize("is_created_early", [False, True])
@pytest.mark.parametrize(
    "reset_optimizer",
    [
        lambda optimizer, new: optimizer.load_state_dict(new.state_dict()),
        lambda optimizer, new: optimizer.load_state_dict(copy.deepcopy(new.state_dict())),
        lambda optimizer, new: setattr(optimizer, "state", new.state),
        lambda optimizer, _: optimizer.__setstate__({"state": collections.defaultdict(dict)}),
        lambda optimizer, new: optimizer.__init__(new.param_groups[0]["params"], lr=1),
    ],
)
def test_reset_optimizer_starts_from_zeros_or_raises(
    create_table, optimizer_type, is_created_early, reset_optimizer
):
    module = Embedding(table := create_table(), freeze=False)
    optimizer, new = optimizer_type(module, lr=1), optimizer_type(module, lr=1)
    module(torch.tensor([0, 0, 0])).sum().backward()
    optimizer.step()
    try:
        reset_optimizer(optimizer, new if is_created_early else optimizer_type(module, lr=1))
        step_row(module, optimizer)
        expected = -2
    except UnsupportedOperationError:
        expected = -1
    assert table.get(0)[0] == pytest.approx(expected, abs=1e-4)


@requires_torch_2
def test_distributed_checkpoint_loads_twice(table, tmp_path):
    from torch.distributed import checkpoint

    module = Embedding(table, freeze=False)
    step_row(module, optimizer := SparseAdam(module))
    checkpoint.save({"optimizer": optimizer}, checkpoint_id=tmp_path)
    for _ in range(2):
        step_row(module, optimizer)
        checkpoint.load({"optimizer": optimizer}, checkpoint_id=tmp_path)
        assert optimizer.state[module.weight]["step"] == 1
