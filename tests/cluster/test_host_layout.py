"""What the maintenance commands accept of a host."""

import shutil
from pathlib import Path

import pytest
from support.local_cluster import Cluster, wait_until
from support.planned_cluster import plan_cluster


@pytest.fixture
def cluster(tmp_path, hosts):
    """Has a server on each of the first three hosts, and none on the fourth."""
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]) + f"{hosts[3]} 0\n")
    cluster.run_command("start-node", *(node["name"] for node in cluster.list_nodes()))
    cluster.wait_until_healthy()
    yield cluster
    cluster.destroy()


def test_plan_counts_the_holders_that_a_commit_may_skip(tmp_path, hosts):
    """simplex15 has distance 8 and w = 1, so a new leader recovers every row after at most 6 losses."""
    host_file = tmp_path / "hosts.txt"
    plan = Cluster(tmp_path / "plan")
    host_file.write_text(f"{hosts[0]} 1\n{hosts[1]} 7\n{hosts[2]} 7\n")
    assert "a host holds more than 6 of the 15 servers" in plan.get_error("plan", host_file)
    host_file.write_text(f"{hosts[0]} 3\n{hosts[1]} 6\n{hosts[2]} 6\n")
    plan.run_command("plan", host_file)


def test_the_removal_of_a_host_without_servers_can_be_repeated(cluster, hosts):
    options = ("--plan-only", "--ssh", "false")
    wait_until(lambda: not cluster.list_nodes(state="down"), "all etcd members reply")
    for _ in range(2):
        cluster.run_command("remove-host", hosts[3], *options)
    assert hosts[4] in cluster.get_error("remove-host", hosts[4], *options)


@pytest.mark.parametrize("has_quorum", [True, False])
def test_an_etcd_member_moves_back_to_a_host_with_its_obsolete_data(
    cluster, tmp_path, hosts, has_quorum, monkeypatch
):
    nodes = [node for node in cluster.list_nodes() if node["address"].startswith(f"{hosts[3]}:")]
    (data_directory,) = (node["data_dir"] for node in nodes if node["role"] == "etcd")
    names = [node["name"] for node in nodes]
    options = ("--ssh", "false", "--timeout", 90)
    cluster.run_command("stop-node", *names)
    shutil.move(data_directory, tmp_path / "old-disk")  # All hosts share one file system.
    cluster.run_command("replace-host", hosts[3], hosts[4], *options)

    cluster.run_command("stop-node", *names)
    shutil.rmtree(data_directory)
    shutil.move(tmp_path / "old-disk", data_directory)
    if not has_quorum:
        cluster.run_command("stop-node", "etcd-0", "etcd-1", "etcd-2")
        wrapper = tmp_path / "etcd"  # The quorum forms only after the moved member has asked for it.
        wrapper.write_text(f'#!/bin/sh\n[ "$1" = --version ] || sleep 3\nexec {shutil.which("etcd")} "$@"\n')
        wrapper.chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    cluster.run_command("replace-host", hosts[4], hosts[3], *options)
    wait_until(lambda: not cluster.list_nodes(state="down"), "all etcd members reply")
    assert hosts[5] in cluster.get_error("replace-host", hosts[5], hosts[0], *options)


def test_a_moved_etcd_member_that_never_ran_forms_no_cluster_of_its_own(tmp_path, hosts):
    cluster = plan_cluster(tmp_path, "".join(f"{host} 1\n" for host in hosts[:3]))
    first, _, last = cluster.list_nodes(role="etcd")
    try:
        cluster.run_command("start-node", first["name"])
        wait_until(Path(first["data_dir"], "member/wal").exists, "the first member has data")
        old_host = last["address"].split(":")[0]
        cluster.cluster_file.write_text(
            cluster.cluster_file.read_text().replace(f"{old_host}:", f"{hosts[3]}:")
        )
        cluster.run_command("start-node", last["name"])
        member_directory = Path(last["data_dir"], "member")
        log_file = cluster.directory / "logs" / f"{last['name']}.log"
        wait_until(
            lambda: member_directory.exists() or "waits for" in log_file.read_text(), "the member decides"
        )
        assert not member_directory.exists()
    finally:
        cluster.destroy()


def test_compaction_skips_an_etcd_member_that_is_down(cluster):
    cluster.run_command("stop-node", "etcd-2")
    wait_until(lambda: len(cluster.list_nodes(role="etcd", state="up")) == 2, "etcd has a leader")
    assert "cannot defragment" in cluster.run_command("compact-etcd").stderr


def test_a_new_host_that_runs_a_former_node_is_refused(cluster, tmp_path, hosts):
    former = Cluster(tmp_path / "former")
    shutil.copytree(cluster.directory / "secrets", former.directory / "secrets")
    text = cluster.cluster_file.read_text().replace(f"{hosts[1]}:", f"{hosts[4]}:")
    former.cluster_file.write_text(text.replace("server-1/data", "former/data"))
    try:
        former.run_command("start-node", "server-1")
        names = [node["name"] for node in cluster.list_nodes() if node["address"].startswith(f"{hosts[2]}:")]
        cluster.run_command("stop-node", *names)
        error = cluster.get_error("replace-host", hosts[2], hosts[4], "--plan-only", "--ssh", "false")
        assert f"a node already runs at {hosts[4]}:" in error
    finally:
        former.destroy()
