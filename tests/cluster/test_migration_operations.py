"""Migrations beside the commands that stop, rebuild, grow and shrink a cluster."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from support.local_cluster import EXECUTABLE, TOLERANT_TIMING, run_batchstore, wait_until

IDS = np.arange(600)
ONES = np.ones((len(IDS), 4), np.float32)
# Exceeds kMaxCommitIndexAge, after which a client asks the leader before it sends a write.
IDLE_SECONDS = 1.2


def start_two_pools(start_cluster, *options):
    cluster = start_cluster(
        3, "--code", "simplex3", "--pool", "other=3:replica3:0", *TOLERANT_TIMING, *options
    )
    client = batchstore.connect(cluster.cluster_file, timeout=30)
    table = client.create_table("rows", *ONES.shape)
    table.put(IDS, ONES)
    return cluster, client, table


@pytest.mark.parametrize("gateway_count", [0, 1])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_idle_handles_work_while_the_source_pool_is_down(start_cluster, gateway_count, signal_number):
    cluster, client, table = start_two_pools(start_cluster, "--gateways", gateway_count)
    reader, writer, resizer = (
        batchstore.connect(cluster.cluster_file, timeout=30).open_table("rows") for _ in range(3)
    )
    reader.get(IDS)
    table.migrate("other", progress=False)
    names = [node["name"] for node in cluster.list_nodes(pool="default")]
    for name in names:
        cluster.signal_node(name, signal_number)
    time.sleep(IDLE_SECONDS)
    writer.add(IDS, ONES)
    np.testing.assert_array_equal(reader.get(IDS), 2 * ONES)
    resizer.resize(1000)
    assert client.open_table("rows").row_count == 1000


@pytest.mark.parametrize("is_switched", [False, True])
def test_metadata_is_rebuilt_during_a_migration(start_cluster, is_switched):
    cluster, _, table = start_two_pools(start_cluster, "--read-budget", 0 if is_switched else 100)
    versions = table.get_versioned(IDS).versions
    command = (EXECUTABLE, "table", "migrate", "--cluster", cluster.cluster_file, "rows", "--pool", "other")
    with subprocess.Popen(command) as process:
        if is_switched:
            assert process.wait() == 0
        else:
            listing = ("table", "list", "--cluster", cluster.cluster_file)
            wait_until(lambda: "migrating" in run_batchstore(*listing).stdout, "the migration has begun")
            process.kill()
    cluster.run_command("down")
    shutil.rmtree(cluster.directory / "nodes/etcd-0/data")
    cluster.run_command("rebuild-metadata")
    cluster.run_command("up")
    assert table.refresh_info().pool == ("other" if is_switched else "default")
    assert (table.add(IDS, ONES) > versions).all()
    table.migrate("default" if is_switched else "other", progress=False)
    np.testing.assert_array_equal(table.get(IDS), 2 * ONES)


def test_a_trainer_continues_through_an_expansion_and_a_removal(start_cluster):
    cluster, client, table = start_two_pools(start_cluster, "--read-budget", 0)
    counter = client.create_table("counter", *ONES.shape)
    step = batchstore.OptimizerStep("adagrad", learning_rate=0.1)
    gradient = batchstore.Gradient(table, IDS, ONES, step, table.open_optimizer_state("adagrad"))

    def change_groups():
        cluster.run_command("expand", "--servers", 6, "--rebalance")
        cluster.run_command("remove-group", 0)

    step_count = 0
    with ThreadPoolExecutor(1) as executor:
        change = executor.submit(change_groups)
        while not change.done():
            client.write_many([gradient, batchstore.Add(counter, IDS, ONES)])
            step_count += 1
            np.testing.assert_array_equal(counter.get(IDS), step_count * ONES)
        change.result()
    np.testing.assert_array_equal(table.open_optimizer_state("adagrad").get(IDS), step_count * ONES)
