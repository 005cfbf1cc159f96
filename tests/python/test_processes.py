"""fork, spawn and pickle."""

import gc
import multiprocessing
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

ONES = np.ones((1, 4), np.float32)


def run_in_child(method, function, *arguments):
    process = multiprocessing.get_context(method).Process(target=function, args=arguments, daemon=True)
    process.start()
    process.join(120)
    assert process.exitcode == 0


def increment_row(table):
    table.add([1], ONES)
    assert table.info in table.client.list_tables()


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_child_uses_the_parents_table(create_table, method):
    table = create_table()
    increment_row(table)
    run_in_child(method, increment_row, table)
    increment_row(table)
    assert_array_equal(table.get([1]), 3 * ONES)


def test_fork_while_other_threads_are_inside_calls(create_table):
    table = create_table()
    stop = threading.Event()

    def increment_until_stopped():
        count = 0
        while not stop.is_set():
            increment_row(table)
            table.get(range(100))
            count += 1
        return count

    with ThreadPoolExecutor() as executor:
        counts = [executor.submit(increment_until_stopped) for _ in range(3)]
        try:
            for _ in range(20):
                run_in_child("fork", increment_row, table)
        finally:
            stop.set()
    assert_array_equal(table.get([1]), (20 + sum(count.result() for count in counts)) * ONES)


def test_child_releases_inherited_objects_without_affecting_the_parent(
    create_table, local_cluster, pause_nodes
):
    table = create_table()
    increment_row(table)

    def release_objects():
        with pytest.raises(batchstore.CancelledError, match="fork"):
            futures.pop().result()
        table.client.close()
        local_cluster.stop()
        gc.collect()

    with pause_nodes("server"):
        futures = [table.prefetch([1])]
        run_in_child("fork", release_objects)
    assert_array_equal(futures[0].result(), ONES)
    increment_row(table)


def test_pickle_holds_no_secret_and_no_relative_path(create_table, local_cluster, monkeypatch):
    increment_row(table := create_table())
    monkeypatch.chdir(local_cluster.directory)
    data = pickle.dumps(batchstore.connect("cluster.toml").open_table(table.name))
    monkeypatch.chdir("/")
    assert_array_equal(pickle.loads(data).get([1]), ONES)
    secret_files = [path for path in local_cluster.directory.rglob("*client*") if "secret" in str(path)]
    assert secret_files
    assert all(path.read_bytes().strip() not in data for path in secret_files)


def test_unpickled_table_refuses_a_replacement_with_other_options(client, create_table):
    table = create_table(dtype="float32")
    data = pickle.dumps(table)
    client.drop_table(table.name)
    client.create_table(table.name, table.rows, table.dim, "int32")
    with pytest.raises(batchstore.NotFoundError, match="was dropped"):
        pickle.loads(data).get([1])
