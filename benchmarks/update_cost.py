"""Measures the CPU time and context switches that one update of a 4 KiB row adds to a local cluster's nodes.

Runs the same lookups without and with updates, and divides the difference by the number of updates. The
defaults give each of 105 servers the lookups and PREPAREs of a server in the scale model; a row then has 32
holders instead of 64.
"""

import argparse
import json
import re
import tempfile
from pathlib import Path

from reporting.processes import Result, get_cpu_seconds, run_cluster, run_command, run_json_command

REPORTED_FIELDS = (
    "tokens_per_row",
    "batch_p99_ms",
    "write_p50_ms",
    "write_p99_ms",
    "failed_batches",
    "wrong_rows",
)


def count_context_switches(process_ids: list[int]) -> int:
    return sum(
        int(count)
        for process_id in process_ids
        for status in Path(f"/proc/{process_id}/task").glob("*/status")
        for count in re.findall(r"ctxt_switches:\s+(\d+)", status.read_text())
    )


def measure_load(command: list[object], process_ids: list[int]) -> tuple[Result, float, int]:
    """Returns the report of `command`, and the CPU seconds and context switches of the processes."""
    cpu_seconds, switch_count = get_cpu_seconds(process_ids), count_context_switches(process_ids)
    report = run_json_command(command)
    return (
        report,
        get_cpu_seconds(process_ids) - cpu_seconds,
        count_context_switches(process_ids) - switch_count,
    )


def measure_updates(options: argparse.Namespace, directory: str) -> None:
    nodes = run_json_command([options.executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
    process_ids = [node["pid"] for node in nodes if node["role"] in ("server", "coordinator")]
    bench = [options.executable, "bench", "--cluster", f"{directory}/cluster.toml", "--rows", options.rows]
    run_command([*bench, "--load-only"])
    bench += ["--rate", options.rate, "--workers", options.workers, "--zipf", options.zipf]
    bench += ["--seconds", options.seconds, "--cache-bytes", 0, "--json"]
    run_command([*bench, "--update-rate", options.update_rates[0]])  # Opens the links and grows the logs.
    _, lookup_cpu_seconds, lookup_switch_count = measure_load(bench, process_ids)
    for update_rate in options.update_rates:
        report, cpu_seconds, switch_count = measure_load([*bench, "--update-rate", update_rate], process_ids)
        update_count = update_rate * options.seconds
        result = {
            "update_rate": update_rate,
            "cpu_ms_per_update": round(1000 * (cpu_seconds - lookup_cpu_seconds) / update_count, 2),
            "context_switches_per_update": round((switch_count - lookup_switch_count) / update_count),
            "lookup_cores": round(lookup_cpu_seconds / options.seconds, 2),
        }
        print(json.dumps(result | {field: report[field] for field in REPORTED_FIELDS}), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("--servers", type=int, default=105)
    parser.add_argument("--code", default="simplex7,simplex15")
    parser.add_argument("--rows", type=int, default=20_000)
    parser.add_argument("--rate", type=int, default=30_000, help="requested rows per second")
    parser.add_argument("--workers", type=int, default=16)
    parser.add_argument("--zipf", type=float, default=1.1)
    parser.add_argument("--update-rates", type=int, nargs="+", default=[93, 930])
    parser.add_argument("--seconds", type=int, default=8, help="per load")
    parser.add_argument("--dir", type=Path, help="parent of the temporary data directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as directory:
        layout = ["--servers", options.servers, "--code", options.code, "--read-budget", 500]
        with run_cluster(options.executable, directory, layout):
            measure_updates(options, directory)


if __name__ == "__main__":
    main()
