"""A second group is added under load and failures. Then both groups fail."""

import random

import batchstore
from fault_run import FaultRun
from fault_scale import SCALE
from training_load import TABLE_NAMES, TrainingLoad, check_recovery_sets, create_trained_tables, read_counts


def test_an_expanded_cluster_survives_f_lost_disks_and_a_crash(new_run: FaultRun) -> None:
    """The gateway and the first group's servers have the old cluster file. One catches up on new tables."""
    new_run.start_cluster(
        "--encrypt", code=SCALE.two_group_code, server_count=SCALE.server_count // 2, gateway_count=1
    )
    new_run.start_recorder()
    cluster, generator = new_run.cluster, random.Random(10)
    client = batchstore.connect(cluster.cluster_file, timeout=120)
    killed_server, paused_server = cluster.list_members()[:2]
    cluster.kill_nodes([killed_server])
    cluster.run_command("expand", "--servers", SCALE.server_count)
    cluster.start_nodes([killed_server])
    cluster.wait_until_healthy()
    cluster.pause_nodes([paused_server])
    tables = create_trained_tables(client)
    with TrainingLoad(cluster.cluster_file) as training:
        training.wait_for_progress()
        cluster.resume_nodes()
        assert cluster.get_status()["groups"][1]["commits"] > 0
        cluster.wait_until_repaired()
        with cluster.inject_faults(generator):
            training.wait_for_progress()
        cluster.kill_nodes(cluster.list_nodes())
        cluster.run_command("up")
        training.wait_for_progress()
    counts = read_counts(tables)
    training.check_all_steps(counts)
    check_recovery_sets(cluster, dict(zip(TABLE_NAMES, counts, strict=True)))
    new_run.check_promises()
