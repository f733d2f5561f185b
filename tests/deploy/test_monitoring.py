"""The alert rules and the Grafana dashboard, in promtool and in a Prometheus server that scrapes a real cluster."""

import json
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from string import Template

import httpx
import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tdopf.client import Client
from testbed.cluster import start_cluster, wait_until
from testbed.service import INFEASIBLE_FORECAST, open_http, publish_forecast, run_forecast, use_https, write_grid

DEPLOY_DIRECTORY = Path(__file__).parents[2] / "deploy"
ALERTS = (DEPLOY_DIRECTORY / "prometheus" / "alerts.yml").read_text()
DASHBOARD = (DEPLOY_DIRECTORY / "grafana-dashboard.json").read_text()
ALERT_TESTS_PATH = Path(__file__).with_name("alert_tests.yml")
VARIABLES = {"job": "tdopf", "grid": "north", "__rate_interval": "1m"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster whose grid has a result and a newer failure, so that every gauge has a value."""
    directory = tmp_path_factory.mktemp("monitoring")
    with start_cluster(directory) as cluster, Client(cluster.urls, cluster.tokens.admin, timeout=60) as client:
        client.add_grid(write_grid(directory / "grid", "north"))
        publish_forecast(client, "north", 0)
        assert run_forecast(client, "north", 1, INFEASIBLE_FORECAST).status == "failed"
        yield cluster


@pytest.fixture(scope="module")
def prometheus(cluster, tmp_path_factory):
    """A client of a server with the shipped configuration, whose one target is the cluster's HTTPS gateway."""
    if not shutil.which("prometheus"):
        pytest.skip("prometheus is not on PATH")
    directory = shutil.copytree(DEPLOY_DIRECTORY / "prometheus", tmp_path_factory.mktemp("server") / "prometheus")
    shutil.copy(cluster.directory.authority_certificate_path, directory / "ca.pem")
    (directory / "read-token").write_text(cluster.tokens.read)
    config_path = directory / "prometheus.yml"
    targets = f'targets: ["{cluster.config.get_node("gateway-1").address}"]'
    config_path.write_text(re.sub("targets: .*", targets, config_path.read_text()).replace("15s", "2s"))
    options = [f"--config.file={config_path}", f"--storage.tsdb.path={directory}", "--web.listen-address=127.0.0.1:0"]
    with use_https(cluster), psutil.Popen(["prometheus", *options]) as server:
        try:
            listener = wait_until(lambda: [item for item in server.net_connections() if item.status == "LISTEN"])[0]
            with httpx.Client(base_url=f"http://127.0.0.1:{listener.laddr.port}", trust_env=False) as session:
                wait_until(lambda: session.get("/-/ready").is_success)
                yield session
        finally:
            with suppress(psutil.NoSuchProcess):
                server.kill()


def run_query(prometheus, expression):
    reply = prometheus.get("/api/v1/query", params={"query": Template(expression).substitute(VARIABLES)}).json()
    assert reply["status"] == "success", (expression, reply)
    return reply["data"]["result"]


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool is not on PATH")
def test_alert_rules_pass_their_unit_tests():
    subprocess.run(["promtool", "check", "rules", DEPLOY_DIRECTORY / "prometheus" / "alerts.yml"], check=True)
    subprocess.run(["promtool", "test", "rules", ALERT_TESTS_PATH], check=True)


def test_every_alert_has_a_unit_test_and_is_in_the_manual():
    names = set(re.findall(r"- alert: (\w+)", ALERTS))
    assert set(re.findall(r"alertname: (\w+)\n +exp_alerts", ALERT_TESTS_PATH.read_text())) == names
    assert (
        set(re.findall(r"`(Tdopf\w+)`", (DEPLOY_DIRECTORY.parent / "docs/reference/monitoring.md").read_text()))
        == names
    )


def test_cluster_exports_every_queried_metric(cluster):
    with open_http(cluster, cluster.tokens.read) as session:
        session.get("/v1/health")  # The histogram has no sample before a gateway's first request.
        families = text_string_to_metric_families(session.get("/metrics").text)
    exported = {sample.name for family in families for sample in family.samples}
    assert set(re.findall(r"tdopf_\w+", ALERTS + DASHBOARD)) - exported == set()


def test_every_dashboard_query_returns_data(prometheus):
    dashboard = json.loads(DASHBOARD)
    for panel in dashboard["panels"]:
        for target in panel["targets"]:
            series = wait_until(lambda target=target: run_query(prometheus, target["expr"]))
            labels = set(re.findall(r"{{(\w+)}}", target["legendFormat"]))
            assert all(set(item["metric"]) == labels for item in series), target
    for variable in dashboard["templating"]["list"][1:]:
        selector, label = re.fullmatch(r"label_values\((.*), (\w+)\)", variable["query"]).groups()
        assert {item["metric"][label] for item in run_query(prometheus, selector)} == {VARIABLES[variable["name"]]}


def test_failed_forecast_raises_the_stale_alert(prometheus):
    (alert,) = wait_until(lambda: run_query(prometheus, 'ALERTS{alertname="TdopfResultStale", alertstate="firing"}'))
    assert alert["metric"]["grid"] == "north"
    groups = prometheus.get("/api/v1/rules").json()["data"]["groups"]
    assert [rule["name"] for group in groups for rule in group["rules"] if rule["health"] == "err"] == []
