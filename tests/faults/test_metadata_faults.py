"""An etcd that goes backward or is lost, and servers that the running clients do not know."""

import shutil

import batchstore
from bench_load import list_recorded_row_holders
from fault_run import FaultRun
from recorder import RECORDED_ROW_COUNT, RECORDED_TABLE_NAMES


def test_no_call_fails_with_an_old_or_lost_etcd(new_run: FaultRun) -> None:
    """The old copy has a table that was dropped since, and lacks the recorder's tables."""
    new_run.start_cluster()
    cluster = new_run.cluster
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    client.create_table("dropped", 1, 1)
    (etcd,) = cluster.list_nodes(role="etcd")
    cluster.kill_nodes([etcd])
    old_directory = shutil.copytree(etcd["data_dir"], etcd["data_dir"] + ".old")
    cluster.start_nodes([etcd])
    client.drop_table("dropped")
    new_run.start_recorder()
    expected_names = {table.name for table in client.list_tables()}
    dimension = client.open_table(RECORDED_TABLE_NAMES[0]).dim
    for fault in ("old", "lost"):
        cluster.fail_nodes("erase", cluster.refresh_nodes([etcd]))
        if fault == "old":
            shutil.copytree(old_directory, etcd["data_dir"])
            cluster.start_nodes([etcd])
        else:
            coordinators = cluster.list_nodes(role="coordinator")
            cluster.kill_nodes(coordinators)
            cluster.start_nodes([etcd])
            cluster.run_command("rebuild-metadata")
            cluster.start_nodes(coordinators)
        assert (
            not client.create_table(fault, RECORDED_ROW_COUNT, dimension).get(range(RECORDED_ROW_COUNT)).any()
        )
        expected_names.add(fault)
        leaders = cluster.list_nodes(state="leader")
        cluster.kill_nodes(leaders)
        cluster.start_nodes(leaders)
        new_run.wait_for_recovery()
        assert {table.name for table in client.list_tables()} == expected_names
    new_run.check_promises()


def test_no_call_fails_while_an_added_spare_takes_a_position(small_run: FaultRun) -> None:
    """The secrets are rotated meanwhile."""
    cluster = small_run.cluster
    cluster.run_command("secrets add")
    cluster.run_command("expand", "--servers", 8)
    cluster.run_command("secrets switch")
    cluster.run_command("replace", list_recorded_row_holders(cluster)[0]["name"])
    small_run.recorder.wait_for_progress()
    assert cluster.get_node("server-7")["symbols_served"] > 0
    cluster.run_command("secrets retire")
    small_run.check_promises()
