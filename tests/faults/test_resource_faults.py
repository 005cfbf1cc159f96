"""Clusters that run out of disk space or of file descriptors. They have seven servers at either scale."""

import resource
import shutil
import socket
from contextlib import ExitStack
from pathlib import Path

import batchstore
from fault_run import FaultRun
from recorder import RECORDED_TABLE_NAMES
from small_disk import fill_disk, mount_small_disk
from support.local_cluster import wait_until

DESCRIPTOR_LIMIT = 320


def test_full_disks_refuse_writes_without_effect_and_serve_reads(small_run: FaultRun) -> None:
    cluster, recorder = small_run.cluster, small_run.recorder
    servers = cluster.list_members()
    directories = [Path(server["data_dir"]) for server in servers]
    cluster.kill_nodes(servers)
    with ExitStack() as stack:
        for directory in directories:
            saved_directory = directory.rename(directory.with_suffix(".saved"))
            stack.enter_context(mount_small_disk(directory))
            shutil.copytree(saved_directory, directory, dirs_exist_ok=True)
        cluster.start_nodes(servers)
        small_run.wait_for_recovery()
        filler_files = [fill_disk(directory) for directory in directories]
        recorder.is_expected_failure = lambda call: call["kind"] != "get" and "is full" in call["message"]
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


def limit_descriptors() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))


def test_no_call_fails_while_a_server_has_more_clients_than_descriptors(small_run: FaultRun) -> None:
    """The server rebuilds its disk under the limit. The leader changes while the clients are connected."""
    cluster = small_run.cluster
    server = cluster.list_members()[0]
    cluster.fail_nodes("erase", [server])
    cluster.start_nodes([server], preexec_fn=limit_descriptors)
    small_run.wait_for_recovery()
    with ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT // 4):
            client = stack.enter_context(batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=120))
            client.open_table(RECORDED_TABLE_NAMES[0]).get(range(21))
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
