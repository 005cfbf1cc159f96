#!/usr/bin/env python3
"""Writes the tables and the plot of docs/codes.md from the output of `goodput_model --json`."""

import argparse
import json
import re
import statistics
import subprocess
from collections import defaultdict
from pathlib import Path

from reporting.plots import plot_codes
from reporting.tables import CODE_COLUMNS, Grid, format_table, update_document

ROOT = Path(__file__).resolve().parent.parent
ROUNDS_PER_SECOND = 5000
PLOTTED_WORKLOADS = ("z1.1", "z1.1-batch8", "z1.3-batch1")
PARAMETER_COLUMNS = {"n": "n", "k": "k", "groups": "groups", "distance": "distance"} | CODE_COLUMNS


def run_program(name: str, *arguments: str) -> str:
    return subprocess.check_output([ROOT / "build/release" / name, *arguments], text=True)


def describe_layout(spec: str) -> dict[str, list[float]]:
    info = json.loads(run_program("batchstore", "code", "info", spec, "--servers", "480", "--json"))
    row = {label: [info[key]] for key, label in (PARAMETER_COLUMNS | {"write_fan_out": "fan-out"}).items()}
    capacities = dict(
        re.findall(r"  (\S[^:]*): +(\d+)", run_program("planner_benchmark", "--capacity", spec))
    )
    return row | {f"burst, {name}": [int(capacities[name])] for name in ("1 row", "1-4 rows", "zipf1.1")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, help="JSON files from goodput_model")
    arguments = parser.parse_args()
    runs: Grid = defaultdict(lambda: defaultdict(list))
    for path in arguments.results:
        for run in json.loads(path.read_text()):
            runs[run["spec"]][run["workload"]].append(run["rows_per_round"])
    parameters = {spec: describe_layout(spec) for spec in runs}
    specs = sorted(runs, key=lambda spec: parameters[spec]["storage"], reverse=True)
    goodput: Grid = {
        spec: {"storage": parameters[spec]["storage"]}
        | {name: [round(statistics.median(values))] for name, values in runs[spec].items()}
        for spec in specs
    }
    tables = {
        "parameters": format_table("layout", {spec: parameters[spec] for spec in specs}),
        "model-goodput": format_table("layout", goodput),
    }
    update_document(ROOT / "docs/codes.md", tables)
    plotted: Grid = {
        spec: parameters[spec]
        | {f"{name}, rows/s": [goodput[spec][name][0] * ROUNDS_PER_SECOND] for name in PLOTTED_WORKLOADS}
        for spec in specs
    }
    plot_codes(plotted, ROOT / "docs/codes-model.png")


if __name__ == "__main__":
    main()
