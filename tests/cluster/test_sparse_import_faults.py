"""The import of a sparse backup reports success only when all groups have all of its rows."""

import re
import shutil
import subprocess
import threading
import time
from contextlib import ExitStack, suppress

import batchstore
import numpy as np
import pytest
from support.cold_copy import copy_directory, restore_cold_copy
from support.local_cluster import EXECUTABLE, wait_until
from support.port_relay import PortRelay

IDS = 2 * np.arange(20000)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(6, "--code", "simplex3")
    yield cluster
    shutil.rmtree(cluster.directory / "copy", ignore_errors=True)


@pytest.fixture
def client(cluster):
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        yield client


@pytest.fixture
def backup_file(client, tmp_path):
    table = client.create_table("source", 2 * len(IDS), 1)
    table.put(IDS, np.ones((len(IDS), 1)))
    table.export(tmp_path / "items.safetensors", written_only=True, progress=False)
    return tmp_path / "items.safetensors"


@pytest.fixture
def relay_stack(cluster, client):
    """Closing it cuts the second group off from etcd."""
    text = cluster.cluster_file.read_text()
    etcd_port = int(re.search(r"https://127.0.0.1:(\d+)", text)[1])
    with ExitStack() as process_stack, ExitStack() as relay_stack:
        relay = relay_stack.enter_context(PortRelay(("127.0.0.1", 0), ("127.0.0.1", etcd_port)))
        relayed_file = cluster.cluster_file.with_name("relayed.toml")
        relayed_file.write_text(text.replace(f"127.0.0.1:{etcd_port}", f"127.0.0.1:{relay.get_port()}"))
        for node in cluster.list_nodes(role="coordinator", group=1):
            cluster.run_command("stop-node", node["name"])
            command = [EXECUTABLE, "coordinator", "--cluster", relayed_file, "--name", node["name"]]
            process_stack.callback(process_stack.enter_context(subprocess.Popen(command)).kill)
        client.create_table("after_takeover", 1, 1)
        yield relay_stack


@pytest.fixture
def waiting_part(cluster, client, backup_file, relay_stack):
    """The process of part 1 of 2, which has put its rows, and the name of its staging table."""
    options = ("--cluster", cluster.cluster_file, "--part", "1/2", "--timeout", "15")
    with subprocess.Popen(
        [EXECUTABLE, "import", "items", backup_file, *options], stderr=subprocess.PIPE, text=True
    ) as process:

        def find_staging_name():
            names = sorted(table.name for table in client.list_tables() if table.name.startswith("restore-"))
            return len(names) == 2 and client.open_table(names[1]).get(1)[1] == len(IDS) // 2 and names[0]

        try:
            yield process, wait_until(find_staging_name, "the part has put its rows")
        finally:
            process.kill()


def apply_change_in_first_group(cluster, change, name):
    """Repeats `change`, whose outcome is unknown, until the catalog has the table `name`."""
    with batchstore.connect(cluster.cluster_file, timeout=1) as client:

        def try_change():
            with suppress(batchstore.Error):
                change(client)
            with suppress(batchstore.Error):
                return name in [table.name for table in client.list_tables()]

        wait_until(try_change, f"the catalog has the table {name}")


def test_a_batch_that_spans_a_cold_copy_is_repeated_by_the_next_attempt(cluster, client, backup_file):
    cluster.run_command("set-read-budget", 500)  # The import then takes over 10 s.
    late_names = {node["name"] for node in cluster.list_nodes(role="server", group=1)}
    other_names = {node["name"] for node in cluster.list_nodes()} - late_names
    is_restored = threading.Event()

    def interrupt_batch(row_count, _):
        if is_restored.is_set() or not 1000 < row_count < len(IDS):
            return
        cluster.run_command("down")
        copy_directory(cluster.directory / "nodes", cluster.directory / "copy")
        cluster.run_command("start-node", *other_names, "--timeout", 5, check=False)
        time.sleep(5)  # The first group acknowledges its share of the batch.
        restore_cold_copy(cluster)
        is_restored.set()

    with pytest.raises(batchstore.Error, match="earlier copy"):
        client.import_table("items", backup_file, progress=interrupt_batch)
    assert is_restored.is_set()
    imported = client.import_table("items", backup_file)
    assert (imported.get(IDS) == 1).all()


def test_a_resumed_import_outdates_earlier_cold_copies(client, backup_file):
    """Otherwise a copy from before the resumption would have the version that its first batch expects."""

    def stop_after_own_rows(row_count, _):
        if row_count == len(IDS) // 2:
            raise InterruptedError

    versions = set()
    for _ in range(2):
        with pytest.raises(InterruptedError):
            client.import_table(
                "items", backup_file, part_index=1, part_count=2, progress=stop_after_own_rows
            )
        (name,) = (table.name for table in client.list_tables() if table.name.endswith("-progress"))
        versions.add(int(client.open_table(name).get_versioned([1])[1][0]))
    assert len(versions) == 2


def test_a_part_waits_until_all_groups_have_the_table(cluster, client, relay_stack, waiting_part):
    process, staging_name = waiting_part
    client.drop_table(f"{staging_name}-progress")  # This and the rename are the last steps of part 0.
    relay_stack.close()
    apply_change_in_first_group(cluster, lambda other: other.rename_table(staging_name, "items"), "items")
    assert "may not have reached all groups" in process.communicate(timeout=100)[1]
    assert process.returncode != 0
