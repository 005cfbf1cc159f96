"""What state dicts, their raw memory and saved models hold."""

import copy
import io
import os
import pickle
from unittest import mock

import pytest
import torch
from batchstore import Add, Put, UnavailableError, UnsupportedOperationError
from batchstore.torch import Adagrad, Embedding, EmbeddingBag, SparseSGD
from support.torch_models import ALL_IDS, IDS, compare_with_local_model, requires_torch_2, run_steps
from torch.testing import assert_close


class CustomEmbedding(Embedding):
    pass


def save_and_load(value):
    torch.save(value, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def test_safetensors_saves_the_writes_of_other_clients(local_cluster, table):
    safetensors = pytest.importorskip("safetensors.torch")
    state_dict = Embedding(table, freeze=False).state_dict()
    with local_cluster.connect(timeout=120) as other_client:
        for value in range(3):
            other_client.open_table(table.name).put(1, [value] * 4)
            assert_close(safetensors.load(safetensors.save(state_dict))["weight"], table.get(ALL_IDS))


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


@pytest.mark.parametrize("copy_rows", [save_and_load, copy.deepcopy])
def test_memory_limit_covers_all_tables_of_a_state_dict(create_table, monkeypatch, copy_rows):
    model = torch.nn.ModuleList(Embedding(create_table(256, 256), freeze=False) for _ in range(3))
    sizes, sysconf = {"SC_PHYS_PAGES": 5, "SC_PAGE_SIZE": 256 * 256 * 4}, os.sysconf
    monkeypatch.setattr(os, "sysconf", lambda name: sizes.get(name) or sysconf(name))
    for entry in model.state_dict().values():
        copy_rows(entry)
    with pytest.raises(UnsupportedOperationError, match="half of the memory"):
        copy_rows(model.state_dict())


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


def test_view_of_another_dtype_follows_and_writes_the_table(table):
    def edit_bits(model):
        entry = model.state_dict()["embedding.weight"]
        words, row_bytes = entry.view(torch.int32), entry[3:5].view(torch.uint8)
        words[1] = 0
        row_bytes[1, 4:8].zero_()
        entry[3] = 1
        return words.clone(), row_bytes.clone()

    compare_with_local_model(table, edit_bits)


def test_dlpack_refuses_to_share_a_view(table):
    with pytest.raises(UnsupportedOperationError, match="clone"):
        torch.from_dlpack(Embedding(table).state_dict()["weight"])


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("is_write_late", [False, True])
@pytest.mark.parametrize(
    "get_memory", [lambda entry: torch.from_numpy(entry.numpy()), lambda entry: entry.storage()]
)
def test_write_to_raw_memory_raises_in_a_later_lookup(table, get_memory, is_write_late):
    module = Embedding(table, freeze=False)
    memory = get_memory(module.state_dict()["weight"])
    if is_write_late:
        module(IDS)
    memory.fill_(0)
    if is_write_late:
        del memory
    with pytest.raises(UnsupportedOperationError, match="did not reach table"):
        module(IDS)
    assert_close(module(IDS), table.get(IDS))


@pytest.mark.parametrize("copy_model", [save_and_load, copy.deepcopy])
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
        save_and_load(get_saved_object(CustomEmbedding(create_table(), freeze=False)))
    saved = get_saved_object(CustomEmbedding(create_table(), freeze=False, save_rows=False))
    assert type(save_and_load(saved)) is type(saved)


def test_pickle_holds_a_handle_of_trained_rows_only_on_request(table):
    module = Embedding(table, freeze=False)
    for is_trainable in (True, False):
        with pytest.raises(UnsupportedOperationError, match="save_rows=False"):
            pickle.dumps(module.requires_grad_(is_trainable))
    pickle.dumps(module := Embedding(table))
    with pytest.raises(UnsupportedOperationError, match="save_rows=False"):
        module.requires_grad_()
    module.save_rows = False
    assert_close(pickle.loads(pickle.dumps(module.requires_grad_()))(IDS), table.get(IDS))


def train_in_worker(_, module, optimizer):
    module(ALL_IDS).sum().backward()
    optimizer.step()


def test_spawned_worker_trains_the_table_of_its_argument(create_table):
    module = Embedding(create_table(), freeze=False)
    torch.multiprocessing.spawn(train_in_worker, (module, SparseSGD(module, lr=1)))
    assert module(ALL_IDS).eq(-1).all()


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_raw_memory_follows_steps_and_loads(table, is_asynchronous):
    def observe_memory(model):
        options = {"asynchronous": is_asynchronous} if model.has_table() else {}
        owners = model, optimizer = model, model.make_optimizer("Adagrad", **options)
        saved = copy.deepcopy([owner.state_dict() for owner in owners])
        rows, sums = model.embedding.weight.detach(), optimizer.state[model.embedding.weight]["sum"]
        memories = rows.numpy(), rows[5:20:2, 1:].numpy(), rows.storage(), sums.numpy()
        run_steps(model, optimizer)
        observations = [torch.tensor(memory.tolist()) for memory in memories]
        for owner, state_dict in zip(owners, saved, strict=True):
            owner.load_state_dict(state_dict)
        return observations + [torch.tensor(memory.tolist()) for memory in memories]

    compare_with_local_model(table, observe_memory)


def test_raw_memory_follows_writes_through_the_handle_of_a_state(client, table):
    module = Embedding(table, freeze=False)
    sums = Adagrad(module).state[module.weight]["sum"].numpy()
    state = table.open_optimizer_state("adagrad")
    state.put(0, [1] * 4)
    client.write_many([Put(state, 1, [2] * 4)])
    client.enqueue_writes([Put(state, 2, [3] * 4)])
    assert sums[:4, 0].tolist() == [1, 2, 3, 0]


def test_raw_memory_follows_the_queued_write_of_another_client(local_cluster, client, create_table):
    table = create_table(rows=20_000)
    with local_cluster.connect(cache_bytes=0, timeout=120) as reader:
        last_row = Embedding(reader.open_table(table.name)).weight.detach()[-1].numpy()
        client.enqueue_writes([Add(table, range(len(table)), torch.ones(len(table), 4))])
        client.flush()
        assert last_row.tolist() == [1] * 4


def test_failed_refresh_of_raw_memory_fails_the_next_lookup_and_not_the_write(table):
    module = Embedding(table)
    array = module.weight.detach().numpy()
    with mock.patch.object(table, "get", side_effect=UnavailableError("no server replied")):
        table.put(1, [7] * 4)
        with pytest.raises(UnavailableError):
            module(IDS)
    module(IDS)
    assert array[1].tolist() == [7] * 4


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_lookup_raises_for_a_row_that_was_written_in_held_raw_memory(table):
    module = Embedding(table, freeze=False)
    memory = torch.from_numpy(module.weight.detach().numpy())
    module(IDS)
    memory[7] = 0
    with pytest.raises(UnsupportedOperationError, match="did not reach table"):
        module(IDS)


@pytest.mark.parametrize("get_source", [lambda module: module.weight, lambda module: module.weight.data])
def test_local_weight_whose_data_is_a_table_raises(table, get_source):
    def look_up_assigned_rows():
        local = torch.nn.Embedding(100, 4)
        local.weight.data = get_source(Embedding(table))  # PyTorch 1.13 raises here already.
        local(IDS)

    with pytest.raises(RuntimeError, match="has no memory"):
        look_up_assigned_rows()


@pytest.mark.parametrize("is_assigned", [False, pytest.param(True, marks=requires_torch_2)])
def test_state_dict_does_not_follow_a_replaced_weight(table, is_assigned):
    module, options = Embedding(table, freeze=False), {"assign": True} if is_assigned else {}
    saved = module.state_dict()
    if not is_assigned:
        module.double().float()
    assert_close(saved["weight"].clone(), table.get(ALL_IDS))
    module.load_state_dict({"weight": torch.ones(100, 4)}, **options)
    for use_state_dict in (module.load_state_dict, copy.deepcopy):
        with pytest.raises(UnsupportedOperationError, match="deepcopy it"):
            use_state_dict(saved)
    assert module.state_dict()["weight"].eq(1).all()


def test_cast_of_a_state_entry_to_its_own_dtype_is_an_alias(table):
    def train_model(model):
        run_steps(model, optimizer := model.make_optimizer("Adagrad"))
        optimizer.state[model.embedding.weight]["sum"].to(torch.float32).zero_()
        return run_steps(model, optimizer)

    compare_with_local_model(table, train_model)
