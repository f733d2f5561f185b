"""A feeder's load returns after light intervals, in which its emergency limits were distant."""

import json

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from testbed.grids import PUBLIC_FEEDERS, write_grid_directory
from testbed.public_data import requires_public_data

CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
1 3 0 0 0 0 1 1 0 115 1 1.1 0.9;
2 1 40 5 0 0 1 1 0 115 1 1.1 0.9;
3 1 40 5 0 0 1 1 0 115 1 1.1 0.9;
];
mpc.gen = [1 0 0 100 -100 1 100 1 250 0;];
mpc.branch = [
1 2 0.002 0.012 0 0 0 0 0 0 1 -360 360;
2 3 0.001 0.006 0 0 0 0 0 0 1 -360 360;
];
mpc.gencost = [2 0 0 2 35 0;];
"""
FEEDERS = [
    (2, "ieee37", "New Generator.big bus1=741 kv=4.8 conn=delta kw=2000 kva=2400"),
    (3, "ieee37", ""),
    (2, "ieee34", "New Generator.big bus1=840 kv=24.9 conn=delta kw=2000 kva=2400"),
]
LOAD_SCALES = [(1.289, 0.919, 1.276), (0.125, 1.015, 0.913), (0.470, 0.421, 0.451), (1.053, 0.988, 1.516)]


@requires_public_data
def test_warm_solve_of_a_returning_load_stays_on_the_upper_branch(tmp_path):
    (tmp_path / "case.m").write_text(CASE)
    rows = []
    for index, (bus, model, commands) in enumerate(FEEDERS):
        (tmp_path / f"f{index}.dss").write_text(f'Redirect "{PUBLIC_FEEDERS[model]}"\n{commands}\n')
        rows.append({"feeder": f"f{index}", "bus": bus, "model": f"f{index}.dss"})
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
    write_grid_directory(tmp_path, "case.m", rows, optimize_discrete_controls=True, emergency_limits=limits)
    with LocalSolver(read_grid_directory(tmp_path, process_count=1), 1) as solver:
        for scales in LOAD_SCALES:
            table = "feeder,element,scale\n" + "".join(f"f{index},load.*,{each}\n" for index, each in enumerate(scales))
            files = solver.solve_forecast(parse_forecast(table.encode(), solver.index))
    assert json.loads(files["summary.json"])["solve_path"][0].startswith("warm")
