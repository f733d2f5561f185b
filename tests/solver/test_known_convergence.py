"""Open defects: small cases that get neither a result nor a verdict."""

from contextlib import suppress

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.synthetic.generate import generate_grid
from tests.solver.test_discrete_controls import write_regulator_chain
from tests.solver.test_edge_of_feasibility import solve_with_voltage_minimum
from tests.support.known_failures import mark_known_failure


@mark_known_failure("neither whole positions nor evidence that there are none is found", ConvergenceError)
def test_limits_that_fractional_taps_barely_meet_have_a_result_or_a_verdict(tmp_path):
    for seed, voltage_min_pu in ((13, 0.949), (13, 0.95), (25, 0.964), (26, 0.964), (37, 0.959), (38, 0.963)):
        grid = read_grid_directory(
            write_regulator_chain(tmp_path, seed, voltage_min_pu=voltage_min_pu), process_count=1
        )
        with suppress(InfeasibleError):
            assert solve_grid(grid, None, process_count=1)


@mark_known_failure("neither a run nor a diagnosis converges near the feeder's threshold", ConvergenceError)
def test_voltage_limit_near_its_threshold_has_a_result_or_a_verdict(tmp_path):
    generate_grid(tmp_path, bus_count=20, feeder_count=2, forecast_count=0, seed=5, process_count=1)
    grid = read_grid_directory(tmp_path, process_count=1)
    for voltage_min_pu in (1.02548828125, 1.02549, 1.02548, 1.0255, 1.02547):
        with suppress(InfeasibleError):
            assert solve_with_voltage_minimum(grid, "f0001", voltage_min_pu)
