"""Tables migrate under recorded load, while leaders and servers on both sides fail."""

import random
import subprocess

import batchstore
from fault_run import FaultRun, print_figures
from fault_scale import SCALE
from recorder import RECORDED_TABLE_NAMES
from support.local_cluster import EXECUTABLE, wait_until
from training_load import TABLE_NAMES, TrainingLoad, check_recovery_sets, create_trained_tables, read_counts

OTHER_POOL = "other"


def start_two_pools(run: FaultRun) -> batchstore.Client:
    """Both have one group of the same code, so that FaultCluster.parameters describes both."""
    server_count = SCALE.server_count // 2
    pool = f"{OTHER_POOL}={server_count}:{SCALE.two_group_code}"
    run.start_cluster("--pool", pool, code=SCALE.two_group_code, server_count=server_count)
    run.start_recorder()
    return batchstore.connect(run.cluster.cluster_file, timeout=120)


def test_migrations_survive_takeovers_and_f_lost_disks_on_both_sides(new_run: FaultRun) -> None:
    client = start_two_pools(new_run)
    cluster, generator = new_run.cluster, random.Random(11)
    new_run.recorder.start_reader()
    trained_tables = create_trained_tables(client)
    recorded_tables = [client.open_table(name) for name in RECORDED_TABLE_NAMES]
    with TrainingLoad(cluster.cluster_file) as training:
        for pool in (OTHER_POOL, "default"):
            for tables in zip(trained_tables, recorded_tables, strict=True):
                training.wait_for_progress()
                with cluster.inject_faults(generator):
                    for table in generator.sample(tables, len(tables)):
                        table.migrate(pool)
                assert [table.pool for table in tables] == [pool, pool]
                new_run.recorder.wait_for_progress()
        training.wait_for_progress()
    counts = read_counts(trained_tables)
    training.check_all_steps(counts)
    check_recovery_sets(cluster, dict(zip(TABLE_NAMES, counts, strict=True)))
    new_run.check_promises()


def test_the_cluster_ends_a_migration_whose_caller_is_killed(new_run: FaultRun) -> None:
    client = start_two_pools(new_run)
    name, generator = RECORDED_TABLE_NAMES[0], random.Random(12)
    table = client.open_table(name)
    pools = []
    for _ in range(SCALE.random_fault_count):
        pool = OTHER_POOL if table.refresh_info().pool == "default" else "default"
        command = (
            EXECUTABLE,
            "table",
            "migrate",
            "--cluster",
            new_run.cluster.cluster_file,
            name,
            "--pool",
            pool,
        )
        with subprocess.Popen(command) as process:
            try:
                assert process.wait(generator.uniform(0.2, 1.5)) == 0
            except subprocess.TimeoutExpired:
                process.kill()
        new_run.recorder.wait_for_progress()
        pools.append(table.refresh_info().pool)
    print_figures("pools after each kill", pools)
    list_command = (EXECUTABLE, "table", "list", "--cluster", new_run.cluster.cluster_file)
    wait_until(lambda: b"migrating" not in subprocess.check_output(list_command), "no migration is left")
    new_run.check_promises()
