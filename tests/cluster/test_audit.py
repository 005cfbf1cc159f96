"""The audit log and `cluster audit`."""

import json
from pathlib import Path

from support.local_cluster import run_batchstore
from support.workload import run_bench


def test_overload_stays_within_the_budget_and_a_forged_entry_is_found(start_cluster):
    cluster = start_cluster(7, "--audit-log", "--read-budget", 200)
    assert run_bench(cluster.cluster_file, rate=3 * 7 * 200)["busy_replies"] > 0
    cluster.run_command("stop-node", "server-0")
    cluster.run_command("start-node", "server-0", "--wait")
    run_bench(cluster.cluster_file, rate=200)
    log_file = Path(cluster.get_node("server-0")["data_dir"] + ".audit")
    served_count = sum(node["symbols_served"] for node in cluster.list_nodes())
    cluster.run_command("down")

    report = json.loads(cluster.run_command("audit", "--json").stdout)
    assert (report["servers"], report["repeated_rounds"], report["over_budget_symbols"]) == (7, 0, 0)
    assert report["read_symbols"] > served_count > 0

    lines = log_file.read_text().splitlines(keepends=True)
    log_file.write_text("".join([*lines, lines[-1]]))
    result = run_batchstore("cluster", "audit", "--json", "--logs", log_file, check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["repeated_rounds"] == 1
    assert f"line {len(lines) + 1}: round" in result.stderr

    log_file.unlink()
    assert "No such file" in cluster.get_error("audit")


def test_audit_fails_without_logs(cluster):
    assert "audit_log is off" in cluster.get_error("audit")
