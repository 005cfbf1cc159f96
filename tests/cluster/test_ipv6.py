"""Planned clusters on IPv6 and dual-stack hosts, in a network namespace of their own."""

import json
import subprocess
import sys

import pytest
from support.local_cluster import EXECUTABLE, wait_until
from support.planned_cluster import plan_cluster

# As between dual-stack hosts, connections come from addresses that the host list does not name.
NETWORK_SETUP = """
ip link set lo up
for index in 1 2 3; do ip address add fd00::$index/128 dev lo nodad; done
ip address add 10.0.1.1/32 dev lo
ip route add local 10.0.0.0/24 dev lo src 10.0.1.1
echo ready
read -r line
"""
SCRAPE = """
import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request("GET", "/metrics")
print(connection.getresponse().read())
"""


@pytest.fixture
def run_in_network():
    command = ["unshare", "--map-root-user", "--net", "sh", "-ec", NETWORK_SETUP]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace_owner:
        if not namespace_owner.stdout.readline():
            pytest.skip("cannot create a network namespace with IPv6")

        def run_command(*arguments, check=True):
            prefix = (
                "nsenter",
                f"--target={namespace_owner.pid}",
                "--user",
                "--net",
                "--preserve-credentials",
            )
            return subprocess.run(
                [*prefix, *arguments], stdout=subprocess.PIPE, text=True, check=check
            ).stdout

        yield run_command


@pytest.mark.parametrize(
    "hosts", [("fd00::1", "[FD00:0::2]", "fd00::3"), ("fd00::1", "10.0.0.2", "10.0.0.3")]
)
def test_every_node_starts_and_serves(tmp_path, run_in_network, hosts):
    cluster = plan_cluster(tmp_path, "\n".join(hosts))

    def get_states():
        output = run_in_network(
            EXECUTABLE, "cluster", "status", "--dir", cluster.directory, "--json", check=False
        )
        return {node["state"] for node in json.loads(output)["nodes"]}

    try:
        for host in hosts:
            run_in_network(EXECUTABLE, "cluster", "start-host", "--dir", cluster.directory, host)
        wait_until(lambda: get_states() == {"in_sync", "leader", "standby", "up"}, "every node is ready")
        load = ("--rows=100", "--rate=2000", "--seconds=0.5", "--json")
        report = json.loads(run_in_network(EXECUTABLE, "bench", "--cluster", cluster.cluster_file, *load))
        assert report["rows_per_second"] > 0
        assert report["failed_batches"] == 0
        assert 'node="server-0"' in run_in_network(sys.executable, "-c", SCRAPE, "[fd00::1]:7401")
    finally:
        cluster.run_command("down")
