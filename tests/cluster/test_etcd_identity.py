"""Each new etcd has its own identity, so it shares no member with an earlier one."""

import base64
import contextlib
import http.client
import json
import shutil
import ssl

import batchstore
import tomllib
from support.local_cluster import wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster


def connect_to_member(cluster, index, address_key):
    etcd = tomllib.loads(cluster.cluster_file.read_text())["etcd"]
    context = ssl.create_default_context(cafile=cluster.directory / etcd["ca_file"])
    context.load_cert_chain(
        cluster.directory / etcd["member_certificate_file"], cluster.directory / etcd["member_key_file"]
    )
    return http.client.HTTPSConnection(etcd["members"][index][address_key], context=context, timeout=10)


def read_etcd_cluster_id(cluster, index):
    """Returns None unless the member runs. Its peer port answers without a quorum."""
    connection = connect_to_member(cluster, index, "peer_address")
    try:
        connection.request("GET", "/members")
        return connection.getresponse().getheader("X-Etcd-Cluster-ID")
    except OSError:
        return None
    finally:
        connection.close()


def test_a_member_that_missed_a_rebuild_rejoins_only_without_its_data(tmp_path):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in choose_loopback_hosts(3)))
    try:
        nodes = {node["name"]: node for node in cluster.list_nodes()}
        cluster.run_command("start-node", *nodes)
        cluster.wait_until_healthy()
        for rebuild_index in range(2):
            cluster.run_command("stop-node", "coordinator-0", "coordinator-1", "etcd-0", "etcd-1", "etcd-2")
            for name in ("etcd-0", "etcd-2"):
                shutil.rmtree(nodes[name]["data_dir"])
            cluster.run_command("start-node", "etcd-0", "etcd-2")
            cluster.wait_for_state("etcd-0", "up")
            cluster.run_command("start-node", "etcd-1")
            old_id = wait_until(lambda: read_etcd_cluster_id(cluster, 1), "etcd-1 runs")
            assert wait_until(lambda: read_etcd_cluster_id(cluster, 0), "etcd-0 runs") != old_id

            cluster.run_command("rebuild-metadata")
            cluster.run_command("start-node", "coordinator-0", "coordinator-1")
            cluster.wait_until_healthy()
            assert cluster.get_node("etcd-1")["state"] == "down"

            cluster.run_command("stop-node", "etcd-1")
            shutil.rmtree(nodes["etcd-1"]["data_dir"])
            cluster.run_command("start-node", "etcd-1")
            cluster.wait_for_state("etcd-1", "up")
            cluster.run_command("stop-node", "etcd-0")  # The quorum now needs etcd-1.
            with batchstore.connect(cluster.cluster_file, timeout=120) as client:
                client.create_table(f"table-{rebuild_index}", 10, 1)
    finally:
        cluster.destroy()


def test_etcd_accepts_the_full_catalog_of_128_groups(start_cluster):
    value = base64.b64encode(bytes(1024 * (16 * 128 + 320))).decode()
    with contextlib.closing(connect_to_member(start_cluster(1), 0, "address")) as connection:
        connection.request("POST", "/v3/kv/put", json.dumps({"key": "a2V5", "value": value}))
        assert connection.getresponse().status == 200
