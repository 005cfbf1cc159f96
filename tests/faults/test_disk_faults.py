"""Disks that are lost, restored from an old copy, corrupted or full."""

import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from bench_load import check_all_bench_rows, list_hot_row_holders
from fault_cluster import FaultCluster
from fault_run import FaultRun, print_figures
from fault_scale import SCALE
from small_disk import fill_disk, mount_small_disk
from support.local_cluster import Json, wait_until


def measure_repair_rate(cluster: FaultCluster) -> float:
    """Returns the symbols repaired per second, over an interval that ends well before the load does."""
    time.sleep(SCALE.load_seconds / 8)
    first_count, start_time = cluster.sum_counter("symbols_repaired"), time.monotonic()
    time.sleep(SCALE.load_seconds / 2)
    return (cluster.sum_counter("symbols_repaired") - first_count) / (time.monotonic() - start_time)


def test_rows_survive_three_rebuilds_of_f_disks(run: FaultRun) -> None:
    """Together, the three sets include every holder of the hot row."""
    cluster, fault_limit = run.cluster, run.cluster.parameters["f"]
    holders = list_hot_row_holders(cluster)
    members = holders + cluster.list_members(holders[0]["group"])
    candidates = list({node["name"]: node for node in members}.values())
    assert 3 * fault_limit >= len(holders)
    for index in range(3):
        servers = candidates[index * fault_limit : (index + 1) * fault_limit]
        with run.measure_load(f"rebuild {index}", 2 * SCALE.load_seconds) as load:
            load.mark_event("erase")
            cluster.fail_nodes("erase", servers)
            run.recorder.wait_for_progress()
            load.mark_event("rebuild")
            start_time = time.monotonic()
            cluster.start_nodes(servers)
            loaded_rate = measure_repair_rate(cluster) / len(servers)
            cluster.wait_until_healthy()
            seconds = time.monotonic() - start_time
            load.mark_event("after")
        rebuilt_names = {node["name"] for node in servers}
        counts = [node["symbols_repaired"] for node in cluster.list_nodes() if node["name"] in rebuilt_names]
        print_figures(
            f"rebuild {index}", {"seconds": seconds, "symbols_per_server": sum(counts) / len(counts)}
        )
        print_figures("symbols per second and server, under load", loaded_rate)
        assert min(counts) > 0
    run.check_promises()


def test_a_spare_replaces_a_lost_server(new_run: FaultRun) -> None:
    new_run.start_cluster("--set", "timing.replacement_delay_ms=3000")
    new_run.start_recorder()
    cluster = new_run.cluster
    server = list_hot_row_holders(cluster)[0]
    cluster.fail_nodes("erase", [server])
    new_run.wait_for_recovery()
    assert cluster.list_members(server["group"])[server["position"]]["name"] != server["name"]
    cluster.start_nodes([server])
    cluster.wait_for_state(server["name"], "spare")
    new_run.check_promises()


@pytest.mark.parametrize("restarts_all_nodes", [False, True])
def test_old_copies_of_f_disks_are_detected(run: FaultRun, restarts_all_nodes: bool) -> None:
    cluster = run.cluster
    servers = random.Random(4).sample(cluster.list_members(), cluster.parameters["f"])
    cluster.kill_nodes(servers)
    for node in servers:
        subprocess.run(["cp", "--archive", node["data_dir"], node["data_dir"] + ".old"], check=True)
    cluster.start_nodes(servers)
    run.wait_for_recovery()
    run.recorder.wait_for_progress()

    names = {node["name"] for node in servers}
    stopped_nodes = [node for node in cluster.list_nodes() if restarts_all_nodes or node["name"] in names]
    cluster.kill_nodes(stopped_nodes)
    for node in servers:
        shutil.rmtree(node["data_dir"])
        Path(node["data_dir"] + ".old").rename(node["data_dir"])
    cluster.start_nodes(stopped_nodes)
    cluster.wait_until_healthy()
    assert cluster.sum_counter("symbols_repaired") > 0
    run.check_promises()


def damage_symbol_files(node: Json, damage: str) -> None:
    files = list(Path(node["data_dir"]).glob("symbols-*"))
    assert files
    for path in files:
        size = path.stat().st_size
        with path.open("r+b") as file:
            if damage == "truncate":
                file.truncate(0)
            elif damage == "zero":
                file.truncate(0)
                file.truncate(size)
            else:
                flip_bits(file.fileno(), size)


def flip_bits(descriptor: int, size: int) -> None:
    """Flips a bit in every KiB of the file that is not all zeros."""
    for offset in range(0, size, 1024):
        block = os.pread(descriptor, 1024, offset)
        if block.strip(b"\0"):
            os.pwrite(descriptor, bytes([block[-1] ^ 1]), offset + len(block) - 1)


def test_corrupt_symbols_are_repaired_and_never_served(new_run: FaultRun) -> None:
    """Reads find some of the damage, and the scrubber must find the rest."""
    # All servers scrub one disk here, so their total rate must stay well below what it can read.
    new_run.cluster.bench_row_count = min(SCALE.bench_rows, 5000)
    new_run.start_cluster("--set", f"timing.scrub_period_ms={max(5000, 50 * SCALE.server_count)}")
    new_run.start_recorder()
    cluster = new_run.cluster
    servers = list_hot_row_holders(cluster)[: cluster.parameters["f"]]
    for index, node in enumerate(servers):
        damage_symbol_files(node, ("flip", "zero", "truncate")[index % 3])
    check_all_bench_rows(cluster)
    names = {node["name"] for node in servers}
    bench_symbol_count = (
        cluster.bench_row_count // cluster.parameters["k"] // len(cluster.get_status()["groups"])
    )

    def is_repaired() -> bool:
        nodes = [node for node in cluster.list_nodes() if node["name"] in names]
        return all(node.get("symbols_repaired", 0) >= bench_symbol_count for node in nodes)

    wait_until(is_repaired, "the damaged servers have repaired the bench table")
    print_figures("corrupt symbols", cluster.sum_counter("corrupt_symbols"))
    new_run.check_promises()


@pytest.fixture
def free_disk_run(tmp_path: Path) -> Iterator[FaultRun]:
    """Like `run`, but no server's disk is low, however full this machine's disk is."""
    with mount_small_disk(tmp_path / "disk", 64 << 30):
        run = FaultRun(tmp_path / "disk")
        try:
            run.start_cluster()
            run.start_recorder()
            yield run
        finally:
            run.destroy()


def test_a_server_with_a_full_disk_is_evicted_restarts_and_returns(free_disk_run: FaultRun) -> None:
    run = free_disk_run
    cluster = run.cluster
    server = cluster.list_members()[0]
    directory = Path(server["data_dir"])
    cluster.fail_nodes("erase", [server])
    with mount_small_disk(directory):
        cluster.start_nodes([server])
        run.wait_for_recovery()
        filler_file = fill_disk(directory)
        cluster.wait_for_state(server["name"], "catching_up")
        run.recorder.wait_for_progress()
        cluster.kill_nodes([cluster.get_node(server["name"])])
        cluster.start_nodes([server])
        wait_until(
            lambda: cluster.get_node(server["name"]).get("disk_writable_bytes") == 0,
            "the server has restarted on its full disk",
        )
        run.recorder.wait_for_progress()
        filler_file.unlink()
        run.check_promises()
