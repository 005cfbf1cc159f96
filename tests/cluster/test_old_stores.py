"""Old copies of the servers' data serve nothing, and stay intact, until `cluster adopt-copy`."""

import os
import shutil
import signal
import subprocess
from pathlib import Path

import batchstore
import pytest
from support.cold_copy import copy_directory, restore_directories, take_cold_copy
from support.local_cluster import EXECUTABLE, Cluster, get_error, wait_until
from support.planned_cluster import plan_cluster


def write_value(cluster, value):
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.open_table("items").put(0, [value])


def read_value(cluster, timeout=120):
    with batchstore.connect(cluster.cluster_file, timeout=timeout) as client:
        return client.open_table("items").get(0)


def create_table(cluster):
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", 1, 1).put(0, [1])


def list_old_stores(cluster):
    return sorted(cluster.directory.glob("nodes/*/data/old-store-*"))


@pytest.mark.parametrize("server_count", [1, 3, 15])
@pytest.mark.parametrize("is_killed", [False, True])
def test_old_copies_of_all_disks_do_not_hide_a_write_that_etcd_missed(start_cluster, server_count, is_killed):
    cluster = start_cluster(server_count)
    create_table(cluster)
    nodes, servers = cluster.list_nodes(), cluster.list_nodes(role="server")
    (cluster.directory / "copy").mkdir()
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        table = client.open_table("items")
        os.kill(cluster.get_node("etcd-0")["pid"], signal.SIGSTOP)
        for server in servers:
            os.kill(server["pid"], signal.SIGSTOP)
        for server in servers:
            name = server["name"]
            copy_directory(cluster.directory / "nodes" / name, cluster.directory / "copy" / name)
        for server in servers:
            os.kill(server["pid"], signal.SIGCONT)
        table.put(0, [2])
        for node in nodes if is_killed else []:
            os.kill(node["pid"], signal.SIGKILL)
    restore_directories(cluster)
    assert "lacks acknowledged changes" in cluster.get_error("up")

    cluster.run_command("down")
    cluster.run_command("start-node", *(node["name"] for node in nodes if node["state"] != "leader"))
    with pytest.raises(batchstore.UnavailableError):
        read_value(cluster, timeout=5)
    assert "adopt-copy" in cluster.get_error("status")
    assert not list_old_stores(cluster)

    cluster.run_command("adopt-copy")
    assert read_value(cluster) == 1
    write_value(cluster, 3)
    cluster.run_command("down")
    cluster.run_command("up")
    assert read_value(cluster) == 3
    shutil.rmtree(cluster.directory / "copy")


@pytest.fixture
def cluster(start_cluster):
    """Row 0 is 2, and 1 in the cold copy."""
    cluster = start_cluster(3)
    create_table(cluster)
    take_cold_copy(cluster)
    write_value(cluster, 2)
    yield cluster
    shutil.rmtree(cluster.directory / "copy")


def test_a_copy_that_includes_etcd_needs_an_adoption_each_time(cluster):
    for _ in range(2):
        restore_directories(cluster)
        assert "have gone back in time" in cluster.get_error("up")
        cluster.run_command("adopt-copy")
        assert read_value(cluster) == 1
        write_value(cluster, 3)


def test_a_rebuild_of_a_lost_etcd_does_not_adopt_a_copy(cluster):
    restore_directories(cluster)
    shutil.rmtree(cluster.directory / "nodes/etcd-0")
    cluster.run_command("rebuild-metadata")
    assert "lacks acknowledged changes" in cluster.get_error("up")
    cluster.run_command("adopt-copy")
    assert read_value(cluster) == 1


def test_empty_data_directories_do_not_pass_for_a_new_cluster(cluster):
    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes")
    assert "have gone back in time" in cluster.get_error("up")


def test_a_refused_start_leaves_the_current_disks_usable(cluster, tmp_path):
    cluster.run_command("down")
    copy_directory(cluster.directory / "nodes", tmp_path / "current")
    restore_directories(cluster, skipped_names={"etcd-0"})
    assert "server-0 server-1 server-2 lacks" in cluster.get_error("up")
    for source in (tmp_path / "current").glob("server-*"):
        copy_directory(source, cluster.directory / "nodes" / source.name)
    cluster.run_command("up")
    assert read_value(cluster) == 2


def test_old_stores_beside_a_current_one_are_moved_aside_and_can_be_adopted(cluster):
    restore_directories(cluster, skipped_names={"etcd-0", "server-2"})
    cluster.run_command("up")
    assert read_value(cluster) == 2
    cluster.run_command("down")
    old_stores = list_old_stores(cluster)
    assert len(old_stores) == 2
    for old_store in old_stores:
        data_directory = old_store.parent
        discarded = data_directory.rename(data_directory.with_name("discarded"))
        (discarded / old_store.name).rename(data_directory)
    assert "the data directories of: server-2" in cluster.get_error("adopt-copy")
    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes/server-2")
    cluster.run_command("adopt-copy")
    assert read_value(cluster) == 1


def test_a_coordinator_names_the_option_if_its_state_directory_is_unusable(cluster, tmp_path):
    cluster.run_command("down")
    (tmp_path / "file").touch()
    options = ("--cluster", cluster.cluster_file, "--name", "coordinator-0")
    assert "--state-dir" in get_error("coordinator", *options, "--state-dir", tmp_path / "file")
    with subprocess.Popen(
        [EXECUTABLE, "coordinator", *options, "--state-dir", tmp_path / "state"]
    ) as process:
        try:
            wait_until(lambda: list(tmp_path.glob("state/log-stamps-*")), "the file exists")
        finally:
            process.kill()


def test_a_deployed_cluster_adopts_a_copy(tmp_path, hosts, ssh_option):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]), "--deploy", *ssh_option)
    create_table(cluster)
    directories = {node["name"]: Path(node["data_dir"]) for node in cluster.list_nodes(role="server")}

    def stop_hosts():
        for host in hosts[:3]:
            Cluster(tmp_path / "hosts" / host / "etc/batchstore").run_command("down")

    stop_hosts()
    for name, directory in directories.items():
        copy_directory(directory, tmp_path / name)
    cluster.run_command("deploy", *ssh_option)
    write_value(cluster, 2)
    stop_hosts()
    for name, directory in directories.items():
        copy_directory(tmp_path / name, directory)
    assert "adopt-copy" in cluster.get_error("deploy", "--timeout", 10, *ssh_option)
    cluster.run_command("adopt-copy", *ssh_option)
    assert read_value(cluster) == 1
