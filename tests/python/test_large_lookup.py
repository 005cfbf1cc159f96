"""Lookups whose start takes several turns of the client's event loop."""

import contextlib
import time
from pathlib import Path

import batchstore
import numpy as np
import pytest


def read_clocks():
    """Returns the process's CPU time, and the wall time minus its threads' waits for a CPU."""
    wait_nanoseconds = 0
    for thread_directory in Path("/proc/self/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            wait_nanoseconds += int((thread_directory / "schedstat").read_text().split()[1])
    return np.array([time.process_time(), time.monotonic() - wait_nanoseconds / 1e9])


def test_the_start_of_a_large_lookup_delays_no_timeout(create_table):
    table = create_table(rows=2**24, dim=1)
    durations = []
    for _ in range(5):
        future = table.prefetch(np.arange(2**24))
        start_times = read_clocks()
        with contextlib.suppress(batchstore.Error):
            table.get(1, timeout=0.001)
        durations.append(read_clocks() - start_times)
        future.cancel()
    # Other processes can inflate one clock of an attempt, but a long turn inflates both.
    assert np.min(durations, axis=1).max() < 0.03
    assert np.median(durations, axis=0).max() < 0.03


def test_repeats_and_invalid_ids_are_found_in_any_turn(create_table):
    table = create_table(rows=100, dim=1)
    table.put(np.arange(100), np.arange(100).reshape(100, 1))
    ids = np.arange(70_000) // 7 % 100
    assert (table.get(ids)[:, 0] == ids).all()
    ids[-1] = -1
    with pytest.raises(batchstore.InvalidArgumentError, match="index 69999"):
        table.get(ids)
