"""Reading results over HTTP and through the Python client, from a real cluster."""

from concurrent.futures import ThreadPoolExecutor

import jsonschema
import msgspec
import numpy as np
import pandas
import pytest
from prometheus_client.parser import text_string_to_metric_families

from tdopf.api.errors import ExpiredError, NotFoundError
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.opendss.importer import import_circuit
from tdopf.formats.opendss.replay import replay_setpoints
from testbed.cluster import wait_until
from testbed.grids import FEEDER_FIXTURES, write_grid_directory
from testbed.service import (
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    open_http,
    publish_forecast,
    run_forecast,
    write_grid,
)

COLUMNS = {
    "buses": ["bus", "vm_pu", "va_deg", "price_per_mwh"],
    "generators": ["gen", "bus", "p_mw", "q_mvar", "vm_pu"],
    "boundaries": ["feeder", "bus", "vm_pu", "p_mw", "q_mvar"],
    "ders": ["feeder", "element", "p_kw", "q_kvar"],
    "devices": ["feeder", "element", "setting"],
    "nodes": ["feeder", "node", "vm_pu", "va_deg"],
}
LOAD_SCALE = 0.9


@pytest.fixture(scope="module")
def result(client, tmp_path_factory):
    """The only result of the grid named "solved", from a forecast given as a data frame."""
    client.add_grid(write_grid(tmp_path_factory.mktemp("grid"), "solved"))
    forecast = pandas.DataFrame({"feeder": [None, "*"], "element": ["bus.*", "load.*"], "scale": LOAD_SCALE})
    return publish_forecast(client, "solved", 0, forecast)


@pytest.mark.parametrize("name", COLUMNS)
def test_table_has_its_columns_and_the_same_bytes_on_every_gateway(cluster, result, name):
    table = result.read_table(name)
    assert list(table.columns[: len(COLUMNS[name])]) == COLUMNS[name]
    assert len(table) > 0
    with open_http(cluster, cluster.tokens.read, gateway_index=1) as http:
        response = http.get(f"/v1/grids/solved/results/2025-06-21T12:00:00+02:00/{name}.parquet")
    assert response.content == result.read_file(f"{name}.parquet")


def test_latest_is_the_summary_with_staleness(http, client, result):
    expected = msgspec.json.decode(result.read_file("summary.json")) | {
        "stale": False,
        "stale_reason": None,
        "revision": 0,
    }
    assert http.get("/v1/grids/solved/latest").json() == expected
    assert msgspec.json.decode(msgspec.json.encode(client.get_latest("solved"))) == expected


def test_every_read_operation_matches_the_openapi_document(client, http, result):
    client.update_policy("solved", screens_contingencies=True)
    assert result.get_contingencies(wait=60).status == "completed"
    client.wait_for_batch(client.submit_batch("solved", [b"feeder,element\n"], batch_id="b"))
    document = http.get("/openapi.json").json()
    for path, operations in document["paths"].items():
        if "get" in operations and not path.endswith("/initial-state"):  # This grid has no ramp or move limits.
            file = "outages.parquet" if "/contingencies/" in path else "summary.json"
            names = {"feeder": "radial", "file": file, "name": "buses", "batch": "b", "scope": "read"}
            times = dict.fromkeys(("start", "end"), result.case.case_id)
            query = {"element": "feeder.radial", **times} if path.endswith("/series") else {}
            response = http.get(path.format(grid="solved", time="latest", base="latest", **names), params=query)
            if "204" in operations["get"]["responses"]:
                assert (response.status_code, "ETag" in response.headers) == (204, True), path
                continue
            assert response.status_code == 200, path
            media_type = response.headers["Content-Type"].split(";")[0]
            schema = operations["get"]["responses"]["200"]["content"][media_type]["schema"]
            if media_type == "application/json":
                jsonschema.validate(response.json(), schema | {"components": document["components"]})


def test_one_feeder_has_the_same_values_as_the_full_tables(result):
    setpoints, profile = result.get_feeder_setpoints("Regulators"), result.get_voltage_profile("REGULATORS")
    views = {"boundaries": [setpoints], "ders": setpoints.ders, "devices": setpoints.devices, "nodes": profile.nodes}
    for name, rows in views.items():
        table = result.read_table(name).query("feeder == 'regulators'")
        for column in COLUMNS[name][1:]:
            assert [getattr(row, column) for row in rows] == table[column].tolist() != []
    depths = {node.node.split(".")[0]: node.depth for node in profile.nodes}
    assert depths == {"sourcebus": 0, "head": 1, "a": 2, "r": 3, "b": 4}


@pytest.mark.parametrize("name", ["missing", "..", "radial/voltages", "radial?x=1"])
def test_unknown_feeder_or_file_is_not_found(result, name):
    with pytest.raises(NotFoundError):
        result.get_feeder_setpoints(name)
    with pytest.raises(NotFoundError):
        result.read_file(name)


def test_binding_limits_are_filtered_by_feeder(result):
    groups = {feeder: result.list_binding_limits(feeder=feeder) for feeder in ("", "radial", "regulators")}
    assert sum(group.total_count for group in groups.values()) == len(result.read_table("limits"))
    assert all(limit.feeder == (feeder or None) for feeder, group in groups.items() for limit in group.limits)
    assert ("voltage_min", 0.95) in [(limit.limit, limit.bound) for limit in groups["regulators"].limits]
    assert len(result.list_binding_limits(limit=1).limits) == 1


@pytest.mark.parametrize("feeder", ["radial", "regulators"])
def test_opendss_export_reproduces_the_result_in_the_engine(result, feeder):
    replay = replay_setpoints(FEEDER_FIXTURES[feeder], result.export_opendss(feeder))
    setpoints = result.get_feeder_setpoints(feeder)
    assert (replay.draw_mw, replay.draw_mvar) == pytest.approx((setpoints.p_mw, setpoints.q_mvar), abs=1e-4)
    voltage_pu = np.abs(replay.get_voltage_pu(import_circuit(FEEDER_FIXTURES[feeder]).circuit))
    assert voltage_pu == pytest.approx([node.vm_pu for node in result.get_voltage_profile(feeder).nodes], abs=1e-6)


def test_scripts_of_many_feeders_arrive_in_order(result):
    names = [feeder.name for feeder in result.list_feeders()]
    assert list(result.export_opendss_scripts(names)) == list(map(result.export_opendss, names))


def test_matpower_export_has_the_forecast_and_the_feeder_draws(result):
    network = parse_matpower(result.export_matpower(), "export.m")
    expected_load_mw = 130 * LOAD_SCALE + result.read_table("boundaries")["p_mw"].sum()
    assert network.buses.load_mw.sum() == pytest.approx(expected_load_mw, abs=1e-6)


def test_progress_health_and_metrics_describe_the_solve(http, client, result):
    wait_until(lambda: client.get_progress("solved", result.case.case_id).phase == "finished")
    assert client.get_progress("solved", result.case.case_id).iterations == result.info.iterations != ()
    wait_until(lambda: not client.get_health().problems)
    assert client.get_health().grids["solved"].feeder_count == 2
    families = text_string_to_metric_families(http.get("/metrics").text)
    samples = {(sample.name, *sample.labels.values()): sample.value for family in families for sample in family.samples}
    assert samples["tdopf_latest_stale", "solved"] == 0
    assert samples["tdopf_latest_objective_dollars_per_hour", "solved"] == result.summary.objective
    assert samples["tdopf_request_duration_seconds_count", "submit_forecast", "202"] >= 1


def test_etag_and_long_poll_follow_results_and_staleness(http, client, grid):
    assert client.wait_for_latest(grid, timeout=0.1) is None
    with pytest.raises(NotFoundError):
        client.wait_for_latest("unknown")
    with ThreadPoolExecutor(1) as executor:
        first = executor.submit(http.get, f"/v1/grids/{grid}/latest?wait=100")
        publish_forecast(client, grid, 0)
        headers = {"If-None-Match": first.result().headers["ETag"]}
        assert http.get(f"/v1/grids/{grid}/latest", headers=headers).status_code == 304
        assert http.get(f"/v1/grids/{grid}/latest?wait=0.1", headers=headers).status_code == 304

        second = executor.submit(http.get, f"/v1/grids/{grid}/latest?wait=100", headers=headers)
        publish_forecast(client, grid, 1)
        assert second.result().json()["forecast_time"] == format_interval(1)

        fresh = client.get_latest(grid)
        assert client.wait_for_latest(grid, fresh, timeout=0.1) is None
        stale = executor.submit(client.wait_for_latest, grid, fresh, timeout=100)
        client.update_policy(grid, interval_seconds=0.5)
        assert (stale.result().digest, stale.result().stale) == (fresh.digest, True)


def test_failure_and_missed_deadline_leave_the_previous_result_stale(client, grid):
    digest = publish_forecast(client, grid, 0).summary.digest
    failed = run_forecast(client, grid, 1, INFEASIBLE_FORECAST)
    assert failed.status == "failed"
    assert all(text in failed.reason for text in ("infeasible", "radial", "line."))
    latest = client.get_latest(grid)
    assert (latest.digest, latest.stale) == (digest, True)
    assert failed.reason in latest.stale_reason
    violations = client.list_violations(grid, failed.case_id, limit=1)
    assert violations.total_count == failed.violation_count > 1
    assert [(row.feeder, row.limit, row.value > row.bound) for row in violations.limits] == [
        ("radial", "current_max", True)
    ]
    assert violations.limits[0].element in failed.reason
    assert client.list_violations(grid, failed.case_id, feeder="").total_count == 0
    assert client.list_violations(grid, format_interval(0)).total_count == 0

    assert run_forecast(client, grid, 2, deadline=0.001).status == "missed_deadline"
    assert "missed its deadline" in client.get_latest(grid).stale_reason
    with pytest.raises(NotFoundError):
        client.get_result(grid, format_interval(2))
    publish_forecast(client, grid, 3)
    assert not client.get_latest(grid).stale

    first_page = client.list_cases(grid, limit=3)
    assert [case.status for case in first_page] == ["published", "missed_deadline", "failed"]
    assert [case.case_id for case in client.list_cases(grid, before=first_page[-1].case_id)] == [format_interval(0)]


def test_retention_expires_node_voltages_first_and_never_the_latest_result(http, client, grid):
    old, latest = (publish_forecast(client, grid, index, encode_forecast(1 - index / 10)) for index in range(2))
    client.update_policy(grid, nodes_retention_seconds=0.001)
    assert http.get(f"/v1/grids/{grid}/results/{format_interval(0)}/nodes.parquet").status_code == 410
    assert client.get_result(grid, format_interval(0)).info.expired_files == ("nodes.parquet",)
    assert len(old.read_table("ders")) == 4

    policy = client.update_policy(grid, result_retention_seconds=0.002).policy
    assert (policy.result_retention_seconds, policy.nodes_retention_seconds) == (0.002, 0.001)
    with pytest.raises(ExpiredError):
        old.read_table("ders")
    with pytest.raises(ExpiredError):
        client.replay_case(grid, format_interval(0))
    assert client.get_case(grid, format_interval(0)).status == "published"
    assert len(latest.read_table("nodes")) > 0


def test_grid_without_feeders_is_a_plain_optimal_power_flow(client, tmp_path):
    client.add_grid(write_grid_directory(tmp_path, name="transmission-only"))
    result = publish_forecast(client, "transmission-only", 0, b"feeder,element,scale\n,bus.*,1\n")
    assert 130 < result.read_table("generators")["p_mw"].sum() < 132
    assert result.list_feeders() == []
    assert result.read_table("nodes").empty
