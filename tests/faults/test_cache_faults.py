"""Hot copies and the host cache, while their rows are written and their processes fail."""

import re
import signal
import subprocess
from pathlib import Path

import batchstore
import numpy as np
from bench_load import list_recorded_row_holders
from fault_cluster import FaultCluster
from fault_run import FaultRun
from support.local_cluster import wait_until

COPY_READ_COUNT = 500


def wait_for_copy_reads(cluster: FaultCluster) -> None:
    """Requires that no leader changes meanwhile."""
    expected_count = cluster.sum_group_counters("copy_reads") + COPY_READ_COUNT
    wait_until(lambda: cluster.sum_group_counters("copy_reads") >= expected_count, "hot copies serve reads")


def test_hot_copies_are_never_stale(run: FaultRun) -> None:
    """No bench runs, so every read of a copy is in the history."""
    cluster = run.cluster
    run.recorder.start_reader("--read-interval-ms", 2)
    wait_for_copy_reads(cluster)
    for fault in ("pause", "kill"):
        servers = list_recorded_row_holders(cluster)[: cluster.parameters["f"]]
        nodes = servers + cluster.list_nodes(state="spare" if fault == "pause" else "leader")
        cluster.fail_nodes(fault, nodes)
        run.recorder.wait_for_progress()
        wait_for_copy_reads(cluster)
        cluster.restore_nodes(fault, nodes)
        cluster.wait_until_healthy()
        wait_for_copy_reads(cluster)
    run.check_promises()


def get_cache_inodes(process: subprocess.Popen) -> set[str]:
    return set(re.findall(r"(\d+) +\S*batchstore-cache", Path(f"/proc/{process.pid}/maps").read_text()))


def test_the_host_cache_is_never_stale(run: FaultRun) -> None:
    """In each takeover, one process of the cache is killed, and another is paused until rows have changed."""
    cluster = run.cluster
    paused_reader = run.recorder.start_reader("--read-interval-ms", 0)
    for fault in ("kill", "pause", "kill"):
        killed_reader = run.recorder.start_reader("--read-interval-ms", 0)
        (inode,) = get_cache_inodes(run.recorder.process)
        assert get_cache_inodes(killed_reader.process) == get_cache_inodes(paused_reader.process) == {inode}
        leaders = cluster.list_nodes(state="leader")
        paused_reader.process.send_signal(signal.SIGSTOP)
        killed_reader.kill()
        cluster.fail_nodes(fault, leaders)
        run.recorder.wait_for_progress()
        paused_reader.process.send_signal(signal.SIGCONT)
        cluster.restore_nodes(fault, leaders)
        paused_reader.wait_for_progress()
    run.check_promises()


def test_no_hot_copy_or_cached_row_outlasts_a_restore(new_run: FaultRun) -> None:
    """A restore lowers the row's version, so only its new copy id and change log reveal the stale rows."""
    new_run.start_cluster(gateway_count=1)
    cluster = new_run.cluster
    table = batchstore.connect(cluster.cluster_file, timeout=120).create_table("items", 1, 4)
    reader = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0, deduplicate=False)
    uncached_table = reader.open_table("items")
    table.put([0], np.ones((1, 4)))
    table.create_snapshot("ones")
    repeated_ids = [0] * 8 * cluster.parameters["t"]  # t repeats would leave no round for a copy's load.

    def check_hot_row(expected_value: int) -> None:
        expected_count = cluster.sum_group_counters("copy_reads") + COPY_READ_COUNT

        def read_row() -> bool:
            assert (table.get([0]) == expected_value).all()
            for _ in range(10):
                assert (uncached_table.get(repeated_ids) == expected_value).all()
            return cluster.sum_group_counters("copy_reads") >= expected_count

        wait_until(read_row, "hot copies serve reads")

    for value in (2, 3):
        table.put([0], np.full((1, 4), value))
        check_hot_row(value)
        table.restore_snapshot("ones")
        check_hot_row(1)
    cluster.check_nodes()
