"""Growing, renaming and replacing tables that are in use."""

import pickle
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import get_error, run_batchstore


def test_other_handles_use_the_added_rows_of_an_imported_table(client, local_cluster, tmp_path):
    expected = np.zeros((900, 4), np.float32)
    expected[:100] = np.random.default_rng(1).random((100, 4))
    np.save(tmp_path / "rows.npy", expected[:100])
    table = client.import_table(uuid.uuid4().hex, tmp_path / "rows.npy")
    reader, writer, exporter = (local_cluster.connect().open_table(table.name) for _ in range(3))
    for row_count in (101, 102, 900):
        table.resize(row_count)
        writer.add([3, row_count - 1], np.ones((2, 4)))
        expected[[3, row_count - 1]] += 1
        np.testing.assert_array_equal(reader.get(range(row_count)), expected[:row_count])
        assert len(table) == len(reader) == len(writer) == row_count
    exporter.export(tmp_path / "rows.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "rows.npy"), expected)


def test_added_rows_have_the_initial_values_and_an_optimizer_state(create_table):
    table = create_table(rows=10, unwritten_rows="random", initial_seed=3)
    state = table.open_optimizer_state("adagrad")
    table.resize(2**36)
    ids = [5, 10, 2**36 - 1]
    np.testing.assert_array_equal(
        table.get(ids), create_table(rows=2**36, unwritten_rows="random", initial_seed=3).get(ids)
    )
    assert not state.get(ids).any()


def test_an_id_beyond_the_grown_table_writes_nothing(client, create_table):
    table, other = create_table(), create_table()
    client.open_table(table.name).resize(200)
    with pytest.raises(batchstore.InvalidArgumentError, match=r"id 200 .* out of range \[0, 200\)"):
        client.write_many(
            [batchstore.Put(other, [0], np.ones((1, 4))), batchstore.Put(table, [150, 200], np.ones((2, 4)))]
        )
    assert not other.get(0).any()
    assert not table.get(150).any()
    for row_count in (199, 2**36 + 1):
        with pytest.raises(batchstore.InvalidArgumentError, match="has 200 rows and can only grow"):
            table.resize(row_count)


def test_a_handle_stays_with_its_renamed_table_unless_it_follows_the_name(client, create_table):
    table, other = create_table(), create_table()
    table.put([0], np.ones((1, 4)))
    name, pickled = table.name, pickle.dumps(table)
    follower = client.open_table(name, follow_name=True)
    with pytest.raises(batchstore.AlreadyExistsError):
        client.rename_table(name, other.name)
    client.rename_table(name, name + ".old")
    assert table.get(0).all()
    assert pickle.loads(pickled).get(0).all()
    assert table.refresh_info().name == name + ".old"
    with pytest.raises(batchstore.NotFoundError):
        follower.get(0)
    client.rename_table(other.name, name)
    assert not follower.get(0).any()
    with pytest.raises(batchstore.InvalidArgumentError, match="only reads"):
        follower.put([0], np.ones((1, 4)))

    client.rename_table(create_table(dim=8).name, name, replace=True)
    with pytest.raises(batchstore.NotFoundError):
        other.get(0)
    with pytest.raises(batchstore.NotFoundError, match="rows of 8 float32"):
        follower.get(0)


@pytest.mark.parametrize("cache_bytes", [0, 2**20])
def test_no_lookup_of_a_follower_fails_or_mixes_tables(
    client, local_cluster, create_table, cache_bytes, tmp_path
):
    name = create_table().name
    follower = local_cluster.connect(cache_bytes=cache_bytes).open_table(name, follow_name=True)
    is_finished = threading.Event()

    def read_until_finished():
        while not is_finished.is_set():
            assert len(np.unique(follower.get(range(100)))) == 1

    with ThreadPoolExecutor() as executor:
        reader = executor.submit(read_until_finished)
        try:
            for value in range(1, 6):
                np.save(tmp_path / "rows.npy", np.full((100 + value, 4), value, np.float32))
                client.import_table(name, tmp_path / "rows.npy", replace=True)
                assert (follower.get([0, 99]) == value).all()
        finally:
            is_finished.set()
        reader.result()
    assert [table.rows for table in client.list_tables() if table.name == name] == [105]


def test_a_follower_waits_for_a_queued_write_to_the_new_table(client, create_table):
    name = create_table(4096, 1024).name
    follower = client.open_table(name, follow_name=True)
    table = create_table(4096, 1024)
    client.rename_table(table.name, name, replace=True)
    client.enqueue_writes([batchstore.Put(table, range(4096), np.ones((4096, 1024), np.float32))])
    assert follower.get(4095).all()


def test_the_commands_resize_rename_and_replace(client, local_cluster, create_table, tmp_path):
    table, other = create_table(), create_table()
    cluster_option = ("--cluster", local_cluster.cluster_file)
    run_batchstore("table", "resize", *cluster_option, table.name, "--rows", 150)
    assert "already exists" in get_error("table", "rename", *cluster_option, table.name, other.name)
    run_batchstore("table", "rename", *cluster_option, table.name, other.name, "--replace")
    assert len(client.open_table(other.name)) == 150
    np.save(tmp_path / "rows.npy", np.ones((7, 4)))
    run_batchstore("import", *cluster_option, other.name, tmp_path / "rows.npy", "--replace")
    assert len(client.open_table(other.name)) == 7
