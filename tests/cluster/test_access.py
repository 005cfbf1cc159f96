"""Authentication and malformed frames, against the real nodes of a local cluster."""

import hmac
import http.client
import os
import random
import re
import socket
import ssl
import struct

import pytest
from support.workload import assert_table_equals, import_random_table

WIRE_VERSION = 3
ERROR_FLAG = 1 << 31
MAX_FRAME_BYTES = 16 << 20
STATUS_REQUEST = 13
PROTOCOL_ERROR = 16
DRAIN_REQUEST = 76
ROLES = {"client": 2, "node": 3}


class Connection:
    """The framing and handshake of docs/formats/wire.md."""

    def __init__(self, node):
        host, port = node["address"].rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), timeout=60)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.input.close()
        self.socket.close()

    def send_frame(self, payload):
        self.socket.sendall(struct.pack("<I", len(payload)) + payload)

    def receive_frame(self):
        (header,) = struct.unpack("<I", self.input.read(4))
        return self.input.read(header & ~ERROR_FLAG)

    def authenticate(self, role, secret):
        hello = b"BSTR" + struct.pack("<HH", WIRE_VERSION, ROLES[role]) + os.urandom(32)
        self.send_frame(hello)
        nonce = self.receive_frame()[:32]
        self.send_frame(hmac.digest(secret, b"I" + hello + nonce + bytes(32), "sha256"))


def read_secret(cluster, role):
    return bytes.fromhex((cluster.directory / f"secrets/{role}.secret").read_text())


@pytest.fixture(scope="module")
def expected_rows(shared_cluster):
    return import_random_table(shared_cluster.cluster_file)


@pytest.fixture(params=["in_sync", "spare", "leader", "standby"])
def node(request, shared_cluster, expected_rows):
    """A node in the given state. Afterwards, it must be the same process and the table intact."""
    selected = shared_cluster.list_nodes(state=request.param)[0]
    yield selected
    assert shared_cluster.get_node(selected["name"])["pid"] == selected["pid"]
    assert_table_equals(shared_cluster.cluster_file, expected_rows)


def test_bad_frames_before_authentication_get_an_error(node):
    for data, expected_message in [
        (struct.pack("<I", 257), b"257"),
        (struct.pack("<I", 0), b"frame"),
        (b"GET / HTTP/1.0\r\n\r\n", b"frame"),
        (struct.pack("<I", 3) + b"abc", b"malformed hello"),
        (struct.pack("<I", 6) + b"BSTR\xff\xff", b"wire version 65535"),
    ]:
        with Connection(node) as connection:
            connection.socket.sendall(data)
            assert expected_message in connection.receive_frame()


def test_the_client_secret_gives_no_node_access(shared_cluster, node):
    secret = read_secret(shared_cluster, "client")
    with Connection(node) as connection:
        connection.authenticate("node", secret)
        assert b"authentication failed" in connection.receive_frame()
    with Connection(node) as connection:
        connection.authenticate("client", secret)
        connection.send_frame(bytes([STATUS_REQUEST]))
        assert connection.receive_frame()[0] in (STATUS_REQUEST + 1, STATUS_REQUEST + 2)
        connection.send_frame(struct.pack("<BI?", DRAIN_REQUEST, 0, True))
        assert b"requires the node secret" in connection.receive_frame()
        assert connection.input.read() == b""


def test_oversized_and_truncated_frames_close_only_their_connection(shared_cluster, node):
    secret = read_secret(shared_cluster, "client")
    with Connection(node) as connection:
        connection.authenticate("client", secret)
        connection.socket.sendall(struct.pack("<I", MAX_FRAME_BYTES + 1))
        assert str(MAX_FRAME_BYTES + 1).encode() in connection.receive_frame()
    with Connection(node) as connection:
        connection.authenticate("client", secret)
        connection.socket.sendall(struct.pack("<I", MAX_FRAME_BYTES) + b"partial")


def test_a_malformed_body_of_every_message_type_gets_a_protocol_error(shared_cluster, node):
    secret = read_secret(shared_cluster, "node")
    generator = random.Random(1)
    for message_type in range(256):
        with Connection(node) as connection:
            connection.authenticate("node", secret)
            connection.send_frame(bytes([message_type]) + generator.randbytes(3))
            assert connection.receive_frame()[0] == PROTOCOL_ERROR, message_type


@pytest.mark.parametrize("key", ["address", "peer_address"])
def test_etcd_requires_a_client_certificate_of_this_cluster(shared_cluster, start_cluster, key):
    member = shared_cluster.cluster_file.read_text().split("[[etcd.members]]")[1]
    address = re.search(f'^{key} = "(.*)"', member, re.MULTILINE)[1]

    def request_version(certificate_directory):
        context = ssl.create_default_context(cafile=shared_cluster.directory / "secrets/etcd-ca.pem")
        if certificate_directory:
            secrets = certificate_directory / "secrets"
            context.load_cert_chain(secrets / "etcd-client.pem", secrets / "etcd-client.key")
        connection = http.client.HTTPSConnection(address, context=context, timeout=60)
        try:
            connection.request("GET", "/version")
            return connection.getresponse().read()
        finally:
            connection.close()

    assert b"etcdserver" in request_version(shared_cluster.directory)
    for certificate_directory in (None, start_cluster(3).directory):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            request_version(certificate_directory)
