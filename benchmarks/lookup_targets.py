"""Measures small and large lookups against the token roofline, on a local cluster. Needs 32 idle cores.

Prints one line per load: thousand rows/s, tokens per row, p50/p99 in ms, the median of each phase in ms, and
the CPU microseconds per row of servers, coordinators with gateways and witnesses, and clients.
Trainers, which write each row back, add the p50/p99 of a whole step, and the largest server's peak MiB.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from reporting.processes import Result, get_cpu_seconds, run_cluster, run_command, run_json_command

WARMUP_SECONDS = 2
SMALL = "--rows 200000 --zipf 1.1"
LARGE = "--rows 400000 --row-bytes 2048 --zipf 0.6 --batch 4096"
CLOSED_LOOP = f"{LARGE} --workers 32 --in-flight 1"
OPEN_LOOP = f"{LARGE} --workers 400 --rate"
REFERENCE = f"{SMALL} --workers 300 --update-rate 200 --rate"
BESIDE = f"{SMALL} --workers 4 --rate 50000"
TRAINERS = "--batch 4096 --workers 16 --write-back"
LOCK_STEP = f"{TRAINERS} --lock-step --rate 500000"


@dataclass(frozen=True)
class Case:
    server_count: int
    read_budget: int
    loads: tuple[str, ...]  # The options of concurrent `bench` commands.
    seconds: int = 4
    layout: tuple[str, ...] = ()  # Options of `cluster up`.


def make_trainer_case(row_count: int, zipf_exponent: float, load: str) -> Case:
    table = f"--rows {row_count} --row-bytes 2048"
    return Case(24, 0, (f"{table} --zipf {zipf_exponent} {load}",), 20, ("--code", "replica3"))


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
    "trainers-400k": make_trainer_case(400_000, 0.6, LOCK_STEP),
    "trainers-hot": make_trainer_case(400_000, 1.1, LOCK_STEP),
    "trainers-closed": make_trainer_case(400_000, 0.6, f"{TRAINERS} --in-flight 1"),
    "trainers-4M": make_trainer_case(4_000_000, 0.6, LOCK_STEP),
}


def get_peak_mebibytes(process_id: int) -> int:
    return int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0]) >> 10


def format_report(report: Result, writes_back: bool) -> str:
    text = f"{report['rows_per_second'] / 1000:.0f}k t={report['tokens_per_row']:.2f}"
    text += f" {report['batch_p50_ms']:.1f}/{report['batch_p99_ms']:.1f}"
    text += " [" + " ".join(f"{phase['p50_ms']:.1f}" for phase in report.get("phases", {}).values()) + "]"
    if writes_back:
        text += f" step={report['write_p50_ms']:.0f}/{report['write_p99_ms']:.0f}"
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
    bench += ["--json", "--cache-bytes", "0", "--timeout", "5", "--seconds", str(case.seconds)]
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
    writes_back = "--write-back" in case.loads[0]
    text = " & ".join(format_report(report, writes_back) for report in reports)
    return f"{text} cpu={cpu_text}" + f" MiB={max(map(get_peak_mebibytes, servers))}" * writes_back


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("prefixes", nargs="*", default=[""], help=f"of these cases: {', '.join(CASES)}")
    parser.add_argument("--warm", action="store_true", help="let the clients connect before the measurement")
    parser.add_argument("--dir", default="/dev/shm", help="parent of the temporary data directories")
    options = parser.parse_intermixed_args()
    cases = {name: case for name, case in CASES.items() if name.startswith(tuple(options.prefixes))}
    for server_count, layout in sorted({(case.server_count, case.layout) for case in cases.values()}):
        with (
            tempfile.TemporaryDirectory(dir=options.dir) as directory,
            run_cluster(options.executable, directory, ["--servers", server_count, *layout]),
        ):
            for name, case in cases.items():
                if (case.server_count, case.layout) == (server_count, layout):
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
