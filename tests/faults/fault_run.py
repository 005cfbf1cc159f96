"""One scenario's cluster and recorder, its figures, and the checks that end every scenario."""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from bench_load import BenchLoad, check_all_bench_rows, load_bench_table, run_load
from fault_cluster import FaultCluster
from fault_scale import GATEWAY_COUNT, SCALE
from recorder import Recorder


def print_figures(name: str, figures: object) -> None:
    """Figures are reported and never asserted, since they depend on the machine's load."""
    print(f"\n{name} (load average {os.getloadavg()[0]:.0f}): {json.dumps(figures)}", flush=True)


class FaultRun:
    recorder: Recorder

    def __init__(self, directory: Path) -> None:
        self.cluster = FaultCluster(directory)

    def start_cluster(
        self,
        *options: object,
        server_count: int = SCALE.server_count,
        code: str = SCALE.code,
        gateway_count: int = GATEWAY_COUNT,
    ) -> None:
        self.cluster.start(server_count, code, "--gateways", gateway_count, *options)
        load_bench_table(self.cluster)

    def start_recorder(self) -> None:
        self.recorder = Recorder(self.cluster)
        self.recorder.wait_for_progress()

    @contextmanager
    def measure_load(self, name: str, seconds: float = SCALE.load_seconds) -> Iterator[BenchLoad]:
        """Runs bench around the block, prints its figures, and asserts that no lookup or write failed."""
        with run_load(self.cluster, seconds) as load:
            yield load
        print_figures(name, load.summarize_periods())
        assert load.report["failed_batches"] == load.report["failed_writes"] == 0, load.report["first_error"]

    def wait_for_recovery(self) -> None:
        self.cluster.wait_until_healthy()
        self.recorder.wait_for_progress()

    def check_promises(self) -> None:
        """Requires that every fault has been undone."""
        self.wait_for_recovery()
        print_figures("history", self.recorder.check_history())
        check_all_bench_rows(self.cluster)
        self.cluster.check_nodes()
        self.cluster.run_command("down")
        print_figures("audit", self.cluster.check_audit_logs())

    def destroy(self) -> None:
        if hasattr(self, "recorder"):
            self.recorder.kill()
        self.cluster.destroy()
