"""Deployed clusters with dead hosts, wrong host lists, outdated plan directories and another wire version."""

import json
import shutil
import socket
import time

import batchstore
import pytest
from support.local_cluster import EXECUTABLE, Cluster, wait_until
from support.planned_cluster import plan_cluster
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def format_host_list(hosts):
    return "".join(f"{host} 1\n" for host in hosts)


@pytest.fixture
def cluster(tmp_path, hosts, ssh_option):
    """Has one server and one etcd member on each of three hosts, and a coordinator on the first two."""
    return plan_cluster(tmp_path, format_host_list(hosts[:3]), "--deploy", *ssh_option)


def open_host(tmp_path, host):
    return Cluster(tmp_path / "hosts" / host / "etc/batchstore")


def power_off(tmp_path, host):
    (tmp_path / "hosts" / f"{host}.down").touch()
    open_host(tmp_path, host).run_command("down")


def power_on(tmp_path, host):
    (tmp_path / "hosts" / f"{host}.down").unlink()
    open_host(tmp_path, host).run_command("start-host", host)


def list_host_nodes(cluster, host):
    return [node for node in cluster.list_nodes() if node["address"].startswith(f"{host}:")]


def erase_disks(cluster, host):
    """All hosts share one file system, so a node that moves would find its data."""
    for node in list_host_nodes(cluster, host):
        if node["data_dir"]:
            shutil.rmtree(node["data_dir"])


def read_host_files(tmp_path):
    return {
        path: path.read_bytes()
        for path in tmp_path.glob("hosts/*/etc/batchstore/**/*.*")
        if path.suffix in (".toml", ".secret")
    }


def test_an_outdated_directory_changes_no_host(cluster, tmp_path, hosts, ssh_option):
    rows = import_random_table(cluster.cluster_file)
    before_budget = Cluster(shutil.copytree(cluster.directory, tmp_path / "before_budget"))
    cluster.run_command("set-read-budget", 4000, *ssh_option)
    before_rotation = Cluster(shutil.copytree(cluster.directory, tmp_path / "before_rotation"))
    power_off(tmp_path, hosts[2])
    for step in ("add", "switch", "retire"):
        cluster.run_command(f"secrets {step}")
        assert f"ssh failed on {hosts[2]}" in cluster.run_command("deploy", *ssh_option).stderr
    (tmp_path / "hosts" / f"{hosts[2]}.down").unlink()
    files = read_host_files(tmp_path)
    assert "has a later address_revision" in before_budget.get_error("set-read-budget", 3000, *ssh_option)
    text = before_budget.cluster_file.read_text()
    before_budget.cluster_file.write_text(text.replace("address_revision = 0", "address_revision = 1"))
    assert "never had this host's" in before_budget.get_error("set-read-budget", 3000, *ssh_option)
    assert "node.secret" in before_rotation.get_error("deploy", *ssh_option)
    assert read_host_files(tmp_path) == files

    cluster.run_command("deploy", *ssh_option)
    assert cluster.list_nodes(state="down") == []
    assert_table_equals(cluster.cluster_file, rows)
    shutil.copytree(before_rotation.directory / "secrets", cluster.directory / "secrets", dirs_exist_ok=True)
    assert "a secret that was replaced" in cluster.get_error("deploy", *ssh_option)


def test_a_failed_expansion_is_undone_by_the_corrected_list(cluster, tmp_path, hosts, ssh_option):
    host_file = tmp_path / "hosts.txt"
    expand = ("expand", "--hosts", host_file, "--allow-data-loss", *ssh_option)
    text = cluster.cluster_file.read_text()
    host_file.write_text(format_host_list(hosts))
    (tmp_path / "hosts" / f"{hosts[5]}.down").touch()
    assert f"ssh failed on the new hosts {hosts[5]}" in cluster.get_error(*expand)
    assert cluster.cluster_file.read_text() == text

    (tmp_path / "hosts" / f"{hosts[5]}.down").unlink()
    with socket.create_server((hosts[5], 7400)):
        assert "does not use the added servers" in cluster.get_error(*expand, "--timeout", 1)
    host_file.write_text(format_host_list(hosts[:3]))
    cluster.run_command(*expand)
    assert cluster.cluster_file.read_text() == text
    assert open_host(tmp_path, hosts[3]).get_node("server-3")["pid"] is None

    host_file.write_text(format_host_list(hosts[:4]) + f"{hosts[4]} 2\n")
    cluster.run_command(*expand)
    assert_table_equals(cluster.cluster_file, import_random_table(cluster.cluster_file))
    assert [node["symbol_count"] > 0 for node in cluster.list_nodes(role="server", group=1)] == [True] * 3
    cluster.cluster_file.write_text(text)
    assert "cluster.toml is outdated" in cluster.get_error("deploy", *ssh_option)


def test_a_dead_host_is_replaced_at_another_address(cluster, tmp_path, hosts, ssh_option):
    rows = import_random_table(cluster.cluster_file)
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0).open_table("items")
    replace = ("replace-host", hosts[0], hosts[3], *ssh_option)
    assert "is running" in cluster.get_error(*replace)
    power_off(tmp_path, hosts[0])
    erase_disks(cluster, hosts[0])
    assert "0 running spares" in cluster.get_error("remove-host", hosts[0], *ssh_option)
    for _ in range(2):
        cluster.run_command(*replace)
    cluster.wait_until_healthy()
    assert [node["role"] for node in list_host_nodes(cluster, hosts[3])] == [
        "server",
        "coordinator",
        "witness",
        "etcd",
    ]
    assert f"{hosts[0]}:" not in (cluster.directory / "prometheus/prometheus.yml").read_text()

    table.put(range(len(rows)), rows)

    # Only the new host is left to lead and to complete etcd's quorum.
    open_host(tmp_path, hosts[1]).run_command("stop-node", "coordinator-1", "etcd-1")
    cluster.wait_for_state("coordinator-0", "leader")
    table.put(range(len(rows)), rows + 1)
    open_host(tmp_path, hosts[2]).run_command("stop-node", "server-2")
    assert_table_equals(cluster.cluster_file, rows + 1)


@pytest.mark.parametrize("is_dead", [True, False])
def test_a_host_is_removed_while_the_cluster_serves(tmp_path, hosts, ssh_option, is_dead):
    host_list = f"{hosts[0]} 1\n" + "".join(f"{host} 2\n" for host in hosts[1:5])
    cluster = plan_cluster(tmp_path, host_list, "--deploy", *ssh_option)
    rows = import_random_table(cluster.cluster_file)
    host = cluster.get_node("etcd-0" if is_dead else "coordinator-0")["address"].split(":")[0]
    removed_count = sum(node["role"] == "server" for node in list_host_nodes(cluster, host))
    with assert_no_failed_lookup(cluster.cluster_file):
        if is_dead:
            power_off(tmp_path, host)
            erase_disks(cluster, host)
        cluster.run_command("remove-host", host, *ssh_option)
    cluster.wait_until_healthy()
    assert list_host_nodes(cluster, host) == cluster.list_nodes(state="down") == []
    assert len(cluster.list_nodes(role="server")) == 9 - removed_count
    assert {node["pid"] for node in open_host(tmp_path, host).list_nodes()} == {None}
    assert "warning" not in cluster.run_command("deploy", *ssh_option).stderr
    assert_table_equals(cluster.cluster_file, rows)


def test_the_coordinator_of_a_removed_host_never_leads_again(tmp_path, hosts, ssh_option):
    cluster = plan_cluster(tmp_path, format_host_list(hosts[:5]), "--code=simplex3", "--deploy", *ssh_option)
    assert [node["name"] for node in list_host_nodes(cluster, hosts[0])] == ["server-0", "coordinator-0"]
    cluster.run_command("remove-host", hosts[0], *ssh_option)
    old_host = open_host(tmp_path, hosts[0])
    old_host.run_command("start-node", "coordinator-0")
    for node in cluster.list_nodes(role="coordinator"):
        open_host(tmp_path, node["address"].split(":")[0]).run_command("stop-node", node["name"])
    time.sleep(3)  # Twice the lease.
    assert old_host.get_node("coordinator-0")["state"] == "standby"

    old_host.run_command("stop-node", "coordinator-0")
    old_host.cluster_file.write_text(
        old_host.cluster_file.read_text().replace("revision = 0", "revision = 1")
    )
    old_host.run_command("start-node", "coordinator-0")
    old_host.wait_for_state("coordinator-0", "leader")


def test_a_trainer_gets_a_gateway_and_no_etcd_key(cluster, tmp_path, hosts, ssh_option):
    (tmp_path / "trainers.txt").write_text(f"{hosts[3]} slots=8\n{hosts[4]} slots=8\n")
    cluster.run_command("expand", "--gateway-hosts", tmp_path / "trainers.txt", *ssh_option)
    assert [node["state"] for node in list_host_nodes(cluster, hosts[3])] == ["up"]
    secrets = (open_host(tmp_path, hosts[3]).directory / "secrets").iterdir()
    assert {path.name for path in secrets} == {"client.secret", "node.secret"}
    assert_table_equals(cluster.cluster_file, import_random_table(cluster.cluster_file))
    assert sum(node["plan_requests"] for node in cluster.list_nodes(role="gateway")) > 0
    cluster.run_command("remove-host", hosts[3], *ssh_option)
    assert [node["name"] for node in cluster.list_nodes(role="gateway")] == ["gateway-1"]


def test_another_wire_version_needs_a_full_stop(cluster, tmp_path, hosts, ssh_option):
    next_release = EXECUTABLE.with_name("batchstore_incompatible")
    rows = import_random_table(cluster.cluster_file)
    rule_file = cluster.directory / "prometheus/alerts.yml"
    rules = rule_file.read_text()
    rule_file.write_text("groups: []\n")
    error = cluster.get_error("deploy", *ssh_option, program=next_release)
    assert "wire version" in error
    assert "--full-stop" in error
    assert_table_equals(cluster.cluster_file, rows)

    power_off(tmp_path, hosts[2])
    cluster.run_command("deploy", "--full-stop", *ssh_option, program=next_release)
    assert rule_file.read_text() == rules
    assert rule_file.with_name("alerts.yml.old").read_text() == "groups: []\n"
    power_on(tmp_path, hosts[2])
    cluster.run_command("deploy", *ssh_option, program=next_release)

    def are_all_nodes_ready():
        nodes = json.loads(cluster.run_command("status", "--json", program=next_release).stdout)["nodes"]
        return all(
            node["state"] in ("in_sync", "leader", "standby", "up")
            and "error" not in node
            and not node.get("drained")
            for node in nodes
        )

    wait_until(are_all_nodes_ready, "all nodes run")

    cluster.run_command("deploy", "--full-stop", *ssh_option)
    assert_table_equals(cluster.cluster_file, rows)
