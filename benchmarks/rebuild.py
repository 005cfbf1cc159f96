#!/usr/bin/env python3
"""Measures the rebuild of an erased server, and the catch-up of one that has missed nothing.

The times are from the view in which the server catches up to the one in which it is in sync. The peers'
symbol files are evicted from the page cache first. Prints one JSON line per run.
"""

import argparse
import contextlib
import datetime
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Generator
from pathlib import Path

from reporting.processes import (
    BenchmarkError,
    Result,
    get_cpu_seconds,
    run_cluster,
    run_command,
    run_json_command,
)

SERVER_NAME = "server-0"
TIMEOUT_SECONDS = 600
EVICTION_SECONDS = 2.5  # Exceeds eviction_timeout_ms.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--executable", default="build/release/batchstore")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--code", default="replica3")
    parser.add_argument("--rows", type=int, default=250_000)
    parser.add_argument("--row-bytes", type=int, default=4096)
    parser.add_argument("--written-rows", type=int, help="put this many scattered rows instead of importing")
    parser.add_argument("--read-budget", type=int, default=0)
    parser.add_argument("--load", default="", help="options of a `bench` that runs during the rebuild")
    parser.add_argument("--encrypt", action="store_true")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


class Cluster:
    def __init__(self, arguments: argparse.Namespace, directory: str) -> None:
        self.arguments = arguments
        self.directory = Path(directory)
        self.bench_command = [arguments.executable, "bench", "--cluster", f"{directory}/cluster.toml"]
        self.bench_command += ["--rows", str(arguments.rows), "--row-bytes", str(arguments.row_bytes)]
        if arguments.written_rows:
            self.bench_command.append("--sparse")

    def run_command(self, command: str, *options: object) -> None:
        run_command([self.arguments.executable, "cluster", command, "--dir", self.directory, *options])

    def list_servers(self) -> list[Result]:
        command = [self.arguments.executable, "cluster", "status", "--dir", self.directory, "--json"]
        return [node for node in run_json_command(command)["nodes"] if node["role"] == "server"]

    def evict_symbol_files(self) -> None:
        for path in self.directory.glob("nodes/*/data/symbols-*"):
            with path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def list_state_times(self, state: str) -> list[float]:
        log_text = (self.directory / "logs" / f"{SERVER_NAME}.log").read_text()
        times = re.findall(rf"(\d+-\d+-\d+.\d+:\d+:\d+\.\d+).* position \d+ is {state}", log_text)
        return [datetime.datetime.fromisoformat(text).timestamp() for text in times]

    @contextlib.contextmanager
    def run_load(self) -> Generator[None, None, None]:
        if not self.arguments.load:
            yield
            return
        command = [*self.bench_command, *self.arguments.load.split(), "--seconds", str(TIMEOUT_SECONDS)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                yield
                if process.poll() is not None:
                    raise BenchmarkError(f"the load exited with {process.returncode} during the rebuild")
            finally:
                process.terminate()

    def measure_return(self, erases_data: bool) -> Result:
        """Restarts the server after its eviction, and waits until it is in sync."""
        self.run_command("stop-node", SERVER_NAME)
        if erases_data:
            shutil.rmtree(self.directory / "nodes" / SERVER_NAME / "data")
        self.evict_symbol_files()
        with self.run_load() if erases_data else contextlib.nullcontext():
            time.sleep(EVICTION_SECONDS)
            peer_ids = [server["pid"] for server in self.list_servers()[1:]]
            peer_seconds = get_cpu_seconds(peer_ids)
            self.run_command("start-node", SERVER_NAME)
            deadline = time.monotonic() + TIMEOUT_SECONDS
            while (server := self.list_servers()[0])["state"] != "in_sync":
                if time.monotonic() > deadline:
                    raise BenchmarkError(f"{SERVER_NAME} is not in sync after {TIMEOUT_SECONDS} s")
                time.sleep(0.25)
        return {
            "seconds": self.list_state_times("in sync")[-1] - self.list_state_times("catching up")[-1],
            "symbols": server["symbols_repaired"],
            "cpu_seconds": get_cpu_seconds([server["pid"]]),
            "peer_cpu_seconds": get_cpu_seconds(peer_ids) - peer_seconds,
        }

    def measure_run(self) -> Result:
        result = self.measure_return(erases_data=True)
        paths = self.directory.glob(f"nodes/{SERVER_NAME}/data/symbols-*")
        megabytes = sum(path.stat().st_blocks for path in paths) * 512 / 1e6
        result["symbols_per_second"] = result["symbols"] / result["seconds"]
        result["megabytes_per_second"] = megabytes / result["seconds"]
        result["empty_catch_up_seconds"] = self.measure_return(erases_data=False)["seconds"]
        run_command([*self.bench_command, "--rate", 1000, "--seconds", 1])  # Fails on a wrong row.
        return {key: round(value, 2) for key, value in result.items()}


def main() -> None:
    arguments = parse_arguments()
    options = ["--servers", arguments.servers, "--code", arguments.code, "--read-budget", 0]
    options += ["--encrypt"] if arguments.encrypt else []
    with tempfile.TemporaryDirectory() as parent_directory:
        directory = f"{parent_directory}/cluster"
        with run_cluster(arguments.executable, directory, options):
            cluster = Cluster(arguments, directory)
            written_rows = ["--written-rows", arguments.written_rows] if arguments.written_rows else []
            run_command([*cluster.bench_command, *written_rows, "--load-only"])
            if arguments.read_budget:
                cluster.run_command("set-read-budget", arguments.read_budget)
            for _ in range(arguments.repeats):
                print(json.dumps(cluster.measure_run()), flush=True)


if __name__ == "__main__":
    main()
