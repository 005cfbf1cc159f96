"""Verified background load from `batchstore bench`, and the latency figures of its timeline."""

import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager

from fault_cluster import FaultCluster
from fault_scale import READ_BUDGET, SCALE
from recorder import RECORDED_ROW_COUNT, run_recorder
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, EXECUTABLE, Json, run_batchstore, wait_until

LATENCY_BOUND_MS = 50 * 1000 / READ_BUDGET
INTERVAL_SECONDS = 0.1
BENCH_TABLE_ID = 1  # It is the first table of every cluster.
REPORT_FIELDS = (
    "rows_per_second",
    "batch_p99_ms",
    "batch_max_ms",
    "busy_replies",
    "failed_batches",
    "failed_writes",
)


def get_bench_arguments(cluster: FaultCluster) -> tuple[object, ...]:
    return ("bench", "--cluster", cluster.cluster_file, "--rows", cluster.bench_row_count, "--cache-bytes", 0)


def load_bench_table(cluster: FaultCluster) -> None:
    run_batchstore(*get_bench_arguments(cluster), "--load-only")


def list_hot_row_holders(cluster: FaultCluster) -> list[Json]:
    """Returns the servers that hold row 0 of the bench table, starting with the plain copy."""
    return list_row_holders(cluster, BENCH_TABLE_ID, cluster.bench_row_count)


def list_recorded_row_holders(cluster: FaultCluster) -> list[Json]:
    """Likewise for row 0 of the recorder's created table, which is written all the time."""
    return list_row_holders(cluster, BENCH_TABLE_ID + 1, RECORDED_ROW_COUNT)


def list_row_holders(cluster: FaultCluster, table_id: int, row_count: int) -> list[Json]:
    options = ("--cluster", cluster.cluster_file, "--table-id", table_id, "--rows", row_count)
    row = json.loads(run_recorder("holders", *options).stdout)
    members = {node["position"]: node for node in cluster.list_members(row["group"])}
    return [members[position] for position in row["positions"]]


def run_lookups(cluster: FaultCluster, lookups: list[list[int]], *options: object) -> Json:
    """Issues all lookups at once from one worker. Asserts that no row is wrong or stale."""
    trace_file = cluster.directory / "lookups.trace"
    trace_file.write_text("".join(f"0 0 R {','.join(map(str, ids))}\n" for ids in lookups))
    return json.loads(
        run_batchstore(*get_bench_arguments(cluster), "--trace", trace_file, "--json", *options).stdout
    )


def check_all_bench_rows(cluster: FaultCluster) -> None:
    report = run_lookups(cluster, [list(range(cluster.bench_row_count))], "--timeout", 120)
    assert report["verified_rows"] == cluster.bench_row_count, report


def summarize_intervals(intervals: list[Json]) -> Json:
    """The figures of consecutive intervals. Recovery ends with the last one whose p99 is above the bound."""
    p99_values = [interval["batch_p99_ms"] for interval in intervals]
    slow_indexes = [index for index, p99 in enumerate(p99_values) if p99 > LATENCY_BOUND_MS]
    idle_count = sum(interval["verified_rows"] == 0 for interval in intervals)
    return {
        "seconds_without_reads": round(idle_count * INTERVAL_SECONDS, 1),
        "median_p99_ms": sorted(p99_values)[len(p99_values) // 2],
        "worst_p99_ms": max(p99_values),
        "worst_read_ms": max(interval["batch_max_ms"] for interval in intervals),
        "worst_write_ms": max(interval["write_max_ms"] for interval in intervals),
        "slow_intervals": f"{len(slow_indexes)}/{len(intervals)}",
        "recovery_seconds": round((max(slow_indexes, default=-1) + 1) * INTERVAL_SECONDS, 1),
    }


class BenchLoad:
    def __init__(self) -> None:
        self.event_times: dict[str, float] = {}
        self.report: Json = {}

    def mark_event(self, name: str) -> None:
        """Starts a new period of the summary."""
        self.event_times[name] = time.time()

    def summarize_periods(self) -> Json:
        timeline = self.report["timeline"]
        while timeline[-1]["batches"] == 0:
            timeline.pop()
        starts = {"before": 0} | {
            name: max(0, int((event_time - self.report["start_time"]) / INTERVAL_SECONDS))
            for name, event_time in self.event_times.items()
        }
        ends = [*list(starts.values())[1:], len(timeline)]
        periods = {name: timeline[start:end] for (name, start), end in zip(starts.items(), ends, strict=True)}
        return {field: self.report[field] for field in REPORT_FIELDS} | {
            name: summarize_intervals(intervals) for name, intervals in periods.items() if intervals
        }


def wait_for_load(cluster: FaultCluster, process: subprocess.Popen[str], rows_per_second: float) -> None:
    """Waits until the leaders plan an eighth of `rows_per_second`, so the workers have begun."""

    def has_begun() -> bool:
        first_count = cluster.sum_group_counters("direct_reads", "coded_reads")
        start_time = time.monotonic()
        time.sleep(0.2)
        count = cluster.sum_group_counters("direct_reads", "coded_reads") - first_count
        return count > (time.monotonic() - start_time) * rows_per_second / 8 or process.poll() is not None

    wait_until(has_begun, "the bench load has begun")


@contextmanager
def run_load(
    cluster: FaultCluster,
    seconds: float = SCALE.load_seconds,
    rows_per_second: float = SCALE.rows_per_second,
    timeout_seconds: float = 120,
    worker_count: int = SCALE.worker_count,
    batch_size: int = 64,
) -> Iterator[BenchLoad]:
    """Runs the scale's load around the block, and asserts that no row was wrong or stale."""
    arguments = (
        *(EXECUTABLE, *get_bench_arguments(cluster), "--zipf", 1.1, "--rate", rows_per_second, "--seed", 1),
        *("--workers", worker_count, "--update-rate", SCALE.updates_per_second, "--seconds", seconds),
        *("--batch", batch_size, "--timeout", timeout_seconds, "--timeline", "--json"),
    )
    load = BenchLoad()
    with subprocess.Popen(list(map(str, arguments)), stdout=subprocess.PIPE, text=True) as process:
        try:
            wait_for_load(cluster, process, SCALE.rows_per_second)
            time.sleep(SCALE.load_seconds / 4)
            yield load
            output, _ = process.communicate(timeout=seconds + COMMAND_TIMEOUT_SECONDS)
        finally:
            process.terminate()
    (cluster.directory / f"bench-{process.pid}.json").write_text(output)
    assert process.returncode == 0, output[:2000]
    load.report = json.loads(output)
    assert load.report["wrong_rows"] == load.report["stale_rows"] == 0
    assert load.report["verified_rows"] > 0
