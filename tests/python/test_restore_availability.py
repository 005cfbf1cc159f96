"""Restores while nodes are down."""

import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import wait_until

ROW_COUNT = 64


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
        for node in cluster.list_nodes(role="server", group=1)[:3]:  # The leader can evict only two.
            cluster.run_command("stop-node", node["name"])
        wait_until(lambda: count_written_rows(table, 3), "the table accepts writes")
        table.restore_snapshot("checkpoint")
        assert not table.get(range(ROW_COUNT)).any()
        assert not any(group["paused_tables"] for group in cluster.get_status()["groups"])
        assert count_written_rows(table, 3) > 0


def test_the_steps_of_a_restore_share_its_timeout(local_cluster, create_table, pause_nodes):
    source = create_table()
    snapshot = source.create_snapshot(f"{source.name}-snapshot")
    with local_cluster.connect(timeout=5) as client, ThreadPoolExecutor() as executor:
        table = client.open_table(source.name)
        with pause_nodes("coordinator"):
            restore = executor.submit(table.restore_snapshot, snapshot.name)
            wait_until(restore.running, "the restore is called")
            time.sleep(4.5)  # Its last step takes over 1.1 s.
        with pytest.raises(batchstore.Error, match=r"timed out|timeout"):
            restore.result()
