"""Tables and background load for cluster tests."""

import json
import random
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
from support.local_cluster import EXECUTABLE, Json, run_batchstore


def import_random_table(cluster_file: Path, name: str = "items", row_count: int = 600) -> np.ndarray:
    rows = np.random.default_rng(random.getrandbits(64)).random((row_count, 32), dtype=np.float32)
    path = cluster_file.parent / f"{name}.npy"
    np.save(path, rows)
    run_batchstore("import", "--cluster", cluster_file, name, path)
    return rows


def assert_table_equals(cluster_file: Path, expected_rows: np.ndarray, name: str = "items") -> None:
    path = cluster_file.parent / f"{name}-exported.npy"
    path.unlink(missing_ok=True)
    run_batchstore("export", "--cluster", cluster_file, name, path, "--no-snapshot")
    np.testing.assert_array_equal(np.load(path), expected_rows)


def run_bench(
    cluster_file: Path,
    rate: int = 1000,
    seconds: float = 1,
    update_rate: int = 20,
    program: Path = EXECUTABLE,
) -> Json:
    """Runs verified lookups and updates with the cache off, and asserts that no row was wrong or stale."""
    result: subprocess.CompletedProcess[str] = run_batchstore(
        *(
            "bench",
            "--cluster",
            cluster_file,
            "--rows",
            500,
            "--row-bytes",
            256,
            "--cache-bytes",
            0,
            "--json",
        ),
        *("--zipf", 1.1, "--rate", rate, "--batch", 8, "--workers", 2, "--seconds", seconds),
        *("--update-rate", update_rate),
        check=False,
        program=program,
    )
    assert result.stdout, result.stderr
    report = json.loads(result.stdout)
    assert (report["wrong_rows"], report["stale_rows"]) == (0, 0), report
    return report


@contextmanager
def assert_no_failed_lookup(cluster_file: Path, program: Path = EXECUTABLE) -> Iterator[None]:
    """Repeats run_bench for as long as the block runs."""
    reports = [run_bench(cluster_file, seconds=0.2, program=program)]
    errors: list[Exception] = []
    is_finished = threading.Event()

    def repeat_bench() -> None:
        try:
            while not is_finished.is_set():
                reports.append(run_bench(cluster_file, seconds=3, program=program))
        except Exception as error:
            errors.append(error)

    thread = threading.Thread(target=repeat_bench)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
    assert not errors
    assert len(reports) > 1
    assert all(report["failed_batches"] == 0 and report["rows_per_second"] > 0 for report in reports), reports
