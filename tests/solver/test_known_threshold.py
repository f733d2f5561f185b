"""An open defect: a feeder's limit at the edge of feasibility, in a grid of 300 buses and 60 feeders."""

from contextlib import suppress

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.synthetic.generate import generate_grid
from testbed.infeasible_grids import create_limits_forecast
from tests.support.known_failures import mark_known_failure


@mark_known_failure("the diagnosis finds the limit feasible, but no run converges", ConvergenceError)
def test_voltage_limit_near_its_threshold_has_a_result_or_a_verdict(tmp_path):
    """The case is published up to 1.0204 pu, and infeasible from 1.0207 pu."""
    generate_grid(tmp_path, bus_count=300, feeder_count=60, forecast_count=0, seed=241, process_count=2)
    grid = read_grid_directory(tmp_path, process_count=2)
    for voltage_min_pu in (1.0205, 1.02048, 1.02045, 1.02042):
        forecast = create_limits_forecast(grid, {"f0009": {"voltage_min_pu": voltage_min_pu}})
        with suppress(InfeasibleError):
            assert solve_grid(grid, forecast, process_count=2)
