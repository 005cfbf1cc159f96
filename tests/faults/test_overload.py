"""Three times the load that the read budget allows."""

import re
from pathlib import Path

from bench_load import run_load
from fault_run import FaultRun, print_figures
from fault_scale import READ_BUDGET
from support.local_cluster import Json

# The sum of the default limits on a server's queues and retained deltas is below this.
MAX_MEMORY_GROWTH_MIB = 128


def get_peak_memory_mib(node: Json) -> float:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) / 1024


def test_overload_gets_busy_replies_and_exceeds_no_budget(run: FaultRun) -> None:
    cluster = run.cluster
    nodes = [node for node in cluster.list_nodes() if node["role"] != "etcd"]
    token_rate = cluster.parameters["n"] * len(cluster.get_status()["groups"]) * READ_BUDGET
    peaks = []
    for _ in range(2):
        with run_load(cluster, rows_per_second=3 * token_rate, timeout_seconds=2) as load:
            pass
        peaks.append([get_peak_memory_mib(node) for node in nodes])
        print_figures("overload", load.summarize_periods() | {"max_node_memory_mib": max(peaks[-1])})
    assert cluster.sum_group_counters("busy_replies") > 0
    assert load.report["busy_replies"] > 0
    assert max(last - first for first, last in zip(*peaks, strict=True)) < MAX_MEMORY_GROWTH_MIB
    run.check_promises()
