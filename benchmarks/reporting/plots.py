"""Draws the grids of reporting.tables."""

import statistics
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter

from reporting.tables import CODE_COLUMNS, Grid, list_columns

CACHE_SUFFIX = ", cache"


def plot_bars(title: str, grid: Grid, path: Path) -> None:
    """Draw one bar per cell. A layout keeps its color, and is hatched with the cache on."""
    columns = list_columns(grid)
    layouts = list(dict.fromkeys(column.removesuffix(CACHE_SUFFIX) for column in columns))
    figure = Figure(figsize=(9, 1.5 + 0.13 * len(grid) * (len(columns) + 1)), layout="constrained")
    axes = figure.subplots()
    for index, column in enumerate(columns):
        offset = (index - (len(columns) - 1) / 2) / (len(columns) + 1)
        axes.barh(
            [row_index + offset for row_index in range(len(grid))],
            [statistics.median(row.get(column) or [0]) for row in grid.values()],
            height=1 / (len(columns) + 1),
            label=column,
            color=f"C{layouts.index(column.removesuffix(CACHE_SUFFIX))}",
            hatch="////" if column.endswith(CACHE_SUFFIX) else "",
            edgecolor="white",
        )
    axes.set_yticks(range(len(grid)), list(grid))
    axes.invert_yaxis()
    axes.set_xlabel(title)
    axes.xaxis.set_major_formatter(EngFormatter())
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(path, dpi=110)


def plot_codes(grid: Grid, path: Path) -> None:
    """Draw each measured column against the storage cost."""
    columns = [column for column in list_columns(grid) if column.endswith(("rows/s", "ms"))]
    figure = Figure(figsize=(3.6 * len(columns), 4.6), layout="constrained")
    legend_entries = {}
    for axes, column in zip(figure.subplots(1, len(columns), squeeze=False)[0], columns, strict=True):
        for index, (layout, row) in enumerate(grid.items()):
            if values := row.get(column):
                storage = row[CODE_COLUMNS["storage_overhead"]][0]
                marker = "s" if layout.startswith("replica") else "o"
                legend_entries[f"{layout} (t = {row['t'][0]})"] = axes.scatter(
                    storage, statistics.median(values), color=f"C{index}", marker=marker
                )
        axes.set(title=column, xlabel="Storage overhead")
        axes.set(xlim=(0, axes.get_xlim()[1] * 1.1), ylim=(0, axes.get_ylim()[1] * 1.1))
        axes.yaxis.set_major_formatter("{x:,.7g}")
    figure.legend(legend_entries.values(), legend_entries, loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(path, dpi=110)
