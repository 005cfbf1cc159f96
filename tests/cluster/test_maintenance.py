"""`cluster drain`, `undrain`, `replace` and `restart`."""

from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def test_drain_and_undrain_under_load(start_cluster):
    cluster = start_cluster(7)
    with assert_no_failed_lookup(cluster.cluster_file):
        assert "no running spare" in cluster.get_error("replace", "server-1")
        assert not cluster.get_node("server-1")["drained"]

        cluster.run_command("drain", "server-1")
        assert cluster.get_node("server-1").items() >= {"drained": True, "state": "catching_up"}.items()
        assert cluster.get_status()["groups"][0]["current_t"] == 3
        assert "would exceed the limit of 1" in cluster.get_error("restart")

        cluster.run_command("undrain", "server-1")
        assert cluster.get_node("server-1").items() >= {"drained": False, "state": "in_sync"}.items()


def test_replace_rebuilds_the_position_on_a_spare(cluster):
    rows = import_random_table(cluster.cluster_file)
    assert "holds no position" in cluster.get_error("replace", "server-7")
    assert "has the role etcd" in cluster.get_error("drain", "etcd-0")
    with assert_no_failed_lookup(cluster.cluster_file):
        cluster.run_command("replace", "server-2")
    assert cluster.get_node("server-7").items() >= {"position": 2, "state": "in_sync"}.items()
    assert cluster.get_node("server-2").items() >= {"drained": True, "state": "spare"}.items()
    cluster.run_command("stop-node", "server-2")
    assert_table_equals(cluster.cluster_file, rows)


def test_rolling_restart_under_load_replaces_every_process(cluster):
    old_pids = {node["pid"] for node in cluster.list_nodes()}
    assert "at most 1 servers" in cluster.get_error("restart", "--parallel", 2)
    with assert_no_failed_lookup(cluster.cluster_file):
        cluster.run_command("restart")
    new_pids = {node["pid"] for node in cluster.list_nodes()}
    assert new_pids.isdisjoint(old_pids | {None})
    assert len(cluster.list_nodes(state="in_sync")) == 7


def test_parallel_restart_counts_a_stopped_server_against_the_limit(start_cluster):
    cluster = start_cluster(15)
    cluster.run_command("stop-node", "server-14")
    with assert_no_failed_lookup(cluster.cluster_file):
        progress = cluster.run_command("restart", "--parallel", 3).stderr
    assert "skipping server-14" in progress
    assert max(line.count("server-") for line in progress.splitlines()) == 2
