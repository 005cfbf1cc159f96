"""The libraries that save and load state dicts."""

import copy
import pickle

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, SparseAdam
from support.torch_models import (
    ALL_IDS,
    IDS,
    Model,
    compare_with_local_model,
    requires_torch_2,
    run_ranks,
    run_steps,
)
from torch.testing import assert_close

pytestmark = pytest.mark.filterwarnings("ignore:torch.distributed is disabled")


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


def train_in_worker(_, table, optimizer_type):
    run_steps(model := Model(Embedding(table, freeze=False)), optimizer_type(model))


@pytest.mark.parametrize(
    ("optimizer_type", "continue_state"), [(Adagrad, True), (SparseAdam, True), (Adagrad, False)]
)
def test_moving_an_optimizer_keeps_the_steps_of_other_trainers(table, optimizer_type, continue_state):
    """Accelerator.prepare moves the tensors of state_dict() to its device, and loads them."""
    optimizer = optimizer_type(Embedding(table, freeze=False), continue_state=continue_state)
    state_dict = optimizer.state_dict()
    state = state_dict["state"][0]
    state_dict["state"][0] = {
        name: value if name == "step" else value.to("cpu") for name, value in state.items()
    }
    torch.multiprocessing.spawn(train_in_worker, (table, optimizer_type))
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
    with pytest.raises(UnsupportedOperationError, match="row 7"):
        module.load_state_dict(state_dict)
    module.requires_grad_()
    for invalid_dict, message in (({}, "Missing key"), ({"weight": torch.ones(99, 4)}, "size mismatch")):
        with pytest.raises(RuntimeError, match=message):
            module.load_state_dict(invalid_dict)
    assert not table.get_versioned(ALL_IDS).written.any()
    module.load_state_dict(state_dict)
    assert table.get_versioned(ALL_IDS).written.nonzero()[0].tolist() == [7]


@requires_torch_2
@pytest.mark.parametrize("options", [{}, {"async_checkpointer_type": "process"}], ids=["thread", "process"])
def test_async_save_stores_the_rows(create_table, tmp_path, options):
    run_ranks(tmp_path, check_async_save, create_table(), tmp_path / "checkpoint", options)


def check_async_save(rank, table, directory, options):
    from torch.distributed import checkpoint

    options = {
        name: checkpoint.state_dict_saver.AsyncCheckpointerType(value) for name, value in options.items()
    }
    rows, module = torch.arange(400.0).view(100, 4), Embedding(table, freeze=False)
    module.load_state_dict({"weight": rows})
    future = checkpoint.async_save(module.state_dict(), checkpoint_id=directory, **options)
    module.load_state_dict({"weight": -rows})
    future.result()
    checkpoint.load(state_dict := module.state_dict(), checkpoint_id=directory)
    module.load_state_dict(state_dict)
    assert torch.equal(module(ALL_IDS), rows)


@requires_torch_2
def test_async_save_refuses_a_weight_without_elements(table, tmp_path):
    from torch.distributed import checkpoint

    state_dict = Embedding(table).state_dict(keep_vars=True)
    with pytest.raises(
        (RuntimeError, checkpoint.CheckpointException), match=r"TableWeight|needs the elements"
    ):
        checkpoint.async_save(state_dict, checkpoint_id=tmp_path, no_dist=True).result()


def save_through_distributed_checkpoint(model, optimizer, directory):
    from torch.distributed import checkpoint

    checkpoint.async_save({"model": model, "optimizer": optimizer}, checkpoint_id=directory).result()


def load_through_distributed_checkpoint(model, optimizer, directory):
    torch.distributed.checkpoint.load({"model": model, "optimizer": optimizer}, checkpoint_id=directory)


def save_through_safetensors(model, optimizer, directory):
    import safetensors.torch

    if torch.distributed.get_rank() == 0:
        safetensors.torch.save_model(model, directory / "model.safetensors")
        torch.save(optimizer.state_dict(), directory / "optimizer.pt")
    torch.distributed.barrier()


def load_through_safetensors(model, optimizer, directory):
    import safetensors.torch

    safetensors.torch.load_model(model, directory / "model.safetensors")
    optimizer.load_state_dict(torch.load(directory / "optimizer.pt"))


def check_resumption(rank, tables, directory, save_rows):
    """A new model resumes while the table has the rows and state of later steps."""
    formats = [
        (save_through_distributed_checkpoint, load_through_distributed_checkpoint),
        (save_through_safetensors, load_through_safetensors),
    ]

    def create_trainer(table):
        model = Model(Embedding(pickle.loads(pickle.dumps(table)), freeze=False, save_rows=save_rows))
        return torch.nn.parallel.DistributedDataParallel(model), model.make_optimizer("SparseAdam")

    def train_model(model, optimizer):
        return run_steps(lambda ids: model(ids + rank), optimizer), model.module.embedding.table.get(ALL_IDS)

    for table, (save_checkpoint, load_checkpoint) in zip(tables, formats, strict=True):
        train_model(*(trainer := create_trainer(table)))
        save_checkpoint(*trainer, directory)
        expected = train_model(*trainer)
        for resumed_trainer in (trainer, create_trainer(table)):
            load_checkpoint(*resumed_trainer, directory)
            assert_close(train_model(*resumed_trainer), expected, rtol=0, atol=0)


@requires_torch_2
@pytest.mark.parametrize("save_rows", [None, "snapshot"])
def test_two_ranks_resume_with_identical_rows(create_table, tmp_path, save_rows):
    pytest.importorskip("safetensors")
    tables = [create_table(unwritten_rows="random", initial_scale=1) for _ in range(2)]
    run_ranks(tmp_path, check_resumption, tables, tmp_path, save_rows)
