"""Data directories that mix old and new files, lack a file, or are not mounted yet."""

import itertools
import os
import shutil
import subprocess
import time
from pathlib import Path

from bench_load import list_recorded_row_holders
from fault_run import FaultRun
from support.local_cluster import Json, wait_until

# Writes then reach the symbol files and leave the log within a second or two.
FREQUENT_CHECKPOINTS = (
    "--set",
    "timing.delta_retention_ms=100",
    "--set",
    "limits.checkpoint_log_bytes=65536",
)
OLD_FILE_PATTERNS = (["symbols-*"], ["checkpoint", "log-*"], ["log-0", "symbols-*"], ["checkpoint"])
PAGE_BYTES = 4096


def copy_files(source: Path, destination: Path, patterns: list[str]) -> None:
    paths = [path for pattern in patterns for path in source.glob(pattern)]
    destination.mkdir(exist_ok=True)
    subprocess.run(["cp", "--archive", *paths, destination], check=True)


def get_directories(node: Json) -> tuple[Path, Path]:
    """Returns the node's data directory, and one beside it."""
    return Path(node["data_dir"]), Path(node["data_dir"] + ".saved")


def restore_old_pages(node: Json) -> None:
    """Undoes the writes to every second page of the symbol files."""
    data_directory, saved_directory = get_directories(node)
    for old_file in saved_directory.glob("symbols-*"):
        old_content = old_file.read_bytes()
        with (data_directory / old_file.name).open("r+b") as file:
            for offset in range(0, len(old_content), 2 * PAGE_BYTES):
                os.pwrite(file.fileno(), old_content[offset : offset + PAGE_BYTES], offset)


def test_mixed_old_and_new_files_on_f_disks_are_detected(new_run: FaultRun) -> None:
    """The old files are copied while the servers run."""
    new_run.start_cluster(*FREQUENT_CHECKPOINTS)
    new_run.start_recorder()
    cluster = new_run.cluster
    servers = list_recorded_row_holders(cluster)[: cluster.parameters["f"]]
    with new_run.measure_load("mixed files") as load:
        for node in servers:
            copy_files(*get_directories(node), ["symbols-*", "checkpoint", "log-*"])
        for _ in range(3):
            new_run.recorder.wait_for_progress()
        load.mark_event("restart")
        # A restart writes a checkpoint, so no replay of the log can update an old symbol file.
        cluster.kill_nodes(servers)
        cluster.start_nodes(servers)
        cluster.wait_until_healthy()
        cluster.kill_nodes(cluster.refresh_nodes(servers))
        restore_old_pages(servers[0])
        for node, patterns in zip(servers[1:], itertools.cycle(OLD_FILE_PATTERNS)):
            copy_files(*reversed(get_directories(node)), patterns)
        cluster.start_nodes(servers)
    new_run.wait_for_recovery()
    assert cluster.sum_counter("symbols_repaired") > 0
    new_run.check_promises()


def test_rows_return_with_late_mounts_and_missing_logs(run: FaultRun) -> None:
    """Every member of a group starts without its disk, or without a log file, and then gets it back."""
    cluster = run.cluster
    servers = cluster.list_members()
    nodes = servers + cluster.list_nodes(state="leader", group=0)
    moves = [
        (data_directory / "log-0" if index % 2 else data_directory, saved_path)
        for index, (data_directory, saved_path) in enumerate(map(get_directories, servers))
    ]
    cluster.kill_nodes(nodes)
    for path, saved_path in moves:
        path.rename(saved_path)
    cluster.start_nodes(nodes)
    wait_until(lambda: cluster.list_nodes(state="leader", group=0), "the group has a leader")
    time.sleep(2.5)  # Longer than eviction_timeout_ms.
    assert not cluster.get_status()["serving"]
    cluster.kill_nodes(cluster.refresh_nodes(servers))
    for path, saved_path in moves:
        if path.is_dir():
            shutil.rmtree(path)
        saved_path.rename(path)
    cluster.start_nodes(servers)
    run.check_promises()
