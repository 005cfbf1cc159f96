"""Coordinators and clients that disagree on the read budget."""

import shutil

import batchstore
import numpy as np
from support.local_cluster import Cluster
from support.workload import import_random_table


def test_lookups_succeed_while_only_one_group_has_lost_its_budget(start_cluster):
    cluster = start_cluster(14, "--code=simplex7", "--read-budget", 5000)
    rows = import_random_table(cluster.cluster_file, row_count=4096)
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=60).open_table("items")
    table.get(range(len(rows)))
    cluster.run_command("set-read-budget", 0, "--plan-only", "--ssh", "false")
    for command in ("stop-node", "start-node"):
        cluster.run_command(command, "coordinator-0", "coordinator-1")
    for _ in range(10):  # The plans grow with the congestion window.
        np.testing.assert_array_equal(table.get(range(len(rows))), rows)


def test_a_standby_that_missed_the_change_keeps_the_new_budget(start_cluster, tmp_path):
    cluster = start_cluster(3, "--read-budget", 5000)
    shutil.copytree(cluster.directory / "secrets", tmp_path / "secrets")
    shutil.copy(cluster.cluster_file, tmp_path)
    outdated_host = Cluster(tmp_path)
    cluster.run_command("set-read-budget", 4000, "--ssh", "false")
    cluster.run_command("stop-node", "coordinator-1")
    cluster.wait_until_healthy()
    try:
        outdated_host.run_command("start-node", "coordinator-1")
        cluster.run_command("stop-node", "coordinator-0")
        cluster.wait_until_healthy()
        read_budget = cluster.get_status()["read_budget"]
    finally:
        outdated_host.destroy()
    assert read_budget == 4000
