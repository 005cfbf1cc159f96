"""Archives a stopped cluster that the installed release of batchstore has written.

Usage: python make_fixture.py OUTPUT.tar.xz

The archive has cluster.toml, the data directories of two simplex7 groups, a spare and etcd, a metadata
backup, and the expected rows of each table. It has no secrets. The servers hold folded symbols, unfolded
deltas in checkpoints and in logs, and the records of a dropped table. One server is drained, and the spare
has its position. The servers of group 1 ended with SIGKILL.

From release 0.4.0 on, it also has snapshots, optimizer states, a backup of a table, and an import,
a snapshot, a restore and an export that have not finished.

From commit 0c3975b on, it also has a grown table with an extension, deferred writes on server-3, a changed
read budget, and an export of which one part has ended.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any

import batchstore
import numpy as np
from batchstore._command import EXECUTABLE, run_executable

SHAPE = (200, 8)
GROWN_ROW_COUNT = 3000
# Entry type 12, with an id of at least 2^31 and symbols of under 256 bytes.
EXTENSION_ENTRY = rb"\x0c.\0\0\x80.\0\0\0"
# Entry type 13, with an instance and packed segment 0.
DEFERRED_WRITE_ENTRY = rb"\x0d.{8}\0{7}\x80"


def run_command(directory: Path, command: str, *arguments: object) -> None:
    run_executable("cluster", command, "--dir", directory, *arguments).check_returncode()


def set_timing(cluster_file: Path, key: str, milliseconds: int) -> None:
    cluster_file.write_text(re.sub(rf"({key} = )\d+", rf"\g<1>{milliseconds}", cluster_file.read_text()))


def list_servers(directory: Path, group: int) -> list[dict[str, Any]]:
    nodes = json.loads(run_executable("cluster", "status", "--dir", directory, "--json").stdout)["nodes"]
    return [node for node in nodes if node["role"] == "server" and node["group"] == group]


def has_store_entry(directory: Path, file_pattern: str, entry_pattern: bytes) -> bool:
    paths = (directory / "nodes").glob(file_pattern)
    return any(re.search(entry_pattern, path.read_bytes(), re.DOTALL) for path in paths)


def defer_writes(directory: Path, server_name: str) -> None:
    """Applies to every later start of that server."""
    library = directory / "unreadable_blocks.so"
    source = Path(__file__).with_name("unreadable_blocks.cpp")
    subprocess.run(["g++", "-std=c++20", "-shared", "-fPIC", "-o", library, source], check=True)
    prefix = directory / "nodes" / server_name / "data/symbols-"
    os.environ.update(LD_PRELOAD=str(library), UNREADABLE_PREFIX=str(prefix))
    run_command(directory, "stop-node", server_name)
    run_command(directory, "start-node", server_name)


def create_grown_table(cluster_file: Path, random: np.random.Generator) -> np.ndarray:
    """Returns the rows of the new table "grown"."""
    with batchstore.connect(cluster_file) as client:
        table = client.create_table("grown", *SHAPE)
        table.resize(GROWN_ROW_COUNT)
        ids = random.permutation(GROWN_ROW_COUNT)[:200]
        table.put(ids, random.integers(1, 100, (len(ids), SHAPE[1])))
        return table.get(range(GROWN_ROW_COUNT))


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


def create_snapshots(directory: Path, expected: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """Returns the snapshots' rows, and the optimizer states as "TABLE.adagrad"."""
    ids = range(SHAPE[0])
    with batchstore.connect(directory / "cluster.toml") as client:
        table = client.open_table("created")
        state = table.open_optimizer_state("adagrad")
        state.put(range(50), np.full((50, SHAPE[1]), 3))
        table.export(directory / "backup.safetensors", written_only=True)
        rows = {"created-saved.adagrad": state.get(ids)}
        for name in expected:
            rows[f"{name}-saved"] = client.open_table(name).create_snapshot(f"{name}-saved").get(ids)
        client.open_table("imported").add(ids, np.ones(SHAPE))
        client.open_table("imported").restore_snapshot("imported-saved")
        state.put(range(20), np.full((20, SHAPE[1]), 4))
        return rows | {"created.adagrad": state.get(ids)}


def start_unfinished_operations(directory: Path) -> list[subprocess.Popen[bytes]]:
    """The import and one export lack a part, and another export has a stopped one.

    A paused server blocks the snapshot and the restore.
    """

    def start_command(*arguments: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([EXECUTABLE, *arguments, "--cluster", directory / "cluster.toml"])
        time.sleep(2)
        assert process.poll() is None
        return process

    grown_export = ("export", "grown", directory / "grown.safetensors", "--written-only")
    first_part = start_command(*grown_export, "--part=0/2")
    first_part.send_signal(signal.SIGSTOP)
    stopped_part = start_command(*grown_export, "--part=1/2")
    stopped_part.send_signal(signal.SIGSTOP)
    first_part.send_signal(signal.SIGCONT)
    assert first_part.wait() == 0
    processes = [
        stopped_part,
        start_command("export", "imported", directory / "part.safetensors", "--written-only", "--part=0/2"),
        start_command("import", "unfinished", directory / "rows.npy", "--part=0/2"),
    ]
    paused_process_id = list_servers(directory, 1)[0]["pid"]
    os.kill(paused_process_id, signal.SIGSTOP)
    return [
        *processes,
        start_command("table", "snapshot", "created", "unfinished-snapshot"),
        start_command("table", "restore", "initialized", "initialized-saved"),
    ]


def write_cluster(directory: Path) -> None:
    cluster_file = directory / "cluster.toml"
    random = np.random.default_rng(1)
    settings = [  # set_timing requires values other than the defaults, which cluster.toml omits.
        "limits.checkpoint_log_bytes=65536",
        "timing.delta_retention_ms=100",
        "timing.eviction_timeout_ms=1500",
        "timing.lag_timeout_ms=750",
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
    snapshot_rows = create_snapshots(directory, expected)
    run_command(directory, "set-read-budget", 6000)
    defer_writes(directory, "server-3")
    expected["grown"] = create_grown_table(cluster_file, random)
    update_rows(cluster_file, expected, random, 1)
    run_command(directory, "replace", "server-0")
    time.sleep(3)  # The servers fold their deltas.
    run_command(directory, "down")

    set_timing(cluster_file, "delta_retention_ms", 600_000)
    set_timing(cluster_file, "eviction_timeout_ms", 60_000)
    set_timing(cluster_file, "lag_timeout_ms", 10_000)
    run_command(directory, "up")
    update_rows(cluster_file, expected, random, 14)
    killed_servers = list_servers(directory, 1)
    processes = start_unfinished_operations(directory)
    expected["initialized"] = snapshot_rows["initialized-saved"]
    for process in processes:
        process.send_signal(signal.SIGSTOP)
    run_command(directory, "stop-node", *re.findall(r"coordinator-[\d-]+", cluster_file.read_text()))
    for process in processes:
        process.kill()
        process.wait()
    run_command(directory, "backup-metadata", directory / "metadata.backup")
    for node in killed_servers:
        os.kill(node["pid"], signal.SIGKILL)
    set_timing(cluster_file, "delta_retention_ms", 100)
    set_timing(cluster_file, "eviction_timeout_ms", 1500)
    set_timing(cluster_file, "lag_timeout_ms", 750)
    np.savez(directory / "expected.npz", **expected, **snapshot_rows)


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            write_cluster(directory)
        finally:
            run_command(directory, "down")
        assert has_store_entry(directory, "server-*/data/checkpoint", EXTENSION_ENTRY)
        assert has_store_entry(directory, "server-3/data/checkpoint", DEFERRED_WRITE_ENTRY)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for entry in ("cluster.toml", "nodes", "metadata.backup", "backup.safetensors", "expected.npz"):
                archive.add(directory / entry, entry)


if __name__ == "__main__":
    main()
