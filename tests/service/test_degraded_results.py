"""A grid with emergency limits on a running cluster."""

import pytest

from tdopf.cluster.config.schema import Role
from testbed.cluster import wait_until
from testbed.service import (
    INFEASIBLE_FORECAST,
    format_interval,
    publish_forecast,
    run_tdopf,
    wait_for_result,
    write_grid,
)

LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}


@pytest.fixture
def grid_directory(tmp_path):
    return write_grid(tmp_path / "grid", tmp_path.name[-40:], emergency_limits=LIMITS, optimize_discrete_controls=True)


@pytest.fixture
def grid(client, grid_directory):
    return client.add_grid(grid_directory).grid.name


def test_degraded_result_is_published_listed_and_verified(cluster, client, http, grid, grid_directory, tmp_path):
    def read_gauge():
        return next(line for line in http.get("/metrics").text.splitlines() if f'degraded{{grid="{grid}"}}' in line)

    result = publish_forecast(client, grid, 0, INFEASIBLE_FORECAST)
    latest, table = client.get_latest(grid), result.read_table("violations")
    assert (latest.degraded, latest.stale, latest.emergency_feeder_count) == (True, False, 1)
    assert list(table.feeder) == ["radial"] * latest.violation_count
    assert (result.case.violation_count, result.info.counters["restarts"]) == (len(table), 0)
    assert result.info.iterations[-1].iteration == latest.master_iterations
    listed = client.list_violations(grid, format_interval(0)).limits
    assert [(row.element, row.exceeds_emergency) for row in listed] == list(
        zip(table.element, table.exceeds_emergency, strict=True)
    )
    assert read_gauge().endswith(" 1.0")
    assert "exceeded normal limits" in run_tdopf(
        "latest", grid, "--url", cluster.urls[0], "--token", cluster.tokens.admin
    )

    (tmp_path / "forecast.csv").write_bytes(INFEASIBLE_FORECAST)
    options = ("--forecast", tmp_path / "forecast.csv", "--json")
    result.download_files(tmp_path / "downloaded")
    assert run_tdopf("verify", grid_directory, tmp_path / "downloaded", *options)["passed"]
    local = run_tdopf("solve", grid_directory, "--output", tmp_path / "local", *options)
    assert (local["violation_count"], local["objective"]) == (len(table), pytest.approx(latest.objective, rel=1e-6))

    ordinary = publish_forecast(client, grid, 1)
    assert not ordinary.summary.degraded and "violations.parquet" not in ordinary.info.file_sizes
    assert client.list_violations(grid, format_interval(1)).total_count == 0
    assert read_gauge().endswith(" 0.0")


def test_health_prices_and_limits_name_a_feeder_beyond_its_emergency_limit(cluster, client, http, grid):
    def is_reported():
        return any(grid in warning and "emergency limit: radial" in warning for warning in client.get_health().warnings)

    result, connection = publish_forecast(client, grid, 0, INFEASIBLE_FORECAST), ("--url", cluster.urls[0])
    assert result.summary.emergency_feeders == ("radial",)
    wait_until(is_reported)
    assert f'tdopf_latest_new_emergency_feeders{{grid="{grid}"}} 1.0' in http.get("/metrics").text
    worst = client.list_violations(grid, format_interval(0)).limits[0]
    assert worst.feeder_shadow_price > 0
    for command in ("prices", "limits"):
        output = run_tdopf(command, grid, *connection, "--token", cluster.tokens.admin)
        assert any("radial" in line and worst.element in line for line in output.splitlines())

    assert publish_forecast(client, grid, 1, INFEASIBLE_FORECAST).summary.emergency_feeders == ("radial",)
    wait_until(lambda: not is_reported())


def test_worker_that_is_lost_while_limits_are_relaxed_does_not_change_the_result(cluster, client, grid):
    publish_forecast(client, grid, 0)
    expected = wait_for_result(client, client.submit_study(grid, INFEASIBLE_FORECAST)).summary
    case, worker = client.submit_study(grid, INFEASIBLE_FORECAST + b"\n"), cluster.get_node_names(Role.WORKER)[0]
    wait_until(lambda: client.get_case(grid, case.case_id).status != "queued")
    cluster.kill_node(worker)
    summary = wait_for_result(client, case).summary
    assert (summary.violation_count, summary.objective) == (expected.violation_count, pytest.approx(expected.objective))
