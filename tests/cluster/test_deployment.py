"""`cluster plan`, `deploy` and `start-host`."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from support.local_cluster import EXECUTABLE, Cluster, get_error, run_batchstore, wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def test_plan_reports_the_losses_that_each_group_survives(tmp_path):
    host_file = tmp_path / "hosts.csv"
    host_file.write_text(
        "host,servers,rack\n" + "".join(f"h{index},8,r{index // 6}\n" for index in range(60))
    )
    arguments = ("cluster", "plan", host_file, "--dir", tmp_path / "plan", "--coordinators", 3, "--json")
    plan = json.loads(run_batchstore(*arguments).stdout)
    assert (plan["code"], plan["servers"], len(plan["groups"])) == ("simplex15,simplex15", 480, 2)
    assert plan["gateways"] == 8
    for group in plan["groups"]:
        assert group["host_losses"] == {
            "survived": 2,
            "servers": 6,
            "writes": 9,
            "coordinators": 2,
            "data": 12,
        }
        assert group["rack_losses"] == {
            "survived": 2,
            "servers": 1,
            "writes": 2,
            "coordinators": 2,
            "data": 2,
        }
    assert "already holds a cluster" in get_error(*arguments)


def plan_zones(tmp_path, zone_count, *options):
    host_file = tmp_path / "hosts.txt"
    host_file.write_text("".join(f"h{index} 8 r{index // 20} z{index % zone_count}\n" for index in range(60)))
    return run_batchstore("cluster", "plan", host_file, "--dir", tmp_path / "plan", *options)


@pytest.mark.parametrize(("zone_count", "min_distance"), [(3, 40), (4, 41), (5, 48)])
def test_plan_keeps_writes_and_w_without_any_zone(tmp_path, zone_count, min_distance):
    result = plan_zones(tmp_path, zone_count, "--json")
    assert "without zone" not in result.stderr
    groups = json.loads(result.stdout)["groups"]
    assert [len(group["zones"]) for group in groups] == [zone_count] * 2
    for group in groups:
        assert group["zone_losses"]["survived"] == 1
        for zone in group["zones"]:
            assert (zone["service"], zone["f"]) == ("read-write", 24)
            assert zone["positions"] in (225 // zone_count, 225 // zone_count + 1)
            assert zone["residual_distance"] >= min_distance
            assert zone["sampled_t"] >= zone["proven_t"] == max(0, 64 - zone["positions"])
    nodes = Cluster(tmp_path / "plan").list_nodes()
    for role in ("etcd", "witness"):
        assert len({node["zone"] for node in nodes if node["role"] == role}) == 3


@pytest.mark.parametrize(
    ("zone_count", "options", "service"), [(2, [], "unavailable"), (3, ["--code", "replica3"], "data loss")]
)
def test_plan_warns_of_a_zone_that_a_group_needs(tmp_path, zone_count, options, service):
    result = plan_zones(tmp_path, zone_count, *options)
    assert f"the service of group 0 is '{service}'" in result.stderr
    assert service in result.stdout


@pytest.mark.parametrize(
    ("host_list", "options", "expected_message"),
    [
        ("a 3\nb x\n", [], "hosts.txt: line 2: server count 'x'"),
        ("fd00::1\n[FD00:0::1]\n", [], "host fd00::1 is also on line 1"),
        ("-oProxyCommand 3\n", [], "is not a host name"),
        ("a 3\n", ["--data-root", "relative"], "absolute path"),
        ("a 3\n", ["--first-port", "65530"], "do not fit"),
        ("a 3\n", ["--etcd-endpoints", "e:2379"], "must start with https://"),
        ("a 1\nb 1\nc 1\n", ["--etcd-endpoints", "https://d:2379,http://e:2379"], "http://e:2379 has no TLS"),
        ("a 1\nb 1\nc 1\n", ["--etcd-endpoints", "http://127.0.0.1.example:2379"], "has no TLS"),
        ("a 4\nb 3\n", [], "the loss of one host could lose data"),
    ],
)
def test_plan_refuses_bad_input_and_writes_nothing(tmp_path, host_list, options, expected_message):
    (tmp_path / "hosts.txt").write_text(host_list)
    assert expected_message in get_error("cluster", "plan", "hosts.txt", "--dir", ".", *options, cwd=tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == ["hosts.txt"]


@pytest.mark.parametrize(
    ("host_list", "options"),
    [
        ("a 3\nb 3\nc 1\n", ["--etcd-endpoints", "http://127.0.0.1:2379/,http://[::1]:2379"]),
        ("a 3\nb 3\nc 1\n", ["--etcd-endpoints", "http://e:2379", "--allow-insecure-etcd"]),
        ("a 4\nb 3\n", ["--allow-data-loss"]),
    ],
)
def test_plan_accepts_a_local_etcd_and_explicit_risks(tmp_path, host_list, options):
    (tmp_path / "hosts.txt").write_text(host_list)
    run_batchstore("cluster", "plan", "hosts.txt", "--dir", ".", *options, cwd=tmp_path)
    assert (tmp_path / "cluster.toml").exists()


def test_plan_never_replaces_a_secret(tmp_path):
    cluster = plan_cluster(tmp_path, "a 3\nb 3\nc 1\n")
    secret_file = cluster.directory / "secrets/node.secret"
    secret = secret_file.read_text()
    cluster.cluster_file.unlink()
    assert "secrets" in cluster.get_error("plan", tmp_path / "hosts.txt")
    assert secret_file.read_text() == secret


def test_systemd_accepts_the_units(tmp_path):
    cluster = plan_cluster(tmp_path, "a 3\n")
    units = sorted((cluster.directory / "systemd").iterdir())
    assert len(units) == 5
    for unit in units:
        # systemd-analyze checks that the executable exists.
        unit.write_text(unit.read_text().replace("/opt/batchstore/bin/batchstore", f'"{EXECUTABLE}"'))
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert "batchstore" not in result.stderr
    assert "use `cluster deploy`" in cluster.get_error("up")


def test_one_command_deploys_and_a_rolling_restart_works_over_ssh(tmp_path, hosts, ssh_option):
    host_list = f"{hosts[0]} 0\n{hosts[1]} 0\n{hosts[2]} 0\n{hosts[3]} 7\n"
    cluster = plan_cluster(tmp_path, host_list, "--audit-log", "--deploy", *ssh_option)
    assert len(cluster.list_nodes(role="etcd", state="up")) == 3
    assert cluster.get_status()["groups"][0]["evictions"] == 0
    rows = import_random_table(cluster.cluster_file)

    server_host = tmp_path / "hosts" / hosts[3]
    secrets = {
        path.name: path.stat().st_mode & 0o777 for path in (server_host / "etc/batchstore/secrets").iterdir()
    }
    assert secrets == {"client.secret": 0o600, "node.secret": 0o600}
    assert "useradd --system" in (server_host / "commands.log").read_text()
    server = Cluster(server_host / "etc/batchstore").get_node("server-0")
    assert f"{server_host}/opt/batchstore/lib/libxxhash" in Path(f"/proc/{server['pid']}/maps").read_text()
    unit_dump = subprocess.run(
        ["systemd-analyze", "verify", "batchstore-server@server-0.service"],
        env={
            **os.environ,
            "SYSTEMD_UNIT_PATH": f"{server_host}/etc/systemd/system:",
            "SYSTEMD_LOG_LEVEL": "debug",
        },
        capture_output=True,
        text=True,
    ).stdout
    assert f"RequiresMountsFor: {server['data_dir']} " in unit_dump

    cluster.run_command("deploy", *ssh_option)
    assert Cluster(server_host / "etc/batchstore").get_node("server-0")["pid"] == server["pid"]
    with assert_no_failed_lookup(cluster.cluster_file):
        cluster.run_command("restart", *ssh_option)
    assert Cluster(server_host / "etc/batchstore").get_node("server-0")["pid"] != server["pid"]
    assert_table_equals(cluster.cluster_file, rows)

    (tmp_path / "other").mkdir()
    other_cluster = plan_cluster(tmp_path / "other", f"{hosts[3]} 3\n")
    assert "belongs to cluster" in other_cluster.get_error("deploy", *ssh_option)
    assert (server_host / "etc/batchstore/cluster.toml").read_text() == cluster.cluster_file.read_text()


def test_a_longer_host_list_adds_a_group_over_ssh(tmp_path, hosts, ssh_option):
    cluster = plan_cluster(tmp_path, f"{hosts[0]} 3\n", "--deploy", *ssh_option)
    (tmp_path / "hosts.txt").write_text(f"{hosts[0]} 4\n{hosts[1]} 1\n{hosts[2]} 1\n")
    cluster.run_command("expand", "--hosts", tmp_path / "hosts.txt", *ssh_option)
    assert_table_equals(cluster.cluster_file, import_random_table(cluster.cluster_file))
    assert [node["symbol_count"] > 0 for node in cluster.list_nodes(role="server", group=1)] == [True] * 3
    assert "server-5" in (cluster.directory / "prometheus/prometheus.yml").read_text()


@pytest.mark.parametrize(
    ("option", "expected_message"),
    [
        ("UserKnownHostsFile=/dev/null", "Host key verification failed"),
        ("PubkeyAuthentication=no", "Permission denied"),
    ],
)
def test_deploy_names_the_hosts_that_failed(tmp_path, hosts, ssh_option, option, expected_message):
    cluster = plan_cluster(tmp_path, f"{hosts[0]} 2\n{hosts[1]} 1\n")
    error = cluster.get_error("deploy", "--ssh", f"{ssh_option[1]} -o {option}")
    assert expected_message in error
    assert "failed on all 2 hosts" in error
    assert f"ssh failed on {hosts[1]}" in error
    assert list(cluster.directory.glob("staging-*")) == []


def test_deploy_refuses_a_local_cluster(shared_cluster):
    assert "holds a local cluster" in shared_cluster.get_error("deploy", "--ssh", "false")


def test_foreground_host_uses_an_existing_etcd_and_restarts_its_nodes(tmp_path, start_cluster):
    etcd_owner = start_cluster(3)
    etcd_rows = import_random_table(etcd_owner.cluster_file)
    secrets = etcd_owner.directory / "secrets"
    (host,) = choose_loopback_hosts(1)
    cluster = plan_cluster(
        tmp_path,
        f"{host} 7\n",
        *("--etcd-endpoints", "https://" + etcd_owner.get_node("etcd-0")["address"]),
        *("--etcd-ca-file", secrets / "etcd-ca.pem", "--etcd-key-file", secrets / "etcd-client.key"),
        *("--etcd-certificate-file", secrets / "etcd-client.pem"),
    )
    assert "no host 'other'" in cluster.get_error("start-host", "other")
    command = [EXECUTABLE, "cluster", "start-host", "--dir", cluster.directory, host, "--foreground"]
    with subprocess.Popen(command) as process:
        try:
            cluster.wait_until_healthy()
            rows = import_random_table(cluster.cluster_file)
            old_pid = cluster.get_node("server-0")["pid"]
            cluster.signal_node("server-0")
            wait_until(
                lambda: cluster.get_node("server-0")["pid"] not in (old_pid, None), "server-0 restarts"
            )
            assert_table_equals(cluster.cluster_file, rows)
            assert_table_equals(etcd_owner.cluster_file, etcd_rows)
        finally:
            process.terminate()
    assert process.returncode == 0
    assert {node["pid"] for node in cluster.list_nodes()} == {None}
