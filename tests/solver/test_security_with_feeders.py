"""Secured solves with feeders: their relief, and their state when a pass fails or a worker is lost."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local import solve
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.security import SecurityPolicy
from tdopf.results.screening import SerialScreeningPool
from tdopf.results.security import CaseScreening
from tdopf.solver.interface import FeederStateLostError
from tdopf.solver.master.security_screening import compute_tolerated_gap, screen_iterate
from tdopf.solver.options import DEFAULT_OPTIONS, RefreshOptions, SecurityOptions, SolverOptions
from tests.support.security_options import DAMPED_PASS
from tests.support.solved_grid import copy_small_grid
from tests.support.solving import RecordingPool

# Bus 10 has no generator. After the outage of one of its two branches, its load overloads the other.
POLICY = SecurityPolicy(is_generator_selected=np.zeros(2, bool), rating_scale=0.5)
LATE_PASSES = SecurityOptions(coarse_pass_limit=0)


@pytest.fixture(scope="module")
def grid():
    """Every DER's offer is above the plain prices, and below the price of an overload."""
    grid = copy_small_grid()
    conditions = [each.conditions for each in grid.feeders]
    conditions = [replace(each, der_cost_per_mwh=np.full_like(each.der_cost_per_mwh, 300.0)) for each in conditions]
    feeders = [replace(feeder, conditions=own) for feeder, own in zip(grid.feeders, conditions, strict=True)]
    return replace(grid, feeders=tuple(feeders))


def solve_grid(grid, intercept=lambda index, replies: None, options=DEFAULT_OPTIONS):
    pool = RecordingPool(grid, intercept, options)
    task = CaseScreening(grid.header, create_empty_forecast(grid.header), POLICY, SerialScreeningPool())
    return pool.solve_grid(security=task), pool


def test_ders_relieve_an_overload_through_the_bus_price(grid):
    plain, secured = RecordingPool(grid).solve_grid().solution, solve_grid(grid)[0].solution
    is_behind = np.array(grid.header.feeder_bus_numbers) == 10
    assert plain.price_per_mwh[3] < 300 < secured.price_per_mwh[3]
    assert secured.boundary_p_mw[is_behind].sum() < plain.boundary_p_mw[is_behind].sum() - 0.01


@pytest.mark.parametrize(
    "security", [SecurityOptions(), LATE_PASSES, DAMPED_PASS], ids=["early passes", "late passes", "pricing"]
)
def test_lost_feeder_state_gives_the_same_result(grid, security):
    def lose_state(lost_index, index, _):
        if index == lost_index:
            raise FeederStateLostError

    options = SolverOptions(security=security)
    expected, pool = solve_grid(grid, options=options)
    for lost_index in (len(pool.exchanges) // 2, len(pool.exchanges) - 1):
        result = solve_grid(grid, partial(lose_state, lost_index), options)[0]
        assert any(":state_lost:" in entry for entry in result.statistics.solve_path)
        assert result.warm_start == expected.warm_start


def test_lost_iterations_do_not_widen_the_tolerated_gap(grid, monkeypatch):
    def record_gap(*arguments):
        gaps.append(compute_tolerated_gap(*arguments))
        return gaps[-1]

    def lose_state(index, _):
        if index == len(pool.exchanges) - 1:
            raise FeederStateLostError

    monkeypatch.setattr("tdopf.solver.master.security.compute_tolerated_gap", record_gap)
    gaps, options = [], SolverOptions(security=SecurityOptions(gap_work=500.0))
    pool = solve_grid(grid, options=options)[1]
    expected = gaps.copy()
    solve_grid(grid, lose_state, options)
    assert gaps[-len(expected) :] == expected


def test_feeders_return_to_the_published_solution_after_a_failed_pass(grid):
    result, pool = solve_grid(grid, options=SolverOptions(security=replace(LATE_PASSES, iteration_limit=2)))
    expected, expected_pool = solve_grid(grid, options=SolverOptions(security=replace(LATE_PASSES, final_pass_limit=0)))
    assert result.statistics.solve_path[-1].startswith("secured:failed")
    np.testing.assert_array_equal(result.solution.boundary_p_mw, expected.solution.boundary_p_mw)
    for own, other in zip(pool.solvers, expected_pool.solvers, strict=True):
        np.testing.assert_allclose(own.get_warm_start(), other.get_warm_start(), rtol=1e-9)


def test_large_pass_with_a_small_gap_continues_at_the_barrier_of_a_warm_start(grid, monkeypatch):
    def screen_with_large_error(iterate, *arguments, **keywords):
        screening = screen_iterate(iterate, *arguments, **keywords)
        gap = min(screening.assessment.gap, 0.01 * iterate.compute_objective())
        return screening._replace(assessment=screening.assessment._replace(gap=gap, largest_error_pu=1.0))

    monkeypatch.setattr("tdopf.solver.master.security.screen_iterate", screen_with_large_error)
    security = SecurityOptions(exact_bus_limit=0, refresh=RefreshOptions(correction_limit=0))
    result, pool = solve_grid(grid, options=SolverOptions(security=security))
    barriers = np.array([command.barrier for command, *_ in pool.exchanges])
    assert any(entry.startswith("secured:converged") for entry in result.statistics.solve_path)
    assert barriers[np.argmax(barriers < 1e-5) :].max() < 0.1


def test_prices_do_not_depend_on_the_proximal_term(grid):
    grid = replace(grid, header=replace(grid.header, settings=replace(grid.header.settings, security=POLICY)))
    undamped, damped = (
        solve.solve_grid(
            grid,
            None,
            process_count=1,
            options=SolverOptions(security=replace(DAMPED_PASS, first_damping=weight, largest_damping=weight)),
        )
        for weight in (1e-9, 100.0)
    )
    assert b"pricing:converged" in damped["summary.json"]
    for name in ("buses.parquet", "ders.parquet"):
        expected, actual = (decode_table(each[name])["price_per_mwh"].to_numpy() for each in (undamped, damped))
        np.testing.assert_allclose(actual, expected, rtol=0.02)
