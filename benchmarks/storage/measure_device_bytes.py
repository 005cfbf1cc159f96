#!/usr/bin/env python3
"""Prints the bytes that a local cluster's servers write to the device per update, in steady state.

The defaults give each of 49 servers the symbols and the PREPARE rate of a server in the scale model.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from pathlib import Path


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("directory", type=Path, help="on a block device that nothing else writes to")
    parser.add_argument("--zipf", type=float, default=1.1)
    parser.add_argument("--update-rate", type=int, default=87)
    parser.add_argument("--warmup-seconds", type=int, default=90)
    parser.add_argument("--seconds", type=int, default=120)
    return parser.parse_args()


def read_written_bytes(directory: Path) -> int:
    device = directory.stat().st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    return int(counters[6]) * 512


def has_served_symbols(executable: str, directory: str) -> bool:
    status = subprocess.check_output([executable, "cluster", "status", "--dir", directory, "--json"])
    return any(node.get("symbols_served") for node in json.loads(status)["nodes"])


def measure_bytes_per_update(arguments: argparse.Namespace, directory: str) -> float:
    command = [arguments.executable, "bench", "--cluster", f"{directory}/cluster.toml", "--rows=56000"]
    command += [
        "--rate=640",
        "--workers=4",
        f"--zipf={arguments.zipf}",
        f"--update-rate={arguments.update_rate}",
    ]
    command += [f"--seconds={arguments.warmup_seconds + arguments.seconds + 5}"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as bench:
        while bench.poll() is None and not has_served_symbols(arguments.executable, directory):
            time.sleep(1)
        time.sleep(arguments.warmup_seconds)
        first_bytes, start_time = read_written_bytes(arguments.directory), time.monotonic()
        time.sleep(arguments.seconds)
        last_bytes, end_time = read_written_bytes(arguments.directory), time.monotonic()
    if bench.returncode != 0:
        raise subprocess.CalledProcessError(bench.returncode, command)
    return (last_bytes - first_bytes) / (arguments.update_rate * (end_time - start_time))


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        cluster_command = [arguments.executable, "cluster"]
        options = ["--servers=49", "--code=simplex7,simplex7", "--read-budget=500"]
        subprocess.run([*cluster_command, "up", "--dir", directory, *options], check=True)
        try:
            print(f"{measure_bytes_per_update(arguments, directory):.0f} device bytes per update")
        finally:
            subprocess.run([*cluster_command, "down", "--dir", directory], check=True)


if __name__ == "__main__":
    main()
