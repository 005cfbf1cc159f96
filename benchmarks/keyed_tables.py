#!/usr/bin/env python3
"""Compares keyed tables with the same rows under consecutive ids. Prints one JSON line per comparison.

  step     A step of examples/dlrm.py, and its table calls alone. Needs TorchRec and PYTHONPATH=examples.
  tokens   The symbols that warm clients read per row at Zipf 1.1, with and without the row cache.
  disk     The servers' disk space after an import.
  memory   A server's peak resident memory after an import, after puts, and after lookups of each.

Every row that `tokens` and `memory` read is verified, and `step` compares the losses.
"""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import batchstore
import numpy as np
from reporting.processes import BenchmarkError, Result, get_cpu_seconds, run_command, run_json_command

KEY_TYPES = ("row_id", "uint64")
WRITE_ROW_COUNT = 50_000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("target", choices=["step", "tokens", "disk", "memory"])
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--code", default="replica3")
    parser.add_argument("--rows", type=int, default=1_000_000, help="except for `step`")
    parser.add_argument("--dim", type=int, default=64, help="of float32 rows, except for `step`")
    parser.add_argument("--batch", type=int, default=4096, help="ids per lookup of `tokens`")
    parser.add_argument(
        "--steps", type=int, default=100, help="or lookups; as many again come first as a warm-up"
    )
    parser.add_argument("--repeats", type=int, default=3, help="of `step`")
    return parser.parse_args()


def make_ids(indices: np.ndarray, key_type: str) -> np.ndarray:
    """A key is SplitMix64's bijective hash of the index."""
    if key_type == "row_id":
        return indices
    keys = indices.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB), (31, 1)):
        keys = (keys ^ (keys >> np.uint64(shift))) * np.uint64(factor)
    return keys.view(np.int64)


def make_rows(indices: np.ndarray, dimension: int) -> np.ndarray:
    return (indices[:, None] % 1_000_003 + np.arange(dimension)).astype(np.float32)


def split_indices(indices: np.ndarray) -> list[np.ndarray]:
    return np.array_split(indices, len(indices) // WRITE_ROW_COUNT + 1)


def verify_rows(table: batchstore.Table, indices: np.ndarray) -> None:
    if not np.array_equal(table.get(make_ids(indices, table.info.key_type)), make_rows(indices, table.dim)):
        raise BenchmarkError(f"{table!r} has returned a wrong row")


@contextlib.contextmanager
def start_cluster(options: argparse.Namespace) -> Iterator[tuple[batchstore.LocalCluster, list[Result]]]:
    """Yields it with its servers."""
    with batchstore.LocalCluster(options.servers, code=options.code, read_budget=0) as cluster:
        status = run_json_command(
            [sys.executable, "-m", "batchstore", "cluster", "status", "--json", "--dir", cluster.directory]
        )
        yield cluster, [node for node in status["nodes"] if node["role"] == "server"]


def import_rows(client: batchstore.Client, options: argparse.Namespace, key_type: str) -> batchstore.Table:
    with tempfile.TemporaryDirectory() as directory:
        rows_path, keys_path = Path(directory) / "rows.bin", Path(directory) / "keys.npy"
        with rows_path.open("wb") as file:
            for indices in split_indices(np.arange(options.rows)):
                file.write(make_rows(indices, options.dim).data)
        np.save(keys_path, make_ids(np.arange(options.rows), key_type))
        shape, keys = (options.rows, options.dim), None if key_type == "row_id" else keys_path
        return client.import_table("rows", rows_path, shape=shape, dtype="float32", keys=keys, progress=False)


def put_rows(client: batchstore.Client, options: argparse.Namespace, key_type: str) -> batchstore.Table:
    table = client.create_table("rows", options.rows, options.dim, key_type=key_type)
    for indices in split_indices(np.random.default_rng(0).permutation(options.rows)):
        table.put(make_ids(indices, key_type), make_rows(indices, options.dim))
    return table


def print_comparison(labels: Result, results: dict[str, Result]) -> None:
    dense, keyed = (results[key_type] for key_type in KEY_TYPES)
    for name in dense:
        ratio = np.median(keyed[name]) / np.median(dense[name])
        figures = {"dense": dense[name], "keyed": keyed[name], "ratio": ratio}
        print(
            json.dumps(
                labels
                | {"figure": name}
                | {key: np.round(value, 3).tolist() for key, value in figures.items()}
            ),
            flush=True,
        )


def compare_tables(options: argparse.Namespace, loaders: list[Any], measure: Callable[..., Result]) -> None:
    for load_rows in loaders:
        results = {}
        for key_type in KEY_TYPES:
            with (
                start_cluster(options) as (cluster, servers),
                cluster.connect(cache_bytes=0, timeout=300) as client,
            ):
                start_time = time.monotonic()
                table = load_rows(client, options, key_type)
                results[key_type] = {"load_seconds": time.monotonic() - start_time}
                results[key_type] |= measure(options, cluster, servers, table)
        labels = {"code": options.code, "rows": options.rows, "dim": options.dim, "load": load_rows.__name__}
        print_comparison(labels, results)


def measure_disk(options: argparse.Namespace, _: object, servers: list[Result], table: object) -> Result:
    total_line = run_command(["du", "-scB1", *(server["data_dir"] for server in servers)]).splitlines()[-1]
    return {"disk_bytes_per_row": int(total_line.split()[0]) / options.rows}


def measure_memory(
    options: argparse.Namespace, _: object, servers: list[Result], table: batchstore.Table
) -> Result:
    for indices in split_indices(np.random.default_rng(1).integers(options.rows, size=2_000_000)):
        verify_rows(table, indices)
    statuses = [Path(f"/proc/{server['pid']}/status").read_text() for server in servers]
    return {"server_peak_mb": max(int(each.split("VmHWM:")[1].split()[0]) for each in statuses) * 1024 / 1e6}


def measure_tokens(
    options: argparse.Namespace, cluster: batchstore.LocalCluster, _: object, table: batchstore.Table
) -> Result:
    result, generator = {}, np.random.default_rng(1)
    shares, scattered_indices = (
        np.cumsum(np.arange(1, options.rows + 1) ** -1.1),
        generator.permutation(options.rows),
    )
    for name, cache_bytes in (("uncached", 0), ("cached", 256 << 20)):
        with cluster.connect(cache_bytes=cache_bytes, cache_name="") as client:
            handle = client.open_table(table.name)
            for period in ("warm_up", "warm"):
                symbol_count = client.get_statistics().symbols_read
                for _ in range(options.steps):
                    ranks = shares.searchsorted(generator.random(options.batch) * shares[-1])
                    verify_rows(handle, scattered_indices[ranks])
                symbol_count = client.get_statistics().symbols_read - symbol_count
                result[f"{name}_{period}_tokens_per_row"] = symbol_count / (options.steps * options.batch)
    return result


class StepTimer:
    """Trains the DLRM on tables that have just the rows of `batches`."""

    def __init__(self, client: batchstore.Client, batches: list[Any], key_type: str) -> None:
        import dlrm
        import torch

        all_ids = np.stack([batch.ids.numpy() for batch in batches], axis=1)
        self.tables, indices = [], []
        for name, table_ids in zip(dlrm.FEATURE_NAMES, all_ids, strict=True):
            used_ids, table_indices = np.unique(table_ids, return_inverse=True)
            indices.append(make_ids(table_indices.reshape(table_ids.shape), key_type))
            self.tables.append(client.create_table(name, len(used_ids), dlrm.DIMENSION, key_type=key_type))
        self.batches = [
            batch._replace(ids=torch.tensor(ids))
            for batch, ids in zip(batches, np.stack(indices, axis=1), strict=True)
        ]
        configs = dlrm.make_configs([table.row_count for table in self.tables])
        collection = batchstore.torch.EmbeddingBagCollection(client, configs, freeze=False, save_rows=False)
        self.trainer = dlrm.Trainer(collection, batchstore.torch.Adagrad(collection, **dlrm.ADAGRAD_OPTIONS))
        self.client, self.losses = client, []

    def run_model_step(self, batch: Any) -> None:
        self.losses.append(self.trainer.run_step(batch, batch.make_sparse_features()))

    def run_table_step(self, batch: Any) -> None:
        ids, step = (
            [np.unique(each) for each in batch.ids.numpy()],
            batchstore.OptimizerStep("sgd", learning_rate=0),
        )
        rows = self.client.get_many(
            batchstore.Lookup(*pair, uses_cache=False) for pair in zip(self.tables, ids, strict=True)
        )
        self.client.write_many(
            batchstore.Gradient(*each, step) for each in zip(self.tables, ids, rows, strict=True)
        )


def time_steps(run_step: Callable[[Any], None], batches: list[Any], servers: list[Result]) -> Result:
    process_ids, step_seconds = [server["pid"] for server in servers], []
    start_cpu_seconds = get_cpu_seconds(process_ids) + time.process_time()
    for batch in batches:
        start_time = time.perf_counter()
        run_step(batch)
        step_seconds.append(time.perf_counter() - start_time)
    cpu_seconds = get_cpu_seconds(process_ids) + time.process_time() - start_cpu_seconds
    return {"ms": 1000 * statistics.mean(step_seconds), "cpu_ms": 1000 * cpu_seconds / len(batches)}


def compare_steps(options: argparse.Namespace) -> None:
    """In the first epoch, many rows of each step are new. In the second, none is."""
    import dlrm

    batches = [dlrm.generate_batch(step) for step in range(2 * options.steps)]
    results: dict[str, Result] = {key_type: {} for key_type in KEY_TYPES}
    losses = []
    for key_type in KEY_TYPES * options.repeats:
        with start_cluster(options) as (cluster, servers), cluster.connect() as client:
            timer = StepTimer(client, batches, key_type)
            time_steps(timer.run_model_step, timer.batches[: options.steps], servers)
            for name, run_step in (
                ("first_epoch", timer.run_model_step),
                ("second_epoch", timer.run_model_step),
                ("tables_only", timer.run_table_step),
            ):
                for unit, value in time_steps(run_step, timer.batches[options.steps :], servers).items():
                    results[key_type].setdefault(f"{name}_{unit}", []).append(value)
            losses.append(timer.losses)
    if not np.allclose(losses, losses[0], atol=1e-2):
        raise BenchmarkError("the losses of the runs differ")
    print_comparison({"code": options.code}, results)


def main() -> None:
    options = parse_arguments()
    if options.target == "step":
        compare_steps(options)
    elif options.target == "memory":
        compare_tables(options, [import_rows, put_rows], measure_memory)
    else:
        compare_tables(options, [import_rows], measure_tokens if options.target == "tokens" else measure_disk)


if __name__ == "__main__":
    main()
