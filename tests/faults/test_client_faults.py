"""Clients that are killed or paused in the middle of a snapshot, a restore, or a write before a restore."""

import contextlib
import multiprocessing
import os
import random
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess
from pathlib import Path

import batchstore
import numpy as np
import pytest
from bench_load import BENCH_TABLE_ID, list_row_holders
from fault_cluster import MAX_FAULT_DELAY_SECONDS, FaultCluster
from fault_run import FaultRun
from fault_scale import SCALE
from numpy.testing import assert_array_equal
from recorder import RECORDED_TABLE_NAMES
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, EXECUTABLE, Json, wait_until
from training_load import (
    ROW_COUNT,
    TABLE_NAMES,
    TrainingLoad,
    check_recovery_sets,
    create_trained_tables,
    read_counts,
)

CLIENT_SIGNALS = (signal.SIGKILL, signal.SIGSTOP)
WRITTEN_SHAPE = (256, 4)


@contextlib.contextmanager
def interrupt_command(
    cluster: FaultCluster,
    command: str,
    names: dict[batchstore.Table, str],
    signal_number: int,
    view_count: int,
) -> Iterator[None]:
    """Runs `batchstore table COMMAND`, and signals it once group 0 has written `view_count` more views.

    A paused command resumes after the block, and must succeed.
    """
    expected_epoch = cluster.get_epoch() + view_count
    arguments = [name for table, snapshot_name in names.items() for name in (table.name, snapshot_name)]
    options = ("--cluster", str(cluster.cluster_file), "--timeout", str(COMMAND_TIMEOUT_SECONDS))
    with subprocess.Popen([EXECUTABLE, "table", command, *options, *arguments], process_group=0) as process:
        try:
            wait_until(lambda: cluster.get_epoch() >= expected_epoch, f"the {command} has begun")
            assert process.poll() is None, f"the {command} did not wait for group 1"
            process.send_signal(signal_number)
            yield
            process.send_signal(signal.SIGCONT)
            assert process.wait(COMMAND_TIMEOUT_SECONDS) in (0, -signal.SIGKILL)
        finally:
            process.kill()


def kill_unevictable_servers(cluster: FaultCluster, group: int) -> list[Json]:
    """Kills one server more than the group can evict, so that its snapshots and restores cannot end."""
    servers = cluster.list_unevictable_members(group)
    cluster.kill_nodes(servers)
    cluster.wait_for_in_sync_count(group, cluster.parameters["n"] - len(servers))
    return servers


@contextlib.contextmanager
def interrupt_restore(
    cluster: FaultCluster, names: dict[batchstore.Table, str], signal_number: int
) -> Iterator[list[Json]]:
    """Like interrupt_command, for a restore that group 1 has not ended. Yields its killed coordinators."""
    # A restore begins only with a leader in every group. The servers keep it from ending meanwhile.
    servers = kill_unevictable_servers(cluster, group=1)
    with interrupt_command(cluster, "restore", names, signal_number, view_count=1):
        coordinators = cluster.list_nodes(role="coordinator", group=1)
        cluster.kill_nodes(coordinators)
        cluster.start_nodes(servers)
        yield coordinators


def wait_for_rebuild(cluster: FaultCluster, servers: list[Json]) -> None:
    """Does not wait for the symbols of an unpublished snapshot, which cannot be decoded yet."""

    def is_rebuilt(node: Json) -> bool:
        return node.get("symbols_repaired", 0) > 0 and node["unscanned_buckets"] == 0

    wait_until(
        lambda: all(map(is_rebuilt, cluster.refresh_nodes(servers))), "the servers have rebuilt tables"
    )


def test_a_snapshot_survives_the_loss_of_its_client_and_of_disks_between_its_steps(new_run: FaultRun) -> None:
    """The trained tables precede group 1, so their steps go on while that group delays the publication."""
    new_run.start_cluster(code=SCALE.two_group_code, server_count=SCALE.server_count // 2)
    cluster, generator = new_run.cluster, random.Random(7)
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    tables = create_trained_tables(client)
    holders = list_row_holders(cluster, BENCH_TABLE_ID + 1, ROW_COUNT)
    cluster.run_command("expand", "--servers", SCALE.server_count)
    new_run.start_recorder()
    recorded_table = client.open_table(RECORDED_TABLE_NAMES[0])
    for signal_number in CLIENT_SIGNALS:
        initial_counts = read_counts(tables)
        names = {table: f"{table.name}-{signal_number.name}" for table in (*tables, recorded_table)}
        with TrainingLoad(cluster.cluster_file) as training:
            training.wait_for_progress()
            killed_servers = kill_unevictable_servers(cluster, group=1)
            start_time = time.monotonic()
            with interrupt_command(cluster, "snapshot", names, signal_number, view_count=2):
                training.wait_for_progress()
                end_time = time.monotonic()
                erased_servers = cluster.refresh_nodes(holders[: cluster.parameters["f"]])
                cluster.fail_nodes("erase", erased_servers)
                training.wait_for_progress()
                training.stop_trainers()  # A later fold would start a lost symbol's repair again.
                cluster.start_nodes(erased_servers)
                wait_for_rebuild(cluster, erased_servers)
                cluster.start_nodes(killed_servers)
                wait_until(
                    lambda names=names: set(names.values()) <= {info.name for info in client.list_tables()},
                    "the cluster has published the snapshots without their client",
                )
                cluster.wait_until_repaired()
        snapshots = [client.open_table(names[table]) for table in tables]
        # Without these servers, the rows of one slot can be decoded only from the rebuilt ones.
        other_servers = cluster.refresh_nodes(holders[cluster.parameters["f"] :])
        cluster.kill_nodes(other_servers)
        counts = read_counts(snapshots)
        cluster.start_nodes(other_servers)
        cluster.wait_until_repaired()
        training.check_instant(counts - initial_counts, start_time, end_time)
        training.check_all_steps(read_counts(tables) - initial_counts)
        check_recovery_sets(
            cluster, {snapshot.name: counts[index] for index, snapshot in enumerate(snapshots)}
        )
    with cluster.inject_faults(generator):
        client.restore_snapshots({table: names[table] for table in tables})
    check_recovery_sets(cluster, dict(zip(TABLE_NAMES, counts, strict=True)))
    new_run.check_promises()


def test_a_restore_outlives_its_client_and_undoes_no_later_step(new_run: FaultRun) -> None:
    """The cluster completes the killed client's restore. The paused one's is repeated before it resumes."""
    new_run.start_cluster("--encrypt", code=SCALE.two_group_code, gateway_count=1)
    new_run.start_recorder()
    cluster, generator = new_run.cluster, random.Random(9)
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    tables = create_trained_tables(client)
    names = {table: f"{table.name}-snapshot" for table in tables}
    with TrainingLoad(cluster.cluster_file) as training:
        training.wait_for_progress()
        counts = read_counts(client.create_snapshots(names))
        training.wait_for_progress()
    for signal_number in CLIENT_SIGNALS:
        assert not np.array_equal(read_counts(tables), counts)
        with interrupt_restore(cluster, names, signal_number) as coordinators:
            with cluster.inject_faults(generator):
                time.sleep(2 * MAX_FAULT_DELAY_SECONDS)
                cluster.start_nodes(coordinators)
            if signal_number == signal.SIGSTOP:
                client.restore_snapshots(names)
            with TrainingLoad(cluster.cluster_file) as training:
                training.wait_for_progress()
        training.check_all_steps(read_counts(tables) - counts)
    new_run.check_promises()


def add_to_all_rows(cluster_file: Path, pipe: Connection) -> None:
    """Connects, and then makes one call at the parent's request."""
    os.setpgrp()
    table = batchstore.connect(cluster_file, timeout=120).open_table("items")
    table.add(range(len(table)), np.zeros(WRITTEN_SHAPE))
    pipe.send("connected")
    pipe.recv()
    with contextlib.suppress(batchstore.StaleHandleError, batchstore.OutcomeUnknownError):
        table.add(range(len(table)), np.ones(WRITTEN_SHAPE))


@contextlib.contextmanager
def run_writer(cluster: FaultCluster) -> Iterator[tuple[BaseProcess, Connection]]:
    """Yields a connected process that runs add_to_all_rows. It resumes after the block, unless killed."""
    pipe, child_pipe = multiprocessing.Pipe()
    context = multiprocessing.get_context("spawn")
    writer = context.Process(target=add_to_all_rows, args=(cluster.cluster_file, child_pipe))
    writer.start()
    child_pipe.close()
    try:
        pipe.recv()
        yield writer, pipe
        if writer.is_alive():
            os.kill(writer.pid, signal.SIGCONT)
        writer.join(COMMAND_TIMEOUT_SECONDS)
        assert writer.exitcode in (0, -signal.SIGKILL)
    finally:
        writer.kill()


def test_no_write_that_precedes_a_restore_applies_after_it(run: FaultRun) -> None:
    """A paused server delays a part of the call. Its client is killed, paused or left running."""
    cluster, ids = run.cluster, range(WRITTEN_SHAPE[0])
    table = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0).create_table(
        "items", *WRITTEN_SHAPE
    )
    table.create_snapshot("zeros")
    for index, signal_number in enumerate((*CLIENT_SIGNALS, signal.SIGCONT)):
        with run_writer(cluster) as (writer, pipe):
            cluster.pause_nodes([cluster.list_members()[index]])
            pipe.send("write")
            wait_until(lambda: table.get(ids[:16]).any(), "a part of the call is applied")
            time.sleep(0.05)  # The replies reach the writer.
            os.kill(writer.pid, signal_number)
            timer = threading.Timer(0.3, cluster.resume_nodes)
            timer.start()
            table.restore_snapshot("zeros")
            assert not table.get(ids).any()
            timer.join()
        run.wait_for_recovery()
        assert_array_equal(table.get(ids), np.zeros(WRITTEN_SHAPE))
    run.check_promises()


def test_a_paused_client_repeats_no_unanswered_write_after_a_restore(run: FaultRun) -> None:
    """The servers are killed with the requests in their sockets, so the call has no row's result."""
    cluster = run.cluster
    client = batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0)
    table = client.create_table("items", *WRITTEN_SHAPE)
    table.create_snapshot("zeros")
    servers = cluster.list_nodes(role="server")
    with run_writer(cluster) as (writer, pipe):
        cluster.pause_nodes(servers)
        pipe.send("write")
        time.sleep(0.3)  # The writer sends its requests.
        os.kill(writer.pid, signal.SIGSTOP)
        cluster.kill_nodes(servers)
        cluster.start_nodes(servers)
        run.wait_for_recovery()
        table.restore_snapshot("zeros")
    assert_array_equal(table.get(range(len(table))), np.zeros(WRITTEN_SHAPE))
    run.check_promises()


def test_a_write_after_a_restore_succeeds_once_its_handle_is_refreshed(new_run: FaultRun) -> None:
    """The writers' handles precede the restore. One is idle, and one writes just before the restore."""
    new_run.start_cluster(code=SCALE.two_group_code)
    new_run.start_recorder()
    cluster, generator, ids = new_run.cluster, random.Random(11), range(WRITTEN_SHAPE[0])
    clients = [batchstore.connect(cluster.cluster_file, timeout=120) for _ in range(3)]
    table = clients[0].create_table("items", *WRITTEN_SHAPE)
    table.create_snapshot("zeros")
    handles = [client.open_table("items") for client in reversed(clients)]
    for has_faults in (False, True, False, True):
        handles[0].add(ids, np.ones(WRITTEN_SHAPE))
        with cluster.inject_faults(generator) if has_faults else contextlib.nullcontext():
            table.restore_snapshot("zeros")
            for handle in handles:
                if handle.client is not table.client:
                    with pytest.raises(
                        (batchstore.StaleHandleError, batchstore.OutcomeUnknownError), match="restored"
                    ):
                        handle.add(ids, np.ones(WRITTEN_SHAPE))
                    handle.refresh_info()
                handle.add(ids, np.ones(WRITTEN_SHAPE))
        assert_array_equal(table.get(ids), np.full(WRITTEN_SHAPE, len(handles)))
    new_run.check_promises()


def test_status_names_the_tables_of_an_unfinished_restore(new_run: FaultRun) -> None:
    new_run.start_cluster(code=SCALE.two_group_code)
    new_run.start_recorder()
    cluster = new_run.cluster
    table = batchstore.connect(cluster.cluster_file, timeout=120).create_table("items", *WRITTEN_SHAPE)
    table.create_snapshot("zeros")
    with interrupt_restore(cluster, {table: "zeros"}, signal.SIGKILL) as coordinators:
        names = wait_until(lambda: cluster.get_status()["groups"][0]["paused_tables"], "a table is paused")
        assert names == ["items"]
        assert not cluster.get_status()["groups"][0]["accepts_writes"]
    cluster.start_nodes(coordinators)
    new_run.wait_for_recovery()
    assert [group["paused_tables"] for group in cluster.get_status()["groups"]] == [[], []]
    new_run.check_promises()
