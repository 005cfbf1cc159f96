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
from collections.abc import Callable, Iterator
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
def start_valkey(environment: Environment, directory: Path, uses_tls: bool) -> Iterator[Measure]:
    """Start nodes in cluster mode that never meet, so that gossip costs the peer no CPU time."""
    executable = "valkey-server"
    scale = environment.scale
    free_ports = find_free_ports(2 * scale.servers)
    ports, bus_ports = free_ports[::2], free_ports[1::2]
    version = run_command([executable, "--version"]).strip()
    peer: list[object] = [environment.build_directory / "valkey_peer", "--rows", scale.rows]
    peer += ["--ports", ",".join(map(str, ports))]
    peer += ["--tls"] if uses_tls else []
    tls_options = (
        [*create_tls_options(directory), "--tls-session-caching", "no", "--port", 0] if uses_tls else []
    )
    nodes: dict[Path, subprocess.Popen[bytes]] = {}

    def measure_point(point: Point) -> Result:
        command = [*peer, *point.workload.list_options()]
        run_command([*command, "--load-only"])
        process_ids = [process.pid for process in nodes.values()]
        modes = {"MGET": command, "GET": [*command, "--pipelined-gets"]}
        results = {mode: run_with_cpu_usage(arguments, process_ids) for mode, arguments in modes.items()}
        metrics = ("rows_per_second", "rows_per_cpu_second")
        best = {metric: max(result[metric] for result in results.values()) for metric in metrics}
        return best | {"modes": results, "version": version}

    try:
        for port, bus_port in zip(ports, bus_ports, strict=True):
            node_file = directory / f"{port}.conf"
            node_file.write_text(f"{port:040x} :0@0 myself,master - 0 0 0 connected 0-16383\n")
            log_file = directory / f"{port}.log"
            log_file.touch()
            command = [executable, "--bind", "127.0.0.1", "--dir", directory, "--save", ""]
            command += [*tls_options, "--tls-port" if uses_tls else "--port", port]
            command += ["--cluster-enabled", "yes", "--cluster-port", bus_port, "--logfile", log_file]
            nodes[log_file] = subprocess.Popen([*map(str, command), "--cluster-config-file", node_file])
            # As batchstore's servers do without a read budget.
            os.sched_setscheduler(nodes[log_file].pid, os.SCHED_BATCH, os.sched_param(0))
        for log_file, process in nodes.items():
            wait_for_log_line(process, log_file, "Cluster state changed: ok")
        yield lambda points: (measure_point(point) for point in points)
    finally:
        for process in nodes.values():
            process.kill()
        for process in nodes.values():
            process.wait()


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
