"""Trainers whose optimizer steps show which instant a snapshot has."""

import operator
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import batchstore
import numpy as np
from numpy.testing import assert_array_equal
from support.local_cluster import wait_until

TABLE_NAME = "trained"
ROW_COUNT = 64
TRAINER_COUNT = 3
STEP_ROW_COUNT = 4
STEP_INTERVAL_SECONDS = 0.02
# With a gradient of 1, this adds exactly 1 to the element and its state: epsilon absorbs the square root.
COUNTING_STEP = batchstore.OptimizerStep("adagrad", learning_rate=-(2.0**60), epsilon=2.0**60)


def list_step_rows(trainer: int, step: int) -> np.ndarray:
    return np.random.default_rng([trainer, step]).choice(ROW_COUNT, STEP_ROW_COUNT, replace=False)


def read_counts(table: batchstore.Table) -> np.ndarray:
    """Returns the rows of a snapshot or an idle table, and asserts that their optimizer state is equal."""
    counts = table.get(range(ROW_COUNT))
    assert_array_equal(table.open_optimizer_state("adagrad").get(range(ROW_COUNT)), counts)
    return counts


class TrainingLoad:
    """Inside its `with` block, trainer i increments column i of a few rows per step."""

    def __init__(self, cluster_file: Path) -> None:
        self.cluster_file = cluster_file
        self.stop_event = threading.Event()
        self.executor = ThreadPoolExecutor(TRAINER_COUNT)
        self.step_times: list[list[tuple[float, float]]] = [[] for _ in range(TRAINER_COUNT)]

    def __enter__(self) -> "TrainingLoad":
        self.futures = [self.executor.submit(self.run_trainer, trainer) for trainer in range(TRAINER_COUNT)]
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_event.set()
        self.executor.shutdown()
        for future in self.futures:
            future.result()

    def run_trainer(self, trainer: int) -> None:
        times = self.step_times[trainer]
        gradients = np.eye(TRAINER_COUNT, dtype=np.float32)[[trainer] * STEP_ROW_COUNT]
        with batchstore.connect(self.cluster_file, timeout=120) as client:
            table = client.open_table(TABLE_NAME)
            state = table.open_optimizer_state("adagrad")
            while not self.stop_event.wait(STEP_INTERVAL_SECONDS):
                ids, start_time = list_step_rows(trainer, len(times)), time.monotonic()
                client.write_many([batchstore.Gradient(table, ids, gradients, COUNTING_STEP, state)])
                times.append((start_time, time.monotonic()))

    def wait_for_progress(self) -> None:
        expected_counts = [len(times) + 5 for times in self.step_times]

        def has_progressed() -> bool:
            assert not any(future.done() for future in self.futures), "a trainer has failed"
            return all(map(operator.ge, map(len, self.step_times), expected_counts))

        wait_until(has_progressed, "every trainer has made progress")

    def check_instant(self, counts: np.ndarray, start_time: float, end_time: float) -> None:
        """Asserts that at one instant between the times, the steps had added `counts`."""
        remaining_counts = counts.copy()
        for trainer, times in enumerate(self.step_times):
            for step, (step_start_time, step_end_time) in enumerate(times):
                ids = list_step_rows(trainer, step)
                is_applied = remaining_counts[ids, trainer] > 0
                remaining_counts[ids, trainer] -= is_applied
                if is_applied.any():
                    start_time = max(start_time, step_start_time)
                if not is_applied.all():
                    end_time = min(end_time, step_end_time)
        assert not remaining_counts.any(), "a row has a step twice, or has lost an earlier one"
        assert start_time <= end_time, "a step is missing that ended before the call or an applied step began"
