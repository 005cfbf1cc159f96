"""`cluster backup-metadata` and `restore-metadata`, by the procedure of docs/operations.md."""

import shutil

import pytest
from support.local_cluster import wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster
from support.workload import assert_table_equals, import_random_table


@pytest.fixture
def cluster(tmp_path):
    """Has three etcd members."""
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in choose_loopback_hosts(3)))
    try:
        cluster.run_command("start-node", *list_names(cluster))
        cluster.wait_until_healthy()
        yield cluster
    finally:
        cluster.destroy()


def list_names(cluster, **expected_fields):
    return [node["name"] for node in cluster.list_nodes(**expected_fields)]


def replace_etcd(cluster):
    """Stops the coordinators, and restarts the etcd members without their data."""
    members = cluster.list_nodes(role="etcd")
    names = [member["name"] for member in members]
    cluster.run_command("stop-node", *list_names(cluster, role="coordinator"), *names)
    for member in members:
        shutil.rmtree(member["data_dir"])
    cluster.run_command("start-node", *names)
    wait_until(lambda: list_names(cluster, state="up") == names, "etcd is up")


def test_a_surviving_member_restores_an_etcd_that_lost_its_quorum(cluster, tmp_path):
    rows = import_random_table(cluster.cluster_file)
    backup = tmp_path / "backup"
    for name in list_names(cluster, role="etcd")[:2]:
        cluster.signal_node(name)
    assert "etcd request failed" in cluster.get_error("backup-metadata", backup)
    wait_until(lambda: "no leader" in cluster.get_error("backup-metadata", backup), "etcd has no leader")
    cluster.run_command("backup-metadata", backup, "--without-quorum")
    assert "stop all coordinators" in cluster.get_error("restore-metadata", backup)
    replace_etcd(cluster)
    assert "no view of group 0" in cluster.get_error("backup-metadata", backup)
    for _ in range(2):
        cluster.run_command("restore-metadata", backup)
    cluster.run_command("start-node", *list_names(cluster, role="coordinator"))
    cluster.wait_until_healthy()
    assert_table_equals(cluster.cluster_file, rows)


def test_an_outdated_or_damaged_backup_is_refused(cluster, tmp_path):
    backup = tmp_path / "backup"
    cluster.run_command("backup-metadata", backup)
    import_random_table(cluster.cluster_file)
    assert "the backup is outdated" in cluster.get_error("restore-metadata", backup)
    content = bytearray(backup.read_bytes())
    content[len(content) // 2] ^= 1
    backup.write_bytes(content)
    assert "is damaged" in cluster.get_error("restore-metadata", backup)
