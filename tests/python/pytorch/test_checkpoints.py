"""State dicts, whose entries are views of the table, and the libraries that save and load them."""

import copy
import io
import pickle
from multiprocessing.reduction import ForkingPickler

import batchstore
import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam
from support.torch_models import ALL_IDS, IDS, Model, compare_with_local_model, requires_torch_2, run_steps
from torch.testing import assert_close

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


def save_and_load(state_dict):
    torch.save(state_dict, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def test_state_dict_follows_training_and_its_copies_do_not(table):
    def train_model(model):
        optimizer, state_dict = model.make_optimizer("Adagrad"), dict(model.state_dict())
        entry, state = state_dict["embedding.weight"], optimizer.state_dict()["state"][0]
        copies = [copy.deepcopy(entry), save_and_load(entry), entry.clone(), entry.double(), entry[3] * 2]
        assert {type(each) for each in copies} == {torch.Tensor}
        run_steps(model, optimizer)
        model.load_state_dict(state_dict)
        return copies, entry.tolist(), entry[2:9:3, 1:].numpy(), state["sum"].clone(), int(state["step"])

    compare_with_local_model(table, train_model)


def test_in_place_operations_write_only_the_rows_that_they_change(table):
    def edit_rows(model):
        with torch.inference_mode():
            entry = model.state_dict()["embedding.weight"]
            entry[5:7].copy_(torch.ones(4))
            entry[[90, 20], 1] *= 2
            torch.add(entry[0], 1, out=entry.narrow(0, 8, 1)[0])
            entry[:0].zero_()

    compare_with_local_model(table, edit_rows)
    assert table.get_versioned(ALL_IDS).written.nonzero()[0].tolist() == [5, 6, 8, 20, 90]


@requires_torch_2
@pytest.mark.parametrize("name", ["Adagrad", "SparseAdam"])
@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_distributed_checkpoint_restores_rows_and_state(table, tmp_path, name, is_asynchronous):
    from torch.distributed import checkpoint
    from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict

    def train_model(model):
        optimizers = [
            model.make_optimizer(name),
            torch.optim.Adam((model if model.has_table() else model.head).parameters()),
        ]
        directory = tmp_path / str(model.has_table())
        run_steps(model, *optimizers)
        saved = dict(enumerate(get_state_dict(model, optimizers)))
        if is_asynchronous:
            future = checkpoint.async_save(saved, checkpoint_id=directory, no_dist=True)
        else:
            checkpoint.save(saved, checkpoint_id=directory)
        run_steps(model, *optimizers, step_count=5)
        if is_asynchronous:
            future.result()
        checkpoint.load(loaded := dict(enumerate(get_state_dict(model, optimizers))), checkpoint_id=directory)
        set_state_dict(model, optimizers, model_state_dict=loaded[0], optim_state_dict=loaded[1])
        return run_steps(model, *optimizers)

    compare_with_local_model(table, train_model)


def test_safetensors_saves_the_present_rows(table):
    safetensors = pytest.importorskip("safetensors.torch")
    model = Model(Embedding(table, freeze=False))
    state_dict = model.state_dict()
    for _ in range(2):
        assert_close(safetensors.load(safetensors.save(state_dict))["embedding.weight"], table.get(ALL_IDS))
        run_steps(model, model.make_optimizer())


@requires_torch_2
def test_averaged_model_matches_torch(table):
    def train_model(model):
        function = torch.optim.swa_utils.get_ema_multi_avg_fn(0.5)
        averages = [
            torch.optim.swa_utils.AveragedModel(model, multi_avg_fn=each) for each in (None, function)
        ]
        for _ in range(3):
            run_steps(model, model.make_optimizer())
            for average in averages:
                average.update_parameters(model)
        return [average(IDS) for average in averages]

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("optimizer_type", [Adagrad, SparseAdam])
def test_moving_an_optimizer_keeps_the_steps_of_other_trainers(table, optimizer_type):
    """Accelerator.prepare moves the tensors of state_dict() to its device, and loads them."""
    optimizer = optimizer_type(Embedding(table, freeze=False))
    state_dict = optimizer.state_dict()
    state = state_dict["state"][0]
    state_dict["state"][0] = {
        name: value if name == "step" else value.to("cpu") for name, value in state.items()
    }
    other_model = Model(Embedding(pickle.loads(pickle.dumps(table)), freeze=False))
    run_steps(other_model, optimizer_type(other_model))
    expected = table.open_optimizer_state(optimizer.kind).get(ALL_IDS)
    optimizer.load_state_dict(state_dict)
    assert expected.any()
    assert torch.equal(table.open_optimizer_state(optimizer.kind).get(ALL_IDS), expected)


def test_local_optimizer_gets_a_copy_of_the_state(table):
    local_model = Model(torch.nn.Embedding(100, 4, sparse=True))
    optimizer = local_model.make_optimizer("Adagrad")
    optimizer.load_state_dict(Adagrad(Embedding(table, freeze=False)).state_dict())
    run_steps(local_model, optimizer)
    assert not table.open_optimizer_state("adagrad").get(ALL_IDS).any()


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_step_follows_a_restore_that_drops_one_of_two_states(create_table, is_asynchronous):
    modules = torch.nn.ModuleList(Embedding(create_table(), freeze=False) for _ in range(2))
    optimizer = Adagrad(modules, lr=1, asynchronous=is_asynchronous)
    table = modules[0].table
    table.create_snapshot(f"{table.name}-empty")
    for _ in range(2):
        table.restore_snapshot(f"{table.name}-empty")
        optimizer.zero_grad()
        sum(module(ALL_IDS).sum() for module in modules).backward()
        optimizer.step()
        optimizer.flush()
    for module, expected in zip(modules, (-1, -1 - 0.5**0.5), strict=True):
        assert_close(module.table.get(ALL_IDS), torch.full((100, 4), float(expected)))


def test_frozen_module_never_writes_a_state_dict(table):
    module = Embedding(table)
    state_dict = copy.deepcopy(module.state_dict())
    module.load_state_dict(state_dict)
    module.load_state_dict({})
    state_dict["weight"][7] += 1
    for write_rows in (lambda: module.load_state_dict(state_dict), module.state_dict()["weight"][7].zero_):
        with pytest.raises(UnsupportedOperationError, match="row 7"):
            write_rows()
    module.requires_grad_()
    for invalid_dict, message in (({}, "Missing key"), ({"weight": torch.ones(99, 4)}, "size mismatch")):
        with pytest.raises(RuntimeError, match=message):
            module.load_state_dict(invalid_dict)
    assert not table.get_versioned(ALL_IDS).written.any()
    module.load_state_dict(state_dict)
    assert table.get_versioned(ALL_IDS).written.nonzero()[0].tolist() == [7]


@pytest.mark.parametrize("options", [{"rows": 2**36, "dim": 1024}, {"unwritten_rows": "error"}])
def test_table_that_cannot_be_copied_is_never_saved_incompletely(create_table, options):
    table = create_table(**options)
    frozen_dict = save_and_load(Embedding(table).state_dict())
    Embedding(table).load_state_dict(frozen_dict)
    with pytest.raises(UnsupportedOperationError, match="saved without its rows"):
        Embedding(create_table(**options)).load_state_dict(frozen_dict)
    module = Embedding(table, freeze=False)
    optimizer = Adagrad(module)
    optimizer.load_state_dict(optimizer.state_dict())
    pickle.loads(ForkingPickler.dumps(optimizer))
    for copy_rows in (lambda: save_and_load(module.state_dict()), lambda: copy.deepcopy(Embedding(table))):
        with pytest.raises(batchstore.UnsupportedOperationError, match="save_rows=False"):
            copy_rows()
    assert not Embedding(table, freeze=False, save_rows=False).state_dict()
