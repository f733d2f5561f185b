"""Why a case has no solution: the two-stage method with no cost, minimizing the squares of the violations.

See journal/diagnosis.md.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate, ViolationPenalty
from tdopf.solver.master.loop import Observer, report_iteration
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import compute_max_norm
from tdopf.solver.transmission.report import describe_violations

RELEASE_TOLERANCE = 1e-6
_MASTER_SOFTNESS, _FEEDER_SOFTNESS = 1e-2, 1e-7
# A gross violation that outlasts the first iterations restarts with limits so soft that its penalty is a typical one's.
_GROSS_VIOLATION_BY_ITERATION = {4: 0.5, 12: 0.1}
_TYPICAL_VIOLATION = 0.03
_INITIAL_BARRIER, _FINAL_BARRIER = 10.0, 1e-9
# A violation that the barrier causes shrinks with it. One that changes less than this fraction while the barrier falls
# tenfold, to at most _SETTLED_BARRIER, is a property of the problem.
_SETTLED_CHANGE, _SETTLED_BARRIER = 0.03, 2e-3
_STATIONARY_FRACTION = 0.01
_RESIDUAL_PER_DUAL = 1e-5  # The feeder's DUAL_RESIDUAL that one limit's unbalanced dual of 1 causes.
_NEGLIGIBLE_PENALTY_FRACTION = 0.1
_CURABLE_PENALTY_FRACTION = 0.3
_QUOTED_COUNT = 3


def minimize_violations(iterate: CoupledIterate, observe: Observer | None = None) -> bool:
    """Move ``iterate`` to the point of least violation, and return whether that shows the case to be infeasible.

    Raise ``ConvergenceError`` if it reaches neither a feasible point nor a stationary violation.
    """
    options = replace(
        iterate.options,
        barrier_ratio=0.1,
        level_tolerance=300,
        iteration_limit=60,
        trust_region_barrier=0.0,
        product_tolerance=np.inf,
        rejection_limit=0,
    )
    softness, smallest_violation = _FEEDER_SOFTNESS, np.inf
    iterate.start(_INITIAL_BARRIER, None, violation_penalty=ViolationPenalty(_MASTER_SOFTNESS, softness))
    history: list[tuple[float, float]] = []
    for iteration in range(options.iteration_limit):
        if softness == _FEEDER_SOFTNESS and smallest_violation > _GROSS_VIOLATION_BY_ITERATION.get(iteration, np.inf):
            softness *= (smallest_violation / _TYPICAL_VIOLATION) ** 2
            iterate.start(_INITIAL_BARRIER, None, violation_penalty=ViolationPenalty(_MASTER_SOFTNESS, softness))
            history.clear()
        iterate.take_step(_FINAL_BARRIER, options)
        report_iteration(iterate, observe)
        smallest_violation = min(smallest_violation, iterate.residuals.violation)
        if max(*iterate.residuals[:3], compute_max_norm(_get_master_violations(iterate))) <= RELEASE_TOLERANCE:
            return False
        violation, is_stationary = _measure_dominant_violation(iterate, softness)
        # After short steps the products of slacks and duals lag behind the barrier.
        barrier = max(iterate.barrier, compute_max_norm(iterate.master.s * iterate.master.z) / 30)
        earlier = [value for earlier_barrier, value in history if earlier_barrier >= 9 * barrier]
        change = abs(earlier[-1] - violation) if earlier and barrier <= _SETTLED_BARRIER else np.inf
        if is_stationary and change <= _SETTLED_CHANGE * violation and violation > RELEASE_TOLERANCE:
            return True
        history.append((barrier, violation))
    raise ConvergenceError(
        f"did not converge: the least violation was not found in {options.iteration_limit} iterations"
    )


def _get_master_violations(iterate: CoupledIterate) -> FloatArray:
    excess = np.maximum(-iterate.point.inequality, 0.0)
    return np.append(_MASTER_SOFTNESS * iterate.master.y, excess)


def _compute_penalties(iterate: CoupledIterate) -> tuple[float, FloatArray]:
    """Return the penalty of the master and of each feeder.

    Least squares spreads a conflict over every constraint that can relieve it. The side with the larger penalty is the
    cause, and the other's violations are effects.
    """
    replies, violations = iterate.replies, _get_master_violations(iterate)
    costs = np.where(replies[:, Reply.VIOLATION] > RELEASE_TOLERANCE, abs(replies[:, Reply.COST]), 0.0)
    return float(violations @ violations) / (2 * _MASTER_SOFTNESS), costs / iterate.problem.network.base_mva


def _measure_dominant_violation(iterate: CoupledIterate, feeder_softness: float) -> tuple[float, bool]:
    """Return the largest violation of the side with the larger penalty, and whether the penalty is stationary.

    Without costs all duals are small, so dual residuals are compared with the gradient of the penalty itself.
    """
    master_penalty, feeder_penalties = _compute_penalties(iterate)
    residuals, replies, attachment = iterate.residuals, iterate.replies, iterate.attachment
    stationarity = abs(iterate.point.stationarity)
    by_voltage = stationarity[1 : iterate.master.y.size : 2]
    # A voltage that a feeder's limit pins cannot move far, whatever its residual.
    stiffness = 1 + abs(attachment.sum_by_bus(replies[:, Reply.CURVATURE])) * _MASTER_SOFTNESS
    if master_penalty >= feeder_penalties.sum():
        violations = abs(_get_master_violations(iterate))
        violation, gradient = violations.max(), violations.sum() / _MASTER_SOFTNESS
        primal_error, is_feeder_stationary = max(residuals.primal, residuals.mismatch), True
    else:
        worst = replies[:, Reply.VIOLATION].argmax()
        reply, bus, violation = replies[worst], attachment.bus_index[worst], residuals.violation
        gradient, stiffness[bus] = 2 * feeder_penalties[worst] / min(violation, _TYPICAL_VIOLATION), 1.0
        primal_error = max(reply[Reply.PRIMAL_RESIDUAL], abs(iterate.master.voltage[bus] - reply[Reply.ANCHOR_V]))
        dual_error = max(reply[Reply.DUAL_RESIDUAL], reply[Reply.COMPLEMENTARITY])
        is_feeder_stationary = dual_error <= _STATIONARY_FRACTION * _RESIDUAL_PER_DUAL * violation / feeder_softness
    by_voltage /= stiffness
    is_stationary = is_feeder_stationary and stationarity.sum() <= _STATIONARY_FRACTION * gradient
    return violation, is_stationary and primal_error <= _SETTLED_CHANGE * violation


def _is_curable(iterate: CoupledIterate) -> BoolArray:
    """Return whether each feeder's quadratic model says that another bus voltage removes much of its penalty."""
    cost, gradient, curvature = iterate.replies[:, [Reply.COST, Reply.GRADIENT_V, Reply.CURVATURE]].T
    return (gradient**2 > 2 * curvature * cost * _CURABLE_PENALTY_FRACTION) & (abs(gradient) < 0.3 * curvature)


def list_infeasible_feeders(iterate: CoupledIterate) -> list[int]:
    """Return the violated feeders, largest penalty first, except those that another feeder of their bus explains."""
    penalties, bus_index, is_curable = (
        _compute_penalties(iterate)[1],
        iterate.attachment.bus_index,
        _is_curable(iterate),
    )
    is_violated = iterate.replies[:, Reply.VIOLATION] > max(iterate.residuals.violation / 10, RELEASE_TOLERANCE)
    is_violated &= penalties > penalties.max() / 100  # A step that overshoots a limit incurs no penalty yet.
    is_violated[penalties.argmax()] = True
    is_violated &= ~(is_curable & np.isin(bus_index, bus_index[is_violated & ~is_curable]))
    return [index for index in np.argsort(-penalties).tolist() if is_violated[index]]


def _find_exclusive_pair(iterate: CoupledIterate, worst: int) -> list[int]:
    """Return two feeders at the bus of ``worst`` that a higher and a lower voltage would each cure, or none."""
    replies, bus_index = iterate.replies, iterate.attachment.bus_index
    is_candidate = _is_curable(iterate) & (replies[:, Reply.VIOLATION] > RELEASE_TOLERANCE)
    gradient = replies[:, Reply.GRADIENT_V] * (is_candidate & (bus_index == bus_index[worst]))
    if not is_candidate[worst] or min(-gradient.min(), gradient.max()) <= 0.01 * abs(gradient).max():
        return []
    return [int(gradient.argmin()), int(gradient.argmax())]


def _describe_feeders(iterate: CoupledIterate, feeder_names: Sequence[str]) -> list[str]:
    violated, reasons = list_infeasible_feeders(iterate), []
    if pair := _find_exclusive_pair(iterate, violated[0]):
        bus = iterate.problem.network.buses.number[iterate.attachment.bus_index[pair[0]]]
        names = " and ".join(feeder_names[index] for index in pair)
        reasons.append(f"the voltage windows of feeders {names} at bus {bus} exclude each other")
    quoted = pair or violated[:_QUOTED_COUNT]
    descriptions = iterate.pool.describe_violations(quoted)
    reasons += [f"feeder {feeder_names[index]}: {text}" for index, text in zip(quoted, descriptions, strict=True)]
    if remaining_count := len(np.setdiff1d(violated, quoted)):
        reasons.append(f"other feeders that exceed a limit: {remaining_count}")
    return reasons


def _describe_transmission(iterate: CoupledIterate) -> list[str]:
    reasons = describe_violations(iterate.point, 2, RELEASE_TOLERANCE)
    deficit_mw = _MASTER_SOFTNESS * iterate.problem.network.base_mva * iterate.master.y[:, 0]
    total_mw = deficit_mw.sum()
    if abs(total_mw) > 2 * _MASTER_SOFTNESS * iterate.problem.network.base_mva * compute_max_norm(iterate.master.y):
        kind = "deficit" if total_mw > 0 else "surplus"
        reasons.insert(0, f"the transmission network has an active power {kind} of {abs(total_mw):.4g} MW in total")
    return reasons


def describe_infeasibility(iterate: CoupledIterate, feeder_names: Sequence[str]) -> str:
    """Name the largest violations at the point that ``minimize_violations`` found."""
    master_penalty, feeder_penalties = _compute_penalties(iterate)
    reasons = []
    if feeder_penalties.sum() > _NEGLIGIBLE_PENALTY_FRACTION * master_penalty:
        reasons += _describe_feeders(iterate, feeder_names)
    if master_penalty > _NEGLIGIBLE_PENALTY_FRACTION * feeder_penalties.sum():
        reasons += _describe_transmission(iterate)
    return "infeasible: " + "; ".join(reasons)
