"""The main loop: one run along the central path from a started iterate."""

import math
from collections.abc import Callable

from tdopf.solver.interface import ConvergenceError, IterationReport
from tdopf.solver.master.barrier_update import choose_barrier, compute_final_barrier
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.strategy import choose_recovery_strategy
from tdopf.solver.master.termination import Progress, Snapshot, Status, assess_iterate, compute_error, is_barrier_final
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply

Observer = Callable[[IterationReport], None]


def follow_central_path(
    iterate: CoupledIterate,
    options: SolverOptions,
    observe: Observer | None,
    monitor: InfeasibilityMonitor | None = None,
) -> None:
    """Move a started iterate to the optimum, or raise ``ConvergenceError``."""
    progress, final_weight = Progress(), 0.0
    for _ in range(options.iteration_limit):
        report_iteration(iterate, observe)
        if monitor and monitor.suggests_infeasibility(iterate):
            break
        snapshot = _take_snapshot(iterate)
        status, progress = assess_iterate(snapshot, progress, options)
        match status:
            case Status.CONVERGED:
                return
            case Status.FAILED:
                break
            case Status.READY_TO_ROUND:
                iterate.recenter(options.rounded_barrier, rounds_devices=True)
                continue
            case Status.STALLED:
                options, factor = choose_recovery_strategy(options), options.recovery_barrier_factor
                iterate.recenter(max(factor * iterate.barrier, snapshot.residuals.primal / factor))
        previous_barrier = iterate.barrier
        final_weight = _take_step(iterate, snapshot, final_weight, options)
        if iterate.barrier < options.progress_ratio * previous_barrier:
            progress = progress._replace(best_error=math.inf)
    raise ConvergenceError(_describe_failure(iterate))


def _take_snapshot(iterate: CoupledIterate) -> Snapshot:
    return Snapshot(
        iterate.residuals,
        iterate.compute_objective(),
        iterate.barrier,
        compute_final_barrier(iterate),
        iterate.has_relaxed_devices(),
        bool(iterate.replies[:, Reply.IS_PREDICTED].any()),
    )


def _take_step(iterate: CoupledIterate, snapshot: Snapshot, final_weight: float, options: SolverOptions) -> float:
    """Take one step, and return the new weight of the final proximal term."""
    if not is_barrier_final(iterate.barrier, snapshot.final_barrier, options):
        barrier = choose_barrier(
            iterate.barrier,
            iterate.compute_mean_product(),
            iterate.length,
            iterate.residuals,
            snapshot.final_barrier,
            options,
        )
        iterate.take_step(barrier, options, 0.0, options.prediction_tolerance)
        return 0.0
    is_stationary = snapshot.residuals.dual <= options.dual_tolerance
    smallest, largest = options.final_weight_range
    if is_stationary:
        final_weight = min(max(options.final_weight_growth * final_weight, smallest), largest)
    else:
        final_weight = final_weight / options.final_weight_decay if final_weight > smallest / 10 else 0.0
    is_exact = is_stationary and compute_error(snapshot.residuals, options) <= options.exact_reply_error
    iterate.take_step(iterate.barrier, options, final_weight, 0.0 if is_exact else options.final_prediction_tolerance)
    return final_weight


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


def _describe_failure(iterate: CoupledIterate) -> str:
    residuals = iterate.residuals
    return (
        f"did not converge: after {iterate.iteration_count} iterations the barrier is {iterate.barrier:.1e}, "
        f"the primal residual {residuals.primal:.1e}, the boundary mismatch {residuals.mismatch:.1e} "
        f"and the dual residual {residuals.dual:.1e}"
    )
