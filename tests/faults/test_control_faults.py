"""Failures of leaders, of etcd and of all nodes together."""

import signal
import time

import pytest
from bench_load import list_recorded_row_holders
from fault_run import FaultRun, print_figures
from fault_scale import SCALE
from support.local_cluster import wait_until

IDLE_SECONDS = 12  # A group is idle 2 s after its last epoch is settled, which takes up to 7.5 s.


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_standbys_replace_all_leaders(run: FaultRun, fault: str) -> None:
    """Every client reconnects at once. A paused leader resumes with the old plan requests in its sockets."""
    cluster = run.cluster
    leaders = cluster.list_nodes(state="leader")
    with run.measure_load(f"{fault} leaders") as load:
        load.mark_event(fault)
        cluster.fail_nodes(fault, leaders)
        run.recorder.wait_for_progress()
        time.sleep(SCALE.load_seconds / 8)
        load.mark_event("return")
        cluster.restore_nodes(fault, leaders)
    for leader in leaders:
        cluster.wait_for_state(leader["name"], "standby")
    print_figures("evictions by the new leaders", cluster.sum_group_counters("evictions"))
    run.check_promises()


def test_an_idle_group_keeps_its_healthy_nodes_and_replaces_paused_ones(new_run: FaultRun) -> None:
    """The clients are paused too, so the leader has skipped heartbeats before each fault."""
    run, cluster = new_run, new_run.cluster
    run.start_cluster("--metrics")
    run.start_recorder()
    holders = list_recorded_row_holders(cluster)[: cluster.parameters["f"]]
    for pauses_leaders in (False, True):
        run.recorder.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: cluster.sum_metric("batchstore_server_retained_delta_bytes") == 0, "folds end")
        leaders = cluster.list_nodes(state="leader")
        eviction_count = cluster.sum_group_counters("evictions")
        time.sleep(IDLE_SECONDS)
        assert [node["state"] for node in cluster.refresh_nodes(leaders)] == ["leader"] * len(leaders)
        assert cluster.sum_group_counters("evictions") == eviction_count
        cluster.pause_nodes(holders + (leaders if pauses_leaders else []))
        run.recorder.process.send_signal(signal.SIGCONT)
        run.recorder.wait_for_progress()
        cluster.resume_nodes()
        run.wait_for_recovery()
    run.check_promises()


def test_calls_continue_without_etcd(run: FaultRun) -> None:
    """Writes continue too, until a server fails."""
    cluster = run.cluster
    etcd_members = cluster.list_nodes(role="etcd")
    server = cluster.list_members()[0]
    with run.measure_load("etcd down", SCALE.etcd_outage_seconds + SCALE.load_seconds / 4) as load:
        load.mark_event("kill")
        cluster.kill_nodes(etcd_members)
        time.sleep(SCALE.etcd_outage_seconds)
        run.recorder.wait_for_progress(includes_writes=False)
        load.mark_event("return")
        cluster.start_nodes(etcd_members)
    run.wait_for_recovery()

    cluster.kill_nodes([*cluster.list_nodes(role="etcd"), server])
    time.sleep(SCALE.load_seconds)
    run.recorder.wait_for_progress(includes_writes=False)
    cluster.start_nodes(etcd_members)
    run.recorder.wait_for_progress()
    cluster.start_nodes([server])
    run.check_promises()


def test_acknowledged_writes_survive_a_crash_of_all_nodes(run: FaultRun) -> None:
    """The second crash also loses f disks. SIGKILL keeps the page cache, so this does not test syncs."""
    cluster = run.cluster
    for lost_disk_count in (0, cluster.parameters["f"]):
        nodes, members = cluster.list_nodes(), cluster.list_members()
        with run.measure_load(f"crash with {lost_disk_count} lost disks") as load:
            load.mark_event("crash")
            cluster.kill_nodes(nodes)
            cluster.erase_disks(members[:lost_disk_count])
            cluster.run_command("up")
        run.wait_for_recovery()
    run.check_promises()
