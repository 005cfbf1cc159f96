#!/usr/bin/env python3
"""Runs the benchmark matrix on local clusters, and writes its tables and plots. See docs/bench.md."""

import argparse
import contextlib
import dataclasses
import signal
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Hashable
from pathlib import Path

from reporting.matrix import DEFAULT_LAYOUTS, Point, Scale, Workload, list_points
from reporting.plots import plot_bars, plot_codes
from reporting.processes import BenchmarkError, Result
from reporting.results import ResultStore, get_commit
from reporting.systems import Environment, start_system
from reporting.tables import collect_grids, find_outdated_cells, format_number, format_table, update_document

ROOT = Path(__file__).resolve().parent.parent
PLOTTED_TABLES = ("goodput", "latency", "throughput", "efficiency")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--suite", action="append", choices=list(DEFAULT_LAYOUTS), help="default: all")
    parser.add_argument(
        "--layout",
        action="append",
        default=[],
        help="'sockets', or a code or 'valkey' with an optional '+nocopies' or '+tls'",
    )
    parser.add_argument("--workload", action="append", help="a row label of the tables; default: all")
    parser.add_argument("--cache", choices=["on", "off"], help="default: both")
    parser.add_argument("--repeats", type=int, default=1, help="passes over the whole selection")
    parser.add_argument("--rerun", action="store_true", help="measure stored points again")
    parser.add_argument("--list", action="store_true", help="print the selected points and exit")
    parser.add_argument("--tables-only", action="store_true", help="measure nothing")
    parser.add_argument("--commit", help="the commit of the build, stored with each result; default: HEAD")
    parser.add_argument("--results-directory", type=Path, default=ROOT / "docs" / "results")
    parser.add_argument("--build-directory", type=Path, default=ROOT / "build" / "release")
    parser.add_argument("--data-directory", type=Path, default=Path(tempfile.gettempdir()))
    for field in dataclasses.fields(Scale):
        name = "--" + field.name.replace("_", "-")
        parser.add_argument(name, type=field.type, default=field.default, help="default: %(default)s")
    return parser.parse_args()


def select_points(arguments: argparse.Namespace, scale: Scale) -> list[Point]:
    return [
        point
        for suite in arguments.suite or DEFAULT_LAYOUTS
        for point in list_points(suite, arguments.layout, scale)
        if point.workload.name in (arguments.workload or [point.workload.name])
        and arguments.cache in (None, "on" if point.has_cache else "off")
    ]


def describe_point(point: Point) -> str:
    return f"{point.suite}: {point.layout}: {point.workload.name}{', cache' if point.has_cache else ''}"


def print_result(point: Point, result: Result) -> None:
    value = f"{point.workload.metric} {format_number(result[point.workload.metric])}"
    print(f"{time.strftime('%X')} {describe_point(point)}: {value}", flush=True)


def set_initial_rate(point: Point, store: ResultStore) -> Point:
    """Start a search at the stored result, if any. It still needs a passed and a failed trial to end."""
    return dataclasses.replace(point, initial_rate=store.get_passed_rate(point) or point.initial_rate)


def measure_cluster(environment: Environment, points: list[Point], store: ResultStore, repeat: int) -> int:
    """Measure `points`, which share one cluster. Return the number of failed runs."""
    # Each run is one set of workers. Two suites may contain the same workload, which is measured once.
    runs: dict[tuple[int, bool, str], dict[Workload, list[Point]]] = defaultdict(lambda: defaultdict(list))
    for point in points:
        workload = point.workload
        runs[workload.down_count, point.has_cache, workload.client_options][workload].append(point)
    failure_count = 0
    with start_system(environment, points[0]) as measure_run:
        for _, workloads in sorted(runs.items(), key=lambda run: run[0][0]):
            run = [set_initial_rate(equal_points[0], store) for equal_points in workloads.values()]
            try:
                with contextlib.closing(measure_run(run)) as results:
                    for equal_points, result in zip(workloads.values(), results, strict=True):
                        for point in equal_points:
                            store.add_result(point, environment.scale, repeat, result)
                            print_result(point, result)
            except BenchmarkError as error:
                print(f"{points[0].layout}: {error}", file=sys.stderr)
                failure_count += 1
    return failure_count


def measure_points(environment: Environment, points: list[Point], store: ResultStore, repeat: int) -> int:
    """Measure `points` on one cluster after another. Return the number of failed runs."""
    points_by_cluster: dict[Hashable, list[Point]] = defaultdict(list)
    for point in points:
        points_by_cluster[point.get_cluster_key()].append(point)
    failure_count = 0
    for cluster_points in points_by_cluster.values():
        try:
            failure_count += measure_cluster(environment, cluster_points, store, repeat)
        except BenchmarkError as error:
            print(f"{cluster_points[0].layout}: {error}", file=sys.stderr)
            failure_count += 1
    return failure_count


def write_tables_and_plots(store: ResultStore) -> None:
    grids = collect_grids(store.records)
    if not grids:
        return
    outdated_cells = find_outdated_cells(store.records["tokens"]) | find_outdated_cells(store.records["cpu"])
    tables = {name: format_table(title, grid, outdated_cells) for name, (title, grid) in grids.items()}
    sections = "".join(f"\n## {name}\n\n{table}" for name, table in tables.items())
    (store.directory / "tables.md").write_text(f"# Tables generated by benchmarks/report.py\n{sections}")
    for document in store.directory.parent.glob("*.md"):
        update_document(document, tables)
    for name, (title, grid) in grids.items():
        if name == "codes":
            plot_codes(grid, store.directory / "codes.png")
        elif name in PLOTTED_TABLES:
            plot_bars(title, grid, store.directory / f"{name}.png")


def main() -> None:
    arguments = parse_arguments()
    scale = Scale(**{field.name: getattr(arguments, field.name) for field in dataclasses.fields(Scale)})
    points = select_points(arguments, scale)
    if not points:
        sys.exit("No point matches the selection; --list shows the points.")
    if arguments.list:
        print("\n".join(map(describe_point, points)))
        return
    store = ResultStore(arguments.results_directory.resolve(), arguments.commit or get_commit())
    if not arguments.tables_only and not store.commit:
        sys.exit(f"{ROOT} is not a Git repository; pass --commit.")
    if not arguments.tables_only and store.has_other_scale(scale):
        sys.exit(f"{store.directory} holds results at another scale; pass another --results-directory.")
    environment = Environment(scale, arguments.build_directory.resolve(), arguments.data_directory.resolve())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    missing_repeats = {point: store.list_missing_repeats(point, scale, arguments.repeats) for point in points}
    failure_count = 0
    for repeat in range(0 if arguments.tables_only else arguments.repeats):
        pending = [point for point in points if arguments.rerun or repeat in missing_repeats[point]]
        failure_count += measure_points(environment, pending, store, repeat)
    write_tables_and_plots(store)
    if failure_count:
        sys.exit(f"{failure_count} runs failed.")


if __name__ == "__main__":
    main()
