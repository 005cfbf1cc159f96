"""EmbeddingBagCollection against TorchRec's, alone and in TorchRec's DLRM."""

import copy
import re
import runpy

import batchstore.torch
import pytest
import torch
from support.keyed_tables import generate_keys
from support.local_cluster import REPOSITORY
from support.torch_models import ALL_IDS, Model, run_ranks, run_steps
from torch.testing import assert_close

torchrec = pytest.importorskip("torchrec")
dlrm = pytest.importorskip("torchrec.models.dlrm")

FEATURE_NAMES = ["c", "a", "unused", "b"]
BATCH_SIZE = 8


@pytest.fixture
def tables(create_table):
    options = {"unwritten_rows": "random", "initial_scale": 0.5}
    return {
        name: create_table(initial_seed=seed, **options) for seed, name in enumerate(("users", "products"))
    }


def make_collections(tables, product_features=("c",), is_weighted=False):
    """Returns ours, and TorchRec's with the same rows."""
    pooling = torchrec.PoolingType.SUM if is_weighted else torchrec.PoolingType.MEAN
    configs = [
        torchrec.EmbeddingBagConfig(100, 4, "users", feature_names=["a", "b"]),
        torchrec.EmbeddingBagConfig(
            100, 4, "products", feature_names=list(product_features), pooling=pooling
        ),
    ]
    collection = batchstore.torch.EmbeddingBagCollection(tables, configs, is_weighted, freeze=False)
    reference = torchrec.EmbeddingBagCollection(configs, is_weighted)
    reference.load_state_dict(collection.state_dict())
    return collection, reference


def generate_features(seed):
    torch.manual_seed(seed)
    lengths = torch.randint(4, (len(FEATURE_NAMES) * BATCH_SIZE,), dtype=torch.int32)
    ids = torch.randint(100, (int(lengths.sum()),))
    return torchrec.KeyedJaggedTensor.from_lengths_sync(FEATURE_NAMES, ids, lengths, torch.rand(len(ids)))


@pytest.mark.parametrize("is_frozen", [False, True])
def test_summed_tables_of_different_widths_match_torchrec(create_table, is_frozen):
    configs = [
        torchrec.EmbeddingBagConfig(100, 4, "users", feature_names=["a", "b"]),
        torchrec.EmbeddingBagConfig(100, 36, "products", feature_names=["c", "a"]),
    ]
    tables = {
        each.name: create_table(dim=each.embedding_dim, unwritten_rows="random", initial_scale=1)
        for each in configs
    }
    collection = batchstore.torch.EmbeddingBagCollection(tables, configs, freeze=False)
    (reference := torchrec.EmbeddingBagCollection(configs)).load_state_dict(collection.state_dict())
    results = []
    for model in (collection, reference):
        model.embedding_bags["users"].requires_grad_(not is_frozen)
        (output := model(generate_features(0)).values()).sin().sum().backward()
        results.append([output, *(each.grad.to_dense() for each in model.parameters() if each.requires_grad)])
    torch.testing.assert_close(*results)


def make_dlrm(collection):
    torch.manual_seed(0)
    return dlrm.DLRM(collection, 3, [8, 4], [8, 1])


def train_dlrm(model, sparse_optimizer, rank=0):
    dense_parameters = [value for name, value in model.named_parameters() if "embedding_bags" not in name]
    optimizers, losses = (sparse_optimizer, torch.optim.SGD(dense_parameters, lr=0.05)), []
    for step in range(200):
        features, dense_features = generate_features(2 * step + rank), torch.rand(BATCH_SIZE, 3)
        labels = (dense_features[:, :1] > 0.5).float()
        losses.append(
            torch.nn.functional.binary_cross_entropy_with_logits(model(dense_features, features), labels)
        )
        losses[-1].backward()
        for optimizer in optimizers:
            optimizer.step()
            optimizer.zero_grad()
    return torch.stack(losses).detach()


def compare_dlrm_training(
    tables, optimizer_name, wrap_model=lambda model: model, wrap_reference=lambda model: model, rank=0
):
    collection, reference = make_collections(tables)
    reference_type = torch.optim.Adagrad if optimizer_name == "Adagrad" else torchrec.optim.RowWiseAdagrad
    options = {"lr": 0.05, "eps": 1e-6}
    expected = train_dlrm(
        wrap_reference(make_dlrm(reference)), reference_type(reference.parameters(), **options), rank
    )
    model = wrap_model(make_dlrm(collection))
    losses = train_dlrm(model, getattr(batchstore.torch, optimizer_name)(model, **options), rank)
    assert_close(losses, expected, rtol=0, atol=1e-4)
    assert_close(collection.state_dict(), reference.state_dict(), rtol=0, atol=1e-4)
    return model


@pytest.mark.parametrize("is_weighted", [False, True])
def test_outputs_and_gradients_match_torchrec(tables, is_weighted):
    collection, reference = make_collections(tables, ["c", "a"], is_weighted)
    features = generate_features(0)
    compiled = torch.compile(collection, fullgraph=True, backend="aot_eager")
    for output in (collection(features), collection(collection.prefetch(features)), compiled(features)):
        expected = reference(features)
        assert_close(output.to_dict(), expected.to_dict())
        assert output.keys() == expected.keys()
        (output.values().square().sum() + expected.values().square().sum()).backward()
    for name, weight in reference.named_parameters():
        assert_close(collection.get_parameter(name).grad.to_dense(), weight.grad)


@pytest.mark.parametrize("optimizer_name", ["Adagrad", "RowWiseAdagrad"])
def test_dlrm_losses_match_torchrec(tables, optimizer_name):
    compare_dlrm_training(tables, optimizer_name)


def check_rank(rank, tables):
    wrappers = (torchrec.distributed.DistributedModelParallel, torch.nn.parallel.DistributedDataParallel)
    model = compare_dlrm_training(tables, "RowWiseAdagrad", *wrappers, rank)
    state_dict = {name: torch.ones_like(value) for name, value in model.state_dict().items()}
    torch.distributed.barrier()
    model.load_state_dict(state_dict)
    assert tables["products"].get(ALL_IDS).eq(1).all()


def test_distributed_model_parallel_matches_torchrec(tables, tmp_path):
    run_ranks(tmp_path, check_rank, tables)


def test_keyed_optimizer_saves_and_restores_the_state(tables):
    def train_collection(collection, optimizer_type):
        parameters = dict(collection.named_parameters())
        optimizer = torchrec.optim.KeyedOptimizerWrapper(
            parameters, lambda weights: optimizer_type(weights, lr=0.1)
        )
        optimizer.init_state()
        for step in range(5):
            if step == 1:
                saved = copy.deepcopy((collection.state_dict(), optimizer.state_dict()))
            elif step == 4:
                collection.load_state_dict(saved[0])
                optimizer.load_state_dict(saved[1])
            optimizer.zero_grad()
            collection(generate_features(step)).values().sin().sum().backward()
            optimizer.step()
        states = optimizer.state_dict()["state"]
        return collection.state_dict(), {name: state["sum"] for name, state in states.items()}

    assert_close(
        *map(train_collection, make_collections(tables), (batchstore.torch.Adagrad, torch.optim.Adagrad))
    )


def test_configuration_must_match_its_table(client, table):
    with pytest.raises(batchstore.InvalidArgumentError, match=r"shape \(100, 8\)"):
        batchstore.torch.EmbeddingBagCollection(client, [torchrec.EmbeddingBagConfig(100, 8, table.name)])


def test_dlrm_example_resumes_like_an_uninterrupted_run(client, tmp_path, capsys, monkeypatch):
    example = runpy.run_path(str(REPOSITORY / "examples/dlrm.py"))
    del example["ROW_COUNTS"][4:], example["FEATURE_NAMES"][4:]
    ids_by_table = example["generate_batch"](0).ids

    def run_example(file_name, *arguments):
        """Returns the last loss and the tables."""
        options = (f"--cluster={client.cluster_file}", f"--checkpoint={tmp_path / file_name}")
        monkeypatch.setattr("sys.argv", ["dlrm.py", *options, *arguments])
        example["main"]()
        tables = [client.open_table(name) for name in torch.load(tmp_path / file_name)["table_names"]]
        return re.findall(r"loss ([\d.]+)", capsys.readouterr().out)[-1], tables

    expected_loss, expected_tables = run_example("uninterrupted.pt", "--steps=4")
    _, tables = run_example("resumed.pt", "--steps=2")
    # What a run leaves behind that crashes while it saves its next checkpoint.
    for table in (tables[0], tables[0].open_optimizer_state("adagrad")):
        table.put(ids_by_table[0], torch.ones(len(ids_by_table[0]), table.dim))
    client.create_snapshots({table: f"{table.name}@4" for table in tables})
    assert run_example("resumed.pt", "--steps=4", "--pipeline")[0] == expected_loss
    for table, expected_table, ids in zip(tables, expected_tables, ids_by_table, strict=True):
        assert torch.equal(table.get(ids), expected_table.get(ids))


def test_freeze_refuses_table_names(tables):
    configs = [torchrec.EmbeddingBagConfig(100, 4, name) for name in tables]
    with pytest.raises(batchstore.ArgumentTypeError, match=r"freeze is .*users.*; expected True or False"):
        batchstore.torch.EmbeddingBagCollection(tables, configs, freeze={"users"})


def check_fused_optimizer(rank, table, save_rows):
    from torch.distributed.optim import _apply_optimizer_in_backward

    configs = [torchrec.EmbeddingBagConfig(100, 4, "a")]
    collection = batchstore.torch.EmbeddingBagCollection(
        {"a": table}, configs, freeze=False, save_rows=save_rows
    )
    _apply_optimizer_in_backward(batchstore.torch.RowWiseAdagrad, collection.parameters(), {"lr": 1})
    model = torchrec.distributed.DistributedModelParallel(torch.nn.Sequential(collection))
    features = torchrec.KeyedJaggedTensor.from_lengths_sync(["a"], torch.tensor([0]), torch.tensor([1]))
    for step in range(4):
        if step == 1:
            saved = model.state_dict(), model.fused_optimizer.state_dict()
        elif step == 3:
            model.load_state_dict(saved[0])
            model.fused_optimizer.load_state_dict(saved[1])
            model.fused_optimizer.param_groups[0]["lr"] = 2
        model(features).values().sum().backward()
        model.fused_optimizer.step()
    assert table.get(0)[0] == pytest.approx(-1 - 2 * 0.5**0.5)


@pytest.mark.parametrize("save_rows", [None, "snapshot"])
@pytest.mark.parametrize("key_type", ["row_id", "uint64"])
def test_fused_optimizer_restores_the_state(create_table, tmp_path, save_rows, key_type):
    run_ranks(tmp_path, check_fused_optimizer, create_table(key_type=key_type), save_rows)


@pytest.mark.filterwarnings("ignore:torch.distributed is disabled")
@pytest.mark.parametrize("save_rows", [None, "snapshot"])
def test_new_keyed_optimizer_resumes_from_a_distributed_checkpoint(table, tmp_path, save_rows):
    from torch.distributed import checkpoint
    from torchrec.optim import keyed

    model = Model(batchstore.torch.Embedding(table, freeze=False, save_rows=save_rows))

    def create_optimizer():
        inner = keyed.KeyedOptimizerWrapper({"weight": model.embedding.weight}, batchstore.torch.SparseAdam)
        return keyed.CombinedOptimizer([keyed.OptimizerWrapper(keyed.CombinedOptimizer([inner]))])

    run_steps(model, optimizer := create_optimizer())
    checkpoint.save({"model": model, "optimizer": optimizer}, checkpoint_id=tmp_path)
    expected = run_steps(model, optimizer), table.get(ALL_IDS)
    checkpoint.load({"model": model, "optimizer": (optimizer := create_optimizer())}, checkpoint_id=tmp_path)
    assert optimizer.state_dict()["state"]["weight"]["step"] == 3
    assert_close((run_steps(model, optimizer), table.get(ALL_IDS)), expected, rtol=0, atol=0)


def make_sequence_configs(product_dimension=4):
    return [
        torchrec.EmbeddingConfig(100, 4, "users", feature_names=["a", "b"]),
        torchrec.EmbeddingConfig(100, product_dimension, "products", feature_names=["c", "a"]),
    ]


@pytest.mark.parametrize("mode", ["eager", "prefetched", "compiled"])
def test_a_sequence_collection_trains_like_torchrec(tables, mode):
    configs = make_sequence_configs()
    collection = batchstore.torch.EmbeddingCollection(tables, configs, need_indices=True, freeze=False)
    reference = torchrec.EmbeddingCollection(configs, need_indices=True)
    reference.load_state_dict(collection.state_dict())
    optimizers = batchstore.torch.Adagrad(collection, 0.1), torch.optim.Adagrad(reference.parameters(), 0.1)
    model = torch.compile(collection, backend="aot_eager") if mode == "compiled" else collection
    for seed in range(3):
        features = generate_features(seed)
        outputs = [
            {name: (each.values(), each.lengths(), each.weights()) for name, each in output.items()}
            for output in (
                model(collection.prefetch(features) if mode == "prefetched" else features),
                reference(features),
            )
        ]
        assert list(outputs[0]) == ["a@users", "b", "c", "a@products"]
        assert_close(*outputs)
        for output, optimizer in zip(outputs, optimizers, strict=True):
            optimizer.zero_grad()
            sum(values.sin().sum() for values, _, _ in output.values()).backward()
            optimizer.step()
    assert_close(collection.state_dict(), reference.state_dict())
    for method in ("need_indices", "embedding_dim", "embedding_configs", "embedding_names_by_table"):
        assert getattr(collection, method)() == getattr(reference, method)()


def test_a_sequence_collection_refuses_different_dimensions(tables):
    with pytest.raises(batchstore.InvalidArgumentError, match=r"embedding_dim values \[4, 8\]"):
        batchstore.torch.EmbeddingCollection(tables, make_sequence_configs(8))


@pytest.mark.parametrize("name", ["EmbeddingBagCollection", "EmbeddingCollection"])
def test_raw_keys_train_like_their_indices(create_table, name):
    keys, is_pooled = torch.from_numpy(generate_keys(100).view("int64")), name == "EmbeddingBagCollection"
    config_type = torchrec.EmbeddingBagConfig if is_pooled else torchrec.EmbeddingConfig
    configs = [config_type(100, 4, "ads", feature_names=["a", "b"])]
    table = create_table(500, key_type="uint64", unwritten_rows="random", initial_scale=1)
    collection = getattr(batchstore.torch, name)({"ads": table}, configs, freeze=False)
    (weight,) = (reference := getattr(torchrec, name)(configs)).parameters()
    weight.data = table.get(keys)
    for model, ids, optimizer in (
        (collection, keys, batchstore.torch.Adagrad(collection, 0.1)),
        (reference, ALL_IDS, torch.optim.Adagrad([weight], 0.1)),
    ):
        for features in map(generate_features, range(5)):
            output = model(
                torchrec.KeyedJaggedTensor.from_lengths_sync(
                    FEATURE_NAMES, ids[features.values()], features.lengths()
                )
            )
            sum(each.values().sin().sum() for each in ([output] if is_pooled else output.values())).backward()
            optimizer.step()
            optimizer.zero_grad()
    assert_close(table.get(keys), weight.detach())
    assert 0 < table.count_rows() < 100
