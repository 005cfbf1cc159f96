"""Calls on several tables, queued writes and asyncio."""

import asyncio
import gc
import multiprocessing
from concurrent.futures import ThreadPoolExecutor, wait

import batchstore
import numpy as np
import pytest
from batchstore import Add, Gradient, OptimizerStep, Put
from support.local_cluster import TOLERANT_TIMING, Cluster, wait_until

ONES = np.ones((1, 4), np.float32)


def test_one_call_serves_tables_of_different_shapes(client, create_table):
    first, second = create_table(), create_table(dim=2, dtype="float16")
    step = OptimizerStep("sgd", learning_rate=0.5)
    versions = client.write_many(
        [Put(first, [1], ONES), Add(first, [2, 2], [[2] * 4] * 2), Gradient(second, [3], [[2, -4]], step)]
    )
    assert [np.count_nonzero(part) for part in versions] == [1, 2, 1]
    out = np.empty((1, 2), np.float16)
    rows = client.get_many([(first, [[1], [2]]), (second, [3], out), (first, [])])
    assert rows[0][:, 0, 0].tolist() == [1, 4]
    assert rows[1] is out
    assert out.tolist() == [[-1, 2]]
    assert rows[2].shape == (0, 4)
    assert client.get_many([]) == client.write_many([]) == []


@pytest.mark.parametrize("last_ids", [np.array([3, 1]), np.array([3, 0, 1])[::2], np.array([3, 1], ">i8")])
def test_vectors_of_ids_are_copied_and_get_arrays_of_their_own(client, create_table, last_ids):
    first, second = create_table(), create_table(dim=2, dtype="float16")
    first.put([1, 3], [[1] * 4, [3] * 4])
    second.put([1, 3], [[5, 6], [7, 8]])
    ids = np.array([1, 3])
    lookups = [(first, ids), (second, ids), (first, ids[:0]), (first, ids[1:]), (second, last_ids)]
    expected_results = [table.get(table_ids) for table, table_ids in lookups]
    blocking_results = client.get_many(iter(lookups))
    future = client.prefetch_many(lookups)
    ids[:] = -1
    for results in (blocking_results, future.result()):
        for rows, expected in zip(results, expected_results, strict=True):
            np.testing.assert_array_equal(rows, expected, strict=True)
            assert rows.flags.owndata
    with pytest.raises(batchstore.InvalidArgumentError, match="id -1 at index 0"):
        client.get_many(lookups)


def test_a_lookup_of_many_tables_returns_the_rows_of_each(client, create_table):
    generator = np.random.default_rng(1)
    tables = [create_table(dim=dim) for dim in (1, 4, 300, 4, 2048)]
    contents = [generator.random((100, table.dim), np.float32) for table in tables]
    client.write_many([Put(table, range(100), rows) for table, rows in zip(tables, contents, strict=True)])
    # 5,000 lookups exceed the tables of one call. Later passes find rows in the cache, beside changed ones.
    for lookup_count, id_count in ((3, 2), (26, 150), (5000, 1), (7, 12_000)):
        changed = generator.integers(len(tables))
        contents[changed] += 1
        tables[changed].put(range(100), contents[changed])
        indexes = generator.integers(len(tables), size=lookup_count)
        id_lists = generator.integers(100, size=(lookup_count, id_count))
        results = client.get_many(
            [(tables[index], ids) for index, ids in zip(indexes, id_lists, strict=True)]
        )
        for index, ids, rows in zip(indexes, id_lists, results, strict=True):
            np.testing.assert_array_equal(rows, contents[index][ids])


def test_wide_rows_do_not_shorten_the_plans_of_narrow_rows():
    arguments = (*TOLERANT_TIMING, "--gateways", "1")
    with (
        batchstore.LocalCluster(7, read_budget=0, arguments=arguments) as cluster,
        cluster.connect(cache_bytes=0, timeout=120) as client,
    ):

        def get_request_count():
            return Cluster(cluster.directory).get_node("gateway-0")["plan_requests"]

        def count_plans(lookups):
            initial_count = get_request_count()
            client.get_many(lookups)
            return get_request_count() - initial_count

        narrow, wide = client.create_table("narrow", 20_000, 1), client.create_table("wide", 10, 16_384)
        ids = np.arange(20_000)
        wait_until(lambda: count_plans([(narrow, [1])]), "the client uses the gateway")
        narrow_count = count_plans([(narrow, ids)])
        assert 0 < count_plans([(narrow, ids), (wide, [1])]) < 2 * narrow_count
        assert 0 < count_plans([(wide, []), (narrow, ids)]) < 2 * narrow_count
        medium = client.create_table("medium", 10, 256)
        assert 0 < count_plans([(table, [row]) for table in (narrow, medium) for row in range(10)]) < 10


def test_a_lookup_of_several_tables_names_the_dropped_one(client, create_table):
    first, dropped, last = create_table(), create_table(), create_table()
    client.drop_table(dropped.name)
    with pytest.raises(batchstore.NotFoundError, match=dropped.name):
        client.get_many([(first, [1]), (dropped, [2]), (last, [3])])
    assert client.get_many([(first, [1]), (dropped, []), (last, [3])])[2].shape == (1, 4)


@pytest.mark.parametrize("method", ["write_many", "enqueue_writes"])
def test_one_invalid_write_prevents_all(client, create_table, local_cluster, method):
    def write_rows(writes):
        getattr(client, method)(writes)
        client.flush()  # An id beyond the known row count is refused only after a read of the catalog.

    table = create_table()
    for write, error_type, message in (
        (Put(table, [100], ONES), batchstore.InvalidArgumentError, "id 100"),
        (
            Put(local_cluster.connect().open_table(table.name), [1], ONES),
            batchstore.InvalidArgumentError,
            "another client",
        ),
        (Add(create_table(dtype="int32"), [1], [[1] * 4]), batchstore.InvalidArgumentError, "int32"),
        (Gradient(table, [1], ONES * np.nan, OptimizerStep("sgd", 1)), batchstore.NonFiniteError, "NaN"),
        (
            Gradient(table, [1], ONES, OptimizerStep("adam", 1)),
            batchstore.InvalidArgumentError,
            "optimizer_state",
        ),
        ((table, [1], ONES), batchstore.ArgumentTypeError, "expected Put"),
    ):
        with pytest.raises(error_type, match=message):
            write_rows([Put(table, [0], ONES), write])
    assert not table.get_versioned([0, 1]).written.any()


def test_failed_write_reports_the_written_rows(client, create_table):
    with pytest.raises(batchstore.UnwrittenRowError) as error:
        client.write_many(
            [Add(create_table(unwritten_rows="error"), [1], ONES), Add(create_table(), [1], ONES)]
        )
    assert (error.value.versions != 0).tolist() == [False, True]


def test_calls_follow_the_queued_writes_of_their_rows(client, create_table):
    table, ids, rows = create_table(), np.arange(100), np.empty((100, 4), np.float32)
    for value in range(20):
        rows[:] = value
        client.enqueue_writes([Put(table, ids, rows)])
        client.enqueue_writes([Add(table, ids[::-1], rows)])
        rows[:] = np.nan
        assert table.get([0, 99])[:, 0].tolist() == [2 * value] * 2


def test_queue_is_bounded_and_a_dependent_call_keeps_its_timeout(local_cluster, create_table, pause_nodes):
    with local_cluster.connect(max_queued_writes=2, timeout=120) as client, ThreadPoolExecutor() as executor:
        table = client.open_table(create_table().name)
        with pause_nodes("server"):
            futures = [client.enqueue_writes([Add(table, [0], ONES)]) for _ in range(2)]
            blocked_call = executor.submit(client.enqueue_writes, [Add(table, [1], ONES)])
            with pytest.raises(batchstore.TimeoutError, match="queued write"):
                table.get([0], timeout=0.1)
            assert not wait([blocked_call], timeout=0.1).done
            assert not any(future.done() for future in futures)
        blocked_call.result()
        assert table.get([0, 1])[:, 0].tolist() == [2, 1]


@pytest.mark.parametrize("method", ["enqueue_writes", "flush", "close"])
def test_error_of_a_queued_write_is_raised_once(client, create_table, method):
    table = create_table(unwritten_rows="error")
    future = client.enqueue_writes([Add(table, [1], ONES)])
    with pytest.raises(batchstore.UnwrittenRowError):
        future.result()
    arguments = [[Put(table, [2], ONES)]] if method == "enqueue_writes" else []
    with pytest.raises(batchstore.UnwrittenRowError, match="queued writes failed: row 1"):
        getattr(client, method)(*arguments)
    getattr(client, method)(*arguments)


def enqueue_additions(table):
    for _ in range(4):
        table.client.enqueue_writes([Add(table, [0], ONES)])


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_queued_writes_survive_exit_and_garbage_collection(local_cluster, create_table, method):
    table = create_table()
    process = multiprocessing.get_context(method).Process(target=enqueue_additions, args=(table,))
    process.start()
    process.join()
    enqueue_additions(local_cluster.connect().open_table(table.name))
    gc.collect()
    assert table.get(0)[0] == 8


def enqueue_failing_write(table, flushes):
    table.client.enqueue_writes([Add(table, [0], ONES)])
    if flushes:
        with pytest.raises(batchstore.UnwrittenRowError):
            table.client.flush()


@pytest.mark.parametrize("flushes", [False, True])
@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_an_error_that_nobody_receives_fails_the_process(create_table, method, flushes):
    arguments = (create_table(unwritten_rows="error"), flushes)
    process = multiprocessing.get_context(method).Process(target=enqueue_failing_write, args=arguments)
    process.start()
    process.join()
    assert process.exitcode == (0 if flushes else 1)


def test_futures_are_awaitable(client, create_table, pause_nodes):
    table = create_table()

    async def use_table():
        with pause_nodes("server"):  # The event loop must go on running.
            write = client.enqueue_writes([Put(table, range(100), np.arange(400).reshape(100, 4))])
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(write, 0.05)
        assert await asyncio.gather(write, write) == [None, None]
        rows = await asyncio.gather(*(table.prefetch(index % 100) for index in range(2000)))
        assert [row[0] for row in rows] == [4 * (index % 100) for index in range(2000)]
        with pytest.raises(batchstore.InvalidArgumentError, match="id 100"):
            await client.prefetch_many([(table, [1]), (table, [100])])

    asyncio.run(use_table())


def test_snapshots_follow_the_queued_writes(client, create_table):
    table, ids = create_table(rows=5000), np.arange(5000)
    for change_snapshot in (table.create_snapshot, table.restore_snapshot):
        for _ in range(4):
            client.enqueue_writes([Add(table, ids, np.ones((5000, 4)))])
        change_snapshot(f"{table.name}-snapshot")
    np.testing.assert_array_equal(table.get(ids), 4)
