"""Each procedure of docs/etcd.md."""

import base64
import http.client
import json
import os
import re
import shutil
import ssl
import threading
from pathlib import Path

import batchstore
import pytest
import tomllib
from support.local_cluster import run_batchstore, wait_until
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
    wait_until(lambda: list_names(cluster, role="etcd", state="up") == names, "etcd is up")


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


def assert_new_table_is_empty(cluster):
    assert not batchstore.connect(cluster.cluster_file).create_table("new", 600, 32).get(range(600)).any()


def test_a_lost_etcd_is_rebuilt_from_the_servers(cluster):
    rows = import_random_table(cluster.cluster_file)
    assert "is leading" in cluster.get_error("rebuild-metadata")
    replace_etcd(cluster)
    cluster.run_command("start-node", *list_names(cluster, role="coordinator"))
    wait_until(lambda: "rebuild-metadata" in cluster.get_error("status"), "the status names the repair")
    cluster.run_command("rebuild-metadata")
    assert_table_equals(cluster.cluster_file, rows)
    assert_new_table_is_empty(cluster)


@pytest.mark.parametrize("has_running_leader", [True, False])
def test_an_old_etcd_directory_loses_no_table(start_cluster, has_running_leader):
    cluster = start_cluster()
    data_directory, old_directory = cluster.directory / "nodes/etcd-0", cluster.directory / "nodes/old"
    cluster.run_command("stop-node", "etcd-0")
    shutil.copytree(data_directory, old_directory)
    cluster.run_command("start-node", "etcd-0")
    rows = import_random_table(cluster.cluster_file)
    cluster.run_command(*(["stop-node", "etcd-0"] if has_running_leader else ["down"]))
    shutil.rmtree(data_directory)
    old_directory.rename(data_directory)
    if has_running_leader:
        cluster.run_command("start-node", "etcd-0")
        cluster.run_command("restart")
    else:
        assert "rebuild-metadata" in cluster.get_error("up")
        cluster.run_command("rebuild-metadata")
        cluster.run_command("up")
    assert_new_table_is_empty(cluster)
    assert_table_equals(cluster.cluster_file, rows)


def test_a_member_without_its_data_rejoins(cluster):
    replaced, other, _ = cluster.list_nodes(role="etcd")
    cluster.run_command("stop-node", replaced["name"])
    shutil.rmtree(replaced["data_dir"])

    def is_only_replaced_member_down():
        # If that member was etcd's leader, `status` fails until the others have elected a new one.
        result = cluster.run_command("status", check=False)
        failed_addresses = re.findall(r"etcd endpoint https://(\S+) is down", result.stdout)
        return result.returncode == 0 and failed_addresses == [replaced["address"]]

    wait_until(is_only_replaced_member_down, "`status` succeeds and reports only the stopped member")
    cluster.run_command("start-node", "--wait", replaced["name"])
    cluster.signal_node(other["name"])  # The quorum now needs the replaced member.
    assert_new_table_is_empty(cluster)


def test_a_member_without_its_data_waits_for_the_others(cluster):
    members = cluster.list_nodes(role="etcd")
    replaced, *others = (member["name"] for member in members)
    cluster.run_command("stop-node", replaced, *others)
    shutil.rmtree(members[0]["data_dir"])
    environment = {**os.environ, "HTTPS_PROXY": "http://127.0.0.1:1"}
    cluster.run_command("start-node", replaced, env=environment)
    cluster.run_command("start-node", *others)
    pid = cluster.wait_for_state(replaced, "up")["pid"]
    assert b"HTTPS_PROXY" not in Path(f"/proc/{pid}/environ").read_bytes()
    cluster.signal_node(others[0])
    assert_new_table_is_empty(cluster)


@pytest.mark.parametrize(
    ("version", "prefix"), [("3.4.23", "--experimental-"), ("3.7.0", "--"), ("3.10.1", "--")]
)
def test_the_flags_follow_the_version_of_etcd(tmp_path, version, prefix):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in choose_loopback_hosts(3)))
    (tmp_path / "etcd").write_text(f'#!/bin/sh\necho "etcd Version: {version}" "$@"\n')
    (tmp_path / "etcd").chmod(0o755)
    command = ("etcd", "--cluster", cluster.cluster_file, "--name", "etcd-0")
    assert f" {prefix}peer-skip-client" in run_batchstore(*command, env={"PATH": str(tmp_path)}).stdout


def fill_etcd(cluster):
    """Writes to the cluster's only etcd member until it refuses."""
    etcd = tomllib.loads(cluster.cluster_file.read_text())["etcd"]
    context = ssl.create_default_context(cafile=cluster.directory / etcd["ca_file"])
    context.load_cert_chain(
        cluster.directory / etcd["certificate_file"], cluster.directory / etcd["key_file"]
    )
    connection = http.client.HTTPSConnection(etcd["members"][0]["address"], context=context)
    body = json.dumps({"key": "AA==", "value": base64.b64encode(bytes(100_000)).decode()})

    def is_write_refused():
        connection.request("POST", "/v3/kv/put", body)
        return b"space exceeded" in connection.getresponse().read()

    wait_until(is_write_refused, "etcd is full")
    connection.close()


def test_a_full_etcd_is_reported_and_compacted(start_cluster):
    cluster = start_cluster()
    cluster.run_command("stop-node", "etcd-0")
    cluster.run_command("start-node", "etcd-0", env={**os.environ, "ETCD_QUOTA_BACKEND_BYTES": "1000000"})
    fill_etcd(cluster)
    wait_until(lambda: cluster.get_status()["etcd"]["alarms"] == ["NOSPACE"], "the status shows the alarm")
    assert "NOSPACE" in cluster.get_error("status")
    expected_pids = [node["pid"] for node in cluster.list_nodes()]
    for command in (("set-read-budget", 4000), ("restart",)):
        assert "NOSPACE" in cluster.get_error(*command, "--timeout", 2, "--ssh", "false")
    assert [node["pid"] for node in cluster.list_nodes()] == expected_pids
    for _ in range(2):
        cluster.run_command("compact-etcd")
    assert_new_table_is_empty(cluster)
    wait_until(lambda: cluster.get_status()["serving"], "the alarm is cleared")


def test_a_restore_of_the_metadata_waits_for_etcd(start_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.run_command("stop-node", "coordinator-0", "coordinator-1")
    cluster.run_command("backup-metadata", tmp_path / "backup")
    cluster.run_command("stop-node", "etcd-0")
    shutil.rmtree(cluster.directory / "nodes/etcd-0")
    timer = threading.Timer(3, cluster.run_command, ("start-node", "etcd-0"))
    timer.start()
    try:
        cluster.run_command("restore-metadata", tmp_path / "backup")
    finally:
        timer.join()
