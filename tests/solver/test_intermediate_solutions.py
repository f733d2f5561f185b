"""The solutions that a solve reports before its end."""

import pytest

from tdopf.model.forecast import create_empty_forecast
from tdopf.results.screening import SerialScreeningPool
from tdopf.results.security import CaseScreening
from tdopf.solver.interface import FeederStateLostError, SolveControl
from tests.solver.test_security_with_feeders import POLICY, grid  # noqa: F401
from tests.support.solving import RecordingPool


def solve_with_observer(secure_grid, *, defers_screening, intercept=lambda index, replies: None):
    """Return the result, its pool, and each intermediate result by its number."""

    def record_solution(solution):
        solutions[solution.number] = result = solution.build_result()
        assert result.solution.prices

    pool, solutions = RecordingPool(secure_grid, intercept), {}
    task = CaseScreening(secure_grid.header, create_empty_forecast(secure_grid.header), POLICY, SerialScreeningPool())
    return pool.solve_grid(security=task, control=SolveControl(defers_screening, record_solution)), pool, solutions


def test_observer_changes_no_result(grid):  # noqa: F811
    task = CaseScreening(grid.header, create_empty_forecast(grid.header), POLICY, SerialScreeningPool())
    result, _, solutions = solve_with_observer(grid, defers_screening=True)
    expected = RecordingPool(grid).solve_grid(security=task, control=SolveControl(defers_screening=True))
    assert len(solutions) > 1 and result.warm_start == expected.warm_start


def test_first_solution_with_deferred_screening_is_the_plain_optimum(grid):  # noqa: F811
    result, _, solutions = solve_with_observer(grid, defers_screening=True)
    plain = RecordingPool(grid).solve_grid()
    assert result.has_deferred_screening and result.statistics.objective > plain.statistics.objective + 1
    assert solutions[1].statistics.objective == pytest.approx(plain.statistics.objective, rel=1e-5)


def test_lost_feeder_state_changes_no_number(grid):  # noqa: F811
    def lose_state(index, _):
        if index == len(pool.exchanges) - 1:
            raise FeederStateLostError

    _, pool, expected = solve_with_observer(grid, defers_screening=True)
    solutions = solve_with_observer(grid, defers_screening=True, intercept=lose_state)[2]
    assert {number: each.warm_start for number, each in solutions.items()} == {
        number: each.warm_start for number, each in expected.items()
    }
