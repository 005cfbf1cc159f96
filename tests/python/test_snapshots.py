"""Snapshots of a table, and restores from them."""

import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import wait_until

IDS = np.arange(50)


def put_value(table: batchstore.Table, value: float) -> None:
    table.put(IDS, np.full((len(IDS), table.dim), value))


def test_a_snapshot_keeps_its_rows_and_restores_cached_ones(client):
    table = client.create_table("snapshotted", 100, 4, unwritten_rows="random")
    put_value(table, 1)
    expected = table.get_versioned(np.arange(100))
    snapshot = table.create_snapshot("first")
    table.resize(200)
    table.add(np.arange(200), np.ones((200, 4)))
    assert (table.get(IDS) == 2).all()
    for handle in (snapshot, client.open_table("first"), pickle.loads(pickle.dumps(snapshot))):
        assert handle.is_snapshot
        assert handle.row_count == 100
        np.testing.assert_array_equal(handle.get(np.arange(100)), expected.rows)

    table.restore_snapshot("first")
    client.drop_table("first")
    restored = table.get_versioned(np.arange(200))
    np.testing.assert_array_equal(restored.rows[:100], expected.rows)
    np.testing.assert_array_equal(restored.versions, [*expected.versions, *np.zeros(100, np.uint64)])
    table.add(IDS, np.ones((len(IDS), 4)))
    assert (table.get(IDS) == 2).all()
    client.drop_table("snapshotted")


def test_a_snapshot_of_an_imported_table_includes_the_optimizer_state(client, tmp_path):
    rows = np.random.default_rng(1).random((50, 4), np.float32)
    np.save(tmp_path / "rows.npy", rows)
    table = client.import_table("trained", tmp_path / "rows.npy")
    state = table.open_optimizer_state("adagrad")
    put_value(state, 3)
    snapshot = table.create_snapshot("checkpoint")
    put_value(state, 4)
    put_value(table, 5)
    put_value(table.open_optimizer_state("row_wise_adagrad"), 6)
    assert (snapshot.open_optimizer_state("adagrad").get(IDS) == 3).all()
    with pytest.raises(batchstore.NotFoundError, match="has no row_wise_adagrad state"):
        snapshot.open_optimizer_state("row_wise_adagrad")
    snapshot.export(tmp_path / "exported.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "exported.npy"), rows)

    table.restore_snapshot("checkpoint")
    np.testing.assert_array_equal(table.get(IDS), rows)
    assert (state.get(IDS) == 3).all()
    assert not table.open_optimizer_state("row_wise_adagrad").get_versioned(IDS).written.any()
    client.drop_table("checkpoint")
    client.drop_table("trained")


def test_mistakes_are_refused_and_lose_nothing(client):
    table, other = (client.create_table(name, 50, 4) for name in ("guarded", "unrelated"))
    put_value(table, 1)
    older = table.create_snapshot("older")
    table.create_snapshot("newer")
    put_value(table, 2)
    for call, message in [
        (lambda: put_value(older, 3), "read-only"),
        (lambda: older.drop_optimizer_state("adam"), "read-only"),
        (lambda: older.resize(99), "read-only"),
        (lambda: older.create_snapshot("nested"), "read-only"),
        (lambda: table.restore_snapshot("older"), 'drop "newer" first'),
        (lambda: other.restore_snapshot("newer"), "not a snapshot of"),
        (lambda: client.drop_table("guarded"), "drop the snapshot first"),
        (lambda: client.rename_table("unrelated", "guarded", replace=True), "drop the snapshot first"),
    ]:
        with pytest.raises(batchstore.InvalidArgumentError, match=message):
            call()
    with pytest.raises(batchstore.AlreadyExistsError):
        table.create_snapshot("unrelated")
    with pytest.raises(batchstore.NotFoundError):
        table.restore_snapshot("missing")
    assert (older.get(IDS) == 1).all()
    assert (table.get(IDS) == 2).all()
    for name in ("newer", "older", "guarded", "unrelated"):
        client.drop_table(name)


def test_several_tables_share_one_instant(client, create_table):
    tables = [create_table(50) for _ in range(26)]
    names = {table: f"{table.name}-saved" for table in tables}
    is_finished = threading.Event()

    def count_in_order():
        while not is_finished.is_set():
            for table in tables:
                table.add([0], np.ones((1, 4)))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(count_in_order)
        try:
            wait_until(lambda: tables[-1].get(0)[0] > 0, "each table has been written")
            snapshots = client.create_snapshots(names)
        finally:
            is_finished.set()
        writer.result()
    counts = [snapshot.get(0)[0] for snapshot in snapshots]
    assert [snapshot.name for snapshot in snapshots] == list(names.values())
    assert counts == sorted(counts, reverse=True)
    assert counts[0] - counts[-1] <= 1

    for table in tables:
        put_value(table, -1)
    client.restore_snapshots(names.items())
    client.write_many([batchstore.Add(table, [0], np.ones((1, 4))) for table in tables])
    assert [table.get(0)[0] - 1 for table in tables] == counts


def test_one_bad_pair_changes_no_table(client, local_cluster, create_table):
    first, second = create_table(), create_table()
    saved, new = f"{first.name}-saved", f"{first.name}-new"
    first.create_snapshot(saved)
    put_value(first, 1)
    foreign = local_cluster.connect().open_table(second.name)
    for call, snapshots, error, message in [
        (client.restore_snapshots, {first: saved, second: new}, batchstore.NotFoundError, "does not exist"),
        (client.create_snapshots, {first: new, second: saved}, batchstore.AlreadyExistsError, "exists"),
        (client.create_snapshots, {first: new, second: new}, batchstore.InvalidArgumentError, "twice"),
        (
            client.create_snapshots,
            {first: new, foreign: "x"},
            batchstore.InvalidArgumentError,
            "another client",
        ),
        (client.create_snapshots, {first.name: new}, TypeError, "Table"),
        (client.restore_snapshots, [saved], TypeError, "pairs"),
    ]:
        with pytest.raises(error, match=message):
            call(snapshots)
    assert (first.get(IDS) == 1).all()
    assert new not in [info.name for info in client.list_tables()]
    assert client.create_snapshots({}) == []


@pytest.mark.parametrize("is_backup", [False, True])
def test_the_replacement_of_a_table_with_a_snapshot_is_refused_before_the_transfer(
    client, create_table, tmp_path, is_backup
):
    table = create_table()
    put_value(table, 1)
    path = tmp_path / ("backup.safetensors" if is_backup else "rows.npy")
    table.create_snapshot(f"{table.name}-saved").export(path, written_only=is_backup)
    infos, reports = client.list_tables(), []
    with pytest.raises(batchstore.InvalidArgumentError, match="drop the snapshot first"):
        client.import_table(table.name, path, replace=True, progress=lambda *counts: reports.append(counts))
    assert not reports
    assert client.list_tables() == infos
