#!/usr/bin/env python3
"""Starts many encrypted clients at once beside a running one, as a job does at the start of an epoch.

Prints the time from the common start to the end of each new client's first lookup, and the slowest lookup
of the running client. Needs an otherwise idle 32-core machine.
"""

import argparse
import json
import multiprocessing
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection

import batchstore
from batchstore._command import run_executable
from numpy.random import default_rng

ROW_COUNT = 50_000
LOOKUP_ID_COUNT = 64
FORK_SECONDS = 4
MEASURED_SECONDS = 4


def run_new_client(cluster: batchstore.LocalCluster, start_time: float, results: Connection) -> None:
    ids = default_rng().integers(0, ROW_COUNT, LOOKUP_ID_COUNT)
    time.sleep(start_time - time.time())
    table = cluster.connect(cache_bytes=0).open_table(f"bench-{ROW_COUNT}x4096")
    table.get(ids)
    results.send(time.time() - start_time)
    time.sleep(max(0, start_time + MEASURED_SECONDS - time.time()))  # Keeps the exit out of the measurement.


def run_bench(cluster: batchstore.LocalCluster, options: str) -> str:
    process = run_executable(
        "bench", "--cluster", cluster.cluster_file, "--rows", ROW_COUNT, *options.split()
    )
    process.check_returncode()
    return process.stdout


def measure_start(
    cluster: batchstore.LocalCluster, client_count: int, running_cores: set[int]
) -> dict[str, float]:
    context = multiprocessing.get_context("fork")
    start_time = time.time() + FORK_SECONDS
    receiver, sender = context.Pipe(duplex=False)
    clients = [
        context.Process(target=run_new_client, args=(cluster, start_time, sender))
        for _ in range(client_count)
    ]
    for client in clients:
        client.start()
    sender.close()
    load = "--workers 1 --rate 6400 --cache-bytes 0 --json"
    timing = f"--start-at {start_time - 1} --seconds {MEASURED_SECONDS + 1}"
    with ThreadPoolExecutor(initializer=os.sched_setaffinity, initargs=(0, running_cores)) as executor:
        running_client = executor.submit(run_bench, cluster, f"{load} {timing}")
        first_lookup_seconds = [receiver.recv() for _ in clients]
    for client in clients:
        client.join()
    report = json.loads(running_client.result())
    return {
        "first_lookup_p50_ms": 1000 * statistics.median(first_lookup_seconds),
        "first_lookup_max_ms": 1000 * max(first_lookup_seconds),
        "running_p99_ms": report["batch_p99_ms"],
        "running_max_ms": report["batch_max_ms"],
        "running_failed": report["failed_batches"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=480)
    parser.add_argument("--clients", type=int, default=300)
    parser.add_argument("--read-budget", type=int, default=500)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--reserve-core",
        action="store_true",
        help="keep the nodes and the new clients off the running client's core",
    )
    arguments = parser.parse_args()
    running_cores = os.sched_getaffinity(0)
    if arguments.reserve_core:
        running_cores = {min(running_cores)}
        os.sched_setaffinity(0, os.sched_getaffinity(0) - running_cores)
    with batchstore.LocalCluster(
        arguments.servers, read_budget=arguments.read_budget, arguments=["--encrypt"]
    ) as cluster:
        run_bench(cluster, "--load-only")
        os.sync()
        for _ in range(arguments.repeats):
            result = measure_start(cluster, arguments.clients, running_cores)
            print(*(f"{field}={value:.0f}" for field, value in result.items()), flush=True)


if __name__ == "__main__":
    main()
