"""Measures one real leader of 225 servers under plan requests and commits, with some servers down.

The servers are mocks, and no symbol is read. All traffic is encrypted. Prints one line per rate, with the
cores of the leader's threads.
"""

import argparse
import contextlib
import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Generator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from reporting.processes import Result, run_cluster, run_command, run_json_command

SERVER_COUNT = 225
SMALL_BATCH = 32


def get_thread_times(process_id: int) -> Counter[str]:
    """Return the CPU time by thread name, and the time that all threads have waited for a core."""
    nanoseconds: Counter[str] = Counter()
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name = "leader" if thread.name == str(process_id) else (thread / "comm").read_text().strip()
            run_time, wait_time, _ = map(int, (thread / "schedstat").read_text().split())
            nanoseconds.update({name: run_time, "runnable": wait_time})
    return nanoseconds


def get_status(executable: str, directory: str) -> Result:
    # The mocks answer no status request.
    return run_json_command([executable, "cluster", "status", "--dir", directory, "--json", "--timeout", 0.2])


def find_coordinator(executable: str, directory: str) -> int:
    nodes = get_status(executable, directory)["nodes"]
    return next(int(node["pid"]) for node in nodes if node["role"] == "coordinator")


def count_commits(executable: str, directory: str) -> tuple[float, int]:
    """Return the time of the request, and the leader's count."""
    return time.monotonic(), int(get_status(executable, directory)["groups"][0]["commits"])


@contextlib.contextmanager
def run_mocked_cluster(options: argparse.Namespace, directory: str) -> Generator[int, None, None]:
    """Yield the leader's process id."""
    executable = options.executable
    cluster = ["--cluster", f"{directory}/cluster.toml"]
    layout = ["--servers", SERVER_COUNT, "--coordinators", 1, "--gateways", options.gateways, "--encrypt"]
    with run_cluster(executable, directory, [*layout, "--read-budget", options.read_budget]):
        run_command([executable, "table", "create", *cluster, "items", "--rows", 10**9, "--dim", 512])
        nodes = run_json_command([executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
        run_command([executable, "cluster", "down", "--dir", directory])
        command = [options.build / "mock_servers", *cluster, "--down", options.down, "--zipf", options.zipf]
        command += ["--commit-rate", options.commit_rate, "--commit-batch", options.commit_batch]
        with subprocess.Popen([str(argument) for argument in command]) as servers:
            try:
                names = [node["name"] for node in nodes if node["role"] != "server"]
                run_command([executable, "cluster", "start-node", "--dir", directory, *names])
                time.sleep(options.start_seconds)
                yield find_coordinator(executable, directory)
            finally:
                servers.terminate()


def measure_rate(options: argparse.Namespace, directory: str, leader_id: int, row_rate: float) -> str:
    command = [options.build / "plan_rate_benchmark", "--cluster", f"{directory}/cluster.toml", "--distinct"]
    command += [
        "--zipf",
        options.zipf,
        "--seconds",
        options.seconds,
        "--threads",
        1,
        "--workers",
        options.workers,
    ]
    loads = {"lookups": ["--batch", options.batch, "--rate", row_rate / options.batch]}
    if options.small_rate:
        loads["small lookups"] = ["--batch", SMALL_BATCH, "--rate", options.small_rate]
    first_time, first_count = count_commits(options.executable, directory)
    with ThreadPoolExecutor() as pool:
        results = {name: pool.submit(run_command, [*command, *load]) for name, load in loads.items()}
        time.sleep(options.seconds / 2)
        start_time, start_times = time.monotonic(), get_thread_times(leader_id)
        time.sleep(options.seconds / 2)
        used, elapsed = get_thread_times(leader_id) - start_times, time.monotonic() - start_time
    last_time, last_count = count_commits(options.executable, directory)
    commit_rate = (last_count - first_count) / (last_time - first_time)
    cores = " ".join(f"{name}={nanoseconds / 1e9 / elapsed:.2f}" for name, nanoseconds in used.most_common(5))
    lines = "; ".join(f"{name}: {result.result().strip()}" for name, result in results.items())
    return f"rows/s={row_rate:.0f} commits/s={commit_rate:.0f} cores: {cores}; {lines}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the directory with the executables")
    parser.add_argument("--executable", help="default: batchstore in that directory")
    parser.add_argument("--rates", type=float, nargs="+", default=[15e6], help="rows per second")
    parser.add_argument("--batch", type=int, default=2048, help="distinct rows per plan request")
    parser.add_argument("--small-rate", type=int, default=0, help=f"further requests/s of {SMALL_BATCH} rows")
    parser.add_argument("--zipf", type=float, default=1.1)
    parser.add_argument("--read-budget", type=int, default=100_000)
    parser.add_argument("--down", type=int, default=24)
    parser.add_argument("--commit-rate", type=int, default=50_000, help="rows per second")
    parser.add_argument("--commit-batch", type=int, default=8, help="rows per commit request")
    parser.add_argument("--gateways", type=int, default=0)
    parser.add_argument("--io-threads", type=int, default=0, help="of the leader")
    parser.add_argument("--planner-threads", type=int, default=2)
    parser.add_argument("--workers", type=int, default=32, help="connections")
    parser.add_argument("--start-seconds", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=6, help="per rate")
    options = parser.parse_args()
    os.environ["BATCHSTORE_IO_THREADS"] = str(options.io_threads)
    os.environ["BATCHSTORE_PLANNER_THREADS"] = str(options.planner_threads)
    options.executable = options.executable or str(options.build / "batchstore")
    with tempfile.TemporaryDirectory() as directory, run_mocked_cluster(options, directory) as leader_id:
        for row_rate in options.rates:
            print(measure_rate(options, directory, leader_id, row_rate), flush=True)


if __name__ == "__main__":
    main()
