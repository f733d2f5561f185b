"""A deficit that lower feeder voltages remove, within the emergency limits, must give a degraded result."""

from pathlib import Path

from tdopf.model.emergency_limits import EmergencyLimits
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_verdict_causes import read_fixture, solve_table


def test_deficit_is_published():
    table = (Path(__file__).parents[1] / "fixtures/deficit-across-windows/forecast.csv").read_text()
    solve_table(set_limits(read_fixture("deficit-across-windows"), EmergencyLimits(0.7, 1.1, 1.5)), table)
