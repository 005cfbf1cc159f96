"""Measures the rows/s of large put and add calls, one at a time, and then verifies every row.

A system is a code, such as simplex7,simplex7 or replica3, or `valkey`: a primary and two replicas with
`appendfsync always`, where each call is one MSET and a WAITAOF for all three logs. Needs the installed
package, and for `valkey`, valkey-server on the PATH. Use taskset to limit the cores.
"""

import argparse
import contextlib
import json
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

import batchstore
import numpy as np
from reporting.processes import BenchmarkError, Result, get_cpu_seconds, run_json_command
from reporting.systems import find_free_ports, wait_for_log_line

INPUT_COUNT = 256  # Distinct sets of ids, which the calls use in turn.
VALKEY_REPLICA_COUNT = 2

Write = Callable[[np.ndarray, np.ndarray], object]


@dataclass
class System:
    writes: dict[str, Write]
    get_rows: Callable[[np.ndarray], np.ndarray]
    process_ids: list[int]


class ValkeyClient:
    """Builds each command with NumPy, so that the client costs little more than one copy of the rows."""

    def __init__(self, connection: socket.socket, dimension: int) -> None:
        self.connection = connection
        self.replies = connection.makefile("rb")
        self.value_header = b"$%d\r\n" % (4 * dimension)
        self.key_fields = [("key_header", "S4"), ("id", "<i8"), ("key_end", "S2")]
        self.value_fields = [
            ("value_header", f"S{len(self.value_header)}"),
            ("row", "<f4", (dimension,)),
            ("value_end", "S2"),
        ]

    def encode_keys(self, ids: np.ndarray, has_values: bool) -> np.ndarray:
        items = np.empty(len(ids), self.key_fields + (self.value_fields if has_values else []))
        items["key_header"], items["id"], items["key_end"] = b"$8\r\n", ids, b"\r\n"
        return items

    def put_rows(self, ids: np.ndarray, rows: np.ndarray) -> None:
        items = self.encode_keys(ids, has_values=True)
        items["value_header"], items["row"], items["value_end"] = self.value_header, rows, b"\r\n"
        self.connection.sendall(b"*%d\r\n$4\r\nMSET\r\n" % (2 * len(ids) + 1), socket.MSG_MORE)
        self.connection.sendall(items.view(np.uint8))
        if (reply := self.replies.readline()) != b"+OK\r\n":
            raise BenchmarkError(f"Valkey answered MSET with {reply!r}")
        # A replica answers WAITAOF's query before its sync, and next reports a second later. Each repeated
        # WAITAOF queries it again.
        while True:
            self.connection.sendall(b"WAITAOF 1 %d 1\r\n" % VALKEY_REPLICA_COUNT)
            _, local_count, replica_count = (int(self.replies.readline()[1:]) for _ in range(3))
            if (local_count, replica_count) == (1, VALKEY_REPLICA_COUNT):
                return

    def get_rows(self, ids: np.ndarray) -> np.ndarray:
        keys = self.encode_keys(ids, has_values=False)
        self.connection.sendall(b"*%d\r\n$4\r\nMGET\r\n" % (len(ids) + 1) + keys.tobytes())
        self.replies.readline()
        value_type = np.dtype(self.value_fields)
        return np.frombuffer(self.replies.read(len(ids) * value_type.itemsize), value_type)["row"]


@contextlib.contextmanager
def start_valkey(directory: Path, options: argparse.Namespace) -> Iterator[System]:
    ports = find_free_ports(1 + VALKEY_REPLICA_COUNT)
    with contextlib.ExitStack() as stack:
        process_ids = []
        for port in ports:
            (data_directory := directory / str(port)).mkdir()
            log_file = data_directory / "log"
            command = ["valkey-server", "--bind", "127.0.0.1", "--port", port, "--dir", data_directory]
            command += ["--logfile", log_file, "--save", "", "--appendonly", "yes", "--appendfsync", "always"]
            command += ["--repl-diskless-sync-delay", 0, "--hz", 500]
            is_replica = port != ports[0]
            if is_replica:
                command += ["--replicaof", "127.0.0.1", ports[0]]
            process = stack.enter_context(subprocess.Popen(list(map(str, command))))
            stack.callback(process.terminate)
            wait_for_log_line(process, log_file, "Finished with success" if is_replica else "Ready to accept")
            process_ids.append(process.pid)
        connection = stack.enter_context(socket.create_connection(("127.0.0.1", ports[0])))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client = ValkeyClient(connection, options.dimension)
        yield System({"put": client.put_rows}, client.get_rows, process_ids)


@contextlib.contextmanager
def start_batchstore(directory: Path, options: argparse.Namespace) -> Iterator[System]:
    with (
        batchstore.LocalCluster(
            options.servers, code=options.system, read_budget=0, directory=directory
        ) as cluster,
        cluster.connect(cache_bytes=0, timeout=60) as client,
    ):
        table = client.create_table("items", rows=options.rows, dim=options.dimension, dtype="float32")
        nodes = run_json_command(["batchstore", "cluster", "status", "--dir", directory, "--json"])["nodes"]
        yield System({"put": table.put, "add": table.add}, table.get, [node["pid"] for node in nodes])


def measure_writes(
    system: System, operation: str, expected: np.ndarray, options: argparse.Namespace
) -> Result:
    """Applies the same writes to `expected` afterwards. The values are integers, so sums are exact."""
    random = np.random.default_rng()
    id_sets = [random.choice(options.rows, options.batch, replace=False) for _ in range(INPUT_COUNT)]
    values = random.integers(-99, 100, (options.batch + INPUT_COUNT + 1, options.dimension)).astype(
        np.float32
    )

    def get_input(index: int) -> tuple[np.ndarray, np.ndarray]:
        return id_sets[index % INPUT_COUNT], values[index % (INPUT_COUNT + 1) :][: options.batch]

    start_cpu_seconds = get_cpu_seconds(system.process_ids) + time.process_time()
    times = [time.perf_counter()]
    while times[-1] - times[0] < options.seconds:
        system.writes[operation](*get_input(len(times)))
        times.append(time.perf_counter())
    cpu_seconds = get_cpu_seconds(system.process_ids) + time.process_time() - start_cpu_seconds
    for ids, rows in map(get_input, range(1, len(times))):
        expected[ids] = expected[ids] + rows if operation == "add" else rows
    row_count = (len(times) - 1) * options.batch
    return {
        "system": options.system,
        "operation": operation,
        "rows_per_second": round(row_count / (times[-1] - times[0])),
        "call_p50_ms": round(1000 * np.median(np.diff(times)), 1),
        "call_max_ms": round(1000 * np.diff(times).max(), 1),
        "cpu_us_per_row": round(1e6 * cpu_seconds / row_count, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system")
    parser.add_argument("--servers", type=int, default=49)
    parser.add_argument("--rows", type=int, default=100_000, help="size of the table, which is filled first")
    parser.add_argument("--dimension", type=int, default=128, help="float32 values per row")
    parser.add_argument("--batch", type=int, default=4096, help="random rows per call")
    parser.add_argument("--seconds", type=float, default=10, help="per operation")
    parser.add_argument("--dir", type=Path, help="parent of the temporary data directory")
    options = parser.parse_args()
    start_system = start_valkey if options.system == "valkey" else start_batchstore
    with (
        tempfile.TemporaryDirectory(dir=options.dir) as directory,
        start_system(Path(directory), options) as system,
    ):
        expected = np.ones((options.rows, options.dimension), np.float32)
        id_ranges = np.array_split(np.arange(options.rows), -(-options.rows // options.batch))
        for ids in id_ranges:
            system.writes["put"](ids, expected[ids])
        for operation in system.writes:
            result = measure_writes(system, operation, expected, options)
            for ids in id_ranges:
                np.testing.assert_array_equal(system.get_rows(ids), expected[ids])
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
