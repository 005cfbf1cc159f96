"""The stored results: one JSON file per suite, rewritten after every measurement."""

import dataclasses
import datetime
import json
import os
import re
import statistics
import subprocess
from pathlib import Path

from reporting.matrix import DEFAULT_LAYOUTS, Point, Scale
from reporting.processes import Result

FORMAT_VERSION = 1


def describe_machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    cores = len(os.sched_getaffinity(0))
    return f"{cores} cores of {model[1] if model else os.uname().machine}, {memory_bytes / 2**30:.0f} GiB"


def get_commit() -> str:
    """Return HEAD, with "-dirty" if a file outside docs/ differs from it, or "" without a Git repository."""

    def run_git(*arguments: str) -> str:
        directory = Path(__file__).parents[2]
        return subprocess.run(["git", *arguments], cwd=directory, capture_output=True, text=True).stdout

    commit = run_git("rev-parse", "--short", "HEAD").strip()
    return f"{commit}-dirty" if commit and run_git("diff", "--name-only", "HEAD", "--", ":!docs") else commit


def is_same_cell(record: Result, point: Point) -> bool:
    cell = (point.layout, point.workload.name, point.has_cache)
    return (record["layout"], record["name"], record["has_cache"]) == cell


class ResultStore:
    """A record holds a point, the scale, the repeat index, where it was measured, and the result."""

    def __init__(self, directory: Path, commit: str) -> None:
        self.directory = directory
        self.commit = commit  # Of the results that are added.
        self.records: dict[str, list[Result]] = {suite: [] for suite in DEFAULT_LAYOUTS}
        for suite, records in self.records.items():
            if (path := directory / f"{suite}.json").exists():
                records += json.loads(path.read_text())["records"]

    def list_missing_repeats(self, point: Point, scale: Scale, repeat_count: int) -> list[int]:
        """Return the repeats to measure. Results of another commit count only if none is missing."""

        def list_missing(records: list[Result]) -> list[int]:
            settings = [self._describe_settings(point, scale, repeat) for repeat in range(repeat_count)]
            return [
                expected["repeat"]
                for expected in settings
                if not any(expected.items() <= record.items() for record in records)
            ]

        records = self.records[point.suite]
        if not list_missing(records):
            return []
        return list_missing([record for record in records if record["commit"] == self.commit])

    def get_passed_rate(self, point: Point) -> float:
        """Return the median offered rate at the stored goodputs of `point`, or 0 if there is none."""
        results = [record["result"] for record in self.records[point.suite] if is_same_cell(record, point)]
        rates: list[float] = [result["offered_rate"] for result in results if result.get("goodput")]
        return statistics.median(rates or [0])

    def has_other_scale(self, scale: Scale) -> bool:
        scales = [record["scale"] for records in self.records.values() for record in records]
        return any(stored != dataclasses.asdict(scale) for stored in scales)

    def add_result(self, point: Point, scale: Scale, repeat: int, result: Result) -> None:
        """Store `result`, and drop the point's records of the same repeat, other commits or other loads."""
        record = self._describe_settings(point, scale, repeat) | {
            "commit": self.commit,
            "date": datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="seconds"),
            "machine": describe_machine(),
            "result": result,
        }

        def is_replaced(old: Result) -> bool:
            is_outdated = any(old[key] != record[key] for key in ("commit", "load_options"))
            return is_same_cell(old, point) and (is_outdated or old["repeat"] == repeat)

        # The order of the records determines that of the tables' rows and columns.
        records = self.records[point.suite]
        index = next((index for index, old in enumerate(records) if is_same_cell(old, point)), len(records))
        records[index:] = [record, *(old for old in records[index:] if not is_replaced(old))]
        self._write_suite(point.suite)

    def _write_suite(self, suite: str) -> None:
        lines = ",\n".join(json.dumps(stored) for stored in self.records[suite])
        self.directory.mkdir(parents=True, exist_ok=True)
        temporary_path = self.directory / f"{suite}.json.partial"
        temporary_path.write_text(f'{{"format_version": {FORMAT_VERSION}, "records": [\n{lines}\n]}}\n')
        temporary_path.replace(self.directory / f"{suite}.json")

    @staticmethod
    def _describe_settings(point: Point, scale: Scale, repeat: int) -> Result:
        return dataclasses.asdict(point.workload) | {
            "layout": point.layout,
            "read_budget": point.read_budget,
            "has_cache": point.has_cache,
            "scale": dataclasses.asdict(scale),
            "repeat": repeat,
        }
