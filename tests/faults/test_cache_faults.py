"""Hot copies and the host cache, while their rows are written and their processes fail."""

import re
import signal
import subprocess
from pathlib import Path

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
