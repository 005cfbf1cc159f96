"""Calls that write thousands of rows, so that checkpoints and batches of folded symbols are large."""

import multiprocessing
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path

import batchstore
import numpy as np
import pytest
from fault_run import FaultRun, print_figures
from fault_scale import SCALE
from numpy.testing import assert_array_equal
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, TOLERANT_TIMING, wait_until
from training_load import check_recovery_sets

# A server of simplex7 holds 4/7 of the rows, so one call fills more than one history record of 1,024 entries.
TABLE_SHAPE = (2000, 64)
ROW_IDS = np.arange(TABLE_SHAPE[0])
INCREMENTS = np.random.default_rng(0).integers(1, 100, TABLE_SHAPE).astype(np.float32)
PREPARE_SECONDS = 2  # For the holders to log a call's first deltas.
CRASH_COUNT = 3


def add_twice(cluster_file: Path, pipe: Connection) -> None:
    """Makes the second call at the parent's request."""
    os.setpgrp()
    table = batchstore.connect(cluster_file, timeout=COMMAND_TIMEOUT_SECONDS).open_table("items")
    table.add(ROW_IDS, INCREMENTS)
    pipe.send("added")
    pipe.recv()
    table.add(ROW_IDS, INCREMENTS)


def test_request_ids_survive_a_checkpoint_and_a_crash_of_all_nodes(new_run: FaultRun) -> None:
    """A paused client repeats writes that were rolled forward, folded and checkpointed without a reply."""
    run, cluster = new_run, new_run.cluster
    cluster.bench_row_count = 500
    run.start_cluster("--metrics", *TOLERANT_TIMING, server_count=7, code="simplex7")
    client = batchstore.connect(cluster.cluster_file, timeout=COMMAND_TIMEOUT_SECONDS, cache_bytes=0)
    table = client.create_table("items", *TABLE_SHAPE)
    pipe, child_pipe = multiprocessing.Pipe()
    writer = multiprocessing.get_context("spawn").Process(
        target=add_twice, args=(cluster.cluster_file, child_pipe)
    )
    writer.start()
    child_pipe.close()
    try:
        pipe.recv()
        coordinators, servers = cluster.list_nodes(role="coordinator"), cluster.list_nodes(role="server")
        cluster.pause_nodes(coordinators)
        pipe.send("add")
        time.sleep(PREPARE_SECONDS)
        os.kill(writer.pid, signal.SIGSTOP)
        cluster.kill_nodes(servers + coordinators)
        cluster.run_command("up")
        assert (table.get(ROW_IDS) == 2 * INCREMENTS).any(), "no write was rolled forward"
        wait_until(lambda: cluster.sum_metric("batchstore_server_retained_delta_bytes") == 0, "folds end")
        # An import becomes durable by a checkpoint on each server.
        np.save(cluster.directory / "imported.npy", INCREMENTS)
        client.import_table("imported", cluster.directory / "imported.npy", progress=False)
        run.start_recorder()
        cluster.kill_nodes(cluster.list_nodes())
        cluster.run_command("up")
        os.kill(writer.pid, signal.SIGCONT)
        writer.join(COMMAND_TIMEOUT_SECONDS)
        assert writer.exitcode == 0
    finally:
        writer.kill()
    assert_array_equal(table.get(ROW_IDS), 2 * INCREMENTS)
    run.check_promises()


@pytest.mark.parametrize("code", [SCALE.code, "replica3"])
def test_bulk_adds_apply_once_across_crashes_of_all_nodes(new_run: FaultRun, code: str) -> None:
    """Low limits keep folds and checkpoints running. Repairs must not hide a corrupt symbol."""
    run, cluster, generator = new_run, new_run.cluster, random.Random(12)
    run.start_cluster(
        *("--encrypt", "--set", f"limits.checkpoint_log_bytes={1 << 20}"),
        *("--set", f"limits.retained_delta_bytes={4 << 20}"),
        code=code,
    )
    run.start_recorder()
    client = batchstore.connect(cluster.cluster_file, timeout=COMMAND_TIMEOUT_SECONDS, cache_bytes=0)
    table = client.create_table("items", *TABLE_SHAPE)
    stop_event = threading.Event()
    add_count = 0

    def add_until_stopped() -> None:
        nonlocal add_count
        while not stop_event.is_set():
            table.add(ROW_IDS, INCREMENTS)
            add_count += 1

    def wait_for_add_count(count: int) -> None:
        wait_until(lambda: add_count >= count or writer.done(), f"{count} adds have completed")

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(add_until_stopped)
        try:
            for _ in range(CRASH_COUNT):
                wait_for_add_count(add_count + 2)
                assert cluster.sum_counter("corrupt_symbols") == 0
                time.sleep(generator.uniform(0, 1))
                cluster.kill_nodes(cluster.list_nodes())
                cluster.run_command("up")
            wait_for_add_count(add_count + 2)
        finally:
            stop_event.set()
    writer.result()
    print_figures("bulk adds", add_count)
    assert_array_equal(table.get(ROW_IDS), add_count * INCREMENTS)
    check_recovery_sets(cluster, {"items": add_count * INCREMENTS[:256]})
    assert cluster.sum_counter("corrupt_symbols") == 0
    run.check_promises()
