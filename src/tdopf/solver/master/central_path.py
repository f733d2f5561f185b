"""One attempt to follow the central path: the barrier schedule, the stopping test and the recovery from stalls."""

import math
from collections.abc import Callable

import numpy as np

from tdopf.solver.interface import ConvergenceError, IterationReport
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.strategy import Strategy, choose_recovery_strategy
from tdopf.solver.messages import PRIMAL_TOLERANCE, Reply

Observer = Callable[[IterationReport], None]

DUAL_TOLERANCE = 1e-6
# The final barrier raises the objective by about this fraction, within the range that double precision supports.
# Iterations are cheap on a small grid, where the part of the cost that the DERs can change may also be tiny.
_RELATIVE_GAP_PER_FEEDER, _RELATIVE_GAP_RANGE = 1e-8, (5e-9, 3e-7)
_FINAL_BARRIER_RANGE = (1e-9, 3e-6)
_CLOSING_WEIGHT_RANGE = (0.1, 1e4)
_ROUNDING_BARRIER, _ROUNDED_BARRIER = 1e-4, 3e-3  # Discrete devices are rounded at the first, returning to the second.
# Of a feeder's prediction; see feeder/deferral.py. Within _FLUSH_ERROR of the tolerances, every feeder takes its step.
_DEFERRAL_TOLERANCE, _FINAL_DEFERRAL_TOLERANCE, _FLUSH_ERROR = 1.0, 0.1, 300.0
_SIGNIFICANT_COST_FRACTION = 1e-4
_RECOVERY_BARRIER_FACTOR = 30.0
# A stall with a larger primal residual suggests infeasibility or a lost iterate; a new attempt is then faster.
_RECOVERABLE_PRIMAL_ERROR = 3e-2


def _compute_final_barrier(iterate: CoupledIterate) -> float:
    """Each active inequality adds the barrier times its weight; about one is active per free variable."""
    problem, gap = iterate.problem, np.clip(_RELATIVE_GAP_PER_FEEDER * len(iterate.power), *_RELATIVE_GAP_RANGE)
    weight = (
        1 + 2 * problem.network.generators.in_service.sum() + 4 * abs(iterate.power).sum() / problem.network.base_mva
    )
    return float(np.clip(gap * problem.cost_scale * abs(iterate.compute_objective()) / weight, *_FINAL_BARRIER_RANGE))


def report_iteration(iterate: CoupledIterate, observe: Observer | None) -> None:
    if observe:
        residuals = iterate.residuals
        observe(
            IterationReport(
                iterate.iteration_count,
                iterate.barrier,
                iterate.compute_objective(),
                residuals.primal,
                residuals.dual,
                residuals.mismatch,
                iterate.length,
            )
        )


def choose_barrier(iterate: CoupledIterate, strategy: Strategy, final_barrier: float) -> float:
    """Return the next barrier, which is tighter only if the master and every feeder meet that level's tolerance."""
    master, residuals = iterate.master, iterate.residuals
    mean_product = float(master.s @ master.z) / len(master.s) if len(master.s) else iterate.barrier
    target = mean_product * max(strategy.barrier_ratio, (1 - iterate.length) ** 2)
    error = max(residuals.primal, residuals.mismatch, residuals.dual, residuals.complementarity)
    return min(iterate.barrier, max(target, error / strategy.level_tolerance, final_barrier))


def _adapt_closing_weight(weight: float, is_stationary: bool) -> float:
    """The weight falls gradually, because without it the next step can undo what the last ones closed."""
    smallest, largest = _CLOSING_WEIGHT_RANGE
    if is_stationary:
        return min(max(10 * weight, smallest), largest)
    return weight / 3 if weight > smallest / 10 else 0.0


def follow_central_path(iterate: CoupledIterate, strategy: Strategy, observe: Observer | None) -> None:
    """Move a started iterate to the optimum, or raise ``ConvergenceError``."""
    best_error, best_objective, stall_count, recovery_count = math.inf, math.inf, 0, 0
    closing_weight = 0.0
    for _ in range(strategy.iteration_limit):
        report_iteration(iterate, observe)
        residuals, final_barrier = iterate.residuals, _compute_final_barrier(iterate)
        primal_error = max(residuals.primal, residuals.mismatch, residuals.violation)
        if iterate.barrier <= _ROUNDING_BARRIER and iterate.replies[:, Reply.RELAXED_DEVICE_COUNT].any():
            iterate.recenter(_ROUNDED_BARRIER, rounds_devices=True)
            best_error = math.inf
            continue
        error = max(primal_error / PRIMAL_TOLERANCE, max(residuals.dual, residuals.complementarity) / DUAL_TOLERANCE)
        if error <= 1 and iterate.barrier <= 1.5 * final_barrier and not iterate.replies[:, Reply.IS_PREDICTED].any():
            return

        # Progress is a tighter barrier, a smaller error or a lower cost. All are bounded below, so stalls cannot be
        # postponed. Along a curved valley, only the cost falls.
        objective, stall_count = iterate.compute_objective(), stall_count + 1
        if error < 0.7 * best_error:
            best_error, best_objective, stall_count = error, objective, 0
        elif objective < best_objective - _SIGNIFICANT_COST_FRACTION * abs(objective):
            best_objective, stall_count = objective, 0
        if stall_count >= strategy.stall_limit:
            if recovery_count == strategy.recovery_limit or residuals.primal > _RECOVERABLE_PRIMAL_ERROR:
                break
            best_error, recovery_count, strategy = math.inf, recovery_count + 1, choose_recovery_strategy(strategy)
            iterate.recenter(max(_RECOVERY_BARRIER_FACTOR * iterate.barrier, residuals.primal / 30))
        previous_barrier = iterate.barrier
        if previous_barrier <= 1.5 * final_barrier:
            # Once the point is stationary, a growing proximal term stops the controls from drifting along directions
            # too flat to matter, so that the balances and the boundaries close.
            is_stationary = residuals.dual <= DUAL_TOLERANCE
            closing_weight = _adapt_closing_weight(closing_weight, is_stationary)
            tolerance = 0.0 if is_stationary and error <= _FLUSH_ERROR else _FINAL_DEFERRAL_TOLERANCE
            iterate.take_step(previous_barrier, strategy, closing_weight, tolerance)
        else:
            closing_weight = 0.0
            iterate.take_step(choose_barrier(iterate, strategy, final_barrier), strategy, 0.0, _DEFERRAL_TOLERANCE)
        if iterate.barrier < 0.7 * previous_barrier:
            best_error = math.inf
    residuals = iterate.residuals
    raise ConvergenceError(
        f"did not converge: after {iterate.iteration_count} iterations the barrier is {iterate.barrier:.1e}, "
        f"the primal residual {residuals.primal:.1e}, the boundary mismatch {residuals.mismatch:.1e} "
        f"and the dual residual {residuals.dual:.1e}"
    )
