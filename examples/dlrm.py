"""Trains TorchRec's DLRM on 26 batchstore tables with 188 million rows in all, on synthetic clicks.

A checkpoint is a file with the dense model, and snapshots of the tables and optimizer states at one instant.
With --checkpoint, the tables and their snapshots stay in the cluster; otherwise the run drops its tables.
"""

import argparse
import contextlib
import os
import time
import uuid
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import batchstore
import torch
from batchstore.torch import Adagrad, EmbeddingBagCollection
from torchrec import EmbeddingBagConfig, KeyedJaggedTensor
from torchrec.models.dlrm import DLRM

ROW_COUNTS = [
    *(40_000_000, 39_000, 17_000, 7_400, 20_000, 3, 7_100, 1_500, 63, 38_500_000, 3_000_000, 400_000, 10),
    *(2_200, 12_000, 155, 4, 976, 14, 40_000_000, 25_600_000, 39_700_000, 586_000, 13_000, 108, 36),
]
FEATURE_NAMES = [f"feature_{index}" for index in range(len(ROW_COUNTS))]
DIMENSION, DENSE_FEATURE_COUNT, BATCH_SIZE = 128, 13, 512
ZIPF_EXPONENT = 1.3
ID_STRIDE = 2_654_435_761  # A prime, which scatters the hot ids over each table.
ADAGRAD_OPTIONS = {"lr": 0.02, "eps": 1e-5}
DENSE_LEARNING_RATE = 0.1


class Batch(NamedTuple):
    dense_features: torch.Tensor
    ids: torch.Tensor  # One row per table, one column per sample.
    labels: torch.Tensor

    def make_sparse_features(self) -> KeyedJaggedTensor:
        lengths = torch.ones(self.ids.numel(), dtype=torch.int64, device=self.ids.device)
        return KeyedJaggedTensor.from_lengths_sync(FEATURE_NAMES, self.ids.flatten(), lengths)


def generate_batch(step: int) -> Batch:
    """Draws ids from a bounded power law. A click depends on a dense feature and the parity of four ids."""
    generator = torch.Generator().manual_seed(step)
    row_counts, power = torch.tensor(ROW_COUNTS)[:, None], 1 - ZIPF_EXPONENT
    quantiles = torch.rand(len(ROW_COUNTS), BATCH_SIZE, dtype=torch.float64, generator=generator)
    ranks = (1 + quantiles * ((row_counts + 1.0) ** power - 1)) ** (1 / power)
    ids = ranks.long() * ID_STRIDE % row_counts
    dense_features = torch.randn(BATCH_SIZE, DENSE_FEATURE_COUNT, generator=generator)
    logits = dense_features[:, 0] + (ids[:4] % 2 * 2 - 1).sum(dim=0)
    return Batch(dense_features, ids, torch.bernoulli(logits.sigmoid(), generator=generator))


def create_tables(client: batchstore.Client) -> list[batchstore.Table]:
    prefix, options = f"dlrm-{uuid.uuid4().hex}", {"unwritten_rows": "random", "initial_scale": 0.05}
    return [
        client.create_table(f"{prefix}-{index}", row_count, DIMENSION, initial_seed=index, **options)
        for index, row_count in enumerate(ROW_COUNTS)
    ]


@contextlib.contextmanager
def create_temporary_tables(client: batchstore.Client) -> Iterator[list[batchstore.Table]]:
    tables = create_tables(client)
    try:
        yield tables
    finally:
        for table in tables:
            client.drop_table(table.name)


def make_configs(row_counts=ROW_COUNTS) -> list[EmbeddingBagConfig]:
    return [
        EmbeddingBagConfig(row_count, DIMENSION, name, feature_names=[name])
        for name, row_count in zip(FEATURE_NAMES, row_counts, strict=True)
    ]


def make_collection(tables: list[batchstore.Table]) -> EmbeddingBagCollection:
    return EmbeddingBagCollection(
        dict(zip(FEATURE_NAMES, tables, strict=True)), make_configs(), freeze=False, save_rows=False
    )


class Trainer:
    def __init__(self, collection: torch.nn.Module, sparse_optimizer: torch.optim.Optimizer) -> None:
        torch.manual_seed(0)
        self.model = DLRM(collection, DENSE_FEATURE_COUNT, [512, 256, DIMENSION], [1024, 1024, 512, 256, 1])
        dense_parameters = [*self.model.dense_arch.parameters(), *self.model.over_arch.parameters()]
        self.sparse_optimizer = sparse_optimizer
        self.dense_optimizer = torch.optim.SGD(dense_parameters, lr=DENSE_LEARNING_RATE)

    def list_stateful_parts(self) -> tuple:
        return self.model, self.sparse_optimizer, self.dense_optimizer

    def run_step(self, batch: Batch, sparse_features) -> float:
        logits = self.model(batch.dense_features, sparse_features).flatten()
        loss = torch.nn.functional.binary_cross_entropy_with_logits(logits, batch.labels)
        loss.backward()
        for optimizer in (self.sparse_optimizer, self.dense_optimizer):
            optimizer.step()
            optimizer.zero_grad()
        return loss.item()


def convert_batches(batches) -> Iterator[tuple]:
    return ((batch, batch.make_sparse_features()) for batch in batches)


def prefetch_batches(collection: EmbeddingBagCollection, batches) -> Iterator[tuple]:
    """Yields each batch with its sparse features, while the lookup of the next batch is in progress."""
    pending = []
    for batch in batches:
        pending.append((batch, collection.prefetch(batch.make_sparse_features())))
        if len(pending) == 2:
            yield pending.pop(0)
    yield from pending


class Checkpointer:
    """The file names the snapshots that belong to it, so a crash at any time leaves a whole checkpoint."""

    def __init__(self, client: batchstore.Client, path: Path) -> None:
        self.client = client
        self.path = path
        if path.exists():
            self.tables = [client.open_table(name) for name in torch.load(path)["table_names"]]
        else:
            self.tables = create_tables(client)

    def name_snapshots(self, step: int) -> dict[batchstore.Table, str]:
        return {table: f"{table.name}@{step}" for table in self.tables}

    def save_checkpoint(self, trainer: Trainer, step: int) -> None:
        self.client.create_snapshots(self.name_snapshots(step))
        state_dicts = [part.state_dict() for part in trainer.list_stateful_parts()]
        table_names = [table.name for table in self.tables]
        temporary_path = self.path.with_name(self.path.name + ".partial")
        torch.save({"step": step, "state_dicts": state_dicts, "table_names": table_names}, temporary_path)
        sync_path(temporary_path)
        temporary_path.replace(self.path)
        sync_path(self.path.parent)
        self.drop_other_snapshots(step)

    def resume_training(self, trainer: Trainer) -> int:
        """Returns the number of completed steps."""
        if not self.path.exists():
            self.save_checkpoint(trainer, 0)
            return 0
        checkpoint = torch.load(self.path)
        self.drop_other_snapshots(checkpoint["step"])
        self.client.restore_snapshots(self.name_snapshots(checkpoint["step"]))
        for part, state_dict in zip(trainer.list_stateful_parts(), checkpoint["state_dicts"], strict=True):
            part.load_state_dict(state_dict)
        return checkpoint["step"]

    def drop_other_snapshots(self, step: int) -> None:
        prefixes = tuple(f"{table.name}@" for table in self.tables)
        for info in self.client.list_tables():
            if info.name.startswith(prefixes) and not info.name.endswith(f"@{step}"):
                self.client.drop_table(info.name)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def train_model(
    tables: list[batchstore.Table], checkpointer: Checkpointer | None, arguments: argparse.Namespace
) -> None:
    collection = make_collection(tables)
    trainer = Trainer(collection, Adagrad(collection, asynchronous=arguments.pipeline, **ADAGRAD_OPTIONS))
    first_step = checkpointer.resume_training(trainer) if checkpointer else 0
    batches = map(generate_batch, range(first_step, arguments.steps))
    inputs = prefetch_batches(collection, batches) if arguments.pipeline else convert_batches(batches)
    for step, (batch, sparse_features) in enumerate(inputs, first_step + 1):
        start_time = time.perf_counter()
        loss = trainer.run_step(batch, sparse_features)
        step_milliseconds = (time.perf_counter() - start_time) * 1000
        if step % arguments.interval == 0 or step == arguments.steps:
            trainer.sparse_optimizer.flush()
            print(f"step {step}: loss {loss:.6f}, {step_milliseconds:.0f} ms", flush=True)
            if checkpointer:
                checkpointer.save_checkpoint(trainer, step)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", help="path of cluster.toml (default: start a local replica3 cluster)")
    parser.add_argument(
        "--steps", type=int, default=200, help="total steps, those of the checkpoint included"
    )
    parser.add_argument("--checkpoint", type=Path, help="file to resume from if it exists, and to save to")
    parser.add_argument("--interval", type=int, default=50, help="steps between reports and checkpoints")
    # Off because its second reads cost 25% when the servers share the trainer's cores. Try it on a remote
    # cluster, where the servers can work while the trainer computes. See journal/pytorch-training.md.
    parser.add_argument("--pipeline", action="store_true", help="prefetch rows and write asynchronously")
    arguments = parser.parse_args()
    if arguments.interval < 1:
        parser.error(f"--interval is {arguments.interval}; expected at least 1")
    if arguments.checkpoint and not (arguments.cluster and arguments.checkpoint.parent.is_dir()):
        parser.error("--checkpoint needs an existing directory, and --cluster to keep the snapshots")
    with contextlib.ExitStack() as stack:
        cluster_file = (
            arguments.cluster
            or stack.enter_context(batchstore.LocalCluster(code="replica3", read_budget=0)).cluster_file
        )
        client = batchstore.connect(cluster_file)
        checkpointer = Checkpointer(client, arguments.checkpoint) if arguments.checkpoint else None
        tables = checkpointer.tables if checkpointer else stack.enter_context(create_temporary_tables(client))
        train_model(tables, checkpointer, arguments)


if __name__ == "__main__":
    main()
