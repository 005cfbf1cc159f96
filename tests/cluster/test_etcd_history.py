"""An etcd member that missed a cold copy destroys nothing, and no other fault makes a member discard data."""

import http.server
import json
import os
import re
import shutil
import signal
import ssl
import threading
import time
from pathlib import Path

import batchstore
import pytest
import tomllib
from support.cold_copy import copy_directory, restore_directories, take_cold_copy
from support.local_cluster import Cluster, wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster
from support.workload import assert_table_equals, import_random_table

MEMBERS = ("etcd-0", "etcd-1", "etcd-2")


@pytest.fixture
def cluster(tmp_path):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in choose_loopback_hosts(3)))
    yield cluster
    cluster.destroy()


@pytest.fixture
def directories(cluster):
    return {node["name"]: Path(node["data_dir"] or "") for node in cluster.list_nodes()}


def read_marker(directory):
    file = directory / "member/history-marker"
    return file.read_text() if file.is_file() else None


def start_members(cluster, directories, names):
    """Returns when each of the members has renewed its marker."""
    markers = {name: read_marker(directories[name]) for name in names}
    cluster.run_command("start-node", *names)
    wait_until(
        lambda: all(read_marker(directories[name]) not in (None, markers[name]) for name in names),
        "the markers are renewed",
    )
    for name in names:
        cluster.wait_for_state(name, "up")


def start_member_alone(cluster, name):
    """Returns the member's process id once it has passed the checks that precede etcd."""
    cluster.run_command("start-node", name)
    process_id = cluster.get_node(name)["pid"]
    wait_until(lambda: Path(f"/proc/{process_id}/comm").read_text() == "etcd\n", f"{name} runs etcd")
    return process_id


def list_obsolete_members(directories):
    return [name for name in MEMBERS if list(directories[name].glob("member.obsolete-*"))]


def test_a_cold_copy_survives_an_unrestored_etcd_member_that_starts_first(cluster, directories, tmp_path):
    restored_names = ("server-0", "server-1", "server-2", "etcd-0", "etcd-1")
    cluster.run_command("start-node", *directories)
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", 1, 1).put(0, [7])
        cluster.run_command("down")
        for name in restored_names:
            copy_directory(directories[name], tmp_path / name)
        cluster.run_command("start-node", *(directories.keys() - {"etcd-1"}))  # etcd-2 must store the drop.
        client.drop_table("items")
        cluster.run_command("down")
        for name in restored_names:
            copy_directory(tmp_path / name, directories[name])
        cluster.run_command("start-node", "etcd-2", "etcd-0")
        cluster.wait_for_state("etcd-2", "up")
        cluster.run_command("start-node", *directories)
        wait_until(
            lambda: "is older than etcd's" in cluster.run_command("status", check=False).stderr,
            "the coordinators refuse etcd's history",
            30,
        )

        # The servers keep running, so their data must be intact.
        cluster.run_command("stop-node", "coordinator-0", "coordinator-1", *MEMBERS)
        for name in MEMBERS[:2]:
            copy_directory(tmp_path / name, directories[name])
        directories["etcd-2"].rename(tmp_path / "discarded")
        cluster.run_command("start-node", *directories)
        assert client.open_table("items").get(0) == 7


def test_a_cold_copy_survives_an_unrestored_etcd_and_one_unrestored_replica(start_cluster):
    cluster = start_cluster(3)
    with batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=120) as client:
        table = client.create_table("items", 1, 1)
        table.put(0, [1])
        take_cold_copy(cluster)
        table.put(0, [2])
        time.sleep(5)  # No command shows when the leader has stored its stable index.
        restore_directories(cluster, skipped_names={"etcd-0", "server-2"})
        error = cluster.run_command("up", "--timeout", 30, check=False).stderr
        cluster.run_command("down")
        for name in ("etcd-0", "server-2"):
            copy_directory(cluster.directory / "copy" / name, cluster.directory / "nodes" / name)
        cluster.run_command("up")
        assert table.get(0) == 1
    assert "server-0 server-1 is older than etcd's" in error
    shutil.rmtree(cluster.directory / "copy")


def test_an_unrestored_member_that_was_silent_during_the_start_is_stopped(cluster, directories, tmp_path):
    start_members(cluster, directories, MEMBERS)
    cluster.run_command("down")
    for name in MEMBERS[:2]:
        copy_directory(directories[name], tmp_path / name)
    start_members(cluster, directories, MEMBERS)
    cluster.run_command("down")
    for name in MEMBERS[:2]:
        copy_directory(tmp_path / name, directories[name])
    os.kill(start_member_alone(cluster, "etcd-2"), signal.SIGSTOP)
    start_members(cluster, directories, MEMBERS[:2])
    wait_until(lambda: cluster.get_node("etcd-2")["pid"] is None, "etcd-2 has been stopped", 30)
    start_members(cluster, directories, ["etcd-2"])
    assert list_obsolete_members(directories) == ["etcd-2"]


@pytest.mark.parametrize("fault", ["paused peer", "outdated file", "unwritable file"])
def test_a_current_member_keeps_its_data(cluster, directories, fault):
    start_members(cluster, directories, MEMBERS)
    marker_file = directories["etcd-0"] / "member/history-marker"
    first_marker = marker_file.read_text()
    peer_process_id = cluster.get_node("etcd-1")["pid"]
    if fault == "paused peer":
        os.kill(peer_process_id, signal.SIGSTOP)
    elif fault == "unwritable file":
        marker_file.unlink()
        marker_file.mkdir()
    for _ in range(2):
        cluster.signal_node("etcd-0")
        cluster.run_command("stop-node", "etcd-0")
        if fault == "outdated file":
            marker_file.write_text(first_marker)
        cluster.run_command("start-node", "etcd-0")
        cluster.wait_for_state("etcd-0", "up")
    os.kill(peer_process_id, signal.SIGCONT)
    assert not list_obsolete_members(directories)


class StalledMemberHandler(http.server.BaseHTTPRequestHandler):
    """Answers like an etcd member whose disk stalls: it has an old member list, and fails all else."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = json.dumps({"members": [{"name": "etcd-0", "peerURLs": ["https://127.0.0.1:1"]}]}).encode()
        self.send_response(200 if self.path.endswith("/member/list") else 503)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def test_an_old_member_list_makes_no_member_discard_its_data(cluster, directories):
    cluster.run_command("start-node", *MEMBERS)
    cluster.wait_for_state("etcd-0", "up")
    cluster.run_command("down")
    text = cluster.cluster_file.read_text().replace("address_revision = 0", "address_revision = 1")
    cluster.cluster_file.write_text(text)
    etcd = tomllib.loads(text)["etcd"]
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(
        cluster.directory / etcd["member_certificate_file"], cluster.directory / etcd["member_key_file"]
    )
    host, port = etcd["members"][1]["address"].split(":")
    with http.server.ThreadingHTTPServer((host, int(port)), StalledMemberHandler) as peer:
        peer.socket = context.wrap_socket(peer.socket, server_side=True)
        threading.Thread(target=peer.serve_forever, daemon=True).start()
        start_member_alone(cluster, "etcd-0")
        peer.shutdown()
    assert not list_obsolete_members(directories)


def test_a_cold_copy_from_before_two_moves_starts(cluster, directories, tmp_path, hosts):
    cluster.run_command("start-node", *directories)
    cluster.wait_until_healthy()
    cluster.run_command("down")
    for name in MEMBERS:
        copy_directory(directories[name], tmp_path / name)
    cluster.run_command("start-node", *directories)
    for name, new_host in zip(MEMBERS[:2], hosts, strict=False):
        cluster.wait_until_healthy()
        host = cluster.get_node(name)["address"].split(":")[0]
        names = [node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{host}:")]
        cluster.run_command("stop-node", *names)
        shutil.rmtree(directories[name])  # All hosts share one file system.
        cluster.run_command("replace-host", host, new_host, "--ssh", "false")
    cluster.run_command("down")
    for name in MEMBERS:
        copy_directory(tmp_path / name, directories[name])
    start_members(cluster, directories, MEMBERS[1:])
    start_members(cluster, directories, MEMBERS[:1])
    cluster.run_command("stop-node", "etcd-2")  # The moved members must now reach each other.
    for name in MEMBERS[:2]:
        cluster.wait_for_state(name, "up")


def test_deploy_advises_a_rebuild_if_all_members_have_moved_since_their_data(tmp_path, hosts, ssh_option):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]), "--deploy", *ssh_option)
    rows = import_random_table(cluster.cluster_file)
    members = cluster.list_nodes(role="etcd")

    def control_members(command):
        for member in members:
            host = member["address"].split(":")[0]
            Cluster(tmp_path / "hosts" / host / "etc/batchstore").run_command(command, member["name"])

    for host in hosts[:3]:
        Cluster(tmp_path / "hosts" / host / "etc/batchstore").run_command("down")
    text = cluster.cluster_file.read_text().replace("address_revision = 0", "address_revision = 3")
    cluster.cluster_file.write_text(re.sub(r'(peer_address = ".*):\d+"', r'\1:7500"', text))
    assert "run `cluster rebuild-metadata`" in cluster.get_error("deploy", "--timeout", 3, *ssh_option)

    control_members("stop-node")
    for member in members:
        shutil.rmtree(member["data_dir"])
    control_members("start-node")
    cluster.run_command("rebuild-metadata")
    cluster.run_command("deploy", *ssh_option)
    assert_table_equals(cluster.cluster_file, rows)
