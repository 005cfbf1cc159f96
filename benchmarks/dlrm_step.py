"""Times the training step of examples/dlrm.py on batchstore, on local tables and on Valkey.

Every backend starts from the same rows, so the losses are compared too. Run it with PYTHONPATH=examples.
"""

import argparse
import contextlib
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import batchstore
import dlrm
import torch
import torchrec

WARMUP_STEP_COUNT = 5


class Run(NamedTuple):
    step_milliseconds: float
    losses: torch.Tensor


def time_steps(trainer: dlrm.Trainer, inputs: Iterable[tuple], flush=lambda: None) -> Run:
    losses = []
    for batch, sparse_features in inputs:
        if len(losses) == WARMUP_STEP_COUNT:
            start_time = time.perf_counter()
        losses.append(trainer.run_step(batch, sparse_features))
    flush()
    return Run(
        (time.perf_counter() - start_time) * 1000 / (len(losses) - WARMUP_STEP_COUNT), torch.tensor(losses)
    )


def run_on_batchstore(cluster: batchstore.LocalCluster, batches: list[dlrm.Batch], is_pipelined: bool) -> Run:
    with dlrm.create_temporary_tables(cluster.connect()) as tables:
        collection = dlrm.make_collection(tables)
        optimizer = batchstore.torch.Adagrad(collection, asynchronous=is_pipelined, **dlrm.ADAGRAD_OPTIONS)
        inputs = dlrm.prefetch_batches(collection, batches) if is_pipelined else dlrm.convert_batches(batches)
        return time_steps(dlrm.Trainer(collection, optimizer), inputs, optimizer.flush)


def compact_tables(batches: list[dlrm.Batch]) -> tuple[list[torch.Tensor], list[dlrm.Batch]]:
    """Returns only the rows that `batches` use, since all take 96 GB, and batches that index them."""
    ids_by_table = torch.stack([batch.ids for batch in batches], dim=1)
    used_ids, indices = zip(*(ids.unique(return_inverse=True) for ids in ids_by_table), strict=True)
    with (
        batchstore.LocalCluster(read_budget=0) as cluster,
        dlrm.create_temporary_tables(cluster.connect()) as tables,
    ):
        rows = [table.get(ids) for table, ids in zip(tables, used_ids, strict=True)]
    return rows, [
        batch._replace(ids=ids) for batch, ids in zip(batches, torch.stack(indices, dim=1), strict=True)
    ]


def run_locally(table_rows: list[torch.Tensor], batches: list[dlrm.Batch]) -> Run:
    collection = torchrec.EmbeddingBagCollection(dlrm.make_configs(map(len, table_rows)))
    for bag, rows in zip(collection.embedding_bags.values(), table_rows, strict=True):
        bag.weight.data, bag.sparse = rows.clone(), True
    optimizer = torch.optim.Adagrad(collection.parameters(), **dlrm.ADAGRAD_OPTIONS)
    return time_steps(dlrm.Trainer(collection, optimizer), dlrm.convert_batches(batches))


class ValkeyCollection(torch.nn.Module):
    """Also its own optimizer. A value holds a row and its state, so a step takes one MGET and one MSET.

    Unlike batchstore's, this update is correct only with a single trainer.
    """

    def __init__(self, server, table_rows: list[torch.Tensor]) -> None:
        super().__init__()
        self.server = server
        self.first_keys = torch.tensor([0, *map(len, table_rows[:-1])]).cumsum(0)[:, None]
        values = torch.nn.functional.pad(torch.cat(table_rows), (0, dlrm.DIMENSION))
        for keys in torch.arange(len(values)).split(4096):
            self.store_values(keys.tolist(), values[keys])

    def embedding_bag_configs(self) -> list[torchrec.EmbeddingBagConfig]:
        return dlrm.make_configs()

    def store_values(self, keys: list[int], values: torch.Tensor) -> None:
        self.server.mset({key: value.tobytes() for key, value in zip(keys, values.numpy(), strict=True)})
        # A replica answers WAITAOF before it syncs, and otherwise reports only once per second. So ask again.
        self.server.wait(2, 60_000)
        if not any(self.server.waitaof(1, 2, 2) == [1, 2] for _ in range(30_000)):
            raise RuntimeError("the primary and its 2 replicas did not sync within 60 s")

    def forward(self, features: torchrec.KeyedJaggedTensor) -> torchrec.KeyedTensor:
        keys, indices = (features.values().view(-1, dlrm.BATCH_SIZE) + self.first_keys).unique(
            return_inverse=True
        )
        self.keys = keys.tolist()
        values = torch.frombuffer(bytearray().join(self.server.mget(self.keys)), dtype=torch.float32)
        self.values = values.view(len(keys), -1)
        self.rows = self.values[:, : dlrm.DIMENSION].clone().requires_grad_()
        pooled_rows = torch.nn.functional.embedding(indices.t(), self.rows).flatten(1)
        return torchrec.KeyedTensor(dlrm.FEATURE_NAMES, [dlrm.DIMENSION] * len(indices), pooled_rows)

    def step(self) -> None:
        gradient, (rows, square_sums) = self.rows.grad, self.values.chunk(2, dim=1)
        divisor = square_sums.addcmul_(gradient, gradient).sqrt() + dlrm.ADAGRAD_OPTIONS["eps"]
        rows.addcdiv_(gradient, divisor, value=-dlrm.ADAGRAD_OPTIONS["lr"])
        self.store_values(self.keys, self.values)


@contextlib.contextmanager
def start_valkey(executable: str, *options: str) -> Iterator[int]:
    """Yields the port of a server that syncs every write."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    settings = (
        f"--bind 127.0.0.1 --port {port} --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
    )
    command = [executable, *settings.split(), "--hz", "500", "--save", "", *options]
    with (
        tempfile.TemporaryDirectory() as directory,
        subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL) as process,
    ):
        try:
            yield port
        finally:
            process.terminate()


def run_on_valkey(executable: str, table_rows: list[torch.Tensor], batches: list[dlrm.Batch]) -> Run:
    import valkey

    with contextlib.ExitStack() as stack:
        port = stack.enter_context(start_valkey(executable))
        for _ in range(2):
            stack.enter_context(start_valkey(executable, "--replicaof", "127.0.0.1", str(port)))
        time.sleep(2)  # The servers start, and the replicas connect.
        collection = ValkeyCollection(valkey.Valkey("127.0.0.1", port, socket_timeout=None), table_rows)
        return time_steps(dlrm.Trainer(collection, collection), dlrm.convert_batches(batches))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--servers", type=int, default=49)
    parser.add_argument("--codes", nargs="*", default=["replica3", "simplex7,simplex7"])
    parser.add_argument("--valkey-server", help="path of valkey-server; needs pip install valkey[libvalkey]")
    arguments = parser.parse_args()
    if arguments.steps <= WARMUP_STEP_COUNT:
        parser.error(f"--steps is {arguments.steps}; expected more than {WARMUP_STEP_COUNT}")
    batches = [dlrm.generate_batch(step) for step in range(arguments.steps)]
    print(f"distinct rows in the first batch: {sum(len(ids.unique()) for ids in batches[0].ids)}")
    compact_data = compact_tables(batches)
    local_run = run_locally(*compact_data)

    def print_run(name: str, run: Run) -> None:
        ratio = run.step_milliseconds / local_run.step_milliseconds
        difference = (run.losses - local_run.losses).abs().max()
        print(
            f"{name}: {run.step_milliseconds:.1f} ms per step, {ratio:.2f}x local, "
            f"last loss {run.losses[-1]:.4f}, largest difference {difference:.1e}",
            flush=True,
        )

    print_run("local", local_run)
    if arguments.valkey_server:
        print_run("valkey", run_on_valkey(arguments.valkey_server, *compact_data))
    for code in arguments.codes:
        with batchstore.LocalCluster(arguments.servers, code=code, read_budget=0) as cluster:
            print_run(f"{code}, synchronous", run_on_batchstore(cluster, batches, is_pipelined=False))
            print_run(f"{code}, pipelined", run_on_batchstore(cluster, batches, is_pipelined=True))


if __name__ == "__main__":
    main()
