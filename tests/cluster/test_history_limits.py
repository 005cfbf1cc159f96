"""Mixtures of old and current data directories that the cluster does not detect."""

import contextlib
import os
import signal
from pathlib import Path

import batchstore
import pytest
from support.cold_copy import copy_directory


class WrongHistoryError(Exception):
    pass


@pytest.mark.xfail(
    strict=True, raises=WrongHistoryError, reason="no disk and no process has a record of the write"
)
def test_old_copies_of_all_disks_do_not_hide_a_write_that_etcd_missed(start_cluster, tmp_path):
    cluster = start_cluster(3)
    nodes, servers = cluster.list_nodes(), cluster.list_nodes(role="server")
    with batchstore.connect(cluster.cluster_file) as client:
        table = client.create_table("items", 1, 1)
        table.put(0, [1])
        os.kill(cluster.get_node("etcd-0")["pid"], signal.SIGSTOP)
        for server in servers:
            os.kill(server["pid"], signal.SIGSTOP)
        for server in servers:
            copy_directory(Path(server["data_dir"]), tmp_path / server["name"])
        for server in servers:
            os.kill(server["pid"], signal.SIGCONT)
        table.put(0, [2])
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    cluster.run_command("down")
    for server in servers:
        copy_directory(tmp_path / server["name"], Path(server["data_dir"]))
    cluster.run_command("up", check=False)
    with contextlib.suppress(batchstore.UnavailableError), batchstore.connect(cluster.cluster_file) as client:
        if client.open_table("items").get(0) != 2:
            raise WrongHistoryError("row 0 lacks its acknowledged value 2")
