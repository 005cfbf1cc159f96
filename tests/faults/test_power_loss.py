"""Recorded histories across the loss of all unsynced writes. Needs root and a loop device."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from fault_run import FaultRun
from fault_scale import SCALE

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2


def mount_image(directory: Path) -> subprocess.CompletedProcess[bytes]:
    # The long commit interval keeps the file system from syncing by itself.
    return subprocess.run(["mount", "-o", "loop,commit=600", directory.with_suffix(".ext4"), directory])


def remount_image(directory: Path) -> None:
    """Mounts a copy, since another process's mount namespace can keep the stopped file system in use."""
    subprocess.run(["umount", directory], check=True)
    copied_file = directory.with_suffix(".copy")
    subprocess.run(["cp", "--sparse=always", directory.with_suffix(".ext4"), copied_file], check=True)
    copied_file.replace(directory.with_suffix(".ext4"))
    mount_image(directory).check_returncode()


def discard_unsynced_writes(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


@pytest.fixture
def data_directory(new_run: FaultRun) -> Iterator[Path]:
    """Starts the cluster with the data of all nodes, etcd included, on one ext4 image."""
    new_run.start_cluster()
    cluster, directory = new_run.cluster, new_run.cluster.directory / "nodes"
    cluster.run_command("down")
    image_file = directory.with_suffix(".ext4")
    options = ("-q", "-T", "largefile", "-d", directory)
    subprocess.run(["mkfs.ext4", *options, image_file, f"{SCALE.server_count}G"], check=True)
    if mount_image(directory).returncode != 0:
        pytest.skip("cannot mount a loop device")
    try:
        cluster.run_command("up")
        yield directory
    finally:
        cluster.resume_nodes()
        cluster.run_command("down")
        subprocess.run(["umount", "--lazy", directory], check=True)
        image_file.unlink()


def test_acknowledged_writes_survive_power_losses_of_all_nodes(
    new_run: FaultRun, data_directory: Path
) -> None:
    cluster = new_run.cluster
    new_run.start_recorder()
    for index in range(3):
        nodes = cluster.list_nodes()
        cluster.pause_nodes(nodes)
        cluster.wait_until_paused()  # A running node would exit at its first I/O error.
        unsynced_file = data_directory / f"unsynced-{index}"
        unsynced_file.write_text("data")
        discard_unsynced_writes(data_directory)
        cluster.kill_nodes(nodes)
        remount_image(data_directory)
        assert not unsynced_file.exists() or unsynced_file.read_text() != "data"
        cluster.run_command("up")
        new_run.wait_for_recovery()
    new_run.check_promises()
