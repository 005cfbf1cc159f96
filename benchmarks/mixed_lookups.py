"""Times lookups of 64 ids, alone and while the same client looks up 2^20 ids. Needs the installed package.

Prints the small lookups' p50/p99/maximum in ms, and the large lookups' thousand rows/s. Rows have 256 B.
"""

import argparse
import tempfile
import time
from pathlib import Path

import batchstore
import numpy as np
from reporting.processes import run_cluster, run_command

ROW_COUNT, DIMENSION = 2_000_000, 64
SMALL_ID_COUNT, LARGE_ID_COUNT = 64, 2**20
PAUSE_SECONDS = 0.002
EXECUTABLE = str(Path(batchstore.__file__).parent / "bin/batchstore")


def time_small_lookup(table: batchstore.Table, random: np.random.Generator) -> float:
    time.sleep(PAUSE_SECONDS)
    ids = random.integers(ROW_COUNT, size=SMALL_ID_COUNT)
    start_time = time.perf_counter()
    rows = table.get(ids)
    seconds = time.perf_counter() - start_time
    assert np.array_equal(rows[:, -1], ids), "wrong rows of a small lookup"
    return seconds


def format_latencies(seconds: list[float]) -> str:
    return "/".join(f"{1000 * value:.1f}" for value in np.quantile(seconds, [0.5, 0.99, 1]))


def measure_lookups(table: batchstore.Table, large_count: int) -> str:
    random = np.random.default_rng()
    alone = [time_small_lookup(table, random) for _ in range(200)]
    beside, large_seconds = [], 0.0
    for _ in range(large_count):
        ids = random.integers(ROW_COUNT, size=LARGE_ID_COUNT)
        start_time = time.perf_counter()
        future = table.prefetch(ids)
        while not future.done():
            beside.append(time_small_lookup(table, random))
        large_seconds += time.perf_counter() - start_time
        assert np.array_equal(future.result()[:, -1], ids), "wrong rows of a large lookup"
    rate = large_count * LARGE_ID_COUNT / large_seconds
    return f"alone {format_latencies(alone)}, beside {format_latencies(beside)}, large {rate / 1000:.0f}k"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=15)
    parser.add_argument("--read-budgets", type=int, nargs="+", default=[0, 100_000, 20_000])
    parser.add_argument("--large-lookups", type=int, default=3, help="per read budget")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        run_cluster(EXECUTABLE, directory, ["--servers", options.servers, "--read-budget", 0]),
    ):
        cluster_file, rows_file = Path(directory) / "cluster.toml", Path(directory) / "rows.npy"
        np.save(rows_file, np.repeat(np.arange(ROW_COUNT, dtype=np.float32)[:, None], DIMENSION, axis=1))
        batchstore.connect(cluster_file).import_table("items", rows_file, progress=False)
        for read_budget in options.read_budgets:
            run_command([EXECUTABLE, "cluster", "set-read-budget", "--dir", directory, read_budget])
            with batchstore.connect(cluster_file, slow_lookup_threshold=0) as client:
                result = measure_lookups(client.open_table("items"), options.large_lookups)
            print(f"budget {read_budget}: {result}", flush=True)


if __name__ == "__main__":
    main()
