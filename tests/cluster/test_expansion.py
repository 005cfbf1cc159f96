"""`cluster expand` and `set-read-budget`."""

import os
import signal

import batchstore
import numpy as np
from support.local_cluster import wait_until
from support.planned_cluster import plan_cluster
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def list_server_pids(cluster):
    return [node["pid"] for node in cluster.list_nodes(role="server")]


def test_a_running_client_uses_an_added_group_and_spare(start_cluster):
    cluster = start_cluster(7)
    rows = import_random_table(cluster.cluster_file)
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0).open_table("items")
    server_pids = list_server_pids(cluster)
    with assert_no_failed_lookup(cluster.cluster_file):
        for server_count in (8, 15, 15):
            cluster.run_command("expand", "--servers", server_count)
        cluster.run_command("replace", "server-0")
    assert list_server_pids(cluster)[:7] == server_pids
    assert "would be removed" in cluster.get_error("expand", "--servers", 14)

    table.resize(1200)
    table.put(range(600, 1200), rows)
    np.testing.assert_array_equal(table.get(range(1200)), np.vstack([rows, rows]))
    assert [node["symbols_served"] > 0 for node in cluster.list_nodes(state="in_sync")] == [True] * 14
    cluster.run_command("down")
    cluster.run_command("up")
    assert_table_equals(cluster.cluster_file, np.vstack([rows, rows]))


def test_the_read_budget_changes_without_a_restart_of_any_server(start_cluster):
    cluster = start_cluster(7, "--audit-log")
    server_pids = list_server_pids(cluster)
    rows = import_random_table(cluster.cluster_file)
    with assert_no_failed_lookup(cluster.cluster_file):
        for read_budget in (2000, 10000):
            cluster.run_command("set-read-budget", read_budget)
            assert_table_equals(cluster.cluster_file, rows)
    assert list_server_pids(cluster) == server_pids
    cluster.run_command("down")
    audit_log = (cluster.directory / "nodes/server-0/data.audit").read_text()
    assert "round_ns=500000 " in audit_log
    assert "round_ns=100000 " in audit_log
    cluster.run_command("audit")
    assert "start the cluster first" in cluster.get_error("set-read-budget", 1)


def test_gateways_are_added_restarted_and_removed_under_load(start_cluster):
    cluster = start_cluster(7)
    rows = import_random_table(cluster.cluster_file)
    server_pids = list_server_pids(cluster)

    def wait_for_requests():
        wait_until(
            lambda: any(node["plan_requests"] for node in cluster.list_nodes(role="gateway")),
            "a gateway is used",
        )

    with assert_no_failed_lookup(cluster.cluster_file):
        cluster.run_command("expand", "--gateways", 2)
        assert list_server_pids(cluster) == server_pids
        wait_for_requests()
        gateway_pids = {node["pid"] for node in cluster.list_nodes(role="gateway")}
        for step in ("add", "switch", "retire"):
            cluster.run_command(f"secrets {step}")
        cluster.run_command("restart")
        assert (
            len(gateway_pids | {node["pid"] for node in cluster.list_nodes(role="gateway", state="up")}) == 4
        )
        wait_for_requests()
        cluster.run_command("expand", "--gateways", 0)
    assert cluster.list_nodes(role="gateway") == []
    assert_table_equals(cluster.cluster_file, rows)


def test_expand_refuses_a_bad_host_list_and_changes_nothing(tmp_path):
    cluster = plan_cluster(tmp_path, "a 3\nb 3\nc 1\n")
    text = cluster.cluster_file.read_text()
    for host_list, expected_message in [
        ("d 3\ne 3\nf 1\n", "on host a would be removed"),
        ("a 3\nb 3\nc 1\nd 7\n", "the loss of one host could lose data"),
        ("a 3 r\nb 3 r\nc 2 r\n", "is in rack '', not 'r'"),
    ]:
        (tmp_path / "hosts.txt").write_text(host_list)
        assert expected_message in cluster.get_error(
            "expand", "--hosts", tmp_path / "hosts.txt", "--plan-only"
        )
        assert cluster.cluster_file.read_text() == text


def test_an_old_server_catches_up_on_a_table_that_spans_the_added_group(start_cluster):
    cluster = start_cluster(7)
    cluster.run_command("expand", "--servers", 14)
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0).create_table("items", rows=256, dim=4)
    process_id = list_server_pids(cluster)[0]
    os.kill(process_id, signal.SIGSTOP)
    try:
        table.put(range(256), np.ones((256, 4)), timeout=20)
    finally:
        os.kill(process_id, signal.SIGCONT)
    wait_until(
        lambda: cluster.list_nodes(role="server")[0].get("symbols_repaired"), "server-0 repairs symbols"
    )
    wait_until(lambda: len(cluster.list_nodes(state="in_sync")) == 14, "all servers are in sync")
