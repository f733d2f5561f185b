"""Branch flows, prices, comparisons and CSV, from a real cluster and from `tdopf solve`."""

import io

import pandas
import pytest

from tdopf.api.errors import NotFoundError
from testbed.service import encode_forecast, format_interval, publish_forecast, run_tdopf, write_grid

TABLES = {"buses", "generators", "boundaries", "ders", "devices", "limits", "branches", "prices"}


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("explained")


@pytest.fixture(scope="module")
def results(client, directory):
    """A base case, and one in which the branch with the largest flow is derated."""
    client.add_grid(write_grid(directory / "grid", "explained", secondary_cost_scale=0))
    base = publish_forecast(client, "explained", 0, encode_forecast())
    branch = max(base.list_branch_flows().branches, key=lambda row: abs(row.p_from_mw))
    (directory / "derated.csv").write_text(
        f"element,rating_mva\nbranch.{branch.branch},{0.9 * abs(branch.p_from_mw)}\n"
    )
    return base, publish_forecast(client, "explained", 1, directory / "derated.csv"), branch.branch


def test_derated_branch_is_fully_loaded_and_causes_congestion(results):
    _, result, number = results
    flows, branches = result.list_branch_flows(limit=2), result.read_table("branches")
    worst = flows.branches[0]
    assert (worst.branch, worst.loading, len(flows.branches)) == (number, pytest.approx(1, abs=1e-5), 2)
    limit = next(row for row in result.list_binding_limits(feeder="").limits if row.element == f"branch.{number}")
    assert worst.shadow_price == limit.shadow_price > 0.1
    assert (flows.total_count, flows.loss_mw) == (len(branches), pytest.approx(branches.loss_mw.sum()))
    prices, listed = result.read_table("prices"), result.list_bus_prices(limit=1).buses[0]
    assert abs(listed.congestion_per_mwh) == prices.congestion_per_mwh.abs().max() > 0.1
    columns = ["bus", "price_per_mwh", "price_per_mvarh"]
    pandas.testing.assert_frame_equal(prices[columns], result.read_table("buses")[columns])
    der_prices = result.read_table("ders").query("feeder == 'radial'").price_per_mwh.tolist()
    assert [der.price_per_mwh for der in result.get_feeder_setpoints("radial").ders] == der_prices


def test_comparison_names_what_changed(cluster, results):
    base, result, number = results
    comparison = result.compare_with(base, limit=10)
    assert comparison.objective_change == result.summary.objective - base.summary.objective > 0
    assert f"branch.{number}" in [row.element for row in comparison.added_limits.limits]
    assert base.compare_with(format_interval(1), limit=10).removed_limits == comparison.added_limits
    columns = {(column.table, column.column): column for column in comparison.columns}
    change = result.read_table("generators").p_mw - base.read_table("generators").p_mw
    largest = columns["generators", "p_mw"].largest[0]
    assert (largest.element, abs(largest.change)) == (f"gen.{change.abs().idxmax() + 1}", change.abs().max())
    assert not any(column.changed_count for column in result.compare_with(result).columns)
    assert "branches.loading" in run_tdopf("compare", "explained", format_interval(0), cluster=cluster)
    with pytest.raises(NotFoundError):
        result.compare_with(format_interval(5))


@pytest.mark.parametrize("name", ["limits", "nodes", "branches"])
def test_csv_has_the_values_of_the_table(http, results, name):
    response = http.get(f"/v1/grids/explained/results/latest/{name}.csv")
    assert response.headers["Content-Type"] == "text/csv; charset=utf-8"
    table = pandas.read_csv(io.StringIO(response.text), dtype={"node": str})
    pandas.testing.assert_frame_equal(table, results[1].read_table(name), check_dtype=False, rtol=1e-14, atol=0)
    assert http.get("/v1/grids/explained/results/latest/summary.csv").status_code == 404


def test_one_machine_solve_writes_the_tables_of_the_cluster(cluster, results, directory):
    run_tdopf("export", "csv", "explained", "--output", directory / "served", cluster=cluster)
    solve = ["solve", directory / "grid", "--processes", 1, "--explain", "--output"]
    run_tdopf(*solve, directory / "derated", "--forecast", directory / "derated.csv", "--csv", directory / "solved")
    assert {path.stem for path in (directory / "served").glob("[!.]*")} == TABLES | {"initial_state"}
    for name in ("branches", "prices"):
        served, solved = (pandas.read_csv(directory / source / f"{name}.csv") for source in ("served", "solved"))
        pandas.testing.assert_frame_equal(served, solved, atol=0.02, check_dtype=False)
    results[0].download_files(directory / "base")
    difference = run_tdopf("diff", directory / "base", directory / "derated", "--json")
    assert difference["objective_change"] == pytest.approx(
        results[1].compare_with(results[0]).objective_change, abs=0.01
    )
    results[0].download_files(directory / "derated")
    assert not (directory / "derated" / "branches.parquet").exists()
