"""A drop that is repeated after an unknown outcome."""

import batchstore
import pytest


def test_a_repeated_drop_waits_for_all_groups(start_cluster):
    cluster = start_cluster(14, "--code", "simplex7")
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", 64, 1)
        coordinators = cluster.list_nodes(role="coordinator", group=1)
        for node in coordinators:
            cluster.run_command("stop-node", node["name"])
        with batchstore.connect(cluster.cluster_file, timeout=2) as dropping_client:
            while client.list_tables():
                with pytest.raises(batchstore.Error):
                    dropping_client.drop_table("items")
            with pytest.raises(batchstore.Error) as error:
                dropping_client.drop_table("items")
            assert not isinstance(error.value, batchstore.NotFoundError)
        for node in coordinators:
            cluster.run_command("start-node", node["name"])
        with pytest.raises(batchstore.NotFoundError):
            client.drop_table("items")
