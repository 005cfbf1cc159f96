"""Clusters that mix this build with the stand-ins for later releases of tests/compatibility."""

import subprocess

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, get_error, run_batchstore, wait_until
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table

ADDED_FIELDS_BUILD = EXECUTABLE.with_name("batchstore_added_fields")
INCOMPATIBLE_BUILD = EXECUTABLE.with_name("batchstore_incompatible")


def has_stored_added_field(cluster, node_name):
    paths = (cluster.directory / "nodes" / node_name).rglob("*")
    return any(path.is_file() and b"from a later release" in path.read_bytes() for path in paths)


def test_upgrade_and_rollback_under_load_from_clients_of_both_builds(cluster):
    rows = import_random_table(cluster.cluster_file)
    connection = ("--cluster", cluster.cluster_file)
    with (
        batchstore.connect(cluster.cluster_file) as client,
        assert_no_failed_lookup(cluster.cluster_file),
        assert_no_failed_lookup(cluster.cluster_file, ADDED_FIELDS_BUILD),
    ):
        table = client.open_table("items")
        for node_build, client_build in ((ADDED_FIELDS_BUILD, EXECUTABLE), (EXECUTABLE, ADDED_FIELDS_BUILD)):
            table.create_snapshot(node_build.name)
            table.add(range(len(rows)), np.ones_like(rows))
            cluster.run_command("restart", program=node_build)
            for node in cluster.list_nodes(role="server") + cluster.list_nodes(role="coordinator"):
                assert node_build.samefile(f"/proc/{node['pid']}/exe")
            assert_table_equals(cluster.cluster_file, rows + 1)
            run_batchstore("table", "restore", *connection, "items", node_build.name, program=client_build)
            with pytest.raises(batchstore.StaleHandleError):
                table.add(range(len(rows)), np.ones_like(rows))
            assert_table_equals(cluster.cluster_file, rows)
            table.refresh_info()
    cluster.run_command("down")
    assert has_stored_added_field(cluster, "etcd-0")


def test_incompatible_build_is_refused_and_changes_nothing(cluster):
    rows = import_random_table(cluster.cluster_file)
    connection = ("--cluster", cluster.cluster_file)
    pids = [node["pid"] for node in cluster.list_nodes()]
    error = get_error("table", "drop", *connection, "items", "--timeout=3", program=INCOMPATIBLE_BUILD)
    assert "wire version" in error
    assert "wire version" in cluster.get_error("restart", program=INCOMPATIBLE_BUILD)
    assert [node["pid"] for node in cluster.list_nodes()] == pids

    # With no leader, a compatible coordinator would take over at once.
    names = [node["name"] for node in cluster.list_nodes(role="coordinator")]
    cluster.run_command("stop-node", *names)
    backups = [cluster.directory / name for name in ("before.backup", "after.backup")]
    cluster.run_command("backup-metadata", backups[0])
    log_path = cluster.directory / "incompatible.log"
    command = [INCOMPATIBLE_BUILD, "coordinator", *connection, "--name", names[0]]
    with log_path.open("w") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            wait_until(lambda: "wire version" in log_path.read_text(), "the refusal is logged", 30)
            cluster.run_command("backup-metadata", backups[1])
        finally:
            process.kill()
    assert backups[0].read_bytes() == backups[1].read_bytes()
    cluster.run_command("start-node", *names)
    assert_table_equals(cluster.cluster_file, rows)
