"""Gateways that are killed or paused, alone and during takeovers, with caches and hot copies in use."""

import random
import time

import pytest
from fault_cluster import FaultCluster
from fault_run import FaultRun
from fault_scale import SCALE
from support.local_cluster import Json, wait_until


def count_requests(cluster: FaultCluster) -> dict[str, int]:
    return {node["name"]: node.get("plan_requests", 0) for node in cluster.list_nodes(role="gateway")}


def find_used_gateway(cluster: FaultCluster) -> Json:
    """Waits until a gateway gets plan requests, and returns the one with the most."""
    initial_counts = count_requests(cluster)

    def list_increases() -> list[tuple[int, str]]:
        increases = [(count - initial_counts[name], name) for name, count in count_requests(cluster).items()]
        return [increase for increase in increases if increase[0] > 0]

    return cluster.get_node(max(wait_until(list_increases, "a gateway is used"))[1])


@pytest.fixture
def gateway_run(new_run: FaultRun) -> FaultRun:
    new_run.start_cluster("--encrypt", code=SCALE.two_group_code, gateway_count=3)
    new_run.start_recorder()
    new_run.recorder.start_reader("--read-interval-ms", 2)
    wait_until(lambda: new_run.cluster.sum_group_counters("copy_reads"), "hot copies serve reads")
    return new_run


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_loss_of_one_and_of_all_gateways_fails_no_call(gateway_run: FaultRun, fault: str) -> None:
    cluster = gateway_run.cluster
    gateways = cluster.list_nodes(role="gateway")
    with gateway_run.measure_load(f"{fault} gateways", 2 * SCALE.load_seconds) as load:
        first_gateway = find_used_gateway(cluster)
        load.mark_event("one")
        cluster.fail_nodes(fault, [first_gateway])
        gateway_run.recorder.wait_for_progress()
        load.mark_event("all")
        cluster.fail_nodes(fault, [node for node in gateways if node["name"] != first_gateway["name"]])
        gateway_run.recorder.wait_for_progress()
        load.mark_event("return")
        cluster.restore_nodes(fault, gateways)
        find_used_gateway(cluster)
    gateway_run.check_promises()


def test_gateways_fail_before_and_during_takeovers(gateway_run: FaultRun) -> None:
    """A paused gateway resumes with a former leader's plans and changes in its sockets."""
    cluster, generator = gateway_run.cluster, random.Random(4)
    for gateway_fault in ("kill", "pause"):
        for leader_fault in ("kill", "pause"):
            used_gateway = find_used_gateway(cluster)
            gateways = cluster.list_nodes(role="gateway") if gateway_fault == leader_fault else [used_gateway]
            servers = generator.sample(cluster.list_members(), cluster.parameters["f"])
            faults = [(gateway_fault, gateways), (leader_fault, cluster.list_nodes(state="leader"))]
            with gateway_run.measure_load(f"{gateway_fault} gateways, {leader_fault} leaders") as load:
                load.mark_event("fault")
                cluster.fail_nodes("erase", servers)
                for fault, nodes in generator.sample(faults, len(faults)):
                    cluster.fail_nodes(fault, nodes)
                    time.sleep(generator.uniform(0, 0.1))
                gateway_run.recorder.wait_for_progress()
                load.mark_event("return")
                for fault, nodes in (*faults, ("erase", servers)):
                    cluster.restore_nodes(fault, nodes)
            cluster.wait_until_healthy()
            wait_until(
                lambda: len(cluster.list_nodes(state="leader")) == len(cluster.get_status()["groups"]),
                "each group has one leader",
            )
    gateway_run.check_promises()
