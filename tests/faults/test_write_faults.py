"""Single-row writes, whose requests are datagrams that clients repeat and primaries pace."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import batchstore
import numpy as np
from bench_load import BENCH_TABLE_ID, list_row_holders
from fault_cluster import FaultCluster
from fault_run import FaultRun
from numpy.testing import assert_array_equal
from recorder import RECORDED_TABLE_NAMES
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, Json

REPETITION_PAUSE_SECONDS = 0.5  # Between the first repetition and the quick scale's lag timeout.
SHORT_PAUSE_SECONDS = 0.05  # Above the pacer's thresholds, and below every lag timeout.
WRITER_COUNT = 4


def create_counter(cluster: FaultCluster) -> list[Json]:
    """Creates the table "counter" with one row of zeros. Returns its holders, starting with the primary."""
    batchstore.connect(cluster.cluster_file).create_table("counter", 1, 4).put([0], np.zeros((1, 4)))
    return list_row_holders(cluster, BENCH_TABLE_ID + len(RECORDED_TABLE_NAMES) + 1, 1)


def test_a_repeated_write_datagram_applies_once(new_run: FaultRun) -> None:
    """Repetitions wait in a paused primary's socket, or behind a batch whose holders are paused."""
    new_run.start_cluster("--encrypt")
    new_run.start_recorder()
    cluster = new_run.cluster
    holders = create_counter(cluster)
    retry_count = 0
    cases = itertools.product((False, True), repeat=3)
    for expected_value, (kills_primary, is_conditional, pauses_primary) in enumerate(cases, 1):
        primary, *others = cluster.refresh_nodes(holders)
        # A client that has had a slow write repeats its requests later.
        client = batchstore.connect(cluster.cluster_file, timeout=COMMAND_TIMEOUT_SECONDS, cache_bytes=0)
        table = client.open_table("counter")
        rows, versions, _ = table.get_versioned([0])
        cluster.pause_nodes([primary] if pauses_primary else others[: cluster.parameters["f"]])
        with ThreadPoolExecutor(1) as executor:
            if is_conditional:
                write = executor.submit(table.compare_and_set, 0, int(versions[0]), rows[0] + 1)
            else:
                write = executor.submit(table.add, [0], np.ones((1, 4)))
            wait([write], REPETITION_PAUSE_SECONDS)
            cluster.resume_nodes()
            if kills_primary:
                cluster.kill_nodes([primary])
            write.result()
        if kills_primary:
            cluster.start_nodes([primary])
        new_run.wait_for_recovery()
        assert_array_equal(table.get([0]), np.full((1, 4), expected_value))
        retry_count += client.get_statistics().write_retries
    assert retry_count > 0
    new_run.check_promises()


def test_paced_writes_apply_once_across_a_takeover(run: FaultRun) -> None:
    """Holders and leaders pause in turn, so that both answer the counter's primary late."""
    cluster = run.cluster
    _, *other_holders = create_counter(cluster)
    leaders = cluster.list_nodes(state="leader")
    table = batchstore.connect(cluster.cluster_file, timeout=COMMAND_TIMEOUT_SECONDS).open_table("counter")
    stop_event = threading.Event()

    def increment_until_stopped() -> int:
        add_count = 0
        while not stop_event.is_set():
            table.add([0], np.ones((1, 4)))
            add_count += 1
        return add_count

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = [executor.submit(increment_until_stopped) for _ in range(WRITER_COUNT)]
        try:
            for nodes in (other_holders, leaders) * 30:
                cluster.resume_nodes()
                cluster.pause_nodes(nodes)
                time.sleep(SHORT_PAUSE_SECONDS)
            cluster.kill_nodes(leaders)
            run.recorder.wait_for_progress()
        finally:
            stop_event.set()
    assert_array_equal(table.get([0]), np.full((1, 4), sum(writer.result() for writer in writers)))
    cluster.start_nodes(leaders)
    run.check_promises()
