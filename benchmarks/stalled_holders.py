"""Measures the latency of puts to one row, alternately with all its holders running and with some paused.

The row's primary is never paused. Needs the installed package.
"""

import argparse
import json
import os
import random
import signal
import subprocess
import time

import batchstore
import numpy as np
from reporting.processes import BenchmarkError, Result

ROW_ID = 7
DIMENSION = 1024
WRITE_INTERVAL_SECONDS = 0.02


def wait_for_servers(cluster: batchstore.LocalCluster) -> list[Result]:
    """Returns the status of the servers once all are in sync."""
    command = ["batchstore", "cluster", "status", "--json", "--dir", cluster.directory]
    for _ in range(30):
        time.sleep(2)  # Longer than `delta_retention`, so that the symbol counts include the last write.
        nodes = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)["nodes"]
        servers = [node for node in nodes if node["role"] == "server"]
        if all(server["state"] == "in_sync" for server in servers):
            return servers
    raise BenchmarkError("some servers are not in sync after 60 s")


def measure_puts(table: batchstore.Table, paused_servers: list[Result], seconds: float) -> Result:
    latencies = []
    try:
        for server in paused_servers:
            os.kill(server["pid"], signal.SIGSTOP)
        deadline = time.perf_counter() + seconds
        while (start_time := time.perf_counter()) < deadline:
            row = np.full(DIMENSION, len(latencies), np.float32)
            table.put([ROW_ID], row[None])
            latencies.append(1000 * (time.perf_counter() - start_time))
            time.sleep(WRITE_INTERVAL_SECONDS)
        np.testing.assert_array_equal(table.get(ROW_ID), row)
    finally:
        for server in paused_servers:
            os.kill(server["pid"], signal.SIGCONT)
    result = {"paused_holders": len(paused_servers), "writes": len(latencies)}
    percentiles = {"p50_ms": 50, "p99_ms": 99, "max_ms": 100}
    return result | {name: round(np.percentile(latencies, rank), 1) for name, rank in percentiles.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=225, help="the length of the code")
    parser.add_argument("--code", default="simplex15,simplex15")
    parser.add_argument("--paused", type=int, default=12, help="holders to pause")
    parser.add_argument("--seconds", type=float, default=8, help="per measurement")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        batchstore.LocalCluster(options.servers, code=options.code, read_budget=500) as cluster,
        cluster.connect(cache_bytes=0) as client,
    ):
        table = client.create_table("items", rows=200_000, dim=DIMENSION)
        measure_puts(table, [], WRITE_INTERVAL_SECONDS)
        # Only the primary has spent a token besides that of the fold, to read the old row.
        *other_holders, _ = sorted(
            (server for server in wait_for_servers(cluster) if server["symbol_count"]),
            key=lambda server: server["maintenance_tokens"],
        )
        measure_puts(table, [], 1)  # Opens the primary's connections.
        for paused_count in [0, options.paused] * options.repeats:
            wait_for_servers(cluster)
            result = measure_puts(table, random.sample(other_holders, paused_count), options.seconds)
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
