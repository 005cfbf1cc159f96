"""The stored results: one JSON file per suite, rewritten after every measurement."""

import dataclasses
import datetime
import json
import os
import re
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
    command = ["git", "describe", "--always", "--dirty", "--exclude=*"]
    return subprocess.run(command, cwd=Path(__file__).parent, capture_output=True, text=True).stdout.strip()


class ResultStore:
    """A record holds a point, the scale, the repeat index, where it was measured, and the result."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.records: dict[str, list[Result]] = {suite: [] for suite in DEFAULT_LAYOUTS}
        for suite, records in self.records.items():
            if (path := directory / f"{suite}.json").exists():
                records += json.loads(path.read_text())["records"]

    def has_result(self, point: Point, scale: Scale, repeat: int) -> bool:
        settings = self._describe_settings(point, scale, repeat)
        return any(settings.items() <= record.items() for record in self.records[point.suite])

    def has_other_scale(self, scale: Scale) -> bool:
        scales = [record["scale"] for records in self.records.values() for record in records]
        return any(stored != dataclasses.asdict(scale) for stored in scales)

    def add_result(self, point: Point, scale: Scale, repeat: int, result: Result) -> None:
        date = datetime.datetime.now(datetime.timezone.utc).date().isoformat()
        origin = {"commit": get_commit(), "date": date, "machine": describe_machine(), "result": result}
        self._add_record(point.suite, self._describe_settings(point, scale, repeat) | origin)

    def _add_record(self, suite: str, record: Result) -> None:
        """Store `record`, and drop the outdated records of its point."""

        def is_replaced(old: Result) -> bool:
            is_same_cell = all(old[key] == record[key] for key in ("layout", "name", "has_cache"))
            is_outdated = old["repeat"] >= record["repeat"] or old["load_options"] != record["load_options"]
            return bool(is_same_cell and is_outdated)

        records = self.records[suite] = [old for old in self.records[suite] if not is_replaced(old)]
        records.append(record)
        lines = ",\n".join(json.dumps(stored) for stored in records)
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
