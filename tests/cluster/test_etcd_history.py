"""An etcd member discards its data only if its identity has been removed."""

import http.server
import json
import re
import shutil
import ssl
import threading
from pathlib import Path

import pytest
import tomllib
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


def start_member_alone(cluster, name):
    """Returns the member's process id once it has passed the checks that precede etcd."""
    cluster.run_command("start-node", name)
    process_id = cluster.get_node(name)["pid"]
    wait_until(lambda: Path(f"/proc/{process_id}/comm").read_text() == "etcd\n", f"{name} runs etcd")
    return process_id


def list_obsolete_members(directories):
    return [name for name in MEMBERS if list(directories[name].glob("member.obsolete-*"))]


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
