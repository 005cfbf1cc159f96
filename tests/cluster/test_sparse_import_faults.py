"""The import of a sparse backup reports success only when all groups have all of its rows."""

import re
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import batchstore
import numpy as np
import pytest
from support.cold_copy import restore_cold_copy, take_cold_copy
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


def stop_nodes_of_second_group(cluster, role):
    cluster.run_command("stop-node", *(node["name"] for node in cluster.list_nodes(role=role, group=1)))


def test_a_batch_that_spans_a_cold_copy_is_repeated(cluster, client, backup_file):
    restoration = threading.Timer(3, restore_cold_copy, [cluster])

    def interrupt_large_batch(row_count, _):
        time.sleep(0.02)  # So the import reports its progress before each batch.
        if restoration.ident is None and 1000 < row_count < len(IDS):
            take_cold_copy(cluster)
            stop_nodes_of_second_group(cluster, "server")
            restoration.start()

    imported = client.import_table("items", backup_file, progress=interrupt_large_batch)
    restoration.join()
    assert (imported.get(IDS) == 1).all()


def test_a_part_waits_until_all_groups_have_the_table(cluster, client, backup_file):
    is_waiting = threading.Event()

    def record_own_rows(row_count, _):
        if row_count == len(IDS) // 2:
            is_waiting.set()

    text = cluster.cluster_file.read_text()
    etcd_port = int(re.search(r"https://127.0.0.1:(\d+)", text)[1])
    with ExitStack() as stack:
        # The second group reaches etcd only during this block.
        with PortRelay(("127.0.0.1", 0), ("127.0.0.1", etcd_port)) as relay:
            relayed_file = cluster.cluster_file.with_name("relayed.toml")
            relayed_file.write_text(text.replace(f"127.0.0.1:{etcd_port}", f"127.0.0.1:{relay.get_port()}"))
            stop_nodes_of_second_group(cluster, "coordinator")
            for node in cluster.list_nodes(role="coordinator", group=1):
                command = [EXECUTABLE, "coordinator", "--cluster", relayed_file, "--name", node["name"]]
                stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
            client.create_table("after_takeover", 1, 1)
            importer = stack.enter_context(batchstore.connect(cluster.cluster_file, timeout=15))
            part = stack.enter_context(ThreadPoolExecutor()).submit(
                importer.import_table,
                "items",
                backup_file,
                part_index=1,
                part_count=2,
                progress=record_own_rows,
            )
            wait_until(is_waiting.is_set, "the part has put its rows")
            # The last steps of part 0.
            staging_name, progress_name = sorted(
                table.name for table in client.list_tables() if table.name.startswith("restore-")
            )
            client.drop_table(progress_name)
        renamer = stack.enter_context(batchstore.connect(cluster.cluster_file, timeout=1))

        def try_rename():
            with suppress(batchstore.Error):
                renamer.rename_table(staging_name, "items")
            return "items" in [table.name for table in client.list_tables()]

        wait_until(try_rename, "the first group has the new name")
        with pytest.raises(batchstore.Error):
            part.result()
