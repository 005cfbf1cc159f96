"""The systems under test. Each context manager starts one, yields a function that measures points on it,
and stops it."""

import contextlib
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from reporting.matrix import NO_COPIES_SUFFIX, SOCKETS, TLS_SUFFIX, VALKEY, WORKERS_PER_HOST, Point, Scale
from reporting.processes import (
    BenchmarkError,
    Result,
    ResultStream,
    run_command,
    run_json_command,
    run_with_cpu_usage,
    stream_results,
)

# Measures points that agree in client_options, has_cache and down_count.
Measure = Callable[[list[Point]], ResultStream]

COLD_WARMUP_FACTOR = 4
EVICTION_WAIT_SECONDS = 2
VALKEY_EXECUTABLE = "valkey-server"
VALKEY_START_TIMEOUT_SECONDS = 60


@dataclass(frozen=True)
class Environment:
    scale: Scale
    build_directory: Path
    data_directory: Path


def format_load_options(point: Point, scale: Scale, is_cache_cold: bool) -> str:
    options = point.workload.load_options
    if point.initial_rate:
        options += f" --rate {point.initial_rate:g}"
    if point.has_cache:
        # The workers share the token rate, so the time to fill their caches is proportional to their number.
        worker_fraction = point.workload.get_numeric_option("--workers") / scale.workers
        seconds = scale.warmup_seconds * worker_fraction * (COLD_WARMUP_FACTOR if is_cache_cold else 1)
        in_flight = point.workload.get_numeric_option("--in-flight") or 2
        options += f" --warmup {seconds:g} --warmup-in-flight {in_flight:g}"
    elif point.read_budget == 0:
        # Each of a worker's connections needs a read over TCP before it carries datagrams.
        options += f" --warmup {max(0.5, point.workload.get_numeric_option('--workers') / 100):g}"
    return options


def list_bench_options(points: list[Point], scale: Scale) -> list[object]:
    first_skewed = next((point for point in points if point.workload.get_numeric_option("--zipf")), None)
    loads = [format_load_options(point, scale, is_cache_cold=point is first_skewed) for point in points]
    return [
        *("--rows", scale.rows, "--cache-bytes", scale.cache_bytes if points[0].has_cache else 0),
        *(("--workers-per-host", WORKERS_PER_HOST) if points[0].has_cache else ()),
        *points[0].workload.client_options.split(),
        *loads[0].split(),
        *(f"--then={load}" for load in loads[1:]),
    ]


def kill_servers(nodes: list[Result], down_count: int) -> None:
    """Kill random members of group 0 until `down_count` servers are down, and clear their pids."""
    servers = [node for node in nodes if node["role"] == "server"]
    missing_count = down_count - sum(node["pid"] is None for node in servers)
    members = [node for node in servers if node["pid"] and node["group"] == 0 and node["state"] == "in_sync"]
    for node in random.sample(members, missing_count):
        os.kill(node["pid"], signal.SIGKILL)
        node["pid"] = None
    time.sleep(EVICTION_WAIT_SECONDS if missing_count else 0)


@contextlib.contextmanager
def start_batchstore(environment: Environment, first: Point, directory: Path) -> Iterator[Measure]:
    executable, scale = environment.build_directory / "batchstore", environment.scale
    server_count = scale.servers * first.server_factor
    spec = first.layout.removesuffix(TLS_SUFFIX).removesuffix(NO_COPIES_SUFFIX)
    code = run_json_command([executable, "code", "info", spec, "--servers", server_count, "--json"])
    code.pop("generator_columns", None)
    file_system = run_command(["df", "--output=fstype", directory]).split()[-1]
    options = ["--servers", server_count, "--code", spec, "--read-budget", first.read_budget]
    options += ["--set=limits.hot_copy_bytes=0"] if NO_COPIES_SUFFIX in first.layout else []
    options += ["--encrypt"] if first.layout.endswith(TLS_SUFFIX) else []
    # Spares must not replace the servers that a workload has killed.
    options += [f"--set={setting}" for setting in ("timing.replacement_delay_ms=3600000", *first.settings)]

    def measure_points(points: list[Point]) -> ResultStream:
        nodes = run_json_command([executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
        kill_servers(nodes, points[0].workload.down_count)
        command = [executable, "bench", "--cluster", directory / "cluster.toml", "--json"]
        process_ids = [node["pid"] for node in nodes if node["pid"]]
        results = stream_results([*command, *list_bench_options(points, scale)], process_ids)
        with contextlib.closing(results):
            for result in results:
                if result["wrong_rows"] or result["stale_rows"]:
                    raise BenchmarkError(f"{result['wrong_rows']} wrong, {result['stale_rows']} stale rows")
                yield result | {"code": code, "file_system": file_system}

    try:
        run_command([executable, "cluster", "up", "--dir", directory, *options])
        yield measure_points
    finally:
        if (directory / "cluster.toml").exists():
            run_command([executable, "cluster", "down", "--dir", directory])


def find_free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [listener.getsockname()[1] for listener in sockets]


def wait_for_log_line(process: subprocess.Popen[bytes], log_file: Path, text: str) -> None:
    deadline = time.monotonic() + VALKEY_START_TIMEOUT_SECONDS
    while not (log_file.exists() and text in log_file.read_text()):
        if process.poll() is not None or time.monotonic() > deadline:
            raise BenchmarkError(f"a Valkey node did not log {text!r}:\n{log_file.read_text()}")
        time.sleep(0.05)


def create_tls_options(directory: Path) -> list[object]:
    key_file, certificate_file = directory / "key.pem", directory / "certificate.pem"
    command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=valkey"
    run_command([*command.split(), "-keyout", key_file, "-out", certificate_file])
    return ["--tls-key-file", key_file, "--tls-cert-file", certificate_file, "--tls-auth-clients", "no"]


@contextlib.contextmanager
def run_valkey_nodes(node_count: int, directory: Path, uses_tls: bool) -> Iterator[dict[int, int]]:
    """Yield the process id of each node by its port.

    The nodes are in cluster mode but never meet, so that gossip costs the peer no CPU time.
    """
    free_ports = find_free_ports(2 * node_count)
    ports, bus_ports = free_ports[::2], free_ports[1::2]
    tls_options = (
        [*create_tls_options(directory), "--tls-session-caching", "no", "--port", 0] if uses_tls else []
    )
    nodes: dict[int, subprocess.Popen[bytes]] = {}
    try:
        for port, bus_port in zip(ports, bus_ports, strict=True):
            node_file = directory / f"{port}.conf"
            node_file.write_text(f"{port:040x} :0@0 myself,master - 0 0 0 connected 0-16383\n")
            log_file = directory / f"{port}.log"
            log_file.touch()
            command = [VALKEY_EXECUTABLE, "--bind", "127.0.0.1", "--dir", directory, "--save", ""]
            command += [*tls_options, "--tls-port" if uses_tls else "--port", port]
            command += ["--cluster-enabled", "yes", "--cluster-port", bus_port, "--logfile", log_file]
            nodes[port] = subprocess.Popen([*map(str, command), "--cluster-config-file", node_file])
            # As batchstore's servers do without a read budget.
            os.sched_setscheduler(nodes[port].pid, os.SCHED_BATCH, os.sched_param(0))
        for port, process in nodes.items():
            wait_for_log_line(process, directory / f"{port}.log", "Cluster state changed: ok")
        yield {port: process.pid for port, process in nodes.items()}
    finally:
        for process in nodes.values():
            process.kill()
        for process in nodes.values():
            process.wait()


def measure_valkey(
    build_directory: Path, nodes: dict[int, int], uses_tls: bool, options: Sequence[object]
) -> Result:
    """Load the rows, and return the better figures of MGET and pipelined GET. `options` are valkey_peer's."""
    command = [build_directory / "valkey_peer", "--ports", ",".join(map(str, nodes)), *options]
    command += ["--tls"] if uses_tls else []
    run_command([*command, "--load-only"])
    modes = {"MGET": command, "GET": [*command, "--pipelined-gets"]}
    results = {mode: run_with_cpu_usage(arguments, list(nodes.values())) for mode, arguments in modes.items()}
    metrics = ("rows_per_second", "rows_per_cpu_second")
    best = {metric: max(result[metric] for result in results.values()) for metric in metrics}
    return best | {"modes": results, "version": run_command([VALKEY_EXECUTABLE, "--version"]).strip()}


@contextlib.contextmanager
def start_valkey(environment: Environment, directory: Path, uses_tls: bool) -> Iterator[Measure]:
    def measure_point(point: Point) -> Result:
        options = ["--rows", environment.scale.rows, *point.workload.list_options()]
        return measure_valkey(environment.build_directory, nodes, uses_tls, options)

    with run_valkey_nodes(environment.scale.servers, directory, uses_tls) as nodes:
        yield lambda points: (measure_point(point) for point in points)


@contextlib.contextmanager
def start_system(environment: Environment, first: Point) -> Iterator[Measure]:
    """Start the system for the cluster key of `first`."""
    if first.layout == SOCKETS:
        command = [environment.build_directory / "socket_roofline", "--servers", environment.scale.servers]
        yield lambda points: (
            run_with_cpu_usage([*command, *point.workload.list_options()], []) for point in points
        )
        return
    with tempfile.TemporaryDirectory(prefix="batchstore-", dir=environment.data_directory) as name:
        if first.layout.removesuffix(TLS_SUFFIX) == VALKEY:
            system = start_valkey(environment, Path(name), first.layout.endswith(TLS_SUFFIX))
        else:
            system = start_batchstore(environment, first, Path(name))
        with system as measure_points:
            yield measure_points
