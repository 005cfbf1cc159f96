"""What state dicts and saved models hold."""

import copy
import pickle

import pytest
import torch
from batchstore import UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, EmbeddingBag, SparseSGD
from support.torch_models import ALL_IDS, IDS, compare_with_local_model, run_steps, save_and_load


class CustomEmbedding(Embedding):
    pass


def copy_through_torch_save(value):
    return save_and_load(value, weights_only=False)


def copy_through_pickle(value):
    return pickle.loads(pickle.dumps(value))


@pytest.mark.parametrize("options", [(True, False), (None, False), (False, None)])
def test_each_module_of_a_weight_keeps_its_save_rows(table, options):
    model = torch.nn.ModuleList(Embedding(table, freeze=False, save_rows=each) for each in options)
    assert list(model.state_dict()) == [f"{1 - options.index(False)}.weight"]
    assert "sum" in Adagrad(model).state_dict()["state"][0]
    with pytest.raises(RuntimeError, match="Missing key"):
        model.load_state_dict({})


def test_load_hook_of_a_module_sees_the_rows(table):
    def load_rows(model):
        def reverse_rows(state_dict, prefix, *_):
            state_dict[f"{prefix}weight"] = state_dict[f"{prefix}weight"].flip(0)

        model.embedding._register_load_state_dict_pre_hook(reverse_rows)
        model.load_state_dict(model.state_dict())

    compare_with_local_model(table, load_rows)


def test_memory_limit_respects_a_parent_cgroup(table, monkeypatch, tmp_path):
    from batchstore.torch import _memory

    (tmp_path / "job/task").mkdir(parents=True)
    for name, text in (
        ("cgroup", "0::/job/task"),
        ("job/memory.max", "3000"),
        ("job/task/memory.max", "max"),
    ):
        (tmp_path / name).write_text(f"{text}\n")
    monkeypatch.setattr(_memory, "_CGROUP_MEMBERSHIP_FILE", tmp_path / "cgroup")
    monkeypatch.setattr(_memory, "_CGROUP_DIRECTORY", tmp_path)
    monkeypatch.setattr(_memory, "_read_cgroup_limits", _memory._read_cgroup_limits.__wrapped__)
    with pytest.raises(UnsupportedOperationError, match="half of the memory"):
        Embedding(table).weight.detach().clone()


@pytest.mark.parametrize("copy_model", [copy_through_torch_save, copy_through_pickle, copy.deepcopy])
def test_saved_model_keeps_its_rows_buffers_and_tied_weights(table, copy_model):
    def train_model(model):
        model.bag = (
            EmbeddingBag(table, "sum") if model.has_table() else torch.nn.EmbeddingBag(100, 4, mode="sum")
        )
        model.bag.weight = model.embedding.weight
        model.bag.register_buffer("scale", torch.tensor(2.0))
        duplicate = copy_model(model)
        run_steps(model, model.make_optimizer())
        return run_steps(duplicate, duplicate.make_optimizer(lr=0.5)), duplicate.bag(
            IDS
        ) * duplicate.bag.scale

    compare_with_local_model(table, train_model)


@pytest.mark.parametrize("get_saved_object", [lambda module: module, Adagrad])
def test_torch_save_omits_rows_only_on_request(create_table, get_saved_object):
    with pytest.raises(UnsupportedOperationError, match="state_dict"):
        copy_through_torch_save(get_saved_object(CustomEmbedding(create_table(), freeze=False)))
    saved = get_saved_object(CustomEmbedding(create_table(), freeze=False, save_rows=False))
    assert type(copy_through_torch_save(saved)) is type(saved)


def train_in_worker(_, module, optimizer):
    module(ALL_IDS).sum().backward()
    optimizer.step()


def test_spawned_worker_trains_the_table_of_its_argument(create_table):
    module = Embedding(create_table(), freeze=False)
    torch.multiprocessing.spawn(train_in_worker, (module, SparseSGD(module, lr=1)))
    assert module(ALL_IDS).eq(-1).all()


@pytest.mark.parametrize(
    "get_source", [lambda module: module.weight, lambda module: torch.detach(module.weight)]
)
def test_local_weight_whose_data_is_a_table_raises(table, get_source):
    def look_up_assigned_rows():
        local = torch.nn.Embedding(100, 4)
        local.weight.data = get_source(Embedding(table))  # PyTorch 1.13 raises here already.
        local(IDS)

    with pytest.raises(RuntimeError, match=r"has no memory|needs the elements"):
        look_up_assigned_rows()


@pytest.mark.parametrize("copy_module", [copy_through_torch_save, copy_through_pickle])
def test_frozen_module_declares_whether_its_pickle_has_the_rows(table, copy_module):
    with pytest.raises(UnsupportedOperationError, match="save_rows=True to store the rows"):
        copy_module(Embedding(table))
    local, remote = (copy_module(Embedding(table, save_rows=each)) for each in (True, False))
    shallow_copy, old_rows = copy.copy(Embedding(table)), table.get(ALL_IDS)
    table.put(ALL_IDS, torch.ones(100, 4))
    assert torch.equal(local(ALL_IDS), old_rows)
    assert remote(ALL_IDS).eq(1).all()
    assert shallow_copy(ALL_IDS).eq(1).all()


def test_subclass_saves_its_own_parameters_and_buffers(table):
    module = CustomEmbedding(table, freeze=False)
    module.scale = torch.nn.Parameter(torch.ones(1))
    module.register_buffer("unsaved", torch.ones(1), persistent=False)
    assert [(name, type(entry)) for name, entry in module.state_dict().items()] == [
        ("weight", torch.Tensor),
        ("scale", torch.Tensor),
    ]
