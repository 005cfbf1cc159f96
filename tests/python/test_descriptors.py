"""Nodes and clients under a low limit on open file descriptors."""

import resource
import socket
import subprocess
import sys
from contextlib import ExitStack

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal
from support.local_cluster import TOLERANT_TIMING, Cluster

ROWS = np.arange(400, dtype=np.float32).reshape(100, 4)


def limit_descriptors(count):
    return lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (count, count))


def test_nodes_keep_descriptors_for_their_files_and_peers(tmp_path):
    cluster = Cluster(tmp_path)
    limit = limit_descriptors(288)
    with ExitStack() as stack:
        stack.callback(cluster.destroy)
        cluster.run_command("up", "--servers", 3, *TOLERANT_TIMING, preexec_fn=limit)
        client = stack.enter_context(batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=60))
        client.create_table("items", *ROWS.shape).put(range(100), ROWS)
        nodes = [node for node in cluster.list_nodes() if node["role"] != "etcd"]
        with ExitStack() as crowd:

            def connect_workers():
                for _ in range(288):
                    worker = batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=3)
                    crowd.enter_context(worker).open_table("items").get(range(100))

            with pytest.raises(batchstore.Error, match=r"client connections; .*\(ulimit -Hn\) is 288"):
                connect_workers()
            assert cluster.list_nodes(state="down") == []
            host, port = nodes[0]["address"].split(":")
            for _ in range(400):
                crowd.enter_context(socket.create_connection((host, int(port))))
            table = client.create_table("added", *ROWS.shape)
            table.put(range(100), ROWS)
            assert_array_equal(table.get(range(100)), ROWS)
        cluster.wait_until_healthy()
        assert all(cluster.get_node(node["name"])["pid"] == node["pid"] for node in nodes)


def test_a_node_refuses_to_start_without_room_for_its_peers(tmp_path):
    error = Cluster(tmp_path).get_error("up", "--servers", 3, preexec_fn=limit_descriptors(200))
    assert "(ulimit -Hn) is 200" in error
    assert "at least 16 clients" in error


@pytest.mark.parametrize("has_hard_limit", [False, True])
def test_a_client_raises_its_soft_limit_or_names_its_hard_limit(local_cluster, create_table, has_hard_limit):
    program = f"""
import resource, sys, batchstore
table = batchstore.connect(sys.argv[1], cache_bytes=0).open_table(sys.argv[2])
table.get([])
_, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
resource.setrlimit(resource.RLIMIT_NOFILE, (3, 3 if {has_hard_limit} else hard_limit))
try:
    print(table.get(range(100), timeout=2 if {has_hard_limit} else 60).shape)
except batchstore.Error as error:
    print(error)
"""
    command = [sys.executable, "-c", program, local_cluster.cluster_file, create_table().name]
    expected = "this process is limited to 3 file descriptors" if has_hard_limit else "(100, 4)"
    assert expected in subprocess.check_output(command, text=True, timeout=120)


HUGE_LOOKUP_SOURCE = """
import os, resource, sys, batchstore, numpy as np
ids = np.arange(2**17 + 1000) % 100
for free_count in range(12):
    if (process_id := os.fork()) == 0:
        client = batchstore.connect(sys.argv[1], cache_bytes=0, timeout=30)
        table = client.open_table(sys.argv[2])
        table.get(range(100))
        limit = len(os.listdir("/proc/self/fd")) - 1 + free_count
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit))
        for _ in range(3):
            assert (table.get(ids)[:, 0] == 4 * ids).all()
        assert client.get_statistics().requested_rows >= 100 + 3 * len(ids)
        os._exit(0)
    assert os.waitpid(process_id, 0)[1] == 0, free_count
"""


def test_a_huge_lookup_needs_no_descriptors_for_a_lookup_thread():
    """With some limits, a lookup thread starts and reaches a leader, but too few servers over TCP."""
    arguments = (*TOLERANT_TIMING, "--set", "limits.datagram_bytes=0")
    with batchstore.LocalCluster(read_budget=0, arguments=arguments) as cluster, cluster.connect() as client:
        client.create_table("items", *ROWS.shape).put(range(100), ROWS, timeout=120)
        command = [sys.executable, "-c", HUGE_LOOKUP_SOURCE, cluster.cluster_file, "items"]
        process = subprocess.run(command, capture_output=True, text=True, timeout=240)
    assert process.returncode == 0, process.stderr
