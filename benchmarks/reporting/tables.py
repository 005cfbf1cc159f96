"""Turns the stored records into Markdown tables."""

import re
import statistics
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Sequence
from pathlib import Path

from reporting.processes import Result

# The values of all repeats, by row label and column label.
Grid = dict[str, dict[str, list[float]]]

CODE_COLUMNS = {"n": "n", "t": "t", "f": "f", "degraded_t": "t'", "storage_overhead": "storage"}


def get_series_label(record: Result) -> str:
    return f"{record['layout']}, cache" if record["has_cache"] else str(record["layout"])


def collect_grid(records: Iterable[Result], field: str | None = None) -> Grid:
    """Arrange `field`, by default each workload's own metric, by workload and series."""
    grid: Grid = defaultdict(lambda: defaultdict(list))
    for record in sorted(records, key=lambda record: bool(record["has_cache"])):
        grid[record["name"]][get_series_label(record)].append(record["result"][field or record["metric"]])
    return grid


def collect_code_grid(records: Iterable[Result]) -> Grid:
    grid: Grid = defaultdict(lambda: defaultdict(list))
    for record in records:
        row, result = grid[record["layout"]], record["result"]
        for key, label in (CODE_COLUMNS | {"write_fan_out": "symbols per write"}).items():
            row[label] = [result["code"][key]]
        unit = "rows/s" if record["metric"] == "goodput" else "p99 ms"
        row[f"{record['name']}, {unit}"].append(result[record["metric"]])
    return grid


def collect_scaling_grid(records: Iterable[Result]) -> Grid:
    grid: Grid = defaultdict(lambda: defaultdict(list))
    for record in records:
        skew, servers = record["name"].split(", ")
        grid[f"{record['layout']}, {skew}"][servers].append(record["result"]["goodput"])
    return grid


def find_outdated_cells(records: Sequence[Result]) -> set[tuple[str, str]]:
    """Return the row and column labels of the records whose commit differs from the newest record's."""
    newest: Result = max(records, key=lambda record: record["date"], default={})
    outdated = [record for record in records if record["commit"] != newest["commit"]]
    return {(record["name"], get_series_label(record)) for record in outdated}


def format_number(value: float) -> str:
    """Round to three significant digits."""
    return f"{float(f'{value:.3g}'):,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: Sequence[float]) -> str:
    if not values:
        return ""
    spread = f" ({format_number(min(values))} to {format_number(max(values))})" if len(values) > 1 else ""
    return format_number(statistics.median(values)) + spread


def list_columns(grid: Grid) -> list[str]:
    return list(dict.fromkeys(column for row in grid.values() for column in row))


def format_table(corner: str, grid: Grid, outdated_cells: Container[tuple[str, str]] = ()) -> str:
    def format_marked_cell(label: str, column: str) -> str:
        return format_cell(grid[label].get(column, [])) + ("†" if (label, column) in outdated_cells else "")

    columns = list_columns(grid)
    lines = [[corner, *columns], ["---", *("---:" for _ in columns)]]
    lines += [[label, *(format_marked_cell(label, column) for column in columns)] for label in grid]
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def filter_records(records: Iterable[Result], is_metric: Callable[[str], bool]) -> list[Result]:
    return [record for record in records if is_metric(record["metric"])]


def collect_grids(records: dict[str, list[Result]]) -> dict[str, tuple[str, Grid]]:
    """Return the title and the grid of each table that has data, by the table's name."""
    searches = filter_records(records["tokens"], lambda metric: metric == "goodput")
    latencies = filter_records(records["tokens"], lambda metric: metric.endswith("_ms"))
    large_lookups = filter_records(records["tokens"], lambda metric: metric == "rows_per_second")
    cached = [record for record in searches if record["has_cache"]]
    with_roofline = [record for record in searches if "roofline_fraction" in record["result"]]
    updated = [record for record in searches if record["result"]["written_rows"]]
    on_disk = [record for record in updated if record["result"].get("file_system") != "tmpfs"]
    grids = {
        "goodput": ("Goodput, rows/s", collect_grid(searches)),
        "roofline": ("Goodput / token roofline", collect_grid(with_roofline, "roofline_fraction")),
        "tokens-per-row": ("Tokens per row at the goodput", collect_grid(searches, "tokens_per_row")),
        "write-latency": ("Write p99 at the goodput, ms", collect_grid(on_disk, "write_p99_ms")),
        "cache-hit-rate": ("Cache hit rate", collect_grid(cached, "cache_hit_rate")),
        "latency": ("Latency at a quarter of the token rate, ms", collect_grid(latencies)),
        "large-lookups": ("Rows/s under the read budget", collect_grid(large_lookups)),
        "large-lookup-tokens": ("Tokens per row", collect_grid(large_lookups, "tokens_per_row")),
        "codes": ("Layout", collect_code_grid(records["codes"])),
        "scaling": ("Goodput, rows/s", collect_scaling_grid(records["scaling"])),
        "throughput": ("Rows/s without a read budget", collect_grid(records["cpu"])),
        "efficiency": ("Rows per CPU-second", collect_grid(records["cpu"], "rows_per_cpu_second")),
    }
    return {name: entry for name, entry in grids.items() if entry[1]}


def update_document(path: Path, tables: dict[str, str]) -> None:
    """Replace the text between `<!-- table: NAME -->` and `<!-- end table -->`."""

    def replace_table(match: re.Match[str]) -> str:
        return f"{match[1]}{tables[match[2]]}{match[3]}" if match[2] in tables else match[0]

    text = path.read_text()
    pattern = re.compile(r"^(<!-- table: ([\w-]+) -->\n).*?(<!-- end table -->)", re.DOTALL | re.MULTILINE)
    if (updated_text := pattern.sub(replace_table, text)) != text:
        path.write_text(updated_text)
