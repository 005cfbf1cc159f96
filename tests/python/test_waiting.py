"""Timeouts, cancellation, signals and the GIL. Paused nodes keep the calls in progress."""

import os
import signal
import subprocess
import sys
import threading
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal
from support.local_cluster import TOLERANT_TIMING

ROWS = np.arange(1, 401, dtype=np.float32).reshape(100, 4)
IDS = np.arange(100)
TIMEOUT_ERRORS = (batchstore.TimeoutError, batchstore.UnavailableError)


@pytest.fixture
def table(create_table):
    table = create_table()
    table.put(IDS, ROWS)
    table.get(IDS)
    return table


def test_late_replies_reach_no_buffer_and_no_other_request(table, pause_nodes):
    timed_out, cancelled, dropped = outputs = np.zeros((3, 100, 4), np.float32)
    with pause_nodes("server"):
        future = table.prefetch(IDS, out=cancelled)
        dropped_future = table.prefetch(IDS, out=dropped)
        with pytest.raises(TIMEOUT_ERRORS):
            table.get(IDS, out=timed_out, timeout=0.2)
        future.cancel()
        del dropped_future
        outputs[:] = -1
        next_future = table.prefetch(IDS[::-1])
    assert_array_equal(next_future.result(), ROWS[::-1])
    assert_array_equal(table.get(IDS), ROWS)
    assert (outputs == -1).all()
    with pytest.raises(batchstore.CancelledError):
        future.result()


def test_future_owns_its_buffers_and_survives_a_wait_timeout(table, pause_nodes):
    ids, out = IDS.copy(), np.zeros_like(ROWS)
    out_reference = weakref.ref(out)
    with pause_nodes("server"):
        future = table.prefetch(ids, out=out)
        ids[:] = 2**40
        del out
        with pytest.raises(batchstore.TimeoutError, match="still in progress"):
            future.result(timeout=0.1)
        assert not future.done()
    assert_array_equal(future.result(), ROWS)
    assert future.done()
    del future
    assert out_reference() is None


def test_sent_write_has_unknown_outcome_and_is_applied_at_most_once(table, pause_nodes):
    with pause_nodes("server"), pytest.raises(batchstore.OutcomeUnknownError):
        table.add([0], np.ones((1, 4)), timeout=1)
    assert table.get(0)[0] - ROWS[0, 0] in (0, 1)


def test_overload_and_a_stopped_cluster_have_their_own_errors():
    with batchstore.LocalCluster(3, read_budget=200, arguments=TOLERANT_TIMING) as cluster:
        table = cluster.connect(cache_bytes=0).create_table("slow", rows=4096, dim=1)
        table.put(range(4096), np.ones((4096, 1)))
        tables = [cluster.connect(cache_bytes=0).open_table("slow") for _ in range(16)]
        futures = [table.prefetch(range(4096), timeout=1.5) for table in tables]
        error_types = set()
        for future in futures:
            with pytest.raises((batchstore.BusyError, batchstore.TimeoutError)) as error:
                future.result()
            error_types.add(error.type)
        assert batchstore.BusyError in error_types
    with pytest.raises(batchstore.UnavailableError):
        table.get([1], timeout=1)


def test_waiting_releases_the_gil(table, pause_nodes):
    with ThreadPoolExecutor() as executor, pause_nodes("server"):
        lookup = executor.submit(table.get, IDS)
        time.sleep(0.2)
        assert lookup.running()  # This thread runs while the other one waits.
    assert_array_equal(lookup.result(), ROWS)


def test_threads_share_a_table(table):
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda _: table.add(IDS, np.ones_like(ROWS)), range(32)))
    assert_array_equal(table.get(IDS), ROWS + 32)


def check_interruptible(call):
    """The call would otherwise wait for the client's timeout of 120 s."""
    timer = threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT))
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    start = time.monotonic()
    timer.start()
    try:
        with pytest.raises(KeyboardInterrupt):
            call()
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, previous_handler)
    assert time.monotonic() - start < 10


def test_sigint_interrupts_every_wait(client, table, pause_nodes, tmp_path):
    out = np.zeros_like(ROWS)
    np.save(tmp_path / "in.npy", ROWS)
    with pause_nodes("server"):
        check_interruptible(lambda: table.get(IDS, out=out))
        check_interruptible(lambda: table.put(IDS, ROWS))
        check_interruptible(table.prefetch(IDS).result)
        check_interruptible(lambda: table.export(tmp_path / "out.npy"))
        check_interruptible(lambda: client.import_table("interrupted", tmp_path / "in.npy"))
        out[:] = -1
    with pause_nodes("coordinator"):
        check_interruptible(client.list_tables)
    assert_array_equal(table.get(IDS), ROWS)
    assert (out == -1).all()
    assert_array_equal(client.import_table("interrupted", tmp_path / "in.npy").get(IDS), ROWS)


def test_interpreter_exits_cleanly_with_calls_in_progress(table, local_cluster):
    script = """
import batchstore, sys, threading, time
table = batchstore.connect(sys.argv[1]).open_table(sys.argv[2])
def read_forever():
    while True:
        table.get(range(100))
for _ in range(4):
    threading.Thread(target=read_forever, daemon=True).start()
time.sleep(0.2)
future = table.prefetch(range(100))
"""
    command = [sys.executable, "-c", script, local_cluster.cluster_file, table.name]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (process.returncode, process.stderr) == (0, "")
