"""Failures of leaders, of etcd and of all nodes together."""

import time

import pytest
from fault_run import FaultRun, print_figures
from fault_scale import SCALE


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
