"""The lifetime of a LocalCluster whose owner does not exit normally."""

import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import batchstore
import pytest
from batchstore._command import run_executable
from support.local_cluster import Cluster, get_error, wait_until

# The forked child outlives its parent, like a DataLoader worker.
OWNER = """
import batchstore, os, sys
batchstore.LocalCluster(3, directory=sys.argv[1] if sys.argv[1:] else None)
if os.fork():
    print("ready", flush=True)
sys.stdin.read()
"""


def start_owner(directory, *arguments):
    return subprocess.Popen(
        [sys.executable, "-c", OWNER, *arguments],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        env={**os.environ, "TMPDIR": str(directory)},
        start_new_session=True,
    )


def list_processes(directory: Path) -> list[str]:
    lines = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True, check=True).stdout
    return [line for line in lines.splitlines() if str(directory) in line]


@pytest.mark.parametrize(
    ("kill", "is_started"), [(os.kill, True), (os.killpg, True), (os.kill, False), (os.killpg, False)]
)
def test_temporary_cluster_ends_with_its_killed_owner(tmp_path, kill, is_started):
    with start_owner(tmp_path) as owner:
        if is_started:
            assert owner.stdout.readline() == b"ready\n"
        wait_until(lambda: list(tmp_path.glob("*/cluster.toml")), "the cluster is configured")
        kill(owner.pid, signal.SIGKILL)
        wait_until(lambda: not list_processes(tmp_path), "every process of the cluster has exited")
        assert not list(tmp_path.iterdir())


def test_cluster_with_a_directory_survives_its_killed_owner(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    try:
        with start_owner(tmp_path, cluster.directory) as owner:
            assert owner.stdout.readline() == b"ready\n"
            owner.kill()
        assert batchstore.connect(cluster.cluster_file).list_tables() == []
    finally:
        cluster.destroy()


def test_stop_leaves_no_process():
    with batchstore.LocalCluster(3) as cluster:
        assert list_processes(cluster.directory)
    assert not list_processes(cluster.directory)


def test_owner_pid_refuses_a_directory_with_files(tmp_path):
    (tmp_path / "notes.txt").touch()
    assert "must be empty" in get_error(
        "cluster", "up", "--dir", tmp_path, "--servers=3", "--owner-pid", os.getpid()
    )


def test_expansion_and_a_new_read_budget_keep_a_client_working():
    with batchstore.LocalCluster(7, code="simplex7") as cluster, cluster.connect() as client:
        table = client.create_table("items", rows=10, dim=1)
        table.put([1], [[2]])
        cluster.expand(14)
        cluster.set_read_budget(700)
        status = json.loads(run_executable("cluster", "status", "--dir", cluster.directory, "--json").stdout)
        assert (len(status["groups"]), status["read_budget"]) == (2, 700)
        table.add([1], [[3]])
        assert table.get([1]).tolist() == [[5]]
        with pytest.raises(batchstore.LocalClusterError, match="BUDGET"):
            cluster.set_read_budget(10**9)
