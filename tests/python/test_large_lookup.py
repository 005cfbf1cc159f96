"""Lookups whose start takes several turns of the client's event loop."""

import contextlib
import statistics
import time

import batchstore
import numpy as np
import pytest


def test_the_start_of_a_large_lookup_delays_no_timeout(create_table):
    table = create_table(rows=2**24, dim=1)
    durations = []
    for _ in range(5):  # A preemption of this thread can lengthen or shorten a single measurement.
        future = table.prefetch(np.arange(2**24))
        start_time = time.process_time()  # Unlike the wall time, it excludes other processes.
        with contextlib.suppress(batchstore.Error):
            table.get(1, timeout=0.001)
        durations.append(time.process_time() - start_time)
        future.cancel()
    assert statistics.median(durations) < 0.03


def test_repeats_and_invalid_ids_are_found_in_any_turn(create_table):
    table = create_table(rows=100, dim=1)
    table.put(np.arange(100), np.arange(100).reshape(100, 1))
    ids = np.arange(70_000) // 7 % 100
    assert (table.get(ids)[:, 0] == ids).all()
    ids[-1] = -1
    with pytest.raises(batchstore.InvalidArgumentError, match="index 69999"):
        table.get(ids)
