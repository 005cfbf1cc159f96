"""Measures the limits of the client beside Valkey's, on loopback. Needs 32 idle cores and valkey-server.

`rate` is one client process with 2 or 8 lookups of 4,096 uniform ids in flight, from C++ and, if the package
is installed, from Python. The servers have all rows in memory. `cache` is the first load on a table of 1 GiB,
with caches of 8 and 256 MiB. `cost` has many clients, encryption and a read budget.
Each line has thousand rows/s, the CPU microseconds per row of clients + nodes, and the ratios of the rows per
second and per CPU-second: to Valkey, or in `cache` to no cache.
The C++ clients check every row. Python checks its last lookups.
"""

import argparse
import collections
import contextlib
import importlib.util
import itertools
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from reporting.processes import (
    BenchmarkError,
    Result,
    get_cpu_seconds,
    run_cluster,
    run_json_command,
    run_with_cpu_usage,
)
from reporting.systems import measure_valkey, run_valkey_nodes

RATE_ROW_COUNT = 100_000
SYMBOL_CACHE_BYTES = 128 << 20
LARGE_BATCH = 4096
WARMUP_SECONDS = 0.7
CACHE_WARMUP_SECONDS = 1.5


@dataclass(frozen=True)
class Systems:
    """A cluster, and as many Valkey nodes as it has servers."""

    options: argparse.Namespace
    cluster_file: Path
    process_ids: list[int]
    valkey_nodes: dict[int, int]
    is_encrypted: bool

    def measure_valkey(self, load: Sequence[object]) -> Result:
        arguments = [*load, "--seconds", self.options.seconds / 2]
        result = measure_valkey(self.options.build_directory, self.valkey_nodes, self.is_encrypted, arguments)
        best: Result = max(result["modes"].values(), key=lambda mode: mode["rows_per_cpu_second"])
        return best | {"best_rate": result["rows_per_second"]}

    def measure_bench(
        self, executable: Path, load: Sequence[object], warmup_seconds: float = WARMUP_SECONDS
    ) -> Result:
        command = [executable, "bench", "--cluster", self.cluster_file, "--json", *load]
        command += ["--warmup", warmup_seconds, "--seconds", self.options.seconds]
        result = run_with_cpu_usage(command, self.process_ids)
        if errors := {
            key: result[key] for key in ("wrong_rows", "stale_rows", "failed_batches") if result[key]
        }:
            raise BenchmarkError(f"bench reported {errors}")
        return result

    def measure_python(self, row_bytes: int, in_flight: int) -> Result:
        import batchstore

        with batchstore.connect(self.cluster_file, cache_bytes=0) as client:
            (name,) = (
                info.name
                for info in client.list_tables()
                if info.dim * np.dtype(info.dtype).itemsize == row_bytes
            )
            table = client.open_table(name)
            batches = np.random.default_rng().integers(table.row_count, size=(1024, LARGE_BATCH))
            futures = collections.deque(table.prefetch(ids) for ids in batches[-in_flight:])
            count = 0
            for seconds in (WARMUP_SECONDS, self.options.seconds):
                first_count, start_time = count, time.perf_counter()
                cpu_seconds = time.process_time(), get_cpu_seconds(self.process_ids)
                while (elapsed := time.perf_counter() - start_time) < seconds:
                    futures.append(table.prefetch(batches[count % len(batches)], futures.popleft().result()))
                    count += 1
            result = {
                "rows_per_second": (count - first_count) * LARGE_BATCH / elapsed,
                "seconds": elapsed,
                "client_cpu_seconds": time.process_time() - cpu_seconds[0],
                "server_cpu_seconds": get_cpu_seconds(self.process_ids) - cpu_seconds[1],
            }
            for index, future in enumerate(futures, count - len(futures)):
                expected = [table.get(ids) for ids in batches[index % len(batches)].reshape(-1, 64)]
                if future.result().tobytes() != np.concatenate(expected).tobytes():
                    raise BenchmarkError("a large lookup from Python differs from small lookups of its ids")
            return result


@contextlib.contextmanager
def start_systems(
    options: argparse.Namespace,
    server_count: int,
    read_budget: int,
    is_encrypted: bool,
    has_valkey: bool = True,
) -> Iterator[Systems]:
    executable = str(options.build_directory / "batchstore")
    layout = ["--servers", server_count, "--read-budget", read_budget, *["--encrypt"] * is_encrypted]
    layout += [f"--set=limits.symbol_cache_bytes={SYMBOL_CACHE_BYTES}"]
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as directory,
        tempfile.TemporaryDirectory(dir=options.dir) as valkey_directory,
        run_cluster(executable, directory, layout),
        run_valkey_nodes(server_count * has_valkey, Path(valkey_directory), is_encrypted) as valkey_nodes,
    ):
        nodes = run_json_command([executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
        process_ids = [node["pid"] for node in nodes if node["pid"]]
        yield Systems(options, Path(directory) / "cluster.toml", process_ids, valkey_nodes, is_encrypted)


def print_result(name: str, result: Result, reference: Result) -> None:
    def get_costs(result: Result) -> tuple[float, float]:
        row_count = result["rows_per_second"] * result["seconds"]
        return 1e6 * result["client_cpu_seconds"] / row_count, 1e6 * result["server_cpu_seconds"] / row_count

    rate, reference_rate = (each.get("best_rate", each["rows_per_second"]) for each in (result, reference))
    costs = get_costs(result)
    ratios = f"x{rate / reference_rate:.2f} x{sum(get_costs(reference)) / sum(costs):.2f}"
    print(f"{name} {rate / 1000:.0f}k {costs[0]:.2f}+{costs[1]:.2f} {ratios}", flush=True)


def list_clients(options: argparse.Namespace) -> dict[str, Path]:
    return {"C++": options.build_directory / "batchstore"} | ({"old": options.old} if options.old else {})


def make_single_load(row_count: int, row_bytes: int, in_flight: int) -> list[object]:
    table = ["--rows", row_count, "--row-bytes", row_bytes]
    return [*table, "--workers", 1, "--batch", LARGE_BATCH, "--in-flight", in_flight]


def measure_rates(options: argparse.Namespace, is_encrypted: bool) -> None:
    with start_systems(options, options.rate_servers, 0, is_encrypted) as systems:
        for row_bytes, in_flight in itertools.product(options.row_bytes, options.in_flight):
            load = make_single_load(RATE_ROW_COUNT, row_bytes, in_flight)
            name = f"{row_bytes}B{' enc' * is_encrypted} f{in_flight}"
            valkey = systems.measure_valkey(load)
            print_result(f"{name} Valkey", valkey, valkey)
            for client, executable in list_clients(options).items():
                result = systems.measure_bench(executable, [*load, "--cache-bytes", 0])
                print_result(f"{name} {client}", result, valkey)
            if importlib.util.find_spec("batchstore"):
                print_result(f"{name} Python", systems.measure_python(row_bytes, in_flight), valkey)


def measure_caches(options: argparse.Namespace) -> None:
    for row_bytes in options.row_bytes:
        with start_systems(options, options.rate_servers, 0, is_encrypted=False, has_valkey=False) as systems:
            load = make_single_load(options.table_bytes // row_bytes, row_bytes, in_flight=2)
            for client, executable in list_clients(options).items():
                uncached = systems.measure_bench(
                    executable, [*load, "--cache-bytes", 0], CACHE_WARMUP_SECONDS
                )
                for mebibytes in (8, 256):
                    result = systems.measure_bench(
                        executable, [*load, "--cache-bytes", mebibytes << 20], CACHE_WARMUP_SECONDS
                    )
                    print_result(f"{row_bytes}B {client} cache {mebibytes}", result, uncached)


def measure_costs(options: argparse.Namespace) -> None:
    with start_systems(options, options.cost_servers, options.read_budget, is_encrypted=True) as systems:
        for batch_size, worker_count in zip((64, LARGE_BATCH), options.workers, strict=True):
            load = ["--rows", 50_000, "--workers", worker_count, "--batch", batch_size, "--in-flight", 1]
            valkey = systems.measure_valkey(load)
            print_result(f"{batch_size} ids Valkey", valkey, valkey)
            for client, executable in list_clients(options).items():
                result = systems.measure_bench(executable, [*load, "--cache-bytes", 0])
                print_result(f"{batch_size} ids {client}", result, valkey)


SUITES: dict[str, Callable[[argparse.Namespace], None]] = {
    "rate": partial(measure_rates, is_encrypted=False),
    "encrypted-rate": partial(measure_rates, is_encrypted=True),
    "cache": measure_caches,
    "cost": measure_costs,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="has batchstore and valkey_peer")
    parser.add_argument("--suites", nargs="+", choices=SUITES, default=SUITES)
    parser.add_argument("--old", type=Path, help="another batchstore executable, whose client also runs")
    parser.add_argument("--seconds", type=float, default=1.0)
    parser.add_argument("--row-bytes", type=int, nargs="+", default=[512, 4096], help="of `rate` and `cache`")
    parser.add_argument("--in-flight", type=int, nargs="+", default=[2, 8], help="of `rate`")
    parser.add_argument("--table-bytes", type=int, default=1 << 30, help="of `cache`")
    parser.add_argument("--rate-servers", type=int, default=15)
    parser.add_argument("--cost-servers", type=int, default=49)
    parser.add_argument("--read-budget", type=int, default=100_000, help="of `cost`")
    parser.add_argument("--workers", type=int, nargs=2, default=[100, 32], help="of `cost`, for both batches")
    parser.add_argument("--dir", default="/dev/shm", help="parent of the temporary data directories")
    options = parser.parse_args()
    for suite in options.suites:
        SUITES[suite](options)


if __name__ == "__main__":
    main()
