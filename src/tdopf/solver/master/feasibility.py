"""Whether a case has a feasible point: the two-stage method with no cost and a penalty on the violations.

Every device that may move is relaxed to fractional settings. See journal/decisions/diagnosis.md.
"""

import math
from collections import deque
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.huber import compute_huber_threshold, compute_softness
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.certificate import Certificate, build_certificate
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import Observer, report_iteration
from tdopf.solver.master.termination import adapt_final_weight
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import compute_max_norm
from tdopf.solver.units import PRICE_SCALE


def minimize_violations(
    iterate: CoupledIterate,
    observe: Observer | None = None,
    dispatch: FloatArray | None = None,
    barrier: float | None = None,
    limit_softness_ratio: float = 1.0,
    *,
    ignores_feeder_limits: bool = False,
) -> Certificate | None:
    """Move ``iterate`` to a feasible point and return None, or to the least violation and return its certificate.

    It starts cold, near ``dispatch`` and at ``barrier``. Raise ``ConvergenceError`` if it reaches neither.
    """
    # Without costs the powers are almost free, so their large steps are no reason to reject a step or raise a barrier.
    options = replace(
        iterate.options,
        rejection_limit=iterate.options.search_rejection_limit,
        # Limits are soft, so a feeder that rests on one must not stop the bus voltage that its neighbour needs.
        smallest_window_distance_pu=iterate.options.gross_violation,
        feeder_radius_factor=math.inf,
        barrier_growth=0.0,
    )
    barrier = barrier or options.cold_barrier
    threshold = compute_huber_threshold(barrier, options)
    softness, final_weight, refinement_count = threshold / PRICE_SCALE, 0.0, 0
    feeder_softness = threshold / (iterate.feeder_penalty_factor * options.largest_limit_multiplier)
    weights = ObjectiveWeights(0.0, softness, feeder_softness, limit_softness_ratio, ignores_feeder_limits)
    iterate.start(barrier, None, weights, dispatch=dispatch)
    barriers: deque[float] = deque(maxlen=options.stall_limit)
    for _ in range(options.search_iteration_limit):
        barriers.append(iterate.barrier)
        is_stalled = len(barriers) == barriers.maxlen and iterate.barrier > options.progress_ratio * barriers[0]
        if is_stalled and not refinement_count:  # A restoration, as in a run.
            barriers.clear()
            iterate.recenter(options.centered_tolerance * iterate.barrier)
        iterate.take_step(options.final_barrier_range[0], options, final_weight)
        report_iteration(iterate, observe)
        certificate = build_certificate(iterate)
        if max(certificate.master_violation, iterate.residuals.largest_primal) <= options.feasibility_tolerance:
            return None
        is_valid = certificate.is_valid(options.certificate_margin)
        refinement_count += is_valid or refinement_count > 0
        if is_valid and (_is_resolved(iterate, certificate) or refinement_count > options.stall_limit):
            return certificate
        # Once no penalty remains, a proximal term stops the controls, so that the steps only remove the residuals.
        residuals, imbalance = iterate.residuals, softness * compute_max_norm(iterate.master.y)
        is_unpenalized = (
            max(residuals.violation, imbalance, _compute_limit_excess(iterate)) <= options.feasibility_tolerance
        )
        final_weight = adapt_final_weight(final_weight, is_unpenalized, options)
        softness = compute_softness(softness, imbalance, PRICE_SCALE, iterate.barrier, options)
        iterate.set_master_softness(softness)
    raise ConvergenceError(
        f"did not converge: the least violation was not found in {options.search_iteration_limit} iterations"
    )


def _compute_limit_excess(iterate: CoupledIterate) -> float:
    """Return the largest excess of a branch limit that remains after the next Newton step."""
    master, is_soft = iterate.master, iterate.problem.constraints.mark_soft_rows()
    return float((iterate.point.softness.limits * master.z - master.s)[is_soft].max(initial=0.0))


def _is_resolved(iterate: CoupledIterate, certificate: Certificate) -> bool:
    """Return whether the amounts are accurate, and no feeder's violation is small enough to be due to the barrier."""
    options, bus_index = iterate.options, iterate.attachment.bus_index
    if not options.needs_amounts:
        return certificate.is_accurate(options.significant_error_fraction)
    # The other feeders of a bus count too, because their gradients show a conflict.
    mismatch = iterate.master.voltage[bus_index] - iterate.replies[:, Reply.ANCHOR_V]
    is_violated = certificate.feeder_violations > options.feasibility_tolerance
    # The amounts follow from the multipliers, which lag behind a gross violation until a full step is taken.
    unexplained_penalty = certificate.master_penalty - certificate.balance_penalty - certificate.limit_penalty
    amount_error = certificate.gap + certificate.error + float(certificate.feeder_penalties.sum())
    # A surplus is searched for several times, so accurate amounts would cost it a third more iterations.
    is_surplus = certificate.loss_gain > options.significant_error_fraction * certificate.penalty
    is_shortage = certificate.master_penalty > certificate.feeder_penalties.sum() and not is_surplus
    return (
        amount_error <= options.amount_tolerance * certificate.penalty
        and (not is_shortage or certificate.is_accurate(options.network_amount_tolerance))
        and certificate.is_accurate(options.significant_error_fraction)
        and unexplained_penalty < options.significant_error_fraction * certificate.penalty
        and compute_max_norm(mismatch[np.isin(bus_index, bus_index[is_violated])]) <= options.feasibility_tolerance
        and bool((certificate.feeder_penalties[is_violated] > certificate.barrier_penalty).all())
    )
