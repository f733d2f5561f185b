"""Whole solves: the couplings, partial warm starts, lost feeder state and further runs after a failure."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.solver.couplings import get_coupling_options
from tdopf.solver.interface import ConvergenceError, Coupling, FeederStateLostError, InfeasibleError, Operation
from tdopf.solver.master import diagnosis, run
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import ObjectiveWeights
from tdopf.solver.master.recovery import scale_dual_tolerances
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Action, AdvanceParameters, Reply
from testbed.oracle.monolithic import solve_monolithic_grid
from tests.support.solving import RecordingPool


@pytest.fixture(scope="module")
def expected_objective(grid):
    return pytest.approx(solve_monolithic_grid(grid).objective, rel=1e-6)


def create_warm_pool(grid, select_warm_starts=list):
    pool = RecordingPool(grid)
    result = pool.solve_grid()
    warm_starts = select_warm_starts([solver.get_warm_start() for solver in pool.solvers])
    for solver, feeder, warm_start in zip(pool.solvers, grid.feeders, warm_starts, strict=True):
        solver.begin_case(feeder.conditions, warm_start)
    return pool, result


def fail_attempts(monkeypatch, failure_count):
    """Make the first ``failure_count`` attempts fail, and return the growing list of the attempts' strategies."""
    strategies, follow_central_path = [], run.follow_central_path

    def run_attempt(iterate, strategy, *arguments, **options):
        strategies.append(scale_dual_tolerances(strategy, iterate.weights.cost))
        if len(strategies) <= failure_count:
            raise ConvergenceError(f"did not converge: attempt {len(strategies)}")
        follow_central_path(iterate, strategy, *arguments, **options)

    monkeypatch.setattr(run, "follow_central_path", run_attempt)
    return strategies


@pytest.mark.parametrize("coupling", Coupling)
def test_coupling_reaches_the_monolithic_optimum(grid, expected_objective, coupling):
    assert (
        RecordingPool(grid, options=get_coupling_options(coupling)).solve_grid().statistics.objective
        == expected_objective
    )


def test_warm_start_saves_iterations(grid, expected_objective):
    pool, cold = create_warm_pool(grid)
    statistics = pool.solve_grid(warm_start=cold.warm_start).statistics
    assert statistics.objective == expected_objective
    assert statistics.master_iterations < cold.statistics.master_iterations


@pytest.mark.parametrize(
    "select_warm_starts",
    [lambda starts: [None, *starts[1:]], lambda starts: [None] * len(starts), lambda starts: starts[::-1]],
    ids=["one missing", "all missing", "of other feeders"],
)
def test_feeders_without_warm_start_join_a_warm_solve(grid, expected_objective, select_warm_starts):
    pool, cold = create_warm_pool(grid, select_warm_starts)
    statistics = pool.solve_grid(warm_start=cold.warm_start).statistics
    assert statistics.warm_started
    assert statistics.objective == expected_objective


@pytest.mark.parametrize("lost_indices", [(0,), (5,), (8, 15)])
def test_lost_feeder_state_restarts_and_gives_the_same_result(grid, lost_indices):
    def lose_state(index, replies):
        if index in lost_indices:
            raise FeederStateLostError

    pool = RecordingPool(grid, lose_state)
    result = pool.solve_grid()

    assert all(pool.exchanges[index + 1][0].operation == Operation.START for index in lost_indices)
    assert result.warm_start == RecordingPool(grid).solve_grid().warm_start


def list_actions(pool):
    return [command.parameters[0] if command.operation == Operation.ADVANCE else None for command, *_ in pool.exchanges]


@pytest.mark.parametrize(("column", "value"), [(slice(None), np.nan), (Reply.PRIMAL_RESIDUAL, 1e9)])
def test_step_that_a_feeder_cannot_follow_is_rejected_and_shortened(grid, expected_objective, column, value):
    def corrupt_reply(index, replies):
        if index == 4:
            replies[2, column] = value

    pool = RecordingPool(grid, corrupt_reply)
    assert pool.solve_grid().statistics.objective == expected_objective

    rejected, repeated = (AdvanceParameters(*pool.exchanges[index][0].parameters) for index in (4, 5))
    assert (rejected.action, repeated.action) == (Action.STEP, Action.RETRY)
    assert repeated.length < rejected.length
    assert list_actions(pool).count(None) == 1


def test_feeder_that_stays_diverged_leads_to_another_run(grid, expected_objective):
    def corrupt_reply(index, replies):
        if 4 <= index <= 4 + DEFAULT_OPTIONS.rejection_limit:
            replies[2] = np.nan

    pool = RecordingPool(grid, corrupt_reply)
    assert pool.solve_grid().statistics.objective == expected_objective
    assert list_actions(pool).count(None) > 1


def test_failure_names_the_diverged_feeder(grid):
    def corrupt_reply(index, replies):
        replies[2] = np.nan

    with pytest.raises(ConvergenceError, match=f"the power flow of feeder {grid.feeders[2].name} diverged"):
        RecordingPool(grid, corrupt_reply).solve_grid()


def test_every_reply_is_linearized_at_the_barrier_of_its_request(grid):
    pool, cold = create_warm_pool(grid)
    pool.solve_grid(warm_start=cold.warm_start)
    for command, _, replies in pool.exchanges:
        np.testing.assert_array_equal(replies[:, Reply.LINEARIZED_BARRIER], command.barrier)


@pytest.mark.parametrize("column", [Reply.PRIMAL_RESIDUAL, Reply.DUAL_RESIDUAL, Reply.COMPLEMENTARITY, Reply.VIOLATION])
def test_solve_does_not_stop_while_one_feeder_reports_a_residual(grid, column):
    def raise_residual(index, replies):
        replies[2, column] = max(replies[2, column], 1.0)

    pool = RecordingPool(grid, raise_residual, replace(DEFAULT_OPTIONS, iteration_limit=30))
    with pytest.raises((ConvergenceError, InfeasibleError)):
        pool.solve_grid()


@pytest.mark.parametrize("failure_count", [1, 2, 3])
def test_each_fallback_reaches_the_optimum(grid, expected_objective, monkeypatch, failure_count):
    pool, cold = create_warm_pool(grid)
    strategies = fail_attempts(monkeypatch, failure_count)

    statistics = pool.solve_grid(warm_start=cold.warm_start).statistics

    assert len(strategies) == failure_count + 1
    assert not statistics.warm_started
    assert statistics.objective == expected_objective


def test_feasible_case_whose_attempts_all_fail_is_not_reported_infeasible(grid, monkeypatch):
    strategies = fail_attempts(monkeypatch, failure_count=100)
    with pytest.raises(ConvergenceError, match=r"^did not converge"):
        RecordingPool(grid).solve_grid()
    first, tightened, reweighted, tightened_cold = strategies
    assert tightened_cold == tightened
    assert tightened.voltage_radius_pu < reweighted.voltage_radius_pu == first.voltage_radius_pu
    assert reweighted.dual_tolerance == DEFAULT_OPTIONS.retry_cost_factor * first.dual_tolerance


def test_run_at_extreme_prices_scales_its_dual_tolerances_with_its_costs(grid, expected_objective, monkeypatch):
    strategies = fail_attempts(monkeypatch, failure_count=1)

    statistics = RecordingPool(grid, options=replace(DEFAULT_OPTIONS, extreme_price_ratio=0.0)).solve_grid().statistics

    assert statistics.objective == expected_objective
    assert statistics.solve_path[-1].startswith("tightened:converged:")
    assert [options.dual_tolerance for options in strategies] == pytest.approx([1e-6, 1e-7])


def test_feeder_with_priced_limits_is_never_the_cause_of_infeasibility(grid, monkeypatch):
    pool, ones = RecordingPool(grid), np.ones(len(grid.feeders))
    for solver, feeder in zip(pool.solvers, grid.feeders, strict=True):
        solver.begin_case(feeder.conditions, None, EmergencyLimits(0.8, 1.2, 1.5))
    fail_attempts(monkeypatch, failure_count=1)
    certificate = Certificate(0.0, 0.0, ones, ones, 0.0, 0.0, 0.0)

    def report_violations(iterate, *_, **__):
        iterate.start(1.0, None, ObjectiveWeights())
        return certificate

    monkeypatch.setattr(diagnosis, "minimize_violations", report_violations)

    path = pool.solve_grid(has_priced_limits=True).statistics.solve_path

    expected = ["cold:failed", "diagnosis:infeasible", "feeder_test:infeasible", "tightened:converged"]
    assert [entry.rsplit(":", 1)[0] for entry in path] == expected
