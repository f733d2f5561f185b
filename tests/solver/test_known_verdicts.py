"""Open defects: infeasible cases without a verdict, or with an incomplete one."""

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.synthetic.generate import generate_grid
from testbed.grids import write_grid_directory
from testbed.public_data import PUBLIC_DATA_DIRECTORY
from tests.solver.test_excess_prices import create_grid, solve_table
from tests.solver.test_verdicts import create_two_branch_grid
from tests.support.known_failures import mark_known_failure

NEV_MODEL = PUBLIC_DATA_DIRECTORY / "feeders" / "ieee" / "NEVTestCase" / "NEVMASTER.DSS"


@mark_known_failure("a feeder without a power flow has no certificate", ConvergenceError)
def test_collapsed_feeder_is_the_cause(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0 vlowpu=0"], load_mw=10)
    for scale in (20, 40, 100):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
        assert raised.value.violations.keys() == {"f1"}


@pytest.mark.skipif(not NEV_MODEL.exists(), reason=f"the public model {NEV_MODEL} is absent")
@mark_known_failure("the diagnosis cycles between the lower and the upper voltage limit", ConvergenceError)
def test_feeder_with_a_displaced_neutral_is_the_cause(tmp_path):
    write_grid_directory(tmp_path, feeder_rows=[{"feeder": "f", "bus": 2, "model": NEV_MODEL, "source_ratio": 1}])
    grid = read_grid_directory(tmp_path, process_count=1)
    table = "feeder,element,scale,voltage_min_pu,voltage_max_pu,ampacity_scale\nf,limits,,0.9,1.1,0\nf,load.*,{},,,\n"
    for per_mille in range(700, 720):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, table.format(per_mille / 1000))
        assert raised.value.violations.keys() == {"f"}


@mark_known_failure("in the first search, the barrier causes a larger imbalance than the second cause does")
def test_deficit_of_a_thousandth_of_the_largest_is_listed(tmp_path):
    grid = create_two_branch_grid(tmp_path)
    for load_mw in (50.1, 50.05, 50.01):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"element,p_mw\nbus.2,150\nbus.3,{load_mw}\n")
        assert b"bus.3" in raised.value.violations[""].element


@mark_known_failure("the verdict lists only a reactive deficit", (AssertionError, ConvergenceError))
def test_feeder_just_beyond_its_voltage_threshold_is_listed(tmp_path):
    generate_grid(tmp_path, forecast_count=0, seed=27106, process_count=3, bus_count=300, feeder_count=60)
    grid = read_grid_directory(tmp_path, process_count=3)
    for minimum_pu in (1.01795, 1.018, 1.01805):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,voltage_min_pu\nf0007,limits,{minimum_pu}\n")
        assert "f0007" in raised.value.violations
