"""Rotations in copied directories and with silent nodes, hosts' secrets, and OpenSSL's configuration."""

import os
import shutil
import signal

import pytest
from support.local_cluster import Cluster, run_batchstore, wait_until
from support.planned_cluster import plan_cluster


def copy_secrets(source, directory):
    shutil.copytree(source.directory / "secrets", directory / "secrets", dirs_exist_ok=True)
    shutil.copy(source.cluster_file, directory)
    return Cluster(directory)


def read_node_secrets(cluster):
    return (cluster.directory / "secrets/node.secret").read_text().split()


def test_a_rotation_in_a_copied_directory_replaces_the_secret(tmp_path, hosts):
    plan = plan_cluster(tmp_path, f"{hosts[0]} 3\n")
    for step in ("add", "switch", "retire"):
        plan.run_command(f"secrets {step}")
        copy = copy_secrets(plan, tmp_path / "copy")
    for step in ("add", "switch", "retire"):
        copy.run_command(f"secrets {step}")
    (secret,) = read_node_secrets(copy)
    assert secret not in read_node_secrets(plan)


def test_each_step_can_be_repeated(tmp_path, hosts):
    plan = plan_cluster(tmp_path, f"{hosts[0]} 3\n")
    for step in ("add", "switch", "retire"):
        plan.run_command(f"secrets {step}")
        expected_secrets = read_node_secrets(plan)
        plan.run_command(f"secrets {step}")
        assert read_node_secrets(plan) == expected_secrets


def test_a_copy_that_missed_the_retirement_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(3)
    old_worker = copy_secrets(cluster, tmp_path / "worker")
    cluster.run_command("secrets add")
    cluster.run_command("secrets switch", "--timeout", 60)
    copy = copy_secrets(cluster, tmp_path / "copy")
    cluster.run_command("secrets retire")
    wait_until(
        lambda: all(node["state"] == "down" or node["role"] == "etcd" for node in old_worker.list_nodes()),
        "all nodes refuse the old secret",
    )
    assert "running nodes refuse" in copy.get_error("secrets add")


def test_switch_fails_for_a_silent_node_but_not_for_a_stopped_one(start_cluster):
    cluster = start_cluster(3)
    cluster.run_command("secrets add")
    cluster.signal_node("server-0", signal.SIGSTOP)
    assert "server-0 may run without the added secret" in cluster.get_error("secrets switch", "--timeout", 3)
    cluster.run_command("stop-node", "server-0")
    cluster.run_command("secrets switch", "--timeout", 60)


def test_switch_skips_a_host_that_is_declared_down(start_cluster):
    cluster = start_cluster(3)
    cluster.run_command("secrets add")
    cluster.signal_node("server-0", signal.SIGSTOP)
    cluster.run_command("secrets switch", "--timeout", 60, "--down-host", "127.0.0.1")


def test_a_host_with_only_etcd_has_no_secret(tmp_path, hosts, ssh_option):
    host_list = f"{hosts[0]} 3\n" + "".join(f"{host} 0\n" for host in hosts[1:4])
    cluster = plan_cluster(tmp_path, host_list)
    nodes = [node for node in cluster.list_nodes() if node["role"] not in ("etcd", "witness")]
    (etcd_host,) = set(hosts[:4]) - {node["address"].split(":")[0] for node in nodes}
    (witness,) = (
        node for node in cluster.list_nodes(role="witness") if node["address"].startswith(f"{etcd_host}:")
    )
    text = cluster.cluster_file.read_text()
    for key, port in (("address", 7500), ("metrics_address", 7501)):
        text = text.replace(f'"{witness[key]}"', f'"{hosts[0]}:{port}"')
    cluster.cluster_file.write_text(text)
    cluster.run_command("deploy", *ssh_option)
    directory = tmp_path / "hosts" / etcd_host / "etc/batchstore/secrets"
    assert list(directory.glob("*.secret")) == []

    shutil.copy(cluster.directory / "secrets/client.secret", directory)  # As release 0.5.0 installed it.
    cluster.run_command("deploy", *ssh_option)
    assert list(directory.glob("*.secret")) == []


@pytest.mark.parametrize(
    ("policy", "is_permitted"),
    [
        ("Ciphersuites = TLS_AES_256_GCM_SHA384", False),
        ("Groups = secp384r1", False),
        ("MaxProtocol = TLSv1.2", False),
        ("Protocol = -TLSv1.3", False),
        ("Ciphersuites = TLS_AES_256_GCM_SHA384:TLS_AES_128_GCM_SHA256", True),
        ("Groups = secp384r1:X25519", True),
        ("MinProtocol = TLSv1.3", True),
    ],
)
def test_a_client_follows_the_openssl_configuration(shared_cluster, tmp_path, policy, is_permitted):
    config_file = tmp_path / "openssl.cnf"
    config_file.write_text(
        f"openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = policy\n[policy]\n{policy}\n"
    )
    command = (
        "table",
        "list",
        "--cluster",
        shared_cluster.cluster_file,
        "--timeout",
        60 if is_permitted else 3,
    )
    result = run_batchstore(
        *command, check=is_permitted, env={**os.environ, "OPENSSL_CONF": str(config_file)}
    )
    assert is_permitted or (result.returncode == 1 and "OpenSSL configuration" in result.stderr)
