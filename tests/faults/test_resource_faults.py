"""Clusters that run out of disk space or of file descriptors. They have seven servers at either scale."""

import os
import resource
import shutil
import socket
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import batchstore
import numpy as np
import pytest
from fault_run import FaultRun
from small_disk import fill_disk, keep_disks_full, mount_small_disk
from support.local_cluster import Json, wait_until
from training_load import check_recovery_sets

DESCRIPTOR_LIMIT = 320
STREAM_DIMENSION = 2**14  # Such a row exceeds a datagram.


@contextmanager
def use_small_disks(run: FaultRun) -> Iterator[list[Json]]:
    """Moves each member's store to a small disk, and yields the members. Writes may then find it full."""
    servers = run.cluster.list_members()
    run.cluster.kill_nodes(servers)
    with ExitStack() as stack:
        for directory in (Path(server["data_dir"]) for server in servers):
            saved_directory = directory.rename(directory.with_suffix(".saved"))
            stack.enter_context(mount_small_disk(directory))
            shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
        run.cluster.start_nodes(servers)
        run.wait_for_recovery()
        run.recorder.is_expected_failure = lambda call: call["kind"] != "get" and "is full" in call["message"]
        yield servers


def test_full_disks_refuse_writes_without_effect_and_serve_reads(small_run: FaultRun) -> None:
    cluster, recorder = small_run.cluster, small_run.recorder
    with use_small_disks(small_run) as servers:
        filler_files = [fill_disk(Path(server["data_dir"])) for server in servers]
        wait_until(
            lambda: any(call["code"] == "disk_full" for call in recorder.read_new_calls()),
            "a write is refused",
        )
        recorder.wait_for_progress(includes_writes=False)
        nodes = cluster.refresh_nodes(servers) + cluster.list_nodes(state="leader")
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        recorder.wait_for_progress(includes_writes=False)
        for filler_file in filler_files:
            filler_file.unlink()
        small_run.check_promises()


def test_servers_with_exhausted_reserves_serve_reads_and_resume(small_run: FaultRun) -> None:
    """The disks fill during a large write. The servers are paused meanwhile, so they get no warning."""
    cluster, ids, dimension = small_run.cluster, np.arange(960), 4096
    with (
        use_small_disks(small_run) as initial_servers,
        batchstore.connect(cluster.cluster_file, timeout=120, cache_bytes=0) as client,
        ThreadPoolExecutor(1) as executor,
    ):
        servers = cluster.refresh_nodes(initial_servers)
        directories = [Path(server["data_dir"]) for server in servers]
        log_files = [cluster.directory / f"logs/{server['name']}.log" for server in servers]
        table = client.create_table("items", len(ids), dimension)
        acknowledged_counts = np.zeros((len(ids), 1))

        def add_until_disks_are_full() -> np.ndarray:
            """Returns whether each row may have one unacknowledged add."""
            try:
                while True:
                    table.add(ids, np.ones((len(ids), dimension), np.float32))
                    acknowledged_counts[:] += 1
            except (batchstore.DiskFullError, batchstore.OutcomeUnknownError) as error:
                if "is full" not in str(error):
                    raise
                acknowledged_counts[error.versions != 0] += 1
                return (error.versions == 0)[:, None] & isinstance(error, batchstore.OutcomeUnknownError)

        writer = executor.submit(add_until_disks_are_full)
        wait_until(lambda: table.get([0])[0, 0] >= 2, "the second add has begun")
        cluster.pause_nodes(servers)
        for directory in directories:
            os.truncate(directory / "reserve", 0)
        with keep_disks_full([fill_disk(directory) for directory in directories]):
            cluster.resume_nodes()
            wait_until(
                lambda: any("writes wait for disk space" in file.read_text() for file in log_files),
                "a store has exhausted its reserve",
            )
            small_run.recorder.wait_for_progress(includes_writes=False)
            assert (acknowledged_counts.copy() <= table.get(ids)).all()
            assert [node["pid"] for node in cluster.refresh_nodes(servers)] == [
                node["pid"] for node in servers
            ]
            wait_until(
                lambda: "disk is full" in cluster.run_command("status", check=False).stdout,
                "a server has stopped waiting for the transient files of its neighbors",
            )
        max_counts = writer.result() + acknowledged_counts
        small_run.wait_for_recovery()
        rows = table.get(ids)
        assert ((acknowledged_counts <= rows) & (rows <= max_counts)).all()

        nodes = servers + cluster.list_nodes(state="leader")
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        small_run.wait_for_recovery()
        # The new leader may roll an add with an unknown outcome forward. All other rows must be unchanged.
        recovered_rows = table.get(ids)
        assert ((rows <= recovered_rows) & (recovered_rows <= max_counts)).all()
        assert (recovered_rows == recovered_rows[:, :1]).all(), "a row mixes two versions"
        check_recovery_sets(cluster, {"items": recovered_rows})
        small_run.check_promises()


def test_snapshots_that_fill_the_disks_lose_no_row_and_can_be_restored(small_run: FaultRun) -> None:
    """Each server holds 5 MiB of the table, and so would need 120 MiB for the snapshots' copies."""
    cluster, ids, dimension = small_run.cluster, np.arange(960), 4096
    with (
        use_small_disks(small_run) as servers,
        batchstore.connect(cluster.cluster_file, timeout=120) as client,
    ):
        table = client.create_table("items", len(ids), dimension)
        table.put(ids, np.ones((len(ids), dimension)))
        snapshots = [table.create_snapshot(f"items-{index}") for index in range(24)]
        with pytest.raises(
            (batchstore.DiskFullError, batchstore.OutcomeUnknownError), match="is full"
        ) as error:
            table.add(ids, np.ones((len(ids), dimension)))
        min_values = 1 + (error.value.versions != 0)[:, None]
        max_values = min_values if error.type is batchstore.DiskFullError else 2

        def read_checked_rows(lower_bounds: np.ndarray) -> np.ndarray:
            rows = table.get(ids)
            assert ((lower_bounds <= rows) & (rows <= max_values)).all()
            assert (rows == rows[:, :1]).all(), "a row mixes two versions"
            return rows

        rows_before_restart = read_checked_rows(min_values)
        nodes = cluster.refresh_nodes(servers) + cluster.list_nodes(state="leader")
        assert all(node["pid"] for node in nodes), "a full disk has stopped a server"
        cluster.kill_nodes(nodes)
        cluster.start_nodes(nodes)
        small_run.recorder.wait_for_progress(includes_writes=False)
        read_checked_rows(rows_before_restart)  # An add with an unknown outcome may still commit.
        assert all((snapshot.get(ids) == 1).all() for snapshot in (snapshots[0], snapshots[-1]))

        table.restore_snapshot(snapshots[-1].name)
        for snapshot in snapshots:
            client.drop_table(snapshot.name)
        small_run.wait_for_recovery()
        check_recovery_sets(cluster, {"items": np.ones(len(ids))})
        small_run.check_promises()


def limit_descriptors() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


def test_no_call_fails_while_a_server_has_more_clients_than_descriptors(small_run: FaultRun) -> None:
    """The server rebuilds its disk under the limit. The leader changes while the clients are connected."""
    cluster = small_run.cluster
    server, ids = cluster.list_members()[0], np.arange(21)
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", len(ids), STREAM_DIMENSION).put(
            ids, np.ones((len(ids), STREAM_DIMENSION))
        )
    cluster.fail_nodes("erase", [server])
    cluster.start_nodes([server], preexec_fn=limit_descriptors)
    small_run.wait_for_recovery()
    tcp_file = cluster.directory / "tcp-client.toml"  # Only reads over TCP take a descriptor.
    tcp_file.write_text(cluster.cluster_file.read_text().replace("[limits]", "[limits]\ndatagram_bytes = 0"))
    with ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT // 4):
            client = batchstore.connect(tcp_file, cache_bytes=0, deduplicate=False, timeout=120)
            assert (stack.enter_context(client).open_table("items").get(np.tile(ids, 4)) == 1).all()
        assert "client connections" in (cluster.directory / f"logs/{server['name']}.log").read_text()
        host, port = server["address"].split(":")
        for _ in range(DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((host, int(port))))
        leaders = cluster.list_nodes(state="leader")
        cluster.kill_nodes(leaders)
        cluster.start_nodes(leaders)
        # `cluster status` is a client too, so the server would refuse it.
        small_run.recorder.wait_for_progress()
    small_run.check_promises()
