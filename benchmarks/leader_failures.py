#!/usr/bin/env python3
"""Measures how long a failed or slow leader, and the peak failure, delay lookups. See docs/performance.md.

The defaults need 32 idle cores. The cases that drop packets need nft and a network namespace of their own, as
from `unshare --net --map-root-user`.
"""

import argparse
import contextlib
import dataclasses
import json
import math
import os
import random
import signal
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Generator
from pathlib import Path

from reporting.processes import BenchmarkError, Result, run_cluster, run_command

INTERVAL_SECONDS = 0.1  # Of bench's timeline.
STABLE_INTERVAL_COUNT = 10
FAULT_SECOND = 4  # A leader shortens its takeover timeout after about 3 s without a pause.
RUN_SECONDS = 10  # With the next start, this outlasts the takeover backoff.
WARMUP_SECONDS = 2
# The peak failure loses 24 of 480 servers and slows 5.
LOST_SERVER_SHARE = 24 / 480
SLOW_SERVER_SHARE = 5 / 480


@dataclasses.dataclass(frozen=True)
class Load:
    server_count: int
    read_budget: int
    row_count: int
    row_bytes: int
    worker_count: int
    rate: int
    update_rate: int
    bound_ms: int
    options: str


LOADS = {
    "small": Load(480, 5000, 200_000, 4096, 300, 150_000, 200, 50, "--zipf 1.1"),
    "slice": Load(49, 100_000, 400_000, 2048, 400, 3_000_000, 10_000, 50, "--zipf 0.6 --batch 4096"),
}
UPDATE_CALLS_PER_SECOND = 200

Fault = Callable[[Result], contextlib.AbstractContextManager[None]]


@contextlib.contextmanager
def kill_node(node: Result) -> Generator[None, None, None]:
    os.kill(node["pid"], signal.SIGKILL)
    yield


@contextlib.contextmanager
def pause_node(node: Result) -> Generator[None, None, None]:
    os.kill(node["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(node["pid"], signal.SIGCONT)


@contextlib.contextmanager
def starve_node(node: Result) -> Generator[None, None, None]:
    """Stops the process for 80 ms of every 100 ms, as a CPU quota would."""
    has_ended = threading.Event()

    def repeat_pauses() -> None:
        while not has_ended.wait(0.02):
            with pause_node(node):
                time.sleep(0.08)

    thread = threading.Thread(target=repeat_pauses)
    thread.start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def list_packet_matches(node: Result) -> list[str]:
    """Returns nft expressions for the node's listening port and its open sockets, in both directions."""
    inodes = set()
    for descriptor in Path(f"/proc/{node['pid']}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            inodes.add(descriptor.readlink().name.removeprefix("socket:[").removesuffix("]"))
    listening_port = node["address"].rpartition(":")[2]
    matches = [f"th {side} {listening_port}" for side in ("sport", "dport")]
    for protocol in ("tcp", "udp"):
        rows = map(str.split, Path(f"/proc/net/{protocol}").read_text().splitlines()[1:])
        pairs = {(int(row[1][-4:], 16), int(row[2][-4:], 16)) for row in rows if row[9] in inodes}
        pairs = {pair for pair in pairs if pair[0] != int(listening_port)}
        # TCP connections to different peers can share a local port.
        if protocol == "tcp":
            elements = ", ".join(f"{local} . {remote}, {remote} . {local}" for local, remote in pairs)
            matches.append(f"tcp sport . tcp dport {{ {elements} }}")
        elif pairs:
            elements = ", ".join(str(local) for local, _ in pairs)
            matches += [f"udp {side} {{ {elements} }}" for side in ("sport", "dport")]
    return matches


@contextlib.contextmanager
def drop_packets(node: Result, percent: int) -> Generator[None, None, None]:
    action = "drop" if percent == 100 else f"numgen random mod 100 < {percent} drop"
    rules = "\n".join(f"{match} {action}" for match in node["packet_matches"])
    script = f"table inet fault {{\nchain input {{\ntype filter hook input priority 0\n{rules}\n}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
    try:
        yield
    finally:
        run_command(["nft", "delete", "table", "inet", "fault"])


LEADER_FAULTS: dict[str, Fault] = {
    "healthy": lambda _: contextlib.nullcontext(),
    "kill": kill_node,
    "pause": pause_node,
    "cut_off": lambda node: drop_packets(node, 100),
    "starve": starve_node,
    "packet_loss": lambda node: drop_packets(node, 5),
    "peak": pause_node,
}
FIREWALL_CASES = {"cut_off", "packet_loss"}


class Cluster:
    def __init__(self, options: argparse.Namespace, load: Load, directory: str) -> None:
        self.executable = options.executable
        self.scale = options.scale
        self.load = load
        self.directory = directory
        self.bench_command = [self.executable, "bench", "--cluster", f"{directory}/cluster.toml"]
        self.bench_command += ["--rows", round(load.row_count * self.scale), "--row-bytes", load.row_bytes]

    def list_nodes(self) -> list[Result]:
        """The exit status is ignored, since it is not 0 while a group is degraded."""
        command = [self.executable, "cluster", "status", "--json", "--dir", self.directory]
        nodes: list[Result] = json.loads(subprocess.run(command, capture_output=True).stdout)["nodes"]
        return nodes

    def find_leader(self) -> Result:
        return next(node for node in self.list_nodes() if node["state"] == "leader" and node["group"] == 0)

    def restore_nodes(self) -> None:
        run_command([self.executable, "cluster", "up", "--dir", self.directory])
        deadline = time.monotonic() + 120
        while any(node["state"] in ("down", "catching_up") for node in self.list_nodes()):
            if time.monotonic() > deadline:
                raise TimeoutError("the cluster is not healthy after 120 s")
            time.sleep(0.2)

    def start_bench(
        self, share: float, start_time: float, seconds: int, *, is_warm: bool, has_updates: bool
    ) -> subprocess.Popen[str]:
        """Starts `share` of the clients, with as much of the lookup rate."""
        load, scale = self.load, self.scale
        command = [*self.bench_command, *load.options.split(), "--cache-bytes", 0, "--timeline", "--json"]
        command += ["--workers", math.ceil(load.worker_count * scale * share), "--timeout", 5]
        command += ["--rate", load.rate * scale * share, "--seconds", seconds, "--start-at", start_time]
        command += ["--warmup", WARMUP_SECONDS, "--warmup-in-flight", 1] * is_warm
        if has_updates:
            command += ["--update-rate", load.update_rate * scale]
            command += ["--update-batch", load.update_rate // UPDATE_CALLS_PER_SECOND]
        return subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True)


def start_clients(cluster: Cluster, start_time: float, restarts_half: bool) -> list[subprocess.Popen[str]]:
    """Restarted clients are new processes that have read the catalog, and have no connection to a server."""
    if not restarts_half:
        return [cluster.start_bench(1, start_time, RUN_SECONDS, is_warm=True, has_updates=True)]
    return [
        cluster.start_bench(0.5, start_time, RUN_SECONDS, is_warm=True, has_updates=True),
        cluster.start_bench(0.5, start_time, FAULT_SECOND, is_warm=True, has_updates=False),
        cluster.start_bench(
            0.5, start_time + FAULT_SECOND, RUN_SECONDS - FAULT_SECOND, is_warm=False, has_updates=False
        ),
    ]


def list_server_faults(cluster: Cluster) -> list[tuple[Fault, Result]]:
    members = [node for node in cluster.list_nodes() if node["state"] == "in_sync" and node["group"] == 0]
    faults: list[Fault] = [pause_node] * math.ceil(cluster.load.server_count * LOST_SERVER_SHARE)
    faults += [starve_node] * math.ceil(cluster.load.server_count * SLOW_SERVER_SHARE)
    return list(zip(faults, random.sample(members, len(faults)), strict=True))


def merge_timelines(reports: list[Result], start_time: float, key: str) -> list[float]:
    """Returns the highest value of any report in each interval since `start_time`."""
    values = [0.0] * round(RUN_SECONDS / INTERVAL_SECONDS)
    for report in reports:
        offset = round((report["start_time"] - start_time) / INTERVAL_SECONDS)
        for index, interval in enumerate(report["timeline"], offset):
            if index < len(values):
                values[index] = max(values[index], interval[key] or 0)
    return values


def describe_reports(reports: list[Result], start_time: float, bound_ms: int) -> str:
    fault_index = round(FAULT_SECOND / INTERVAL_SECONDS)
    p99s = merge_timelines(reports, start_time, "batch_p99_ms")
    is_late = [p99 > bound_ms for p99 in p99s[fault_index:]]
    stable_indexes = range(len(is_late) - STABLE_INTERVAL_COUNT + 1)
    recovery = next(
        (index for index in stable_indexes if not any(is_late[index:][:STABLE_INTERVAL_COUNT])), None
    )
    figures = {
        "p99_before_ms": sorted(p99s[:fault_index])[fault_index // 2],
        "slowest_lookup_ms": max(merge_timelines(reports, start_time, "batch_max_ms")[fault_index - 1 :]),
        "slowest_write_ms": max(merge_timelines(reports, start_time, "write_max_ms")[fault_index - 1 :]),
        "recovery_ms": math.inf if recovery is None else 1000 * INTERVAL_SECONDS * recovery,
        "late_intervals": sum(is_late),
        "p99_after_ms": sorted(p99s[-fault_index:])[fault_index // 2],
        "failed_calls": sum(report["failed_batches"] for report in reports),
        "bad_rows": sum(report["wrong_rows"] + report["stale_rows"] for report in reports),
    }
    return " ".join(f"{name}={figure:.0f}" for name, figure in figures.items())


def measure_case(cluster: Cluster, name: str, start_delay: float) -> str:
    leader = cluster.find_leader()
    faults = [(LEADER_FAULTS[name], leader), *(list_server_faults(cluster) if name == "peak" else [])]
    start_time = time.time() + start_delay
    with contextlib.ExitStack() as stack:
        benches = [stack.enter_context(bench) for bench in start_clients(cluster, start_time, name == "peak")]
        time.sleep(start_time + FAULT_SECOND - 1 - time.time())
        leader["packet_matches"] = list_packet_matches(leader) if name in FIREWALL_CASES else []
        time.sleep(max(0, start_time + FAULT_SECOND - time.time()))
        with contextlib.ExitStack() as active_faults:
            for fault, node in faults:
                active_faults.enter_context(fault(node))
            time.sleep(max(0, start_time + RUN_SECONDS - time.time()))
        outputs = [bench.communicate()[0] for bench in benches]
    if not all(outputs):
        raise BenchmarkError(
            f"bench printed no report; if it started late, raise --start-delay above {start_delay}"
        )
    reports = list(map(json.loads, outputs))
    cluster.restore_nodes()
    is_replaced = cluster.find_leader()["name"] != leader["name"]
    return f"{describe_reports(reports, start_time, cluster.load.bound_ms)} replaced={is_replaced:d}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("load", choices=LOADS)
    parser.add_argument("--cases", nargs="+", choices=LEADER_FAULTS, default=list(LEADER_FAULTS))
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="of the rows, the clients and their rates")
    parser.add_argument("--servers", type=int, help="default: those of the load")
    parser.add_argument("--read-budget", type=int, help="default: that of the load")
    parser.add_argument(
        "--start-delay", type=float, default=8, help="seconds for the clients' start and warm-up"
    )
    parser.add_argument("--dir", default="/dev/shm", help="parent of the temporary data directory")
    options = parser.parse_args()
    load = LOADS[options.load]
    load = dataclasses.replace(load, server_count=options.servers or load.server_count)
    if [name for _, name in socket.if_nameindex()] == ["lo"]:
        run_command(["ip", "link", "set", "lo", "up"])
    elif FIREWALL_CASES & {*options.cases}:
        parser.error(
            f"the cases {' and '.join(sorted(FIREWALL_CASES))} need a network namespace with only lo"
        )
    layout = ["--servers", load.server_count, "--read-budget", options.read_budget or load.read_budget]
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as directory,
        run_cluster(options.executable, directory, layout),
    ):
        cluster = Cluster(options, load, directory)
        run_command([*cluster.bench_command, "--load-only"])
        for name in options.cases * options.repeats:
            print(name, measure_case(cluster, name, options.start_delay), flush=True)


if __name__ == "__main__":
    main()
