"""Open defects: cases without a result or a verdict."""

from contextlib import suppress

from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tests.solver.test_excess_prices import create_grid, solve_table
from tests.support.known_failures import mark_known_failure


@mark_known_failure("no search covers the power flows with loads on both sides of vlowpu", ConvergenceError)
def test_gross_overload_with_a_jump_at_vlowpu_has_an_outcome_with_emergency_limits(tmp_path):
    grid = create_grid(tmp_path, ["", "Edit Load.town vminpu=0.5"], load_mw=10)
    for scale in (16, 20):
        with suppress(InfeasibleError):
            solve_table(grid, f"feeder,element,scale\nf1,load.town,{scale}\n")
