"""Snapshots, backups, restores, resizes and replacements that overlap the loss of f disks and all leaders."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from fault_run import FaultRun
from fault_scale import SCALE
from numpy.testing import assert_array_equal
from recorder import RECORDED_TABLE_NAMES
from training_load import (
    TABLE_NAMES,
    TRAINER_COUNT,
    TrainingLoad,
    check_recovery_sets,
    create_trained_tables,
    read_counts,
)


def test_a_snapshot_of_several_tables_has_one_instant_and_restores_it(new_run: FaultRun) -> None:
    new_run.start_cluster(code=SCALE.two_group_code)
    new_run.start_recorder()
    cluster, generator = new_run.cluster, random.Random(5)
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    tables = create_trained_tables(client)
    recorded_tables = [client.open_table(name) for name in RECORDED_TABLE_NAMES]
    snapshots = [recorded.create_snapshot(f"{recorded.name}-snapshot") for recorded in recorded_tables]
    expected_rows = {snapshot.name: snapshot.get(range(len(snapshot))) for snapshot in snapshots}
    for index in range(SCALE.snapshot_count):
        initial_counts = read_counts(tables)
        names = {table: f"{table.name}-snapshot-{index}" for table in tables}
        with TrainingLoad(cluster.cluster_file) as training:
            training.wait_for_progress()
            with cluster.inject_faults(generator):
                start_time = time.monotonic()
                snapshots = client.create_snapshots(names)
                end_time = time.monotonic()
                counts = read_counts(snapshots)
            with cluster.inject_faults(generator):
                for table in (*tables, *recorded_tables):
                    table.resize(len(table) + 1000)
            training.wait_for_progress()
        expected_rows.update(zip(names.values(), counts, strict=True))
        final_counts = read_counts(tables)
        training.check_instant(counts - initial_counts, start_time, end_time)
        training.check_all_steps(final_counts - initial_counts)
        with pytest.raises(AssertionError, match="a step is missing"):
            training.check_instant(final_counts - initial_counts, start_time, end_time)

        backup_file = cluster.directory / f"backup-{index}.safetensors"
        with cluster.inject_faults(generator):
            snapshots[0].export(backup_file, written_only=True, progress=False)
        copy = client.import_table(f"copy-{index}", backup_file, progress=False)
        assert_array_equal(read_counts([copy])[0], counts[0])

        for table in tables:
            table.put(len(table) - 1, np.ones(TRAINER_COUNT))
        with cluster.inject_faults(generator):
            client.restore_snapshots(names)
            assert_array_equal(read_counts(tables), counts)
        assert not any(table.get(len(table) - 1).any() for table in tables)
    check_recovery_sets(cluster, expected_rows | dict(zip(TABLE_NAMES, counts, strict=True)))
    new_run.check_promises()


def test_a_reader_that_follows_a_name_sees_one_current_table(new_run: FaultRun) -> None:
    """Every element of the table is the number of replacements. The reader has a cache and a gateway."""
    new_run.start_cluster(code=SCALE.two_group_code, gateway_count=1)
    new_run.start_recorder()
    cluster, generator, stop_event = new_run.cluster, random.Random(6), threading.Event()
    client = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0)
    input_file, shape = cluster.directory / "input.npy", (256, 16)
    client.create_table("items", *shape)
    acknowledged_count = 0

    def read_rows() -> None:
        with batchstore.connect(cluster.cluster_file, timeout=120) as reader:
            table, newest_value = reader.open_table("items", follow_name=True), 0
            while not stop_event.wait(0.005):
                min_value = max(newest_value, acknowledged_count)
                (newest_value,) = np.unique(table.get(range(0, shape[0], 8)))
                assert newest_value >= min_value

    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(read_rows)
        try:
            for count in range(1, SCALE.snapshot_count + 2):
                np.save(input_file, np.full(shape, count, np.float32))
                with cluster.inject_faults(generator):
                    client.import_table("items", input_file, replace=True, progress=False)
                    acknowledged_count = count
        finally:
            stop_event.set()
        reads.result()
    check_recovery_sets(cluster, {"items": np.load(input_file)})
    new_run.check_promises()
