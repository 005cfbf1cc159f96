"""Times put, add and each optimizer, one call at a time, and then verifies every row and its optimizer state.

A system is a code, such as simplex7,simplex7 or replica3, or `valkey`: a primary and two replicas with
`appendfsync always`, where each call is one MSET and a WAITAOF for all three logs. Valkey's add and
optimizers call MGET first and compute in NumPy, which is correct only with one writer.

Prints a line per system and operation. Each cell has the ms per call, and the CPU microseconds per row of the
client and of the servers, including what they do until they are idle again.
Needs the installed package, PyTorch, the target python_baseline, and valkey-server on the PATH.
Use taskset to limit the cores.
"""

import argparse
import contextlib
import functools
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import batchstore
import batchstore.torch
import numpy as np
import torch
from reporting.processes import BenchmarkError, get_cpu_seconds, run_command, run_json_command
from reporting.systems import find_free_ports, wait_for_log_line

BASELINE = Path(__file__).resolve().parents[1] / "build/release/python_baseline"
VALKEY_REPLICA_COUNT = 2
OPTIMIZERS = {
    "sgd": batchstore.torch.SparseSGD,
    "adagrad": batchstore.torch.Adagrad,
    "row_wise_adagrad": batchstore.torch.RowWiseAdagrad,
    "adam": batchstore.torch.SparseAdam,
}
LEARNING_RATE, EPSILON, BETA1, BETA2 = 1 / 64, 1e-8, 0.9, 0.999
CHUNK_ROW_COUNT = 16384
IDLE_SECONDS, IDLE_CORES, MAX_IDLE_WAIT_SECONDS = 1.5, 0.1, 30


class Inputs(NamedTuple):
    """The calls use the sets of ids in turn. The values are integers, so sums are exact."""

    id_sets: np.ndarray
    values: np.ndarray

    def get_call(self, index: int) -> tuple[np.ndarray, np.ndarray]:
        set_count, batch_size = self.id_sets.shape
        return self.id_sets[index % set_count], self.values[index % (set_count + 1) :][:batch_size]


class Timing(NamedTuple):
    call_count: float  # Without the first call, which is not timed.
    seconds: float
    client_cpu_seconds: float


@dataclass
class Store:
    """A table for one operation. A record is a row followed by its optimizer state."""

    put_records: Callable[[np.ndarray, np.ndarray], object]
    get_records: Callable[[np.ndarray], np.ndarray]
    clients: dict[str, Callable[[Inputs], Timing]]


class System(NamedTuple):
    create_store: Callable[[str], contextlib.AbstractContextManager[Store]]  # Takes the operation.
    process_ids: list[int]


def count_record_elements(operation: str, dimension: int) -> int:
    return dimension + {"adagrad": dimension, "row_wise_adagrad": 1, "adam": 2 * dimension + 1}.get(
        operation, 0
    )


def update_records(operation: str, records: np.ndarray, values: np.ndarray, step_number: int) -> np.ndarray:
    """Changes `records` in place, and returns them."""
    rows, state = np.split(records, [values.shape[1]], axis=1)
    if operation == "put":
        rows[:] = values
    elif operation in ("add", "sgd"):
        rows += values if operation == "add" else -LEARNING_RATE * values
    elif operation == "adam":
        means, squares, counts = np.split(state, [values.shape[1], -1], axis=1)
        means += (values - means) * (1 - BETA1)
        squares += (values**2 - squares) * (1 - BETA2)
        counts[:] = np.maximum(counts + 1, step_number)
        rows -= (
            LEARNING_RATE
            * np.sqrt(1 - BETA2**counts)
            / (1 - BETA1**counts)
            * means
            / (np.sqrt(squares) + EPSILON)
        )
    else:
        state += values**2 if operation == "adagrad" else np.mean(values**2, axis=1, keepdims=True)
        rows -= LEARNING_RATE * values / (np.sqrt(state) + EPSILON)
    return records


def time_calls(
    write: Callable[[np.ndarray, np.ndarray, int], object], seconds: float, inputs: Inputs
) -> Timing:
    """`write` takes the ids, the values and the step number."""
    write(*inputs.get_call(0), 1)
    call_count, start_time, initial_cpu_seconds = 0, time.perf_counter(), time.process_time()
    while time.perf_counter() - start_time < seconds:
        call_count += 1
        write(*inputs.get_call(call_count), call_count + 1)
    return Timing(call_count, time.perf_counter() - start_time, time.process_time() - initial_cpu_seconds)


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

        @contextlib.contextmanager
        def create_store(operation: str) -> Iterator[Store]:
            """It overwrites the keys of the previous one."""
            client = ValkeyClient(connection, count_record_elements(operation, options.dimension))

            def write_rows(ids: np.ndarray, values: np.ndarray, step_number: int) -> None:
                if operation != "put":
                    values = update_records(operation, client.get_rows(ids).copy(), values, step_number)
                client.put_rows(ids, values)

            clients = {"numpy": functools.partial(time_calls, write_rows, options.seconds)}
            yield Store(client.put_rows, client.get_rows, clients)

        yield System(create_store, process_ids)


def time_torch_calls(table: batchstore.Table, operation: str, seconds: float, inputs: Inputs) -> Timing:
    if operation not in OPTIMIZERS:
        write = getattr(table, operation)
        return time_calls(
            lambda ids, values, _: write(torch.from_numpy(ids), torch.from_numpy(values)), seconds, inputs
        )
    module = batchstore.torch.Embedding(table, freeze=False)
    state_options = {} if operation == "sgd" else {"eps": EPSILON, "continue_state": True}
    optimizer = OPTIMIZERS[operation](module, lr=LEARNING_RATE, **state_options)

    def run_step(ids: np.ndarray, values: np.ndarray, _: int) -> None:
        tensors = torch.from_numpy(ids[None]), torch.from_numpy(values)
        module.weight.grad = torch.sparse_coo_tensor(*tensors, module.weight.shape, check_invariants=False)
        optimizer.step()

    return time_calls(run_step, seconds, inputs)


def time_cpp_calls(directory: Path, operation: str, seconds: float, inputs: Inputs) -> Timing:
    inputs.id_sets.tofile(ids_file := directory / "ids")
    inputs.values.tofile(values_file := directory / "values")
    arguments = ids_file, inputs.id_sets.shape[1], values_file, operation, LEARNING_RATE, seconds
    return Timing(*map(float, run_command([BASELINE, directory / "cluster.toml", *arguments]).split()))


@contextlib.contextmanager
def start_batchstore(code: str, directory: Path, options: argparse.Namespace) -> Iterator[System]:
    @contextlib.contextmanager
    def create_store(operation: str) -> Iterator[Store]:
        tables = [table := client.create_table("items", rows=options.rows, dim=options.dimension)]
        if count_record_elements(operation, table.dim) > table.dim:
            tables.append(table.open_optimizer_state(operation))

        def put_records(ids: np.ndarray, records: np.ndarray) -> None:
            for target, part in zip(tables, np.split(records, [table.dim], axis=1), strict=False):
                target.put(ids, part)

        clients: dict[str, Callable[[Inputs], Timing]] = {
            "c++": functools.partial(time_cpp_calls, directory, operation, options.seconds),
            "torch": functools.partial(time_torch_calls, table, operation, options.seconds),
        }
        yield Store(put_records, lambda ids: np.hstack([each.get(ids) for each in tables]), clients)
        client.drop_table("items")

    with (
        batchstore.LocalCluster(options.servers, code=code, read_budget=0, directory=directory) as cluster,
        cluster.connect(cache_bytes=0, timeout=60) as client,
    ):
        nodes = run_json_command(["batchstore", "cluster", "status", "--dir", directory, "--json"])["nodes"]
        yield System(create_store, [node["pid"] for node in nodes])


def wait_until_idle(process_ids: list[int]) -> float:
    """Returns the CPU seconds that the processes had used when they became idle."""
    deadline = time.monotonic() + MAX_IDLE_WAIT_SECONDS
    while time.monotonic() < deadline:
        cpu_seconds = get_cpu_seconds(process_ids)
        time.sleep(IDLE_SECONDS)
        if get_cpu_seconds(process_ids) - cpu_seconds < IDLE_CORES * IDLE_SECONDS:
            return cpu_seconds
    raise BenchmarkError(f"the servers were still busy after {MAX_IDLE_WAIT_SECONDS} s")


def generate_inputs(batch_size: int, options: argparse.Namespace) -> Inputs:
    random, set_count = np.random.default_rng(), min(max(4 * options.rows // batch_size, 8), 4096)
    id_sets = [np.sort(random.choice(options.rows, batch_size, replace=False)) for _ in range(set_count)]
    values = random.integers(-99, 100, (batch_size + set_count, options.dimension))
    return Inputs(np.stack(id_sets), values.astype(np.float32))


def format_cost(microseconds: float) -> str:
    return f"{microseconds:.{2 if microseconds < 10 else 0}f}"


def measure_operation(system: System, operation: str, options: argparse.Namespace) -> Iterator[str]:
    expected = np.ones((options.rows, count_record_elements(operation, options.dimension)), np.float32)
    id_ranges = np.array_split(np.arange(options.rows), -(-options.rows // CHUNK_ROW_COUNT))
    with system.create_store(operation) as store:
        for ids in id_ranges:
            store.put_records(ids, expected[ids])
        wait_until_idle(system.process_ids)
        for name, time_client in store.clients.items():
            for batch_size in options.batch:
                inputs = generate_inputs(batch_size, options)
                initial_cpu_seconds = get_cpu_seconds(system.process_ids)
                call_count, seconds, client_cpu_seconds = time_client(inputs)
                server_cpu_seconds = wait_until_idle(system.process_ids) - initial_cpu_seconds
                for index in range(int(call_count) + 1):
                    ids, values = inputs.get_call(index)
                    expected[ids] = update_records(operation, expected[ids], values, index + 1)
                client_cost = 1e6 * client_cpu_seconds / (call_count * batch_size)
                server_cost = 1e6 * server_cpu_seconds / ((call_count + 1) * batch_size)
                milliseconds = 1000 * seconds / call_count
                costs = f"{format_cost(client_cost)}+{format_cost(server_cost)}"
                yield f"{name}x{batch_size} {milliseconds:.4g}ms {costs}"
        tolerance = 0 if operation in ("put", "add", "sgd") else 1e-4
        for ids in id_ranges:
            np.testing.assert_allclose(store.get_records(ids), expected[ids], tolerance, tolerance)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("systems", nargs="+")
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument(
        "--rows", type=int, default=1_000_000, help="size of the table, which is filled first"
    )
    parser.add_argument("--dimension", type=int, default=64, help="float32 values per row")
    parser.add_argument("--batch", type=int, nargs="+", default=[1, 100_000], help="random rows per call")
    operations = ["put", "add", *OPTIMIZERS]
    parser.add_argument("--operations", nargs="+", choices=operations, default=operations)
    parser.add_argument("--seconds", type=float, default=2, help="per cell")
    parser.add_argument("--dir", type=Path, help="parent of the temporary data directory")
    options = parser.parse_args()
    torch.set_num_threads(1)  # Idle OpenMP threads spin, which would count as the client's CPU time.
    for name in options.systems:
        start_system = start_valkey if name == "valkey" else functools.partial(start_batchstore, name)
        with (
            tempfile.TemporaryDirectory(dir=options.dir) as directory,
            start_system(Path(directory).resolve(), options) as system,
        ):
            for operation in options.operations:
                print(
                    name,
                    operation,
                    "|",
                    " | ".join(measure_operation(system, operation, options)),
                    flush=True,
                )


if __name__ == "__main__":
    main()
