"""A restore must not replace readable rows by unreadable ones."""

import batchstore
import numpy as np
import pytest
from numpy.testing import assert_array_equal
from support.local_cluster import wait_until


def test_snapshot_with_unreadable_rows_is_not_restored(start_cluster):
    cluster = start_cluster(1)
    old_rows, new_rows = np.random.default_rng(1).random((2, 1, 64), np.float32)
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        table = client.create_table("items", *old_rows.shape)
        table.put([0], old_rows)
        table.create_snapshot("checkpoint")
        table.put([0], new_rows)
    wait_until(
        lambda: cluster.get_node("server-0").get("symbol_count") == 2, "the snapshot has its own symbol"
    )
    for command in ("stop-node", "start-node", "stop-node"):  # A start empties the log.
        cluster.run_command(command, "server-0")
    for path in (cluster.directory / "nodes/server-0/data").glob("symbols-*"):
        path.write_bytes(path.read_bytes().replace(old_rows.tobytes(), bytes(old_rows.nbytes)))
    cluster.run_command("start-node", "server-0")
    wait_until(
        lambda: cluster.get_node("server-0").get("corrupt_symbols"), "the scrubber has found the damage"
    )
    assert cluster.get_node("server-0")["state"] == "catching_up"

    with batchstore.connect(cluster.cluster_file, timeout=10) as client:
        with pytest.raises(
            batchstore.Error, match=r"nothing was restored.*'checkpoint' of table 'items'.*under repair"
        ):
            client.open_table("items").restore_snapshot("checkpoint")
        assert_array_equal(client.open_table("items").get([0]), new_rows)
