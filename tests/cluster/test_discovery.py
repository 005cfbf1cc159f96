"""A client's file only finds the cluster."""

import batchstore
import numpy as np
import tomllib


def write_items(cluster):
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0).create_table("items", 100, 4)
    table.put(range(100), np.ones((100, 4)))
    return table


def test_a_minimal_file_or_one_with_another_code_reads_the_same_rows(cluster):
    write_items(cluster)
    text = cluster.cluster_file.read_text()
    config = tomllib.loads(text)
    minimal_text = f"""
        format_version = 1
        cluster_id = "{config["cluster_id"]}"
        client_secret_file = "secrets/client.secret"
        coordinators = [{{address = "{cluster.list_nodes(state="standby")[0]["address"]}"}}]
    """
    assert config["code"] == "simplex7"
    client_file = cluster.directory / "client.toml"
    for client_text in (minimal_text, text.replace("simplex7", "replica3")):
        client_file.write_text(client_text)
        assert batchstore.connect(client_file).open_table("items").get(range(100)).all()


def test_a_running_client_uses_a_spare_that_its_file_lacks(start_cluster):
    cluster = start_cluster(7)
    table = write_items(cluster)
    # Any client's UDP socket could take an ephemeral port.
    address = cluster.get_node("server-0")["address"].replace("127.0.0.1", "127.0.0.2")
    cluster.run_command("down")
    with cluster.cluster_file.open("a") as file:
        file.write(f'[[servers]]\nname = "new"\naddress = "{address}"\n')
        file.write('group = 0\ndata_directory = "nodes/new"\n')
    cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
    cluster.wait_until_healthy()
    cluster.run_command("replace", "server-0")
    table.add(range(100), np.ones((100, 4)))
    assert (table.get(range(100)) == 2).all()
    assert cluster.get_node("new")["symbols_served"] > 0
