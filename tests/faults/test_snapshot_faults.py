"""Snapshots, restores and resizes that overlap training and the loss of f disks and all leaders."""

import random
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import batchstore
import numpy as np
import pytest
from fault_cluster import FaultCluster
from fault_run import FaultRun
from fault_scale import SCALE
from numpy.testing import assert_array_equal
from recorder import RECORDED_TABLE_NAMES
from training_load import ROW_COUNT, TABLE_NAME, TRAINER_COUNT, TrainingLoad, read_counts

MAX_FAULT_DELAY_SECONDS = 0.1


@contextmanager
def inject_faults(cluster: FaultCluster, generator: random.Random) -> Iterator[None]:
    """Kills the leaders and f servers soon after the block begins. The servers return with empty disks."""
    servers = generator.sample(cluster.list_members(), cluster.parameters["f"])
    nodes = servers + cluster.list_nodes(state="leader")
    with ThreadPoolExecutor(1) as executor:
        executor.submit(time.sleep, generator.uniform(0, MAX_FAULT_DELAY_SECONDS))
        kill = executor.submit(cluster.kill_nodes, nodes)
        yield
        kill.result()
    cluster.erase_disks(servers)
    cluster.start_nodes(nodes)
    cluster.wait_until_healthy()


def test_a_snapshot_has_one_instant_and_restores_it(new_run: FaultRun) -> None:
    new_run.start_cluster(code=SCALE.two_group_code)
    new_run.start_recorder()
    cluster, generator = new_run.cluster, random.Random(5)
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    table = client.create_table(TABLE_NAME, ROW_COUNT, TRAINER_COUNT)
    recorded_tables = [client.open_table(name) for name in RECORDED_TABLE_NAMES]
    snapshots = [recorded.create_snapshot(f"{recorded.name}-snapshot") for recorded in recorded_tables]
    expected_rows = {snapshot.name: snapshot.get(range(len(snapshot))) for snapshot in snapshots}
    for index in range(SCALE.snapshot_count):
        initial_counts = read_counts(table)
        with TrainingLoad(cluster.cluster_file) as training:
            training.wait_for_progress()
            with inject_faults(cluster, generator):
                start_time = time.monotonic()
                snapshot = table.create_snapshot(f"snapshot-{index}")
                end_time = time.monotonic()
                counts = expected_rows[snapshot.name] = read_counts(snapshot)
            with inject_faults(cluster, generator):
                for resized_table in (table, *recorded_tables):
                    resized_table.resize(len(resized_table) + 1000)
            training.wait_for_progress()
        final_counts = read_counts(table)
        training.check_instant(counts - initial_counts, start_time, end_time)
        training.check_instant(final_counts - initial_counts, time.monotonic(), time.monotonic())
        with pytest.raises(AssertionError, match="a step is missing"):
            training.check_instant(final_counts - initial_counts, start_time, end_time)

        table.put(len(table) - 1, np.ones(TRAINER_COUNT))
        with inject_faults(cluster, generator):
            table.restore_snapshot(snapshot.name)
            assert_array_equal(read_counts(table), counts)
        assert not table.get(len(table) - 1).any()

    # Repeats of an id are decoded from disjoint sets, which include the rebuilt servers.
    client = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0, deduplicate=False)
    for name, rows in (expected_rows | {TABLE_NAME: counts}).items():
        checked_table = client.open_table(name)
        for row_id, row in enumerate(rows):
            assert (checked_table.get([row_id] * cluster.parameters["t"]) == row).all(), (name, row_id)
    assert client.get_statistics().decode_failures == 0
    new_run.check_promises()
