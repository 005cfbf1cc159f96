"""Trains a matrix factorization model in several processes that share two batchstore tables.

The same model is then trained on local torch.nn.Embedding tables, and both losses are printed.
"""

import argparse
import contextlib
import uuid

import batchstore
import torch
from batchstore.torch import Embedding, SparseSGD
from torch.utils.data import DataLoader, TensorDataset

USER_COUNT, ITEM_COUNT, DIMENSION = 200, 100, 8
TRAINER_COUNT, BATCH_SIZE, STEP_COUNT, LEARNING_RATE = 2, 256, 100, 0.05


class Model(torch.nn.Module):
    def __init__(self, users: torch.nn.Module, items: torch.nn.Module) -> None:
        super().__init__()
        self.users = users
        self.items = items

    def forward(self, user_ids: torch.Tensor, item_ids: torch.Tensor, ratings: torch.Tensor) -> torch.Tensor:
        """Returns the sum of the squared errors."""
        predictions = (self.users(user_ids) * self.items(item_ids)).sum(dim=1)
        return (predictions - ratings).square().sum()


def generate_ratings(seed: int, count: int) -> TensorDataset:
    """Samples one hidden matrix of rank 2."""
    generator = torch.Generator().manual_seed(0)
    users, items = (torch.rand(size, 2, generator=generator) * 2 - 1 for size in (USER_COUNT, ITEM_COUNT))
    generator.manual_seed(seed)
    user_ids = torch.randint(USER_COUNT, (count,), generator=generator)
    item_ids = torch.randint(ITEM_COUNT, (count,), generator=generator)
    return TensorDataset(user_ids, item_ids, (users[user_ids] * items[item_ids]).sum(dim=1))


def load_batches(trainer_index: int, worker_count: int) -> DataLoader:
    ratings = generate_ratings(trainer_index + 1, STEP_COUNT * BATCH_SIZE)
    return DataLoader(ratings, BATCH_SIZE, num_workers=worker_count)


def run_trainer(trainer_index: int, model: Model, barrier) -> None:
    # The barriers make the run equal to the local one. Without them, training is asynchronous.
    optimizer = SparseSGD(model, lr=LEARNING_RATE)
    for batch in load_batches(trainer_index, worker_count=1):
        optimizer.zero_grad()
        model(*batch).backward()
        barrier.wait()
        optimizer.step()
        barrier.wait()


def train_locally(model: Model) -> None:
    optimizer = torch.optim.SGD(model.parameters(), lr=LEARNING_RATE)
    for batches in zip(*(load_batches(index, worker_count=0) for index in range(TRAINER_COUNT)), strict=True):
        optimizer.zero_grad()
        sum(model(*batch) for batch in batches).backward()
        optimizer.step()


@torch.no_grad()
def evaluate_model(model: Model) -> float:
    ratings = generate_ratings(TRAINER_COUNT + 1, 10_000)
    return model(*ratings.tensors).item() / len(ratings)


def compare_training(tables: list[batchstore.Table]) -> None:
    model = Model(*(Embedding(table, freeze=False) for table in tables))
    weights = [table.get(torch.arange(table.rows)) for table in tables]
    local_model = Model(*(torch.nn.Embedding.from_pretrained(rows, freeze=False) for rows in weights))
    print(f"initial loss: {evaluate_model(model):.6f}")
    barrier = torch.multiprocessing.get_context("spawn").Barrier(TRAINER_COUNT)
    torch.multiprocessing.spawn(run_trainer, (model, barrier), TRAINER_COUNT)
    print(f"batchstore loss: {evaluate_model(model):.6f}")
    train_locally(local_model)
    print(f"local loss: {evaluate_model(local_model):.6f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", help="path of cluster.toml (default: start a local cluster)")
    cluster_file = parser.parse_args().cluster
    with contextlib.ExitStack() as stack:
        client = batchstore.connect(
            cluster_file or stack.enter_context(batchstore.LocalCluster()).cluster_file
        )
        tables = []
        for seed, row_count in enumerate((USER_COUNT, ITEM_COUNT)):
            name = f"recommendation-{uuid.uuid4().hex}"
            options = {"unwritten_rows": "random", "initial_seed": seed, "initial_scale": 0.1}
            tables.append(client.create_table(name, row_count, DIMENSION, **options))
            stack.callback(client.drop_table, name)
        compare_training(tables)


if __name__ == "__main__":
    main()
