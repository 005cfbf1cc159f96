"""Runs benchmark programs, and measures the CPU time of other processes meanwhile."""

import bisect
import json
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

Result = dict[str, Any]

COMMAND_TIMEOUT_SECONDS = 3600  # One `bench` searches for the goodput of a dozen workloads.
SAMPLE_INTERVAL_SECONDS = 0.2


class BenchmarkError(Exception):
    """A command failed. The message holds its standard error."""


def run_command(arguments: Sequence[object]) -> str:
    command = [str(argument) for argument in arguments]
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BenchmarkError(str(error)) from error
    if process.returncode != 0:
        raise BenchmarkError(f"{' '.join(command)} exited with {process.returncode}:\n{process.stderr}")
    return process.stdout


def run_json_command(arguments: Sequence[object]) -> Result:
    result: Result = json.loads(run_command(arguments))
    return result


def get_cpu_seconds(process_ids: Sequence[int]) -> float:
    # Linux encodes the CPU-time clock of a process as clock_getcpuclockid(3) does here.
    try:
        return sum(time.clock_gettime(~process_id << 3 | 2) for process_id in process_ids)
    except OSError as error:
        raise BenchmarkError("a server process ended during the measurement") from error


def interpolate_samples(samples: Sequence[tuple[float, float]], instant: float) -> float:
    index = min(max(bisect.bisect(samples, (instant,)), 1), len(samples) - 1)
    (start, first), (end, last) = samples[index - 1 : index + 1]
    return first + (last - first) * (instant - start) / (end - start)


def run_with_cpu_usage(arguments: Sequence[object], server_process_ids: Sequence[int]) -> list[Result]:
    """Run a load generator that prints one result per line, and add the servers' CPU time to each."""
    samples = [(time.time(), get_cpu_seconds(server_process_ids))]
    with ThreadPoolExecutor(max_workers=1) as executor:
        future = executor.submit(run_command, arguments)
        while len(samples) < 2 or not future.done():
            wait([future], timeout=SAMPLE_INTERVAL_SECONDS)
            samples.append((time.time(), get_cpu_seconds(server_process_ids)))
    results = [json.loads(line) for line in future.result().splitlines()]
    for result in results:
        start, seconds = result["start_time"], result["seconds"]
        if server_process_ids:
            first, last = (interpolate_samples(samples, instant) for instant in (start, start + seconds))
            result["server_cpu_seconds"] = last - first
        cpu_seconds = result["client_cpu_seconds"] + result["server_cpu_seconds"]
        result["rows_per_cpu_second"] = result["rows_per_second"] * seconds / cpu_seconds
    return results
