"""How often a case with a plan solves its binding interval, on the virtual clock of ``test_deadline.py``."""

import asyncio
import json
from dataclasses import replace
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from tdopf.formats.result.files import INITIAL_STATE_FILE
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.results.case_executor import SolveStoppedError
from tdopf.results.look_ahead import acceptance, policy, solves
from tdopf.results.look_ahead.direct_solve import DirectSolveMonitor
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import ConvergenceError, InfeasibleError
from tdopf.solver.master import termination
from tdopf.solver.master.path import Outcome, SolvePath
from tests.local.test_deadline import (
    LARGE_NETWORK_OPTIONS,
    PEAK,
    STEPS,
    assert_says_what_it_lacks,
    create_forecast,
    create_grids,
    describe_result,
)
from tests.local.test_followed_plans import STORAGE, read_feeder_grid
from tests.support.simulated_cluster import run_in_virtual_time
from tests.support.two_bus_grid import parse_rows, read_two_bus_grid
from tests.support.virtual_case import FORECAST_DIGEST, solve_until_deadline, spend_time

DEADLINE_SECONDS = 1000
ADVISORY_SCALES = (0.75, 0.8)


@pytest.fixture(scope="module")
def grids(tmp_path_factory):
    return create_grids(tmp_path_factory.mktemp("grid"), seed=0)


@pytest.fixture
def solver(grids):
    """Its last result has a plan, and the duration of its solve on the virtual clock."""
    with LocalSolver(grids[0], 1) as solver:
        forecast = create_forecast(solver, 0.7, ADVISORY_SCALES)
        solver.solve_forecast(forecast)
        solver.plan_state = solve_until_deadline(solver, forecast, DEADLINE_SECONDS).outcome.plan_state
        yield solver


def solve_next_forecast(solver, scale=0.71, deadline_seconds=DEADLINE_SECONDS, **options):
    return solve_until_deadline(solver, create_forecast(solver, scale, ADVISORY_SCALES), deadline_seconds, **options)


def assert_is_whole_result(solver, timed, scale=0.71):
    expected = solve_until_deadline(solver, create_forecast(solver, scale, ADVISORY_SCALES))
    assert describe_result(timed) == (False, False) and timed.summary["digest"] == expected.summary["digest"]


@pytest.mark.parametrize(("scale", "solve_count"), [(0.71, 1), (0.8, 2)], ids=["similar loads", "load step"])
def test_only_a_case_that_resembles_the_last_one_omits_the_required_solve(solver, scale, solve_count):
    timed = solve_next_forecast(solver, scale)
    assert timed.solve_count == solve_count
    assert_is_whole_result(solver, timed, scale)


def test_trip_and_return_each_have_the_required_solve(tmp_path):
    grid = read_feeder_grid(tmp_path, STORAGE + "\nNew Capacitor.c bus1=a kv=12.47 kvar=50", kw=100)
    with LocalSolver(grid, 1) as solver:

        def count_solves(row):
            forecast = parse_rows(grid, f"offset_minutes,feeder,element,scale,in_service\n5,,bus.2,1,\n{row}")
            timed = solve_until_deadline(solver, forecast, DEADLINE_SECONDS)
            solver.plan_state = timed.outcome.plan_state
            return timed.solve_count

        count_solves("")
        for element in (",branch.1", ",gen.2", "f,feeder", "f,capacitor.c"):
            row = f",{element},,false"
            assert [count_solves(each) for each in ("", row, row, "")] == [1, 2, 1, 2], element


def test_required_solve_comes_first_if_the_last_one_has_left_no_slack(solver):
    seconds = solve_until_deadline(solver, create_forecast(solver, 0.71), 1).seconds
    timed = solve_next_forecast(solver, deadline_seconds=seconds)
    assert timed.seconds <= seconds and describe_result(timed) == (False, True)


def test_plan_of_any_duration_costs_no_interval(solver):
    outcomes = [
        solve_next_forecast(solver, deadline_seconds=120, steps=replace(STEPS, plan_iteration=seconds))
        for seconds in (0.1, 0.5, 1, 1.5, 2, 3, 1000)
    ]
    assert all(timed.seconds <= 120 for timed in outcomes) and describe_result(outcomes[-1]) == (False, True)
    assert {timed.solve_count for timed in outcomes[:-1]} == {1, 2}
    assert len({timed.summary["digest"] for timed in outcomes[:-1]}) == 1


def test_stalled_direct_solve_leaves_time_for_the_required_one(solver):
    def stall_solves_with_terms(solve_count, _):
        is_stalled[0] = solve_count != 2

    def assess_iterate(snapshot, progress, options):
        status, progress = termination.assess_iterate(snapshot, progress, options)
        return (mock.sentinel.unchanged if is_stalled[0] else status), progress

    is_stalled = [False]
    with mock.patch("tdopf.solver.master.loop.assess_iterate", assess_iterate):
        timed = solve_next_forecast(solver, deadline_seconds=300, intercept_iteration=stall_solves_with_terms)
    assert timed.seconds <= 300 and describe_result(timed) == (False, True)


def test_solve_that_was_cut_short_is_no_evidence_for_a_direct_one(solver):
    solver.plan_state = solver.plan_state.forget_duration()
    timed = solve_next_forecast(solver, intercept_iteration=lambda count, _: count > 1 and spend_time(2000))
    solver.plan_state = timed.outcome.plan_state
    assert timed.outcome.has_plan_fallback and solve_next_forecast(solver).solve_count == 2


@pytest.mark.parametrize(("stage", "stop_range"), [("screening", (53, 58)), ("cold", None)])
def test_progressing_direct_solve_yields_only_while_it_corrects_n1_rows(stage, stop_range):
    """Its first screening ends after 10 s, so the required solve gets 30 s before the cutoff at 85.5 s."""

    async def find_stop_time():
        monitor, path = DirectSolveMonitor(TimeBudget(0.0, 90.0), 5.0, lambda: False), SolvePath()
        for seconds in range(1, 90):
            await asyncio.sleep(1)
            if seconds == 10:
                path.record_stage(stage, Outcome.ROWS_ADDED)
            try:
                monitor.check_progress(SimpleNamespace(barrier=1 / seconds), path)
            except SolveStoppedError:
                return seconds

    seconds = run_in_virtual_time(find_stop_time())
    assert stop_range[0] < seconds < stop_range[1] if stop_range else seconds is None


def test_late_required_solve_leaves_its_n1_rows_to_a_whole_solve_that_fits(grids, monkeypatch):
    monkeypatch.setattr(solves, "DEFAULT_OPTIONS", LARGE_NETWORK_OPTIONS)

    def count_required_iterations(previous_seconds):
        """Its first iteration takes 30% of the time."""

        def delay_start(solve_count, _):
            counts.append(solve_count)
            spend_time(300 * (len(counts) == 1))

        counts, solver.plan_state = [], replace(solver.plan_state, first_solution_seconds=previous_seconds)
        assert_is_whole_result(solver, solve_next_forecast(solver, 0.9, intercept_iteration=delay_start), 0.9)
        return counts.count(1)

    with LocalSolver(grids[1], 1, options=LARGE_NETWORK_OPTIONS) as solver:
        solver.solve_forecast(create_forecast(solver, 0.7, ADVISORY_SCALES))
        solver.initial_state = None
        assert count_required_iterations(400) < count_required_iterations(600)


def test_failed_run_of_a_direct_solve_is_followed_by_the_required_solve(solver):
    def fail_first_run(solve_count, report):
        counts.append(solve_count)
        if solve_count == 1 and report.iteration == 2 and len(counts) == 3:
            raise ConvergenceError("did not converge")

    counts = []
    timed = solve_next_forecast(solver, intercept_iteration=fail_first_run)
    assert (counts.count(1), timed.solve_count) == (4, 3)
    assert_is_whole_result(solver, timed)


def test_verdict_is_that_of_the_case_without_its_plan(solver):
    def fail_solves(solve_count, _):
        raise InfeasibleError(f"infeasible: solve {solve_count}")

    with pytest.raises(InfeasibleError, match="solve 2"):
        solve_next_forecast(solver, intercept_iteration=fail_solves)


@pytest.fixture
def suspicion(monkeypatch):
    """Any terms are suspected. Its item is the MW that they are said to shed, whereas no solve sheds any."""

    def suspect_terms(applied, case, outcome):
        if applied.suspected or applied.is_final:
            return acceptance.revise_terms(applied, case, outcome)
        return replace(applied, warnings=("dropped",), suspected=(applied, shed_mw[0]))

    monkeypatch.setattr(policy, "revise_terms", suspect_terms)
    return (shed_mw := [0.0])


@pytest.mark.parametrize("shed_mw", [0.0, 1.0], ids=["refuted", "confirmed"])
def test_suspicion_costs_one_further_solve(solver, suspicion, shed_mw):
    suspicion[0] = shed_mw
    for deadline_seconds in (DEADLINE_SECONDS, np.inf):
        timed = solve_next_forecast(solver, deadline_seconds=deadline_seconds)
        assert timed.solve_count == 2 and ("dropped" in timed.summary["warnings"]) == bool(shed_mw)
        assert_is_whole_result(solver, timed)


def test_suspected_solution_is_published_if_its_comparison_is_late(grids, solver, suspicion):
    timed = solve_next_forecast(solver, intercept_iteration=lambda count, _: count > 1 and spend_time(2000))
    assert timed.seconds <= DEADLINE_SECONDS and describe_result(timed) == (True, False)
    assert_says_what_it_lacks(timed)
    assert verify_result(grids[0], create_forecast(solver, 0.71, ADVISORY_SCALES), timed.files).passed


def test_suspected_secure_solution_outranks_the_unsecured_required_one(tmp_path, suspicion):
    def stall_comparison(solve_count, _):
        spend_time(9000 * (solve_count > 2))

    security, ramps = {"outages": ["branch.*"], "rating": "A"}, {"generator_ramps": "element,ramp_mw\ngen.3,20"}
    grid = read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 140;", ramps, security=security)
    with LocalSolver(grid, 1) as solver:
        forecast = parse_rows(grid, PEAK)
        timed = solve_until_deadline(solver, forecast, 2000, intercept_iteration=stall_comparison)
    assert describe_result(timed) == (True, False) and timed.summary["security"] == "secure"


def replay_result(grid, forecast, timed):
    state, options = timed.files[INITIAL_STATE_FILE], LARGE_NETWORK_OPTIONS
    files = solve_grid(grid, forecast, initial_state=state, options=options, forecast_digest=FORECAST_DIGEST)
    return json.loads(files["summary.json"])["digest"]


@pytest.mark.parametrize("is_secured", [False, True])
def test_cold_case_converges_from_a_cold_start_once(grids, is_secured, monkeypatch):
    monkeypatch.setattr(solves, "DEFAULT_OPTIONS", LARGE_NETWORK_OPTIONS)
    grid = grids[is_secured]
    with LocalSolver(grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        forecast = create_forecast(solver, 0.7, ADVISORY_SCALES)
        timed = solve_until_deadline(solver, forecast, 2900)
        assert timed.summary["digest"] == solve_until_deadline(solver, forecast).summary["digest"]
    stages = [stage.split(":")[0] for stage in timed.summary["solve_path"]]
    assert timed.solve_count == 2 and "plan_calibration" in stages and "cold" not in stages
    assert not timed.summary["warm_started"] and verify_result(grid, forecast, timed.files).passed
    assert replay_result(grid, forecast, timed) == timed.summary["digest"]


@pytest.mark.parametrize("plan_iteration", [0.5, 1000])
def test_cold_case_of_a_large_network_has_a_repeatable_result_at_any_deadline(grids, monkeypatch, plan_iteration):
    monkeypatch.setattr(solves, "DEFAULT_OPTIONS", LARGE_NETWORK_OPTIONS)
    grid, steps, results = grids[1], replace(STEPS, plan_iteration=plan_iteration), {}
    with LocalSolver(grid, 1, options=LARGE_NETWORK_OPTIONS) as solver:
        forecast = create_forecast(solver, 0.7, ADVISORY_SCALES)
        first_seconds = solve_until_deadline(solver, forecast, 1, steps).seconds
        for deadline_seconds in first_seconds * np.array([1, 1.3, 1.7, 2.1, 2.5, 3, 8]):
            timed = solve_until_deadline(solver, forecast, deadline_seconds, steps)
            assert timed.seconds <= deadline_seconds
            results[timed.summary["digest"]] = timed
    assert describe_result(timed) == (False, plan_iteration > 1)
    for digest, timed in results.items():
        assert replay_result(grid, forecast, timed) == digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows that the case has no time for its plan")
def test_case_with_similar_loads_that_needs_all_of_its_time_is_published(solver):
    steps = replace(STEPS, iteration=40)
    seconds = solve_until_deadline(solver, create_forecast(solver, 0.71), 1, steps).seconds
    assert solve_next_forecast(solver, deadline_seconds=seconds, steps=steps).seconds <= seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the required solve comes first after a slow case")
def test_case_with_time_for_one_solve_and_its_plan_has_the_plan(solver):
    steps = replace(STEPS, iteration=40)
    solver.plan_state = (timed := solve_next_forecast(solver, deadline_seconds=9000, steps=steps)).outcome.plan_state
    assert not solve_next_forecast(solver, deadline_seconds=1.5 * timed.seconds, steps=steps).outcome.has_plan_fallback
