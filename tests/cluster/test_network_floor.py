"""The network_floor benchmark, on loopback."""

import json
import socket
import subprocess
from collections.abc import Iterator

import pytest
from support.local_cluster import EXECUTABLE, Json

NETWORK_FLOOR = EXECUTABLE.with_name("network_floor")


@pytest.fixture
def server_address() -> Iterator[str]:
    with socket.socket(type=socket.SOCK_DGRAM) as reservation:
        reservation.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
    with subprocess.Popen([NETWORK_FLOOR, "serve", address]) as server:
        yield address
        server.kill()


def run_load(coordinator: str, server: str, *options: str) -> Json:
    command = [NETWORK_FLOOR, "load", "--coordinators", coordinator, "--servers", server, *options]
    load_options = ["--rows=20", "--rate=32000", "--workers=2", "--seconds=0.1"]
    report: Json = json.loads(subprocess.check_output([*command, *load_options]))
    return report


def test_lookups_read_each_distinct_row_once(server_address: str) -> None:
    report = run_load(server_address, server_address)
    assert report["verified_rows"] == 64 * report["batches"] > 0
    assert 15 < report["tokens"] / report["batches"] <= 20


def test_lookups_of_a_silent_server_are_repeated_and_fail(server_address: str) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
        silent_server.bind(("127.0.0.1", 0))
        silent_address = f"127.0.0.1:{silent_server.getsockname()[1]}"
        report = run_load(server_address, silent_address, "--timeout=1", "--retry=0.05")
    assert report["failed_batches"] == report["batches"] > 0
    assert report["repeated_requests"] > 0
    assert report["batch_p50_ms"] >= 1000
