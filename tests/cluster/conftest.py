"""Fixtures for clusters that are deployed over ssh."""

import shutil

import pytest
from support.local_cluster import Cluster
from support.planned_cluster import choose_loopback_hosts
from support.ssh_server import run_ssh_server


@pytest.fixture
def hosts():
    return choose_loopback_hosts(6)


@pytest.fixture
def ssh_option(tmp_path, hosts):
    """Installs into tmp_path/hosts/HOST, and afterwards stops what was started there."""
    root = tmp_path / "hosts"
    root.mkdir()
    with run_ssh_server(tmp_path, hosts, root) as ssh_command:
        yield "--ssh", ssh_command
    for cluster_file in root.glob("*/etc/batchstore/cluster.toml"):
        Cluster(cluster_file.parent).run_command("down")
    shutil.rmtree(root, ignore_errors=True)
