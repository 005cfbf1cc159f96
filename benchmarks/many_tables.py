"""Times `get_many` of 1,000 ids that are spread over 1 to 1,000 tables. Needs the installed package.

Prints the median time of a call in ms, and its CPU time in the calling thread and in the I/O thread. With
new ids, more tables also mean more rows, which the servers have not cached. Repeated ids leave that out.
"""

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


def read_clocks() -> np.ndarray:
    return np.array([time.perf_counter(), time.thread_time(), time.process_time()])


def measure_lookups(client: batchstore.Client, tables: list[batchstore.Table], repeats_ids: bool) -> str:
    random = np.random.default_rng()
    samples = []
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        all_ids = np.arange(ID_COUNT) if repeats_ids else random.permutation(ID_COUNT)
        lookups = list(zip(tables, np.array_split(all_ids, len(tables)), strict=True))
        start_times = read_clocks()
        results = client.get_many(lookups)
        samples.append(read_clocks() - start_times)
        for table_index, ((_, ids), rows) in enumerate(zip(lookups, results, strict=True)):
            assert np.array_equal(rows, make_rows(table_index, ids)), f"wrong rows of table {table_index}"
    wall_ms, caller_ms, process_ms = 1000 * np.median(samples, axis=0)
    case = f"{len(tables)} tables, {'repeated' if repeats_ids else 'new'} ids"
    return f"{case}: {wall_ms:.2f} ms, CPU {caller_ms:.2f} + {process_ms - caller_ms:.2f} ms"


def main() -> None:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as directory,
        run_cluster(str(EXECUTABLE), directory, ["--servers", 49, "--read-budget", 100_000]),
        batchstore.connect(f"{directory}/cluster.toml", cache_bytes=0) as client,
        ThreadPoolExecutor(8) as pool,
    ):
        tables = list(pool.map(lambda index: create_table(client, index), range(max(TABLE_COUNTS))))
        for repeats_ids in (False, True):
            for table_count in TABLE_COUNTS:
                print(measure_lookups(client, tables[:table_count], repeats_ids), flush=True)


if __name__ == "__main__":
    main()
