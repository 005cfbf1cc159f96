"""State dicts of tables that are not copied."""

import copy
import os

import pytest
import torch
from batchstore import ArgumentTypeError, NotFoundError, Table, UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, drop_snapshots
from support.torch_models import ALL_IDS, IDS, Model, run_steps, save_and_load
from torch.testing import assert_close

pytestmark = pytest.mark.filterwarnings("ignore:.*refer to snapshots")


def count_snapshots(table):
    return sum(f"{table.creation_id:016x}" in info.name for info in table.client.list_tables())


@pytest.mark.parametrize("name", ["SparseSGD", "Adagrad", "SparseAdam"])
def test_each_checkpoint_of_a_large_table_resumes_in_any_order(create_table, name):
    table = create_table(2**36, unwritten_rows="random", initial_scale=1)
    model, checkpoints = Model(Embedding(table, freeze=False)), []
    optimizer = model.make_optimizer(name, asynchronous=True)

    def train_model(optimizer):
        return run_steps(lambda ids: model(ids << 30), optimizer), table.get(ALL_IDS[:30] << 30)

    for _ in range(3):
        with pytest.warns(RuntimeWarning, match="half of the memory"):
            saved = save_and_load([model.state_dict(), optimizer.state_dict()])
        checkpoints.append((saved, train_model(optimizer)))
    assert count_snapshots(table) == 3
    for index in (1, 0, 2):
        saved, expected = checkpoints[index]
        (optimizer := model.make_optimizer(name)).load_state_dict(saved[1])
        model.load_state_dict(saved[0])
        assert_close(train_model(optimizer), expected, rtol=0, atol=0)


def test_load_of_the_rows_keeps_the_optimizer_state(table):
    model = Model(Embedding(table, freeze=False, save_rows="snapshot"))
    run_steps(model, optimizer := Adagrad(model))
    saved, rows = model.state_dict(), table.get(ALL_IDS)
    run_steps(model, optimizer)
    sums = table.open_optimizer_state("adagrad").get(ALL_IDS)
    model.load_state_dict(saved)
    assert torch.equal(table.get(ALL_IDS), rows)
    assert torch.equal(table.open_optimizer_state("adagrad").get(ALL_IDS), sums)


def put_row(_, table):
    table.put(1, [7] * 4)


def test_snapshot_is_reused_until_any_process_writes(table):
    module = Embedding(table, freeze=False, save_rows="snapshot")
    assert torch.equal(module.state_dict()["weight"], module.state_dict()["weight"])
    torch.multiprocessing.spawn(put_row, (table,))
    saved = module.state_dict()
    table.put(1, [8] * 4)
    module.load_state_dict(saved)
    assert (table.get(1)[0], count_snapshots(table)) == (7, 2)


def test_snapshot_is_reused_after_a_load_that_writes_nothing(table):
    """A rank whose load comes after another rank's state_dict() must refer to the same snapshot."""
    module = Embedding(table, freeze=False, save_rows="snapshot")
    saved = module.state_dict()
    module.load_state_dict({"weight": table.get(ALL_IDS)})
    assert torch.equal(module.state_dict()["weight"], saved["weight"])


def test_first_write_of_a_row_outdates_the_snapshot(create_table):
    module = Embedding(table := create_table(unwritten_rows="error"), freeze=False, save_rows="snapshot")
    module.state_dict()
    table.put(5, [1] * 4)
    assert torch.equal(module.state_dict()["weight"], module.state_dict()["weight"])
    assert count_snapshots(table) == 2


def test_snapshot_after_a_step_needs_no_export(table, monkeypatch):
    model = Model(Embedding(table, freeze=False, save_rows="snapshot"))
    model.state_dict()
    run_steps(model, Adagrad(model))
    monkeypatch.delattr(Table, "export")
    model.state_dict()
    assert count_snapshots(table) == 2


def test_drop_snapshots_keeps_those_of_the_given_state_dicts(table):
    module, checkpoints = Embedding(table, freeze=False, save_rows="snapshot"), []
    own_snapshot = table.create_snapshot(f"{table.name}-own")
    for value in range(3):
        table.put(0, [value] * 4)
        checkpoints.append({"model": module.state_dict()})
    for keep in (checkpoints[0], ["checkpoint.pt"], None):
        with pytest.raises(ArgumentTypeError, match="list of only state dicts"):
            drop_snapshots(module, keep=keep)
    assert len(drop_snapshots(module, keep=checkpoints[:1])) == 2
    module.state_dict()  # Its snapshot has the name of a dropped one.
    with pytest.raises(NotFoundError, match="was dropped"):
        module.load_state_dict(checkpoints[1]["model"])
    module.load_state_dict(checkpoints[0]["model"])
    assert (table.get(0)[0], own_snapshot.refresh_info().is_snapshot) == (0, True)


def test_reference_loads_only_into_a_trainable_module_of_its_table(table, create_table):
    saved = Embedding(table, save_rows="snapshot").state_dict()
    Embedding(table).load_state_dict(saved)
    table.put(7, [1] * 4)
    for module, message in (
        (Embedding(table), "frozen module never writes"),
        (Embedding(create_table(), freeze=False), "another table"),
        (torch.nn.Embedding(100, 4), "size mismatch"),
    ):
        with pytest.raises(RuntimeError, match=message):
            module.load_state_dict(saved)


def test_load_refuses_to_make_a_row_unwritten(create_table):
    (table := create_table(unwritten_rows="error")).put(0, [1] * 4)
    module = Embedding(table, freeze=False)
    saved = module.state_dict()
    table.put(0, [2] * 4)
    module.load_state_dict(saved)
    assert table.get(0)[0] == 1
    table.put([0, 50], torch.full((2, 4), 3.0))
    with pytest.raises(UnsupportedOperationError, match="restore_snapshot"):
        module.load_state_dict(saved)
    assert table.get(0)[0] == 3
    table.restore_snapshot(f"state-dict-{table.creation_id:016x}-1")
    module.load_state_dict(saved)
    assert table.get(0)[0] == 1


def test_frozen_table_needs_no_snapshot_and_cannot_undo_training(create_table):
    module = Embedding(table := create_table(2**36))
    saved = save_and_load(module.state_dict())
    assert count_snapshots(table) == 0
    with pytest.warns(RuntimeWarning, match="cannot undo the training"):
        module.requires_grad_().load_state_dict(saved)
    run_steps(lambda ids: module(ids).sum(), Adagrad(module))
    with pytest.raises(UnsupportedOperationError, match="cannot undo the training"):
        module.load_state_dict(saved)
    for copy_rows in (lambda: copy.deepcopy(module), module.weight.detach):
        with pytest.raises(UnsupportedOperationError, match="half of the memory"):
            copy_rows()
    assert module(IDS).any()


@pytest.mark.parametrize(("local_rank_count", "expected_copy_count"), [("1", 2), ("2", 1)])
def test_memory_limit_covers_all_tables_and_ranks(
    create_table, monkeypatch, local_rank_count, expected_copy_count
):
    model = torch.nn.ModuleList(Embedding(create_table(256, 256), freeze=False) for _ in range(3))
    sizes, sysconf = {"SC_PHYS_PAGES": 5, "SC_PAGE_SIZE": 256 * 256 * 4}, os.sysconf
    monkeypatch.setattr(os, "sysconf", lambda name: sizes.get(name) or sysconf(name))
    monkeypatch.setenv("LOCAL_WORLD_SIZE", local_rank_count)
    for _ in range(2):
        assert sum(entry.is_floating_point() for entry in model.state_dict().values()) == expected_copy_count
    model[2].save_rows = True
    assert model.state_dict()["2.weight"].shape == (256, 256)
