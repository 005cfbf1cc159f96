#!/usr/bin/env python3
"""Measures a migration beside an import of as many rows into the same pool, at two sizes.

Each runs on an idle cluster, and then under verified lookups and updates of the table that migrates. The
latencies are those of the 0.1 s intervals during the operation. Prints one JSON line per run.
"""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from reporting.processes import BenchmarkError, Result, run_cluster, run_command

DIMENSION = 1024  # That of the rows of `bench`.
ROW_BYTES = 4 * DIMENSION
INTERVAL_SECONDS = 0.1
WARMUP_SECONDS = 3
POOLS = ("replicas", "default")  # In the order of the migrations.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--executable", default="build/release/batchstore")
    parser.add_argument(
        "--rows", type=int, default=30_000, help="of the small table; the large has 10 times more"
    )
    parser.add_argument("--servers", type=int, default=15, help="of the coded pool")
    parser.add_argument("--code", default="simplex15")
    parser.add_argument("--replica-servers", type=int, default=6)
    parser.add_argument("--read-budget", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=20_000, help="rows/s of the lookups")
    parser.add_argument("--update-rate", type=int, default=200)
    return parser.parse_args()


def summarize_latencies(report: Result, start_time: float, end_time: float) -> Result:
    first, end = (
        math.ceil((instant - report["start_time"]) / INTERVAL_SECONDS) for instant in (start_time, end_time)
    )
    if first < 0 or end > len(report["timeline"]):
        raise BenchmarkError("the load did not cover the operation; lower --rate or --update-rate")
    # A write that the last pause has delayed completes after the operation.
    intervals = [interval for interval in report["timeline"][first : end + 2] if interval["batches"]]
    p99_values = [interval["batch_p99_ms"] for interval in intervals]
    return {
        "median_p99_ms": round(statistics.median(p99_values), 1),
        "worst_p99_ms": round(max(p99_values), 1),
        "slowest_write_ms": round(max(interval["write_max_ms"] for interval in intervals)),
        **{key: report[key] for key in ("failed_batches", "failed_writes", "wrong_rows", "stale_rows")},
    }


def run_under_load(bench: Sequence[object], seconds: float, operation: Callable[[], float]) -> Result:
    """`operation` returns its duration."""
    command = [
        str(argument) for argument in (*bench, "--seconds", WARMUP_SECONDS + seconds, "--timeline", "--json")
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        time.sleep(WARMUP_SECONDS)
        start_time = time.time()
        duration = operation()
        report = json.loads(process.communicate()[0])
    return {"seconds": duration, **summarize_latencies(report, start_time, start_time + duration)}


def measure_size(options: argparse.Namespace, directory: Path, row_count: int) -> None:
    cluster_option = f"--cluster={directory / 'cluster' / 'cluster.toml'}"
    rows_file = directory / "rows.bin"
    with rows_file.open("wb") as file:
        for _ in range(row_count):
            file.write(b"\x01" * ROW_BYTES)
    bench = (options.executable, "bench", cluster_option, "--rows", row_count, "--cache-bytes", 0)
    load = (
        *bench,
        "--zipf",
        1.1,
        "--workers",
        2,
        "--rate",
        options.rate,
        "--update-rate",
        options.update_rate,
    )
    run_command([*bench, "--load-only"])

    def time_command(*arguments: object) -> float:
        start_time = time.monotonic()
        run_command([options.executable, *arguments, cluster_option])
        return time.monotonic() - start_time

    def import_rows(pool: str) -> float:
        shape = ("--shape", f"{row_count},{DIMENSION}", "--dtype", "float32")
        return time_command("import", "imported", rows_file, *shape, "--pool", pool, "--replace")

    def migrate_table(pool: str) -> float:
        return time_command("table", "migrate", f"bench-{row_count}x{ROW_BYTES}", "--pool", pool)

    idle_seconds: dict[tuple[str, str], float] = {}
    for is_loaded in (False, True):
        for pool in POOLS:
            for name, operation in (("import", import_rows), ("migration", migrate_table)):
                if is_loaded:
                    seconds = 3 * idle_seconds[name, pool] + 5
                    result = run_under_load(load, seconds, lambda: operation(pool))  # noqa: B023
                else:
                    idle_seconds[name, pool] = operation(pool)
                    result = {"seconds": idle_seconds[name, pool]}
                line = {"rows": row_count, "operation": name, "to": pool, "is_loaded": is_loaded, **result}
                line |= {
                    "seconds": round(line["seconds"], 2),
                    "rows_per_second": round(row_count / line["seconds"]),
                }
                print(json.dumps(line), flush=True)


def main() -> None:
    options = parse_arguments()
    cluster_options = (
        *("--servers", options.servers, "--code", options.code, "--read-budget", options.read_budget),
        *("--pool", f"{POOLS[0]}={options.replica_servers}:replica3"),
    )
    for row_count in (options.rows, 10 * options.rows):
        with (
            tempfile.TemporaryDirectory() as directory,
            run_cluster(options.executable, f"{directory}/cluster", cluster_options),
        ):
            measure_size(options, Path(directory), row_count)


if __name__ == "__main__":
    main()
