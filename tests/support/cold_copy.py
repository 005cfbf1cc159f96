"""Copies the data directories of a local cluster, and puts them back."""

import shutil
import subprocess
from collections.abc import Collection
from pathlib import Path

from support.local_cluster import Cluster


def copy_directory(source: Path, destination: Path) -> None:
    """Replaces `destination`. Preallocated files stay sparse."""
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)


def take_cold_copy(cluster: Cluster) -> None:
    """Stops the cluster, copies all data directories and starts it."""
    cluster.run_command("down")
    copy_directory(cluster.directory / "nodes", cluster.directory / "copy")
    cluster.run_command("up")


def restore_directories(cluster: Cluster, skipped_names: Collection[str] = ()) -> None:
    """Stops the cluster, and puts back the copy of each node that is not in `skipped_names`."""
    cluster.run_command("down")
    for source in (cluster.directory / "copy").iterdir():
        if source.name not in skipped_names:
            copy_directory(source, cluster.directory / "nodes" / source.name)


def restore_cold_copy(cluster: Cluster) -> None:
    """Follows the documented procedure."""
    restore_directories(cluster, skipped_names={"etcd-0"})
    cluster.run_command("adopt-copy")


def restore_without_record(cluster: Cluster) -> None:
    """Like a copy of the whole cluster directory, this leaves no node a record of the discarded history."""
    restore_directories(cluster)
    shutil.rmtree(cluster.directory / "state")
    cluster.run_command("up")
