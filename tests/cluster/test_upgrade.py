"""A cluster that release 0.3.0 wrote, archived by tests/compatibility/make_fixture.py, opens whole."""

import shutil
import tarfile

import batchstore
import numpy as np
import pytest
from support.local_cluster import REPOSITORY, Cluster
from support.workload import assert_table_equals


@pytest.fixture
def old_cluster(shared_cluster, tmp_path):
    """Is stopped. The archive has no secrets, so they come from another cluster."""
    with tarfile.open(REPOSITORY / "tests/compatibility/cluster-0.3.0.tar.xz") as archive:
        archive.extractall(tmp_path)
    shutil.copytree(shared_cluster.directory / "secrets", tmp_path / "secrets")
    cluster = Cluster(tmp_path)
    yield cluster
    cluster.destroy()


def load_expected_tables(cluster):
    return dict(np.load(cluster.directory / "expected.npz"))


def assert_tables_equal(cluster, expected_tables):
    names = [table.name for table in batchstore.connect(cluster.cluster_file).list_tables()]
    assert names == sorted(expected_tables)
    for name, rows in expected_tables.items():
        assert_table_equals(cluster.cluster_file, rows, name)


def test_every_row_survives_the_upgrade_and_later_writes(old_cluster):
    expected_tables = load_expected_tables(old_cluster)
    old_cluster.run_command("up")
    assert_tables_equal(old_cluster, expected_tables)
    assert old_cluster.get_node("server-0").items() >= {"state": "spare", "drained": True}.items()
    assert [node["symbols_repaired"] for node in old_cluster.list_nodes(state="in_sync")] == [0] * 14

    client = batchstore.connect(old_cluster.cluster_file)
    expected_tables["new"] = client.create_table("new", 200, 8).get(range(200))
    assert not expected_tables["new"].any()
    for name, rows in expected_tables.items():
        client.open_table(name).add(range(100), np.ones((100, 8)))
        rows[:100] += 1
    old_cluster.run_command("down")
    old_cluster.run_command("up")
    old_cluster.run_command("stop-node", "server-1", "server-2", "server-7", "server-8")
    assert_tables_equal(old_cluster, expected_tables)


@pytest.mark.parametrize("uses_backup", [True, False])
def test_etcd_is_restored_from_data_of_the_old_release(old_cluster, uses_backup):
    shutil.rmtree(old_cluster.directory / "nodes/etcd-0")
    assert "rebuild-metadata" in old_cluster.get_error("up")
    if uses_backup:
        old_cluster.run_command("start-node", "etcd-0")
        old_cluster.run_command("restore-metadata", old_cluster.directory / "metadata.backup")
    else:
        old_cluster.run_command("rebuild-metadata")
    old_cluster.run_command("up")
    assert_tables_equal(old_cluster, load_expected_tables(old_cluster))
