"""Takeovers that rely on the commit quorum and on the witnesses. All traffic is encrypted."""

import os
import signal
import time

import pytest
from bench_load import list_recorded_row_holders
from fault_run import FaultRun
from support.local_cluster import EXECUTABLE, wait_until

STOPPED_CLOCK_VARIABLES = {
    "LD_PRELOAD": str(EXECUTABLE.with_name("libstopped_clock.so")),
    "ASAN_OPTIONS": "verify_asan_link_order=0",
}


def test_commits_that_skipped_holders_survive_f_lost_disks_and_a_takeover(new_run: FaultRun) -> None:
    """The skipped holders are killed too, so they never receive the PREPAREs in their sockets."""
    new_run.start_cluster("--encrypt", "--set", "timing.eviction_timeout_ms=60000")
    new_run.start_recorder()
    cluster, fault_limit = new_run.cluster, new_run.cluster.parameters["f"]
    holders = list_recorded_row_holders(cluster)
    erased_holders, skipped_holders = holders[:fault_limit], holders[-(fault_limit // 2) :]
    leaders = cluster.list_nodes(state="leader")
    with new_run.measure_load("skipped holders") as load:
        load.mark_event("pause")
        eviction_count = cluster.sum_group_counters("evictions")
        cluster.pause_nodes(skipped_holders)
        new_run.recorder.wait_for_progress()
        assert cluster.sum_group_counters("evictions") < eviction_count + len(skipped_holders)
        load.mark_event("takeover")
        cluster.kill_nodes(leaders + erased_holders + skipped_holders)
        cluster.erase_disks(erased_holders)
        cluster.start_nodes(leaders + erased_holders + skipped_holders)
    new_run.check_promises()


@pytest.mark.parametrize("gateway_count", [0, 1])
def test_a_deposed_leader_answers_no_stale_read(new_run: FaultRun, gateway_count: int) -> None:
    """A reader pauses with the leader, and sends it lookups after the successor has committed writes.

    The first leader's clock stops. The second one's runs, but three of its servers pause with it.
    The reader's gateway is paused as long as the reader, so it too has missed the takeover.
    """
    new_run.start_cluster("--encrypt", gateway_count=gateway_count)
    cluster, environment = new_run.cluster, os.environ | STOPPED_CLOCK_VARIABLES
    coordinators = cluster.list_nodes(role="coordinator", group=0)
    cluster.kill_nodes(coordinators)
    cluster.start_nodes(coordinators, env=environment)
    new_run.start_recorder()
    for stops_clock in (True, False):
        reader = new_run.recorder.start_reader("--clients", 16, "--cache-name", "reader")
        with new_run.measure_load(f"deposed leader, stops_clock={stops_clock}") as load:
            (leader,) = cluster.list_nodes(state="leader", group=0)
            standbys, members = cluster.list_nodes(state="standby", group=0), cluster.list_members()
            gateways = cluster.list_nodes(role="gateway")
            reader.process.send_signal(signal.SIGSTOP)
            cluster.pause_nodes(gateways)
            # A restarted standby does not announce its election to the reader.
            cluster.kill_nodes(standbys)
            cluster.start_nodes(standbys, env=environment)
            standbys = cluster.refresh_nodes(standbys)
            load.mark_event("pause")
            cluster.pause_nodes([leader], signal.SIGUSR2 if stops_clock else signal.SIGSTOP)
            cluster.pause_nodes([] if stops_clock else members[:3])
            new_run.recorder.wait_for_progress()
            load.mark_event("return")
            cluster.pause_nodes(standbys)
            reader.process.send_signal(signal.SIGCONT)
            for gateway in gateways:
                os.kill(gateway["pid"], signal.SIGCONT)
            time.sleep(0.05)  # The reader's lookups reach the leader's sockets.
            os.kill(leader["pid"], signal.SIGCONT)
            time.sleep(0.02)
            cluster.resume_nodes()
            reader.wait_for_progress()
        reader.kill()
        wait_until(lambda: cluster.list_nodes(state="standby", group=0), "the group has one leader")
        cluster.wait_until_healthy()
    new_run.check_promises()
