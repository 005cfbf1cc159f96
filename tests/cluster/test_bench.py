"""`bench` and `demo` on real clusters."""

import importlib
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support.local_cluster import EXECUTABLE, REPOSITORY, Cluster, Json, get_error, run_batchstore, wait_until

BENCH_TABLE_MARKER = 0x62656E636801


def run_bench(cluster: Cluster, options: str, *arguments: object) -> Json:
    command = ["bench", "--cluster", cluster.cluster_file, "--json", *options.split(), *arguments]
    report: Json = json.loads(run_batchstore(*command).stdout)
    assert (report["wrong_rows"], report["stale_rows"]) == (0, 0)
    return report


def list_process_ids(text: str) -> list[str]:
    """Returns the processes whose command line contains `text`."""
    return subprocess.run(["pgrep", "-f", text], capture_output=True, text=True).stdout.split()


def test_concurrent_writers_verify_on_a_new_and_a_reused_table(shared_cluster: Cluster) -> None:
    options = "--rows 50 --zipf 1.3 --rate 4000 --batch 8 --workers 3 --seconds 1 --update-rate 100 --seed 1"
    cached, uncached = (run_bench(shared_cluster, options, "--cache-bytes", size) for size in (1 << 20, 0))
    assert cached["cache_hit_rate"] > uncached["cache_hit_rate"] == 0
    assert uncached["verified_rows"] == cached["verified_rows"] == 8 * cached["batches"]
    assert uncached["written_rows"] == cached["written_rows"] > 50
    assert min(uncached["write_p99_ms"], uncached["batch_p50_ms"], uncached["tokens_per_row"]) > 0


def test_updates_go_in_batches_at_the_same_row_rate(shared_cluster: Cluster) -> None:
    options = "--rows 60 --row-bytes 64 --zipf 1.3 --rate 4000 --workers 3 --seconds 1 --seed 1 --histograms"
    report = run_bench(shared_cluster, f"{options} --update-rate 2000 --update-batch 20")
    call_count = sum(count for _, count in report["write_histogram"])
    assert report["written_rows"] == 20 * call_count
    assert 1400 < report["written_rows"] < 2600
    assert (report["failed_batches"], report["untracked_rows"]) == (0, 0)
    bench = ("bench", "--cluster", shared_cluster.cluster_file, "--rows", 60, "--rate", 1)
    assert "--update-batch requires --update-rate" in get_error(*bench, "--update-batch", 20)


@pytest.mark.parametrize("load", ["--rate 3000 --lock-step", "--in-flight 1"])
def test_trainers_write_back_each_row_that_they_read(shared_cluster: Cluster, load: str) -> None:
    options = f"--rows 70 --row-bytes 64 --zipf 1.3 --batch 50 --workers 3 --seconds 1 --write-back {load}"
    report = run_bench(shared_cluster, options)
    assert report["written_rows"] == report["verified_rows"] > 0
    assert report["write_p50_ms"] > report["batch_p50_ms"]
    assert (report["failed_batches"], report["untracked_rows"]) == (0, 0)


def test_reports_the_phases_of_lookups(shared_cluster: Cluster) -> None:
    names = ["client_queue", "plan", "confirmation", "read", "decode"]
    options = "--rows 50 --in-flight 1 --batch 8 --seconds 0.5 --cache-bytes 0"
    report = run_bench(shared_cluster, f"{options} --histograms")
    phases = report["phases"]
    assert list(phases) == names
    assert min(phases[name]["p50_ms"] for name in ("plan", "read", "decode")) > 0

    def sum_microseconds(histogram: list[list[int]]) -> int:
        assert sum(count for _, count in histogram) == report["batches"]
        return sum(bound * count for bound, count in histogram)

    # Each sample is rounded up by at most 1 microsecond plus 0.8%.
    total = sum_microseconds(report["batch_histogram"])
    phase_total = sum(sum_microseconds(phase["histogram"]) for phase in phases.values())
    assert phase_total == pytest.approx(total, abs=0.01 * total + 5 * report["batches"])
    lines = run_batchstore("bench", "--cluster", shared_cluster.cluster_file, *options.split()).stdout
    assert [line.split()[0] for line in lines.splitlines()[-6:]] == ["phase", *names]


def test_only_workers_of_one_host_share_a_cache(shared_cluster: Cluster, tmp_path: Path) -> None:
    trace = tmp_path / "job.trace"
    trace.write_text("0 0 R 1,2\n500000 2 R 1,2\n1000000 1 R 1,2\n1500000 4 R 1,2\n")
    report = run_bench(shared_cluster, "--rows 100 --workers-per-host 2 --trace", trace)
    assert report["cache_hit_rate"] == 0.25


def test_trace_starts_on_separate_cold_caches(shared_cluster: Cluster, tmp_path: Path) -> None:
    trace = tmp_path / "job.trace"
    trace.write_text("# time worker operation ids\r\n0 0 R 1,2,3\r\n500000 9 R 1,2,3\r\n600000 9 W 4,4,5\r\n")
    report = run_bench(shared_cluster, "--rows 100 --trace", trace)
    assert report.items() >= {"workers": 2, "verified_rows": 6, "written_rows": 3, "cache_hits": 0}.items()
    assert report["tokens"] >= 6
    error = get_error("bench", "--cluster", shared_cluster.cluster_file, "--rows", 5, "--trace", trace)
    assert "job.trace: line 4: row_id 5 is out of range" in error


def test_reads_use_datagrams(shared_cluster: Cluster) -> None:
    report = run_bench(shared_cluster, "--rows 50 --in-flight 1 --batch 4 --seconds 2 --cache-bytes 0")
    assert report["datagram_reads"] > 0
    assert report["failed_batches"] == 0


def test_wrong_rows_fail_the_run(shared_cluster: Cluster) -> None:
    connection = ("--cluster", shared_cluster.cluster_file)
    create = ("table", "create", *connection, "bench-7x64", "--rows", 7, "--dim", 16)
    bench = ("bench", *connection, "--rows", 7, "--row-bytes", 64, "--in-flight", 1, "--seconds", 1, "--json")
    run_batchstore(*create)
    assert "bench did not create it" in get_error(*bench)
    run_batchstore("table", "drop", *connection, "bench-7x64")
    # Looks loaded, but holds random values.
    run_batchstore(*create, "--unwritten-rows", "random", "--initial-seed", BENCH_TABLE_MARKER)
    process = run_batchstore(*bench, check=False)
    report = json.loads(process.stdout)
    assert (process.returncode, report["rows_per_second"]) == (1, 0)
    assert report["wrong_rows"] == 64 * report["batches"] > 0


def test_further_loads_keep_the_caches(shared_cluster: Cluster) -> None:
    options = [
        "--rows",
        "4",
        "--in-flight",
        "1",
        "--seconds",
        "0.5",
        "--then=--rate 100 --batch 2 --seconds 1",
    ]
    output = run_batchstore("bench", "--cluster", shared_cluster.cluster_file, "--json", *options).stdout
    first, second = map(json.loads, output.splitlines())
    assert first["tokens"] >= 4
    assert (second["tokens"], second["verified_rows"]) == (0, 2 * second["batches"])
    assert second["cache_hits"] > 0


def test_sparse_table(shared_cluster: Cluster) -> None:
    options = (
        "--rows 2000000000 --sparse --written-rows 40 --zipf 1.1 --rate 2000 --seconds 1 --update-rate 20"
    )
    for _ in range(2):
        report = run_bench(shared_cluster, options)
        assert 0 < report["unwritten_rows"] < 0.8 * report["verified_rows"]


def test_optional_report_fields(shared_cluster: Cluster) -> None:
    start_time = time.time() + 5
    options = "--rows 100 --rate 1280 --workers 2 --seconds 1 --lock-step --burst-interval 0.5 --warmup 0.2"
    report = run_bench(
        shared_cluster, f"{options} --timeline --histograms --observe-rows 10 --start-at {start_time}"
    )
    assert report["start_time"] == pytest.approx(start_time, abs=0.5)
    counts = [sum(count for _, count in report[f"{name}_histogram"]) for name in ("batch", "step", "burst")]
    assert counts == [24, 10, 4]
    assert sum(interval["batches"] for interval in report["timeline"]) == 24
    assert len({observation[0] for observation in report["observations"]}) == 10


def test_concurrent_runs_merge(shared_cluster: Cluster, tmp_path: Path) -> None:
    run_batchstore("bench", "--cluster", shared_cluster.cluster_file, "--rows", 20, "--load-only")
    options = "--rows 20 --zipf 1.1 --rate 4000 --batch 4 --update-rate 50 --seconds 1"
    options += " --histograms --observe-rows 20"
    with ThreadPoolExecutor() as executor:
        reports = list(executor.map(run_bench, [shared_cluster] * 2, [options] * 2))
    paths = [tmp_path / "a.json", tmp_path / "b.json"]
    for path, report in zip(paths, reports, strict=True):
        path.write_text(json.dumps(report))
    command = [sys.executable, REPOSITORY / "benchmarks/merge_results.py", "--clock-error-ms", "0", *paths]
    merged = json.loads(subprocess.check_output(command))
    assert merged["batch_max_ms"] == max(report["batch_max_ms"] for report in reports)
    assert merged["observed_versions"] >= merged["written_rows"] > 0


def test_overload_and_goodput_respect_the_read_budget(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(7, "--read-budget", 50)
    options = "--rows 5000 --row-bytes 64 --cache-bytes 0 --batch 4 --workers 2 --seconds 1"
    overload = run_bench(cluster, f"{options} --rate 3000 --timeout 2")
    assert overload["failed_batches"] > 0
    assert overload["batch_p99_ms"] > 1900
    assert 0 < overload["rows_per_second"] < 7 * (50 + 16)
    search = run_bench(cluster, f"{options} --find-goodput --rate 400 --precision 0.6")
    assert search["latency_bound_ms"] == 1000
    assert {trial["passed"] for trial in search["trials"]} == {True, False}
    assert 0 < search["goodput"] < 7 * (50 + 16)
    assert search["token_roofline"] == 7 * 50
    assert search["roofline_fraction"] == pytest.approx(search["goodput"] / (7 * 50), abs=0.01)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ("", "needs --trace, --rate"),
        ("--rate nan", "--rate: nan is not a finite number"),
        ("--rate 1 --batch 65537", "from 1 to 65536"),
        ("--rate 1 --row-bytes 20", "not a multiple of 8"),
        ("--rate 1 --trace x", "excludes"),
        ("--rate 1 --then=--sparse", "--then='--sparse'"),
        ("--rate 1 --start-at 1", "--start-at passed"),
    ],
)
def test_bad_options(shared_cluster: Cluster, options: str, cause: str) -> None:
    assert cause in get_error(
        "bench", "--cluster", shared_cluster.cluster_file, "--rows", 100, *options.split()
    )


def test_demo_compares_the_layouts_and_cleans_up(tmp_path: Path) -> None:
    output = run_batchstore("demo", "--servers", 15, env=os.environ | {"TMPDIR": str(tmp_path)}).stdout
    assert "0 wrong, 0 stale, 0 failed" in output
    (rounds,) = [line.split()[1:] for line in output.splitlines() if line.startswith("rounds")]
    assert 0 < int(rounds[0]) < int(rounds[1]) < 14  # Three replicas need 14 without hot copies.
    assert not list(tmp_path.iterdir())
    assert not list_process_ids(str(tmp_path))


def test_interrupted_demo_cleans_up(tmp_path: Path) -> None:
    command = [str(EXECUTABLE), "demo", "--servers", "15"]
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)}) as process:
        wait_until(lambda: list(tmp_path.glob("*/embeddings.npy")), "the import has started")
        assert list_process_ids(str(tmp_path))
        process.send_signal(signal.SIGINT)
    assert process.returncode == 1
    assert not list(tmp_path.iterdir())
    assert not list_process_ids(str(tmp_path))


def test_report_writes_tables_and_resumes(tmp_path: Path) -> None:
    document = tmp_path / "performance.md"
    document.write_text("<!-- table: throughput -->\nold\n<!-- end table -->\n")
    options = "--suite cpu --layout simplex7 --layout sockets --servers 7 --workers 2 --rows 500 --commit a"
    command = [
        *(sys.executable, REPOSITORY / "benchmarks/report.py", *options.split()),
        *("--workload", "64 ids, 1 in flight, 4,096 B", "--build-directory", EXECUTABLE.parent),
        *("--results-directory", tmp_path / "results", "--data-directory", tmp_path),
    ]
    assert len(subprocess.check_output(command).splitlines()) == 2
    assert subprocess.check_output(command) == b""
    records = json.loads((tmp_path / "results/cpu.json").read_text())["records"]
    assert min(record["result"]["server_cpu_seconds"] for record in records) > 0
    assert "| simplex7 | sockets |" in document.read_text()
    assert (tmp_path / "results/throughput.png").exists()
    assert not list_process_ids(str(tmp_path))


@pytest.mark.parametrize("server_fields", [{}, {"server_cpu_seconds": 0}])
def test_report_counts_the_sampled_cpu_time_of_servers(
    monkeypatch: pytest.MonkeyPatch, server_fields: dict[str, int]
) -> None:
    monkeypatch.syspath_prepend(REPOSITORY / "benchmarks")
    processes = importlib.import_module("reporting.processes")
    result = {
        "start_time": 11,
        "seconds": 2,
        "rows_per_second": 500,
        "client_cpu_seconds": 4,
        **server_fields,
    }
    result = processes.add_cpu_usage(result, [(10, 100), (12, 104), (14, 112)])
    assert (result["server_cpu_seconds"], result["rows_per_cpu_second"]) == (6, 100)


def test_report_starts_at_the_stored_rate_and_keeps_commits_apart(tmp_path: Path) -> None:
    def run_report(*arguments: str) -> list[dict[str, Any]]:
        options = "--suite tokens --layout simplex3 --cache off --servers 3 --workers 2 --rows 500"
        command = [
            *(sys.executable, REPOSITORY / "benchmarks/report.py", *options.split(), *arguments),
            *("--read-budget", "200", "--trial-seconds", "0.1", "--workload", "Zipf 1.1, batch 8"),
            *("--build-directory", EXECUTABLE.parent, "--data-directory", tmp_path),
            *("--results-directory", tmp_path / "results"),
        ]
        subprocess.check_output(command)
        return list(json.loads(results_file.read_text())["records"])

    results_file = tmp_path / "results/tokens.json"
    search, burst = run_report("--commit", "old", "--workload", "Burst on a cold row")
    search["repeat"] = 1
    search["result"] |= {"goodput": 300, "offered_rate": 321}
    burst["date"] = "2000-01-01"
    results_file.write_text(json.dumps({"records": [search, burst]}))

    new_search, kept_burst = run_report("--commit", "new")
    assert (new_search["commit"], new_search["repeat"]) == ("new", 0)
    assert new_search["result"]["trials"][0]["offered_rate"] == 321
    assert kept_burst == burst
    (marked_line,) = [
        line for line in (tmp_path / "results/tables.md").read_text().split("\n") if "†" in line
    ]
    assert "Burst" in marked_line
