"""Tables in pools with different codes and read budgets."""

import os
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import batchstore
import numpy as np
import pytest
from batchstore import Add, Put
from support.local_cluster import TOLERANT_TIMING, Cluster
from support.table_commands import drop_all_tables, make_matrix, save_array

POOLS = ("default", "training")
IDS = np.arange(301)
ROWS = make_matrix()


@pytest.fixture(scope="module", params=[0, 2], ids=["direct", "gateways"])
def local_cluster(request) -> Iterator[batchstore.LocalCluster]:
    arguments = (*TOLERANT_TIMING, "--gateways", str(request.param))
    pools = {"training": (4, "replica3", 0)}
    with batchstore.LocalCluster(
        14, code="simplex7", read_budget=20_000, pools=pools, arguments=arguments
    ) as cluster:
        yield cluster


@pytest.fixture
def tables(client) -> Iterator[list[batchstore.Table]]:
    """One table with ROWS in each pool, named after it."""
    tables = [client.create_table(pool, *ROWS.shape, pool=pool) for pool in POOLS]
    client.write_many([Put(table, IDS, ROWS) for table in tables])
    yield tables
    drop_all_tables(client)


@contextmanager
def pause_nodes(local_cluster: batchstore.LocalCluster, **fields: object) -> Iterator[None]:
    cluster = Cluster(local_cluster.directory)
    process_ids = [node["pid"] for node in cluster.list_nodes(**fields)]
    assert process_ids
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)
        cluster.wait_until_healthy()


def assert_rows(client, tables, expected_rows):
    for rows in client.get_many([(table, IDS) for table in tables]):
        np.testing.assert_array_equal(rows, expected_rows)


def test_only_the_servers_of_its_pool_serve_a_table(local_cluster, client, tables):
    def count_served_symbols(pool):
        nodes = Cluster(local_cluster.directory).list_nodes(role="server", pool=pool)
        return sum(node["symbols_served"] for node in nodes)

    assert [(info.name, info.pool) for info in client.list_tables()] == [(pool, pool) for pool in POOLS]
    for table in tables:
        counts = {pool: count_served_symbols(pool) for pool in POOLS}
        np.testing.assert_array_equal(table.get(IDS), ROWS)
        assert [pool for pool in POOLS if count_served_symbols(pool) - counts[pool] >= len(IDS)] == [
            table.pool
        ]


def test_a_bad_pool_is_refused_with_the_names_of_the_pools(client, tmp_path):
    path = save_array(tmp_path / "rows.npy", ROWS)
    message = "no pool 'trainig'; its pools are: default, training"
    with pytest.raises(batchstore.InvalidArgumentError, match=message):
        client.create_table("items", 1, 1, pool="trainig")
    for part_index in (0, 1):
        with pytest.raises(batchstore.InvalidArgumentError, match=message):
            client.import_table("items", path, pool="trainig", part_index=part_index, part_count=2)
    with pytest.raises(batchstore.InvalidArgumentError, match="pool is empty"):
        client.create_table("items", 1, 1, pool="")
    assert client.list_tables() == []


def test_snapshots_and_restores_span_pools(client, tables):
    names = [(table, f"{table.name}.saved") for table in tables]
    snapshots = client.create_snapshots(names)
    assert tuple(snapshot.pool for snapshot in snapshots) == POOLS
    client.write_many([Add(table, IDS, ROWS) for table in tables])
    assert_rows(client, tables, ROWS + ROWS)
    assert_rows(client, snapshots, ROWS)
    client.restore_snapshots(names)
    assert_rows(client, tables, ROWS)


def test_a_lookup_spans_pools_after_a_restore_in_one(client, tables):
    tables[1].create_snapshot("saved")
    tables[1].add(IDS, ROWS)
    tables[1].restore_snapshot("saved")
    assert_rows(client, tables, ROWS)


def test_no_lookup_mixes_the_pools_across_a_restore(local_cluster, client, tables):
    names = [(table, f"{table.name}.saved") for table in tables]
    client.create_snapshots(names)
    with local_cluster.connect(cache_bytes=0, timeout=120) as reader, ThreadPoolExecutor(1) as executor:
        lookups = [(reader.open_table(pool), IDS) for pool in POOLS]
        for _ in range(5):
            client.write_many([Add(table, IDS, ROWS) for table in tables])
            restore = executor.submit(client.restore_snapshots, names)
            while not restore.done():
                np.testing.assert_array_equal(*reader.get_many(lookups))
            restore.result()


def test_added_rows_stay_in_the_pool(local_cluster, tables):
    tables[1].resize(10**6)
    with pause_nodes(local_cluster, pool="default"):
        tables[1].put(IDS * 3000, ROWS)
        np.testing.assert_array_equal(tables[1].get(IDS * 3000), ROWS)


@pytest.mark.parametrize("is_backup", [False, True])
def test_an_import_replaces_a_table_of_another_pool(local_cluster, client, tables, tmp_path, is_backup):
    path = tmp_path / "rows.safetensors"
    tables[1].add(IDS, ROWS)
    tables[1].export(path, written_only=is_backup)
    with local_cluster.connect() as reader:
        follower = reader.open_table("default", follow_name=True)
        np.testing.assert_array_equal(follower.get(IDS), ROWS)
        assert client.import_table("default", path, replace=True, pool="training").pool == "training"
        np.testing.assert_array_equal(follower.get(IDS), ROWS + ROWS)
        assert follower.pool == "training"


@pytest.mark.parametrize("fields", [{}, {"role": "server"}], ids=["all", "servers"])
@pytest.mark.parametrize("failed_index", [0, 1])
def test_a_failed_pool_stops_only_its_own_tables(
    local_cluster, client, tables, tmp_path, failed_index, fields
):
    pool = POOLS[1 - failed_index]
    with (
        pause_nodes(local_cluster, pool=POOLS[failed_index], **fields),
        local_cluster.connect(timeout=30) as new_client,
    ):
        with pytest.raises(batchstore.Error):
            tables[failed_index].get(IDS, timeout=1)
        for table in (tables[1 - failed_index], new_client.open_table(pool)):
            table.put(IDS, ROWS)
            np.testing.assert_array_equal(table.get(IDS), ROWS)
        imported = new_client.import_table("imported", save_array(tmp_path / "rows.npy", ROWS), pool=pool)
        imported.create_snapshot("saved")
        imported.add(IDS, ROWS)
        imported.restore_snapshot("saved")
        imported.export(tmp_path / "exported.npy")
        np.testing.assert_array_equal(np.load(tmp_path / "exported.npy"), ROWS)
        created = new_client.create_table("created", 10**6, ROWS.shape[1], pool=pool)
        created.open_optimizer_state("adagrad")
        created.put(IDS, ROWS)
        created.export(tmp_path / "backup.safetensors", written_only=True)
        copy = new_client.import_table(
            "imported.copy", tmp_path / "backup.safetensors", pool=pool, replace=True
        )
        np.testing.assert_array_equal(copy.get(IDS), ROWS)
        created.drop_optimizer_state("adam")
        with pytest.raises(batchstore.AlreadyExistsError):
            new_client.create_table("created", 1, 1, pool=pool)
        new_client.rename_table("created", "renamed")
        new_client.drop_table("renamed")
    assert_rows(client, tables, ROWS)
