"""Servers that are killed, paused, drained or restarted, within and beyond the limits of the code."""

import random
import time

import pytest
from bench_load import check_all_bench_rows, list_hot_row_holders, run_load, run_lookups
from fault_cluster import FaultCluster
from fault_run import FaultRun, print_figures
from fault_scale import READ_BUDGET, SCALE
from support.local_cluster import Json, wait_until

FAULT_INTERVAL_SECONDS = 0.15  # Less than the default eviction_timeout.


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_no_call_fails_with_f_servers_down(run: FaultRun, fault: str) -> None:
    cluster, fault_limit = run.cluster, run.cluster.parameters["f"]
    for selection in ("random", "holders"):
        if selection == "random":
            servers = random.Random(1).sample(cluster.list_members(), fault_limit)
        else:
            servers = list_hot_row_holders(cluster)[:fault_limit]
        eviction_count = cluster.sum_group_counters("evictions")
        with run.measure_load(f"{fault} {selection}") as load:
            load.mark_event(fault)
            cluster.fail_nodes(fault, servers)
            run.recorder.wait_for_progress()
        if selection == "holders":
            cluster.wait_for_eviction_count(eviction_count + fault_limit)
            run.recorder.wait_for_progress()
        cluster.restore_nodes(fault, servers)
        run.wait_for_recovery()
    run.check_promises()


def test_servers_that_poll_on_ticks_keep_their_budget_during_faults(run: FaultRun) -> None:
    """Each server gets reads from over 32 clients. A resumed one finds many rounds' reads in one poll."""
    cluster = run.cluster
    rows_per_second = max(SCALE.rows_per_second, cluster.parameters["n"] * READ_BUDGET * 2 // 3)
    with run_load(
        cluster,
        3 * SCALE.load_seconds,
        rows_per_second,
        worker_count=max(SCALE.worker_count, 128),
        batch_size=cluster.parameters["t"],
    ) as load:
        for fault in ("pause", "kill"):
            nodes = list_hot_row_holders(cluster)[: cluster.parameters["f"]] + cluster.list_nodes(
                state="leader"
            )
            load.mark_event(fault)
            cluster.fail_nodes(fault, nodes)
            run.recorder.wait_for_progress()
            cluster.restore_nodes(fault, nodes)
            run.wait_for_recovery()
    print_figures("polling ticks", load.summarize_periods())
    assert load.report["failed_batches"] == load.report["failed_writes"] == 0, load.report["first_error"]
    run.check_promises()


def fail_servers_in_turn(cluster: FaultCluster, fault: str, servers: list[Json]) -> None:
    """Fails one server every FAULT_INTERVAL_SECONDS, and returns one interval after the last."""
    start_time = time.monotonic()
    for failed_count, server in enumerate(servers, start=1):
        cluster.fail_nodes(fault, [server])
        time.sleep(max(0, start_time + failed_count * FAULT_INTERVAL_SECONDS - time.monotonic()))


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("kills_leader", [False, True], ids=["same_leader", "leader_killed"])
def test_no_call_fails_while_f_servers_fail_in_turn(run: FaultRun, fault: str, kills_leader: bool) -> None:
    """Each server fails before the previous one's eviction timeout ends. The leader is killed halfway."""
    cluster, fault_limit = run.cluster, run.cluster.parameters["f"]
    servers = random.Random(4).sample(cluster.list_members(), fault_limit)
    (leader,) = cluster.list_nodes(state="leader", group=0)
    with run.measure_load(f"{fault} in turn, kills_leader={kills_leader}") as load:
        load.mark_event(fault)
        fail_servers_in_turn(cluster, fault, servers[: fault_limit // 2])
        if kills_leader:
            cluster.kill_nodes([leader])
        fail_servers_in_turn(cluster, fault, servers[fault_limit // 2 :])
        run.recorder.wait_for_progress()
    print_figures("evictions by the current leaders", cluster.sum_group_counters("evictions"))
    cluster.restore_nodes(fault, servers)
    if kills_leader:
        cluster.start_nodes([leader])
    run.check_promises()


def check_disjoint_sets(cluster: FaultCluster, request_count: int) -> None:
    """On an idle cluster, asserts that repeats of the hot row cost each server at most one symbol."""

    def get_served_counts() -> list[int]:
        return [node["symbols_served"] for node in cluster.list_nodes(role="server")]

    first_counts = get_served_counts()
    report = run_lookups(cluster, [[0] * request_count], "--no-deduplicate")
    counts = [last - first for first, last in zip(first_counts, get_served_counts(), strict=True)]
    figures = {"symbols": sum(counts), "max_per_server": max(counts), "hedged_reads": report["hedged_reads"]}
    print_figures(f"{request_count} repeats in {report['batch_max_ms']} ms", figures)
    assert report["verified_rows"] == request_count
    assert sum(counts) >= request_count
    assert max(counts) <= 1 + report["hedged_reads"]


@pytest.mark.parametrize(
    ("code", "server_count"), [(SCALE.code, SCALE.server_count), ("parity4,simplex7", 28)]
)
def test_reads_degrade_by_one_request_per_server(new_run: FaultRun, code: str, server_count: int) -> None:
    """In simplex15, a row's holders are a majority, without which only the witnesses confirm the leader."""
    new_run.start_cluster(code=code, server_count=server_count)
    cluster = new_run.cluster
    n, t, f, distance = (cluster.parameters[name] for name in ("n", "t", "f", "distance"))
    holders = list_hot_row_holders(cluster)
    group = holders[0]["group"]
    last_count = 0
    for down_count in sorted({0, f, f + 1, distance - f - 1, distance - f, distance - 1}):
        cluster.kill_nodes(holders[last_count:down_count])
        last_count = down_count
        cluster.wait_for_in_sync_count(group, n - down_count)
        assert cluster.get_status()["groups"][group]["current_t"] == t - down_count
        check_disjoint_sets(cluster, t - down_count)
    check_all_bench_rows(cluster)

    cluster.kill_nodes(holders[last_count:])
    cluster.wait_for_in_sync_count(group, n - len(holders))
    if 2 * len(holders) > n:
        wait_until(
            lambda: not cluster.get_status()["groups"][group]["accepts_reads"], "the lease has expired"
        )
    report = run_lookups(cluster, [[0]], "--timeout", 3)
    print_figures("with every holder down", report["first_error"])
    assert (report["failed_batches"], report["verified_rows"]) == (1, 0)
    assert "down or recovering to decode a row" in report["first_error"]
    report = run_lookups(cluster, [[row_id] for row_id in range(1, 33)], "--timeout", 3)
    assert report["verified_rows"] == 32 - report["failed_batches"] > 0, report

    cluster.start_nodes(holders)
    cluster.wait_until_healthy()
    check_disjoint_sets(cluster, t)
    cluster.check_nodes()


def test_service_returns_after_more_failures_than_the_distance(run: FaultRun) -> None:
    cluster, parameters = run.cluster, run.cluster.parameters
    servers = random.Random(2).sample(cluster.list_members(), parameters["n"] * 3 // 4)
    evictable_count = parameters["distance"] - parameters["f"] - 1
    cluster.kill_nodes(servers[:evictable_count])
    run.recorder.wait_for_progress()
    cluster.kill_nodes(servers[evictable_count : parameters["distance"] - 1])
    run.recorder.wait_for_progress(includes_writes=False)
    cluster.kill_nodes(servers[parameters["distance"] - 1 :])
    wait_until(lambda: not cluster.get_status()["groups"][0]["accepts_reads"], "the lease has expired")
    start_time = time.monotonic()
    cluster.start_nodes(servers)
    cluster.wait_until_healthy()
    print_figures("seconds until healthy", time.monotonic() - start_time)
    run.check_promises()


def test_no_call_fails_during_drain_and_rolling_restart(run: FaultRun) -> None:
    cluster = run.cluster
    name = list_hot_row_holders(cluster)[0]["name"]
    first_pids = {node["pid"] for node in cluster.get_status()["nodes"]}
    with run.measure_load("maintenance", 5 * SCALE.load_seconds // 2) as load:
        load.mark_event("replace")
        cluster.run_command("replace", name)
        assert cluster.get_node(name)["position"] is None
        cluster.run_command("undrain", name)
        load.mark_event("restart")
        cluster.run_command("restart", "--parallel", cluster.parameters["f"])
        load.mark_event("after")
    assert first_pids.isdisjoint(node["pid"] for node in cluster.get_status()["nodes"])
    run.check_promises()


def test_random_faults(run: FaultRun) -> None:
    """Each step fails up to f servers, and then perhaps a leader during their eviction or their catch-up."""
    cluster, generator = run.cluster, random.Random(3)
    for _ in range(SCALE.random_fault_count):
        (leader,) = cluster.list_nodes(state="leader", group=0)
        servers = generator.sample(cluster.list_members(), generator.randint(1, cluster.parameters["f"]))
        fault = generator.choice(["kill", "pause", "erase"])
        leader_step = generator.choice(["failure", "recovery", None])
        cluster.fail_nodes(fault, servers)
        time.sleep(generator.uniform(0, 0.5))
        if leader_step == "failure":
            cluster.kill_nodes([leader])
        cluster.restore_nodes(fault, servers)
        if leader_step == "recovery":
            cluster.kill_nodes([leader])
        if leader_step:
            cluster.start_nodes([leader])
        run.wait_for_recovery()
    run.check_promises()
