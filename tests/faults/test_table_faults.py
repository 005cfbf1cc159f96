"""Failures during imports, creations and drops."""

from collections.abc import Iterator

import pytest
from fault_run import FaultRun
from fault_scale import SCALE
from support.local_cluster import run_batchstore, wait_until
from table_import import TableImport, list_table_names

PART_COUNTS = (1, 3)


@pytest.fixture
def table(new_run: FaultRun) -> Iterator[TableImport]:
    """The only table of its cluster, so that every symbol file is its own."""
    new_run.cluster.start(SCALE.server_count, SCALE.code)
    table = TableImport(new_run.cluster)
    yield table
    table.destroy()


def wait_until_rebuilt(table: TableImport) -> None:
    cluster = table.cluster
    member_count = cluster.parameters["n"] * len(cluster.get_status()["groups"])
    wait_until(lambda: table.count_table_files() == member_count, "every member has a symbol file")
    cluster.wait_until_healthy()
    wait_until(
        lambda: cluster.sum_counter("unscanned_buckets") + cluster.sum_counter("pending_repairs") == 0,
        "no repair is left",
    )


@pytest.mark.parametrize("fault", ["kill", "erase", "pause"])
def test_import_survives_f_failed_servers(table: TableImport, fault: str) -> None:
    cluster = table.cluster
    for part_count in PART_COUNTS:
        members = cluster.list_members()
        failed_servers = members[: cluster.parameters["f"]]
        table.run_until_symbols_arrive(part_count)
        cluster.fail_nodes(fault, failed_servers)
        table.finish_parts()
        table.check_rows()
        cluster.restore_nodes(fault, failed_servers)
        wait_until_rebuilt(table)
        # Without these, many rows can be decoded only from rebuilt symbols.
        other_servers = members[1 - cluster.parameters["distance"] :]
        cluster.kill_nodes(other_servers)
        table.check_rows("--no-snapshot")  # Some are unreachable.
        cluster.start_nodes(other_servers)
        table.drop_table()
        table.wait_until_deleted()
        cluster.wait_until_healthy()
    cluster.check_nodes()


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_import_survives_the_failure_of_all_leaders(table: TableImport, fault: str) -> None:
    cluster = table.cluster
    for part_count in PART_COUNTS:
        leaders = cluster.list_nodes(state="leader")
        table.run_until_symbols_arrive(part_count)
        cluster.fail_nodes(fault, leaders)
        table.finish_parts()
        cluster.restore_nodes(fault, leaders)
        table.check_rows()
        table.drop_table()
        table.wait_until_deleted()
    cluster.check_nodes()


def test_import_with_a_killed_part_leaves_nothing(table: TableImport) -> None:
    for killed_index, part_count in ((0, 1), (0, 3), (2, 3)):
        table.run_until_symbols_arrive(part_count, timeout_seconds=10)
        table.processes[killed_index].kill()
        table.finish_parts(should_succeed=False)
        table.wait_until_deleted()
    table.run_until_symbols_arrive(part_count=3)
    table.finish_parts()
    table.check_rows()
    table.cluster.check_nodes()


def test_import_that_would_not_be_durable_leaves_nothing(table: TableImport) -> None:
    cluster = table.cluster
    for part_count in PART_COUNTS:
        servers = cluster.list_unevictable_members()
        table.run_until_symbols_arrive(part_count)
        cluster.kill_nodes(servers)
        table.finish_parts(should_succeed=False)
        cluster.start_nodes(servers)
        table.wait_until_deleted()
        cluster.wait_until_healthy()
    cluster.check_nodes()


def test_acknowledged_catalog_changes_survive_a_crash_of_all_nodes(table: TableImport) -> None:
    """The creation and the drop each begin while the leaders are paused, and f servers miss them."""
    cluster = table.cluster
    fault_limit = cluster.parameters["f"]

    def fail_leaders_and_servers() -> None:
        nodes, servers = cluster.list_nodes(), cluster.list_members()[:fault_limit]
        cluster.kill_nodes(servers)
        cluster.pause_nodes(node for node in nodes if node["state"] == "leader")

    def restart_all_nodes(lost_disk_count: int = 0) -> None:
        cluster.resume_nodes()
        members = cluster.list_members()
        cluster.kill_nodes(node for node in cluster.list_nodes() if node["pid"] is not None)
        cluster.erase_disks(members[:lost_disk_count])
        cluster.run_command("up")
        cluster.wait_until_healthy()

    table.run_until_symbols_arrive(part_count=3)
    table.finish_parts()
    restart_all_nodes(lost_disk_count=fault_limit)
    table.check_rows()
    fail_leaders_and_servers()
    run_batchstore("table", "create", "--cluster", cluster.cluster_file, "created", "--rows", 9, "--dim", 4)
    restart_all_nodes()
    fail_leaders_and_servers()
    table.drop_table()
    restart_all_nodes()
    assert list_table_names(cluster) == {"created"}
    table.wait_until_deleted()
    cluster.check_nodes()
