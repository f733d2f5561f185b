"""The prices of a deficit must not affect the next interval's result."""

import json

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.local.solve import LocalSolver
from tdopf.model.emergency_limits import EmergencyLimits
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_search_budget import create_band_case

HEADER = "feeder,element,scale,p_mw,cost_per_mwh,voltage_min_pu\nf,load.*,1.17\n"
NORMAL, DEFICIT = ",gen.1,,,10\n", ",gen.1,,13.12,10\n,bus.1,,,,0.8\n,bus.2,,,,0.78\n"


def test_feasible_interval_after_a_deficit_is_not_degraded(tmp_path):
    grid = set_limits(create_band_case(tmp_path)[0], EmergencyLimits(0.7, 1.1, 1.25))
    with LocalSolver(grid, 1) as solver:
        for rows in (NORMAL, DEFICIT, NORMAL):
            files = solver.solve_forecast(parse_forecast((HEADER + rows).encode(), solver.index))
    assert not json.loads(files["summary.json"])["degraded"]
