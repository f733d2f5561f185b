"""A growing reactive surplus that an import absorbs at first, and later only an export."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import InfeasibleError
from testbed.grids import write_grid_directory
from tests.support.known_failures import mark_known_failure

# The generator of bus 2 has no reactive range, so the line must absorb that bus's Mvar.
CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 150 0 0 0 1 1 0 138 1 1.03 0.97; 2 2 30 0 0 0 1 1 0 138 1 1.03 0.97];
mpc.gen = [1 0 0 200 -200 1 100 1 300 0; 2 0 0 0 0 1 100 1 90 0];
mpc.branch = [1 2 0 0.5 0 0 0 0 0 0 1 -60 60];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 {cost_per_mwh} 0];
"""
KNOWN_FAILURE = mark_known_failure("the cheaper import is kept until the export is beyond the ramp", InfeasibleError)


@pytest.mark.parametrize("cost_per_mwh", [10, pytest.param(30, marks=KNOWN_FAILURE)])
def test_every_interval_of_a_feasible_night_is_published(tmp_path, cost_per_mwh):
    (tmp_path / "case.m").write_text(CASE.format(cost_per_mwh=cost_per_mwh))
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,20\n")
    write_grid_directory(tmp_path, "case.m", generator_ramps="ramps.csv")
    with LocalSolver(read_grid_directory(tmp_path, process_count=1), 1) as solver:
        for surplus_mvar in (8, 10, 12, 15, 17):
            assert solver.solve_forecast(
                parse_forecast(f"element,q_mvar\nbus.2,{-surplus_mvar}\n".encode(), solver.index)
            )
