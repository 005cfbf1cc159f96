"""Drives the batchstore executable and a local cluster through the public commands."""

import json
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parents[2]
EXECUTABLE = Path(os.environ.get("BATCHSTORE_EXECUTABLE", REPOSITORY / "build/release/batchstore")).resolve()
COMMAND_TIMEOUT_SECONDS = 300

# With the default timeouts, scheduling delays on a loaded 2-core machine would evict healthy servers.
TOLERANT_TIMING = ("--set", "timing.lag_timeout_ms=750", "--set", "timing.lease_duration_ms=1500")

Value = TypeVar("Value")
Json = dict[str, Any]


def run_batchstore(
    *arguments: object, check: bool = True, program: Path = EXECUTABLE, **options: Any
) -> subprocess.CompletedProcess[str]:
    """Runs `program` with captured output. With `check`, asserts that it succeeds."""
    command = [str(argument) for argument in (program, *arguments)]
    result = subprocess.run(
        command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, **options
    )
    assert not check or result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr}"
    return result


def get_error(*arguments: object, **options: Any) -> str:
    """Asserts that the command fails without crashing, and returns its standard error."""
    result = run_batchstore(*arguments, check=False, **options)
    assert result.returncode > 0, f"{arguments} exited with {result.returncode}: {result.stdout}"
    return result.stderr


def wait_until(get_value: Callable[[], Value], description: str, timeout_seconds: float = 120) -> Value:
    """Polls `get_value` and returns its first truthy result."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout after {timeout_seconds} s waiting until {description}"
        time.sleep(0.05)
    return value


def find_free_ports(count: int) -> list[int]:
    with ExitStack() as stack:
        servers = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)]
        return [server.getsockname()[1] for server in servers]


class Cluster:
    """A cluster directory. The methods assert that their commands succeed."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    @property
    def cluster_file(self) -> Path:
        return self.directory / "cluster.toml"

    def run_command(
        self, command: str, *arguments: object, **options: Any
    ) -> subprocess.CompletedProcess[str]:
        """Runs `batchstore cluster COMMAND --dir DIRECTORY ARGUMENTS`."""
        return run_batchstore("cluster", *command.split(), "--dir", self.directory, *arguments, **options)

    def get_error(self, command: str, *arguments: object, **options: Any) -> str:
        return get_error("cluster", *command.split(), "--dir", self.directory, *arguments, **options)

    def create(self, server_count: int, *options: object) -> subprocess.CompletedProcess[str]:
        """A `--set` in `options` overrides TOLERANT_TIMING."""
        return self.run_command("up", "--servers", server_count, *TOLERANT_TIMING, *options)

    def destroy(self) -> None:
        """Stops the nodes and deletes their data. The logs remain."""
        if self.cluster_file.exists():
            self.run_command("down")
        shutil.rmtree(self.directory / "nodes", ignore_errors=True)

    def get_status(self) -> Json:
        return json.loads(self.run_command("status", "--json").stdout)

    def list_nodes(self, **expected_fields: object) -> list[Json]:
        """Returns the nodes whose status has the given values, such as role="server" or state="leader"."""
        return [node for node in self.get_status()["nodes"] if expected_fields.items() <= node.items()]

    def get_node(self, name: str) -> Json:
        (node,) = self.list_nodes(name=name)
        return node

    def signal_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        os.kill(self.get_node(name)["pid"], signal_number)

    def wait_for_state(self, name: str, state: str) -> Json:
        return wait_until(lambda: self.list_nodes(name=name, state=state), f"{name} is {state}")[0]

    def wait_until_healthy(self) -> None:
        """Waits until every group accepts reads and writes with all positions in sync."""

        def is_healthy() -> bool:
            status = self.get_status()
            # Earlier releases report no pools.
            sizes = {group: pool["n"] for pool in status.get("pools", []) for group in pool["groups"]}
            return all(
                group["accepts_reads"]
                and group["accepts_writes"]
                and group["in_sync"] == sizes.get(group["group"], status["n"])
                for group in status["groups"]
            )

        wait_until(is_healthy, "all groups are healthy")
