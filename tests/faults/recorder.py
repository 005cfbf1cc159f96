"""Runs fault_recorder, which is built beside the batchstore executable."""

import json
import subprocess
import time
from collections import Counter

from fault_cluster import FaultCluster
from fault_scale import SCALE
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, EXECUTABLE, Json, wait_until

RECORDER = EXECUTABLE.with_name("fault_recorder")
PROGRESS_CALL_COUNT = 10
# The one failure that docs/promises.md allows: the row's primary rejoined while a write was in doubt.
FORGOTTEN_WRITE_ERROR = "no longer remembers the request"


def make_command(*arguments: object) -> list[str]:
    return [str(argument) for argument in (RECORDER, *arguments)]


def run_recorder(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        make_command(*arguments), capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS
    )


class Recorder:
    def __init__(self, cluster: FaultCluster) -> None:
        self.cluster = cluster
        self.initial_rejoin_count = cluster.count_rejoin_messages()
        self.history_file = cluster.directory / "history.jsonl"
        self.history_file.touch()
        self.history_offset = 0
        self.calls: list[Json] = []
        self.client_count = SCALE.recorder_options[SCALE.recorder_options.index("--clients") + 1]
        command = make_command(
            *("record", "--cluster", cluster.cluster_file, "--history", self.history_file),
            *("--burst-size", cluster.parameters["degraded_t"], "--read-back-count", cluster.parameters["t"]),
            *SCALE.recorder_options,
        )
        self.process = subprocess.Popen(command, stderr=subprocess.PIPE, text=True)

    def read_new_calls(self) -> list[Json]:
        with self.history_file.open("rb") as history:
            history.seek(self.history_offset)
            content = history.read()
        complete_lines = content[: content.rfind(b"\n") + 1]
        self.history_offset += len(complete_lines)
        calls = [json.loads(line) for line in complete_lines.splitlines()]
        self.calls += calls
        return calls

    def wait_for_progress(self, includes_writes: bool = True) -> None:
        """Waits until every client has begun and completed several reads, and as many writes."""
        start_ns = time.monotonic_ns()
        counts: Counter[tuple[int, bool]] = Counter()
        keys = [
            (client, is_write) for client in range(self.client_count) for is_write in {False, includes_writes}
        ]

        def has_progressed() -> bool:
            assert self.process.poll() is None, self.process.communicate()[1]
            for call in self.read_new_calls():
                counts[call["client"], call["kind"] != "get"] += (
                    call["code"] == "ok" and call["start_ns"] > start_ns
                )
            return all(counts[key] >= PROGRESS_CALL_COUNT for key in keys)

        wait_until(has_progressed, "every client has made progress")

    def check_history(self) -> Json:
        """Stops the load, reads all rows back, and asserts a correct history with no failed call."""
        self.process.terminate()
        _, errors = self.process.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
        result = run_recorder("check", self.history_file)
        assert self.process.returncode == result.returncode == 0, errors + result.stderr
        self.read_new_calls()
        failed_calls = [
            call
            for call in self.calls
            if call["code"] not in ("ok", "version_mismatch") and not call["has_short_timeout"]
        ]
        other_calls = [call for call in failed_calls if FORGOTTEN_WRITE_ERROR not in call["message"]]
        assert not other_calls, f"{len(other_calls)} calls failed, first {other_calls[0]}"
        has_rejoin = self.cluster.count_rejoin_messages() > self.initial_rejoin_count
        assert has_rejoin or not failed_calls, f"no server rejoined, but {failed_calls[0]} failed"
        codes = Counter(call["code"] for call in self.calls)
        return {"row_operations": int(result.stdout), "forgotten_writes": len(failed_calls), **codes}

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
