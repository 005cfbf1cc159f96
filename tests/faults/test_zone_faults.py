"""The loss of one of three zones, which holds more servers of a group than f or distance - f - 1."""

import json

import pytest
from bench_load import load_bench_table
from fault_run import FaultRun
from fault_scale import READ_BUDGET, SCALE
from support.local_cluster import run_batchstore
from support.planned_cluster import choose_loopback_hosts

ZONE_COUNT = 3
HOST_COUNT = 6


def start_planned_cluster(run: FaultRun) -> None:
    cluster = run.cluster
    hosts = choose_loopback_hosts(HOST_COUNT)
    host_file = cluster.directory / "hosts.txt"
    host_file.write_text(
        "".join(
            f"{host} {len(range(index, SCALE.server_count, HOST_COUNT))} zone=z{index % ZONE_COUNT}\n"
            for index, host in enumerate(hosts)
        )
    )
    options = ("--code", SCALE.code, "--read-budget", READ_BUDGET, "--audit-log", *SCALE.timing_options)
    cluster.run_command("plan", host_file, "--data-root", cluster.directory / "data", *options)
    cluster.start_nodes(cluster.list_nodes())
    cluster.wait_until_healthy()
    cluster.parameters = json.loads(run_batchstore("code", "info", SCALE.code, "--json").stdout)
    load_bench_table(cluster)


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_reads_and_writes_continue_without_the_zone_of_the_leader(new_run: FaultRun, fault: str) -> None:
    run, cluster = new_run, new_run.cluster
    start_planned_cluster(run)
    run.start_recorder()
    (leader,) = cluster.list_nodes(state="leader", group=0)
    nodes = cluster.list_nodes(zone=leader["zone"])
    assert "etcd" in {node["role"] for node in nodes}
    members = [node for node in cluster.list_members() if node["zone"] == leader["zone"]]
    assert len(members) >= cluster.parameters["distance"] - cluster.parameters["f"]
    with run.measure_load(f"{fault} a zone") as load:
        load.mark_event(fault)
        cluster.fail_nodes(fault, nodes)
        cluster.wait_for_eviction_count(len(members))
    run.recorder.wait_for_progress()
    assert cluster.get_status()["groups"][0]["accepts_writes"]
    cluster.restore_nodes(fault, nodes)
    run.check_promises()
