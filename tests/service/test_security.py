"""A grid with [security] on a running cluster."""

import csv
import re

import pandas
import pytest

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.result.decoding import decode_transmission_tables
from tdopf.model.contingency import OperatingPoint, list_outages
from tdopf.model.result import build_transmission_solution
from testbed.cluster import wait_until
from testbed.oracle.outages import solve_outage
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, wait_for_result, write_grid
from tests.support.secure_grids import OVERLOADED, UNRESOLVED, write_secure_grid


@pytest.fixture
def grid_directory(tmp_path):
    return write_secure_grid(tmp_path / "grid", tmp_path.name[-40:])


@pytest.fixture
def grid(client, grid_directory):
    return client.add_grid(grid_directory).grid.name


def find_overloads(result):
    """Return the MVA by outage and branch that lightsim2grid finds more than 1% above the rating after an outage."""
    network = parse_matpower(result.export_matpower(), "export")
    files = {f"{name}.parquet": result.read_file(f"{name}.parquet") for name in ("buses", "generators", "boundaries")}
    point = OperatingPoint(network, build_transmission_solution(decode_transmission_tables(files)))
    return {
        (outage.name, f"branch.{row + 1}"): flow_mva
        for outage in list_outages(network)
        if outage.name != "gen.1"
        for row, flow_mva in enumerate(solve_outage(point, outage)[1])
        if flow_mva > 1.01 * 0.7 * network.branches.rating_mva[row]
    }


def test_dispatch_is_secured_and_its_status_is_published(cluster, client, http, grid, grid_directory, tmp_path):
    def list_flags():
        return re.findall(rf'tdopf_latest_security_(\w+){{grid="{grid}"}} 1', http.get("/metrics").text)

    def list_warnings():
        return [warning for warning in client.get_health().warnings if f"grid {grid}, N-1" in warning]

    secure = publish_forecast(client, grid, 0)
    assert (secure.summary.security, secure.case.security, secure.summary.penalty_cost) == ("secure", "secure", 0)
    assert find_overloads(secure) == {} and list_flags() == []
    report, limits = secure.get_contingencies(), secure.read_table("security_limits")
    assert (report.status, report.summary.outage_count, report.violations) == ("completed", 5, ())
    assert [row.shadow_price for row in report.binding_outages] == limits["shadow_price"].tolist() != []
    assert secure.summary.security_details.binding_outage_count == limits["outage"].nunique()
    assert "Binding outage" in run_tdopf("contingencies", grid, "--output", tmp_path / "n-1", cluster=cluster)
    assert "secure; outages: 5, " in run_tdopf("latest", grid, cluster=cluster)

    overloaded = publish_forecast(client, grid, 1, OVERLOADED)
    violations = overloaded.read_table("security_violations")
    assert (
        client.get_latest(grid).security == "overloaded"
        and violations["is_priced"].all()
        and list_flags() == ["overloaded"]
    )
    assert violations.set_index(["outage", "element"])["value"].to_dict() == pytest.approx(
        find_overloads(overloaded), abs=0.1
    )
    comparison = overloaded.compare_with(secure)
    assert comparison.penalty_cost_change == overloaded.case.penalty_cost > 0
    (prices,) = [column for column in comparison.columns if column.table == "security_limits"]
    assert prices.largest[0].element == f"{violations['element'][0]} after {violations['outage'][0]}"
    overloaded.export_csv(tmp_path / "csv")
    assert len(pandas.read_csv(tmp_path / "csv" / "security_violations.csv")) == len(violations)

    (tmp_path / "forecast.csv").write_bytes(OVERLOADED)
    options = ("--forecast", tmp_path / "forecast.csv", "--json")
    overloaded.download_files(tmp_path / "downloaded")
    check = run_tdopf("verify", grid_directory, tmp_path / "downloaded", *options)
    assert (check["passed"], check["security"]) == (True, "overloaded")
    local = run_tdopf("solve", grid_directory, "--output", tmp_path / "local", "--contingencies", *options)
    assert local["penalty_cost"] == pytest.approx(overloaded.summary.penalty_cost, rel=1e-2)

    assert publish_forecast(client, grid, 2, UNRESOLVED).summary.security == "unresolved"
    assert list_flags() == ["unresolved"]
    assert wait_until(list_warnings)
    assert publish_forecast(client, grid, 3).summary.security == "secure"
    wait_until(lambda: not list_warnings())
    assert wait_for_result(client, client.replay_case(grid, format_interval(1))).summary.security == "overloaded"


def test_studies_and_batches_are_secured(cluster, client, http, grid):
    study = wait_for_result(client, client.submit_study(grid, OVERLOADED))
    assert study.summary.security == "overloaded" and study.get_contingencies().violations[0].is_priced
    batch = client.wait_for_batch(client.submit_batch(grid, [encode_forecast(), OVERLOADED, UNRESOLVED]))
    expected = ["secure", "overloaded", "unresolved"]
    assert [row.security for row in client.get_batch_summary(grid, batch.batch_id)] == expected
    lines = http.get(f"/v1/grids/{grid}/batches/{batch.batch_id}/summary.csv").text.splitlines()
    assert [row[-1] for row in csv.reader(lines)] == ["security", *expected]


def test_forecast_can_take_every_selected_outage_out_of_service(client, tmp_path):
    directory = write_grid(tmp_path / "grid", "one-outage", security={"outages": ["branch.3"]})
    result = publish_forecast(client, client.add_grid(directory).grid.name, 0, b"element,in_service\nbranch.3,false\n")
    assert (result.summary.security, result.get_contingencies().summary.outage_count) == ("secure", 0)
    result.download_files(tmp_path / "result")
    (tmp_path / "forecast.csv").write_bytes(b"element,in_service\nbranch.3,false\n")
    assert run_tdopf("verify", directory, tmp_path / "result", "--forecast", tmp_path / "forecast.csv", "--json")[
        "passed"
    ]
