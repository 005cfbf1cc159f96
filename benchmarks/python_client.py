"""Compares the rows/s of the Python client, the C++ client and valkey-py's cluster client.

Each looks up the same uniform random ids of 4 KiB rows, one batch at a time. The runs alternate.
Needs the installed package, the target python_baseline, valkey-server, and `pip install valkey[libvalkey]`.
"""

import argparse
import contextlib
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import batchstore
import numpy as np
from reporting.processes import run_command
from reporting.systems import find_free_ports, wait_for_log_line
from valkey.cluster import ValkeyCluster

ROW_COUNT, DIMENSION, SERVER_COUNT = 32_768, 1024, 7
ID_COUNT = 2**20  # A multiple of each batch size.
WARM_UP_SECONDS = 0.1
BASELINE = Path(__file__).resolve().parents[1] / "build/release/python_baseline"

Lookup = Callable[[np.ndarray], np.ndarray]


@contextlib.contextmanager
def start_valkey_cluster(directory: Path) -> Iterator[ValkeyCluster]:
    free_ports = find_free_ports(2 * SERVER_COUNT)
    ports = free_ports[::2]
    with contextlib.ExitStack() as stack:
        nodes = {}
        for port, bus_port in zip(ports, free_ports[1::2], strict=True):
            log_file = directory / f"{port}.log"
            command = [
                "valkey-server",
                "--bind",
                "127.0.0.1",
                "--port",
                port,
                "--dir",
                directory,
                "--save",
                "",
            ]
            command += ["--cluster-enabled", "yes", "--cluster-port", bus_port, "--logfile", log_file]
            command += ["--cluster-config-file", f"{port}.conf"]
            nodes[log_file] = process = stack.enter_context(subprocess.Popen(list(map(str, command))))
            stack.callback(process.kill)
            wait_for_log_line(process, log_file, "Ready to accept connections")
        addresses = [f"127.0.0.1:{port}" for port in ports]
        run_command(["valkey-cli", "--cluster", "create", *addresses, "--cluster-yes"])
        for log_file, process in nodes.items():
            wait_for_log_line(process, log_file, "Cluster state changed: ok")
        yield ValkeyCluster("127.0.0.1", ports[0])


def get_valkey_rows(valkey: ValkeyCluster, uses_mget: bool, ids: np.ndarray) -> np.ndarray:
    keys = list(map(str, ids.tolist()))
    if uses_mget:
        values = valkey.mget_nonatomic(keys)
    else:
        pipeline = valkey.pipeline()
        for key in keys:
            pipeline.get(key)
        values = pipeline.execute()
    return np.frombuffer(b"".join(values), np.float32).reshape(len(keys), DIMENSION)


def measure_rate(lookup: Lookup, batches: np.ndarray, seconds: float) -> float:
    count, start = 0, time.perf_counter()
    while (elapsed := time.perf_counter() - start) < seconds:
        lookup(batches[count % len(batches)])
        count += 1
    return count * batches.shape[1] / elapsed


def compare_clients(
    cluster_file: Path, valkey: ValkeyCluster, rows: np.ndarray, batch_size: int, options: argparse.Namespace
) -> None:
    batches = np.random.default_rng().integers(ROW_COUNT, size=ID_COUNT).reshape(-1, batch_size)
    batches.tofile(ids_file := cluster_file.with_name("ids"))
    warm_up_seconds = WARM_UP_SECONDS * (30 if options.cache_bytes else 1)

    def run_cpp() -> float:
        arguments = (
            cluster_file,
            ids_file,
            batch_size,
            options.cache_bytes,
            warm_up_seconds,
            options.seconds,
        )
        return float(run_command([BASELINE, *arguments]))

    def run_lookups(lookup: Lookup) -> float:
        measure_rate(lookup, batches, warm_up_seconds)
        rate = measure_rate(lookup, batches, options.seconds)
        np.testing.assert_array_equal(lookup(batches[0]), rows[batches[0]])
        return rate

    def run_python(out: np.ndarray | None) -> float:
        with batchstore.connect(cluster_file, cache_bytes=options.cache_bytes) as client:
            return run_lookups(partial(client.open_table("items").get, out=out))

    runs = {
        "C++": run_cpp,
        "Python": partial(run_python, None),
        "Python, out=": partial(run_python, np.empty((batch_size, DIMENSION), np.float32)),
    }
    if not options.cache_bytes:
        runs["valkey-py MGET"] = partial(run_lookups, partial(get_valkey_rows, valkey, True))
        runs["valkey-py pipeline"] = partial(run_lookups, partial(get_valkey_rows, valkey, False))
    rounds = [{name: run() for name, run in runs.items()} for _ in range(options.rounds)]
    for name in runs:
        rates = [results[name] for results in rounds]
        ratios = [results[name] / results["C++"] for results in rounds]
        print(
            f"{batch_size:5} ids  {name:18} {statistics.median(rates):10,.0f} rows/s"
            f" ({min(rates):,.0f} to {max(rates):,.0f})  {statistics.median(ratios):4.0%} of C++"
            f" ({min(ratios):.0%} to {max(ratios):.0%})",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rounds", type=int, default=60, help="many short runs average out other load")
    parser.add_argument("--seconds", type=float, default=0.15, help="duration of each run")
    parser.add_argument("--cache-bytes", type=int, default=0, help="a nonzero value omits valkey-py")
    options = parser.parse_args()
    rows = np.random.default_rng().random((ROW_COUNT, DIMENSION), np.float32)
    with (
        tempfile.TemporaryDirectory() as directory,
        start_valkey_cluster(Path(directory)) as valkey,
        batchstore.LocalCluster(SERVER_COUNT, code="simplex7", read_budget=0) as cluster,
    ):
        np.save(rows_file := Path(directory) / "rows.npy", rows)
        cluster.connect().import_table("items", rows_file)
        valkey.mset_nonatomic({str(index): row.tobytes() for index, row in enumerate(rows)})
        for batch_size in (64, 4096):
            compare_clients(cluster.cluster_file, valkey, rows, batch_size, options)


if __name__ == "__main__":
    main()
