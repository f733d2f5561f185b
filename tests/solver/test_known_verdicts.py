"""Open defects: infeasible cases without a verdict, or with an incomplete one."""

import pytest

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
