"""One model whose tables are in different pools."""

import batchstore.torch
import pytest
import torch
from support.local_cluster import TOLERANT_TIMING
from torch.testing import assert_close

torchrec = pytest.importorskip("torchrec")


def test_a_collection_trains_tables_of_two_pools():
    pools = ("default", "replicas")
    configs = [torchrec.EmbeddingBagConfig(100, 4, pool, feature_names=[pool]) for pool in pools]
    with (
        batchstore.LocalCluster(7, pools={"replicas": (3, "replica3")}, arguments=TOLERANT_TIMING) as cluster,
        cluster.connect(timeout=120) as client,
    ):
        tables = [client.create_table(pool, 100, 4, unwritten_rows="random", pool=pool) for pool in pools]
        collection = batchstore.torch.EmbeddingBagCollection(client, configs, freeze=False)
        reference = torchrec.EmbeddingBagCollection(configs)
        reference.load_state_dict(collection.state_dict())
        optimizers = (
            batchstore.torch.Adagrad(collection, lr=0.1),
            torch.optim.Adagrad(reference.parameters(), lr=0.1),
        )
        for _ in range(3):
            lengths = torch.full((16,), 3, dtype=torch.int32)
            features = torchrec.KeyedJaggedTensor.from_lengths_sync(
                list(pools), torch.randint(100, (48,)), lengths
            )
            for module, optimizer in zip((collection, reference), optimizers, strict=True):
                optimizer.zero_grad()
                (module(features).values() - 1).square().sum().backward()
                optimizer.step()
        for table in tables:
            expected_rows = reference.embedding_bags[table.name].weight.detach()
            assert_close(torch.from_numpy(table.get(range(100))), expected_rows)
            assert table.open_optimizer_state("adagrad").pool == table.pool
