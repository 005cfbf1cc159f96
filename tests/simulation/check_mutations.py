#!/usr/bin/env python3
"""Plants one bug at a time in a scratch copy of the source, and expects the simulator to find each."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import tomllib

SOURCE_ROOT = Path(__file__).resolve().parents[2]
# Each directory's build target. The quick ones come first.
SCRIPTED_TESTS = {
    "unit/metadata": "metadata_test",
    "unit/coordinator": "coordinator_test",
    "unit/server": "server_test",
    "unit/client": "client_test",
    "unit/gateway": "gateway_test",
    "unit/storage": "storage_test",
    "simulation/scenarios": "scenarios_test",
}


def load_mutations() -> list[dict[str, str]]:
    """Returns the entries of mutations.toml. Exits if an `old` text does not occur exactly once."""
    mutations = tomllib.loads(Path(__file__).with_name("mutations.toml").read_text())["mutation"]
    for mutation in mutations:
        match_count = (SOURCE_ROOT / mutation["file"]).read_text().count(mutation["old"])
        if match_count != 1:
            sys.exit(f"{mutation['name']}: `old` occurs {match_count} times in {mutation['file']}, not once")
    return mutations


def find_failed_seed(root: Path, seed_count: int, job_count: int) -> str | None:
    """Returns the first failure of the simulator that is built in `root`, or None if all seeds pass."""
    options = [
        f"--count={seed_count}",
        f"--jobs={job_count}",
        "--max-failures=1",
        "--cpu-seconds=30",
        "--quiet",
    ]
    result = subprocess.run(
        [root / "build/release/simulate", *options], capture_output=True, text=True, check=False
    )
    if result.returncode == 0:
        return None
    failure = re.search(r"^seed \d+ failed: .*", result.stdout, re.MULTILINE)
    if failure is None:
        sys.exit(f"simulate exited with status {result.returncode} and no failed seed: {result.stderr}")
    invariant = re.search(r"invariant violated: .*", result.stderr)
    return f"{failure[0]} ({invariant[0]})" if invariant else failure[0]


def find_failed_test(directory: Path, job_count: int) -> str | None:
    """Returns the first scripted test that fails, aborts or hangs, or None if all pass."""
    options = ["--stop-on-failure", "--no-tests=error", "--timeout", "300", f"-j{job_count}"]
    result = subprocess.run(["ctest", *options], cwd=directory, capture_output=True, text=True, check=False)
    if result.returncode == 0:
        return None
    failure = re.search(r"The following tests FAILED:\s+\d+ - (.*)", result.stdout)
    if failure is None:
        sys.exit(f"ctest exited with status {result.returncode} and no failed test: {result.stderr}")
    return f"test {failure[1]}"


def find_failure(root: Path, seed_count: int, job_count: int) -> str | None:
    """Builds `root`, and runs the scripted tests and then, if they all pass, the seeds."""
    build = ["cmake", "--build", "build/release", "--target", "simulate", *SCRIPTED_TESTS.values()]
    result = subprocess.run([*build, f"-j{job_count}"], cwd=root, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"the build failed:\n{result.stdout}")
    for directory in SCRIPTED_TESTS:
        if failure := find_failed_test(root / "build/release/tests" / directory, job_count):
            return failure
    return find_failed_seed(root, seed_count, job_count)


def check_mutation(root: Path, mutation: dict[str, str], seed_count: int, job_count: int) -> bool:
    """Returns whether a seed or a scripted test fails with `mutation` applied."""
    path = root / mutation["file"]
    original = path.read_text()
    path.write_text(original.replace(mutation["old"], mutation["new"]))
    failure = find_failure(root, seed_count, job_count)
    path.write_text(original)
    print(f"{mutation['name']}: {failure or 'NOT DETECTED'}", flush=True)
    return failure is not None


def main() -> None:
    """Exits with status 1 if a mutation is not detected."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutations to check; by default all")
    parser.add_argument("--seeds", type=int, default=2000, help="the most seeds to run per mutation")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--dry-run", action="store_true", help="only check that the mutations still apply")
    arguments = parser.parse_args()
    mutations = load_mutations()
    if unknown_names := set(arguments.names) - {mutation["name"] for mutation in mutations}:
        parser.error(f"unknown mutations: {sorted(unknown_names)}")
    if arguments.dry_run:
        return
    with tempfile.TemporaryDirectory(prefix="batchstore-mutations-") as directory:
        root = Path(directory) / "source"
        os.environ.update(CCACHE_BASEDIR=str(root), CCACHE_NOHASHDIR="1")
        shutil.copytree(SOURCE_ROOT, root, ignore=shutil.ignore_patterns("build", "dist", ".git", ".venv"))
        subprocess.run(
            ["cmake", "--preset", "release", "-DBATCHSTORE_LTO=OFF"],
            cwd=root,
            check=True,
            stdout=subprocess.DEVNULL,
        )
        if failure := find_failure(root, arguments.seeds, arguments.jobs):
            sys.exit(f"the source fails without a mutation: {failure}")
        results = [
            check_mutation(root, mutation, arguments.seeds, arguments.jobs)
            for mutation in mutations
            if not arguments.names or mutation["name"] in arguments.names
        ]
    print(f"{sum(results)} of {len(results)} mutations detected")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
