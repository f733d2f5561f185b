"""Open defects: cases without a result or a verdict."""

from contextlib import suppress

from tdopf.results.pipeline import VerificationError
from tdopf.solver.interface import InfeasibleError
from tests.solver import test_load_jumps, test_unstable_power_flow
from tests.solver.test_excess_prices import solve_table
from tests.support.known_failures import mark_known_failure


@mark_known_failure("no diagnosis follows a rejected confinement of loads", VerificationError)
def test_load_without_a_power_flow_on_either_side_of_its_jump_has_an_outcome(tmp_path):
    grid = test_load_jumps.create_grid(tmp_path, (1.001, 1.001), 30)
    for scale in (1, 0.999, 1.001):
        with suppress(InfeasibleError):
            solve_table(grid, f"feeder,element,scale\nf,load.town,{scale}\n")


@mark_known_failure("no diagnosis follows a run that ends at an unstable power flow", VerificationError)
def test_limits_that_only_an_unstable_power_flow_meets_have_an_outcome(tmp_path):
    grid = test_unstable_power_flow.create_grid(tmp_path, 10, test_unstable_power_flow.COMPENSATED_LOAD)
    for p_mw in (5.4, 5.6, 5.8):
        with suppress(InfeasibleError):
            solve_table(grid, f"feeder,element,p_mw\nf,load.l,{p_mw}\n")
