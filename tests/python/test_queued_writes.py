"""Queued writes that overlap snapshots and restores."""

import contextlib
import pickle
import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from batchstore import Add, Gradient, OptimizerStep
from support.local_cluster import TOLERANT_TIMING

ONES = np.ones((1, 4), np.float32)


def test_snapshots_and_restores_leave_an_error_to_flush(client, create_table):
    table, other = create_table(unwritten_rows="error"), create_table()
    snapshot = table.create_snapshot(f"{table.name}-1")
    client.enqueue_writes([Add(table, [0], ONES)])
    other.create_snapshot(f"{other.name}-1")
    with pytest.raises(batchstore.UnwrittenRowError, match="no snapshot was created"):
        table.create_snapshot(f"{table.name}-2")
    table.restore_snapshot(snapshot.name)
    with pytest.raises(batchstore.UnwrittenRowError, match="queued writes failed"):
        client.flush()
    assert table.create_snapshot(f"{table.name}-2").is_snapshot


def test_restore_ends_a_write_that_waits_for_a_queued_write():
    slow_row_count = 200_000  # At this read budget, their write takes minutes.
    with (
        batchstore.LocalCluster(3, read_budget=200, arguments=TOLERANT_TIMING) as cluster,
        cluster.connect(timeout=120) as administrator,
        cluster.connect(timeout=120) as trainer,
    ):
        table = trainer.create_table("items", 10, 4)
        slow_table = trainer.create_table("slow", slow_row_count, 4)
        table.create_snapshot("checkpoint")
        slow_write = Add(slow_table, np.arange(slow_row_count), np.ones((slow_row_count, 4)))
        first = trainer.enqueue_writes([Add(table, [0], ONES), slow_write])
        second = trainer.enqueue_writes([Add(table, [0], 1000 * ONES)])
        table.put([1], ONES)
        administrator.open_table("items").restore_snapshot("checkpoint")
        assert not first.done()
        table.refresh_info()
        table.put([2], ONES)
        first.cancel()
        with contextlib.suppress(batchstore.Error):
            trainer.flush()
        with pytest.raises(batchstore.StaleHandleError, match="restore"):
            second.result()
        assert table.get([0, 1, 2])[:, 0].tolist() == [0, 0, 1]


def test_restore_ends_a_write_that_waits_for_space_in_the_queue():
    slow_row_count = 3000  # At this read budget, their write outlasts the restore.
    with (
        batchstore.LocalCluster(3, read_budget=200, arguments=TOLERANT_TIMING) as cluster,
        cluster.connect(timeout=120) as administrator,
        cluster.connect(timeout=120, max_queued_writes=1) as trainer,
        ThreadPoolExecutor(1) as executor,
    ):
        table = trainer.create_table("items", 10, 4)
        slow_table = trainer.create_table("slow", slow_row_count, 4)
        table.create_snapshot("checkpoint")
        trainer.enqueue_writes([Add(slow_table, np.arange(slow_row_count), np.ones((slow_row_count, 4)))])
        blocked_call = executor.submit(trainer.enqueue_writes, [Add(table, [0], ONES)])
        time.sleep(2)
        administrator.open_table("items").restore_snapshot("checkpoint")
        table.refresh_info()
        blocked_call.result()
        with contextlib.suppress(batchstore.StaleHandleError):
            trainer.flush()
        assert table.get(0)[0] == 0


@pytest.mark.parametrize("method", ["put", "compare_and_set", "write_many", "enqueue_writes"])
def test_restore_ends_a_write_that_waits_for_its_table_to_open(create_table, monkeypatch, method):
    table = create_table()
    snapshot = table.create_snapshot(f"{table.name}-1")
    unpickled = pickle.loads(pickle.dumps(table))
    open_native_table = unpickled._open_native_table

    def open_after_restore():
        table.restore_snapshot(snapshot.name)
        return open_native_table()

    monkeypatch.setattr(unpickled, "_open_native_table", open_after_restore)
    client = unpickled.client
    writes = {
        "put": lambda: unpickled.put([0], ONES),
        "compare_and_set": lambda: unpickled.compare_and_set(0, 0, ONES[0]),
        "write_many": lambda: client.write_many([Add(unpickled, [0], ONES)]),
        "enqueue_writes": lambda: (client.enqueue_writes([Add(unpickled, [0], ONES)]), client.flush()),
    }
    with client:
        with pytest.raises(batchstore.StaleHandleError, match="restore"):
            writes[method]()
        assert table.get(0)[0] == 0
        unpickled.refresh_info()
        writes[method]()
        assert table.get(0)[0] == 1


def test_rename_is_refused_while_an_error_is_unreported(client, create_table):
    live, new, other = create_table(), create_table(unwritten_rows="error"), create_table()
    live.put([0], ONES)
    client.enqueue_writes([Add(new, [0], ONES)])
    with pytest.raises(batchstore.UnwrittenRowError, match="nothing was renamed"):
        client.rename_table(new.name, live.name, replace=True)
    assert live.get(0).all()
    client.rename_table(other.name, f"{other.name}-1")
    with pytest.raises(batchstore.UnwrittenRowError, match="queued writes failed"):
        client.flush()
    client.rename_table(new.name, live.name, replace=True)


@pytest.mark.parametrize("snapshot", [True, False])
def test_export_is_refused_while_an_error_is_unreported(client, create_table, tmp_path, snapshot):
    table, path = create_table(unwritten_rows="error"), tmp_path / "backup.safetensors"
    earlier = table.create_snapshot(f"{table.name}-1")
    client.enqueue_writes([Add(table, [0], ONES)])
    with pytest.raises(batchstore.UnwrittenRowError, match="nothing was exported"):
        table.export(path, written_only=True, snapshot=snapshot)
    assert not path.exists()
    earlier.export(path, written_only=True, snapshot=snapshot)
    with pytest.raises(batchstore.UnwrittenRowError, match="queued writes failed"):
        client.flush()
    table.export(path, written_only=True, snapshot=snapshot)


def test_export_of_a_state_is_refused_while_the_error_of_a_step_is_unreported(client, create_table, tmp_path):
    table, path = create_table(unwritten_rows="error"), tmp_path / "state.safetensors"
    state = table.open_optimizer_state("adagrad")
    client.enqueue_writes([Gradient(table, [0], ONES, OptimizerStep(kind="adagrad", learning_rate=1), state)])
    with pytest.raises(batchstore.UnwrittenRowError, match="nothing was exported"):
        state.export(path, written_only=True)
    with pytest.raises(batchstore.UnwrittenRowError, match="queued writes failed"):
        client.flush()
    state.export(path, written_only=True)


def test_a_state_drop_and_a_rename_wait_for_the_queued_writes():
    ids, ones = np.arange(600), np.ones((600, 1))  # At this read budget, their write takes seconds.
    with (
        batchstore.LocalCluster(3, read_budget=200, arguments=TOLERANT_TIMING) as cluster,
        cluster.connect(timeout=120) as client,
    ):
        table = client.create_table("items", len(ids), 1)
        state = table.open_optimizer_state("adagrad")
        client.enqueue_writes(
            [Gradient(table, ids, ones, OptimizerStep(kind="adagrad", learning_rate=1), state)]
        )
        table.drop_optimizer_state("adagrad")
        client.flush()
        write = client.enqueue_writes([Add(table, ids, ones)])
        client.rename_table("items", "published")
        assert write.done()


@pytest.mark.parametrize("method", ["put", "add", "write_many", "enqueue_writes"])
def test_restore_ends_a_write_whose_arguments_are_being_converted(client, create_table, method):
    table = create_table()
    snapshot = table.create_snapshot(f"{table.name}-1")

    class SlowIds:
        def __array__(self, *arguments, **options):
            table.restore_snapshot(snapshot.name)
            return np.array([0])

    def generate_writes():
        yield Add(table, [0], ONES)
        table.restore_snapshot(snapshot.name)
        table.put([1], ONES)

    writes = {
        "put": lambda: table.put(SlowIds(), ONES),
        "add": lambda: table.add(SlowIds(), ONES),
        "write_many": lambda: client.write_many(generate_writes()),
        "enqueue_writes": lambda: (client.enqueue_writes(generate_writes()), client.flush()),
    }
    with pytest.raises(batchstore.StaleHandleError, match="restore"):
        writes[method]()
    assert table.get([0, 1])[:, 0].tolist() == [0, method in ("write_many", "enqueue_writes")]
