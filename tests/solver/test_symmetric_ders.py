"""A negative price rewards the losses of a flow between identical DERs, so equal setpoints are a saddle point."""

import json

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from testbed.grids import write_grid_directory
from testbed.oracle.local_minimum import decode_combined_solution, solve_adjacent_regions
from testbed.oracle.monolithic import resolve_forecast

TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 230 1 1.001 0.999; 2 1 47.3 0 0 0 1 1 0 230 1 1.1 0.9];
mpc.gen = [1 0 0 0.05 -0.05 1 100 1 50 0; 1 0 0 0 0 1 100 1 50 0];
mpc.branch = [1 2 0.001 0.001 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 -30 0; 2 0 0 2 20 0];
"""
LATERAL = """New Line.l{0} bus1=a bus2=b{0} r1=0.6 x1=0.3 r0=0.6 x0=0.3 c1=0 c0=0 length=4 normamps=600
New Load.b{0} bus1=b{0} kv=12.47 kw=1000 kvar=0
New Generator.g{0} bus1=b{0} kv=12.47 kw=20 kva=3000 minkvar=-1500 maxkvar=1500"""


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(("feeder_count", "lateral_count"), [(1, 2), (2, 1)])
def test_identical_ders_leave_the_saddle_point(tmp_path, feeder_count, lateral_count, is_warm):
    lines = ["New Circuit.f basekv=12.47 bus1=a MVAsc3=200 MVAsc1=200", *map(LATERAL.format, range(lateral_count))]
    (tmp_path / "f.dss").write_text("\n".join([*lines, "Set VoltageBases=[12.47]", "CalcVoltageBases"]))
    (tmp_path / "two_buses.m").write_text(TRANSMISSION)
    rows = [{"feeder": f"f{index}", "bus": 2, "model": "f.dss"} for index in range(feeder_count)]
    write_grid_directory(tmp_path, "two_buses.m", rows, secondary_cost_scale=0)
    grid = read_grid_directory(tmp_path, process_count=1)
    with LocalSolver(grid, process_count=1) as solver:
        if is_warm:  # One more MW makes the price positive, and equal setpoints optimal.
            files = solver.solve_forecast(parse_forecast(b"element,p_mw\nbus.2,48.3\n", solver.index))
            assert np.ptp(decode_table(files["ders.parquet"])["q_kvar"].to_numpy()) < 0.01
        files = solver.solve_forecast(None)
    (expected,) = solve_adjacent_regions(decode_combined_solution(grid, files), *resolve_forecast(grid, None))
    assert np.ptp(decode_table(files["ders.parquet"])["q_kvar"].to_numpy()) > 2500
    assert json.loads(files["summary.json"])["objective"] == pytest.approx(expected.objective, rel=1e-6)
