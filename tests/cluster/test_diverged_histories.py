"""Nodes and commands distinguish the histories that copies of data directories create."""

import os
import shutil
import signal
import threading
import time

import batchstore
import pytest
from support.cold_copy import copy_directory, restore_cold_copy, restore_directories, take_cold_copy
from support.local_cluster import Cluster, wait_until

ROW_COUNT = 100
LATE_SERVER = "server-6"


def write_rows(cluster, value):
    with batchstore.connect(cluster.cluster_file) as client:
        return client.open_table("items").put(range(ROW_COUNT), [[value]] * ROW_COUNT)


def read_values(cluster):
    with batchstore.connect(cluster.cluster_file, cache_bytes=0) as client:
        return set(client.open_table("items").get(range(ROW_COUNT)).flat)


def drop_table(cluster):
    with batchstore.connect(cluster.cluster_file) as client:
        client.drop_table("items")


@pytest.fixture
def cluster(start_cluster):
    """Has the table "items", whose rows are 1, and a cold copy."""
    cluster = start_cluster(7)
    with batchstore.connect(cluster.cluster_file) as client:
        client.create_table("items", ROW_COUNT, 1)
    write_rows(cluster, 1)
    take_cold_copy(cluster)
    yield cluster
    shutil.rmtree(cluster.directory / "copy")


@pytest.mark.parametrize("changes_catalog", [True, False])
def test_a_server_from_a_discarded_history_is_ignored_and_named(cluster, changes_catalog):
    drop_table(cluster) if changes_catalog else write_rows(cluster, 9)
    restore_directories(cluster, skipped_names={LATE_SERVER})
    shutil.rmtree(cluster.directory / "state")
    cluster.run_command("start-node", *({node["name"] for node in cluster.list_nodes()} - {LATE_SERVER}))
    write_rows(cluster, 2)
    cluster.run_command("start-node", LATE_SERVER)

    cluster.run_command("stop-node", "coordinator-0", "coordinator-1")
    assert f"the history of {LATE_SERVER} has diverged" in cluster.get_error("rebuild-metadata")
    cluster.run_command("start-node", "coordinator-0", "coordinator-1")
    assert read_values(cluster) == {2}
    wait_until(
        lambda: "its history has diverged" in cluster.run_command("status", check=False).stdout,
        "the status reports the server",
    )
    write_rows(cluster, 3)

    cluster.run_command("stop-node", LATE_SERVER)
    shutil.rmtree(cluster.directory / "nodes" / LATE_SERVER)
    cluster.run_command("start-node", LATE_SERVER, "--wait")
    assert read_values(cluster) == {3}


def test_a_rebuild_does_not_follow_the_only_server_that_was_not_restored(cluster):
    drop_table(cluster)
    restore_directories(cluster, skipped_names={LATE_SERVER})
    for command in ("rebuild-metadata", "adopt-copy"):
        assert f"the data directories of: {LATE_SERVER}" in cluster.get_error(command)
    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes" / LATE_SERVER)
    cluster.run_command("adopt-copy")
    assert read_values(cluster) == {1}


def test_a_rebuild_does_not_replace_a_current_etcd_from_old_disks(cluster):
    with batchstore.connect(cluster.cluster_file) as client:
        client.create_table("users", ROW_COUNT, 1)
    restore_directories(cluster, skipped_names={"etcd-0"})
    assert "start these servers with their data: server-0" in cluster.get_error("rebuild-metadata")
    cluster.run_command("adopt-copy")
    assert read_values(cluster) == {1}


def test_old_disks_stay_usable_after_a_start_with_the_current_etcd(cluster):
    write_rows(cluster, 2)
    drop_table(cluster)
    restore_directories(cluster, skipped_names={"etcd-0"})
    assert "lacks acknowledged changes" in cluster.get_error("up")
    cluster.run_command("adopt-copy")
    assert read_values(cluster) == {1}


def test_an_adoption_does_not_follow_a_group_that_was_added_after_the_copy(cluster):
    cluster.run_command("expand", "--servers", 14)
    with batchstore.connect(cluster.cluster_file) as client:
        client.create_table("users", ROW_COUNT, 1)
    restore_directories(cluster, skipped_names={"etcd-0"})
    assert "groups 0 and 1 have different tables" in cluster.get_error("adopt-copy")
    cluster.run_command("down")
    for index in range(7, 14):
        shutil.rmtree(cluster.directory / f"nodes/server-{index}")
    cluster.run_command("adopt-copy")
    assert read_values(cluster) == {1}
    cluster.run_command("expand", "--servers", 14)


def test_a_restored_metadata_backup_still_exposes_old_disks(cluster, tmp_path):
    servers = cluster.list_nodes(role="server")
    for server in servers:
        os.kill(server["pid"], signal.SIGSTOP)
        copy_directory(
            cluster.directory / "nodes" / server["name"], cluster.directory / "copy" / server["name"]
        )
        os.kill(server["pid"], signal.SIGCONT)
    write_rows(cluster, 2)
    time.sleep(5)  # No command shows when the leader has stored its stable index.
    cluster.signal_node(cluster.list_nodes(state="standby")[0]["name"])  # A takeover would store a view.
    cluster.run_command("stop-node", "coordinator-0", "coordinator-1")
    cluster.run_command("backup-metadata", tmp_path / "backup")
    cluster.run_command("stop-node", "etcd-0")
    shutil.rmtree(cluster.directory / "nodes/etcd-0")
    cluster.run_command("start-node", "etcd-0")
    cluster.run_command("restore-metadata", tmp_path / "backup")
    restore_directories(cluster, skipped_names={"etcd-0"})
    shutil.rmtree(cluster.directory / "state")
    assert "lacks acknowledged changes" in cluster.get_error("up")


def test_a_metadata_command_outlasts_a_short_stall_of_etcd(cluster, tmp_path):
    process_id = cluster.get_node("etcd-0")["pid"]
    os.kill(process_id, signal.SIGSTOP)
    timer = threading.Timer(3, os.kill, (process_id, signal.SIGCONT))
    timer.start()
    try:
        cluster.run_command("backup-metadata", tmp_path / "backup")
    finally:
        timer.join()


def test_no_version_repeats_after_a_cold_copy(cluster):
    versions = []
    for value in range(4):
        versions.append(int(write_rows(cluster, value).min()))
        restore_cold_copy(cluster)
    assert len(set(versions)) == len(versions)


@pytest.mark.parametrize("is_original_running", [True, False])
def test_a_copied_directory_shares_no_port_with_the_original(cluster, tmp_path, is_original_running):
    cluster.run_command("down")
    copy = Cluster(tmp_path / "copied-cluster")
    copy_directory(cluster.directory, copy.directory)
    addresses = {node["address"] for node in cluster.list_nodes()}
    if is_original_running:
        cluster.run_command("up")
        os.kill(cluster.get_node("coordinator-0")["pid"], signal.SIGKILL)
    try:
        copy.run_command("up")
        assert not addresses & {node["address"] for node in copy.list_nodes()}
        assert read_values(copy) == {1}
        cluster.run_command("up")
        assert addresses == {node["address"] for node in cluster.list_nodes()}
    finally:
        copy.destroy()


def test_a_copied_directory_starts_no_node_on_a_port_of_the_original(cluster, tmp_path):
    cluster.run_command("down")
    copy = Cluster(tmp_path / "copied-cluster")
    copy_directory(cluster.directory, copy.directory)
    try:
        assert "is a copy" in copy.get_error("start-node", "coordinator-0")
    finally:
        copy.destroy()


def test_only_the_copy_of_a_directory_without_a_port_owner_moves_its_ports(cluster, tmp_path):
    cluster.run_command("down")
    (cluster.directory / "port-owner").unlink()
    time.sleep(2)  # Certificates have a resolution of one second.
    copy = Cluster(tmp_path / "copied-cluster")
    copy_directory(cluster.directory, copy.directory)
    addresses = {node["address"] for node in cluster.list_nodes()}
    try:
        copy.run_command("up")
        assert not addresses & {node["address"] for node in copy.list_nodes()}
        cluster.run_command("up")
        assert addresses == {node["address"] for node in cluster.list_nodes()}
    finally:
        copy.destroy()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a directory of version 0.5.0 does not record its path"
)
def test_a_directory_without_a_port_owner_keeps_its_ports_when_it_is_put_back(cluster, tmp_path):
    cluster.run_command("down")
    (cluster.directory / "port-owner").unlink()
    time.sleep(2)  # Certificates have a resolution of one second.
    expected_addresses = {node["address"] for node in cluster.list_nodes()}
    copy_directory(cluster.directory, tmp_path / "copy")
    copy_directory(tmp_path / "copy", cluster.directory)
    cluster.run_command("up")
    assert {node["address"] for node in cluster.list_nodes()} == expected_addresses
