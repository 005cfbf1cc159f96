"""Witnesses in new, upgraded and changed clusters."""

import re
import signal

import pytest
import tomllib
from support.local_cluster import wait_until
from support.planned_cluster import plan_cluster
from support.workload import assert_table_equals, import_random_table
from test_host_changes import erase_disks, format_host_list, open_host, power_off

EXTERNAL_ETCD = ("--etcd-endpoints", "http://127.0.0.1:1")


def load_config(cluster):
    return tomllib.loads(cluster.cluster_file.read_text())


def list_hosts(nodes):
    return sorted(node["address"].split(":")[0] for node in nodes)


def wait_for_witness_count(cluster, expected_count):
    def has_expected_count():
        groups = cluster.get_status()["groups"]
        return all(
            group["accepts_reads"] and group["valid_witness_count"] == expected_count for group in groups
        )

    wait_until(has_expected_count, f"{expected_count} witnesses confirm each group's term")


def remove_witnesses(cluster):
    """Leaves the cluster file that an earlier release would have written."""
    cluster.cluster_file.write_text(re.sub(r"\[\[witnesses]]\n(.+\n)+", "", cluster.cluster_file.read_text()))


def stop_witness_cleanly(cluster):
    """Returns when the stored view has no witness."""
    (epoch,) = (group["epoch"] for group in cluster.get_status()["groups"])
    cluster.run_command("stop-node", "witness-0")
    wait_until(lambda: cluster.get_status()["groups"][0]["epoch"] > epoch, "the leader has stored a view")


def replace_leader(cluster):
    (leader,) = cluster.list_nodes(state="leader")
    cluster.signal_node(leader["name"])
    wait_until(
        lambda: [node for node in cluster.list_nodes(state="leader") if node["name"] != leader["name"]],
        "the standby has taken over",
    )


def test_a_witness_that_stops_before_the_leader_blocks_no_takeover(cluster):
    rows = import_random_table(cluster.cluster_file)
    wait_for_witness_count(cluster, 1)
    assert cluster.get_node("witness-0").items() >= {"role": "witness", "state": "up"}.items()
    stop_witness_cleanly(cluster)
    assert re.search(r"witness-0 +down", cluster.run_command("status").stdout)
    replace_leader(cluster)
    assert_table_equals(cluster.cluster_file, rows)
    cluster.run_command("start-node", "witness-0")
    wait_for_witness_count(cluster, 1)


def test_the_status_names_the_witnesses_that_a_takeover_waits_for(cluster):
    rows = import_random_table(cluster.cluster_file)
    wait_for_witness_count(cluster, 1)
    cluster.run_command("stop-node", "coordinator-0", "coordinator-1")
    cluster.run_command("stop-node", "witness-0")
    cluster.run_command("start-node", "coordinator-0")
    wait_until(
        lambda: (
            "waits for the witnesses; start witness-0" in cluster.run_command("status", check=False).stderr
        ),
        "the status names the witness",
    )
    cluster.run_command("start-node", "witness-0")
    assert_table_equals(cluster.cluster_file, rows)


@pytest.mark.parametrize("command", ["up", "add-witnesses"])
def test_a_local_cluster_without_witnesses_serves_and_gets_one(start_cluster, command):
    cluster = start_cluster(8, "--metrics")
    rows = import_random_table(cluster.cluster_file)
    wait_for_witness_count(cluster, 1)
    stop_witness_cleanly(cluster)
    cluster.run_command("down")
    remove_witnesses(cluster)
    cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
    assert_table_equals(cluster.cluster_file, rows)
    assert "cluster add-witnesses" in cluster.run_command("status", check=False).stdout

    if command == "up":
        cluster.run_command("up")
        assert not cluster.list_nodes(role="witness")  # The running coordinators would not know it.
        cluster.run_command("down")
    cluster.run_command(command)
    wait_for_witness_count(cluster, 1)
    text = cluster.cluster_file.read_text()
    cluster.run_command(command)
    assert cluster.cluster_file.read_text() == text
    replace_leader(cluster)
    assert_table_equals(cluster.cluster_file, rows)


@pytest.mark.parametrize("command", [("deploy", "--full-stop"), ("add-witnesses",)])
def test_a_deployed_cluster_gets_witnesses_beside_etcd(tmp_path, hosts, ssh_option, command):
    cluster = plan_cluster(tmp_path, format_host_list(hosts[:4]), "--deploy", *ssh_option)
    for witness in cluster.list_nodes(role="witness"):
        open_host(tmp_path, *list_hosts([witness])).run_command("stop-node", witness["name"])
    wait_for_witness_count(cluster, 0)
    remove_witnesses(cluster)
    cluster.run_command("deploy", *ssh_option)
    cluster.run_command("restart", *ssh_option)
    rows = import_random_table(cluster.cluster_file)
    assert "witnesses" not in load_config(cluster)

    cluster.run_command(*command, *ssh_option)
    wait_for_witness_count(cluster, 3)
    assert list_hosts(cluster.list_nodes(role="witness")) == list_hosts(cluster.list_nodes(role="etcd"))
    assert "witness-2" in (cluster.directory / "prometheus/prometheus.yml").read_text()
    assert_table_equals(cluster.cluster_file, rows)


@pytest.mark.parametrize(("zone_count", "expected_count"), [(1, 3), (2, 2), (3, 3)])
def test_an_external_etcd_leaves_no_zone_a_majority(tmp_path, hosts, zone_count, expected_count):
    host_list = "".join(
        f"{host} 1 rack{index} zone{index % zone_count}\n" for index, host in enumerate(hosts)
    )
    config = load_config(plan_cluster(tmp_path, host_list, *EXTERNAL_ETCD))
    witnesses = config["witnesses"]
    assert len(set(list_hosts(witnesses))) == len(witnesses) == expected_count
    assert len({witness["zone"] for witness in witnesses}) == zone_count
    assert set(list_hosts(config["coordinators"])) <= set(list_hosts(witnesses))


@pytest.mark.parametrize("command", ["replace-host", "remove-host"])
def test_a_witness_moves_with_its_etcd_member(tmp_path, hosts, ssh_option, command):
    host_list = format_host_list(hosts[:3]) + "".join(f"{host} 0\n" for host in hosts[3:5])
    cluster = plan_cluster(tmp_path, host_list, "--deploy", *ssh_option)
    rows = import_random_table(cluster.cluster_file)
    wait_for_witness_count(cluster, 3)
    old_host = hosts[3]
    assert old_host in list_hosts(cluster.list_nodes(role="witness"))
    power_off(tmp_path, old_host)
    erase_disks(cluster, old_host)
    arguments = (command, old_host, *([hosts[5]] if command == "replace-host" else []), *ssh_option)
    cluster.run_command(*arguments, "--plan-only")
    marked = [node for node in load_config(cluster)["witnesses"] if "replacement_revision" in node]
    assert [node["unconfirmed_hosts"] for node in marked] == [[old_host]]

    cluster.run_command(*arguments)
    wait_for_witness_count(cluster, 3)
    assert list_hosts(cluster.list_nodes(role="witness")) == list_hosts(cluster.list_nodes(role="etcd"))
    assert "replacement_revision" not in cluster.cluster_file.read_text()
    assert_table_equals(cluster.cluster_file, rows)


def test_the_only_witness_is_replaced_only_if_confirmed_stopped(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, f"{hosts[0]} 3\n{hosts[1]} 0\n", "--coordinators", 1)
    text = cluster.cluster_file.read_text()
    address = load_config(cluster)["witnesses"][0]["address"]
    cluster.cluster_file.write_text(text.replace(f'"{address}"', f'"{hosts[2]}:7500"'))
    replace = ("replace-host", hosts[2], hosts[3], "--ssh", "false", "--timeout", 60)
    try:
        cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
        wait_for_witness_count(cluster, 1)
        cluster.run_command("stop-node", "coordinator-0")
        cluster.signal_node("witness-0", signal.SIGSTOP)
        assert "1 of the 1 witnesses" in cluster.get_error(*replace)

        cluster.run_command("stop-node", "witness-0")
        cluster.run_command(*replace, "--confirm-stopped")
        wait_for_witness_count(cluster, 1)
    finally:
        cluster.destroy()
