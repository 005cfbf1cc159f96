"""Nodes that have moved to other addresses, while their earlier processes run on or return."""

import os
import shutil
import signal

import batchstore
import numpy as np
import pytest
from support.local_cluster import wait_until
from support.planned_cluster import plan_cluster

IDS = range(1000)
ROWS = np.array(IDS, dtype=np.float32)[:, None]
COORDINATORS = ("coordinator-0", "coordinator-1")


def move_node(cluster, name, host):
    """Changes cluster.toml and restarts the coordinators, as `replace-host` does."""
    address = cluster.get_node(name)["address"]
    cluster.run_command("stop-node", name, *COORDINATORS)
    text = cluster.cluster_file.read_text().replace("address_revision = 0", "address_revision = 1")
    cluster.cluster_file.write_text(text.replace(f'"{address}"', f'"{host}:7400"'))
    cluster.run_command("start-node", name, *COORDINATORS)
    cluster.wait_until_healthy()


def create_filled_table(cluster):
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=60).create_table(
        "items", len(IDS), 1
    )
    table.put(IDS, ROWS)
    return table


def test_a_silent_host_with_a_quorum_is_replaced_only_if_confirmed_stopped(tmp_path, hosts):
    cluster = plan_cluster(
        tmp_path, f"{hosts[0]} 2\n{hosts[1]} 1\n" + "".join(f"{host} 0\n" for host in hosts[2:5])
    )
    replace = ("replace-host", hosts[0], hosts[5], "--ssh", "false", "--timeout", 60)
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        text = cluster.cluster_file.read_text()
        names = [node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{hosts[0]}:")]
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
        assert "enough to serve stale rows" in cluster.get_error(*replace)
        assert cluster.cluster_file.read_text() == text

        cluster.run_command("stop-node", *names)
        cluster.run_command(*replace, "--confirm-stopped")
        cluster.wait_until_healthy()
    finally:
        cluster.destroy()


def test_moved_servers_start_only_after_the_earlier_quorums_are_fenced(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    replace = ("replace-host", hosts[2], hosts[3], "--ssh", "false", "--timeout", 60)
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        names = [node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{hosts[2]}:")]
        cluster.run_command("stop-node", *names)
        cluster.run_command(*replace, "--plan-only")
        cluster.signal_node("server-1", signal.SIGSTOP)
        assert "enough to serve stale rows" in cluster.get_error(*replace)
        assert cluster.get_node("server-2")["pid"] is None

        cluster.signal_node("server-1", signal.SIGCONT)
        cluster.run_command(*replace)
        cluster.wait_until_healthy()
    finally:
        cluster.destroy()


@pytest.mark.parametrize("is_confirmed_stopped", [False, True])
def test_a_moved_server_that_starts_early_deposes_no_leader(tmp_path, hosts, is_confirmed_stopped):
    cluster = plan_cluster(
        tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]) + "".join(f"{host} 0\n" for host in hosts[3:5])
    )
    host = hosts[2]
    replace = ("replace-host", host, hosts[5], "--ssh", "false", "--timeout", 60)
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        table = create_filled_table(cluster)
        names = [node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{host}:")]
        cluster.run_command("stop-node", *names)
        cluster.run_command(*replace, "--plan-only")
        cluster.run_command("stop-node", *COORDINATORS)
        cluster.signal_node("server-1", signal.SIGSTOP)
        cluster.run_command("start-node", *names, *COORDINATORS)
        wait_until(lambda: cluster.list_nodes(state="leader"), "a coordinator has stored its view")
        with batchstore.connect(cluster.cluster_file, timeout=5) as client, pytest.raises(batchstore.Error):
            client.open_table("items").get(IDS)

        if is_confirmed_stopped:
            cluster.run_command(*replace, "--confirm-stopped")
        else:
            cluster.signal_node("server-1", signal.SIGCONT)
            cluster.run_command(*replace)
        assert "replacement_revision" not in cluster.cluster_file.read_text()
        assert "unconfirmed_hosts" not in cluster.cluster_file.read_text()
        np.testing.assert_array_equal(table.get(IDS), ROWS)
    finally:
        cluster.destroy()


@pytest.mark.parametrize("second_options", [(), ("--confirm-stopped",)])
def test_a_confirmation_covers_only_the_named_host(tmp_path, hosts, second_options):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    first_host, second_host, third_host = hosts[2:5]
    plan_options = ("--plan-only", "--ssh", "false")
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        names = [
            node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{first_host}:")
        ]
        cluster.run_command("stop-node", *names)
        cluster.run_command("replace-host", first_host, second_host, *plan_options)
        cluster.run_command("replace-host", second_host, third_host, *second_options, *plan_options)
        cluster.run_command("replace-host", second_host, third_host, "--confirm-stopped", *plan_options)
        assert "replacement_revision" in cluster.cluster_file.read_text()

        cluster.run_command("replace-host", first_host, third_host, "--confirm-stopped", *plan_options)
        assert "replacement_revision" not in cluster.cluster_file.read_text()
        assert "unconfirmed_hosts" not in cluster.cluster_file.read_text()
    finally:
        cluster.destroy()


@pytest.mark.parametrize(
    "is_serving",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it refuses for any group"),
        ),
    ],
)
def test_the_first_of_two_confirmations_restarts_nodes_only_in_a_group_that_does_not_serve(
    tmp_path, hosts, is_serving
):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    first_host, second_host, third_host = hosts[2:5]
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        table = create_filled_table(cluster)
        names = [
            node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{first_host}:")
        ]
        pids = [cluster.get_node(name)["pid"] for name in names]
        secrets = shutil.copytree(cluster.directory / "secrets", tmp_path / "earlier-secrets")
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        cluster.run_command("replace-host", first_host, second_host, "--plan-only", "--ssh", "false")
        cluster.run_command("replace-host", second_host, third_host, "--plan-only", "--ssh", "false")
        confirm = ("replace-host", second_host, third_host, "--confirm-stopped", "--ssh", "false")
        if is_serving:
            # The running nodes share this directory, and must not see etcd's renewed certificate.
            shutil.copytree(secrets, cluster.directory / "secrets", dirs_exist_ok=True)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            cluster.run_command("stop-node", "server-1")
            table.put(IDS, ROWS)
            text = cluster.cluster_file.read_text()
            assert "no node was restarted" in cluster.get_error(*confirm, "--timeout", 60)
            assert cluster.cluster_file.read_text() != text
        else:
            cluster.run_command("stop-node", *names, "server-1", *COORDINATORS)
            cluster.run_command(*confirm, "--timeout", 60)
        np.testing.assert_array_equal(table.get(IDS), ROWS)
    finally:
        cluster.destroy()


def test_two_hosts_are_confirmed_while_another_server_is_down(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    first_host, second_host, third_host = hosts[2:5]
    plan_options = ("--plan-only", "--ssh", "false")
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        names = [
            node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{first_host}:")
        ]
        cluster.run_command("stop-node", *names)
        cluster.run_command("replace-host", first_host, second_host, *plan_options)
        cluster.run_command("replace-host", second_host, third_host, *plan_options)
        cluster.run_command("stop-node", "server-1")

        cluster.run_command("replace-host", first_host, third_host, "--confirm-stopped", *plan_options)
        assert "replacement_revision" in cluster.cluster_file.read_text()
        assert "do not reply" in cluster.get_error("replace-host", second_host, third_host, *plan_options)
        cluster.run_command("replace-host", second_host, third_host, "--confirm-stopped", *plan_options)
        assert "replacement_revision" not in cluster.cluster_file.read_text()
    finally:
        cluster.destroy()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host that is in use cannot be confirmed")
def test_a_host_is_confirmed_after_its_nodes_have_moved_back(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    first_host, second_host = hosts[2:4]
    plan_options = ("--plan-only", "--ssh", "false")
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        names = [
            node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{first_host}:")
        ]
        cluster.run_command("stop-node", *names)
        cluster.run_command("replace-host", first_host, second_host, *plan_options)
        cluster.run_command("replace-host", second_host, first_host, "--confirm-stopped", *plan_options)
        cluster.run_command("replace-host", first_host, first_host, "--confirm-stopped", *plan_options)
        assert "replacement_revision" not in cluster.cluster_file.read_text()
    finally:
        cluster.destroy()


def test_an_idle_client_finds_the_coordinators_after_all_have_moved(start_cluster, hosts):
    cluster = start_cluster(3)
    table = create_filled_table(cluster)
    for name, host in zip(COORDINATORS, hosts, strict=False):
        move_node(cluster, name, host)
    np.testing.assert_array_equal(table.get(IDS), ROWS)


def test_remove_host_refuses_spares_that_share_a_host_with_a_member(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, f"{hosts[0]} 1\n{hosts[1]} 1\n{hosts[2]} 2\n", "--code=simplex3")
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        cluster.wait_until_healthy()
        remove = ("remove-host", hosts[0], "--plan-only", "--ssh", "false")
        assert "its loss could lose data" in cluster.get_error(*remove)
        assert "drains no server" in cluster.get_error(*remove, "--allow-data-loss")
        assert cluster.list_nodes(drained=True) == []
        cluster.run_command("replace", "server-0")
        cluster.run_command(*remove, "--allow-data-loss")
    finally:
        cluster.destroy()
