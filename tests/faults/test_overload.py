"""Three times the load that the read budget allows, steady and as a spike from new clients."""

import json
import os
import random
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from bench_load import get_bench_arguments, run_load
from fault_cluster import FaultCluster
from fault_run import FaultRun, print_figures
from fault_scale import FULL_SCALE, READ_BUDGET, SCALE
from support.local_cluster import Json, run_batchstore, wait_until

# The sum of the default limits on a server's queues and retained deltas is below this.
MAX_MEMORY_GROWTH_MIB = 128


def get_peak_memory_mib(node: Json) -> float:
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) / 1024


def get_token_rate(cluster: FaultCluster) -> int:
    return cluster.parameters["n"] * len(cluster.get_status()["groups"]) * READ_BUDGET


def run_spike(cluster: FaultCluster) -> None:
    """Starts many clients at once, which overload the cluster for 2 s. Asserts that their rows are right."""
    report = json.loads(
        run_batchstore(
            *(*get_bench_arguments(cluster), "--zipf", 0, "--rate", 3 * get_token_rate(cluster), "--seed", 2),
            *("--workers", SCALE.spike_worker_count, "--seconds", 2, "--timeout", 2, "--json"),
        ).stdout
    )
    assert report["wrong_rows"] == report["stale_rows"] == 0 < report["verified_rows"], report


def test_a_spike_from_new_clients_removes_no_node_and_fails_no_other_call(new_run: FaultRun) -> None:
    """In the second spike, the leaders and f disks are lost too."""
    new_run.start_cluster("--encrypt", gateway_count=2)
    new_run.start_recorder()
    cluster = new_run.cluster
    leaders, eviction_count = cluster.list_nodes(state="leader"), cluster.sum_group_counters("evictions")
    with new_run.measure_load("spike", 3 * SCALE.load_seconds) as load:
        load.mark_event("spike")
        run_spike(cluster)
        load.mark_event("after")
    assert cluster.sum_group_counters("evictions") == eviction_count
    assert cluster.list_nodes(state="leader") == leaders

    with ThreadPoolExecutor(1) as executor:
        busy_count = cluster.sum_group_counters("busy_replies")
        spike = executor.submit(run_spike, cluster)
        wait_until(lambda: cluster.sum_group_counters("busy_replies") > busy_count or spike.done(), "BUSY")
        with cluster.inject_faults(random.Random(8)):
            pass
        spike.result()
    new_run.check_promises()


def test_overload_gets_busy_replies_and_exceeds_no_budget(run: FaultRun) -> None:
    cluster = run.cluster
    nodes = [node for node in cluster.list_nodes() if node["role"] != "etcd"]
    token_rate = get_token_rate(cluster)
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


@pytest.mark.skipif(SCALE is not FULL_SCALE, reason="it starts 1,024 client processes")
@pytest.mark.xfail(raises=TimeoutError, reason="handshakes and repeated reads take the servers' CPU time")
def test_simultaneous_first_lookups_of_many_clients_on_one_core(new_run: FaultRun) -> None:
    cluster = new_run.cluster
    row_count = 100_000
    arguments = ("bench", "--cluster", cluster.cluster_file, "--rows", row_count, "--row-bytes", 512)
    generator = random.Random(1)
    trace_file = cluster.directory / "first_lookups.trace"
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        cluster.run_command("up", "--servers", 49)
        run_batchstore(*arguments, "--load-only")
        lookups = (generator.sample(range(row_count), 512) for _ in range(1024))
        trace_file.write_text(
            "".join(f"0 {worker} R {','.join(map(str, ids))}\n" for worker, ids in enumerate(lookups))
        )
        result = run_batchstore(*arguments, "--cache-bytes", 0, "--trace", trace_file, "--json", check=False)
    finally:
        os.sched_setaffinity(0, cores)
    report = json.loads(result.stdout)
    assert report["wrong_rows"] == report["stale_rows"] == 0, report
    if report["failed_batches"] != 0:
        raise TimeoutError(f"{report['failed_batches']} lookups failed: {report['first_error']}")
