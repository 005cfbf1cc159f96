#!/usr/bin/env python3
"""Prints the latencies of the scale model's load while servers and leaders fail. See docs/performance.md."""

import argparse
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from reporting.processes import run_command, run_json_command
from reporting.results import Result

INTERVAL_SECONDS = 0.1  # Of bench's timeline.
LATENCY_BOUND_MS = 100
FAULT_DELAY_SECONDS = 1
SERVERS_PER_HOST = 8  # With --zones. Host 127.1.Z.H is in zone Z.


@dataclass(frozen=True)
class Case:
    server_signal: signal.Signals | None = None
    server_interval_seconds: float = 0
    leader_signal: signal.Signals | None = None  # Sent halfway through the servers.
    seconds: int = 6
    load_factor: int = 1
    restarts_cluster: bool = False  # Kills all nodes, and starts them again at once.
    zone_signal: signal.Signals | None = None  # Sent to all nodes of a zone.
    selects_leader_zone: bool = True


CASES = {
    "healthy": Case(seconds=10),
    "kill": Case(signal.SIGKILL),
    "pause": Case(signal.SIGSTOP),
    "kill_in_turn": Case(signal.SIGKILL, 0.15),
    "pause_in_turn": Case(signal.SIGSTOP, 0.15),
    "kill_leader": Case(leader_signal=signal.SIGKILL),
    "kill_leader_among_pauses": Case(signal.SIGSTOP, 0.15, signal.SIGKILL),
    "overload": Case(load_factor=3),
    "pause_leader": Case(leader_signal=signal.SIGSTOP),
    "restart": Case(seconds=8, restarts_cluster=True),
}
ZONE_CASES = {
    "kill_leader_zone": Case(zone_signal=signal.SIGKILL),
    "pause_leader_zone": Case(zone_signal=signal.SIGSTOP),
    "pause_other_zone": Case(zone_signal=signal.SIGSTOP, selects_leader_zone=False),
}


class Cluster:
    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.options = options
        self.directory = directory
        self.bench_command = [options.executable, "bench", "--cluster", directory / "cluster.toml"]
        self.bench_command += ["--rows", options.rows, "--cache-bytes", 0]

    def run_command(self, *words: object) -> str:
        return run_command([self.options.executable, "cluster", *words, "--dir", self.directory])

    def start_nodes(self) -> None:
        options = self.options
        layout = ["--code", options.code, "--read-budget", options.read_budget]
        if options.zones == 0:
            self.run_command("up", "--servers", options.servers, *layout)
            return
        lines = ["host,servers,zone"]
        for zone in range(options.zones):
            server_count = len(range(zone, options.servers, options.zones))
            for host, first in enumerate(range(0, server_count, SERVERS_PER_HOST), 1):
                lines.append(f"127.1.{zone}.{host},{min(SERVERS_PER_HOST, server_count - first)},{zone}")
        host_file = self.directory / "hosts.csv"
        host_file.write_text("\n".join(lines))
        self.run_command("plan", host_file, "--data-root", self.directory / "data", *layout)
        self.run_command("start-node", *(node["name"] for node in self.get_status()["nodes"]))
        self.wait_until_healthy()

    def get_status(self) -> Result:
        """The exit status is ignored, since it is not 0 while a group is degraded."""
        command = [self.options.executable, "cluster", "status", "--json", "--dir", self.directory]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def wait_until_healthy(self) -> None:
        deadline = time.monotonic() + 120
        while any(node["state"] in ("down", "catching_up") for node in self.get_status()["nodes"]):
            if time.monotonic() > deadline:
                raise TimeoutError("the cluster is not healthy after 120 s")
            time.sleep(0.2)


def get_zone(node: Result) -> str:
    return str(node["address"].split(".")[2])


def list_faults(case: Case, status: Result, fault_limit: int) -> list[tuple[float, Result, signal.Signals]]:
    """Returns each fault's offset in seconds, node and signal, in order."""
    if case.restarts_cluster:
        return [(0, node, signal.SIGKILL) for node in status["nodes"]]
    nodes = [node for node in status["nodes"] if node.get("group") == 0]
    if case.zone_signal:
        (leader_zone,) = (get_zone(node) for node in nodes if node["state"] == "leader")
        zone = leader_zone if case.selects_leader_zone else min({*map(get_zone, nodes)} - {leader_zone})
        return [(0, node, case.zone_signal) for node in status["nodes"] if get_zone(node) == zone]
    faults = []
    if case.server_signal:
        servers = random.sample([node for node in nodes if node["state"] == "in_sync"], fault_limit)
        faults += [
            (index * case.server_interval_seconds, node, case.server_signal)
            for index, node in enumerate(servers)
        ]
    if case.leader_signal:
        (leader,) = (node for node in nodes if node["state"] == "leader")
        faults.append((case.server_interval_seconds * fault_limit / 2, leader, case.leader_signal))
    return sorted(faults, key=lambda fault: fault[0])


def count_evictions(status: Result) -> int:
    return sum(group.get("evictions", 0) for group in status["groups"])


def describe_report(report: Result) -> str:
    timeline = report["timeline"][int(FAULT_DELAY_SECONDS / INTERVAL_SECONDS) :]
    slow_ends = [
        end for end, interval in enumerate(timeline, 1) if interval["batch_p99_ms"] > LATENCY_BOUND_MS
    ]
    figures = [
        report["batch_p99_ms"],
        max(interval["batch_p99_ms"] for interval in timeline),
        1000 * INTERVAL_SECONDS * max(slow_ends, default=0),
        report["write_p50_ms"],
        report["write_p99_ms"],
        max(interval["write_max_ms"] for interval in timeline),
        report["failed_batches"],
        report["failed_writes"],
        report["wrong_rows"] + report["stale_rows"],
    ]
    return " ".join(f"{figure:.0f}" for figure in figures)


def measure_case(cluster: Cluster, case: Case, fault_limit: int) -> str:
    options, status = cluster.options, cluster.get_status()
    faults = list_faults(case, status, fault_limit)
    start_time = time.time() + options.start_delay
    rate = options.rate if case.load_factor == 1 else case.load_factor * options.servers * options.read_budget
    command = [*cluster.bench_command, "--zipf", 1.1, "--rate", rate, "--update-rate", options.update_rate]
    command += ["--workers", options.workers, "--seconds", case.seconds, "--start-at", start_time]
    command += ["--timeout", 30 if case.load_factor == 1 else 2, "--timeline", "--json"]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as bench:
        try:
            for offset_seconds, node, signal_number in faults:
                time.sleep(max(0, start_time + FAULT_DELAY_SECONDS + offset_seconds - time.time()))
                os.kill(node["pid"], signal_number)
            if case.restarts_cluster:
                cluster.run_command("up")
            report = json.loads(bench.communicate()[0])
            eviction_count = (
                count_evictions(cluster.get_status()) - count_evictions(status) if not faults else "-"
            )
        finally:
            for _, node, signal_number in faults:
                if signal_number == signal.SIGSTOP:
                    os.kill(node["pid"], signal.SIGCONT)
    killed_names = [node["name"] for _, node, signal_number in faults if signal_number == signal.SIGKILL]
    if killed_names and not case.restarts_cluster:
        cluster.run_command("start-node", *killed_names)
    cluster.wait_until_healthy()
    return f"{describe_report(report)} {eviction_count}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES | ZONE_CASES, help="default: all that apply")
    parser.add_argument("--executable", type=Path, default=Path("build/release/batchstore"))
    parser.add_argument("--directory", type=Path, help="the parent of the cluster's temporary directory")
    parser.add_argument("--code", default="simplex15,simplex15")
    defaults = {
        "servers": 480,
        "zones": 0,
        "read-budget": 500,
        "rows": 200_000,
        "workers": 300,
        "rate": 150_000,
        "update-rate": 200,
        "start-delay": 5,  # Seconds. Before 0.5.0, the workers needed 20.
    }
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    cases = CASES | ZONE_CASES if options.zones > 1 else CASES
    if not {*(options.cases or ())} <= cases.keys():
        parser.error("the zone cases need --zones 2 or more")
    fault_limit = run_json_command([options.executable, "code", "info", options.code, "--json"])["f"]
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        cluster = Cluster(options, Path(directory))
        try:
            cluster.start_nodes()
            run_command([*cluster.bench_command, "--load-only"])
            cluster.wait_until_healthy()
            print(
                "case; ms: lookup p99, worst interval's p99, recovery, write p50, p99, max; "
                "counts: failed lookups, failed writes, bad rows, evictions"
            )
            for name in options.cases or cases:
                print(name, measure_case(cluster, cases[name], fault_limit), flush=True)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
