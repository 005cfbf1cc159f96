"""Concurrent clients run seeded random programs on a keyed table while nodes fail. Dicts predict each result.

Each key has one writing client, so its states form a sequence, against which the other clients check their
reads. All clients also race to create further keys, and to write and delete a few contended ones. All keys
share the index pages and reuse each other's rows.
"""

import os
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import batchstore
import numpy as np
import pytest
from batchstore import Add, Delete, Gradient, OptimizerStep, Put
from fault_cluster import FaultCluster
from fault_run import FaultRun, print_figures
from support.keyed_tables import generate_keys, scan_to_dict
from support.local_cluster import wait_until

FIRST_SEED = int(os.environ.get("BATCHSTORE_KEYED_SEED", "0"))
CLIENT_COUNT, OWNED_KEY_COUNT, RACED_KEY_COUNT, MIN_CALL_COUNT = 4, 40, 8, 15
CONTENDED_KEYS = [11, 12, 13, 14, 15, 16]  # Each is missing, or has itself in every element.
DIMENSION = 4
EXPIRY_MARGIN_SECONDS = 2

Row = tuple[float, ...] | None  # None is a missing key.


def add_rows(row: Row, delta: np.ndarray) -> Row:
    return tuple((delta + (row or 0)).tolist())


def read_contended_keys(table: batchstore.Table) -> dict[int, list[int]]:
    rows, _, is_written = table.get_versioned(CONTENDED_KEYS)
    assert (rows == np.where(is_written, CONTENDED_KEYS, 0)[:, None]).all()
    return {key: [key] * DIMENSION for key in np.compress(is_written, CONTENDED_KEYS).tolist()}


@dataclass
class KeyModel:
    rows: list[Row] = field(default_factory=lambda: [None])  # After each write that has begun.
    min_index: int = 0  # Of the newest row that has been acknowledged or read.
    square_sums: Row = None


class Worker:
    """One client. Half of them have no row cache, and one of each half has no index cache."""

    def __init__(self, cluster: FaultCluster, index: int, seed: int, models: dict[int, KeyModel]) -> None:
        cache_sizes = {"cache_bytes": (index & 1) << 24, "index_cache_bytes": (index & 2) << 24}
        self.client = batchstore.connect(cluster.cluster_file, timeout=120, cache_name="", **cache_sizes)
        self.table = self.client.open_table("ads")
        self.state = self.table.open_optimizer_state("adagrad")
        self.generator = random.Random(seed * CLIENT_COUNT + index)
        self.models, self.own_keys = models, list(models)[index::CLIENT_COUNT]
        self.call_count = 0

    def run_program(self, raced_keys: list[int], is_finished: Callable[[], bool]) -> None:
        self.table.add(raced_keys, np.ones((len(raced_keys), DIMENSION)))
        min_call_count = self.call_count + MIN_CALL_COUNT
        while self.call_count < min_call_count or not is_finished():
            self.call_count += 1
            keys = self.generator.sample(self.own_keys, self.generator.randint(1, 8))
            self.write_keys(self.generator.choice(["put", "add", "step", "swap", "delete", "delete"]), keys)
            self.check_reads(self.generator.choices(list(self.models), k=16))
            self.use_contended_keys()

    def use_contended_keys(self) -> None:
        keys = self.generator.sample(CONTENDED_KEYS, 3)
        if self.generator.random() < 0.5:
            self.table.put(keys, [[key] * DIMENSION for key in keys])
        else:
            self.table.delete(keys)
        read_contended_keys(self.table)

    def write_keys(self, kind: str, keys: list[int]) -> None:
        keys = keys[:1] if kind == "swap" else keys
        values = np.array([[self.generator.randrange(1, 100) for _ in range(DIMENSION)] for _ in keys])
        for model, value in zip(map(self.models.get, keys), values, strict=True):
            rows = {"add": add_rows(model.rows[-1], value), "step": add_rows(model.rows[-1], 0 * value)}
            model.rows.append(None if kind == "delete" else rows.get(kind, add_rows(None, value)))
            if kind in ("step", "delete"):
                model.square_sums = add_rows(model.square_sums, value**2) if kind == "step" else None
        if kind == "swap":
            self.table.compare_and_set(keys[0], int(self.table.get_versioned(keys[0]).versions), values[0])
        else:
            self.send_write(kind, keys, values)
        for model in map(self.models.get, keys):
            model.min_index = len(model.rows) - 1

    def send_write(self, kind: str, keys: list[int], values: np.ndarray) -> None:
        write = {
            "put": Put(self.table, keys, values),
            "add": Add(self.table, keys, values),
            "step": Gradient(self.table, keys, values, OptimizerStep("adagrad", learning_rate=0), self.state),
            "delete": Delete(self.table, keys),
        }[kind]
        if self.generator.random() < 0.5:
            self.client.write_many([write])
        else:
            self.client.enqueue_writes([write]).result()

    def check_reads(self, keys: list[int]) -> None:
        min_indices = [self.models[key].min_index for key in keys]
        rows, _, is_written = self.table.get_versioned(keys)
        for key, min_index, row, exists in zip(keys, min_indices, rows.tolist(), is_written, strict=True):
            model = self.models[key]
            assert exists or not any(row), f"the missing key {key} reads as {row}"
            found_row, allowed_rows = tuple(row) if exists else None, model.rows[min_index:]
            assert found_row in allowed_rows, f"key {key} reads as {found_row}; expected {allowed_rows}"
            model.min_index = max(model.min_index, min_index + allowed_rows.index(found_row))


class Scenario:
    def __init__(self, cluster: FaultCluster, seed: int) -> None:
        self.cluster, self.generator = cluster, random.Random(seed)
        self.client = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0)
        self.table = self.client.create_table("ads", 200, DIMENSION, key_type="uint64")
        self.models = {
            key: KeyModel() for key in generate_keys(CLIENT_COUNT * OWNED_KEY_COUNT, seed).tolist()
        }
        self.raced_keys: list[int] = []
        self.workers = [Worker(cluster, index, seed, self.models) for index in range(CLIENT_COUNT)]

    def run_round(self, action: Callable[[], object]) -> None:
        """The workers run for as long as `action`."""
        raced_keys = [self.generator.getrandbits(64) for _ in range(RACED_KEY_COUNT)]
        self.raced_keys += raced_keys
        with ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
            result = executor.submit(action)
            programs = [executor.submit(each.run_program, raced_keys, result.done) for each in self.workers]
            for future in (*programs, result):
                future.result()
        self.check_table()

    def check_table(self) -> None:
        expected_rows = {key: list(row) for key, model in self.models.items() if (row := model.rows[-1])}
        expected_rows |= {key: [CLIENT_COUNT] * DIMENSION for key in self.raced_keys}
        expected_rows |= read_contended_keys(self.table)
        assert scan_to_dict(self.table) == expected_rows
        assert self.table.count_rows() == len(expected_rows)
        square_sums = self.table.open_optimizer_state("adagrad").get(list(self.models)).tolist()
        assert square_sums == [list(model.square_sums or [0] * DIMENSION) for model in self.models.values()]

    def erase_nodes(self) -> None:
        with self.cluster.inject_faults(self.generator):
            pass

    def interrupt_nodes(self, fault: str) -> None:
        group = self.generator.randrange(2)
        nodes = self.generator.sample(self.cluster.list_members(group), self.cluster.parameters["f"])
        nodes += self.cluster.list_nodes(state="leader")
        self.cluster.fail_nodes(fault, nodes)
        time.sleep(self.generator.uniform(0.5, 3))
        self.cluster.restore_nodes(fault, nodes)
        self.cluster.wait_until_repaired()

    def migrate_table(self) -> None:
        with self.cluster.inject_faults(self.generator):
            self.table.migrate("other" if self.table.pool == "default" else "default", progress=False)

    def reset_model(self, key: int, row: Row, square_sums: Row) -> None:
        self.models[key] = KeyModel([row], 0, square_sums)

    def expire_keys(self) -> None:
        """The workers keep rewriting a third of their keys, which must all survive with their states."""
        stale_count = len(self.raced_keys) + len(read_contended_keys(self.table))
        cutoff_time = time.time()
        time.sleep(EXPIRY_MARGIN_SECONDS)
        kept_keys = {worker: worker.own_keys[::3] for worker in self.workers}
        for worker, keys in kept_keys.items():
            worker.write_keys("add", keys)
        stale_keys = set(self.models).difference(*kept_keys.values())
        stale_count += sum(self.models[key].rows[-1] is not None for key in stale_keys)
        with ThreadPoolExecutor(1) as executor:
            result = executor.submit(lambda: self.table.delete_stale_rows(time.time() - cutoff_time))
            while not result.done():
                worker = self.generator.choice(self.workers)
                worker.write_keys("add", kept_keys[worker])
        assert result.result() == stale_count
        for key in stale_keys:
            self.reset_model(key, None, None)
        self.raced_keys = []
        self.check_table()

    def restore_snapshot(self) -> None:
        saved_states = {key: (model.rows[-1], model.square_sums) for key, model in self.models.items()}
        saved_keys, snapshot = list(self.raced_keys), self.table.create_snapshot("saved")
        self.run_round(self.erase_nodes)
        self.table.restore_snapshot(snapshot.name)
        self.client.drop_table(snapshot.name)
        for worker in self.workers:
            worker.client.accept_restores()
        for key, state in saved_states.items():
            self.reset_model(key, *state)
        self.raced_keys = saved_keys
        self.check_table()


@pytest.mark.parametrize(
    ("code", "server_count", "seed"), [("replica3", 3, FIRST_SEED), ("simplex7", 7, FIRST_SEED + 1)]
)
def test_a_keyed_table_equals_a_dict(new_run: FaultRun, code: str, server_count: int, seed: int) -> None:
    cluster = new_run.cluster
    cluster.start(server_count, code, "--pool", f"other={server_count}:{code}")
    scenario = Scenario(cluster, seed)
    actions = [
        scenario.erase_nodes,
        scenario.migrate_table,
        lambda: scenario.interrupt_nodes("pause"),
        lambda: scenario.interrupt_nodes("kill"),
        lambda: scenario.table.resize(2000),
    ]
    scenario.generator.shuffle(actions)
    for action, next_step in zip(
        actions,
        [scenario.expire_keys, None, scenario.restore_snapshot, scenario.expire_keys, None],
        strict=True,
    ):
        scenario.run_round(action)
        if next_step:
            next_step()
    print_figures("writes per client", [worker.call_count for worker in scenario.workers])
    cluster.check_nodes()
    cluster.run_command("down")
    cluster.check_audit_logs()


def test_a_hot_copy_neither_revives_a_key_nor_shows_the_next_one(new_run: FaultRun) -> None:
    cluster = new_run.cluster
    cluster.start(8, "simplex7")
    writer = batchstore.connect(cluster.cluster_file, timeout=120)
    reader = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0, deduplicate=False)
    table, handle = writer.create_table("ads", 1, DIMENSION, key_type="uint64"), reader.open_table("ads")
    for key in range(1, 9):
        table.delete(key - 1)
        table.put(key, [key] * DIMENSION)
        min_copy_read_count = cluster.sum_group_counters("copy_reads") + 200

        def read_hot_key(key: int = key, min_count: int = min_copy_read_count) -> bool:
            assert not handle.get(range(key)).any()
            assert (handle.get([key] * 256) == key).all()
            return cluster.sum_group_counters("copy_reads") >= min_count

        wait_until(read_hot_key, "hot copies serve the key")
