"""`cluster up`, `down`, `start-node` and `stop-node`."""

import json
import os
import resource
import shutil
import signal
import socket
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import reduce
from itertools import combinations
from operator import xor
from pathlib import Path

import pytest
from support.local_cluster import EXECUTABLE, Cluster, get_error, run_batchstore, wait_until
from support.workload import assert_table_equals, import_random_table


def get_port(node):
    return int(node["address"].rsplit(":", 1)[1])


def occupy_port(node):
    return socket.create_server(("127.0.0.1", get_port(node)))


def list_processes(directory):
    """Returns the pids whose command line names `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            if os.fsencode(directory) + b"/" in path.read_bytes():
                pids.append(int(path.parent.name))
        except OSError:
            continue
    return pids


def test_up_returns_with_every_member_in_sync_and_no_eviction(shared_cluster):
    status = shared_cluster.get_status()
    states = sorted(node["state"] for node in status["nodes"])
    assert states == ["in_sync"] * 7 + ["leader", "spare", "standby", "up", "up"]
    assert (status["groups"][0]["evictions"], status["read_budget"]) == (0, 100_000)
    assert sorted(list_processes(shared_cluster.directory)) == sorted(node["pid"] for node in status["nodes"])


def test_nodes_are_detached_and_listen_on_low_loopback_ports(shared_cluster):
    for node in shared_cluster.list_nodes():
        assert os.getpgid(node["pid"]) == node["pid"]
        assert node["role"] == "server" or os.getsid(node["pid"]) == node["pid"]
        ignored_signals = Path(f"/proc/{node['pid']}/status").read_text().split("SigIgn:")[1].split()[0]
        assert int(ignored_signals, 16) >> (signal.SIGHUP - 1) & 1
        assert node["address"].startswith("127.0.0.1:")
        assert get_port(node) < 32768


def test_secrets_are_private(shared_cluster):
    secrets = shared_cluster.directory / "secrets"
    assert stat.S_IMODE(secrets.stat().st_mode) == 0o700
    modes = [stat.S_IMODE(path.stat().st_mode) for path in secrets.iterdir() if path.suffix != ".pem"]
    assert modes == [0o600] * 6


def test_up_on_a_running_cluster_prints_the_code_and_restarts_nothing(shared_cluster):
    pids = [node["pid"] for node in shared_cluster.list_nodes()]
    output = shared_cluster.create(8, "--code", "simplex7", "--read-budget", 100_000).stdout
    assert "simplex7: n = 7, k = 3, t = 4, f = 1, t' = 3, storage 2.33x" in output
    assert [node["pid"] for node in shared_cluster.list_nodes()] == pids


@pytest.mark.parametrize(
    "option",
    [
        ["--servers", "9"],
        ["--code", "replica3"],
        ["--read-budget", "0"],
        ["--coordinators", "3"],
        ["--set", "limits.token_burst=1"],
        ["--audit-log"],
        ["--metrics"],
    ],
)
def test_up_refuses_an_option_that_conflicts_with_the_stored_cluster(shared_cluster, option):
    error = shared_cluster.get_error("up", *option)
    assert option[0] in error
    assert "conflicts with its stored value" in error


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ([], "--servers is required"),
        (["--servers", "0"], "not in range"),
        (["--servers", "1000000"], "not in range"),
        (["--servers", "7", "--read-budget", "-1"], "not in range"),
        (["--servers", "6", "--code", "simplex7"], "simplex7"),
        (["--servers", "7", "--code", "nonsense"], "nonsense"),
        (["--servers", "7", "--set", "timing.lease=1"], "unknown key 'lease'"),
        (["--servers", "7", "--set", "timing.lease_duration_ms=60"], "at least twice"),
    ],
)
def test_up_refuses_bad_options_and_writes_nothing(tmp_path, options, expected_message):
    assert expected_message in Cluster(tmp_path).get_error("up", *options)
    assert list(tmp_path.iterdir()) == []


def test_up_keeps_a_directory_that_it_did_not_create(tmp_path):
    (tmp_path / "nodes/server-0").mkdir(parents=True)
    assert "exists without cluster.toml" in Cluster(tmp_path).get_error("up", "--servers", 3)
    assert (tmp_path / "nodes/server-0").exists()


def test_commands_name_a_missing_cluster_or_node(shared_cluster, tmp_path):
    for command in ("status", "down"):
        assert "cluster.toml: No such file" in Cluster(tmp_path).get_error(command)
    assert "no node named 'x'" in shared_cluster.get_error("start-node", "x")
    arguments = ("server", "--cluster", shared_cluster.cluster_file, "--name")
    assert "has the role coordinator" in get_error(*arguments, "coordinator-0")
    assert "server-0/data" in get_error(*arguments, "server-0")


def test_failed_start_leaves_no_process_and_can_be_repeated(tmp_path, start_cluster):
    error = Cluster(tmp_path).get_error("up", "--servers", 3, env={"PATH": str(tmp_path)})
    assert "etcd-server" in error
    assert list_processes(tmp_path) == []
    start_cluster(7, directory=tmp_path)


def test_interrupted_start_leaves_no_process(tmp_path):
    stalled_etcd = tmp_path / "etcd"
    stalled_etcd.write_text("#!/bin/sh\nkill -STOP $$\n")
    stalled_etcd.chmod(0o755)
    directory = tmp_path / "cluster"
    command = [EXECUTABLE, "cluster", "up", "--dir", directory, "--servers", "3"]
    with subprocess.Popen(command, env={"PATH": str(tmp_path)}, stderr=subprocess.PIPE, text=True) as process:
        wait_until(lambda: len(list_processes(directory)) >= 4, "the nodes are running")
        process.send_signal(signal.SIGINT)
        assert "interrupted" in process.communicate()[1]
    assert list_processes(directory) == []
    assert not (directory / "cluster.toml").exists()


def test_restart_keeps_data_in_a_moved_directory_with_special_characters(tmp_path, start_cluster):
    cluster = start_cluster(directory=tmp_path / 'it\'s a "test" $(x) \\ é')
    rows = import_random_table(cluster.cluster_file)
    cluster.signal_node("server-1", signal.SIGSTOP)
    cluster.run_command("down")
    assert list_processes(cluster.directory) == []
    assert {node["state"] for node in cluster.list_nodes(pid=None)} == {"down"}

    cluster.directory = cluster.directory.rename(tmp_path / "-moved")
    run_batchstore("cluster", "up", "--dir=-moved", cwd=tmp_path)
    assert_table_equals(cluster.cluster_file, rows)


def test_restart_keeps_data_after_all_nodes_are_killed(cluster):
    rows = import_random_table(cluster.cluster_file)
    for node in cluster.list_nodes():
        os.kill(node["pid"], signal.SIGKILL)
    cluster.run_command("up")
    assert len(cluster.list_nodes(state="in_sync")) == 7
    assert_table_equals(cluster.cluster_file, rows)


def test_restart_moves_ports_that_were_taken(cluster):
    rows = import_random_table(cluster.cluster_file)
    server, etcd, unaffected = (cluster.get_node(name) for name in ("server-0", "etcd-0", "server-1"))
    cluster.run_command("down")
    with occupy_port(server), occupy_port(etcd):
        assert "moved 2 of the cluster's ports" in cluster.run_command("up").stderr
        assert_table_equals(cluster.cluster_file, rows)
    assert cluster.get_node("server-1")["address"] == unaffected["address"]


def test_start_node_reports_a_taken_port(cluster):
    cluster.run_command("stop-node", "server-7")
    with occupy_port(cluster.get_node("server-7")):
        assert "Address already in use" in cluster.get_error("start-node", "server-7")


def test_restart_warns_about_a_server_that_cannot_start(cluster):
    rows = import_random_table(cluster.cluster_file)
    data_directory = Path(cluster.get_node("server-2")["data_dir"])
    cluster.run_command("down")
    shutil.rmtree(data_directory)
    data_directory.touch()
    assert "warning: cannot start server-2" in cluster.run_command("up").stderr
    assert_table_equals(cluster.cluster_file, rows)


def test_restart_refuses_to_run_without_the_metadata(cluster):
    rows = import_random_table(cluster.cluster_file)
    etcd_directory = Path(cluster.get_node("etcd-0")["data_dir"])
    cluster.run_command("down")
    backup = etcd_directory.rename(cluster.directory / "backup")
    assert "holds the catalog" in cluster.get_error("up")
    assert list_processes(cluster.directory) == []
    backup.rename(etcd_directory)
    cluster.run_command("up")
    assert_table_equals(cluster.cluster_file, rows)


@pytest.mark.parametrize("disk", ["deleted", "old"])
def test_start_node_rebuilds_a_deleted_or_old_data_directory(cluster, disk):
    data_directory = Path(cluster.get_node("server-3")["data_dir"])
    old_copy = shutil.copytree(data_directory, cluster.directory / "old")
    rows = import_random_table(cluster.cluster_file)
    cluster.signal_node("server-3")
    cluster.wait_for_state("server-3", "down")
    shutil.rmtree(data_directory)
    if disk == "old":
        old_copy.rename(data_directory)
    cluster.run_command("start-node", "server-3", "--wait")

    # Three positions whose columns XOR to zero have rank 2, so with only those, decoding needs position 3.
    code = json.loads(run_batchstore("code", "info", "simplex7", "--json").stdout)
    columns = [int(column, 16) for column in code["generator_columns"]]
    others = {0, 1, 2, 4, 5, 6}
    line = next(trio for trio in combinations(others, 3) if reduce(xor, (columns[p] for p in trio)) == 0)
    cluster.run_command("stop-node", *(f"server-{position}" for position in others.difference(line)))
    assert_table_equals(cluster.cluster_file, rows)


@pytest.mark.parametrize("name", ["server-0", "coordinator-0", "etcd-0"])
def test_start_node_right_after_a_kill_starts_a_new_process(shared_cluster, name):
    old_pid = shared_cluster.get_node(name)["pid"]
    os.kill(old_pid, signal.SIGKILL)
    shared_cluster.run_command("start-node", name, "--wait")
    assert shared_cluster.get_node(name)["pid"] not in (old_pid, None)


def test_down_in_a_copied_directory_signals_nothing(shared_cluster, tmp_path):
    shutil.copy(shared_cluster.cluster_file, tmp_path)
    shutil.copytree(shared_cluster.directory / "run", tmp_path / "run")
    Cluster(tmp_path).run_command("down")
    assert len(list_processes(shared_cluster.directory)) == 12


def test_concurrent_starts_get_distinct_ports(start_cluster, tmp_path):
    directories = [tmp_path / name for name in ("a", "b", "c", "c")]
    with ThreadPoolExecutor(len(directories)) as pool:
        clusters = list(pool.map(lambda directory: start_cluster(3, directory=directory), directories))
    assert len({node["address"] for cluster in clusters for node in cluster.list_nodes()}) == 3 * 7
    assert len(list_processes(tmp_path)) == 3 * 7


def test_server_exits_with_the_cause_when_its_disk_is_full(cluster):
    cluster.run_command("stop-node", "server-0")
    command = [EXECUTABLE, "server", "--cluster", cluster.cluster_file, "--name", "server-0"]
    # With restore_signals=False the server inherits Python's ignored SIGXFSZ, so its writes fail instead.
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True, restore_signals=False) as process:
        try:
            cluster.wait_for_state("server-0", "in_sync")
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
            rows = import_random_table(cluster.cluster_file)
            assert "File too large" in process.communicate(timeout=120)[1].splitlines()[-1]
        finally:
            process.kill()
    assert process.returncode == 1
    assert_table_equals(cluster.cluster_file, rows)


def test_server_exits_with_status_0_on_sigterm(cluster):
    cluster.run_command("stop-node", "server-0")
    command = [EXECUTABLE, "server", "--cluster", cluster.cluster_file, "--name", "server-0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            cluster.wait_for_state("server-0", "in_sync")
        finally:
            process.terminate()
        assert "listens on" in process.communicate()[1]
    assert process.returncode == 0
