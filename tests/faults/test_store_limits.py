"""Faults of a single server's store."""

import shutil
import struct

import batchstore
import numpy as np
import pytest
from small_disk import fill_disk, mount_small_disk
from support.local_cluster import wait_until

SERVER_NAME = "server-0"
ROWS = np.random.default_rng(1).random((1, 64), np.float32)


def write_row_and_kill_server(cluster):
    """Returns the server's data directory."""
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", *ROWS.shape).put([0], ROWS)
    cluster.signal_node(SERVER_NAME)
    cluster.wait_for_state(SERVER_NAME, "down")
    return cluster.directory / "nodes" / SERVER_NAME / "data"


def start_server_and_find_message(cluster, message):
    """Returns whether the server logs `message` before it answers status requests."""
    log_file = cluster.directory / "logs" / f"{SERVER_NAME}.log"
    cluster.run_command("start-node", SERVER_NAME, "--timeout", 1, check=False)
    wait_until(
        lambda: (
            message in log_file.read_text() or cluster.get_node(SERVER_NAME).get("symbol_count") is not None
        ),
        "the server has tried to open its store",
    )
    return message in log_file.read_text()


def find_batch_of_row(log_content):
    """Returns the start and end offsets of the first batch that contains ROWS."""
    start_offset = 4096
    while True:
        end_offset = start_offset + 40 + struct.unpack_from("<Q", log_content, start_offset + 24)[0]
        if end_offset > log_content.index(ROWS.tobytes()):
            return start_offset, end_offset
        start_offset = end_offset + -end_offset % 512


def test_damaged_last_batch_of_the_only_holder_is_detected(start_cluster):
    cluster = start_cluster(1)
    log_file = write_row_and_kill_server(cluster) / "log-0"
    content = bytearray(log_file.read_bytes())
    _, end_offset = find_batch_of_row(content)
    content[content.index(ROWS.tobytes())] ^= 1
    log_file.write_bytes(content[:end_offset].ljust(len(content), b"\0"))
    assert start_server_and_find_message(cluster, "the store is damaged")


def test_erased_log_tail_of_the_only_holder_is_detected(start_cluster):
    cluster = start_cluster(1)
    log_file = write_row_and_kill_server(cluster) / "log-0"
    content = log_file.read_bytes()
    start_offset, _ = find_batch_of_row(content)
    log_file.write_bytes(content[:start_offset].ljust(len(content), b"\0"))
    cluster.run_command("start-node", SERVER_NAME)
    wait_until(
        lambda: "lacks acknowledged changes" in cluster.run_command("status", check=False).stderr,
        "the leader refuses the store",
    )
    with (
        batchstore.connect(cluster.cluster_file, timeout=3) as client,
        pytest.raises(batchstore.UnavailableError),
    ):
        client.open_table("items").get([0])
    cluster.run_command("adopt-copy")
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        assert not client.open_table("items").get([0]).any()


def test_server_starts_without_any_disk_space(start_cluster, tmp_path):
    cluster = start_cluster(1)
    data_directory = write_row_and_kill_server(cluster)
    (data_directory / "reserve").unlink()
    shutil.move(data_directory, tmp_path / "data")
    with mount_small_disk(data_directory):
        shutil.copytree(tmp_path / "data", data_directory, dirs_exist_ok=True)
        fill_disk(data_directory)
        try:
            assert not start_server_and_find_message(cluster, "the start waits for disk space")
            with batchstore.connect(cluster.cluster_file, timeout=120) as client:
                np.testing.assert_array_equal(client.open_table("items").get([0]), ROWS)
        finally:
            cluster.run_command("down")


def test_write_after_the_deletion_of_the_log_survives_a_crash(start_cluster):
    cluster = start_cluster(1)
    for name in ("log-0", "log-1"):
        (cluster.directory / "nodes" / SERVER_NAME / "data" / name).unlink()
    write_row_and_kill_server(cluster)
    assert not start_server_and_find_message(cluster, "the store is damaged")
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        np.testing.assert_array_equal(client.open_table("items").get([0]), ROWS)


def test_restarted_server_scrubs_at_once_with_a_real_clock(start_cluster, tmp_path):
    """Unlike the simulator's, a real clock advances between the operands of one comparison."""
    cluster = start_cluster(3)
    np.save(tmp_path / "rows.npy", np.repeat(ROWS, 16, axis=0))
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.import_table("items", tmp_path / "rows.npy")
    cluster.signal_node(SERVER_NAME)
    cluster.wait_for_state(SERVER_NAME, "down")
    (symbol_file,) = (cluster.directory / "nodes" / SERVER_NAME / "data").glob("symbols-*")
    symbol_file.write_bytes(symbol_file.read_bytes().replace(ROWS.tobytes(), bytes(ROWS.nbytes)))
    cluster.run_command("start-node", SERVER_NAME)
    wait_until(lambda: cluster.get_node(SERVER_NAME).get("symbols_repaired"), "a symbol is repaired")
