"""Trains a click model on raw 64-bit ids from Parquet, expires old ads, migrates to the code and serves.

The clicks are synthetic. Each day, a third of the ads end and as many begin. It needs torch and pyarrow.
"""

import argparse
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import batchstore
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import torch
from batchstore.torch import Adagrad, Embedding, EmbeddingBag, list_dense_parameters

DAY_COUNT, CLICKS_PER_DAY, BATCH_SIZE, HISTORY_LENGTH = 4, 20_480, 512, 4
ACTIVE_AD_COUNT, NEW_ADS_PER_DAY, DIMENSION = 900, 300, 16


def write_inputs(directory: Path) -> None:
    """Writes pretrained rows of the first day's ads, and each day's log. Only the ad decides a click."""
    generator = np.random.default_rng(0)
    ad_ids = generator.integers(2**64, size=ACTIVE_AD_COUNT + DAY_COUNT * NEW_ADS_PER_DAY, dtype=np.uint64)
    click_rates = generator.choice([0.1, 0.9], len(ad_ids))
    for part, ids in enumerate(np.array_split(ad_ids[:ACTIVE_AD_COUNT], 3)):
        rows = list(generator.normal(0, 0.05, (len(ids), DIMENSION)).astype(np.float32))
        pq.write_table(pa.table({"id": ids, "embedding": rows}), directory / f"ads-{part}.parquet")
    for day in range(DAY_COUNT):
        ads = day * NEW_ADS_PER_DAY + generator.integers(
            ACTIVE_AD_COUNT, size=(CLICKS_PER_DAY, 1 + HISTORY_LENGTH)
        )
        is_clicked = generator.random(CLICKS_PER_DAY) < click_rates[ads[:, 0]]
        log = pa.table({"ad": ad_ids[ads[:, 0]], "history": list(ad_ids[ads[:, 1:]]), "click": is_clicked})
        pq.write_table(log, directory / f"day-{day}.parquet")


def read_batches(path: Path) -> Iterator[list[torch.Tensor]]:
    """The ids become int64 tensors with the same bits."""
    for batch in pq.ParquetFile(path).iter_batches(BATCH_SIZE):
        ads, history = (each.to_numpy().view(np.int64) for each in (batch["ad"], batch["history"].flatten()))
        clicks = torch.tensor(batch["click"].to_pylist(), dtype=torch.float32)
        yield [torch.tensor(ads), torch.tensor(history).view(-1, HISTORY_LENGTH), clicks]


class ClickModel(torch.nn.Module):
    def __init__(self, table: batchstore.Table, freeze: bool) -> None:
        super().__init__()
        self.ad = Embedding(table, freeze=freeze)
        self.history = EmbeddingBag(table, mode="mean", freeze=freeze)
        self.head = torch.nn.Linear(2 * DIMENSION, 1)

    def forward(self, ads: torch.Tensor, history: torch.Tensor) -> torch.Tensor:
        return self.head(torch.cat([self.ad(ads), self.history(history)], dim=1)).flatten()


def train_model(table: batchstore.Table, directory: Path) -> ClickModel:
    torch.manual_seed(0)
    model = ClickModel(table, freeze=False)
    optimizers = Adagrad(model, lr=0.1), torch.optim.Adam(list_dense_parameters(model), lr=0.01)
    for day in range(DAY_COUNT):
        start_time = time.time()
        time.sleep(1)  # The night, as a margin for the expiry.
        for ads, history, clicks in read_batches(directory / f"day-{day}.parquet"):
            model.zero_grad()
            loss = torch.nn.functional.binary_cross_entropy_with_logits(model(ads, history), clicks)
            loss.backward()
            for optimizer in optimizers:
                optimizer.step()
        expired_count = table.delete_stale_rows(max_age=time.time() - start_time)
        print(f"day {day}: loss {loss.item():.2f}, {expired_count} ads expired, {table.count_rows()} remain")
    return model


@torch.no_grad()
def predict_clicks(model: ClickModel, batches: list[list[torch.Tensor]]) -> torch.Tensor:
    return torch.cat([model(ads, history) for ads, history, _ in batches])


def main() -> None:
    _, cluster_arguments = argparse.ArgumentParser(description=__doc__).parse_known_args()
    with (
        tempfile.TemporaryDirectory() as directory_name,
        batchstore.LocalCluster(
            7, pools={"training": (3, "replica3")}, arguments=cluster_arguments
        ) as cluster,
        cluster.connect() as trainer,
        cluster.connect() as server,
    ):
        write_inputs(directory := Path(directory_name))
        table = trainer.import_table(
            "ads",
            directory / "ads-*.parquet",
            id_column="id",
            row_column="embedding",
            rows=ACTIVE_AD_COUNT + NEW_ADS_PER_DAY,
            unwritten_rows="random",
            pool="training",
        )
        model = train_model(table, directory)
        batches = list(read_batches(directory / f"day-{DAY_COUNT - 1}.parquet"))
        expected_logits = predict_clicks(model, batches)

        table.drop_optimizer_state("adagrad")
        table.migrate(pool="default")
        served_model = ClickModel(served_table := server.open_table("ads"), freeze=True)
        served_model.head.load_state_dict(model.head.state_dict())
        logits = predict_clicks(served_model, batches)
        if not torch.allclose(logits, expected_logits, atol=1e-6):
            sys.exit("the served predictions differ from the trainer's")
        accuracy = ((logits > 0) == torch.cat([clicks for *_, clicks in batches])).float().mean()
        print(f"served {len(logits)} predictions from pool {served_table.pool}, with accuracy {accuracy:.2f}")


if __name__ == "__main__":
    main()
