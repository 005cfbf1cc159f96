"""Topology commands that must refuse, and nodes that have missed a change."""

import re
import shutil
import signal
import subprocess

import pytest
from support.local_cluster import EXECUTABLE, Cluster, wait_until
from support.planned_cluster import plan_cluster


@pytest.fixture
def cluster(tmp_path, hosts, ssh_option):
    """Has one server and one etcd member on each of three hosts, and a coordinator on the first two."""
    return plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]), "--deploy", *ssh_option)


def open_host(tmp_path, host):
    return Cluster(tmp_path / "hosts" / host / "etc/batchstore")


def test_a_file_from_before_a_move_is_not_installed(cluster, tmp_path, hosts, ssh_option):
    earlier_text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(earlier_text.replace("address_revision = 0", "address_revision = 1"))
    cluster.run_command("deploy", *ssh_option)
    cluster.cluster_file.write_text(earlier_text)
    assert "cluster.toml is outdated" in cluster.get_error("deploy", *ssh_option)
    assert "cluster.toml is outdated" in cluster.get_error("set-read-budget", 4000, *ssh_option)
    assert "address_revision = 1" in open_host(tmp_path, hosts[0]).cluster_file.read_text()


def test_replace_host_refuses_another_wire_version(cluster, tmp_path, hosts, ssh_option):
    text = cluster.cluster_file.read_text()
    open_host(tmp_path, hosts[2]).run_command("down")
    replace = ("replace-host", hosts[2], hosts[3], "--timeout", 5, *ssh_option)
    assert "wire version" in cluster.get_error(
        *replace, program=EXECUTABLE.with_name("batchstore_incompatible")
    )
    assert cluster.cluster_file.read_text() == text


def test_no_etcd_member_restarts_unless_all_can(cluster, tmp_path, hosts, ssh_option):
    text = cluster.cluster_file.read_text()
    open_host(tmp_path, hosts[0]).run_command("down")
    (tmp_path / "hosts" / f"{hosts[2]}.down").touch()

    def list_member_pids():
        return [node["pid"] for node in open_host(tmp_path, hosts[1]).list_nodes(role="etcd")]

    wait_until(lambda: len(cluster.list_nodes(role="etcd", state="up")) == 2, "etcd has a leader")
    expected_pids = list_member_pids()
    replace = ("replace-host", hosts[0], hosts[3], "--timeout", 5, *ssh_option)
    assert "nothing was changed" in cluster.get_error(*replace)
    assert cluster.cluster_file.read_text() == text

    cluster.run_command(*replace, "--plan-only")
    assert "restart all etcd members" in cluster.get_error(*replace)
    assert list_member_pids() == expected_pids


def test_a_standby_that_missed_a_change_is_reported_and_restarted(cluster, tmp_path, hosts, ssh_option):
    host = open_host(tmp_path, hosts[1])
    marker = tmp_path / "hosts" / f"{hosts[1]}.down"
    host.run_command("stop-node", "coordinator-1")
    marker.touch()
    cluster.wait_until_healthy()
    cluster.run_command("set-read-budget", 4000, *ssh_option)
    marker.unlink()
    host.run_command("start-node", "coordinator-1")
    cluster.wait_until_healthy()
    wait_until(
        lambda: "differs from its leader's" in cluster.run_command("status", check=False).stdout,
        "the status reports the standby",
    )
    assert cluster.get_status()["groups"][0]["host_losses"]["coordinators"] == 0
    assert host.get_status()["read_budget"] == 4000

    cluster.run_command("deploy", *ssh_option)
    assert cluster.get_status()["groups"][0]["host_losses"]["coordinators"] == 1


def test_a_corrected_expansion_restarts_the_nodes_that_have_the_abandoned_file(start_cluster):
    cluster = start_cluster(7, "--gateways", 1)
    cluster.run_command("expand", "--servers", 14, "--plan-only", "--ssh", "false")
    for command in ("stop-node", "start-node"):
        cluster.run_command(command, "server-0", "gateway-0")
    cluster.wait_for_state("server-0", "in_sync")
    cluster.run_command("expand", "--servers", 9, "--ssh", "false")
    cluster.wait_until_healthy()
    wait_until(lambda: cluster.get_node("gateway-0").get("unserved_groups") == [], "the gateway serves")


def test_status_fails_with_a_file_that_lacks_a_group(start_cluster, tmp_path):
    cluster = start_cluster(3)
    shutil.copytree(cluster.directory / "secrets", tmp_path / "secrets")
    shutil.copy(cluster.cluster_file, tmp_path)
    cluster.run_command("expand", "--servers", 6, "--ssh", "false")
    cluster.run_command("stop-node", "coordinator-2", "coordinator-3")
    assert "cluster.toml is outdated" in Cluster(tmp_path).get_error("status")


def test_no_command_restarts_a_node_while_etcd_is_down(start_cluster):
    cluster = start_cluster(3)
    cluster.run_command("stop-node", "etcd-0")
    expected_pids = [node["pid"] for node in cluster.list_nodes()]
    assert "etcd is down" in cluster.get_error("set-read-budget", 4000, "--timeout", 2, "--ssh", "false")
    assert "etcd is down" in cluster.get_error("restart", "--timeout", 2, "--ssh", "false")
    assert [node["pid"] for node in cluster.list_nodes()] == expected_pids
    cluster.run_command("stop-node", cluster.list_nodes(state="leader")[0]["name"])
    assert "has no leader: etcd is down" in cluster.get_error("status")


def test_remove_host_relies_on_no_unreachable_host(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} 1\n" for host in hosts[:5])
    cluster = plan_cluster(tmp_path, host_list, "--code=simplex3", "--deploy", *ssh_option)
    remove = ("remove-host", hosts[0], "--timeout", 60, *ssh_option)
    for host, cause in ((hosts[1], "must restart"), (hosts[2], "would move")):
        marker = tmp_path / "hosts" / f"{host}.down"
        marker.touch()
        assert f"{cause}; nothing was changed" in cluster.get_error(*remove)
        assert cluster.list_nodes(drained=True) == []
        marker.unlink()

    open_host(tmp_path, hosts[2]).run_command("down")
    marker.touch()
    cluster.run_command(*remove)
    assert cluster.get_node("coordinator-0")["state"] != "down"


def test_no_command_stops_a_leader_while_an_external_etcd_is_down(tmp_path, hosts, ssh_option):
    url = f"http://{hosts[5]}:2379"
    command = ["etcd", f"--data-dir={tmp_path}/etcd", f"--listen-peer-urls=http://{hosts[5]}:2380"]
    with subprocess.Popen(
        [*command, f"--listen-client-urls={url}", f"--advertise-client-urls={url}"]
    ) as etcd:
        try:
            host_list = "".join(f"{host} 1\n" for host in hosts[:3])
            options = ("--etcd-endpoints", url, "--allow-insecure-etcd", "--coordinators", 1)
            cluster = plan_cluster(tmp_path, host_list, *options, "--deploy", *ssh_option)
            open_host(tmp_path, hosts[2]).run_command("down")
        finally:
            etcd.kill()
    wait_until(lambda: cluster.get_status()["etcd"]["failed_endpoints"], "the status reports etcd")
    text = cluster.cluster_file.read_text()
    for command in (("replace-host", hosts[2], hosts[3]), ("deploy", "--full-stop")):
        assert "etcd is down" in cluster.get_error(*command, "--timeout", 5, *ssh_option)
    assert cluster.cluster_file.read_text() == text
    assert cluster.list_nodes(state="leader")


def test_remove_host_stops_no_leader_while_etcd_has_no_quorum(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} {int(index < 3)}\n" for index, host in enumerate(hosts[:6]))
    cluster = plan_cluster(tmp_path, host_list, "--coordinators", 1, "--deploy", *ssh_option)
    leader_host = cluster.get_node("coordinator-0")["address"].split(":")[0]
    assert leader_host not in hosts[:3]
    member_hosts = {node["address"].split(":")[0]: node["name"] for node in cluster.list_nodes(role="etcd")}
    for host in [host for host in member_hosts if host != leader_host][:2]:
        open_host(tmp_path, host).run_command("down")
        (tmp_path / "hosts" / f"{host}.down").touch()
    wait_until(lambda: not cluster.list_nodes(role="etcd", state="up"), "etcd has no quorum")
    text = cluster.cluster_file.read_text()
    error = cluster.get_error("remove-host", leader_host, "--timeout", 10, *ssh_option)
    assert "nothing was changed" in error
    assert "etcd is down" in error
    assert cluster.cluster_file.read_text() == text
    assert open_host(tmp_path, leader_host).get_node("coordinator-0")["pid"] is not None


def test_remove_host_starts_a_stopped_etcd_member_before_it_drains(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} 1\n" for host in hosts[:5])
    cluster = plan_cluster(tmp_path, host_list, "--code=simplex3", "--deploy", *ssh_option)
    dead_host, other_host = (cluster.get_node(f"etcd-{index}")["address"].split(":")[0] for index in (0, 1))
    open_host(tmp_path, dead_host).run_command("down")
    (tmp_path / "hosts" / f"{dead_host}.down").touch()
    open_host(tmp_path, other_host).run_command("stop-node", "etcd-1")
    wait_until(lambda: not cluster.list_nodes(role="etcd", state="up"), "etcd has no quorum")
    cluster.run_command("remove-host", dead_host, "--timeout", 60, *ssh_option)
    assert cluster.get_status()["serving"]


def test_a_change_without_ssh_finishes_after_the_coordinators_have_restarted(cluster, tmp_path, hosts):
    cluster.run_command("set-read-budget", 4000, "--plan-only")
    command = ("set-read-budget", 4000, "--timeout", 60, "--ssh", "sh -c 'exit 255'")
    assert "must restart; nothing was changed" in cluster.get_error(*command)
    for index, host in enumerate(hosts[:2]):
        remote = open_host(tmp_path, host)
        text = remote.cluster_file.read_text().replace("address_revision = 0", "address_revision = 1")
        remote.cluster_file.write_text(re.sub(r"(?m)^read_budget = \d+", "read_budget = 4000", text))
        remote.run_command("stop-node", f"coordinator-{index}")
        remote.run_command("start-node", f"coordinator-{index}")
    cluster.wait_until_healthy()
    cluster.run_command(*command)


def test_compact_etcd_skips_a_silent_member(cluster, tmp_path):
    remote = open_host(tmp_path, cluster.get_node("etcd-0")["address"].split(":")[0])
    remote.signal_node("etcd-0", signal.SIGSTOP)
    try:
        wait_until(lambda: len(cluster.list_nodes(role="etcd", state="up")) == 2, "etcd has a leader")
        command = [EXECUTABLE, "cluster", "compact-etcd", "--dir", cluster.directory]
        result = subprocess.run(command, capture_output=True, text=True, check=True, timeout=60)
    finally:
        remote.signal_node("etcd-0", signal.SIGCONT)
    assert result.stderr.count("cannot defragment") == 1


def test_remove_host_is_repeated_after_it_has_stopped_the_only_coordinator(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} 1\n" for host in hosts[:5])
    cluster = plan_cluster(
        tmp_path, host_list, "--code=simplex3", "--coordinators", 1, "--deploy", *ssh_option
    )
    cluster.run_command("replace", "server-0")
    open_host(tmp_path, hosts[0]).run_command("stop-node", "coordinator-0")
    cluster.run_command("remove-host", hosts[0], "--timeout", 60, *ssh_option)
    assert cluster.get_status()["serving"]
    assert {node["pid"] for node in open_host(tmp_path, hosts[0]).list_nodes()} == {None}
