#!/usr/bin/env python3
"""Merges the JSON results of `batchstore bench` runs on several machines, and checks freshness across them.

Each run needs --histograms, and --observe-rows for the freshness check. It also merges the results of
network_floor. See docs/bench.md.
"""

import argparse
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Result = dict[str, Any]

SUMMED_FIELDS = (
    *("workers", "offered_rate", "batches", "verified_rows", "written_rows", "requested_rows", "tokens"),
    *("cache_hits", "failed_batches", "failed_writes", "wrong_rows", "stale_rows", "unwritten_rows"),
    *("untracked_rows", "busy_replies", "hedged_reads", "decode_failures", "write_retries"),
    *("datagram_reads", "repeated_requests", "client_cpu_seconds"),
)
QUANTILES = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}


@dataclass
class Observation:
    """What all machines saw of one version of one row. Times are wall-clock microseconds."""

    tags: set[int] = field(default_factory=set)
    first_end_time: float = math.inf
    last_read_start_time: float = 0


def get_quantile_ms(histogram: Counter[int], quantile: float) -> float:
    remaining_count = math.ceil(quantile * histogram.total())
    for upper_bound, count in sorted(histogram.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return upper_bound / 1000
    return 0


def merge_latencies(results: Sequence[Result], prefix: str) -> Result:
    histogram: Counter[int] = Counter()
    for result in results:
        histogram.update(dict(result[f"{prefix}histogram"]))
    return {f"{prefix}{label}_ms": get_quantile_ms(histogram, value) for label, value in QUANTILES.items()}


def merge_timelines(results: Sequence[Result]) -> list[Result]:
    """Sum the counts and take the worst latencies, so a merged p99 is an upper bound."""
    intervals: dict[int, Result] = defaultdict(lambda: defaultdict(int))
    for interval in (interval for result in results for interval in result["timeline"]):
        merged = intervals[interval["time_ms"]]
        for key, value in interval.items():
            merged[key] = max(merged[key], value) if key.endswith("_ms") else merged[key] + value
    return list(intervals.values())


def check_observations(results: Sequence[Result], clock_error_ms: float) -> Result:
    rows: dict[int, dict[int, Observation]] = defaultdict(lambda: defaultdict(Observation))
    for result in results:
        for row_id, version, tag, end_time, start_time in result.get("observations", []):
            observation = rows[row_id][version]
            observation.tags.add(tag)
            observation.first_end_time = min(observation.first_end_time, end_time)
            observation.last_read_start_time = max(observation.last_read_start_time, start_time)
    counts = {"observed_versions": 0, "wrong_versions": 0, "stale_versions": 0}
    for versions in rows.values():
        superseded_time = math.inf
        for _, observation in sorted(versions.items(), reverse=True):
            counts["observed_versions"] += 1
            counts["wrong_versions"] += len(observation.tags) > 1
            counts["stale_versions"] += observation.last_read_start_time > superseded_time
            superseded_time = min(superseded_time, observation.first_end_time + 1000 * clock_error_ms)
    return counts


def merge_results(results: Sequence[Result], clock_error_ms: float) -> Result:
    merged = {key: sum(result.get(key, 0) for result in results) for key in SUMMED_FIELDS}
    start_time = min(result["start_time"] for result in results)
    seconds = max(result["start_time"] + result["seconds"] for result in results) - start_time
    merged |= {
        "seconds": seconds,
        "rows_per_second": merged["verified_rows"] / seconds,
        "updates_per_second": merged["written_rows"] / seconds,
        "tokens_per_row": merged["tokens"] / max(merged["requested_rows"], 1),
        "cache_hit_rate": merged["cache_hits"] / max(merged["requested_rows"], 1),
    }
    for name in ("batch", "write", "burst"):
        if all(f"{name}_histogram" in result for result in results):
            merged |= merge_latencies(results, f"{name}_")
    if all("phases" in result for result in results):
        merged["phases"] = {
            name: merge_latencies([result["phases"][name] for result in results], "")
            for name in results[0]["phases"]
        }
    if all("timeline" in result for result in results):
        merged["timeline"] = merge_timelines(results)
    return merged | check_observations(results, clock_error_ms)


def load_result(path: Path) -> Result:
    try:
        result: Result = json.loads(path.read_text())
    except (OSError, ValueError) as error:
        sys.exit(f"{path}: {error}")
    if "batch_histogram" not in result:
        sys.exit(f"{path} has no histograms; run bench with --json --histograms")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", nargs="+", type=Path)
    parser.add_argument(
        "--clock-error-ms", type=float, required=True, help="the largest difference between two clocks"
    )
    arguments = parser.parse_args()
    merged = merge_results([load_result(path) for path in arguments.files], arguments.clock_error_ms)
    print(json.dumps(merged))
    violations = [key for key in merged if key.startswith(("wrong_", "stale_")) and merged[key]]
    if violations:
        sys.exit("verification failed: " + ", ".join(f"{key} = {merged[key]}" for key in violations))


if __name__ == "__main__":
    main()
