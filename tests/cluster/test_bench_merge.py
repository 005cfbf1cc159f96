"""benchmarks/merge_results.py, on hand-made results."""

import json
import subprocess
import sys
from pathlib import Path
from typing import Any

MERGE_SCRIPT = Path(__file__).parents[2] / "benchmarks" / "merge_results.py"
COUNTERS = (
    *("workers", "offered_rate", "batches", "written_rows", "requested_rows", "tokens", "cache_hits"),
    *("failed_batches", "failed_writes", "wrong_rows", "stale_rows", "unwritten_rows", "untracked_rows"),
    *("busy_replies", "hedged_reads", "decode_failures", "write_retries", "datagram_reads"),
    "client_cpu_seconds",
)


def merge_results(directory: Path, *results: dict[str, Any]) -> tuple[int, dict[str, Any]]:
    defaults = dict.fromkeys(COUNTERS, 0) | {"verified_rows": 100, "start_time": 50, "seconds": 2}
    paths = [directory / f"{index}.json" for index in range(len(results))]
    for path, result in zip(paths, results, strict=True):
        path.write_text(json.dumps(defaults | {"batch_histogram": []} | result))
    command = [sys.executable, MERGE_SCRIPT, "--clock-error-ms", "1", *paths]
    process = subprocess.run(command, capture_output=True, text=True)
    return process.returncode, json.loads(process.stdout)


def test_merges_rates_and_quantiles(tmp_path: Path) -> None:
    fast = {"batch_histogram": [[1000, 97], [2000, 1]]}
    slow = {"batch_histogram": [[5000, 1], [9000, 1]], "seconds": 4}
    exit_status, merged = merge_results(tmp_path, fast, slow)
    assert exit_status == 0
    assert merged["rows_per_second"] == 50
    assert (merged["batch_p50_ms"], merged["batch_p99_ms"], merged["batch_max_ms"]) == (1, 5, 9)


def test_merges_the_quantiles_of_each_phase(tmp_path: Path) -> None:
    fast = {"phases": {"plan": {"histogram": [[100, 98]]}, "read": {"histogram": [[3000, 98]]}}}
    slow = {"phases": {"plan": {"histogram": [[7000, 2]]}, "read": {"histogram": [[1000, 2]]}}}
    phases = merge_results(tmp_path, fast, slow)[1]["phases"]
    quantiles = {name: (phase["p50_ms"], phase["p99_ms"]) for name, phase in phases.items()}
    assert quantiles == {"plan": (0.1, 7), "read": (3, 3)}


def test_detects_a_stale_read_beyond_the_clock_error(tmp_path: Path) -> None:
    writer = {"observations": [[7, 9, 222, 10_000, 0]]}
    for read_start_time, expected_count in ((10_900, 0), (11_100, 1)):
        reader = {"observations": [[7, 5, 111, 2_000, read_start_time], [8, 5, 111, 2_000, 99_000]]}
        exit_status, merged = merge_results(tmp_path, writer, reader)
        assert (exit_status, merged["stale_versions"]) == (expected_count, expected_count)


def test_detects_one_version_with_two_contents(tmp_path: Path) -> None:
    results = [{"observations": [[7, 9, tag, 10_000, 0]]} for tag in (111, 222)]
    exit_status, merged = merge_results(tmp_path, *results)
    assert (exit_status, merged["wrong_versions"]) == (1, 1)
