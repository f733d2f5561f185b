"""No option costs an interval: the order of a case's work, with its deadline at each stage of a virtual clock."""

import json
from dataclasses import replace
from math import inf
from unittest import mock

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import INITIAL_STATE_FILE
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.security import SecurityPolicy
from tdopf.results.incumbent import rank_result
from tdopf.results.look_ahead import planner, solves
from tdopf.solver.interface import InfeasibleError, SolveError
from tdopf.solver.options import SecurityOptions, SolverOptions
from tdopf.synthetic.generate import generate_grid
from tests.solver.test_search_budget import create_holding_case
from tests.support.two_bus_grid import parse_rows, read_column, read_two_bus_grid
from tests.support.virtual_case import FORECAST_DIGEST, StepSeconds, solve_until_deadline, spend_time

STEPS = StepSeconds()
HEADER = "offset_minutes,feeder,element,scale\n"
PEAK = "offset_minutes,element,p_mw\n5,bus.2,200\n"


def create_grids(directory, seed, rating_scale=0.8):
    """Return a generated grid without and with ``[security]``."""
    generate_grid(
        directory, bus_count=12, feeder_count=3, node_range=(30, 60), forecast_count=0, seed=seed, process_count=1
    )
    plain = read_grid_directory(directory, process_count=1)
    settings = replace(plain.header.settings, security=SecurityPolicy(rating_scale=rating_scale))
    return plain, replace(plain, header=replace(plain.header, settings=settings))


def create_forecast(solver, scale, advisory_scales=()):
    rows = [(offset, scale) for offset, scale in zip((0, 5, 10), (scale, *advisory_scales), strict=False)]
    table = HEADER + "".join(f"{offset},,bus.*,{scale}\n{offset},*,load.*,{scale}\n" for offset, scale in rows)
    return parse_forecast(table.encode(), solver.index)


def describe_result(timed):
    return timed.outcome.is_cut_short, timed.outcome.has_plan_fallback


def assert_says_what_it_lacks(timed):
    warnings = timed.summary["warnings"]
    assert any(each.startswith(solves.STOP_WARNING) for each in warnings) == timed.outcome.is_cut_short
    assert any(each.startswith(solves.FALLBACK_WARNING) for each in warnings) == timed.outcome.has_plan_fallback


@pytest.fixture
def secure_ramped_grid(tmp_path):
    security, ramps = {"outages": ["branch.*"], "rating": "A"}, {"generator_ramps": "element,ramp_mw\ngen.3,20"}
    return read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 140;", ramps, security=security)


@pytest.mark.parametrize("table", [PEAK, "element,p_mw\nbus.2,150"], ids=["with a plan", "without"])
def test_deadline_at_each_stage_gives_a_verified_result_that_a_replay_repeats(secure_ramped_grid, table):
    grid, forecast, results = secure_ramped_grid, parse_rows(secure_ramped_grid, table), {}
    with LocalSolver(grid, 1) as solver:
        first, whole = solve_until_deadline(solver, forecast, 1), solve_until_deadline(solver, forecast, 2000)
        assert whole.summary["digest"] == solve_until_deadline(solver, forecast).summary["digest"]
        assert first.summary["security"] == "unresolved" and whole.summary["security"] == "secure"
        for deadline_seconds in np.arange(first.seconds, 2 * whole.seconds, 3.0):
            timed = solve_until_deadline(solver, forecast, deadline_seconds)
            assert timed.seconds <= deadline_seconds
            assert_says_what_it_lacks(timed)
            assert any(describe_result(timed)) or timed.summary["digest"] == whole.summary["digest"]
            results[timed.summary["digest"]] = timed
    assert {describe_result(timed) for timed in results.values()} >= {(True, table == PEAK), (False, False)}
    for digest, timed in results.items():
        assert verify_result(grid, forecast, timed.files).passed
        state = timed.files.get(INITIAL_STATE_FILE)
        replayed = json.loads(
            solve_grid(grid, forecast, initial_state=state, forecast_digest=FORECAST_DIGEST)["summary.json"]
        )
        assert replayed["digest"] == digest and len(replayed["warnings"]) == len(timed.summary["warnings"])


def list_forecasts(solver, seed):
    """Yield a cold forecast and a warm one, each without and with advisory rows."""
    for scale, *advisory_scales in np.random.default_rng(seed).uniform(0.6, 0.9, (2, 3)):
        yield (bare := create_forecast(solver, scale)), create_forecast(solver, scale, advisory_scales)
        solver.solve_forecast(bare)


@pytest.mark.parametrize("seed", range(4))
def test_advisory_rows_cost_no_interval_and_a_distant_deadline_changes_nothing(tmp_path, seed):
    grid = create_grids(tmp_path, seed)[seed % 2]
    with LocalSolver(grid, 1) as solver:
        for bare, advised in list_forecasts(solver, seed):
            # A secured case that calibrates its feeders finalizes them once more.
            seconds = solve_until_deadline(solver, bare, 1).seconds + STEPS.capture * (seed % 2)
            timed = solve_until_deadline(solver, advised, seconds)
            assert timed.seconds <= seconds and verify_result(grid, advised, timed.files).passed
            assert_says_what_it_lacks(timed)
            timed = solve_until_deadline(solver, advised, 2900)
            assert timed.summary["digest"] == solve_until_deadline(solver, advised).summary["digest"]
            assert describe_result(timed) == (False, False)


@pytest.mark.parametrize("seed", range(4))
def test_security_costs_only_one_screening(tmp_path, seed):
    plain_grid, secure_grid = create_grids(tmp_path, seed)
    with LocalSolver(secure_grid, 1) as solver:
        for forecast, _ in list_forecasts(solver, seed):
            with mock.patch.object(solver, "index", index_grid(plain_grid)):
                seconds = solve_until_deadline(solver, forecast).seconds + STEPS.screening
            timed = solve_until_deadline(solver, forecast, seconds)
            assert timed.seconds <= seconds and verify_result(secure_grid, forecast, timed.files).passed
            assert_says_what_it_lacks(timed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first solution follows the N-1 corrections")
def test_security_costs_a_large_network_with_carried_rows_only_one_screening(secure_ramped_grid):
    grid, header = secure_ramped_grid, secure_ramped_grid.header
    plain_grid = replace(grid, header=replace(header, settings=replace(header.settings, security=None)))
    first, second = (parse_rows(grid, f"element,p_mw\nbus.2,{load_mw}") for load_mw in (145, 160))
    with LocalSolver(plain_grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        solver.solve_forecast(first)
        seconds = solve_until_deadline(solver, second).seconds + STEPS.screening
    with LocalSolver(grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        solver.solve_forecast(first)
        assert solve_until_deadline(solver, second, seconds).seconds <= seconds


def test_solution_before_a_search_is_published_at_the_deadline(tmp_path):
    grid, _ = create_holding_case(tmp_path)
    with LocalSolver(grid, 1) as solver:
        forecast = parse_forecast(b"element,scale\nbus.*,1\n", solver.index)
        whole = solve_until_deadline(solver, forecast, 2000)
        timed = solve_until_deadline(solver, forecast, whole.seconds - 2)
    assert (whole.solve_count, len(whole.summary["solve_path"])) == (1, 2) and not whole.outcome.is_cut_short
    assert timed.outcome.is_cut_short and timed.summary["solve_path"] == whole.summary["solve_path"][:1]
    assert timed.seconds < whole.seconds - 2 and verify_result(grid, forecast, timed.files).passed


def test_case_is_secured_while_its_plan_is_late(secure_ramped_grid):
    forecast = parse_rows(secure_ramped_grid, PEAK)
    with LocalSolver(secure_ramped_grid, 1) as solver:
        timed = solve_until_deadline(solver, forecast, 600, replace(STEPS, plan_iteration=1000))
    assert describe_result(timed) == (False, True) and timed.summary["security"] == "secure"
    # A successor of a lost leader still has time for the whole solve.
    assert timed.seconds < 300 and timed.late_plan.running


def test_plan_that_is_ready_in_time_ends_the_solve_beside_it(secure_ramped_grid):
    forecast = parse_rows(secure_ramped_grid, PEAK)
    with LocalSolver(secure_ramped_grid, 1) as solver:
        whole = solve_until_deadline(solver, forecast, 2000, replace(STEPS, plan_iteration=0, screening=0))
        outcomes = [
            solve_until_deadline(solver, forecast, 600, replace(STEPS, plan_iteration=seconds)) for seconds in (2, 4, 6)
        ]
    assert {timed.summary["digest"] for timed in outcomes} == {whole.summary["digest"]}
    assert whole.solve_count == 2 and 3 in {timed.solve_count for timed in outcomes}


@pytest.mark.parametrize("error", [SolveError("lost"), ConnectionError("lost")])
def test_later_failure_does_not_lose_the_incumbent(secure_ramped_grid, error):
    def fail_later_solves(solve_count, _):
        if solve_count > 1:
            raise error

    with LocalSolver(secure_ramped_grid, 1) as solver:
        forecast, steps = parse_rows(secure_ramped_grid, "element,p_mw\nbus.2,150"), replace(STEPS, capture=500)
        timed = solve_until_deadline(solver, forecast, 2000, steps, intercept_iteration=fail_later_solves)
    assert timed.outcome.is_cut_short and "lost" in timed.summary["warnings"][-1]


def test_unsecured_incumbent_is_secured_before_a_slow_whole_solve(secure_ramped_grid):
    def stall_whole_solve(solve_count, _):
        if solve_count > 1:
            spend_time(1000)

    forecast, steps = parse_rows(secure_ramped_grid, PEAK), replace(STEPS, screening=0.1, capture=0.1, verification=0.1)
    with LocalSolver(secure_ramped_grid, 1) as solver:
        deadline_seconds = 5 * solve_until_deadline(solver, forecast, 1, steps).seconds
        timed = solve_until_deadline(solver, forecast, deadline_seconds, steps, intercept_iteration=stall_whole_solve)
    assert timed.outcome.is_cut_short and timed.summary["security"] != "unresolved"


LARGE_NETWORK_OPTIONS = SolverOptions(security=SecurityOptions(exact_bus_limit=0))


def replay_after_another_forecast(grid, is_warm):
    """Return the generators' outputs in a result that was cut short, and in its replay."""
    with LocalSolver(grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        forecast, other = (parse_rows(grid, f"element,p_mw\nbus.2,{mw}") for mw in (150, 170))
        if is_warm:
            solver.solve_forecast(parse_rows(grid, "element,p_mw\nbus.2,60"))
            solver.initial_state = None
        original = solve_until_deadline(solver, forecast, 1)
        solver.initial_state = None
        solver.solve_forecast(other)
        solver.initial_state = original.files[INITIAL_STATE_FILE]
        replayed = solve_until_deadline(solver, forecast)
    assert original.outcome.is_cut_short
    return [read_column(timed.files, "generators", "p_mw") for timed in (original, replayed)]


def test_replay_of_a_plain_start_ignores_the_rows_of_later_results(secure_ramped_grid):
    original, replayed = replay_after_another_forecast(secure_ramped_grid, is_warm=False)
    assert replayed == pytest.approx(original, abs=1e-3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a result does not keep the N-1 rows that it began with")
def test_replay_of_a_warm_start_has_the_rows_of_its_original(secure_ramped_grid):
    original, replayed = replay_after_another_forecast(secure_ramped_grid, is_warm=True)
    assert replayed == pytest.approx(original, abs=1e-3)


def test_required_solve_with_carried_rows_does_not_defer_its_screenings(secure_ramped_grid):
    with LocalSolver(secure_ramped_grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        solver.solve_forecast(parse_rows(secure_ramped_grid, "element,p_mw\nbus.2,145"))
        timed = solve_until_deadline(solver, forecast := parse_rows(secure_ramped_grid, "element,p_mw\nbus.2,150"))
    assert timed.solve_count == 1 and timed.summary["security"] == "secure"
    assert verify_result(secure_ramped_grid, forecast, timed.files).passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows whether the plan ended those starts")
def test_case_keeps_its_plan_after_two_unrelated_interruptions(secure_ramped_grid):
    with LocalSolver(secure_ramped_grid, 1) as solver:
        timed = solve_until_deadline(solver, parse_rows(secure_ramped_grid, PEAK), 2000, start_count=2)
    assert not timed.outcome.has_plan_fallback


def test_infeasible_case_fails_after_one_solve(secure_ramped_grid):
    solve_counts = set()
    with LocalSolver(secure_ramped_grid, 1) as solver, pytest.raises(InfeasibleError):
        forecast = parse_rows(secure_ramped_grid, f"{PEAK},bus.2,400")
        solve_until_deadline(solver, forecast, 2000, intercept_iteration=lambda count, _: solve_counts.add(count))
    assert solve_counts == {1}


def test_case_that_was_interrupted_twice_has_no_plan(secure_ramped_grid):
    with LocalSolver(secure_ramped_grid, 1) as solver:
        timed = solve_until_deadline(solver, parse_rows(secure_ramped_grid, PEAK), 2000, start_count=2)
    assert describe_result(timed) == (False, True) and "interrupted 2 times" in timed.summary["warnings"][-1]


@pytest.mark.parametrize("deadline_seconds", [2000, inf])
def test_internal_error_in_a_plan_is_flagged(secure_ramped_grid, monkeypatch, plan_errors, deadline_seconds):
    monkeypatch.setattr(planner, "solve_plan", lambda *_, **__: 1 / 0)
    with LocalSolver(secure_ramped_grid, 1) as solver:
        timed = solve_until_deadline(solver, parse_rows(secure_ramped_grid, PEAK), deadline_seconds)
    assert timed.outcome.has_plan_error and describe_result(timed) == (False, True)
    assert "ZeroDivisionError" in timed.summary["warnings"][-1] and plan_errors.pop()


def test_security_outranks_the_plan_and_the_plan_outranks_the_cost():
    def rank(objective, look_ahead_minutes=0, unpriced_count=0, unsolved_count=1):
        details = {"unpriced_count": unpriced_count, "unsolved_count": unsolved_count, "penalty_cost": 0.0}
        summary = {"objective": objective, "penalty_cost": 0.0, "look_ahead_minutes": look_ahead_minutes}
        return rank_result(summary | {"security_details": details}, 1)

    ranks = [rank(9, 60), rank(7), rank(8), rank(5, 0, 3), rank(6, 60, 1), rank(1, 60, 0, 5)]
    assert ranks == sorted(ranks)


@pytest.mark.parametrize("plan_iteration", [0.5, 100])
def test_queued_case_waits_only_for_an_incumbent(secure_ramped_grid, plan_iteration):
    grid, forecast, steps = (
        secure_ramped_grid,
        parse_rows(secure_ramped_grid, PEAK),
        StepSeconds(plan_iteration=plan_iteration),
    )
    with LocalSolver(grid, 1) as solver:
        first = solve_until_deadline(solver, forecast, 1, steps)
        for preemption_seconds in range(0, 100, 9):
            timed = solve_until_deadline(solver, forecast, 2000, steps, preemption_seconds=preemption_seconds)
            assert timed.seconds <= max(first.seconds, preemption_seconds + STEPS.screening + STEPS.verification)
            assert verify_result(grid, forecast, timed.files).passed
            assert_says_what_it_lacks(timed)
