"""Load that is shed because its excess after an outage would cost more."""

import json

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from testbed.grids import write_grid_directory

# Two parallel lines, with a rating B of 130 MVA, supply 160 MW.
CASE = """function mpc = parallel
mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.06 0.94; 2 1 160 40 0 0 1 1 0 115 1 1.06 0.94];
mpc.gen = [1 0 0 300 -300 1 100 1 500 0];
mpc.branch = [1 2 0.01 {x} 0 {rating} 0 0 0 1 -60 60; 1 2 0.01 {x} 0 {rating} 0 0 0 1 -60 60];
mpc.gencost = [2 0 0 2 20 0];
"""


@pytest.mark.parametrize(
    ("reactance_pu", "ratings", "cause"), [(0.04, "100 130", "congestion"), (0.17, "0 0", "voltage")]
)
def test_cause_is_the_limit_after_the_outage(tmp_path, reactance_pu, ratings, cause):
    (tmp_path / "case.m").write_text(CASE.format(x=reactance_pu, rating=ratings))
    security = {"outages": ["branch.*"], "voltage_margin_pu": 0, "voltage_price_per_pu_h": 1e7}
    shortage = {"lost_load_price_per_mwh": 1000}
    grid = read_grid_directory(
        write_grid_directory(tmp_path, tmp_path / "case.m", security=security, shortage=shortage)
    )
    files = solve_grid(grid, None)
    summary = json.loads(files["summary.json"])
    assert summary["security"] == "secure" and summary["penalty_cost"] == pytest.approx(1000 * summary["unserved_mw"])
    assert decode_table(files["shedding.parquet"])["cause"].to_pylist() == [cause]
    assert verify_result(grid, None, files).passed
