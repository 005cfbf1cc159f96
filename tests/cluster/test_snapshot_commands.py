"""`table snapshot` and `table restore`, with a restart between them."""

import batchstore
import numpy as np
import pytest
from support.local_cluster import get_error, run_batchstore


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


def test_one_command_covers_several_tables(cluster):
    option = ("--cluster", cluster.cluster_file)
    names = ("items", "items-1", "users", "users-1")
    with batchstore.connect(cluster.cluster_file) as client:
        tables = [client.create_table(name, 1, 1) for name in names[::2]]
        assert "'users' has no snapshot name" in get_error("table", "snapshot", *option, *names[:3])
        run_batchstore("table", "snapshot", *option, *names)
        for table in tables:
            table.put([0], [[1]])
        run_batchstore("table", "restore", *option, *names)
        for table in tables:
            with pytest.raises(batchstore.StaleHandleError):
                table.add([0], [[4]])
        client.accept_restores()
        for table in tables:
            table.add([0], [[2]])
        assert [table.get(0)[0] for table in tables] == [2, 2]
