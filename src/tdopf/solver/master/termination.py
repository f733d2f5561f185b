"""The stopping test and the detection of stalls, as pure functions."""

import math
from enum import Enum, auto
from typing import NamedTuple

from tdopf.solver.master.coupled import Residuals
from tdopf.solver.options import SolverOptions


class Status(Enum):
    CONVERGED = auto()
    READY_TO_ROUND = auto()
    STALLED = auto()  # The run returns to a larger barrier.
    FAILED = auto()
    PROGRESSING = auto()


class Snapshot(NamedTuple):
    """What the decisions know about an iterate."""

    residuals: Residuals
    objective: float
    barrier: float
    final_barrier: float
    has_relaxed_devices: bool = False
    has_predicted_replies: bool = False


class Progress(NamedTuple):
    best_error: float = math.inf
    best_objective: float = math.inf
    stall_count: int = 0  # Iterations since the last progress.
    recovery_count: int = 0


def compute_error(residuals: Residuals, options: SolverOptions) -> float:
    """Return the largest residual as a multiple of its tolerance."""
    return max(residuals.largest_primal / options.primal_tolerance, residuals.largest_dual / options.dual_tolerance)


def is_barrier_final(barrier: float, final_barrier: float, options: SolverOptions) -> bool:
    return barrier <= options.final_barrier_factor * final_barrier


def assess_iterate(snapshot: Snapshot, progress: Progress, options: SolverOptions) -> tuple[Status, Progress]:
    """Return what the loop does next, and the updated record of its progress."""
    if snapshot.has_relaxed_devices and snapshot.barrier <= options.rounding_barrier:
        return Status.READY_TO_ROUND, progress._replace(best_error=math.inf)
    error, objective = compute_error(snapshot.residuals, options), snapshot.objective
    if (
        error <= 1
        and is_barrier_final(snapshot.barrier, snapshot.final_barrier, options)
        and not snapshot.has_predicted_replies
    ):
        return Status.CONVERGED, progress
    if error < options.progress_ratio * progress.best_error:
        return Status.PROGRESSING, progress._replace(best_error=error, best_objective=objective, stall_count=0)
    if objective < progress.best_objective - options.significant_cost_fraction * abs(objective):
        return Status.PROGRESSING, progress._replace(best_objective=objective, stall_count=0)
    progress = progress._replace(stall_count=progress.stall_count + 1)
    if progress.stall_count < options.stall_limit:
        return Status.PROGRESSING, progress
    if (
        progress.recovery_count == options.recovery_limit
        or snapshot.residuals.primal > options.recoverable_primal_residual
    ):
        return Status.FAILED, progress
    return Status.STALLED, progress._replace(best_error=math.inf, recovery_count=progress.recovery_count + 1)
