"""Measures small and large lookups against the token roofline, on a local cluster. Needs 32 idle cores.

Prints one line per load: thousand rows/s, tokens per row, p50/p99 in ms, the median of each phase in ms, and
the CPU microseconds per row of servers, coordinators with gateways and witnesses, and clients.
"""

import argparse
import json
import subprocess
import tempfile
import time
from dataclasses import dataclass

from reporting.processes import Result, get_cpu_seconds, run_cluster, run_command, run_json_command

SECONDS = 4
WARMUP_SECONDS = 2
SMALL = "--rows 200000 --zipf 1.1"
LARGE = "--rows 400000 --row-bytes 2048 --zipf 0.6 --batch 4096"
CLOSED_LOOP = f"{LARGE} --workers 32 --in-flight 1"
OPEN_LOOP = f"{LARGE} --workers 400 --rate"
REFERENCE = f"{SMALL} --workers 300 --update-rate 200 --rate"
BESIDE = f"{SMALL} --workers 4 --rate 50000"


@dataclass(frozen=True)
class Case:
    server_count: int
    read_budget: int
    loads: tuple[str, ...]  # The options of concurrent `bench` commands.


CASES = {
    "slice-closed": Case(49, 100_000, (CLOSED_LOOP,)),
    "slice-3M": Case(49, 100_000, (f"{OPEN_LOOP} 3000000",)),
    "slice-9M": Case(49, 100_000, (f"{OPEN_LOOP} 9000000",)),
    "slice-15M": Case(49, 100_000, (f"{OPEN_LOOP} 15000000",)),
    "slice-mixed": Case(49, 100_000, (CLOSED_LOOP, BESIDE)),
    "slice-5k": Case(49, 5000, (CLOSED_LOOP,)),
    "slice-5k-mixed": Case(49, 5000, (CLOSED_LOOP, BESIDE)),
    "slice-unlimited": Case(49, 0, (CLOSED_LOOP,)),
    "large-100k": Case(480, 100_000, (CLOSED_LOOP,)),
    "large-5k": Case(480, 5000, (CLOSED_LOOP,)),
    "large-5k-mixed": Case(480, 5000, (CLOSED_LOOP, BESIDE)),
    "large-unlimited": Case(480, 0, (CLOSED_LOOP,)),
    "small-lone": Case(480, 5000, (f"{SMALL} --in-flight 1",)),
    "small-150k": Case(480, 5000, (f"{REFERENCE} 150000",)),
    "small-300k": Case(480, 5000, (f"{REFERENCE} 300000",)),
    "small-450k": Case(480, 5000, (f"{REFERENCE} 450000",)),
    "scale-model": Case(480, 500, (f"{REFERENCE} 290000",)),
}


def format_report(report: Result) -> str:
    text = f"{report['rows_per_second'] / 1000:.0f}k t={report['tokens_per_row']:.2f}"
    text += f" {report['batch_p50_ms']:.1f}/{report['batch_p99_ms']:.1f}"
    text += " [" + " ".join(f"{phase['p50_ms']:.1f}" for phase in report.get("phases", {}).values()) + "]"
    for key in ("failed_batches", "wrong_rows", "stale_rows", "busy_replies", "hedged_reads"):
        text += f" {key.split('_')[0]}={report[key]}" if report[key] else ""
    return text


def measure_case(options: argparse.Namespace, directory: str, case: Case) -> str:
    bench = [options.executable, "bench", "--cluster", f"{directory}/cluster.toml"]
    for load in case.loads:
        run_command([*bench, *load.split(" --zipf")[0].split(), "--load-only"])
    nodes = run_json_command([options.executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
    servers = [node["pid"] for node in nodes if node["role"] == "server"]
    others = [node["pid"] for node in nodes if node["role"] not in ("server", "etcd")]
    bench += ["--json", "--cache-bytes", "0", "--timeout", "5", "--seconds", str(SECONDS)]
    bench += ["--warmup", str(WARMUP_SECONDS), "--warmup-in-flight", "1"] * options.warm
    start_time = time.time() + 1.5 + (WARMUP_SECONDS + 1) * options.warm
    commands = [[*bench, *load.split(), "--start-at", str(start_time)] for load in case.loads]
    processes = [subprocess.Popen(command, stdout=subprocess.PIPE, text=True) for command in commands]
    time.sleep(start_time - time.time())
    initial_seconds = get_cpu_seconds(servers), get_cpu_seconds(others)
    reports = [json.loads(process.communicate()[0]) for process in processes]
    cpu_seconds = (
        get_cpu_seconds(servers) - initial_seconds[0],
        get_cpu_seconds(others) - initial_seconds[1],
        sum(report["client_cpu_seconds"] for report in reports),
    )
    row_count = max(sum(report["verified_rows"] for report in reports), 1)
    cpu_text = "+".join(f"{1e6 * seconds / row_count:.2f}" for seconds in cpu_seconds)
    return f"{' & '.join(map(format_report, reports))} cpu={cpu_text}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("prefixes", nargs="*", default=[""], help=f"of these cases: {', '.join(CASES)}")
    parser.add_argument("--warm", action="store_true", help="let the clients connect before the measurement")
    options = parser.parse_intermixed_args()
    cases = {name: case for name, case in CASES.items() if name.startswith(tuple(options.prefixes))}
    for server_count in sorted({case.server_count for case in cases.values()}):
        with (
            tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
            run_cluster(options.executable, directory, ["--servers", server_count]),
        ):
            for name, case in cases.items():
                if case.server_count == server_count:
                    run_command(
                        [
                            options.executable,
                            "cluster",
                            "set-read-budget",
                            "--dir",
                            directory,
                            case.read_budget,
                        ]
                    )
                    print(name, measure_case(options, directory, case), flush=True)


if __name__ == "__main__":
    main()
