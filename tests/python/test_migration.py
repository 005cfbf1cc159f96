"""Migrations between pools, while other handles use the table."""

import json
import pickle
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import batchstore
import numpy as np
import pytest
from batchstore import OptimizerStep
from support.local_cluster import TOLERANT_TIMING, get_error, run_batchstore, wait_until
from support.table_commands import drop_all_tables, make_matrix

ROWS = make_matrix()
IDS = np.arange(len(ROWS))
ADAGRAD = OptimizerStep("adagrad", learning_rate=0.1)


@pytest.fixture(scope="module")
def local_cluster() -> Iterator[batchstore.LocalCluster]:
    pools = {"training": (4, "replica3", 0), "slow": (3, "replica3", 100)}
    with batchstore.LocalCluster(
        14, code="simplex7", read_budget=0, pools=pools, arguments=TOLERANT_TIMING
    ) as cluster:
        yield cluster


@pytest.fixture
def table(client) -> Iterator[batchstore.Table]:
    table = client.create_table("rows", 2 * len(ROWS), ROWS.shape[1], pool="training")
    table.put(IDS, ROWS)
    yield table
    drop_all_tables(client)


@pytest.fixture
def other_client(local_cluster) -> Iterator[batchstore.Client]:
    with local_cluster.connect(timeout=120) as client:
        yield client


@pytest.fixture
def slow_table(client, tmp_path) -> Iterator[batchstore.Table]:
    """Its pool's read budget makes a migration take over a minute."""
    np.save(tmp_path / "slow.npy", np.ones((30_000, 4), np.float32))
    yield client.import_table("slow", tmp_path / "slow.npy", pool="slow")
    drop_all_tables(client)


@contextmanager
def repeat_calls(*calls: Callable[[], object]) -> Iterator[list[int]]:
    """Repeats each call on its own thread, before, during and after the block. Yields their counts."""
    counts = [0] * len(calls)
    is_stopping = threading.Event()

    def repeat_call(index: int) -> None:
        while not is_stopping.is_set():
            calls[index]()
            counts[index] += 1

    with ThreadPoolExecutor(len(calls)) as executor:
        futures = [executor.submit(repeat_call, index) for index in range(len(calls))]

        def wait_for_progress() -> None:
            earlier_counts = np.array(counts)
            wait_until(
                lambda: any(future.done() for future in futures) or (counts > earlier_counts + 1).all(),
                "each call has run again",
            )

        try:
            wait_for_progress()
            yield counts
            wait_for_progress()
        finally:
            is_stopping.set()
        for future in futures:
            future.result()


def list_destinations(local_cluster: batchstore.LocalCluster) -> list[str]:
    listing = run_batchstore("table", "list", "--cluster", local_cluster.cluster_file, "--json").stdout
    return [
        table["destination_pool"] for table in json.loads(listing)["tables"] if "destination_pool" in table
    ]


def test_rows_versions_and_identity_stay(table, other_client) -> None:
    all_ids = np.arange(table.row_count)
    before = table.get_versioned(all_ids)
    handle = other_client.open_table("rows")
    copy = pickle.dumps(handle)
    reports = []
    table.migrate("default", progress=lambda *counts: reports.append(counts))
    assert table.pool == "default"
    assert reports[-1][0] == reports[-1][1] >= len(ROWS)
    assert [(info.name, info.pool) for info in other_client.list_tables()] == [("rows", "default")]
    for reader in (handle, pickle.loads(copy), other_client.open_table("rows")):
        after = reader.get_versioned(all_ids)
        np.testing.assert_array_equal(after.rows, before.rows)
        np.testing.assert_array_equal(after.versions, before.versions)
        assert reader.creation_id == table.creation_id
    assert not before.written[len(ROWS) :].any()
    table.compare_and_set(7, int(before.versions[7]), ROWS[8])
    assert table.get_versioned([7]).versions[0] > before.versions.max()


def test_each_add_applies_once_and_no_call_fails(table, other_client) -> None:
    table.put(IDS, np.zeros_like(ROWS))
    ones = np.ones_like(ROWS)
    writer, queued_writer = (other_client.open_table("rows") for _ in range(2))
    follower = other_client.open_table("rows", follow_name=True)
    newest_rows = np.zeros_like(ROWS)

    def read_rows() -> None:
        rows = follower.get(IDS)
        assert (rows >= newest_rows).all()
        newest_rows[:] = rows

    with repeat_calls(
        lambda: writer.add(IDS, ones),
        lambda: other_client.enqueue_writes([batchstore.Add(queued_writer, IDS, ones)]),
        read_rows,
    ) as counts:
        for pool in ("default", "training", "default"):
            table.migrate(pool)
    other_client.flush()
    np.testing.assert_array_equal(table.get(IDS), ones * (counts[0] + counts[1]))


def test_training_continues_with_its_optimizer_state(client, table, other_client) -> None:
    def make_step(trained: batchstore.Table) -> list[batchstore.Gradient]:
        state = trained.open_optimizer_state("adagrad")
        return [batchstore.Gradient(trained, IDS, np.ones_like(ROWS), ADAGRAD, state)]

    state = table.open_optimizer_state("adagrad")
    trained = other_client.open_table("rows")
    step = make_step(trained)
    # The lookups give the table's handle its new entry before the state's.
    with repeat_calls(lambda: other_client.write_many(step), lambda: trained.get(IDS)) as counts:
        table.migrate("default")
    expected = client.create_table("expected", *ROWS.shape)
    expected.put(IDS, ROWS)
    expected_step = make_step(expected)
    for _ in range(counts[0]):
        client.write_many(expected_step)
    np.testing.assert_array_equal(table.get(IDS), expected.get(IDS))
    np.testing.assert_array_equal(state.get(IDS), expected.open_optimizer_state("adagrad").get(IDS))


def test_exports_overlap_migrations(table, other_client, tmp_path) -> None:
    handle = other_client.open_table("rows")

    def export_rows() -> None:
        handle.export(tmp_path / "rows.npy")
        np.testing.assert_array_equal(np.load(tmp_path / "rows.npy")[IDS], ROWS)

    with repeat_calls(export_rows):
        for pool in ("default", "training") * 2:
            table.migrate(pool)


def test_earlier_handles_can_change_the_table(table, other_client, tmp_path) -> None:
    handles = [other_client.open_table("rows") for _ in range(5)]
    state = other_client.open_table("rows").open_optimizer_state("adagrad")
    table.migrate("default")
    state.put([3], ROWS[3:4] ** 2)
    np.testing.assert_array_equal(handles[0].open_optimizer_state("adagrad").get([3]), ROWS[3:4] ** 2)
    handles[1].resize(1000)
    handles[2].create_snapshot("checkpoint")
    table.put(IDS, ROWS + 1)
    handles[3].restore_snapshot("checkpoint")
    handles[4].put([999], ROWS[:1])
    with pytest.raises(batchstore.StaleHandleError):
        table.put(IDS, ROWS)
    table.export(tmp_path / "rows.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "rows.npy")[[*IDS, 999]], ROWS[[*IDS, 0]])


def test_a_stale_handle_stays_stale(table, other_client) -> None:
    stale_handle = other_client.open_table("rows")
    table.create_snapshot("checkpoint")
    table.restore_snapshot("checkpoint")
    other_client.drop_table("checkpoint")
    table.migrate("default")
    with pytest.raises(batchstore.StaleHandleError):
        stale_handle.put(IDS, ROWS + 1)
    np.testing.assert_array_equal(table.get(IDS), ROWS)


def test_refusals_name_their_cause(table) -> None:
    with pytest.raises(batchstore.InvalidArgumentError, match="missing"):
        table.migrate("missing")
    with pytest.raises(batchstore.InvalidArgumentError, match="moves with its table"):
        table.open_optimizer_state("adagrad").migrate("default")
    snapshot = table.create_snapshot("checkpoint")
    with pytest.raises(batchstore.InvalidArgumentError, match='snapshot "checkpoint"'):
        table.migrate("default")
    with pytest.raises(batchstore.InvalidArgumentError, match="stays with its table"):
        snapshot.migrate("default")
    table.migrate()  # It is on all groups of its pool.
    assert table.refresh_info().pool == "training"


@pytest.mark.parametrize("action", ["cancel", "drop"])
def test_another_client_ends_a_migration(local_cluster, slow_table, other_client, action) -> None:
    with ThreadPoolExecutor(1) as executor:
        migration = executor.submit(slow_table.migrate, "default", progress=False)
        assert wait_until(lambda: list_destinations(local_cluster), "the migration is listed") == ["default"]
        if action == "cancel":
            run_batchstore("table", "migrate", "--cluster", local_cluster.cluster_file, "slow", "--cancel")
        else:
            other_client.drop_table("slow")
        with pytest.raises(batchstore.CancelledError if action == "cancel" else batchstore.NotFoundError):
            migration.result()
    assert list_destinations(local_cluster) == []


def test_an_exception_in_the_progress_function_cancels(local_cluster, slow_table) -> None:
    def raise_interrupt(row_count: int, total_row_count: int) -> None:
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt):
        slow_table.migrate("default", progress=raise_interrupt)
    wait_until(lambda: not list_destinations(local_cluster), "the migration is abandoned", timeout_seconds=20)
    assert slow_table.refresh_info().pool == "slow"


def test_the_command_migrates(local_cluster, table) -> None:
    command = ("table", "migrate", "--cluster", local_cluster.cluster_file)
    assert "pool default" in run_batchstore(*command, "rows", "--pool", "default").stdout
    np.testing.assert_array_equal(table.get(IDS), ROWS)
    assert table.pool == "default"
    assert "'missing' does not exist" in get_error(*command, "missing")
