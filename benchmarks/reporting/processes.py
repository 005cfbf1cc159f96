"""Runs benchmark programs, and measures the CPU time of other processes meanwhile."""

import bisect
import contextlib
import json
import subprocess
import tempfile
import time
from collections.abc import Generator, Sequence
from pathlib import Path
from typing import Any

Result = dict[str, Any]
ResultStream = Generator[Result, None, None]

COMMAND_TIMEOUT_SECONDS = 3600  # One `bench` searches for the goodput of a dozen workloads.
SAMPLE_INTERVAL_SECONDS = 0.2


class BenchmarkError(Exception):
    """A command failed. The message holds its standard error."""


def check_exit_status(command: Sequence[str], exit_status: int, stderr: str) -> None:
    if exit_status != 0:
        raise BenchmarkError(f"{' '.join(command)} exited with {exit_status}:\n{stderr}")


def run_command(arguments: Sequence[object]) -> str:
    command = [str(argument) for argument in arguments]
    try:
        process = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BenchmarkError(str(error)) from error
    check_exit_status(command, process.returncode, process.stderr)
    return process.stdout


def run_json_command(arguments: Sequence[object]) -> Result:
    result: Result = json.loads(run_command(arguments))
    return result


@contextlib.contextmanager
def run_cluster(executable: str, directory: str, options: Sequence[object]) -> Generator[None, None, None]:
    run_command([executable, "cluster", "up", "--dir", directory, *options])
    try:
        yield
    finally:
        run_command([executable, "cluster", "down", "--dir", directory])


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


def add_cpu_usage(result: Result, server_samples: Sequence[tuple[float, float]]) -> Result:
    """`server_samples` are (Unix time, CPU seconds) of the servers that the load generator did not start."""
    start, seconds = result["start_time"], result["seconds"]
    first, last = (interpolate_samples(server_samples, instant) for instant in (start, start + seconds))
    result["server_cpu_seconds"] = result.get("server_cpu_seconds", 0) + last - first
    cpu_seconds = result["client_cpu_seconds"] + result["server_cpu_seconds"]
    return result | {"rows_per_cpu_second": result["rows_per_second"] * seconds / cpu_seconds}


def stream_results(arguments: Sequence[object], server_process_ids: Sequence[int]) -> ResultStream:
    """Run a load generator, and yield each JSON line as it is printed, with the servers' CPU time added.

    Closing the generator terminates the load generator.
    """
    command = [str(argument) for argument in arguments]
    deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
    samples = [(time.time(), get_cpu_seconds(server_process_ids))]
    with tempfile.NamedTemporaryFile() as stdout, tempfile.NamedTemporaryFile() as stderr:
        try:
            process = subprocess.Popen(command, stdout=stdout, stderr=stderr)
        except OSError as error:
            raise BenchmarkError(str(error)) from error
        try:
            line_count = 0
            while process.returncode is None:
                if time.monotonic() > deadline:
                    raise BenchmarkError(f"{' '.join(command)} timed out after {COMMAND_TIMEOUT_SECONDS} s")
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                process.poll()
                lines = Path(stdout.name).read_text().split("\n")[line_count:-1]
                line_count += len(lines)
                samples.append((time.time(), get_cpu_seconds(server_process_ids)))
                yield from (add_cpu_usage(json.loads(line), samples) for line in lines)
        finally:
            process.terminate()
            process.wait()
        check_exit_status(command, process.returncode, Path(stderr.name).read_text())


def run_with_cpu_usage(arguments: Sequence[object], server_process_ids: Sequence[int]) -> Result:
    """Run a load generator that prints exactly one result."""
    (result,) = stream_results(arguments, server_process_ids)
    return result
