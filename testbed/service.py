"""A two-feeder grid, forecasts for it, and ways to reach a running cluster as a user does."""

import json
import os
import subprocess
import sys
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import httpx
from msgspec.structs import replace

from tdopf.model.forecast_time import format_time
from testbed.grids import FEEDER_FIXTURES, write_grid_directory

FEEDER_ROWS = (
    {"feeder": "radial", "bus": 2, "model": FEEDER_FIXTURES["radial"]},
    {
        "feeder": "regulators",
        "bus": 3,
        "model": FEEDER_FIXTURES["regulators"],
        "source_ratio": 0.98,
    },
)
DER_COST_ROWS = ({"feeder": "*", "element": "generator.*", "cost_per_mwh": 10},)
INFEASIBLE_FORECAST = b"feeder,element,ampacity_scale\nradial,limits,0.05\n"


def write_grid(directory, name, feeder_rows=FEEDER_ROWS, **settings):
    return write_grid_directory(directory, feeder_rows=feeder_rows, der_cost_rows=DER_COST_ROWS, name=name, **settings)


def write_group_tables(directory):
    """Write a reserve zone and an interface for the network of ``write_grid``, and return their settings."""
    tables = {
        "reserve_zones": "zone,requirement_mw\nsystem,50\n",
        "reserve_offers": "zone,element,reserve_cost_per_mwh\nsystem,gen.*,2\n",
        "interfaces": "interface,flow_max_mw\nexport,500\n",
        "interface_branches": "interface,element\nexport,branch.1\nexport,branch.2\n",
    }
    for key, text in tables.items():
        (directory / f"{key}.csv").write_text(text)
    return {key: f"{key}.csv" for key in tables}


def encode_forecast(load_scale=1.0):
    return f"feeder,element,scale\n,bus.*,{load_scale}\n*,load.*,{load_scale}\n".encode()


def format_interval(index):
    return format_time(datetime(2025, 6, 21, 10, tzinfo=UTC) + timedelta(minutes=5 * index))


def run_forecast(client, grid, interval_index, forecast=None, **options):
    """Submit a forecast and return its finished case."""
    table = encode_forecast() if forecast is None else forecast
    return client.wait_for_case(client.submit_forecast(grid, table, format_interval(interval_index), **options))


def wait_for_result(client, case):
    case = client.wait_for_case(case)
    assert case.status == "published", case.reason
    return client.get_result(case.grid, case.case_id)


def publish_forecast(client, grid, interval_index, forecast=None):
    return wait_for_result(client, run_forecast(client, grid, interval_index, forecast))


def open_http(cluster, token=None, gateway_index=0):
    headers = {"Authorization": f"Bearer {token or cluster.tokens.admin}"}
    return httpx.Client(base_url=cluster.urls[gateway_index], headers=headers, timeout=120)


def read_if_match(http, grid):
    return {"If-Match": http.get(f"/v1/grids/{grid}/etag").raise_for_status().headers["ETag"]}


@contextmanager
def reconfigure_gateway(cluster, **changes):
    """Restart gateway-1 with ``changes`` to the cluster's configuration, and undo both on exit."""

    def apply_config(config):
        cluster.stop_node("gateway-1")
        cluster.directory.write_config(replace(config, revision=cluster.config.revision + 1))
        cluster.start_node("gateway-1")

    original = cluster.config
    apply_config(replace(original, **changes))
    try:
        yield
    finally:
        apply_config(original)


def use_https(cluster):
    """Return a context in which gateway-1 serves HTTPS."""
    nodes = tuple(replace(node, https=node.name == "gateway-1") for node in cluster.config.nodes)
    return reconfigure_gateway(cluster, nodes=nodes)


def run_tdopf(*arguments, cluster=None, expected_status=0):
    """Run the command in a process of its own. With --json, return the decoded output; otherwise, all of the text."""
    environment = {name: value for name, value in os.environ.items() if name not in ("TDOPF_URL", "TDOPF_TOKEN")}
    if cluster:
        environment |= {"TDOPF_URL": ",".join(cluster.urls), "TDOPF_TOKEN": cluster.tokens.admin}
    command = [sys.executable, "-m", "tdopf", *map(str, arguments)]
    process = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert process.returncode == expected_status, process.stdout + process.stderr
    assert "Traceback" not in process.stderr
    return json.loads(process.stdout) if "--json" in arguments else process.stdout + process.stderr
