"""Servers whose data directories are on btrfs."""

import subprocess

import batchstore
import numpy as np
import pytest


@pytest.fixture
def btrfs_directory(tmp_path):
    image_file, directory = tmp_path / "image", tmp_path / "mount"
    directory.mkdir()
    with image_file.open("wb") as file:
        file.truncate(1 << 30)
    subprocess.run(["/usr/sbin/mkfs.btrfs", "--quiet", image_file], check=True, capture_output=True)
    mount = subprocess.run(["mount", "-o", "loop", image_file, directory], capture_output=True, text=True)
    if mount.returncode != 0:
        pytest.skip(f"cannot mount a btrfs image: {mount.stderr}")
    yield directory
    subprocess.run(["umount", "--lazy", directory], check=True)


def test_symbol_files_are_overwritten_in_place(btrfs_directory):
    with batchstore.LocalCluster(3, directory=btrfs_directory / "cluster") as cluster:
        np.save(btrfs_directory / "rows.npy", np.ones((64, 16), np.float32))
        cluster.connect().import_table("rows", btrfs_directory / "rows.npy", progress=False)
        symbol_files = list(cluster.directory.glob("nodes/server-0/data/symbols-*"))
        assert symbol_files
        for path in symbol_files:
            assert "No_COW" in subprocess.check_output(["lsattr", "-l", path], text=True)
