"""`cluster status`."""

import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

import batchstore
import pytest
from support.local_cluster import run_batchstore, wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def test_json_has_the_documented_fields(shared_cluster):
    for node in shared_cluster.list_nodes():
        assert node.keys() >= {"name", "role", "group", "pid", "data_dir", "state", "symbols_served"}


def test_a_client_needs_only_the_cluster_file_and_its_secret(shared_cluster, tmp_path):
    shutil.copy(shared_cluster.cluster_file, tmp_path)
    (tmp_path / "secrets").mkdir()
    shutil.copy(shared_cluster.directory / "secrets/client.secret", tmp_path / "secrets")
    arguments = ("cluster", "status", "--cluster", tmp_path / "cluster.toml", "--json")
    status = json.loads(run_batchstore(*arguments).stdout)
    assert status["groups"][0]["in_sync"] == 7
    assert status["nodes"][-1]["state"] == "unknown"

    (tmp_path / "secrets/client.secret").write_text("0" * 64)
    assert "authentication failed" in json.loads(run_batchstore(*arguments).stdout)["nodes"][0]["error"]


def test_watch_shows_the_load_of_each_position(shared_cluster):
    with assert_no_failed_lookup(shared_cluster.cluster_file):
        arguments = ("status", "--watch", "--count", 2, "--interval", 0.3)
        wait_until(
            lambda: re.search(r"^  0 \d{7}$", shared_cluster.run_command(*arguments).stdout, re.MULTILINE),
            "the map shows load on all 7 positions",
        )
    assert all(node["symbols_served"] > 0 for node in shared_cluster.list_nodes(state="in_sync"))


def test_stalled_server_is_down_and_lowers_the_batch_size(cluster):
    import_random_table(cluster.cluster_file)
    cluster.signal_node("server-4", signal.SIGSTOP)
    node = cluster.get_node("server-4")
    assert node["state"] == "down"
    assert "no reply" in node["error"]
    wait_until(lambda: cluster.get_status()["groups"][0]["current_t"] == 3, "t' is 3")
    text = cluster.run_command("status", "--watch", "--count", 1, "--interval", 0.1).stdout
    assert re.search(r"^server-4 +down", text, re.MULTILINE)
    assert re.search(r"^  0 ....X..$", text, re.MULTILINE)
    assert "server-5" not in text

    cluster.signal_node("server-4", signal.SIGCONT)
    cluster.wait_until_healthy()


def test_standby_becomes_leader(cluster):
    (leader,) = cluster.list_nodes(state="leader")
    (standby,) = cluster.list_nodes(state="standby")
    cluster.signal_node(leader["name"])
    cluster.wait_for_state(standby["name"], "leader")
    assert cluster.get_node(leader["name"]).items() >= {"state": "down", "pid": None}.items()


def test_the_exit_status_says_whether_clients_are_served(cluster):
    assert "read-write" in cluster.run_command("status").stdout
    cluster.run_command("stop-node", "etcd-0")
    assert "etcd is down" in cluster.get_error("status")
    assert not cluster.get_status()["serving"]


def test_a_group_that_lost_all_disks_is_neither_ready_nor_serving(cluster):
    import_random_table(cluster.cluster_file)
    servers = cluster.list_nodes(role="server")
    cluster.run_command(
        "stop-node", *(node["name"] for node in cluster.list_nodes(role="coordinator") + servers)
    )
    for server in servers:
        shutil.rmtree(server["data_dir"])
    assert "group 0" in cluster.get_error("up", "--timeout", 4)
    cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
    wait_until(lambda: cluster.list_nodes(state="leader"), "the group has a leader")
    result = cluster.run_command("status", check=False)
    assert result.returncode == 1
    assert "unavailable" in result.stdout


def test_up_fails_but_keeps_a_cluster_that_only_serves_reads(start_cluster):
    cluster = start_cluster(7)
    rows = import_random_table(cluster.cluster_file)
    for server in cluster.list_nodes(role="server")[:6:2]:  # Three holders of a row; only two can be evicted.
        cluster.run_command("stop-node", server["name"])
        shutil.rmtree(server["data_dir"])
        Path(server["data_dir"]).touch()
    assert "keeps running and serves reads" in cluster.get_error("up", "--timeout", 8)
    assert "read-only" in cluster.run_command("status", check=False).stdout
    assert_table_equals(cluster.cluster_file, rows)


def test_status_fails_while_a_row_is_corrupt_on_all_holders(start_cluster):
    cluster = start_cluster(3)
    rows = import_random_table(cluster.cluster_file)
    cluster.run_command("down")
    for path in cluster.directory.glob("nodes/server-*/data/symbols-*"):
        path.write_bytes(path.read_bytes().replace(rows[7].tobytes(), bytes(rows[7].nbytes)))
    cluster.run_command("up", "--timeout", 10)
    with batchstore.connect(cluster.cluster_file, timeout=3) as client, pytest.raises(batchstore.Error):
        client.open_table("items").get([7])
    status = cluster.get_status()
    assert not status["serving"]
    assert 'cannot decode some rows of "items"' in status["error"]


def test_status_names_the_json_gateway_of_an_existing_etcd(tmp_path):
    (host,) = choose_loopback_hosts(1)
    url = f"http://{host}:2379"
    cluster = plan_cluster(tmp_path, f"{host} 3\n", "--etcd-endpoints", url, "--allow-insecure-etcd")
    command = ["etcd", f"--data-dir={tmp_path}/etcd", f"--listen-peer-urls=http://{host}:2380"]
    command += [
        f"--listen-client-urls={url}",
        f"--advertise-client-urls={url}",
        "--enable-grpc-gateway=false",
    ]
    with subprocess.Popen(command) as etcd:
        try:
            cluster.run_command("start-node", "coordinator-0")
            wait_until(lambda: cluster.get_status()["etcd"]["failed_endpoints"], "the status reports etcd")
            assert "enable-grpc-gateway" in cluster.run_command("status", check=False).stdout
            assert etcd.poll() is None
        finally:
            etcd.kill()
            cluster.destroy()
