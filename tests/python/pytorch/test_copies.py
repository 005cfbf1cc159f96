"""Entries are plain copies. An in-place change of one reaches the table, or raises at the next use."""

import copy
import gc
import weakref

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseSGD
from support.torch_models import ALL_IDS, IDS, Model, compare_with_local_model, requires_torch_2, run_steps
from torch.testing import assert_close

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled", "ignore:TypedStorage")

COPY_FUNCTIONS = {
    "state_dict": lambda module: module.state_dict()["weight"],
    "detach": lambda module: module.weight.detach(),
    "data": lambda module: module.weight.data,
}
EDIT_FUNCTIONS = {
    "init": torch.nn.init.normal_,
    "element": lambda rows: rows.t()[1, 7:8].zero_(),
    "data": lambda rows: rows.data.add_(1),
    "numpy": lambda rows: rows.numpy().fill(0),
    "storage": lambda rows: rows.storage().fill_(0),
    "shared_memory": lambda rows: rows.share_memory_().zero_(),
    "out": lambda rows: torch.neg(rows, out=rows),
}
USE_FUNCTIONS = {
    "lookup": lambda module: module(IDS),
    "step": lambda module: SparseSGD(module).step(),
    "state_dict": torch.nn.Module.state_dict,
    "deepcopy": copy.deepcopy,
}


def parametrize_functions(name, functions):
    return pytest.mark.parametrize(name, functions.values(), ids=functions.keys())


def expect_lost_change():
    return pytest.raises(UnsupportedOperationError, match=r"changed in place.*load_state_dict")


@pytest.mark.parametrize("name", ["Adagrad", "SparseAdam"])
def test_state_dicts_hold_plain_tensors_that_do_not_follow_training(table, name):
    model = Model(Embedding(table, freeze=False))
    run_steps(model, optimizer := model.make_optimizer(name))
    saved = model.embedding.state_dict(), optimizer.state_dict()
    entries = saved[0] | saved[1]["state"][0]
    assert {type(entry) for entry in entries.values()} == {torch.Tensor, int}
    assert not any(vars(entry) for entry in entries.values() if torch.is_tensor(entry))
    expected_entries, expected_losses = copy.deepcopy(entries), run_steps(model, optimizer)
    assert_close(entries, expected_entries, rtol=0, atol=0)
    model.embedding.load_state_dict(saved[0])
    optimizer.load_state_dict(saved[1])
    assert torch.equal(run_steps(model, optimizer), expected_losses)


@parametrize_functions("copy_rows", COPY_FUNCTIONS)
@parametrize_functions("edit_rows", EDIT_FUNCTIONS)
@pytest.mark.parametrize("timing", ["temporary", "held", "after_a_lookup", "released_after_a_lookup"])
def test_change_of_a_copy_raises_in_the_next_lookup(table, copy_rows, edit_rows, timing):
    module = Embedding(table, freeze=False)
    rows = copy_rows(module)
    if timing.endswith("after_a_lookup"):
        module(IDS)
    edit_rows(rows)
    if timing in ("temporary", "released_after_a_lookup"):
        del rows
    with expect_lost_change():
        module(IDS)
    assert torch.equal(module(IDS), table.get(IDS))
    assert not table.get_versioned(ALL_IDS).written.any()


@parametrize_functions("use_module", USE_FUNCTIONS)
def test_change_of_a_copy_raises_in_each_kind_of_use(table, use_module):
    module = Embedding(table, freeze=False)
    with torch.inference_mode():
        module.state_dict()["weight"][50] = 0
    with expect_lost_change():
        use_module(module)


@pytest.mark.parametrize(
    ("dtype", "shape"),
    [("float32", (1, 1)), ("float64", (3, 1)), ("float16", (1, 2)), ("bfloat16", (20_000, 3))],
)
def test_copy_of_any_shape_and_dtype_loads(create_table, dtype, shape):
    module = Embedding(table := create_table(*shape, dtype=dtype), freeze=False)
    saved = module.state_dict()
    saved["weight"][-1] = 2
    with expect_lost_change():
        module(ALL_IDS[:1])
    module.load_state_dict(saved)
    assert table.get_versioned(torch.arange(len(table))).written.nonzero()[0].tolist() == [len(table) - 1]
    assert torch.equal(module.state_dict()["weight"], saved["weight"])


def test_reload_of_equal_values_into_an_old_copy_raises(table):
    model = Model(Embedding(table, freeze=False))
    rows = model.state_dict()["embedding.weight"]
    saved_rows = rows.clone()
    run_steps(model, model.make_optimizer())
    rows.copy_(saved_rows)
    with expect_lost_change():
        model(IDS)


def test_change_to_the_stored_values_does_not_raise(table):
    module = Embedding(table)
    module.state_dict()["weight"].copy_(table.get(ALL_IDS))
    assert torch.equal(module(IDS), table.get(IDS))


def test_load_supersedes_an_earlier_change(table):
    module = Embedding(table, freeze=False)
    module.weight.data.normal_()
    module.load_state_dict({"weight": torch.ones(100, 4)})
    assert module(IDS).eq(1).all()


def test_change_without_a_later_use_warns(table):
    module = Embedding(table, freeze=False)
    module.state_dict()["weight"].zero_()
    modules = [module]
    del module
    with pytest.warns(RuntimeWarning, match="changed in place"):
        (modules.clear(), gc.collect())


def test_released_copy_frees_its_memory(table):
    from batchstore.torch._copies import count_copied_bytes

    gc.collect()
    module, initial_bytes = Embedding(table), count_copied_bytes()
    array = (rows := module.weight.detach())[5:].numpy()
    reference = weakref.ref(rows)
    del rows
    assert count_copied_bytes() == initial_bytes + 1600
    del array
    assert (reference(), count_copied_bytes()) == (None, initial_bytes)


@requires_torch_2
@pytest.mark.parametrize("save_rows", [None, "snapshot"])
@pytest.mark.parametrize("part_index", [0, 1], ids=["module", "optimizer"])
def test_distributed_checkpoint_without_load_state_dict_raises(table, tmp_path, save_rows, part_index):
    from torch.distributed import checkpoint

    model = Model(Embedding(table, freeze=False, save_rows=save_rows))
    run_steps(model, optimizer := model.make_optimizer("Adagrad"))
    part = (model, optimizer)[part_index]
    checkpoint.save(part.state_dict(), checkpoint_id=tmp_path)
    run_steps(model, optimizer)
    rows = table.get(ALL_IDS)
    checkpoint.load(part.state_dict(), checkpoint_id=tmp_path)
    with expect_lost_change():
        run_steps(model, optimizer)
    assert torch.equal(table.get(ALL_IDS), rows)


@pytest.mark.parametrize(
    "edit_state",
    [
        lambda states, weight: states[weight]["sum"][:10].fill_(5),
        lambda states, weight: states[weight]["sum"].numpy().fill(5),
        lambda states, weight: setattr(states[weight]["sum"], "data", torch.ones(100, 4)),
        lambda states, weight: states[weight].update(sum=torch.ones(100, 4)),
        lambda states, weight: states.update({weight: {**states[weight], "sum": states[weight]["sum"] * 2}}),
    ],
    ids=["in_place", "numpy", "data", "assignment", "new_dict"],
)
def test_change_of_optimizer_state_reaches_the_table(table, edit_state):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("Adagrad"))
        edit_state(optimizer.state, model.embedding.weight)
        sums = optimizer.state_dict()["state"][0]["sum"].clone()
        return sums, run_steps(model, optimizer), optimizer.state[model.embedding.weight]["sum"]

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("event", ["step", "restore"])
def test_change_of_outdated_optimizer_state_raises(table, event):
    model = Model(Embedding(table, freeze=False))
    run_steps(model, optimizer := Adagrad(model))
    snapshot = table.create_snapshot(f"{table.name}-1")
    sums = optimizer.state[model.embedding.weight]["sum"]
    if event == "step":
        run_steps(model, optimizer)
    sums[3] = 5
    if event == "restore":
        table.restore_snapshot(snapshot.name)
    with expect_lost_change():
        run_steps(model, optimizer)


def test_round_trip_of_a_new_optimizer_keeps_the_stored_state(table):
    """Accelerator.prepare does this, before the program can load its checkpoint."""
    model = Model(Embedding(table, freeze=False))
    run_steps(model, Adagrad(model))
    sums, optimizer = table.open_optimizer_state("adagrad").get(ALL_IDS), Adagrad(model)
    optimizer.load_state_dict(initial := optimizer.state_dict())
    assert torch.equal(table.open_optimizer_state("adagrad").get(ALL_IDS), sums)
    with pytest.raises(UnsupportedOperationError, match="another optimizer"):
        run_steps(model, optimizer)
    optimizer.load_state_dict(initial)
    assert not table.open_optimizer_state("adagrad").get(ALL_IDS).any()


def train_in_worker(_, table):
    run_steps(model := Model(Embedding(table, freeze=False)), Adagrad(model))


@pytest.mark.parametrize("continue_state", [False, True])
def test_restore_undoes_the_steps_of_workers(table, continue_state):
    optimizer = Adagrad(Embedding(table, freeze=False), continue_state=continue_state)
    saved = optimizer.state_dict()
    torch.multiprocessing.spawn(train_in_worker, (table,))
    optimizer.load_state_dict(saved)
    assert not table.open_optimizer_state("adagrad").get(ALL_IDS).any()


@pytest.mark.parametrize("options", [("snapshot", "snapshot"), (True, "snapshot"), ("snapshot", True)])
@pytest.mark.parametrize("index", [0, 1])
def test_reference_does_not_revert_a_tied_entry(table, options, index):
    model = torch.nn.ModuleList(Embedding(table, freeze=False, save_rows=option) for option in options)
    saved, rows = model.state_dict(), table.get(ALL_IDS)
    with pytest.raises(UnsupportedOperationError, match="both keys the same tensor"):
        model.load_state_dict(saved | {f"{index}.weight": torch.ones(100, 4)})
    table.put(0, [2] * 4)
    model.load_state_dict(saved)
    assert torch.equal(table.get(ALL_IDS), rows)


@pytest.mark.parametrize("index", [0, 1])
def test_load_refuses_a_change_of_only_one_tied_entry(table, index):
    model = torch.nn.ModuleList(Embedding(table, freeze=False) for _ in range(2))
    saved = model.state_dict()
    saved[f"{index}.weight"].zero_()
    with pytest.raises(UnsupportedOperationError, match="both keys the same tensor"):
        model.load_state_dict(saved)
    model.load_state_dict(dict.fromkeys(saved, saved[f"{index}.weight"]))
    assert not model[0](ALL_IDS).any()
