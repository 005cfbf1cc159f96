"""Modules and optimizers whose table migrates while they train."""

import copy
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import batchstore.torch
import pytest
import torch
from support.local_cluster import TOLERANT_TIMING
from torch.testing import assert_close

ROW_COUNT, DIMENSION = 200, 4


@pytest.fixture(scope="module")
def local_cluster() -> Iterator[batchstore.LocalCluster]:
    pools = {"replicas": (3, "replica3")}
    with batchstore.LocalCluster(7, read_budget=0, pools=pools, arguments=TOLERANT_TIMING) as cluster:
        yield cluster


@pytest.mark.parametrize("name", ["Adagrad", "SparseAdam"])
def test_training_equals_torch_across_migrations(local_cluster, create_table, name):
    table = create_table(ROW_COUNT, DIMENSION, unwritten_rows="random", initial_scale=1)
    module = batchstore.torch.Embedding(table, freeze=False)
    initial_rows = torch.from_numpy(table.get(range(ROW_COUNT)))
    reference = torch.nn.Embedding.from_pretrained(initial_rows, freeze=False, sparse=True)
    optimizer = getattr(batchstore.torch, name)(module, lr=0.01)
    reference_optimizer = getattr(torch.optim, name)(reference.parameters(), lr=0.01)

    def train_step() -> None:
        ids = torch.randint(ROW_COUNT, (32,))
        module.prefetch(ids)
        for trained, trainer in ((module, optimizer), (reference, reference_optimizer)):
            trainer.zero_grad()
            (trained(ids) - 5).square().sum().backward()
            trainer.step()

    train_step()
    with local_cluster.connect(timeout=120) as other_client, ThreadPoolExecutor(1) as executor:
        for pool in ("replicas", "default"):
            migration = executor.submit(other_client.open_table(table.name).migrate, pool, progress=False)
            while not migration.done():
                train_step()
            migration.result()
            train_step()
        module_state, optimizer_state = copy.deepcopy((module.state_dict(), optimizer.state_dict()))
        other_client.open_table(table.name).migrate("replicas", progress=False)
    module.load_state_dict(module_state)
    optimizer.load_state_dict(optimizer_state)
    train_step()
    assert_close(module(torch.arange(ROW_COUNT)), reference.weight, atol=1e-3, rtol=1e-3)
