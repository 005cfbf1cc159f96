"""Lookups whose start takes several turns of the client's event loop, or that run on lookup threads."""

import contextlib
import subprocess
import sys
import time
from pathlib import Path

import batchstore
import numpy as np
import pytest
from support.local_cluster import TOLERANT_TIMING, Cluster, find_free_ports


def read_clocks():
    """Returns the process's CPU time, and the wall time minus its threads' waits for a CPU."""
    wait_nanoseconds = 0
    for thread_directory in Path("/proc/self/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            wait_nanoseconds += int((thread_directory / "schedstat").read_text().split()[1])
    return np.array([time.process_time(), time.monotonic() - wait_nanoseconds / 1e9])


def test_the_start_of_a_large_lookup_delays_no_timeout(create_table):
    table = create_table(rows=2**24, dim=1)
    durations = []
    for _ in range(5):
        future = table.prefetch(np.arange(2**24))
        start_times = read_clocks()
        with contextlib.suppress(batchstore.Error):
            table.get(1, timeout=0.001)
        durations.append(read_clocks() - start_times)
        future.cancel()
    # Other processes can inflate one clock of an attempt, but a long turn inflates both.
    assert np.min(durations, axis=1).max() < 0.03
    assert np.median(durations, axis=0).max() < 0.03


def test_repeats_and_invalid_ids_are_found_in_any_turn(create_table):
    table = create_table(rows=100, dim=1)
    table.put(np.arange(100), np.arange(100).reshape(100, 1))
    ids = np.arange(70_000) // 7 % 100
    assert (table.get(ids)[:, 0] == ids).all()
    ids[-1] = -1
    with pytest.raises(batchstore.InvalidArgumentError, match="index 69999"):
        table.get(ids)


HUGE_ID_COUNT = 2**17 + 1000
# The first lookups may run before a lookup thread has connected.
FORK_AND_EXIT_SOURCE = f"""
import os, pathlib, sys, batchstore, numpy as np
table = batchstore.connect(sys.argv[1], timeout=120).open_table(sys.argv[2])
ids = np.arange({HUGE_ID_COUNT}) % 100
for _ in range(2):
    assert (table.get(ids)[:, 0] == ids).all()
assert "batchstore-read\\n" in [path.read_text() for path in pathlib.Path("/proc/self/task").glob("*/comm")]
future = table.prefetch(ids)
if (process_id := os.fork()) != 0:
    assert os.waitpid(process_id, 0)[1] == 0
    assert (future.result()[:, 0] == ids).all()
assert (table.get(ids)[:, 0] == ids).all()
future = table.prefetch(ids)
"""


def create_numbered_table(create_table):
    table = create_table(rows=100, dim=1)
    table.put(np.arange(100), np.arange(100).reshape(100, 1))
    return table


def test_a_process_forks_and_exits_during_a_lookup_on_lookup_threads(create_table):
    table = create_numbered_table(create_table)
    command = [sys.executable, "-c", FORK_AND_EXIT_SOURCE, table.client.cluster_file, table.name]
    process = subprocess.run(command, capture_output=True, text=True, timeout=240)
    assert process.returncode == 0, process.stderr


def test_lookup_threads_follow_the_changes_of_a_table(client, create_table):
    table = create_numbered_table(create_table)
    ids = np.arange(HUGE_ID_COUNT) % 100
    snapshot = table.create_snapshot(f"{table.name}-snapshot")
    assert (table.get(ids)[:, 0] == ids).all()
    client.enqueue_writes([batchstore.Add(table, np.arange(100), np.ones((100, 1)))])
    assert (table.get(ids)[:, 0] == ids + 1).all()
    table.restore_snapshot(snapshot.name)
    table.resize(200)
    assert (table.get(2 * ids)[:, 0] == np.where(ids < 50, 2 * ids, 0)).all()
    client.drop_table(snapshot.name)
    with pytest.raises(batchstore.NotFoundError):
        snapshot.get(ids)


def test_a_huge_lookup_succeeds_after_all_nodes_have_moved_while_its_thread_was_idle():
    ids = np.arange(HUGE_ID_COUNT) % 100
    with (
        batchstore.LocalCluster(3, read_budget=0, arguments=TOLERANT_TIMING) as local_cluster,
        local_cluster.connect(timeout=60) as client,
    ):
        table = create_numbered_table(lambda **options: client.create_table("items", **options))
        for _ in range(5):  # The first may run before a lookup thread has connected.
            table.get(ids)
        cluster = Cluster(local_cluster.directory)
        for role in ("coordinator", "server"):
            nodes = cluster.list_nodes(role=role)
            cluster.run_command("down")
            config = cluster.cluster_file.read_text()
            for node, port in zip(nodes, find_free_ports(len(nodes)), strict=True):
                config = config.replace(f'"{node["address"]}"', f'"127.0.0.1:{port}"')
            cluster.cluster_file.write_text(config)
            cluster.run_command("up")
            table.get(range(100))
        assert (table.get(ids)[:, 0] == ids).all()
