"""The cluster commands on clusters with several pools."""

import json
import re
import shutil
from collections import Counter
from pathlib import Path

import pytest
from support.local_cluster import TOLERANT_TIMING, Cluster, get_error, run_batchstore
from support.planned_cluster import plan_cluster
from support.table_commands import make_matrix, save_array
from support.workload import assert_no_failed_lookup, assert_table_equals, import_random_table


def import_into_pool(cluster, pool):
    """Creates a table that is named after `pool`, and returns its rows."""
    rows = make_matrix(300 + len(pool))
    path = save_array(cluster.directory / "rows.npy", rows)
    run_batchstore("import", "--cluster", cluster.cluster_file, pool, path, "--pool", pool)
    return rows


def describe_pools(cluster):
    pools = cluster.get_status()["pools"]
    return {
        pool["name"]: (pool["code"], pool["servers"], pool["groups"], pool["read_budget"]) for pool in pools
    }


def test_each_pool_enforces_its_own_read_budget(start_cluster):
    cluster = start_cluster(7, "--read-budget", 3000, "--pool", "training=3:replica3:800", "--audit-log")
    assert describe_pools(cluster) == {
        "default": ("simplex7", 7, [0], 3000),
        "training": ("replica3", 3, [1], 800),
    }
    assert "pool training, code replica3" in cluster.run_command("status").stdout
    for pool, token_rate in (("default", 7 * 3000), ("training", 3 * 800)):
        result = run_batchstore(
            *(
                "bench",
                "--cluster",
                cluster.cluster_file,
                "--pool",
                pool,
                "--rows",
                20_000,
                "--row-bytes",
                64,
            ),
            *("--cache-bytes", 0, "--batch", 1, "--in-flight", 32, "--seconds", 2, "--json"),
        )
        report = json.loads(result.stdout)
        assert (report["wrong_rows"], report["token_roofline"]) == (0, token_rate)
        assert 0 < report["rows_per_second"] <= 1.1 * token_rate
    audit = json.loads(cluster.run_command("audit", "--json").stdout)
    assert (audit["servers"], audit["over_budget_symbols"], audit["unbudgeted_symbols"]) == (10, 0, 0)
    cluster.run_command("set-read-budget", "--pool", "training", 0)
    assert [fields[-1] for fields in describe_pools(cluster).values()] == [3000, 0]
    assert "its pools are: default, training" in cluster.get_error("set-read-budget", "--pool", "other", 1)


def test_a_serving_cluster_gains_a_pool_and_each_pool_grows(start_cluster):
    cluster = start_cluster(7, "--read-budget", 5000, "--gateways", 1)
    tables = {"items": import_random_table(cluster.cluster_file)}
    assert "its pools are: default" in cluster.get_error("expand", "--pool", "training", "--servers", 3)
    with assert_no_failed_lookup(cluster.cluster_file):
        for _ in range(2):  # A repetition changes nothing.
            cluster.run_command("expand", "--pool", "training=3:replica3:0")
        cluster.run_command("expand", "--servers", 14)
        cluster.run_command("expand", "--pool", "training", "--servers", 7)
    assert "has the code replica3" in cluster.get_error("expand", "--pool", "training=9:replica2")
    assert "would be removed" in cluster.get_error("expand", "--pool", "training", "--servers", 4)
    assert describe_pools(cluster) == {
        "default": ("simplex7", 14, [0, 2], 5000),
        "training": ("replica3", 7, [1, 3], 0),
    }
    tables |= {pool: import_into_pool(cluster, pool) for pool in ("default", "training")}
    cluster.run_command("down")
    cluster.run_command("up", "--servers", 14, "--pool", "training=7:replica3")
    assert "has 7 servers, not 3" in cluster.get_error("up", "--pool", "training=3:replica3")
    for name, rows in tables.items():
        assert_table_equals(cluster.cluster_file, rows, name)
    assert all(node["symbols_served"] > 0 for node in cluster.list_nodes(state="in_sync", pool="training"))


def test_a_rolling_restart_covers_pools_of_different_sizes(start_cluster):
    cluster = start_cluster(2, "--pool", "training=3:replica3")
    rows = import_into_pool(cluster, "training")
    process_ids = {node["pid"] for node in cluster.list_nodes()}
    cluster.run_command("restart")
    assert process_ids.isdisjoint(node["pid"] for node in cluster.list_nodes())
    assert_table_equals(cluster.cluster_file, rows, "training")


def test_an_expansion_by_a_pool_can_be_undone_before_it_starts(start_cluster):
    cluster = start_cluster(3)
    cluster.run_command("expand", "--pool", "mistake=4:replica2", "--plan-only")
    cluster.run_command("expand", "--pool", "mistake=3:replica3")
    assert describe_pools(cluster)["mistake"][:3] == ("replica3", 3, [1])


def test_without_a_default_pool_tables_go_to_the_first(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        cluster.run_command("up", "--pool", "first=3", "--pool", "second=2:replica2", *TOLERANT_TIMING)
        import_random_table(cluster.cluster_file)
        run_batchstore(
            "table",
            "create",
            "--cluster",
            cluster.cluster_file,
            "other",
            "--rows",
            5,
            "--dim",
            2,
            "--pool",
            "second",
        )
        listing = json.loads(
            run_batchstore("table", "list", "--cluster", cluster.cluster_file, "--json").stdout
        )
        assert {table["name"]: table["pool"] for table in listing["tables"]} == {
            "items": "first",
            "other": "second",
        }
        lines = run_batchstore("table", "list", "--cluster", cluster.cluster_file).stdout.splitlines()
        assert [line.split()[3:] for line in lines] == [
            ["POOL", "NAME"],
            ["first", "items"],
            ["second", "other"],
        ]
    finally:
        cluster.destroy()


def test_up_starts_the_other_pools_if_one_cannot_start(start_cluster):
    cluster = start_cluster(3, "--pool", "training=3:replica3")
    rows = import_into_pool(cluster, "training")
    servers = cluster.list_nodes(role="server", pool="default")
    cluster.run_command("down")
    for server in servers:
        shutil.rmtree(server["data_dir"])
        Path(server["data_dir"]).touch()
    error = cluster.get_error("up")
    assert "keeps running" in error
    assert "pool 'default' cannot start" in error
    assert [pool["serving"] for pool in cluster.get_status()["pools"]] == [False, True]
    assert_table_equals(cluster.cluster_file, rows, "training")


def test_the_metadata_of_all_pools_is_rebuilt(start_cluster):
    cluster = start_cluster(3, "--pool", "archive=7:simplex7")
    tables = {pool: import_into_pool(cluster, pool) for pool in ("default", "archive")}
    etcd_directory = cluster.get_node("etcd-0")["data_dir"]
    cluster.run_command("down")
    shutil.rmtree(etcd_directory)
    cluster.run_command("rebuild-metadata")
    cluster.run_command("up")
    for name, rows in tables.items():
        assert_table_equals(cluster.cluster_file, rows, name)


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        (["--pool", "training"], "is not NAME=SERVERS:SPEC"),
        (["--pool", "a b=3"], "the name must be"),
        (["--pool", "a=0"], "server count '0'"),
        (["--pool", "a=3:replica3:fast"], "read budget 'fast'"),
        (["--pool", "a=3:simplex7"], "pool 'a': code 'simplex7' needs at least 7 servers"),
        (["--pool", "a=3", "--pool", "a=3"], "pool 'a' is given twice"),
        (["--pool", "default=3", "--servers", 3], "names the pool 'default'"),
        (["--pool", "a=3", "--code", "replica3"], "which has no servers"),
        (["--pool", "a=8000", "--pool", "b=8000"], "at most 8192"),
    ],
)
def test_up_refuses_a_bad_pool(tmp_path, options, expected_message):
    assert expected_message in Cluster(tmp_path).get_error("up", *options)
    assert not (tmp_path / "cluster.toml").exists()


def test_plan_spreads_each_pool_over_the_hosts(tmp_path):
    host_file = tmp_path / "hosts.txt"
    host_file.write_text("".join(f"h{index} 3 r{index % 3}\n" for index in range(9)))
    arguments = ("cluster", "plan", host_file, "--dir", tmp_path / "plan", "--json")
    assert "the pools need 28 servers, but the hosts have 27" in get_error(
        *arguments, "--pool", "training=28"
    )
    plan = json.loads(run_batchstore(*arguments, "--pool", "training=9:replica3").stdout)
    pools = [(pool["name"], pool["code"], pool["servers"]) for pool in plan["pools"]]
    assert pools == [("default", "simplex15", 18), ("training", "replica3", 9)]
    servers = re.findall(
        r'name = "server-\d+"\naddress = "(h\d):\d+"\ngroup = (\d)',
        (tmp_path / "plan/cluster.toml").read_text(),
    )
    assert Counter(servers) == {
        (f"h{index}", group): count for index in range(9) for group, count in (("0", 2), ("1", 1))
    }


def test_deploy_starts_all_pools_and_expand_adds_one_on_its_own_hosts(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} 2\n" for host in hosts[:3])
    cluster = plan_cluster(tmp_path, host_list, "--pool", "training=3:replica2")
    cluster.run_command("deploy", *ssh_option)
    (tmp_path / "hosts.txt").write_text(host_list + "".join(f"{host} 1\n" for host in hosts[3:]))
    cluster.run_command(
        "expand", "--hosts", tmp_path / "hosts.txt", "--pool", "fast", "--code", "replica3", *ssh_option
    )
    assert {node["address"].split(":")[0] for node in cluster.list_nodes(role="server", pool="fast")} == set(
        hosts[3:]
    )
    for pool in ("default", "training", "fast"):
        assert_table_equals(cluster.cluster_file, import_into_pool(cluster, pool), pool)


def test_a_host_with_servers_of_two_pools_is_removed(tmp_path, hosts, ssh_option):
    host_list = "".join(f"{host} 2\n" for host in hosts[:3])
    cluster = plan_cluster(tmp_path, host_list, "--pool", "training=3:replica2")
    cluster.run_command("deploy", *ssh_option)
    tables = {pool: import_into_pool(cluster, pool) for pool in ("default", "training")}
    for server_count, pool in enumerate(tables, 1):
        assert "spare" in cluster.get_error("remove-host", hosts[0], *ssh_option)
        (tmp_path / "hosts.txt").write_text(f"{host_list}{hosts[3]} {server_count}\n")
        cluster.run_command("expand", "--hosts", tmp_path / "hosts.txt", "--pool", pool, *ssh_option)
    cluster.run_command("remove-host", hosts[0], *ssh_option)
    assert not any(node["address"].startswith(f"{hosts[0]}:") for node in cluster.list_nodes())
    for name, rows in tables.items():
        assert_table_equals(cluster.cluster_file, rows, name)
