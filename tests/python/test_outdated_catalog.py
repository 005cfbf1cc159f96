"""Catalog changes while one of two groups cannot reach etcd, and so lists an outdated catalog."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import batchstore
import numpy as np
import pytest
from support.etcd_partition import relay_etcd_connections
from support.local_cluster import wait_until

CALL_COUNT = 32  # Each call lists the catalog of a random group.


@pytest.fixture(scope="module")
def partitioned_cluster(start_module_cluster):
    """Group 1 knows the initial tables, but neither "new" nor the Adagrad state of "parent"."""
    cluster = start_module_cluster(6, "--code", "simplex3")
    with ExitStack() as stack:
        with relay_etcd_connections(cluster, 1, stack):
            client = stack.enter_context(batchstore.connect(cluster.cluster_file, timeout=120))
            for name in ("old", "kept", "parent", "source", "target"):
                client.create_table(name, 64, 1)
        with batchstore.connect(cluster.cluster_file, timeout=1) as short_client:

            def create_new_entries():
                with suppress(batchstore.Error):
                    short_client.create_table("new", 64, 1)
                with suppress(batchstore.Error):
                    short_client.open_table("parent").open_optimizer_state("adagrad")
                    return short_client.open_table("new")

            wait_until(lambda: create_new_entries() is not None, "the catalog has the new entries")
        yield cluster


def assert_no_call_completes(call):
    """No change can reach group 1, so neither success nor NotFoundError is correct."""
    with ThreadPoolExecutor(CALL_COUNT) as executor:
        for _ in range(2):  # The second round repeats a change that etcd has stored.
            for future in [executor.submit(call) for _ in range(CALL_COUNT)]:
                assert isinstance(future.exception(), batchstore.Error)
                assert not isinstance(future.exception(), batchstore.NotFoundError)


@pytest.fixture
def client(partitioned_cluster):
    with batchstore.connect(partitioned_cluster.cluster_file, timeout=1) as client:
        yield client


def test_the_drop_of_a_new_optimizer_state_does_not_succeed(client):
    def open_table():
        with suppress(batchstore.Error):
            return [client.open_table("parent")]

    (table,) = wait_until(open_table, "the table is open")
    assert_no_call_completes(lambda: table.drop_optimizer_state("adagrad"))


@pytest.mark.parametrize("name", ["new", "old"])
def test_a_drop_reports_no_missing_table(client, name):
    assert_no_call_completes(lambda: client.drop_table(name))


def test_a_repeated_replacing_rename_reports_no_missing_table(client):
    assert_no_call_completes(lambda: client.rename_table("source", "target", replace=True))


def test_a_repeated_creation_reports_no_table_that_a_group_lacks(client):
    for _ in range(30):
        with pytest.raises(batchstore.Error) as error:
            client.create_table("repeated", 64, 1)
        assert not isinstance(error.value, batchstore.AlreadyExistsError)


@pytest.mark.parametrize("method", ["create_table", "import_table", "rename_table", "create_snapshot"])
def test_a_name_is_reported_as_taken_only_if_all_groups_have_it(partitioned_cluster, tmp_path, method):
    np.save(tmp_path / "rows.npy", np.ones((1, 1), np.float32))
    with batchstore.connect(partitioned_cluster.cluster_file, timeout=4) as client:
        with pytest.raises(batchstore.OutcomeUnknownError):
            client.create_table(method, 64, 1)
        calls = {
            "create_table": lambda name: client.create_table(name, 64, 1),
            "import_table": lambda name: client.import_table(name, tmp_path / "rows.npy"),
            "rename_table": lambda name: client.rename_table("parent", name),
            "create_snapshot": lambda name: client.open_table("parent").create_snapshot(name),
        }
        with pytest.raises(batchstore.OutcomeUnknownError, match="group 1"):
            calls[method](method)
        if method == "rename_table":  # Its search for the renamed table can wait for group 1.
            return
        with pytest.raises(batchstore.AlreadyExistsError):
            calls[method]("kept")
