"""`table snapshot` and `table restore`, with a restart between them."""

import batchstore
import numpy as np
from support.local_cluster import run_batchstore


def test_a_snapshot_is_restored_after_a_restart(cluster):
    ids = np.arange(20)
    with batchstore.connect(cluster.cluster_file) as client:
        table = client.create_table("items", len(ids), 4)
        table.put(ids, np.ones((len(ids), 4)))
        run_batchstore("table", "snapshot", "--cluster", cluster.cluster_file, "items", "saved")
        table.add(ids, np.ones((len(ids), 4)))
        cluster.run_command("down")
        cluster.run_command("up")
        assert (table.get(ids) == 2).all()
        run_batchstore("table", "restore", "--cluster", cluster.cluster_file, "items", "saved")
        assert (table.get(ids) == 1).all()
