"""Trainers whose optimizer steps show which instant a snapshot has."""

import operator
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import batchstore
import numpy as np
from fault_cluster import FaultCluster
from numpy.testing import assert_array_equal
from support.local_cluster import wait_until

TABLE_NAMES = ("trained-0", "trained-1")
ROW_COUNT = 64
TRAINER_COUNT = 3
STEP_ROW_COUNT = 4
STEP_INTERVAL_SECONDS = 0.02
# With a gradient of 1, this adds exactly 1 to the element and its state: epsilon absorbs the square root.
COUNTING_STEP = batchstore.OptimizerStep("adagrad", learning_rate=-(2.0**60), epsilon=2.0**60)


def create_trained_tables(client: batchstore.Client) -> list[batchstore.Table]:
    return [client.create_table(name, ROW_COUNT, TRAINER_COUNT) for name in TABLE_NAMES]


def list_step_rows(trainer: int, step: int) -> np.ndarray:
    return np.random.default_rng([trainer, step]).choice(ROW_COUNT, STEP_ROW_COUNT, replace=False)


def read_counts(tables: Sequence[batchstore.Table]) -> np.ndarray:
    """Returns the rows of snapshots or idle tables, and asserts that their optimizer state is equal."""
    counts = np.stack([table.get(range(ROW_COUNT)) for table in tables])
    for table, rows in zip(tables, counts, strict=True):
        assert_array_equal(table.open_optimizer_state("adagrad").get(range(ROW_COUNT)), rows)
    return counts


def check_recovery_sets(cluster: FaultCluster, expected_rows: dict[str, np.ndarray]) -> None:
    """Repeats of an id are decoded from disjoint sets, which include the rebuilt servers."""
    with batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0, deduplicate=False) as client:
        for name, rows in expected_rows.items():
            table = client.open_table(name)
            for row_id, row in enumerate(rows):
                assert (table.get([row_id] * cluster.parameters["t"]) == row).all(), (name, row_id)
        assert client.get_statistics().decode_failures == 0


class TrainingLoad:
    """Inside its `with` block, trainer i increments column i of a few rows per step. The tables alternate."""

    def __init__(self, cluster_file: Path) -> None:
        self.cluster_file = cluster_file
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(TRAINER_COUNT)
        self.step_times: list[list[tuple[float, float]]] = [[] for _ in range(TRAINER_COUNT)]

    def __enter__(self) -> "TrainingLoad":
        self.futures = [self.executor.submit(self.run_trainer, trainer) for trainer in range(TRAINER_COUNT)]
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_trainers()

    def stop_trainers(self) -> None:
        self.stop_event.set()
        self.executor.shutdown()
        for future in self.futures:
            future.result()

    def run_trainer(self, trainer: int) -> None:
        times = self.step_times[trainer]
        gradients = np.eye(TRAINER_COUNT, dtype=np.float32)[[trainer] * STEP_ROW_COUNT]
        with batchstore.connect(self.cluster_file, timeout=120) as client:
            tables = [client.open_table(name) for name in TABLE_NAMES]
            states = [table.open_optimizer_state("adagrad") for table in tables]
            while not self.stop_event.wait(STEP_INTERVAL_SECONDS):
                table, state = tables[len(times) % len(tables)], states[len(times) % len(tables)]
                ids, start_time = list_step_rows(trainer, len(times)), time.monotonic()
                client.write_many([batchstore.Gradient(table, ids, gradients, COUNTING_STEP, state)])
                times.append((start_time, time.monotonic()))

    def wait_for_progress(self) -> None:
        expected_counts = [len(times) + 5 for times in self.step_times]

        def has_progressed() -> bool:
            assert not any(future.done() for future in self.futures), "a trainer has failed"
            return all(map(operator.ge, map(len, self.step_times), expected_counts))

        wait_until(has_progressed, "every trainer has made progress")

    def check_all_steps(self, counts: np.ndarray) -> None:
        """Asserts that `counts` has every step exactly once. Requires that the trainers have stopped."""
        self.check_instant(counts, time.monotonic(), time.monotonic())

    def check_instant(self, counts: np.ndarray, start_time: float, end_time: float) -> None:
        """Asserts that at one instant between the times, the steps had added `counts`."""
        remaining_counts = counts.copy()
        for trainer, times in enumerate(self.step_times):
            for step, (step_start_time, step_end_time) in enumerate(times):
                ids = list_step_rows(trainer, step)
                table_counts = remaining_counts[step % len(TABLE_NAMES)]
                is_applied = table_counts[ids, trainer] > 0
                table_counts[ids, trainer] -= is_applied
                if is_applied.any():
                    start_time = max(start_time, step_start_time)
                if not is_applied.all():
                    end_time = min(end_time, step_end_time)
        assert not remaining_counts.any(), "a row has a step twice, or has lost an earlier one"
        assert start_time <= end_time, "a step is missing that ended before the call or an applied step began"
