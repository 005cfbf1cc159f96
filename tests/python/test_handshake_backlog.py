"""The first lookup of a client whose servers have a backlog of handshakes."""

import contextlib
import socket
import time

import batchstore
from support.local_cluster import TOLERANT_TIMING
from support.planned_cluster import choose_loopback_hosts
from support.port_relay import PortRelay


class BackloggedRelay(PortRelay):
    """Once `handshake_delay` is set, drops the datagrams of new peers and delays new connections."""

    def __init__(self, public_address, private_address):
        super().__init__(public_address, private_address)
        self.handshake_delay = None
        self._start_times = {}

    def _forward_stream(self, source, destination):
        start_time = time.monotonic() + (self.handshake_delay or 0)
        if time.monotonic() < self._start_times.setdefault(frozenset((source, destination)), start_time):
            time.sleep(0.002)
        else:
            super()._forward_stream(source, destination)

    def _forward_request(self):
        _, sender = self._public_datagrams.recvfrom(1, socket.MSG_PEEK)
        if self.handshake_delay is None or sender in self._private_datagrams:
            super()._forward_request()
        else:
            self._public_datagrams.recv(1)


def start_relay(cluster, server, cleanup):
    host, port = server["address"].split(":")
    (private_host,) = choose_loopback_hosts(1)
    cluster.run_command("stop-node", server["name"])
    line = f'address = "{server["address"]}"\n'
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace(line, f'{line}listen_address = "{private_host}:{port}"\n'))
    relay = cleanup.enter_context(BackloggedRelay((host, int(port)), (private_host, int(port))))
    cluster.run_command("start-node", server["name"], "--wait")
    return relay


def test_first_lookup_waits_for_a_handshake_backlog(start_cluster):
    cluster = start_cluster(3, *TOLERANT_TIMING)
    with contextlib.ExitStack() as cleanup:
        relays = [start_relay(cluster, server, cleanup) for server in cluster.list_nodes(role="server")]

        def connect_client(handshake_delay):
            for relay in relays:
                relay.handshake_delay = handshake_delay
            return cleanup.enter_context(batchstore.connect(cluster.cluster_file, cache_bytes=0, timeout=120))

        assert connect_client(0).create_table("items", 1, 1).get(0) == 0
        table = connect_client(8).open_table("items")  # The transport's handshake timeout is 10 s.
        assert table.get(0, timeout=15) == 0
