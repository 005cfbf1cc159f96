"""A running client's handles follow the history that the cluster has after a restart."""

import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.cold_copy import restore_cold_copy, restore_without_record, take_cold_copy

ADDED_IDS = np.arange(100, 200)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(3)
    yield cluster
    shutil.rmtree(cluster.directory / "copy", ignore_errors=True)


@pytest.fixture(params=[restore_cold_copy, restore_without_record])
def restore_copy(request):
    return request.param


@pytest.fixture
def client(cluster):
    with batchstore.connect(cluster.cluster_file, timeout=60) as client:
        yield client


@pytest.fixture
def table(cluster, client):
    """Is in the cluster's cold copy, with 100 rows."""
    table = client.create_table("items", 100, 1)
    table.put(0, [1])
    take_cold_copy(cluster)
    return table


def test_handles_use_the_placement_of_the_current_history(cluster, client, table, restore_copy):
    table.resize(200)
    reader, writer = client.open_table("items"), client.open_table("items")
    restore_copy(cluster)
    cluster.run_command("expand", "--servers", 6)
    current = client.open_table("items")
    current.resize(200)
    current.put(ADDED_IDS, ADDED_IDS[:, None])
    current.get(ADDED_IDS)  # Fills the cache, whose keys are stripes and slots.

    for row_id in ADDED_IDS[::-1]:
        assert reader.get(row_id) == row_id
    writer.refresh_info()
    writer.add(ADDED_IDS, ADDED_IDS[:, None])
    np.testing.assert_array_equal(current.get(ADDED_IDS)[:, 0], 2 * ADDED_IDS)


def test_handles_adopt_the_size_in_the_copy(cluster, client, table):
    for row_count in (150, 200):
        table.resize(row_count)
    refreshed, reader = (client.open_table("items") for _ in range(2))
    restore_cold_copy(cluster)
    assert refreshed.refresh_info().rows == 100
    with pytest.raises(batchstore.InvalidArgumentError, match="out of range"):
        reader.get(150)
    with pytest.raises(batchstore.InvalidArgumentError, match="out of range"):
        refreshed.put(150, [1])
    table.resize(300)
    assert len(table) == 300


def test_a_handle_writes_nothing_after_an_adoption_until_it_is_refreshed(cluster, table):
    table.resize(200)
    table.put(0, [2])
    assert table.get(0) == 2
    restore_cold_copy(cluster)
    assert table.get(0) == 1
    for row_id in (0, 150):
        with pytest.raises(batchstore.Error, match="earlier copy"):
            table.add(row_id, [5])
    assert table.refresh_info().rows == 100
    table.add(0, [10])
    assert table.get(0) == 11


def test_handles_of_discarded_tables_are_not_found(cluster, client, table, restore_copy):
    adam_state = table.open_optimizer_state("adam")
    unused = client.create_table("unused", 100, 1)
    restore_copy(cluster)
    table.open_optimizer_state("adagrad")
    for handle in (adam_state, unused):
        with pytest.raises(batchstore.NotFoundError):
            handle.get(0)


def test_discarded_tables_that_had_the_same_id_are_not_found(cluster, client, table, restore_copy):
    handles = []
    for name in ("first", "second"):
        handles.append(client.create_table(name, 100, 1))
        handles[-1].put(0, [1])
        restore_copy(cluster)
    for handle in handles:
        with pytest.raises(batchstore.NotFoundError):
            handle.get(0)


def test_a_name_that_was_absent_at_a_restart_can_return(cluster, client, table):
    follower = client.open_table("items", follow_name=True)
    assert follower.get(0) == 1
    client.rename_table("items", "previous")
    cluster.run_command("down")
    cluster.run_command("up")
    client.create_table("other", 1, 1).get(0)
    client.rename_table("previous", "items")
    assert follower.get(0) == 1


def test_a_handle_works_again_after_a_start_on_empty_directories(cluster, table, restore_copy):
    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes")
    shutil.rmtree(cluster.directory / "state")
    cluster.run_command("up")
    with pytest.raises(batchstore.NotFoundError):
        table.get(0)
    restore_copy(cluster)
    assert table.get(0) == 1


def test_a_sparse_import_repeats_the_rows_that_a_cold_copy_has_discarded(
    cluster, client, tmp_path, restore_copy
):
    ids = 2 * np.arange(60000)
    table = client.create_table("items", 2 * len(ids), 1)
    table.put(ids, np.ones((len(ids), 1)))
    table.export(tmp_path / "items.safetensors", written_only=True, progress=False)
    interruptions = [take_cold_copy, restore_copy]
    row_counts = []

    def interrupt_import(row_count, _):
        if interruptions and row_count not in row_counts:
            row_counts.append(row_count)
            interruptions.pop(0)(cluster)

    def run_import():
        return client.import_table("imported", tmp_path / "items.safetensors", progress=interrupt_import)

    if restore_copy is restore_cold_copy:
        with pytest.raises(batchstore.Error, match="earlier copy"):
            run_import()
    imported = run_import()
    assert not interruptions
    assert row_counts[-1] < len(ids)
    assert (imported.get(ids) == 1).all()


def test_keyed_handles_use_the_index_of_the_current_history(cluster, client):
    table, keys = client.create_table("ads", 100, 1, key_type="uint64"), np.arange(4000)
    take_cold_copy(cluster)
    table.resize(1000)
    reader, scanner, writer = (client.open_table("ads") for _ in range(3))
    restore_cold_copy(cluster)
    current = client.open_table("ads")
    current.resize(5000)
    current.put(keys[:3000], keys[:3000, None])
    client.accept_restores()

    np.testing.assert_array_equal(reader.get(keys[:3000])[:, 0], keys[:3000])
    assert scanner.count_rows() == 3000
    for key in keys[3000:3020]:  # The client has cached pages with the row ids that `writer` expects.
        writer.put(key, [key])
    writer.put(keys[3020:], keys[3020:, None])
    np.testing.assert_array_equal(current.get(keys)[:, 0], keys)


def replace_keys_after_cold_copy(cluster, client):
    """Returns a table that has the keys 0 to 99 in the copy, and now has the keys 100 to 199."""
    table, keys = client.create_table("ads", 100, 1, key_type="uint64"), np.arange(200)
    table.put(keys[:100], keys[:100, None])
    take_cold_copy(cluster)
    table.delete(keys[:100])
    table.put(keys[100:], keys[100:, None])
    return table, keys


@pytest.mark.parametrize("restore", [restore_cold_copy, restore_without_record])
def test_a_writer_uses_no_index_page_of_a_discarded_history(cluster, client, restore):
    table, keys = replace_keys_after_cold_copy(cluster, client)
    restore(cluster)
    table.refresh_info()
    table.put(keys[100:], keys[100:, None])
    np.testing.assert_array_equal(table.get(keys)[:, 0], keys)


def test_an_idle_writer_uses_no_index_page_from_before_an_undeclared_rollback(cluster, client):
    table, keys = replace_keys_after_cold_copy(cluster, client)
    time.sleep(1)  # From then on, the client counts as idle.
    restore_without_record(cluster)
    table.put(keys[100:], keys[100:, None])
    np.testing.assert_array_equal(table.get(keys)[:, 0], keys)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the write has already chosen its rows")
def test_a_keyed_write_that_spans_an_undeclared_rollback_is_kept(cluster, client):
    table, keys = client.create_table("ads", 100, 1, key_type="uint64"), np.arange(1, 101)
    take_cold_copy(cluster)
    process_ids = [node["pid"] for node in cluster.list_nodes(role="server")]
    table.put(keys, np.zeros((100, 1)))
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    with ThreadPoolExecutor() as executor:
        write = executor.submit(table.put, keys, keys[:, None])
        restore_without_record(cluster)
        if isinstance(write.exception(), batchstore.Error):
            return
    with batchstore.connect(cluster.cluster_file) as other_client:
        np.testing.assert_array_equal(other_client.open_table("ads").get(keys)[:, 0], keys)
