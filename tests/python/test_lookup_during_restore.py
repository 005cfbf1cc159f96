"""A lookup of many rows that overlaps a restore."""

import contextlib
import mmap
import multiprocessing
import os
import signal

import batchstore
import numpy as np
import pytest
from support.local_cluster import TOLERANT_TIMING, wait_until

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

ROW_COUNT = 6000  # At the test's read budget, their lookup takes seconds.


@pytest.fixture
def slow_cluster():
    with batchstore.LocalCluster(3, read_budget=300, arguments=TOLERANT_TIMING) as cluster:
        yield cluster


def allocate_shared_rows(row_count):
    return np.ndarray((row_count, 1), np.float32, mmap.mmap(-1, 4 * row_count))


@contextlib.contextmanager
def suspend_lookup(run_lookup, rows):
    """Runs the lookup in a child process, which is stopped during the block after it has read `rows[0]`."""
    reader = multiprocessing.get_context("fork").Process(target=run_lookup)
    reader.start()
    os.setpgid(reader.pid, 0)
    wait_until(lambda: rows[0, 0] == 1, "the first row is read")
    os.kill(reader.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(reader.pid, signal.SIGCONT)
    reader.join()
    assert reader.exitcode == 0


@pytest.mark.parametrize("cache_bytes", [0, 2**24])
def test_lookup_returns_rows_from_one_side_of_a_restore(slow_cluster, cache_bytes):
    with slow_cluster.connect(cache_bytes=cache_bytes, timeout=120) as client:
        table = client.create_table("items", ROW_COUNT, 1)
        table.create_snapshot("checkpoint")
        table.put([0, ROW_COUNT - 1], [[1], [1]])
        table.get(0)
        rows = allocate_shared_rows(ROW_COUNT)
        with suspend_lookup(lambda: table.get(range(ROW_COUNT), rows), rows):
            table.restore_snapshot("checkpoint")
    assert rows[0, 0] == rows[-1, 0]


def test_lookup_returns_all_tables_from_one_side_of_a_restore(slow_cluster):
    with slow_cluster.connect(cache_bytes=0, timeout=120) as client:
        users, items = client.create_table("users", 1, 1), client.create_table("items", ROW_COUNT, 1)
        names = {users: "users-checkpoint", items: "items-checkpoint"}
        client.create_snapshots(names)
        users.put(0, [1])
        items.put(ROW_COUNT - 1, [1])
        user_rows, item_rows = allocate_shared_rows(1), allocate_shared_rows(ROW_COUNT)
        lookups = [(users, [0], user_rows), (items, range(ROW_COUNT), item_rows)]
        with suspend_lookup(lambda: client.get_many(lookups), user_rows):
            client.restore_snapshots(names)
    assert user_rows[0, 0] == item_rows[-1, 0]
