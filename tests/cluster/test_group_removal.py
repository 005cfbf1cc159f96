"""`cluster remove-group`, `remove-spares`, and the groups that `cluster expand` forms from spares."""

import os
import pty
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, run_batchstore, wait_until
from support.planned_cluster import plan_cluster
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table

TWO_GROUPS = (6, "--code", "simplex3", "--read-budget", 0)


def list_groups(cluster):
    return [group["group"] for group in cluster.get_status()["groups"]]


def list_names(cluster, **fields):
    return [node["name"] for node in cluster.list_nodes(**fields)]


def is_running(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except FileNotFoundError:
        return False


def assert_catalog_changes(client, name, **options):
    table = client.create_table(name, 100, 2, **options)
    table.put(range(100), np.ones((100, 2)))
    np.testing.assert_array_equal(table.create_snapshot(f"{name}.saved").get(range(100)), np.ones((100, 2)))
    client.drop_table(f"{name}.saved")
    return table


@pytest.mark.parametrize("gateway_count", [0, 1])
def test_the_first_group_is_removed_under_load_and_idle_clients_continue(start_cluster, gateway_count):
    cluster = start_cluster(3, "--code", "simplex3", "--gateways", gateway_count)
    rows = import_random_table(cluster.cluster_file)
    first_file = shutil.copy(cluster.cluster_file, cluster.directory / "first.toml")
    reader, writer, administrator = (batchstore.connect(first_file, cache_bytes=0) for _ in range(3))
    read_table, written_table = reader.open_table("items"), writer.open_table("items")
    read_table.get(range(600))
    written_table.put(range(600), rows)
    administrator.list_tables()
    old_pids = [node["pid"] for node in cluster.list_nodes(role="server")]
    with assert_no_failed_lookup(cluster.cluster_file):
        assert "2 tables of pool 'default' do not use" in cluster.run_command("expand", "--servers", 6).stderr
        assert "the spares server-6 to server-8" in cluster.run_command("remove-group", 0).stdout

    assert not any(map(is_running, old_pids))
    status = cluster.get_status()
    assert (status["serving"], status["removed_groups"], list_groups(cluster)) == (True, [0], [1])
    assert list_names(cluster, state="spare") == ["server-6", "server-7", "server-8"]
    assert list_names(cluster, group=0) == list_names(cluster, state="down") == []
    np.testing.assert_array_equal(read_table.get(range(600)), rows)
    written_table.add(range(600), np.ones_like(rows))
    assert_catalog_changes(administrator, "created")
    assert_catalog_changes(batchstore.connect(first_file), "reconnected")
    assert "last open group" in cluster.get_error("remove-group", 1)
    cluster.run_command("remove-group", 0)

    cluster.run_command("replace", "server-3")
    assert "holds a position" in cluster.get_error("remove-spares", "server-4")
    for _ in range(2):
        cluster.run_command("remove-spares", "server-3")
    assert len(cluster.list_nodes(role="server")) == 5
    cluster.run_command("restart")
    cluster.run_command("down")
    cluster.run_command("up")
    assert_table_equals(cluster.cluster_file, rows + 1)


def test_a_pool_loses_its_last_group_and_gets_a_new_one(start_cluster):
    cluster = start_cluster(3, "--code", "simplex3", "--pool", "training=3:replica3")
    client = batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=30)
    table = assert_catalog_changes(client, "users", pool="training")
    old_pids = [node["pid"] for node in cluster.list_nodes(group=1)]
    assert "move to pool 'default'" in cluster.run_command("remove-group", 1, "--remove-servers").stderr
    assert not any(map(is_running, old_pids))
    assert list_names(cluster, pool="training") == list_names(cluster, state="spare") == []
    np.testing.assert_array_equal(table.get(range(100)), np.ones((100, 2)))
    with pytest.raises(batchstore.InvalidArgumentError, match="takes no new rows"):
        client.create_table("refused", 1, 1, pool="training")
    assert "needs at least 3 servers" in cluster.get_error("expand", "--pool", "training", "--servers", 2)

    cluster.run_command("expand", "--pool", "training", "--servers", 3)
    client.drop_table("users")
    cluster.run_command("remove-group", 0)
    assert assert_catalog_changes(client, "items").pool == "training"
    assert list_groups(cluster) == [2]
    assert len(cluster.list_nodes(state="spare", pool="training")) == 3

    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes/etcd-0/data")
    cluster.run_command("rebuild-metadata")
    cluster.run_command("up")
    cluster.run_command("backup-metadata", cluster.directory / "metadata")
    assert_table_equals(cluster.cluster_file, np.ones((100, 2), np.float32))


def test_an_interrupted_removal_is_shown_and_can_be_cancelled_or_completed(start_cluster):
    cluster = start_cluster(*TWO_GROUPS, "--metrics")
    rows = import_random_table(cluster.cluster_file)
    client = batchstore.connect(cluster.cluster_file, timeout=30)
    client.open_table("items").create_snapshot("saved")
    assert 'stores "saved"' in cluster.get_error("remove-group", 1)
    assert "its groups are: 0, 1" in cluster.get_error("remove-group", 2)
    assert "has no pool 'other'" in cluster.get_error("remove-group", 1, "--pool", "other")
    assert not cluster.get_status()["groups"][1]["closed"]
    client.drop_table("saved")

    def interrupt_removal(has_progressed):
        command = [EXECUTABLE, "cluster", "remove-group", "--dir", cluster.directory, "1"]
        with subprocess.Popen(command) as process:
            wait_until(has_progressed, "the removal has reached the step")
            process.send_signal(signal.SIGKILL)

    interrupt_removal(lambda: cluster.get_status()["groups"][1]["closed"])
    assert "group 1 is closed, and still stores" in cluster.run_command("status").stdout
    (leader,) = cluster.list_nodes(state="leader", group=1)
    metrics = urllib.request.urlopen(f"http://{leader['metrics_address']}/metrics").read().decode()
    values = {line.split("{")[0]: line.split()[-1] for line in metrics.splitlines() if "{" in line}
    assert float(values["batchstore_group_closed"]) == 1
    assert float(values["batchstore_group_remaining_tables"]) >= 1
    assert "last open group" in cluster.get_error("remove-group", 0)
    cluster.run_command("remove-group", 1, "--cancel")
    wait_until(lambda: not cluster.get_status()["groups"][1]["closed"], "the group is open")

    old_pids = [node["pid"] for node in cluster.list_nodes(group=1)]
    interrupt_removal(lambda: "removed_groups" in cluster.cluster_file.read_text())
    cluster.run_command("remove-group", 1)
    assert not any(map(is_running, old_pids))
    assert len(cluster.list_nodes(state="spare")) == 3
    assert_catalog_changes(client, "created")
    assert_table_equals(cluster.cluster_file, rows)


def count_symbols(cluster, group):
    return sum(node["symbol_count"] for node in cluster.list_nodes(role="server", group=group))


def test_spares_complete_a_group_and_the_tables_are_rebalanced(start_cluster):
    cluster = start_cluster(5, "--code", "simplex3")
    rows = import_random_table(cluster.cluster_file)
    cluster.run_command("expand", "--servers", 6, "--keep-spares", 1)
    assert list_groups(cluster) == [0]
    with assert_no_failed_lookup(cluster.cluster_file):
        assert "with --rebalance" in cluster.run_command("expand", "--servers", 7).stderr
        assert (list_groups(cluster), count_symbols(cluster, 1)) == ([0, 1], 0)
        assert (len(cluster.list_nodes(role="server")), len(cluster.list_nodes(state="spare"))) == (7, 1)
        cluster.run_command("expand", "--servers", 7, "--rebalance")
    assert count_symbols(cluster, 1) > 0
    assert "do not use" not in cluster.run_command("expand", "--servers", 7).stderr
    assert_table_equals(cluster.cluster_file, rows)


def test_an_expansion_on_a_terminal_asks_whether_to_rebalance(start_cluster):
    cluster = start_cluster(3, "--code", "simplex3")
    import_random_table(cluster.cluster_file)
    for answer in (b"\n", b"y\n"):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        command = [EXECUTABLE, "cluster", "expand", "--dir", cluster.directory, "--servers", "6"]
        subprocess.run(command, stdin=terminal, stderr=terminal, check=True, timeout=300)
        assert b"Rebalance them now?" in os.read(controller, 1 << 16)
        os.close(controller)
        os.close(terminal)
        assert (count_symbols(cluster, 1) > 0) == (answer == b"y\n")


def test_a_deployed_cluster_moves_to_other_hosts(tmp_path, hosts, ssh_option):
    def write_host_list(selected_hosts):
        (tmp_path / "hosts.txt").write_text("".join(f"{host} 1\n" for host in selected_hosts))
        return tmp_path / "hosts.txt"

    cluster = plan_cluster(tmp_path, write_host_list(hosts[:3]).read_text(), "--deploy", *ssh_option)
    rows = import_random_table(cluster.cluster_file)
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=30).open_table("items")
    for host_count in (4, 6):
        cluster.run_command(
            "expand", "--hosts", write_host_list(hosts[:host_count]), "--allow-data-loss", *ssh_option
        )
    assert {node["address"].split(":")[0] for node in cluster.list_nodes(role="server", group=1)} == set(
        hosts[3:]
    )
    result = cluster.run_command("remove-group", 0, *ssh_option)
    assert "warning" not in result.stderr
    assert {node["address"].split(":")[0] for node in cluster.list_nodes(state="spare")} == set(hosts[:3])
    np.testing.assert_array_equal(table.get(range(600)), rows)
    cluster.run_command("remove-host", hosts[2], *ssh_option)
    cluster.run_command("deploy", *ssh_option)
    assert cluster.list_nodes(state="down") == []
    run_batchstore("table", "rename", "--cluster", cluster.cluster_file, "items", "moved")
    assert_table_equals(cluster.cluster_file, rows, "moved")
