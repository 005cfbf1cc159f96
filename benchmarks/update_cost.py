"""Measures the CPU time, tokens and device bytes that an update of a 4 KiB row adds to a local cluster.

Runs the same lookups without and with updates, and divides the difference by the number of updates. The
defaults give each of 105 servers the lookups and PREPAREs of a server in the scale model; a row then has 32
holders instead of 64. Nothing else may write to the block device of --dir meanwhile.
"""

import argparse
import json
import os
import re
import tempfile
import time
from pathlib import Path

from reporting.processes import Result, get_cpu_seconds, run_cluster, run_command, run_json_command

DRAIN_SECONDS = 3  # Longer than the default `delta_retention` and a sweep of folds.
SECTOR_BYTES = 512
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


def count_device_bytes(directory: str) -> int:
    """Returns the bytes written to the block device of `directory`, or 0 if it has none."""
    device = Path(directory).stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not statistics.exists():
        return 0
    run_command(["sync", "--file-system", directory])
    return SECTOR_BYTES * int(statistics.read_text().split()[6])


def read_counters(executable: str, directory: str) -> dict[str, float]:
    nodes = run_json_command([executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
    process_ids = [node["pid"] for node in nodes if node["role"] in ("server", "coordinator")]
    return {
        "cpu_ms": 1000 * get_cpu_seconds(process_ids),
        "context_switches": count_context_switches(process_ids),
        "tokens": sum(node.get("maintenance_tokens", 0) for node in nodes),
        "device_kb": count_device_bytes(directory) / 1000,
    }


def measure_load(command: list[object], executable: str, directory: str) -> tuple[Result, dict[str, float]]:
    """Returns the report of `command`, and the increase of each counter until its folds have ended."""
    first = read_counters(executable, directory)
    report = run_json_command(command)
    time.sleep(DRAIN_SECONDS)
    return report, {name: value - first[name] for name, value in read_counters(executable, directory).items()}


def measure_updates(options: argparse.Namespace, directory: str) -> None:
    bench = [options.executable, "bench", "--cluster", f"{directory}/cluster.toml", "--rows", options.rows]
    run_command([*bench, "--load-only"])
    bench += ["--rate", options.rate, "--workers", options.workers, "--zipf", options.zipf]
    bench += ["--seconds", options.seconds, "--cache-bytes", 0, "--json"]
    update = [*bench, "--update-batch", options.update_batch, "--update-rate"]
    # Opens the links and grows the logs.
    measure_load([*update, options.update_rates[0]], options.executable, directory)
    _, lookup_costs = measure_load(bench, options.executable, directory)
    for update_rate in options.update_rates:
        report, costs = measure_load([*update, update_rate], options.executable, directory)
        result = {
            "update_rate": update_rate,
            "lookup_cores": round(lookup_costs["cpu_ms"] / 1000 / (options.seconds + DRAIN_SECONDS), 2),
        }
        for name, cost in costs.items():
            result[f"{name}_per_update"] = round((cost - lookup_costs[name]) / report["written_rows"], 2)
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
    parser.add_argument("--update-batch", type=int, default=1, help="rows per update call")
    parser.add_argument("--read-budget", type=int, default=500)
    parser.add_argument("--set", action="append", default=[], help="as for `cluster up`")
    parser.add_argument("--seconds", type=int, default=8, help="per load")
    parser.add_argument("--dir", type=Path, help="parent of the temporary data directory")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.dir) as directory:
        layout = ["--servers", options.servers, "--code", options.code, "--read-budget", options.read_budget]
        layout += [argument for setting in options.set for argument in ("--set", setting)]
        with run_cluster(options.executable, directory, layout):
            measure_updates(options, directory)


if __name__ == "__main__":
    main()
