#!/usr/bin/env python3
"""Measures the scale model: 480 servers at a budget of 500, and 300 workers that are new in each case.

Needs an otherwise idle 32-core machine, since it counts the CPU time of all processes.
TMPDIR selects the disk.
"""

import argparse
import contextlib
import itertools
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from reporting.processes import BenchmarkError, get_cpu_seconds

SERVER_COUNT = 480
WORKERS = ("--workers", 300, "--seed", 1)
START_DELAY_SECONDS = 5
IDLE_DELAY_SECONDS = 5  # A group sends fewer heartbeats once it has been idle for a while.
LEGACY_START_DELAY_SECONDS = 20  # Before 0.5.0, each worker opens a TCP connection to each server.
LOOKUPS = "--zipf 1.1 --update-rate 200 --cache-bytes 0 --rate"
CACHES = "--zipf 1.1 --update-rate 200 --workers-per-host 8 --cache-bytes"
CASES = {
    "updates": "--zipf 0 --update-rate 200 --cache-bytes 0 --rate 64",
    "reference": f"{LOOKUPS} 150000",
    "busy": f"{LOOKUPS} 210000",
    "roofline": f"{LOOKUPS} 290000",
    "overload": f"{LOOKUPS} 600000",
    "caches": f"{CACHES} {24 << 20} --rate 800000",
    "tenfold_updates": "--zipf 1.1 --update-rate 2000 --cache-bytes 0 --rate 150000",
}
WARM_CASES = {
    "warm_small_caches": f"{CACHES} {24 << 20} --rate 1100000 --warmup 15",
    "warm_large_caches": f"{CACHES} {64 << 20} --rate 1200000 --warmup 15",
}
REPORT_FIELDS = {
    "p50": "batch_p50_ms",
    "p99": "batch_p99_ms",
    "write_p99": "write_p99_ms",
    "failed": "failed_batches",
    "hedges": "hedged_reads",
    "busy": "busy_replies",
    "wrong": "wrong_rows",
    "stale": "stale_rows",
}


def read_process_cpu_seconds() -> dict[str, float]:
    """/proc/stat is sampled on the kernel's tick, and misses work that is periodic too."""
    seconds = {}
    for process_id in filter(str.isdigit, (path.name for path in Path("/proc").iterdir())):
        with contextlib.suppress(BenchmarkError):
            seconds[process_id] = get_cpu_seconds([int(process_id)])
    return seconds


def measure_busy_cores(seconds: float) -> float:
    """Omits the processes that exit meanwhile."""
    initial = read_process_cpu_seconds()
    time.sleep(seconds)
    return sum(value - initial.get(key, 0) for key, value in read_process_cpu_seconds().items()) / seconds


def pin_processes(process_ids: list[int]) -> None:
    """Binds each process to one core, and leaves a tenth of the cores to the coordinators and gateways."""
    cores = sorted(os.sched_getaffinity(0))
    for process_id, core in zip(process_ids, itertools.cycle(cores[len(cores) // 10 :]), strict=False):
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):  # The thread has ended.
                os.sched_setaffinity(int(thread.name), [core])


def list_child_processes(parent_id: int) -> list[int]:
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if f"\nPPid:\t{parent_id}\n" in (path / "status").read_text():
                process_ids.append(int(path.name))
    return process_ids


class ScaleModel:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self.bench = ("bench", "--cluster", directory / "cluster.toml", "--rows", 200_000)
        version = tuple(map(int, self.run_command("--version").split(b".")[:2]))
        self.start_delay_seconds = START_DELAY_SECONDS if version >= (0, 5) else LEGACY_START_DELAY_SECONDS

    def start_command(self, *arguments: object) -> "subprocess.Popen[bytes]":
        return subprocess.Popen([self.executable, *map(str, arguments)], stdout=subprocess.PIPE)

    def run_command(self, *arguments: object) -> bytes:
        command = [str(argument) for argument in (self.executable, *arguments)]
        return subprocess.run(command, capture_output=True, check=True).stdout

    def count_evictions(self) -> int:
        """Returns the evictions by the present leaders."""
        status = json.loads(self.run_command("cluster", "status", "--dir", self.directory, "--json"))
        return sum(group["evictions"] for group in status["groups"])

    def run_warm_case(self, options: str, seconds: int) -> dict[str, Any]:
        timing = ("--seconds", seconds, "--timeout", 5)
        report = json.loads(self.run_command(*self.bench, *options.split(), *timing, *WORKERS, "--json"))
        fields = {"rows/s": "rows_per_second", **REPORT_FIELDS, "sustained": "sustained"}
        return {name: report[field] or 0 for name, field in fields.items()}

    def list_server_processes(self) -> list[int]:
        status = json.loads(self.run_command("cluster", "status", "--dir", self.directory, "--json"))
        return [node["pid"] for node in status["nodes"] if node["role"] == "server"]

    def run_case(self, options: str, seconds: int, pins_workers: bool) -> dict[str, Any]:
        start_time = time.time() + self.start_delay_seconds
        timing = ("--seconds", seconds, "--timeout", 5, "--start-at", start_time)
        process = self.start_command(*self.bench, *options.split(), *timing, *WORKERS, "--timeline", "--json")
        if pins_workers:
            time.sleep(start_time - 1 - time.time())
            pin_processes(list_child_processes(process.pid))
        time.sleep(start_time + 2 - time.time())
        busy_cores = measure_busy_cores(seconds - 2.5)  # Ends before the workers exit.
        report = json.loads(process.communicate()[0])
        steady_intervals = report["timeline"][20 : 10 * seconds]
        return {
            "rows/s": sum(interval["verified_rows"] for interval in steady_intervals) / (seconds - 2),
            **{name: report[field] for name, field in REPORT_FIELDS.items()},
            "cpu_ms/s": 1000 * busy_cores,
            "worker_cpu_ms/s": 1000 * report["client_cpu_seconds"] / report["seconds"],
            "tokens/1000_rows": 1000 * report["tokens_per_row"],
            "first_p99": max(interval["batch_p99_ms"] for interval in report["timeline"][:20]),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "cases", nargs="*", default=list(CASES), help=f"any of {', '.join(CASES | WARM_CASES)}"
    )
    parser.add_argument("--executable", type=Path, default=Path("build/release/batchstore"))
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--cluster-options", default="", help="further options of `cluster up`")
    # Near saturation, this uses CPU time that the kernel leaves idle. It is off because
    # the published figures were measured without it. See journal/host-cache.md.
    parser.add_argument(
        "--pin-processes", action="store_true", help="bind each server and worker to one core"
    )
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        model = ScaleModel(arguments.executable, Path(name))
        size = ("--servers", SERVER_COUNT, "--read-budget", 500)
        model.run_command("cluster", "up", "--dir", name, *size, *arguments.cluster_options.split())
        try:
            model.run_command(*model.bench, "--load-only")
            os.sync()
            time.sleep(IDLE_DELAY_SECONDS)
            if arguments.pin_processes:
                pin_processes(model.list_server_processes())
            print(f"idle cpu_ms/s={1000 * measure_busy_cores(3):.0f}")
            for case in arguments.cases:
                if case in WARM_CASES:
                    result = model.run_warm_case(WARM_CASES[case], arguments.seconds)
                else:
                    result = model.run_case(CASES[case], arguments.seconds, arguments.pin_processes)
                print(case, *(f"{field}={value:.0f}" for field, value in result.items()), flush=True)
            print(f"evictions={model.count_evictions()}")
        finally:
            model.run_command("cluster", "down", "--dir", name)


if __name__ == "__main__":
    main()
