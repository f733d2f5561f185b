"""Right results that are at the edge of what the release check tests."""

import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from testbed.grids import FIXTURE_DIRECTORY, write_grid_directory


@pytest.mark.parametrize(("base_mva", "unit_count"), [(100, 30), (1000, 3), (10_000, 30)])
def test_objective_of_zero_beside_idle_units_with_piecewise_costs(tmp_path, base_mva, unit_count):
    (tmp_path / "case.m").write_text(
        f"mpc.version = '2';\nmpc.baseMVA = {base_mva};\n"
        "mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.05 0.95; 2 2 80 20 0 0 1 1 0 115 1 1.05 0.95];\n"
        f"mpc.gen = [1 0 0 100 -100 1 100 1 200 0; {'2 0 0 20 -20 1 100 1 50 0;' * unit_count}];\n"
        f"mpc.branch = [1 2 {1e-4 * base_mva} {6e-4 * base_mva} 0 0 0 0 0 0 1 -360 360];\n"
        f"mpc.gencost = [2 0 0 2 0 0 0 0 0 0; {'1 0 0 3 0 0 25 1500 50 3600;' * unit_count}];\n"
    )
    grid = read_grid_directory(write_grid_directory(tmp_path, tmp_path / "case.m"), process_count=1)
    files = solve_grid(grid, None, process_count=1)
    objective = json.loads(files["summary.json"])["objective"]
    assert objective == pytest.approx(
        60 * sum(decode_table(files["generators.parquet"])["p_mw"].to_pylist()[1:]), abs=1e-9
    )
    assert objective < 0.01 and verify_result(grid, None, files).passed


@pytest.mark.parametrize("taps", ["numtaps=16 tap=1.01", "numtaps=15"])
def test_feeder_out_of_service_keeps_a_tap_between_two_positions(tmp_path, taps):
    script = (FIXTURE_DIRECTORY / "tap_and_capacitor" / "f0.dss").read_text()
    (tmp_path / "f.dss").write_text(script.replace("numtaps=16", taps) + "\nSet ControlMode=off\n")
    rows = [{"feeder": "f", "bus": 2, "model": "f.dss"}]
    grid = read_grid_directory(
        write_grid_directory(tmp_path, feeder_rows=rows, optimize_discrete_controls=True), process_count=1
    )
    forecast = parse_forecast(b"feeder,element,in_service\nf,feeder,false\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    assert decode_table(files["devices.parquet"])["setting"].to_pylist() == list(
        grid.feeders[0].conditions.device_setting
    )
    assert verify_result(grid, forecast, files).passed
