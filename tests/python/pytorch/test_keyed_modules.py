"""Modules and optimizers on raw keys, against local weights on the keys' indices."""

import copy
import pickle

import batchstore
import batchstore.torch
import pytest
import torch
from support.keyed_tables import generate_keys, scan_to_dict
from support.torch_models import (
    ALL_IDS,
    TORCH_OPTIMIZERS,
    Model,
    requires_torch_2,
    run_ranks,
    run_steps,
    save_and_load,
)
from torch.testing import assert_close

KEYS = torch.from_numpy(generate_keys(100).view("int64"))
NEW_KEYS = generate_keys(20, 1)


class KeyedModel(Model):
    def forward(self, ids):
        return super().forward(KEYS[ids])


def make_model(table, **options):
    return KeyedModel(batchstore.torch.Embedding(table, freeze=False, **options))


def make_reference(table, **options):
    return Model(torch.nn.Embedding.from_pretrained(table.get(KEYS), freeze=False, sparse=True, **options))


@pytest.fixture
def create_keyed_table(create_table):
    options = {"key_type": "uint64", "unwritten_rows": "random", "initial_scale": 0.5}
    return lambda **changes: create_table(200, **options | changes)


@pytest.fixture
def table(create_keyed_table):
    return create_keyed_table()


@pytest.mark.parametrize("name", TORCH_OPTIMIZERS)
@pytest.mark.parametrize("is_compiled", [False, pytest.param(True, marks=requires_torch_2)])
def test_training_matches_a_local_weight(table, name, is_compiled):
    reference, model = make_reference(table, padding_idx=6), make_model(table, padding_idx=2**64 - 1)
    runner = torch.compile(model, backend="aot_eager", fullgraph=True) if is_compiled else model
    losses = run_steps(runner, model.make_optimizer(name), step_count=10)
    assert_close(losses, run_steps(reference, reference.make_optimizer(name), step_count=10))
    assert_close(table.get(KEYS), reference.embedding.weight.detach())
    assert not table.get_versioned(KEYS[[6, *range(30, 100)]]).written.any()


def test_gradients_accumulate_and_clip(table):
    bag = batchstore.torch.EmbeddingBag(table, "sum", freeze=False)
    reference = torch.nn.EmbeddingBag.from_pretrained(table.get(KEYS), False, mode="sum")
    for module, ids, optimizer in (
        (bag, KEYS, batchstore.torch.SparseSGD(bag, lr=1)),
        (reference, ALL_IDS, torch.optim.SGD(reference.parameters(), lr=1)),
    ):
        for batch in (ids[:60], ids[:80].flip(0)):
            module(batch.view(-1, 4)).square().sum().backward()
        torch.nn.utils.clip_grad_norm_(module.parameters(), 0.5)
        optimizer.step()
    assert_close(table.get(KEYS), reference.weight.detach())
    with pytest.raises(RuntimeError, match="alloc"):
        bag.weight.grad.to_dense()


@requires_torch_2
def test_unsigned_keys_train_their_rows(table):
    module, expected_rows = batchstore.torch.Embedding(table, freeze=False), table.get(KEYS) - 3
    for runner in (module, torch.compile(module, backend="aot_eager", fullgraph=True)):
        runner(KEYS.view(torch.uint64)).sum().backward()
    module(generate_keys(100)).sum().backward()
    batchstore.torch.SparseSGD(module, lr=1).step()
    assert_close(table.get(KEYS), expected_rows)


def test_a_prefetch_sees_later_deletions(table):
    module, initial_rows = batchstore.torch.Embedding(table), table.get(KEYS)
    for delete_keys in (lambda: table.delete(KEYS), lambda: table.delete_stale_rows(0)):
        table.put(KEYS, initial_rows + 1)
        prefetched = module.prefetch(KEYS)
        module(prefetched)
        delete_keys()
        assert_close(module(prefetched), initial_rows)


@pytest.mark.parametrize("save_rows", [None, "snapshot"])
@pytest.mark.parametrize(
    ("name", "options"), [("Adagrad", {"initial_accumulator_value": 0.1}), ("SparseAdam", {})]
)
@pytest.mark.parametrize("loads_optimizer_first", [False, True])
def test_a_checkpoint_undoes_steps_creations_and_deletions(
    table, save_rows, name, options, loads_optimizer_first
):
    reference, model = make_reference(table), make_model(table, save_rows=save_rows)
    optimizer, reference_optimizer = (each.make_optimizer(name, **options) for each in (model, reference))
    run_steps(model, optimizer)
    loads = [(each, save_and_load(each.state_dict())) for each in (model, optimizer)]
    saved_rows = scan_to_dict(table)
    run_steps(model, optimizer, step_count=8)
    table.delete(KEYS[:15])
    table.put(NEW_KEYS, torch.ones(20, 4))
    for target, state_dict in loads[::-1] if loads_optimizer_first else loads:
        target.load_state_dict(state_dict)
    assert scan_to_dict(table) == saved_rows
    run_steps(reference, reference_optimizer)
    assert_close(
        run_steps(model, optimizer, step_count=8), run_steps(reference, reference_optimizer, step_count=8)
    )
    assert_close(table.get(KEYS), reference.embedding.weight.detach())


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float64"])
def test_a_checkpoint_resumes_on_another_table(create_keyed_table, dtype):
    models = [make_model(create_keyed_table(dtype=dtype, dim=3)).float() for _ in range(2)]
    optimizers = [batchstore.torch.RowWiseAdagrad(model, lr=0.1) for model in models]
    empty_state = models[0].state_dict()
    run_steps(models[0], optimizers[0])
    for source, target in (models, optimizers):
        target.load_state_dict(save_and_load(source.state_dict()))
    assert_close(*map(run_steps, models, optimizers))
    assert_close(*(model.state_dict() for model in models))
    models[1].load_state_dict(empty_state)
    assert models[1].embedding.table.count_rows() == 0


@pytest.mark.parametrize("save_rows", [None, "snapshot"])
def test_a_load_recreates_keys_whose_absence_is_an_error(create_keyed_table, save_rows):
    (table := create_keyed_table(unwritten_rows="error")).put(KEYS, torch.zeros(100, 4))
    model, saved_rows = make_model(table, save_rows=save_rows), scan_to_dict(table)
    state_dict = model.state_dict()
    table.delete(KEYS[::2])
    table.put(NEW_KEYS, torch.ones(20, 4))
    model.load_state_dict(state_dict)
    assert scan_to_dict(table) == saved_rows


def test_the_entries_of_a_new_optimizer_have_the_keys_for_an_in_place_load(create_keyed_table):
    models = [make_model(create_keyed_table()) for _ in range(2)]
    optimizers = [model.make_optimizer("Adagrad") for model in models]
    run_steps(models[0], optimizers[0])
    models[1].load_state_dict(models[0].state_dict())
    optimizers[1].state[models[1].embedding.weight]["sum"].copy_(
        optimizers[0].state_dict()["state"][0]["sum"]
    )
    assert_close(*map(run_steps, models, optimizers))


def test_lowering_the_step_of_adam_resets_the_counts(table):
    reference, model = make_reference(table), make_model(table)
    for each in (reference, model):
        run_steps(each, optimizer := each.make_optimizer("SparseAdam"))
        optimizer.state[each.embedding.weight]["step"] = 0
        run_steps(each, optimizer)
    assert_close(table.get(KEYS), reference.embedding.weight.detach())


def test_a_frozen_module_deletes_nothing(table):
    module = batchstore.torch.Embedding(table)
    module.load_state_dict(state_dict := module.state_dict())
    table.put(NEW_KEYS, torch.ones(20, 4))
    with pytest.raises(batchstore.UnsupportedOperationError, match="a frozen module never writes"):
        module.load_state_dict(state_dict)
    assert table.count_rows() == 20


def test_operations_that_need_a_matrix_are_refused(table):
    model = make_model(table)
    for operation in (copy.deepcopy, pickle.dumps, lambda model: model.embedding.weight.detach()):
        with pytest.raises(batchstore.UnsupportedOperationError, match="is keyed"):
            operation(model)
    with pytest.raises(batchstore.UnsupportedOperationError, match=r"size mismatch.*keyed"):
        model.embedding.load_state_dict({"weight": torch.zeros(200, 4)})
    with pytest.raises(batchstore.UnsupportedOperationError, match="not ascending"):
        model.embedding.load_state_dict({"weight": torch.zeros(2, 25, dtype=torch.uint8)})


@pytest.mark.parametrize(("dtype", "dim"), [("bfloat16", 4), ("float32", 2)])
def test_an_entry_of_another_dtype_with_equal_row_bytes_is_refused(create_keyed_table, dtype, dim):
    source, target = create_keyed_table(dtype="float16"), create_keyed_table(dtype=dtype, dim=dim)
    source.put(NEW_KEYS, torch.ones(20, 4))
    state_dict = batchstore.torch.Embedding(source, freeze=False).state_dict()
    with pytest.raises(batchstore.UnsupportedOperationError, match=f"not saved as torch.{dtype}"):
        batchstore.torch.Embedding(target, freeze=False).load_state_dict(state_dict)
    assert target.count_rows() == 0


def train_in_parallel(rank, table, initial_rows):
    local_model = Model(torch.nn.Embedding.from_pretrained(initial_rows.clone(), freeze=False, sparse=True))
    for model in (make_model(table), local_model):
        parallel_model, optimizer = (
            torch.nn.parallel.DistributedDataParallel(model),
            model.make_optimizer("Adagrad"),
        )
        for step in range(6):
            if step == 2:
                checkpoint = copy.deepcopy([model.state_dict(), optimizer.state_dict()])
            if step == 4:
                model.load_state_dict(checkpoint[0])
                optimizer.load_state_dict(checkpoint[1])
            model.zero_grad()
            parallel_model(ALL_IDS[10 * step + 5 * rank :][:20]).backward()
            optimizer.step()
    assert_close(table.get(KEYS), local_model.embedding.weight.detach())


@requires_torch_2
def test_two_ranks_train_and_load_like_local_replicas(table, tmp_path):
    run_ranks(tmp_path, train_in_parallel, table, table.get(KEYS))
    assert table.count_rows() == 35 + 35
