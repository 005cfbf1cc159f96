"""A deposed leader whose clock stopped, and that still reaches f of its servers and the witness."""

import os
import signal
import subprocess
import sys
import time

import batchstore
import pytest
from fault_run import FaultRun
from test_quorum_faults import STOPPED_CLOCK_VARIABLES

READER_SOURCE = """
import sys
import batchstore
table = batchstore.connect(sys.argv[1], cache_name="").open_table("items")
for timeout in sys.stdin:
    try:
        print(table.get([0], timeout=float(timeout))[0, 0], flush=True)
    except batchstore.Error:
        print("error", flush=True)
"""


@pytest.mark.parametrize("restarts_witness", [False, True])
def test_neither_f_servers_nor_the_witness_confirm_a_deposed_leader(
    new_run: FaultRun, restarts_witness: bool
) -> None:
    new_run.start_cluster(server_count=15, code="simplex15", gateway_count=0)
    cluster = new_run.cluster
    leader, *standbys = cluster.list_nodes(role="coordinator")
    cluster.kill_nodes([leader, *standbys])
    cluster.start_nodes([leader], env=os.environ | STOPPED_CLOCK_VARIABLES)
    cluster.wait_until_healthy()
    (leader,) = cluster.refresh_nodes([leader])
    with batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=120) as client:
        client.create_table("items", 10, 1).put([0], [[1.0]])

    command = [sys.executable, "-c", READER_SOURCE, cluster.cluster_file]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, process_group=0
    ) as reader:
        try:
            for _ in range(10):
                print(120, file=reader.stdin, flush=True)
                assert reader.stdout.readline() == "1.0\n"
            members, (witness,) = cluster.list_members(), cluster.list_nodes(role="witness")
            assert cluster.get_status()["groups"][0]["valid_witness_count"] == 1
            minority = [{"pid": reader.pid}, *members[: cluster.parameters["f"]]]
            others = [node for node in members + cluster.list_nodes(role="etcd") if node not in minority]
            cluster.pause_nodes([leader], signal.SIGUSR2)
            cluster.pause_nodes(minority)
            # A successor that starts now has no connection on which it could fence the paused servers.
            cluster.start_nodes(standbys)
            with batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=120) as client:
                client.open_table("items").put([0], [[2.0]])

            cluster.pause_nodes(others + cluster.refresh_nodes(standbys))
            cluster.wait_until_paused()
            if restarts_witness:  # It then has no session of the successor.
                cluster.kill_nodes([witness])
                cluster.start_nodes([witness])
            print(3, file=reader.stdin, flush=True)
            for node in minority:
                os.kill(node["pid"], signal.SIGCONT)
            time.sleep(0.05)  # The lookup reaches the leader's socket.
            os.kill(leader["pid"], signal.SIGCONT)
            assert reader.stdout.readline() == "error\n"
        finally:
            cluster.resume_nodes()
            reader.kill()
