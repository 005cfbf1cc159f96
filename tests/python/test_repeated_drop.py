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


def test_the_drop_of_a_missing_optimizer_state_waits_for_all_groups(start_cluster):
    cluster = start_cluster(6, "--code", "simplex3")
    with batchstore.connect(cluster.cluster_file, timeout=120) as client:
        client.create_table("items", 64, 1).open_optimizer_state("adagrad")
        with batchstore.connect(cluster.cluster_file, timeout=2) as dropping_client:
            table = dropping_client.open_table("items")
            for node in cluster.list_nodes(role="coordinator", group=1):
                cluster.run_command("stop-node", node["name"])
            for _ in range(3):
                with pytest.raises(batchstore.Error):
                    table.drop_optimizer_state("adagrad")


def test_a_reader_cannot_drop_a_missing_table(start_cluster):
    cluster = start_cluster(3)
    reader_file = cluster.cluster_file.with_name("reader.toml")
    reader_file.write_text(cluster.cluster_file.read_text().replace("client.secret", "reader.secret"))
    with batchstore.connect(reader_file) as client, pytest.raises(batchstore.PermissionDeniedError):
        client.drop_table("missing")
