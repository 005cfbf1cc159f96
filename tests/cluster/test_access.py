"""Authentication and malformed frames, against the real nodes of a local cluster."""

import hmac
import http.client
import random
import re
import socket
import ssl
import struct
import subprocess

import pytest
from support.workload import assert_table_equals, import_random_table

ERROR_FLAG = 1 << 31
RENEWAL_FLAG = 1 << 30
MAX_FRAME_BYTES = 16 << 20
WRITE_REQUEST = 5
CATALOG_REQUEST = 9
IMPORT_REQUEST = 11
STATUS_REQUEST = 13
PROTOCOL_ERROR = 16
DRAIN_REQUEST = 76
DROP_COMMAND = b"\x12\x08\x08\x05\x12\x04\x00\x00\x00\x00"


class Connection:
    """The handshake and framing of docs/formats/wire.md, through `openssl s_client`."""

    def __init__(self, cluster, node, role):
        fields = (cluster.directory / f"secrets/{role}.secret").read_text().split(":")
        secret = bytes.fromhex(fields[0 if role == "node" else 2])
        cluster_id = re.search(r'^cluster_id = "(.*)"', cluster.cluster_file.read_text(), re.MULTILINE)[1]
        secret = hmac.digest(secret, struct.pack("<I", len(cluster_id)) + cluster_id.encode(), "sha256")
        self.process = subprocess.Popen(
            [
                *("timeout", "60", "openssl", "s_client", "-quiet", "-tls1_3", "-alpn", "batchstore/6"),
                *("-connect", node["address"], "-psk", hmac.digest(secret, bytes(32), "sha256").hex()),
                *("-psk_identity", hmac.digest(secret, b"", "sha256")[:8].hex()),
                *("-no-CAfile", "-no-CApath", "-no-CAstore"),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.process.terminate()
        self.process.communicate()

    def send_bytes(self, data):
        self.process.stdin.write(data)
        self.process.stdin.flush()

    def send_frame(self, payload):
        self.send_bytes(struct.pack("<I", len(payload)) + payload)

    def receive_frame(self):
        """Skips the session ticket, which a server sends to a client in a renewal frame."""
        (header,) = struct.unpack("<I", self.process.stdout.read(4))
        payload = self.process.stdout.read(header & ~(ERROR_FLAG | RENEWAL_FLAG))
        return self.receive_frame() if header & RENEWAL_FLAG else payload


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


def test_bad_input_before_authentication_gets_an_error(node):
    host, port = node["address"].rsplit(":", 1)
    for data, expected_message in [
        (b"\x16\x03\x01\xff\xff", b"TLS failure"),
        (b"\x16\x03\x01\x00\x05\x01\x00\x00\x01x", b"TLS failure"),
        (b"GET / HTTP/1.0\r\n\r\n", b"does not speak TLS"),
        (struct.pack("<I", 6) + b"BSTR\x03\x00", b"wire version 3"),
    ]:
        with socket.create_connection((host, int(port)), timeout=60) as connection:
            connection.sendall(data)
            assert expected_message in connection.recv(1024)


@pytest.mark.parametrize(
    ("role", "message", "required_role"),
    [
        ("reader", bytes([WRITE_REQUEST]), "writer"),
        ("writer", bytes([CATALOG_REQUEST]) + struct.pack("<I", 10) + DROP_COMMAND, "administrator"),
        ("writer", bytes([IMPORT_REQUEST]), "administrator"),
        ("client", bytes([DRAIN_REQUEST]), "node"),
    ],
)
def test_nodes_enforce_the_role(shared_cluster, node, role, message, required_role):
    with Connection(shared_cluster, node, role) as connection:
        connection.send_frame(bytes([STATUS_REQUEST]) + struct.pack("<I", 11) + b"added field")
        assert connection.receive_frame()[0] in (STATUS_REQUEST + 1, STATUS_REQUEST + 2)
        connection.send_frame(message)
        assert f"requires the {required_role} secret".encode() in connection.receive_frame()
        assert connection.process.stdout.read() == b""


def test_oversized_and_truncated_frames_close_only_their_connection(shared_cluster, node):
    with Connection(shared_cluster, node, "client") as connection:
        connection.send_bytes(struct.pack("<I", MAX_FRAME_BYTES + 1))
        assert str(MAX_FRAME_BYTES + 1).encode() in connection.receive_frame()
    with Connection(shared_cluster, node, "client") as connection:
        connection.send_bytes(struct.pack("<IBII", 5, STATUS_REQUEST, 0, MAX_FRAME_BYTES) + b"partial")
        connection.receive_frame()


def test_a_malformed_body_of_every_message_type_gets_a_protocol_error(shared_cluster, node):
    generator = random.Random(1)
    for message_type in range(256):
        with Connection(shared_cluster, node, "node") as connection:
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
