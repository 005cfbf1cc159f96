"""Trains a table on replicas, moves it to the default code, grows the cluster and removes the old groups.

Meanwhile a second process keeps reading the whole table, and compares each row with a copy in its memory.
"""

import argparse
import multiprocessing
import subprocess
import sys
import time
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event
from pathlib import Path

import batchstore
import numpy as np

BATCH_SIZE = 1024
LEARNING_RATE = 0.5


def train_table(table: batchstore.Table, step_count: int) -> np.ndarray:
    """Fits the rows to random targets by SGD, and returns what the table must then contain."""
    generator = np.random.default_rng(0)
    targets = generator.standard_normal((table.row_count, table.dim), dtype=np.float32)
    expected_rows = np.zeros_like(targets)
    for _ in range(step_count):
        ids = np.unique(generator.integers(table.row_count, size=BATCH_SIZE))
        table.add(ids, LEARNING_RATE * (targets[ids] - table.get(ids)))
        expected_rows[ids] += LEARNING_RATE * (targets[ids] - expected_rows[ids])
    return expected_rows


def verify_rows(
    cluster_file: Path, expected_rows: np.ndarray, pass_count: "Synchronized[int]", stop_request: Event
) -> None:
    """Reads through one handle, without a cache. A failed lookup or a wrong row ends the process."""
    with batchstore.connect(cluster_file, cache_bytes=0) as client:
        table = client.open_table("items")
        while not stop_request.is_set():
            for first_id in range(0, len(expected_rows), BATCH_SIZE):
                ids = np.arange(first_id, min(first_id + BATCH_SIZE, len(expected_rows)))
                np.testing.assert_array_equal(table.get(ids), expected_rows[ids])
                time.sleep(0.01)
            pass_count.value += 1


def run_cluster_command(directory: Path, *arguments: str) -> None:
    command = [sys.executable, "-m", "batchstore", "cluster", *arguments, "--dir", str(directory)]
    subprocess.run(command, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--steps", type=int, default=100)
    options, cluster_arguments = parser.parse_known_args()

    # Group 0 is the pool "default", and group 1 the pool "training".
    pools = {"training": (3, "replica3")}
    with (
        batchstore.LocalCluster(7, pools=pools, arguments=cluster_arguments) as cluster,
        cluster.connect() as client,
    ):
        table = client.create_table("items", options.rows, 64, pool="training")
        expected_rows = train_table(table, options.steps)

        context = multiprocessing.get_context("spawn")
        pass_count, stop_request = context.Value("q", 0), context.Event()
        reader = context.Process(
            target=verify_rows,
            args=(cluster.directory / "cluster.toml", expected_rows, pass_count, stop_request),
            daemon=True,
        )
        reader.start()

        def report_step(description: str) -> None:
            """Waits for a whole pass of the reader that has started after the step."""
            min_pass_count = pass_count.value + 2
            while pass_count.value < min_pass_count:
                reader.join(0.05)
                if reader.exitcode is not None:
                    sys.exit(f"the reader has failed at the step: {description}")
            print(f"{description}: all {options.rows} rows verified {pass_count.value} times", flush=True)

        report_step("trained on replicas")
        table.migrate(pool="default")
        report_step("migrated to the default code")
        run_cluster_command(cluster.directory, "expand", "--servers", "14", "--rebalance")
        report_step("grown and rebalanced")
        run_cluster_command(cluster.directory, "remove-group", "0")
        report_step("removed the first group")
        run_cluster_command(cluster.directory, "remove-group", "1", "--remove-servers")
        report_step("removed the replicas")

        stop_request.set()
        reader.join()
        np.testing.assert_array_equal(table.get(np.arange(options.rows)), expected_rows)
        run_cluster_command(cluster.directory, "status")
        sys.exit(reader.exitcode)


if __name__ == "__main__":
    main()
