"""Times `get_many` of 1,000 ids that are spread over 1 to 1,000 tables. Needs the installed package.

Prints the median time of a call in ms, and the CPU time of this process per call.
"""

import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import batchstore
import numpy as np
from reporting.processes import run_cluster

ID_COUNT, ROW_COUNT, DIMENSION = 1000, 1000, 64
TABLE_COUNTS = (1, 26, 1000)
SECONDS = 2
EXECUTABLE = Path(batchstore.__file__).parent / "bin/batchstore"


def make_rows(table_index: int, ids: np.ndarray) -> np.ndarray:
    return np.repeat((table_index * ROW_COUNT + ids)[:, None], DIMENSION, axis=1).astype(np.float32)


def create_table(client: batchstore.Client, table_index: int) -> batchstore.Table:
    table = client.create_table(f"table-{table_index}", ROW_COUNT, DIMENSION)
    ids = np.arange(ROW_COUNT)
    table.put(ids, make_rows(table_index, ids), timeout=120)
    return table


def measure_lookups(client: batchstore.Client, tables: list[batchstore.Table]) -> str:
    random = np.random.default_rng()
    samples = []
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        lookups = list(zip(tables, np.array_split(random.permutation(ID_COUNT), len(tables)), strict=True))
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        results = client.get_many(lookups)
        samples.append((time.perf_counter() - start_time, time.process_time() - start_cpu_time))
        for table_index, ((_, ids), rows) in enumerate(zip(lookups, results, strict=True)):
            assert np.array_equal(rows, make_rows(table_index, ids)), f"wrong rows of table {table_index}"
    wall_ms, cpu_ms = (1000 * statistics.median(column) for column in zip(*samples, strict=True))
    return f"{len(tables)} tables: {wall_ms:.2f} ms, CPU {cpu_ms:.2f} ms"


def main() -> None:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        run_cluster(str(EXECUTABLE), directory, ["--servers", 49, "--read-budget", 100_000]),
        batchstore.connect(f"{directory}/cluster.toml", cache_bytes=0) as client,
        ThreadPoolExecutor(8) as pool,
    ):
        tables = list(pool.map(lambda index: create_table(client, index), range(max(TABLE_COUNTS))))
        for table_count in TABLE_COUNTS:
            print(measure_lookups(client, tables[:table_count]), flush=True)


if __name__ == "__main__":
    main()
