"""The command line, run in processes of its own. test_documentation.py runs the readable form of each command."""

import json
import subprocess
import sys
from functools import partial

import pytest

from tdopf.cli.main import COMMAND_SECTIONS
from tdopf.formats.forecast.reader import read_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import RESULT_FILES, decode_table, read_result_directory
from testbed.grids import write_public_grid
from testbed.public_data import requires_public_data
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    encode_forecast,
    format_interval,
    run_tdopf,
    write_grid,
)
from tests.support.replay import assert_replay_agrees


@pytest.fixture
def tdopf(cluster):
    return partial(run_tdopf, cluster=cluster)


@pytest.fixture
def forecast_path(tmp_path):
    path = tmp_path / "forecast.csv"
    path.write_bytes(encode_forecast(0.9))
    return path


def test_verbose_solve_prints_a_line_for_each_iteration(tmp_path):
    grid_directory = write_grid(tmp_path / "grid", "verbose")
    command = [
        sys.executable,
        "-m",
        "tdopf",
        "solve",
        grid_directory,
        "--output",
        tmp_path / "out",
        "--verbose",
        "--json",
    ]
    outcome = subprocess.run(command, capture_output=True, text=True, check=True)
    summary = json.loads(outcome.stdout)
    rows = [line.split() for line in outcome.stderr.splitlines() if line[:4].strip().isdigit()]
    assert [int(row[0]) for row in rows] == list(range(summary["master_iterations"] + 1))
    assert float(rows[-1][1]) == pytest.approx(summary["objective"] + summary["secondary_cost"], rel=1e-8)
    assert float(rows[-1][2]) == pytest.approx(summary["final_barrier"], rel=1e-2)


def test_commands_and_client_load_no_numerical_library():
    names = [name for section in COMMAND_SECTIONS.values() for name in section]
    script = f"""
import sys, tdopf.client
from tdopf.cli.main import command
for name in {names}:
    command([name, "--help"], standalone_mode=False)
sys.exit(" ".join({{"aiohttp", "numba", "numpy", "pandas", "pyarrow"}} & set(sys.modules)) or None)
"""
    process = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (process.returncode, process.stderr) == (0, "")
    assert process.stdout.count("Usage:") == len(names)


def test_cluster_result_verifies_and_equals_the_one_machine_solve(tdopf, forecast_path, tmp_path):
    grid_directory = write_grid(tmp_path / "grid", "main-job")
    assert tdopf("grid", "add", grid_directory, "--json")["grid"]["model"]["feeder_count"] == 2
    case = tdopf("submit", "main-job", forecast_path, "--time", format_interval(0), "--wait", "--json")
    assert (case["status"], case["reason"]) == ("published", None)
    latest = tdopf("latest", "main-job", "--output", tmp_path / "latest", "--json")
    summary = tdopf("result", "main-job", format_interval(0), "--output", tmp_path / "result", "--json")
    files = read_result_directory(tmp_path / "latest")
    assert set(files) == set(RESULT_FILES)
    assert files == read_result_directory(tmp_path / "result")
    assert summary == json.loads(files["summary.json"])
    assert latest == summary | {"stale": False, "stale_reason": None, "revision": 0}

    assert run_tdopf("verify", grid_directory, tmp_path / "latest", "--forecast", forecast_path, "--json")["passed"]
    assert "failed" in run_tdopf("verify", grid_directory, tmp_path / "latest", expected_status=1)
    local = run_tdopf("solve", grid_directory, "--forecast", forecast_path, "--output", tmp_path / "local", "--json")
    assert local["objective"] == pytest.approx(summary["objective"], rel=1e-6)
    assert (local["model_digest"], local["forecast_digest"]) == (summary["model_digest"], summary["forecast_digest"])


@requires_public_data
def test_public_feeders_solved_on_the_cluster_replay_in_the_engine(tdopf, forecast_path, tmp_path):
    directory = write_public_grid(tmp_path / "grid")
    tdopf("grid", "add", directory)
    tdopf("submit", "public", forecast_path, "--time", format_interval(0), "--wait")
    tdopf("latest", "public", "--output", tmp_path / "latest")
    grid = read_grid_directory(directory)
    assert_replay_agrees(
        directory, grid, read_result_directory(tmp_path / "latest"), read_forecast(forecast_path, grid)
    )


def test_unpublished_case_exits_with_1(tdopf, grid, forecast_path):
    submit = partial(tdopf, "submit", grid, forecast_path, "--wait", "--json", expected_status=1)
    assert submit("--time", format_interval(0), "--deadline", 0.001)["status"] == "missed_deadline"
    forecast_path.write_bytes(INFEASIBLE_FORECAST)
    case = submit("--time", format_interval(1))
    assert case["status"] == "failed"
    assert "radial" in case["reason"]
    assert tdopf("status", grid, format_interval(1), "--json", expected_status=1) == case
    assert case["reason"] in tdopf("result", grid, format_interval(1), expected_status=1)
    assert "no published result" in tdopf("latest", grid, expected_status=1)
    table_path = forecast_path.with_name("violations.parquet")
    tdopf("export", "violations", grid, "--time", format_interval(1), "--output", table_path)
    assert decode_table(table_path.read_bytes())["feeder"].to_pylist() == ["radial"] * case["violation_count"] != []


def test_bad_input_exits_with_2_and_names_the_cause(tdopf, grid, forecast_path, tmp_path):
    forecast_path.write_text("feeder,element,scale\nradial,load.missing,1\n")
    refused = partial(tdopf, expected_status=2)
    error = refused("submit", grid, forecast_path, "--time", format_interval(0), "--json")["error"]
    assert "forecast.csv" in error
    assert "load.missing" in error
    assert "'noon'" in refused("submit", grid, forecast_path, "--time", "noon")
    assert "'unknown'" in refused("latest", "unknown")
    assert "token" in refused("latest", grid, "--token", "wrong")
    assert "http://" in refused("latest", grid, "--url", "gateway")
    assert "TDOPF_URL" in run_tdopf("latest", grid, expected_status=2)
    assert "30d" in refused("grid", "policy", grid, "--retention", "30")
    assert "grid.toml" in refused("grid", "add", tmp_path)
    assert "400:3000" in refused("generate", tmp_path / "generated", "--nodes", "many")
    assert "load.missing" in refused("solve", tmp_path / "grid", "--forecast", forecast_path, "--output", tmp_path)


def test_unreachable_gateway_exits_with_1(cluster, tdopf):
    cluster.stop_node("gateway-1")
    try:
        assert cluster.urls[1] in tdopf("grid", "list", "--url", cluster.urls[1], expected_status=1)
        assert "gateway-1 is not serving" in tdopf("health", expected_status=1)
    finally:
        cluster.start_node("gateway-1")


def test_policy_changes_only_the_given_settings(tdopf, grid):
    tdopf("grid", "policy", grid, "--no-priority", "--retention", "30d", "--nodes-retention", "1.5h")
    assert tdopf("grid", "policy", grid, "--retention", "forever", "--json")["policy"] == {
        "is_priority": False,
        "interval_seconds": 300,
        "result_retention_seconds": None,
        "nodes_retention_seconds": 5400,
        "screens_contingencies": False,
    }


def test_infeasible_feeder_is_named_by_check_and_by_solve(tmp_path):
    directory = write_grid(tmp_path / "grid", "overloaded", [FEEDER_ROWS[0] | {"ampacity_scale": 0.05}, FEEDER_ROWS[1]])
    (finding,) = run_tdopf("grid", "check", directory, "--json", expected_status=1)["findings"]
    assert finding["feeder"] == "radial"
    assert finding["ampacity_scale"] > 0.05
    outputs = ("--output", tmp_path / "result", "--violations", tmp_path / "violations.parquet")
    outcome = run_tdopf("solve", directory, *outputs, "--json", expected_status=1)
    assert decode_table((tmp_path / "violations.parquet").read_bytes()).num_rows == outcome["violation_count"] > 0
    assert outcome["status"] == "failed"
    assert "radial" in outcome["reason"]
    assert not (tmp_path / "result").exists()


def test_check_takes_a_forecast_and_says_what_it_did_not_check(tmp_path):
    directory = write_grid(tmp_path / "grid", "healthy")
    (tmp_path / "forecast.csv").write_bytes(INFEASIBLE_FORECAST)
    output = run_tdopf("grid", "check", directory, "--forecast", tmp_path / "forecast.csv", expected_status=1)
    assert "radial: " in output
    assert "Not checked:\n  the transmission network" in output


def test_demo_publishes_every_forecast():
    outcome = run_tdopf("demo", "--buses", 30, "--feeders", 4, "--nodes", "60:120", "--forecasts", 2, "--json")
    assert [case["status"] for case in outcome["cases"]] == ["published", "published"]
    assert outcome["latest"]["forecast_time"] == outcome["cases"][-1]["forecast_time"]
