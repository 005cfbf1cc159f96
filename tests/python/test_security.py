"""Encryption, roles and the rotation of secrets, as workers and operators use them."""

import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal
from support.local_cluster import Cluster, wait_until
from support.planned_cluster import choose_loopback_hosts
from support.port_relay import PortRelay

ONES = np.ones((1, 4), np.float32)


def connect_worker(cluster, directory, secret_text):
    (directory / "secrets").mkdir(parents=True)
    (directory / "secrets/client.secret").write_text(secret_text)
    return batchstore.connect(shutil.copy(cluster.cluster_file, directory), cache_bytes=0, timeout=60)


def read_secret(cluster, role):
    return (cluster.directory / f"secrets/{role}.secret").read_text()


@pytest.mark.parametrize("role", ["reader", "writer"])
def test_a_role_has_only_its_rights(local_cluster, create_table, tmp_path, role):
    original = create_table()
    original.put([1], ONES)
    with connect_worker(local_cluster, tmp_path, read_secret(local_cluster, role)) as worker:
        table = worker.open_table(original.name)
        if role == "writer":
            table.add([1], ONES)
        else:
            with pytest.raises(batchstore.PermissionDeniedError, match="requires the writer secret"):
                table.add([1], ONES)
        with pytest.raises(batchstore.PermissionDeniedError, match="requires the administrator secret"):
            worker.drop_table(original.name)
        with pytest.raises(batchstore.PermissionDeniedError, match=f"holds the {role} secret"):
            worker.create_table("forbidden", 1, 1)
        assert_array_equal(table.get([1]), ONES * (2 if role == "writer" else 1))


@pytest.mark.xfail(
    strict=True,
    raises=batchstore.PermissionDeniedError,
    reason="after a cached list, the client reads the catalog with an administrator's command",
)
def test_a_writers_drop_of_a_missing_table_is_not_denied_without_etcd(local_cluster, pause_nodes, tmp_path):
    with (
        connect_worker(local_cluster, tmp_path, read_secret(local_cluster, "writer")) as worker,
        pause_nodes("etcd"),
        pytest.raises((batchstore.NotFoundError, batchstore.OutcomeUnknownError)),
    ):
        worker.drop_table("missing")


def test_a_client_secret_without_a_public_key_keeps_its_rights(local_cluster, tmp_path):
    with connect_worker(
        local_cluster, tmp_path, read_secret(local_cluster, "client").split(":")[2]
    ) as worker:
        table = worker.create_table("earlier-release", 2, 4)
        table.put([1], ONES)
        assert_array_equal(table.get([1]), ONES)
        worker.drop_table(table.name)


@pytest.mark.parametrize("options", [["--encrypt"], []])
def test_rows_behind_a_relay_are_visible_only_without_encryption(start_cluster, options):
    cluster = start_cluster(3, *options)
    server = cluster.list_nodes(role="server")[0]
    host, port = server["address"].split(":")
    (private_host,) = choose_loopback_hosts(1)
    cluster.run_command("stop-node", server["name"])
    line = f'address = "{server["address"]}"\n'
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(line, f'{line}listen_address = "{private_host}:{port}"\n'))
    marker = b"a recognizable row".ljust(32)
    row = np.frombuffer(marker, np.float32)[None]
    with (
        PortRelay((host, int(port)), (private_host, int(port))) as relay,
        batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=60) as client,
    ):
        cluster.run_command("start-node", server["name"], "--wait")
        table = client.create_table("items", 64, row.size)
        table.put(range(64), row.repeat(64, axis=0))

        def read_until_datagrams_pass():
            for row_id in range(64):
                assert table.get([row_id]).tobytes() == marker
            return len(relay.traffic[socket.SOCK_DGRAM]) > 2000

        wait_until(read_until_datagrams_pass, "the server answers in datagrams")
    assert [marker in data for data in relay.traffic.values()] == [not options] * 2


def test_secrets_rotate_with_no_failed_call_and_no_view_change(start_cluster, tmp_path):
    cluster = start_cluster(7, "--encrypt")
    old_secret = read_secret(cluster, "writer")
    is_finished = threading.Event()

    def increment_until_finished(table):
        count = 0
        while not is_finished.wait(0.005):
            table.add([1], ONES)
            count += 1
            assert_array_equal(table.get([1]), count * ONES)

    def is_denied(client):
        try:
            client.list_tables()
        except batchstore.PermissionDeniedError:
            return True
        return False

    with (
        batchstore.connect(cluster.cluster_file, timeout=60) as client,
        connect_worker(cluster, tmp_path, old_secret) as outdated_worker,
        ThreadPoolExecutor() as executor,
    ):
        table = client.create_table("items", 2, 4)
        table.get([1])
        load = executor.submit(increment_until_finished, table)
        try:
            assert "no rotation is in progress" in cluster.get_error("secrets switch")
            cluster.run_command("secrets add")
            assert "still in use" in cluster.get_error("secrets retire")
            cluster.run_command("secrets add")
            cluster.run_command("secrets switch")
            assert read_secret(cluster, "writer") != old_secret
            assert not is_denied(outdated_worker)
            epoch = cluster.get_status()["groups"][0]["epoch"]
            cluster.run_command("secrets retire")
            wait_until(lambda: is_denied(outdated_worker), "the old secret is refused")
            time.sleep(2)  # The other nodes check their connections at other times.
            assert cluster.get_status()["groups"][0]["epoch"] == epoch
        finally:
            is_finished.set()
        load.result()


def test_switch_waits_for_the_hosts_that_lack_the_added_secret(start_cluster, tmp_path):
    cluster = start_cluster(3)
    plan = Cluster(tmp_path)
    shutil.copy(cluster.cluster_file, tmp_path)
    shutil.copytree(cluster.directory / "secrets", tmp_path / "secrets")
    plan.run_command("secrets add")
    assert "does not accept the added secret" in plan.get_error("secrets switch", "--timeout", 0.1)
    assert read_secret(plan, "client") == read_secret(cluster, "client")


def test_a_wrong_secret_fails_at_once_while_a_coordinator_is_down(start_cluster, local_cluster, tmp_path):
    cluster = start_cluster(3)
    cluster.run_command("stop-node", cluster.list_nodes(role="coordinator")[0]["name"])
    start_time = time.monotonic()
    with (
        pytest.raises(batchstore.PermissionDeniedError),
        connect_worker(cluster, tmp_path, read_secret(local_cluster, "reader")) as worker,
    ):
        worker.list_tables()
    assert time.monotonic() - start_time < 30  # Half of the timeout.
