"""Why a case has no solution: the two-stage method with no cost, minimizing the squares of the violations."""

from collections.abc import Sequence

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.central_path import Observer, choose_barrier, report_iteration
from tdopf.solver.coupled import CoupledIterate
from tdopf.solver.messages import Reply
from tdopf.solver.strategy import Strategy
from tdopf.solver.transmission.problem import compute_max_norm
from tdopf.solver.transmission.report import describe_violations

_SOFTNESS = (1e-2, 1e-7)  # Of the master's constraints and of the feeders' limits.
_BARRIER_RANGE = (1e-9, 10.0)
_STRATEGY = Strategy(barrier_ratio=0.1, iteration_limit=80)
RELEASE_TOLERANCE = 1e-6
# A violation that the barrier causes shrinks with it. One that changes less than this while the barrier falls
# tenfold is a property of the problem.
_SETTLED_CHANGE = 0.03
_QUOTED_COUNT = 3


def minimize_violations(iterate: CoupledIterate, observe: Observer | None = None) -> bool:
    """Move ``iterate`` to the point of least violation, and return whether that shows the case to be infeasible."""
    cost_scale, iterate.problem.cost_scale = iterate.problem.cost_scale, 0.0
    try:
        iterate.start(_BARRIER_RANGE[1], None, softness=_SOFTNESS)
        history: list[tuple[float, float]] = []
        for _ in range(_STRATEGY.iteration_limit):
            iterate.take_step(choose_barrier(iterate, _STRATEGY, _BARRIER_RANGE[0]), _STRATEGY)
            report_iteration(iterate, observe)
            residuals, point = iterate.residuals, iterate.point
            violation = max(
                residuals.violation,
                _SOFTNESS[0] * compute_max_norm(iterate.master.y),
                -point.inequality.min(initial=0.0),
            )
            error = max(residuals.primal, residuals.mismatch)
            if max(violation, error) <= RELEASE_TOLERANCE:
                return False
            if error <= _SETTLED_CHANGE * violation and iterate.length > 0.5:
                earlier = [value for barrier, value in history if barrier >= 9 * iterate.barrier]
                if earlier and abs(earlier[-1] - violation) <= _SETTLED_CHANGE * violation and iterate.barrier < 1e-4:
                    return True
                history.append((iterate.barrier, violation))
        return False
    finally:
        iterate.problem.cost_scale = cost_scale


def find_exclusive_pair(iterate: CoupledIterate, violations: FloatArray) -> tuple[int, int] | None:
    """Return two violated feeders of one bus, of which the first needs a higher voltage and the second a lower."""
    bus_index = iterate.attachment.bus_index
    candidates = np.flatnonzero((bus_index == bus_index[violations.argmax()]) & (violations > violations.max() / 100))
    gradient = iterate.replies[candidates, Reply.GRADIENT_V]
    if min(-gradient.min(), gradient.max()) < 0.01 * abs(gradient).max():
        return None
    return int(candidates[gradient.argmin()]), int(candidates[gradient.argmax()])


def describe_infeasibility(iterate: CoupledIterate, feeder_names: Sequence[str]) -> str:
    """Name the largest violations at the point that ``minimize_violations`` found."""
    violations, reasons = iterate.replies[:, Reply.VIOLATION], []
    largest = compute_max_norm(violations)
    if largest > RELEASE_TOLERANCE:
        violated = np.argsort(-violations)[: np.count_nonzero(violations > max(largest / 100, RELEASE_TOLERANCE))]
        quoted = violated[:_QUOTED_COUNT].tolist()
        if pair := find_exclusive_pair(iterate, violations):
            bus = iterate.problem.network.buses.number[iterate.attachment.bus_index[pair[0]]]
            reasons.append(
                f"the voltage windows of feeders {feeder_names[pair[0]]} and {feeder_names[pair[1]]} "
                f"at bus {bus} exclude each other"
            )
            quoted = list(pair)
        descriptions = iterate.pool.describe_violations(quoted)
        reasons += [f"feeder {feeder_names[index]}: {text}" for index, text in zip(quoted, descriptions, strict=True)]
        if len(violated) > len(quoted):
            reasons.append(f"{len(violated) - len(quoted)} more feeders exceed a limit")
    reasons += describe_violations(iterate.point, _QUOTED_COUNT, max(RELEASE_TOLERANCE, min(largest / 10, 1e-3)))
    return "infeasible: " + "; ".join(reasons)
