"""Open defects: infeasible cases without a verdict, or with an incomplete one."""

from pathlib import Path

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tests.solver.test_excess_prices import create_grid, solve_table
from tests.support.known_failures import mark_known_failure


@mark_known_failure("a feeder without a power flow has no certificate", ConvergenceError)
def test_collapsed_feeder_is_the_cause_with_emergency_limits(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0 vlowpu=0"], load_mw=10)
    for scale in (20, 40, 100):
        with pytest.raises(InfeasibleError) as raised:
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
        assert raised.value.violations.keys() == {"f1"}


@mark_known_failure("two deficits are understated by half", AssertionError)
def test_deficits_beside_an_overloaded_feeder_have_their_sizes():
    grid = read_grid_directory(Path(__file__).parents[1] / "fixtures" / "three-deficits", process_count=1)
    with pytest.raises(InfeasibleError) as raised:
        solve_table(grid, "feeder,element,scale,p_mw\nf3,load.*,5.435,\n,bus.7,,250\n,bus.8,,240\n,bus.9,,240\n")
    limits = raised.value.violations[""]
    assert limits.value[limits.limit == b"p_balance"].tolist() == pytest.approx([200, 40, 40], rel=0.1)
