"""A restore while a server is down and cannot be evicted."""

import batchstore
import numpy as np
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
