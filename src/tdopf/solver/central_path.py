"""One attempt to follow the central path: the barrier schedule, the stopping test and the recovery from stalls."""

import math
from collections.abc import Callable

import numpy as np

from tdopf.solver.coupled import CoupledIterate
from tdopf.solver.interface import ConvergenceError, IterationReport
from tdopf.solver.messages import Reply
from tdopf.solver.strategy import Strategy, make_cautious

Observer = Callable[[IterationReport], None]

PRIMAL_TOLERANCE = 1e-7
DUAL_TOLERANCE = 1e-6
# The final barrier raises the objective by about this fraction, within the range that double precision supports.
_RELATIVE_GAP = 2e-7
_FINAL_BARRIER_RANGE = (1e-9, 1e-6)
_ROUNDING_BARRIER = 1e-3
_RECOVERY_BARRIER_FACTOR = 30.0
# A stall with primal errors above this throughout suggests infeasibility, which recovery cannot cure.
_RECOVERABLE_PRIMAL_ERROR = 1e-2


def _compute_final_barrier(iterate: CoupledIterate) -> float:
    """Each active inequality adds the barrier times its weight; about one is active per free variable."""
    problem = iterate.problem
    weight = (
        1 + 2 * problem.network.generators.in_service.sum() + 4 * abs(iterate.power).sum() / problem.network.base_mva
    )
    return float(
        np.clip(_RELATIVE_GAP * problem.cost_scale * abs(iterate.compute_objective()) / weight, *_FINAL_BARRIER_RANGE)
    )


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
    if 0.0 and iterate.problem.bus_count > 2:
        R = iterate.replies
        y = iterate.master.y[:, 0]
        print(
            f"{iterate.iteration_count:3} mu {iterate.barrier:.0e} {iterate.compute_objective():.8e}",
            *(f"{x:.0e}" for x in iterate.residuals),
            f"M {iterate.point.primal_error:.0e} a {iterate.length:.2f} reg {iterate._regularization:.0e} y {y.min():.0f} {np.median(y):.0f} {y.max():.0f}",
            len(R)
            and f"f {R[:, 23].mean():.1f} {R[:, 23].max():.0f}@{R[:, 23].argmax()} Fd {R[:, 20].max():.0e}@{R[:, 20].argmax()}",
            flush=True,
        )


def choose_barrier(iterate: CoupledIterate, strategy: Strategy, final_barrier: float) -> float:
    """Return the next barrier, which is tighter only if the master and every feeder meet that level's tolerance."""
    master, residuals = iterate.master, iterate.residuals
    mean_product = float(master.s @ master.z) / len(master.s) if len(master.s) else iterate.barrier
    target = mean_product * max(strategy.barrier_ratio, (1 - iterate.length) ** 2)
    error = max(residuals.primal, residuals.mismatch, residuals.dual, residuals.complementarity)
    return min(iterate.barrier, max(target, error / strategy.level_tolerance, final_barrier))


def follow_central_path(iterate: CoupledIterate, strategy: Strategy, observe: Observer | None) -> None:
    """Move a started iterate to the optimum, or raise ``ConvergenceError``."""
    best_error, best_primal_error, stall_count, recovery_count = math.inf, math.inf, 0, 0
    for _ in range(strategy.iteration_limit):
        report_iteration(iterate, observe)
        residuals, final_barrier = iterate.residuals, _compute_final_barrier(iterate)
        primal_error = max(residuals.primal, residuals.mismatch, residuals.violation)
        if iterate.barrier <= _ROUNDING_BARRIER and iterate.replies[:, Reply.RELAXED_DEVICE_COUNT].any():
            iterate.recenter(3.0 * _ROUNDING_BARRIER, rounds_devices=True)
            best_error = math.inf
            continue
        error = max(primal_error / PRIMAL_TOLERANCE, max(residuals.dual, residuals.complementarity) / DUAL_TOLERANCE)
        if error <= 1 and iterate.barrier <= 1.5 * final_barrier:
            return

        # Progress is a tighter barrier or a smaller error. Both are bounded below, so stalls cannot be postponed.
        best_primal_error = min(best_primal_error, primal_error)
        best_error, stall_count = (error, 0) if error < 0.7 * best_error else (best_error, stall_count + 1)
        if stall_count >= strategy.stall_limit:
            if recovery_count == strategy.recovery_limit or best_primal_error > _RECOVERABLE_PRIMAL_ERROR:
                break
            best_error, recovery_count, strategy = math.inf, recovery_count + 1, make_cautious(strategy)
            iterate.recenter(max(_RECOVERY_BARRIER_FACTOR * iterate.barrier, min(primal_error, 1.0) / 10))
        previous_barrier = iterate.barrier
        iterate.take_step(choose_barrier(iterate, strategy, final_barrier), strategy)
        if iterate.barrier < 0.7 * previous_barrier:
            best_error = math.inf
    residuals = iterate.residuals
    raise ConvergenceError(
        f"did not converge: after {iterate.iteration_count} iterations the barrier is {iterate.barrier:.1e}, the primal "
        f"residual {residuals.primal:.1e}, the boundary mismatch {residuals.mismatch:.1e} and the dual residual {residuals.dual:.1e}"
    )
