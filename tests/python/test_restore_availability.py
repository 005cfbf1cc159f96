"""Restores while nodes are down."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import batchstore
import numpy as np
import pytest
from support.local_cluster import wait_until

ROW_COUNT = 64
NO_FAILURE_DETECTION = ("--set", "timing.lag_timeout_ms=200000", "--set", "timing.eviction_timeout_ms=400000")


def count_written_rows(table, timeout):
    try:
        versions = table.put(range(ROW_COUNT), np.ones((ROW_COUNT, 1)), timeout=timeout)
    except batchstore.Error as error:
        versions = error.versions
    return np.count_nonzero(versions)


def test_restore_completes_while_a_server_is_unreachable(start_cluster):
    cluster = start_cluster(14, "--code", "simplex7")
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        table = client.create_table("items", ROW_COUNT, 1)
        table.create_snapshot("checkpoint")
        for node in cluster.list_nodes(role="server", group=1)[:6:2]:  # The leader can evict only two.
            cluster.run_command("stop-node", node["name"])
        wait_until(lambda: count_written_rows(table, 3), "the table accepts writes")
        table.restore_snapshot("checkpoint")
        assert not table.get(range(ROW_COUNT)).any()
        assert not any(group["paused_tables"] for group in cluster.get_status()["groups"])
        assert count_written_rows(table, 3) > 0


def test_the_steps_of_a_restore_share_its_timeout(start_cluster):
    """The check waits for 3 s, and the switch until 6.5 s. Each alone would fit the timeout."""
    cluster = start_cluster(9, "--code", "replica3", *NO_FAILURE_DETECTION)
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        create_checkpoint(client, 1)
    servers = cluster.list_nodes(role="server")
    with batchstore.connect(cluster.cluster_file, timeout=5) as client, ThreadPoolExecutor() as executor:
        table = client.open_table("f0")
        with pause_servers(servers[:1]):
            with pause_servers(servers[1:4]):
                restore = executor.submit(table.restore_snapshot, "f0-saved")
                wait_until(restore.running, "the restore is called")
                time.sleep(3)
            time.sleep(3.5)
        with pytest.raises(batchstore.Error, match=r"timed out|timeout"):
            restore.result()


def create_checkpoint(client, table_count):
    """Returns the tables, which have Adagrad states and a change since their snapshots, with their names."""
    with ThreadPoolExecutor(16) as executor:
        tables = list(
            executor.map(lambda index: client.create_table(f"f{index}", 100, 1), range(table_count))
        )
        list(executor.map(lambda table: table.open_optimizer_state("adagrad"), tables))
    names = {table: f"{table.name}-saved" for table in tables}
    client.create_snapshots(names)
    client.write_many([batchstore.Put(table, [0], [[9]]) for table in tables])
    return names


def test_a_restore_checks_its_tables_concurrently(start_cluster):
    """The paused server stays in sync, and delays each of the 128 lists by over 1 s."""
    cluster = start_cluster(7, "--code", "simplex7", *NO_FAILURE_DETECTION)
    with (
        batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=100) as client,
        ThreadPoolExecutor() as executor,
    ):
        names = create_checkpoint(client, 64)
        with pause_servers(cluster.list_nodes(role="server")[3:4]):
            restore = executor.submit(client.restore_snapshots, names)
            wait_until(lambda: cluster.get_status()["groups"][0]["paused_tables"], "the restore has begun")
        restore.result()
        assert not any(rows.any() for rows in client.get_many((table, [0]) for table in names))


def test_a_failed_check_names_its_table_and_a_silent_server(start_cluster):
    cluster = start_cluster(9, "--code", "replica3", *NO_FAILURE_DETECTION)
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        create_checkpoint(client, 1)
        with batchstore.connect(cluster.cluster_file, timeout=5) as short_client:
            table = short_client.open_table("f0")
            message = r"nothing was restored, because snapshot 'f0-saved.*' of table 'f0' .* server-[0-3] at"
            servers = cluster.list_nodes(role="server")[:4]
            with pause_servers(servers), pytest.raises(batchstore.TimeoutError, match=message):
                table.restore_snapshot("f0-saved")
        assert client.open_table("f0").get(0)[0] == 9


@contextmanager
def pause_servers(nodes):
    for node in nodes:
        os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            os.kill(node["pid"], signal.SIGCONT)
