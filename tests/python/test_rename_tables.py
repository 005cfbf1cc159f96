"""Renames of several tables at one instant, as handles that follow names see them."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import batchstore
import numpy as np
import pytest
from support.etcd_partition import relay_etcd_connections
from support.local_cluster import get_error, run_batchstore, wait_until
from support.table_commands import drop_all_tables

POOLS = ("default", "training")
CLUSTER_ARGUMENTS = (6, "--code", "simplex3", "--read-budget", 0, "--pool", "training=3:replica3")
IDS = np.arange(32)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*CLUSTER_ARGUMENTS)


@pytest.fixture
def client(cluster):
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        yield client
        drop_all_tables(client)


def create_version(client, name, version, pool="default"):
    client.create_table(name, len(IDS), 1, pool=pool).put(IDS, np.full((len(IDS), 1), version))


def read_versions(client, tables):
    return set(np.concatenate(client.get_many([(table, IDS) for table in tables])).ravel())


def test_no_lookup_mixes_versions_while_names_move_between_pools(cluster, client):
    names = [f"feature{index}" for index in range(6)]
    for name in names:
        create_version(client, name, 0)
    published_version = 0

    def publish_versions():
        nonlocal published_version
        for version in range(1, 9):
            for index, name in enumerate(names):
                create_version(client, f"{name}.new", version, POOLS[(version + index) // 2 % 2])
            client.rename_tables({f"{name}.new": name for name in names}, replace=True)
            published_version = version

    with batchstore.connect(cluster.cluster_file, timeout=120) as reader, ThreadPoolExecutor(3) as executor:
        tables = [reader.open_table(name, follow_name=True) for name in names]
        publisher = executor.submit(publish_versions)

        def read_until_published(selected_tables):
            seen_versions = set()
            while not publisher.done():
                min_version = published_version
                (version,) = read_versions(reader, selected_tables)
                assert version >= min_version
                seen_versions.add(version)
            return seen_versions

        readers = [executor.submit(read_until_published, selection) for selection in (tables, tables[:1])]
        publisher.result()
        assert all(len(future.result()) > 1 for future in readers)
        assert read_versions(reader, tables) == {8}


def test_a_pool_that_has_missed_the_rename_adds_no_old_rows(start_cluster):
    cluster = start_cluster(*CLUSTER_ARGUMENTS)
    with ExitStack() as stack:
        with relay_etcd_connections(cluster, 2, stack):
            client = stack.enter_context(batchstore.connect(cluster.cluster_file, timeout=120))
            for name, pool in zip("ab", POOLS, strict=True):
                create_version(client, name, 1, pool)
                create_version(client, f"{name}.new", 2)
            tables = [client.open_table(name, follow_name=True) for name in "ab"]
            assert read_versions(client, tables) == {1}
        publisher = stack.enter_context(batchstore.connect(cluster.cluster_file, timeout=3))

        def try_publication():
            with pytest.raises(batchstore.Error):
                publisher.rename_tables({"a.new": "a", "b.new": "b"}, replace=True)
            return read_versions(client, tables[:1]) == {2}

        wait_until(try_publication, "the default pool serves the rename")
        assert read_versions(client, tables[1:]) == {1}
        assert read_versions(client, tables) == {2}


def test_names_can_be_swapped_and_shifted(client):
    for version, name in enumerate("abc"):
        create_version(client, name, version, POOLS[version % 2])
    first, second = (client.open_table(name, follow_name=True) for name in "ab")
    client.rename_tables({"a": "b", "b": "a"})
    assert (read_versions(client, [first]), read_versions(client, [second])) == ({1}, {0})
    client.rename_tables({"a": "a.old", "c": "a"})
    assert read_versions(client, [first]) == {2}
    client.rename_tables({})
    assert [table.name for table in client.list_tables()] == ["a", "a.old", "b"]


@pytest.mark.parametrize(
    ("new_names", "error", "message"),
    [
        ({"a": "x", "b": "c"}, batchstore.AlreadyExistsError, '"c" already exists'),
        ({"a": "x", "missing": "y"}, batchstore.NotFoundError, "'missing' does not exist"),
        ({"a": "x", "b": "x"}, batchstore.InvalidArgumentError, 'two tables would have the name "x"'),
        ({"a": "x", "b": ""}, batchstore.InvalidArgumentError, "name"),
        ({"a": "x", "b": 1}, TypeError, r"new_names\['b'\] is 1"),
        ([("a", "x")], TypeError, "expected a mapping"),
        ({str(index): f"x{index}" for index in range(1025)}, batchstore.InvalidArgumentError, "at most 1024"),
    ],
)
def test_a_refused_call_renames_nothing(client, new_names, error, message):
    for name in "abc":
        client.create_table(name, 1, 1)
    with pytest.raises(error, match=message):
        client.rename_tables(new_names)
    assert [table.name for table in client.list_tables()] == ["a", "b", "c"]


def test_the_command_renames_several_tables(cluster, client):
    for version, name in enumerate(["a", "b", "a.new", "b.new"]):
        create_version(client, name, version // 2)
    command = ("table", "rename", "--cluster", cluster.cluster_file, "a.new", "a", "b.new")
    assert "'b.new' has no new name" in get_error(*command)
    assert "already exists" in get_error(*command, "b")
    run_batchstore(*command, "b", "--replace")
    assert read_versions(client, [client.open_table(name) for name in "ab"]) == {1}
