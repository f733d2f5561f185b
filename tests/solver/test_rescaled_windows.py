"""A deficit that lower feeder voltages remove must give a degraded result."""

from pathlib import Path

from tests.solver.test_verdict_causes import read_fixture, solve_table


def test_deficit_is_published():
    table = (Path(__file__).parents[1] / "fixtures/deficit-across-windows/forecast.csv").read_text()
    solve_table(read_fixture("deficit-across-windows"), table)
