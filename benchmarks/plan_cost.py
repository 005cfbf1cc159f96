"""Measures the CPU time of a local cluster's leaders and gateways under the plan requests of 300 workers.

The defaults are 9 million rows/s with host caches, and 2,000 updates/s on the hot rows. No symbol is read.
"""

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

from reporting.processes import get_cpu_seconds, run_cluster, run_command, run_json_command


def measure_plans(options: argparse.Namespace, directory: str) -> None:
    nodes = run_json_command([options.executable, "cluster", "status", "--dir", directory, "--json"])["nodes"]
    roles = {node["pid"]: node["role"] for node in nodes if node["role"] in ("coordinator", "gateway")}
    cluster = ["--cluster", f"{directory}/cluster.toml", "--seed", 1]
    writer = [options.executable, "bench", *cluster, "--sparse", "--rows", 4_000_000, "--row-bytes", 64]
    writer += ["--workers", 2, "--zipf", 1.1, "--rate", 640, "--update-rate", options.update_rate]
    run_command([*writer, "--seconds", 1])
    for rate in options.rates:
        with ThreadPoolExecutor() as pool:
            writes = pool.submit(run_command, [*writer, "--seconds", options.seconds + 2])
            load = ["--rate", rate, "--cached-rows", options.cached_rows, "--seconds", options.seconds + 1]
            plans = pool.submit(run_command, [options.plan_rate_benchmark, *cluster, *load])
            time.sleep(2)
            start_seconds = {pid: get_cpu_seconds([pid]) for pid in roles}
            time.sleep(options.seconds)
            cores = {pid: (get_cpu_seconds([pid]) - start_seconds[pid]) / options.seconds for pid in roles}
        leader, gateway = (
            max(cores[pid] for pid in roles if roles[pid] == role) for role in ("coordinator", "gateway")
        )
        print(f"leader_cores={leader:.2f} gateway_cores={gateway:.2f} {plans.result().strip()}", flush=True)
        writes.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("executable")
    parser.add_argument("plan_rate_benchmark")
    parser.add_argument("--rates", type=int, nargs="+", default=[140_000], help="lookups per second")
    parser.add_argument("--cached-rows", type=int, default=65_536)
    parser.add_argument("--update-rate", type=int, default=2000)
    parser.add_argument("--gateways", type=int, default=8)
    parser.add_argument("--seconds", type=int, default=2, help="per rate")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        layout = ["--servers", 480, "--gateways", options.gateways, "--encrypt"]
        with run_cluster(options.executable, directory, layout):
            measure_plans(options, directory)


if __name__ == "__main__":
    main()
