"""Archives a stopped cluster that the installed release of batchstore has written.

Usage: python make_fixture.py OUTPUT.tar.xz

The archive has cluster.toml, the data directories of two simplex7 groups, a spare and etcd, a metadata
backup, and the expected rows of each table. It has no secrets. The servers hold folded symbols, unfolded
deltas in checkpoints and in logs, and the records of a dropped table. One server is drained, and the spare
has its position. The servers of group 1 ended with SIGKILL.
"""

import json
import os
import re
import signal
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import batchstore
import numpy as np
from batchstore._command import run_executable

SHAPE = (200, 8)


def run_command(directory: Path, command: str, *arguments: object) -> None:
    run_executable("cluster", command, "--dir", directory, *arguments).check_returncode()


def set_delta_retention(cluster_file: Path, milliseconds: int) -> None:
    text = re.sub(r"(delta_retention_ms = )\d+", rf"\g<1>{milliseconds}", cluster_file.read_text())
    cluster_file.write_text(text)


def update_rows(
    cluster_file: Path, expected: dict[str, np.ndarray], random: np.random.Generator, round_count: int
) -> None:
    with batchstore.connect(cluster_file) as client:
        for name in list(expected) * round_count:
            table = client.open_table(name)
            put_ids, add_ids = random.permutation(150)[:40].reshape(2, 20)
            values = random.integers(1, 100, (20, SHAPE[1])).astype(np.float32)
            table.put(put_ids, values)
            table.add(add_ids, values)
            expected[name][put_ids] = values
            expected[name][add_ids] += values


def write_cluster(directory: Path) -> None:
    cluster_file = directory / "cluster.toml"
    random = np.random.default_rng(1)
    settings = [
        "limits.checkpoint_log_bytes=65536",
        "timing.delta_retention_ms=100",
        "timing.eviction_timeout_ms=1500",
        "timing.lease_duration_ms=1500",
    ]
    run_command(
        directory, "up", "--servers", 15, "--code", "simplex7", *(f"--set={setting}" for setting in settings)
    )
    np.save(directory / "rows.npy", random.integers(1, 100, SHAPE).astype(np.float32))
    for name in ("dropped", "imported"):
        run_executable("import", "--cluster", cluster_file, name, directory / "rows.npy").check_returncode()
    with batchstore.connect(cluster_file) as client:
        client.create_table("created", *SHAPE)
        client.create_table("initialized", *SHAPE, unwritten_rows="random", initial_seed=7)
        client.drop_table("dropped")
        expected = {
            info.name: client.open_table(info.name).get(range(SHAPE[0])) for info in client.list_tables()
        }
    update_rows(cluster_file, expected, random, 2)
    run_command(directory, "replace", "server-0")
    time.sleep(3)  # The servers fold their deltas.
    run_command(directory, "down")

    set_delta_retention(cluster_file, 600_000)
    run_command(directory, "up")
    update_rows(cluster_file, expected, random, 14)
    run_command(directory, "stop-node", *re.findall(r"coordinator-[\d-]+", cluster_file.read_text()))
    run_command(directory, "backup-metadata", directory / "metadata.backup")
    for node in json.loads(run_executable("cluster", "status", "--dir", directory, "--json").stdout)["nodes"]:
        if node["role"] == "server" and node["group"] == 1:
            os.kill(node["pid"], signal.SIGKILL)
    set_delta_retention(cluster_file, 100)
    np.savez(directory / "expected.npz", **expected)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            write_cluster(directory)
        finally:
            run_command(directory, "down")
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in ("cluster.toml", "nodes", "metadata.backup", "expected.npz"):
                archive.add(directory / entry, entry)


if __name__ == "__main__":
    main()
