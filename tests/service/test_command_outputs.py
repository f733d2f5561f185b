"""The command line's exit statuses without a result, its output directories, and following through an outage."""

import json
import subprocess
import sys

import pytest

from tdopf.cluster.config.schema import Role
from testbed.service import (
    FEEDER_ROWS,
    INFEASIBLE_FORECAST,
    format_interval,
    publish_forecast,
    run_forecast,
    run_tdopf,
    write_grid,
)

LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}


def list_file_names(directory):
    return {path.name for path in directory.glob("[!.]*")}


def test_missing_result_exits_with_1_and_an_unknown_name_with_2(cluster, client, grid, tmp_path):
    for command in (("progress", grid), ("status", grid, "latest"), ("result", grid, "latest"), ("limits", grid)):
        run_tdopf(*command, cluster=cluster, expected_status=1)
    failed = run_forecast(client, grid, 0, INFEASIBLE_FORECAST).case_id
    for command in (("prices", grid), ("contingencies", grid), ("export", "csv", grid, "--output", tmp_path)):
        assert "is failed" in run_tdopf(*command, "--time", failed, cluster=cluster, expected_status=1)
    run_tdopf("limits", "unknown", cluster=cluster, expected_status=2)
    run_tdopf("limits", grid, "--time", format_interval(9), cluster=cluster, expected_status=2)


def test_export_replaces_another_results_files_and_nothing_else(cluster, client, tmp_path):
    def export_files(kind, *options):
        run_tdopf("export", kind, "replaced", "--output", directory, *options, cluster=cluster)

    (directory := tmp_path / "export").mkdir()
    (directory / "dc_lines.csv").write_text("The user's own file.")
    client.add_grid(write_grid(tmp_path, "replaced", emergency_limits=LIMITS))
    publish_forecast(client, "replaced", 0, INFEASIBLE_FORECAST)
    export_files("csv", "--table", "nodes")
    export_files("csv")
    export_files("opendss")
    assert {"nodes.csv", "violations.csv", "radial.dss", "regulators.dss"} <= list_file_names(directory)
    client.add_grid(write_grid(tmp_path, "replaced", FEEDER_ROWS[:1]))
    publish_forecast(client, "replaced", 1)
    export_files("csv", "--table", "buses")
    export_files("opendss")
    assert list_file_names(directory) == {"dc_lines.csv", "buses.csv", "radial.dss"}


def test_feeders_with_long_encoded_names_get_separate_scripts(cluster, client, tmp_path):
    rows = [FEEDER_ROWS[0] | {"feeder": name} for name in ("ж" * 99 + "1", "ж" * 99 + "2", "ж" * 41 + "12345")]
    client.add_grid(write_grid(tmp_path, "long-names", rows))
    publish_forecast(client, "long-names", 0)
    run_tdopf("export", "opendss", "long-names", "--output", tmp_path / "scripts", cluster=cluster)
    assert len(names := list_file_names(tmp_path / "scripts")) == 3
    assert f"{'%D0%B6' * 41}12345.dss" in names


def test_local_solve_replaces_another_results_tables(tmp_path):
    (tmp_path / "forecast.csv").write_bytes(INFEASIBLE_FORECAST)
    grid, directory = write_grid(tmp_path, "local", emergency_limits=LIMITS), tmp_path / "csv"
    solve = ("solve", grid, "--processes", 1, "--output", tmp_path / "result", "--csv", directory)
    run_tdopf(*solve, "--forecast", tmp_path / "forecast.csv")
    names = list_file_names(directory)
    run_tdopf(*solve)
    assert names - list_file_names(directory) == {"violations.csv"}


@pytest.mark.parametrize("commands", [("latest", "contingencies"), ("contingencies", "latest")])
def test_result_and_screening_refuse_each_others_directory(cluster, client, grid, tmp_path, commands):
    client.update_policy(grid, screens_contingencies=True)
    publish_forecast(client, grid, 0)
    arguments = (grid, "--output", directory := tmp_path / "output")
    run_tdopf(commands[0], *arguments, cluster=cluster)
    files = {path: path.read_bytes() for path in directory.iterdir()}
    assert "violations.parquet" in run_tdopf(commands[1], *arguments, cluster=cluster, expected_status=2)
    assert {path: path.read_bytes() for path in directory.iterdir()} == files


def test_follow_continues_after_an_outage(cluster, client, grid):
    publish_forecast(client, grid, 0)
    options = ["--follow", "--json", "--url", ",".join(cluster.urls), "--token", cluster.tokens.read]
    command, gateways = [sys.executable, "-m", "tdopf", "latest", grid, *options], cluster.get_node_names(Role.GATEWAY)
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert json.loads(process.stdout.readline())["forecast_time"] == format_interval(0)
            for name in gateways:
                cluster.stop_node(name)
            message = process.stderr.readline()
            for name in gateways:
                cluster.start_node(name)
            assert message.startswith("Warning: no gateway")
            publish_forecast(client, grid, 1)
            assert json.loads(process.stdout.readline())["forecast_time"] == format_interval(1)
        finally:
            process.kill()
