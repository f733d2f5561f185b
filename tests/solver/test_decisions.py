"""The master's pure decisions: stopping, progress, acceptance, the barrier and recovery."""

import math

import pytest

from tdopf.solver.master.acceptance import is_step_acceptable
from tdopf.solver.master.barrier_update import is_centered, lower_barrier, raise_barrier
from tdopf.solver.master.recovery import adapt_to_priced_limits, choose_restoration_barrier
from tdopf.solver.master.residuals import Residuals
from tdopf.solver.master.termination import Progress, Snapshot, Status, assess_iterate
from tdopf.solver.options import DEFAULT_OPTIONS as OPTIONS

FINAL_BARRIER = 1e-8
SOLVED = Residuals(*[0.0] * len(Residuals._fields))


def create_snapshot(barrier=FINAL_BARRIER, objective=1000.0, **residuals):
    return Snapshot(SOLVED._replace(**residuals), objective, barrier, FINAL_BARRIER)


def list_statuses(snapshots, options=OPTIONS):
    statuses, progress = [], Progress()
    for snapshot in snapshots:
        status, progress = assess_iterate(snapshot, progress, options)
        statuses.append(status)
    return statuses


@pytest.mark.parametrize(
    ("name", "tolerance"),
    [
        ("primal", 1e-7),
        ("mismatch", 1e-7),
        ("violation", 1e-7),
        ("dual", 1e-6),
        ("complementarity", 1e-6),
        ("master_dual", 5e-8),
        ("worst_dual", 1e-4),
    ],
)
def test_each_residual_must_be_within_its_documented_tolerance(name, tolerance):
    assert list_statuses([create_snapshot(**{name: 0.9 * tolerance})]) == [Status.CONVERGED]
    assert list_statuses([create_snapshot(**{name: 1.1 * tolerance})]) == [Status.PROGRESSING]


def test_solved_barrier_problem_is_no_solution_above_the_final_barrier():
    assert list_statuses([create_snapshot(barrier=2 * FINAL_BARRIER)]) == [Status.PROGRESSING]


def test_settled_objective_replaces_only_the_masters_tighter_tolerance():
    assert list_statuses([create_snapshot(master_dual=5e-7, dual=5e-7)] * 5).index(Status.CONVERGED) == 4
    assert list_statuses([create_snapshot(master_dual=2e-6, dual=2e-6)] * 5)[-1] == Status.PROGRESSING


def test_relaxed_devices_are_rounded_and_never_converge():
    assert list_statuses([create_snapshot()._replace(has_relaxed_devices=True)]) == [Status.READY_TO_ROUND]


@pytest.mark.parametrize("residual", ["relative_mismatch", "dual"])
def test_rounding_waits_for_a_solution_of_the_relaxed_problem(residual):
    snapshot = create_snapshot(1e-4, **{residual: 0.01})._replace(has_relaxed_devices=True)
    assert list_statuses([snapshot]) == [Status.PROGRESSING]


def test_cycle_leads_to_restorations_and_then_to_failure():
    cycle = [create_snapshot(1e-4, 1000.0, mismatch=1e-3), create_snapshot(1e-4, 990.0, mismatch=1e-2)]
    events = [status for status in list_statuses(cycle * 50) if status != Status.PROGRESSING]
    assert events[:3] == [Status.STALLED, Status.STALLED, Status.FAILED]


@pytest.mark.parametrize(("mismatch", "expected"), [(1e-3, {8: Status.CYCLING, 17: Status.CYCLING}), (1e-6, {})])
def test_drifting_objective_does_not_hide_a_cycle_off_the_central_path(mismatch, expected):
    snapshots = [create_snapshot(objective=1000 - 1e-3 * index, mismatch=mismatch) for index in range(100)]
    statuses = list_statuses(snapshots, adapt_to_priced_limits(OPTIONS))
    assert {index: status for index, status in enumerate(statuses) if status != Status.PROGRESSING} == expected


def test_residuals_of_the_master_alone_are_no_cycle():
    snapshots = [create_snapshot(objective=1000 - 1e-3 * index, primal=1e-2) for index in range(100)]
    assert set(list_statuses(snapshots, adapt_to_priced_limits(OPTIONS))) == {Status.PROGRESSING}


@pytest.mark.parametrize(
    "create_step",
    [
        lambda index: create_snapshot(1e-4, primal=0.9**index),
        lambda index: create_snapshot(0.9**index, primal=1.0),
        lambda index: create_snapshot(1e-4, 1000.0 - index, primal=1.0),
    ],
    ids=["error", "barrier", "objective"],
)
def test_steady_decrease_is_no_stall(create_step):
    assert set(list_statuses(map(create_step, range(100)))) == {Status.PROGRESSING}


@pytest.mark.parametrize(
    ("start", "end", "barrier", "expected"),
    [
        (0.1, 0.2, 1e-8, True),
        (1e-6, 1e-2, 1e-8, True),
        (0.1, 1.0, 1e-8, False),
        (0.1, 1.0, 1e-2, True),
        (1.0, math.inf, 10.0, False),
    ],
)
@pytest.mark.parametrize("name", ["primal", "mismatch", "violation", "dual"])
def test_step_is_rejected_if_it_leaves_the_central_path_and_raises_the_error(name, start, end, barrier, expected):
    residuals = [SOLVED._replace(**{name: value}) for value in (start, end)]
    assert is_step_acceptable(*residuals, barrier, OPTIONS) == expected


@pytest.mark.parametrize("name", ["primal", "mismatch", "dual", "complementarity", "relative_mismatch"])
def test_barrier_waits_for_each_residual(name):
    assert lower_barrier(1e-4, 1e-4, 1.0, SOLVED, FINAL_BARRIER, OPTIONS) == pytest.approx(1e-5)
    assert lower_barrier(1e-4, 1e-4, 1.0, SOLVED._replace(**{name: 1.0}), FINAL_BARRIER, OPTIONS) == 1e-4


def test_barrier_falls_less_after_a_short_step_and_never_below_the_final_one():
    assert lower_barrier(1e-4, 1e-4, 0.1, SOLVED, FINAL_BARRIER, OPTIONS) == pytest.approx(0.81e-4)
    assert lower_barrier(2e-8, 2e-8, 1.0, SOLVED, FINAL_BARRIER, OPTIONS) == FINAL_BARRIER


def test_large_omitted_product_raises_the_barrier_by_a_bounded_factor():
    assert raise_barrier(2e-5, 1e-4, 1e-5, OPTIONS) == 2e-5
    assert raise_barrier(2e-5, 1e-4, 1e3, OPTIONS) == OPTIONS.barrier_growth * 1e-4


def test_iterate_is_centered_only_if_its_worst_feeder_is():
    assert is_centered(SOLVED, 1e-6, OPTIONS)
    assert not is_centered(SOLVED._replace(worst_dual=1e-3), 1e-6, OPTIONS)


def test_restoration_raises_the_barrier_to_at_most_the_cold_one():
    assert choose_restoration_barrier(1e-6, 0.0, OPTIONS) > 1e-5
    assert choose_restoration_barrier(1.0, 1e6, OPTIONS) == OPTIONS.cold_barrier


def test_rounding_waits_until_the_feeders_draw_the_masters_power():
    snapshot = create_snapshot(relative_mismatch=1e-2)._replace(has_relaxed_devices=True)
    assert list_statuses([snapshot]) == [Status.PROGRESSING]


@pytest.mark.parametrize(("primal", "dual", "expected"), [(1e-2, 1e-6, True), (1e-8, 0.0, False), (1e-2, 1e-3, False)])
def test_late_point_far_from_balance_gets_a_proximal_term(primal, dual, expected):
    snapshot, late = create_snapshot(1e-5, primal=primal, dual=dual), Progress(late_count=100)
    assert (assess_iterate(snapshot, late, OPTIONS)[1].final_weight > 0) == expected
    assert assess_iterate(snapshot, Progress(), OPTIONS)[1].final_weight == 0


@pytest.mark.parametrize(("dual", "is_kept"), [(1e-8, False), (2e-6, True)])
def test_late_proximal_term_decays_if_only_the_worst_dual_residual_is_too_large(dual, is_kept):
    snapshot = create_snapshot(mismatch=200 * dual, dual=dual, worst_dual=1e-2)
    progress = assess_iterate(snapshot, Progress(late_count=100, final_weight=0.1), OPTIONS)[1]
    assert progress.final_weight == pytest.approx(0.1 if is_kept else 0.1 / OPTIONS.proximal_decay)


def test_stationary_point_gets_a_proximal_term_only_after_a_stall():
    snapshot, stalled = create_snapshot(mismatch=1e-5), Progress(stall_count=OPTIONS.settled_stall_count)
    assert assess_iterate(snapshot, Progress(), OPTIONS)[1].final_weight == 0
    assert assess_iterate(snapshot, stalled, OPTIONS)[1].final_weight > 0


def test_primal_residual_does_not_hold_the_barrier_at_zero_prices():
    for name, expected in (("mismatch", 1e-5), ("dual", 1e-4)):
        barrier = lower_barrier(1e-4, 1e-4, 1.0, SOLVED._replace(**{name: 1.0}), FINAL_BARRIER, OPTIONS, 0.0)
        assert barrier == pytest.approx(expected)
