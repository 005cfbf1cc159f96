"""A cluster that an earlier release wrote, archived by the scripts in tests/compatibility, opens whole."""

import shutil
import tarfile
import time

import batchstore
import numpy as np
import pytest
from support.cold_copy import restore_directories, take_cold_copy
from support.local_cluster import REPOSITORY, Cluster
from support.planned_cluster import plan_cluster
from support.workload import assert_table_equals


def extract_cluster(archive_name, directory, secret_source):
    """The archive has no secrets, so they come from the cluster `secret_source`."""
    with tarfile.open(REPOSITORY / f"tests/compatibility/{archive_name}.tar.xz") as archive:
        archive.extractall(directory)
    shutil.copytree(secret_source.directory / "secrets", directory / "secrets")
    return Cluster(directory)


@pytest.fixture(params=["0.3.0", "0.4.0", "0.5.0", "0c3975b"])
def old_cluster(request, shared_cluster, tmp_path):
    """Is stopped."""
    cluster = extract_cluster(f"cluster-{request.param}", tmp_path, shared_cluster)
    yield cluster
    cluster.destroy()


def load_expected_tables(cluster):
    return {
        name: rows for name, rows in np.load(cluster.directory / "expected.npz").items() if "." not in name
    }


def assert_tables_equal(cluster, expected_tables):
    client = batchstore.connect(cluster.cluster_file)
    if "initialized-saved" in expected_tables:
        restored = client.open_table("initialized")
        restored.add([199], np.zeros((1, 8)))  # Waits for the unfinished restore.
    assert [table.name for table in client.list_tables()] == sorted(expected_tables)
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
        if not (table := client.open_table(name)).is_snapshot:
            table.add(range(100), np.ones((100, 8)))
            rows[:100] += 1
    old_cluster.run_command("down")
    old_cluster.run_command("up")
    old_cluster.run_command("stop-node", "server-1", "server-2", "server-7", "server-8")
    assert_tables_equal(old_cluster, expected_tables)


def count_staged_bytes(cluster):
    """Returns the size of the extra slots of tables with dense buckets, which only staged folds write."""
    paths = cluster.directory.glob("nodes/*/data/symbols-*-extra0")
    return sum(
        path.stat().st_size for path in paths if path.with_name(path.name.replace("extra", "")).exists()
    )


def test_staged_folds_into_the_old_stores_lose_no_row(old_cluster):
    expected_tables = load_expected_tables(old_cluster)
    for _ in range(2):  # The second start frees the vacated slots.
        old_cluster.run_command("up")
        assert_tables_equal(old_cluster, expected_tables)
        with batchstore.connect(old_cluster.cluster_file) as client:
            names = [table.name for table in client.list_tables() if not table.is_snapshot]
            start_time = time.monotonic()
            # Folds are staged while a server retains many deltas.
            while time.monotonic() < start_time + 3 or count_staged_bytes(old_cluster) == 0:
                assert time.monotonic() < start_time + 60, "no fold was staged within 60 s"
                for name in names:
                    client.open_table(name).add(range(150), np.ones((150, 8)))
                    expected_tables[name][:150] += 1
        old_cluster.run_command("down")
    old_cluster.run_command("up")
    assert_tables_equal(old_cluster, expected_tables)
    assert [node["symbols_repaired"] for node in old_cluster.list_nodes(state="in_sync")] == [0] * 14


def test_a_cold_copy_of_the_old_release_is_adopted(old_cluster):
    expected_tables = load_expected_tables(old_cluster)
    take_cold_copy(old_cluster)
    with batchstore.connect(old_cluster.cluster_file) as client:
        client.open_table("created").add(range(100), np.ones((100, 8)))
        client.create_table("new", 200, 8)
    restore_directories(old_cluster)
    assert "adopt-copy" in old_cluster.get_error("up")
    old_cluster.run_command("adopt-copy")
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


@pytest.mark.parametrize("old_cluster", ["0.4.0", "0.5.0", "0c3975b"], indirect=True)
def test_optimizer_states_backups_and_unfinished_operations_survive_the_upgrade(old_cluster):
    expected = np.load(old_cluster.directory / "expected.npz")
    old_cluster.run_command("up")
    client = batchstore.connect(old_cluster.cluster_file)

    def assert_rows_and_state_equal(table, name):
        np.testing.assert_array_equal(table.get(range(200)), expected[name])
        state = table.open_optimizer_state("adagrad")
        np.testing.assert_array_equal(state.get(range(200)), expected[f"{name}.adagrad"])

    for name in ("created", "created-saved"):
        assert_rows_and_state_equal(client.open_table(name), name)
    copy = client.import_table("unfinished", old_cluster.directory / "backup.safetensors")
    assert_rows_and_state_equal(copy, "created-saved")
    snapshot = client.open_table("initialized").create_snapshot("unfinished-snapshot")
    np.testing.assert_array_equal(snapshot.get(range(200)), expected["initialized-saved"])
    client.open_table("created").restore_snapshot("created-saved")
    assert_rows_and_state_equal(client.open_table("created"), "created-saved")


def test_an_unfinished_host_replacement_continues_after_the_upgrade(tmp_path):
    hosts = [f"127.255.60.{number}" for number in range(1, 5)]
    secret_source = plan_cluster(tmp_path, "".join(f"{hosts[index]} 1\n" for index in (0, 1, 3)))
    cluster = extract_cluster("replacement-0c3975b", tmp_path / "old", secret_source)
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        assert_tables_equal(cluster, load_expected_tables(cluster))
        assert [node["symbols_repaired"] for node in cluster.list_nodes(role="server")] == [0] * 3
        assert "unconfirmed_hosts" in cluster.cluster_file.read_text()
        cluster.run_command("replace-host", *hosts[2:], "--ssh", "false")
        assert "unconfirmed_hosts" not in cluster.cluster_file.read_text()
        assert_tables_equal(cluster, load_expected_tables(cluster))
    finally:
        cluster.destroy()
