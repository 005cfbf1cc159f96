"""Reads, writes, failover and rebuild with each family of codes."""

import pytest
from bench_load import check_all_bench_rows, list_hot_row_holders
from fault_run import FaultRun
from fault_scale import SCALE


@pytest.mark.parametrize(("code", "server_count"), SCALE.family_servers.items())
def test_family_survives_the_loss_of_f_disks_and_a_leader(
    new_run: FaultRun, code: str, server_count: int
) -> None:
    new_run.cluster.bench_row_count = min(SCALE.bench_rows, 10 * server_count)
    new_run.start_cluster(server_count=server_count, code=code)
    new_run.start_recorder()
    cluster = new_run.cluster
    assert cluster.parameters["f"] > 0
    servers = list_hot_row_holders(cluster)[: cluster.parameters["f"]]
    failed_nodes = servers + cluster.list_nodes(state="leader", group=servers[0]["group"])
    cluster.kill_nodes(failed_nodes)
    cluster.erase_disks(servers)
    new_run.recorder.wait_for_progress()
    check_all_bench_rows(cluster)
    cluster.start_nodes(failed_nodes)
    cluster.wait_until_healthy()
    assert cluster.sum_counter("symbols_repaired") > 0
    new_run.check_promises()
