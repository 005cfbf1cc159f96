"""Metrics, alert rules and the dashboard, against promtool and a real Prometheus."""

import json
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import batchstore
import pytest
from support.local_cluster import REPOSITORY, wait_until
from support.planned_cluster import choose_loopback_hosts, plan_cluster
from support.workload import run_bench

DASHBOARD_FILE = REPOSITORY / "deploy/grafana/dashboard.json"
ALERTS_FILE = REPOSITORY / "deploy/prometheus/alerts.yml"
METRIC_NAME = r"\bbatchstore_(?:server|coordinator|gateway|witness|group)_[a-z_]+"


def fetch_text(url):
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=60) as response:
        return response.read().decode()


def scrape_node(node):
    return fetch_text(f"http://{node['metrics_address']}/metrics")


def run_promtool(*arguments, **options):
    result = subprocess.run(["promtool", *arguments], capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr


@pytest.fixture(scope="module")
def planned_cluster(tmp_path_factory):
    (host,) = choose_loopback_hosts(1)
    cluster = plan_cluster(tmp_path_factory.mktemp("metrics"), f"{host} 7\n", "--gateways", 1)
    try:
        cluster.run_command("start-host", host)
        cluster.wait_until_healthy()
        run_bench(cluster.cluster_file)
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def query_prometheus(planned_cluster, tmp_path):
    """Runs Prometheus with the plan's configuration, at a shorter scrape interval."""
    config_file = planned_cluster.directory / "prometheus/prometheus.yml"
    config_file.write_text(config_file.read_text().replace("15s", "1s"))
    address = f"{choose_loopback_hosts(1)[0]}:9090"

    def run_query(expression):
        try:
            reply = fetch_text(f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}")
        except urllib.error.URLError as error:
            # While Prometheus starts, it refuses connections and then answers 503.
            if getattr(error, "code", 503) != 503:
                raise
            return []
        return [float(sample["value"][1]) for sample in json.loads(reply)["data"]["result"]]

    arguments = [f"--config.file={config_file}", f"--storage.tsdb.path={tmp_path}", "--log.level=warn"]
    with subprocess.Popen(["prometheus", *arguments, f"--web.listen-address={address}"]) as process:
        yield run_query
        process.terminate()


def test_writes_that_wait_for_etcd_show_in_the_status_and_the_metrics(start_cluster):
    cluster = start_cluster(7, "--metrics")
    (leader,) = cluster.list_nodes(state="leader")
    cluster.run_command("stop-node", "etcd-0")
    cluster.signal_node("server-3")
    wait_until(
        lambda: re.search(r"^batchstore_group_accepts_writes\S* 0", scrape_node(leader), re.M),
        "the metric is 0",
    )
    assert "read-only" in cluster.run_command("status", check=False).stdout


def test_status_and_metrics_say_when_tokens_are_the_limit(start_cluster):
    cluster = start_cluster(7, "--read-budget", 200, "--metrics")
    table = batchstore.connect(cluster.cluster_file, cache_bytes=0).create_table("slow", rows=10**6, dim=1)

    def get_group():
        return cluster.get_status()["groups"][0]

    assert (get_group()["token_limited"], cluster.get_status()["warnings"]) == (False, [])
    assert "set-read-budget" not in cluster.run_command("status").stdout
    lookup = table.prefetch(range(10**5), timeout=300)
    wait_until(lambda: get_group()["token_limited"], "the group is limited by its tokens")
    (warning,) = cluster.get_status()["warnings"]
    assert re.search(r"read budget of 200 .* group 0 granted \d+%.*`cluster set-read-budget`", warning)
    assert "`cluster set-read-budget`" in cluster.run_command("status").stdout
    (leader,) = cluster.list_nodes(state="leader")
    assert (
        float(re.search(r"^batchstore_group_token_use_ratio\S* (\S+)", scrape_node(leader), re.M)[1]) >= 0.75
    )
    lookup.cancel()
    wait_until(lambda: get_group()["token_use_percent"] == 0, "the token use is 0 again")


def test_promtool_accepts_the_metrics_and_the_configuration(planned_cluster):
    for state in ("in_sync", "leader", "standby", "up"):
        text = scrape_node(planned_cluster.list_nodes(state=state)[0])
        assert ("batchstore_group_batch_size" in text) == (state == "leader")
        run_promtool("check", "metrics", input=text)
    run_promtool("check", "metrics", input=scrape_node(planned_cluster.get_node("witness-0")))
    run_promtool("check", "config", planned_cluster.directory / "prometheus/prometheus.yml")


def test_alerts_fire_on_the_conditions_that_they_describe():
    run_promtool("test", "rules", Path(__file__).with_name("alert_tests.yml"))


def test_alerts_dashboard_and_manual_name_the_metrics_that_exist(planned_cluster):
    text = "".join(scrape_node(node) for node in planned_cluster.list_nodes() if node["role"] != "etcd")
    for path in (ALERTS_FILE, DASHBOARD_FILE):
        names = set(re.findall(METRIC_NAME, path.read_text()))
        assert names
        assert names <= set(re.findall(METRIC_NAME, text))
    documented_names = set(re.findall(METRIC_NAME, (REPOSITORY / "docs/metrics.md").read_text()))
    assert documented_names == set(re.findall(f"# TYPE ({METRIC_NAME})", text))


def test_prometheus_agrees_with_the_status_and_answers_every_panel(planned_cluster, query_prometheus):
    wait_until(lambda: query_prometheus("sum(up)") == [11], "all nodes are scraped")
    status = planned_cluster.get_status()
    served_count = sum(node["symbols_served"] for node in status["nodes"])
    assert served_count > 0
    assert query_prometheus("sum(batchstore_server_symbols_served_total)") == [served_count]
    assert query_prometheus("sum(batchstore_server_read_latency_seconds_count)")[0] > 0

    for panel in json.loads(DASHBOARD_FILE.read_text())["panels"]:
        for target in panel["targets"]:
            query = target["expr"].replace("$cluster", status["cluster_id"]).replace("$__rate_interval", "1m")
            wait_until(lambda query=query: query_prometheus(query), f"{query} has a result")

    planned_cluster.run_command("stop-node", "server-0")
    wait_until(lambda: query_prometheus("batchstore_group_batch_size") == [3], "t' is 3")
    pending_alert = 'ALERTS{alertname="BatchstoreNodeDown", node="server-0"}'
    wait_until(lambda: query_prometheus(pending_alert), "the alert is pending")
    planned_cluster.run_command("start-node", "server-0", "--wait")
