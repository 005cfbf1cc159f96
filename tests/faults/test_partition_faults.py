"""Recorded histories under packet filters, in a network namespace of their own. Needs root."""

import ctypes
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from bench_load import run_load
from fault_run import FaultRun
from support.local_cluster import wait_until

CLONE_NEWNET = 0x40000000
MINORITY_GROUP_ID = 4242
# A connection has the mark 1 if a process of the minority has opened it.
BASE_RULES = f"""
table inet faults {{
    chain marks {{
        type filter hook output priority 0
        ct state new skgid {MINORITY_GROUP_ID} ct mark set 1
    }}
    chain losses {{ type filter hook input priority 0; }}
}}
"""


def apply_rules(rules: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=rules, text=True, check=True)


@pytest.fixture(autouse=True)
def enter_network_namespace() -> Iterator[None]:
    """Moves the test's thread, and so the processes that it starts."""
    libc = ctypes.CDLL(None)
    with Path("/proc/thread-self/ns/net").open() as original_namespace:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("cannot create a network namespace")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            apply_rules(BASE_RULES)
            yield
        finally:
            assert libc.setns(original_namespace.fileno(), CLONE_NEWNET) == 0


@contextmanager
def drop_packets(*conditions: str) -> Iterator[None]:
    apply_rules(
        "".join(f"add rule inet faults losses {condition} counter drop\n" for condition in conditions)
    )
    try:
        yield
        assert b"packets 0 " not in subprocess.check_output(
            ["nft", "list", "chain", "inet", "faults", "losses"]
        )
    finally:
        apply_rules("flush chain inet faults losses\n")


@contextmanager
def start_processes_in_minority() -> Iterator[None]:
    group_id = os.getgid()
    os.setgid(MINORITY_GROUP_ID)
    try:
        yield
    finally:
        os.setgid(group_id)


def test_a_leader_that_is_cut_off_with_f_servers_and_a_reader_serves_no_stale_row(new_run: FaultRun) -> None:
    new_run.start_cluster()
    cluster = new_run.cluster
    leader, *standbys = cluster.list_nodes(role="coordinator", group=0)
    minority = [leader, *cluster.list_members()[: cluster.parameters["f"]]]
    cluster.kill_nodes(minority + standbys)
    with start_processes_in_minority():
        cluster.start_nodes(minority)
    cluster.wait_until_healthy()
    cluster.start_nodes(standbys)
    new_run.start_recorder()
    with start_processes_in_minority():
        reader = new_run.recorder.start_reader("--clients", 4, "--cache-name", "minority")

    ports = ", ".join(node["address"].rsplit(":", 1)[1] for node in minority)
    with drop_packets(
        f"ct mark 0 meta l4proto {{ tcp, udp }} ct original proto-dst {{ {ports} }}",
        f"ct mark 1 meta l4proto {{ tcp, udp }} ct original proto-dst != {{ {ports} }}",
    ):
        wait_until(lambda: cluster.list_nodes(state="leader", group=0), "a standby has taken over")
        new_run.recorder.wait_for_progress()
    reader.wait_for_progress()
    new_run.check_promises()


def test_lost_datagrams_fail_no_call(run: FaultRun) -> None:
    with drop_packets("meta l4proto udp numgen random mod 5 == 0"):
        for _ in range(5):
            run.recorder.wait_for_progress()
    run.check_promises()


def test_lookups_continue_if_the_path_stops_carrying_large_reply_packets(run: FaultRun) -> None:
    """Requests, probes and acknowledgements still pass, so the client's own packets are never late."""
    ports = ", ".join(node["address"].rsplit(":", 1)[1] for node in run.cluster.list_nodes(role="server"))
    with ExitStack() as packet_filter, run_load(run.cluster, timeout_seconds=30, batch_size=1024) as load:
        packet_filter.enter_context(drop_packets(f"udp sport {{ {ports} }} udp length > 1000"))
    assert load.report["failed_batches"] == 0, load.report["first_error"]
    run.check_promises()
