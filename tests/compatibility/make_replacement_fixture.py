"""Archives a planned cluster with an unfinished `replace-host`, written by the installed release.

Usage: python make_replacement_fixture.py OUTPUT.tar.xz

Each of three hosts has a replica3 server and an etcd member. The nodes of HOSTS[2] have moved to HOSTS[3] and
rebuilt their data, and cluster.toml still has the marks of that move. The servers ended with SIGKILL, so the
extension of the table "grown" is only in their logs. The archive has no secrets.
"""

import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import batchstore
import numpy as np
from batchstore._command import run_executable
from make_fixture import (
    EXTENSION_ENTRY,
    SHAPE,
    create_grown_table,
    has_store_entry,
    run_command,
    update_rows,
)

HOSTS = [f"127.255.60.{number}" for number in range(1, 5)]


def list_nodes(directory: Path) -> list[dict[str, Any]]:
    return json.loads(run_executable("cluster", "status", "--dir", directory, "--json").stdout)["nodes"]


def start_all_nodes(directory: Path) -> None:
    run_command(directory, "start-node", *(node["name"] for node in list_nodes(directory)))
    while any(node["state"] != "in_sync" for node in list_nodes(directory) if node["role"] == "server"):
        time.sleep(0.1)


def write_cluster(directory: Path) -> None:
    cluster_file = directory / "cluster.toml"
    random = np.random.default_rng(1)
    start_all_nodes(directory)
    with batchstore.connect(cluster_file) as client:
        expected = {"created": client.create_table("created", *SHAPE).get(range(SHAPE[0]))}
    update_rows(cluster_file, expected, random, 2)

    moved_names = [node["name"] for node in list_nodes(directory) if node["address"].startswith(HOSTS[2])]
    run_command(directory, "stop-node", *moved_names)
    for name in moved_names:
        shutil.rmtree(directory / "nodes" / name, ignore_errors=True)
    run_command(directory, "replace-host", *HOSTS[2:], "--plan-only", "--ssh", "false")
    run_command(directory, "down")
    start_all_nodes(directory)

    expected["grown"] = create_grown_table(cluster_file, random)
    update_rows(cluster_file, expected, random, 2)
    time.sleep(3)  # The servers fold their deltas.
    for node in list_nodes(directory):
        if node["role"] == "server":
            os.kill(node["pid"], signal.SIGKILL)
    np.savez(directory / "expected.npz", **expected)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory, host_file = Path(name, "cluster"), Path(name, "hosts.txt")
        host_file.write_text("".join(f"{host} 1\n" for host in HOSTS[:3]))
        settings = ("delta_retention_ms=100", "lag_timeout_ms=750", "lease_duration_ms=1500")
        options = [f"--set=timing.{setting}" for setting in settings]
        run_command(
            directory, "plan", host_file, "--code=replica3", "--data-root", directory / "nodes", *options
        )
        try:
            write_cluster(directory)
        finally:
            run_command(directory, "down")
        assert has_store_entry(directory, "server-*/data/log-*", EXTENSION_ENTRY)
        assert not has_store_entry(directory, "server-*/data/checkpoint", EXTENSION_ENTRY)
        assert "unconfirmed_hosts" in (directory / "cluster.toml").read_text()
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in ("cluster.toml", "removed-hosts", "nodes", "expected.npz"):
                archive.add(directory / entry, entry)


if __name__ == "__main__":
    main()
