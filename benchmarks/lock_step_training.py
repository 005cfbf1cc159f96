"""Measures trainers that read their rows, add to them all, and then wait for each other.

The ids follow a Zipf distribution, so every trainer writes each popular row in each step. The result shows
whether a backlog or the servers' memory grows. It then verifies every row. Needs the installed package.
Use taskset to limit the cores.
"""

import argparse
import json
import multiprocessing
import re
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from threading import Barrier

import batchstore
import numpy as np
from reporting.processes import Result, get_cpu_seconds, run_json_command

INPUT_COUNT = 128  # Distinct sets of ids per trainer, which its steps use in turn.
FILL_BYTES = 32 << 20  # Per call that fills or verifies the table.


def draw_id_sets(options: argparse.Namespace) -> np.ndarray:
    """Returns distinct ids for each trainer and input. The popular ids are scattered over the table."""
    random = np.random.default_rng()
    cumulative = np.cumsum(np.arange(1, options.rows + 1) ** -options.zipf)
    permutation = random.permutation(options.rows)
    id_sets = np.empty((options.trainers * INPUT_COUNT, options.batch), np.int64)
    for ids in id_sets:
        ranks = np.searchsorted(cumulative, random.random(8 * options.batch) * cumulative[-1])
        ids[:] = permutation[ranks[np.sort(np.unique(ranks, return_index=True)[1])[: options.batch]]]
    return id_sets.reshape(options.trainers, INPUT_COUNT, options.batch)


def run_trainer(
    cluster_file: Path, id_sets: np.ndarray, options: argparse.Namespace, barrier: Barrier
) -> tuple[list[float], float]:
    """Returns the time of the start and of the end of each step, and the CPU seconds between them."""
    with batchstore.connect(cluster_file, cache_bytes=0, timeout=60) as client:
        table = client.open_table("items")
        rows = np.empty((options.batch, options.dimension), np.float32)
        increments = np.ones_like(rows)
        barrier.wait()
        start_cpu_seconds = time.process_time()
        times = [time.perf_counter()]
        for step in range(options.steps):
            table.get(id_sets[step % INPUT_COUNT], rows)
            table.add(id_sets[step % INPUT_COUNT], increments)
            barrier.wait()
            times.append(time.perf_counter())
        return times, time.process_time() - start_cpu_seconds


def get_peak_resident_bytes(process_id: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0])


def measure_training(
    cluster: batchstore.LocalCluster, id_sets: np.ndarray, options: argparse.Namespace
) -> Result:
    def list_nodes() -> list[Result]:
        command = ["batchstore", "cluster", "status", "--dir", cluster.directory, "--json"]
        return list(run_json_command(command)["nodes"])

    process_ids = [node["pid"] for node in list_nodes()]
    context = multiprocessing.get_context("spawn")
    start_cpu_seconds = get_cpu_seconds(process_ids)
    with context.Manager() as manager, ProcessPoolExecutor(options.trainers, context) as pool:
        barrier = manager.Barrier(options.trainers, timeout=60)
        trainers = [pool.submit(run_trainer, cluster.cluster_file, ids, options, barrier) for ids in id_sets]
        reports = [trainer.result() for trainer in trainers]
    time.sleep(2)  # The last folds count too.
    node_cpu_seconds = get_cpu_seconds(process_ids) - start_cpu_seconds
    durations = np.diff(reports[0][0])
    step_rows = options.trainers * options.batch
    row_count = options.steps * step_rows
    servers = [node for node in list_nodes() if node["role"] == "server"]
    return {
        "rows_per_second": round(row_count / durations.sum()),
        "rows_per_second_by_quarter": [
            round(step_rows / part.mean()) for part in np.array_split(durations, 4)
        ],
        "step_p50_ms": round(1000 * np.median(durations), 1),
        "step_max_ms": round(1000 * durations.max(), 1),
        "node_cpu_us_per_row": round(1e6 * node_cpu_seconds / row_count, 1),
        "trainer_cpu_us_per_row": round(1e6 * sum(report[1] for report in reports) / row_count, 1),
        "distinct_share_of_step": round(len(np.unique(id_sets[:, 0])) / step_rows, 2),
        "server_peak_mb": max(get_peak_resident_bytes(node["pid"]) for node in servers) >> 20,
        "servers_in_sync": sum(node["state"] == "in_sync" for node in servers),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--code", default="replica3")
    parser.add_argument("--servers", type=int, default=16)
    parser.add_argument("--read-budget", type=int, default=0)
    parser.add_argument("--trainers", type=int, default=16)
    parser.add_argument("--rows", type=int, default=400_000, help="size of the table, which is filled first")
    parser.add_argument("--dimension", type=int, default=512, help="float32 values per row")
    parser.add_argument("--batch", type=int, default=4096, help="distinct rows per trainer and step")
    parser.add_argument("--zipf", type=float, default=1.1, help="exponent; 0 is uniform")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--dir", type=Path, help="parent of the temporary data directory")
    options = parser.parse_args()
    id_sets = draw_id_sets(options)
    id_ranges = np.array_split(
        np.arange(options.rows), 4 * options.rows * options.dimension // FILL_BYTES + 1
    )
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as directory,
        batchstore.LocalCluster(
            options.servers, code=options.code, read_budget=options.read_budget, directory=directory
        ) as cluster,
        cluster.connect(cache_bytes=0, timeout=60) as client,
    ):
        table = client.create_table("items", rows=options.rows, dim=options.dimension, dtype="float32")
        for ids in id_ranges:
            table.put(ids, np.zeros((len(ids), options.dimension), np.float32))
        result = measure_training(cluster, id_sets, options)
        written_ids = id_sets[:, np.arange(options.steps) % INPUT_COUNT]
        add_counts = np.bincount(written_ids.ravel(), minlength=options.rows)
        for ids in id_ranges:
            rows = table.get(ids)
            np.testing.assert_array_equal(rows, np.broadcast_to(add_counts[ids, None], rows.shape))
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
