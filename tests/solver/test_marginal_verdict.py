"""A stalled second diagnosis gives no verdict for a violation that is smaller than its own boundary mismatch."""

import subprocess
import sys
from pathlib import Path

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master import starts
from testbed.public_data import requires_public_data
from testbed.real_day.forecasts import RealDay, format_forecast_time
from tests.support.known_failures import mark_known_failure

pytestmark = requires_public_data


@pytest.fixture(scope="module")
def solve_marginal_interval(tmp_path_factory):
    """Return a function that solves 01:20. A failure leaves the solver's state unchanged."""
    tmp_path = tmp_path_factory.mktemp("day")
    command = [sys.executable, "-m", "testbed.real_day", tmp_path, "--feeders=200", "--seed=9504"]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
    day = RealDay(tmp_path)
    with LocalSolver(read_grid_directory(tmp_path, process_count=3), 3) as solver:

        def solve_interval(index):
            forecast = parse_forecast(day.encode_forecast(index), solver.index)
            return solver.solve_forecast(forecast, forecast_time=format_forecast_time(index))

        for index in range(16):
            day.advance_storage(solve_interval(index)["ders.parquet"])
        yield lambda: solve_interval(16)


def test_interval_that_ipopt_solves_with_fractional_taps_is_not_called_infeasible(solve_marginal_interval, monkeypatch):
    """See journal/bugs/marginal-verdict-of-seed-9504.md. The failing runs between the diagnoses are omitted."""
    monkeypatch.setattr(starts.Starts, "__iter__", lambda _: iter([starts.Start.WARM]))
    with pytest.raises(ConvergenceError):
        solve_marginal_interval()


@pytest.mark.timeout(2400)  # All stages take 90 s on an idle machine, and over 500 s on a loaded one.
@mark_known_failure("no run converges where fractional taps meet the limits by 1e-4 pu", ConvergenceError)
def test_interval_that_ipopt_solves_with_fractional_taps_is_published(solve_marginal_interval):
    assert solve_marginal_interval()
