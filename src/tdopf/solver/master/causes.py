"""Why a case is infeasible: the causes that a certificate shows, without the limits that only resist them."""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.huber import compute_huber_threshold
from tdopf.solver.interface import ConvergenceError, InfeasibleError, SolveError
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import NOMINAL_VOLTAGE_RADIUS
from tdopf.solver.transmission.report import list_violated_limits

QUOTED_COUNT = 3
_RESISTING_FEEDER_LIMIT = 20  # Of the feeders without a violation whose devices are examined.


class Causes(NamedTuple):
    includes_transmission: bool
    violations: dict[int, ViolatedLimits]  # By feeder index, the largest penalty first.
    # Two of those at one bus; the first needs a higher voltage than the second allows.
    conflicts: list[tuple[int, int]]
    voltage_limited_indices: list[int]  # Those that another bus voltage would relieve, with no such conflict.
    omits_feeders: bool  # Some feeder's violation was taken for a consequence of the transmission network's.
    # The other feeders whose limits resist the bus voltages that would relieve the transmission network.
    resisting_limits: dict[int, ViolatedLimits]


def _balance_gradients(iterate: CoupledIterate) -> FloatArray:
    """Return each feeder's voltage gradient after the step of its bus's voltage that removes the residual."""
    attachment, curvature = iterate.attachment, np.maximum(iterate.replies[:, Reply.CURVATURE], 0.0)
    residual = iterate.point.stationarity[2 * attachment.bus_index + 1]
    bus_curvature = attachment.sum_by_bus(curvature)[attachment.bus_index]
    step = np.divide(-residual, bus_curvature, out=np.zeros_like(residual), where=bus_curvature > 0)
    return iterate.replies[:, Reply.GRADIENT_V] + curvature * step


def find_causes(iterate: CoupledIterate, certificate: Certificate, *, is_joint: bool = False) -> Causes:
    """A cause exceeds the Huber threshold, and has a penalty that the barrier cannot explain, or the largest one.

    ``is_joint`` assumes that the transmission network is feasible without the feeders' limits.
    """
    options, bus_index, gradient = iterate.options, iterate.attachment.bus_index, _balance_gradients(iterate)
    penalties = np.append(certificate.feeder_penalties, certificate.master_penalty)
    violations = np.append(certificate.feeder_violations, certificate.master_violation)
    threshold = max(compute_huber_threshold(iterate.barrier, options), options.feasibility_tolerance)
    is_cause = (penalties > certificate.barrier_penalty) & (violations > threshold)
    is_cause[penalties.argmax()] = True
    indices = [index for index in np.argsort(-penalties[:-1], kind="stable").tolist() if is_cause[index]]
    limits = describe_violations(iterate, indices)

    own_causes = {index for index in indices if not limits[index].is_avoidable}
    conflicts: dict[int, tuple[int, int]] = {}
    selected, voltage_limited = set(own_causes), []
    # A violation in the transmission network pulls the buses' voltages out of the windows of healthy feeders.
    is_consequence = penalties.argmax() == len(bus_index) and not is_joint
    for index in () if is_consequence else indices:
        if index in own_causes:
            continue
        opposition = np.where(bus_index == bus_index[index], -gradient / gradient[index], 0.0)
        if opposition[opponent := int(opposition.argmax())] < options.significant_error_fraction:
            voltage_limited.append(index)
        elif opponent not in own_causes:  # So does a feeder that no voltage cures.
            conflicts.setdefault(bus_index[index], (index, opponent) if gradient[index] < 0 else (opponent, index))
            selected |= {index, opponent}
    selected.update(voltage_limited)
    limits |= describe_violations(iterate, sorted(selected - limits.keys()))
    by_index = {index: each for index, each in limits.items() if index in selected}
    omits_feeders = bool(is_consequence and len(own_causes) < len(indices))
    resisting = _find_resisting_feeders(iterate, certificate) - selected if is_cause[-1] else set()
    resisting_limits = describe_violations(iterate, sorted(resisting))
    return Causes(
        bool(is_cause[-1]), by_index, list(conflicts.values()), voltage_limited, omits_feeders, resisting_limits
    )


def _find_resisting_feeders(iterate: CoupledIterate, certificate: Certificate) -> set[int]:
    """Return the indices of the feeders whose voltage gradients are largest, and significant beside the penalty."""
    gains = NOMINAL_VOLTAGE_RADIUS * abs(iterate.replies[:, Reply.GRADIENT_V]) / iterate.problem.network.base_mva
    count = np.count_nonzero(gains > iterate.options.significant_error_fraction * certificate.penalty)
    return set(np.argsort(-gains, kind="stable")[: min(count, _RESISTING_FEEDER_LIMIT)].tolist())


def describe_violations(iterate: CoupledIterate, indices: list[int]) -> dict[int, ViolatedLimits]:
    return dict(zip(indices, iterate.pool.describe_violations(indices) if indices else [], strict=True))


def explain_infeasibility(
    iterate: CoupledIterate, certificate: Certificate, causes: Causes, *, is_joint: bool = False
) -> SolveError:
    """Return the error that names the causes at the point that ``minimize_violations`` found.

    With ``is_joint``, the transmission network is feasible without the feeders' limits. Its violations are then
    omitted if they only relieve feeders that are infeasible at every bus voltage.
    """
    names, by_index = iterate.attachment.feeder_names, causes.violations
    involved = by_index | causes.resisting_limits
    is_unavoidable = bool(by_index) and not any(limits.is_avoidable for limits in by_index.values())
    is_consequence = is_joint and is_unavoidable and not causes.resisting_limits
    violations = {names[index]: limits for index, limits in by_index.items()}
    reasons = _describe_feeders(iterate, causes)
    if causes.includes_transmission and not is_consequence:
        limits = list_violated_limits(iterate.point, iterate.options.feasibility_tolerance)
        if certificate.master_penalty > certificate.feeder_penalties.max(initial=0.0):
            violations, reasons = {"": limits} | violations, [limits.description, *reasons]
        else:
            violations, reasons = violations | {"": limits}, [*reasons, limits.description]
    reason = "; ".join(reasons + describe_move_limits(iterate, involved))
    # The certificate says nothing about other settings of a device that the search could not move.
    held_indices = [index for index, limits in involved.items() if limits.held_devices]
    is_due_to_feeders = is_joint or not causes.includes_transmission
    if is_due_to_feeders and held_indices and all(limits.held_devices for limits in (by_index or involved).values()):
        index = held_indices[0]
        devices = ", ".join(involved[index].held_devices)
        return ConvergenceError(
            f"did not converge: the solver cannot move {devices} of feeder {names[index]}, and at the present "
            f"setting the limits cannot hold: {reason}"
        )
    return InfeasibleError(f"infeasible: {reason}", violations)


def describe_relaxed_ders(iterate: CoupledIterate, failing_names: list[str]) -> str:
    """Name the DERs of one feeder, preferably a failing one, that no run can move to the diagnosis's point."""
    names, indices = iterate.attachment.feeder_names, np.flatnonzero(iterate.replies[:, Reply.RELAXED_DER_COUNT])
    if not len(indices):
        return ""
    index = max(indices.tolist(), key=lambda index: names[index] in failing_names)
    ders = ", ".join(iterate.pool.describe_violations([index])[0].relaxed_ders[:QUOTED_COUNT])
    return f" at a point to which the solver cannot move {ders} of feeder {names[index]}"


def describe_move_limits(iterate: CoupledIterate, limits: dict[int, ViolatedLimits]) -> list[str]:
    """Name the devices at their move limits. ``limits`` is by feeder index."""
    names = iterate.attachment.feeder_names
    devices = [
        f"{name} of feeder {names[index]}" for index, each in limits.items() for name in each.move_limited_devices
    ]
    if not devices:
        return []
    remainder = f" and {len(devices) - QUOTED_COUNT} more" if len(devices) > QUOTED_COUNT else ""
    return [f"max_tap_moves or max_capacitor_moves stops {', '.join(devices[:QUOTED_COUNT])}{remainder}"]


def _describe_feeders(iterate: CoupledIterate, causes: Causes) -> list[str]:
    names, gradient = iterate.attachment.feeder_names, iterate.replies[:, Reply.GRADIENT_V]
    bus_numbers = iterate.problem.network.buses.number[iterate.attachment.bus_index]
    violations, quoted, reasons = causes.violations, list(causes.violations)[:QUOTED_COUNT], []
    for first, second in causes.conflicts:
        if first in quoted or second in quoted:
            pair = f"{names[first]} and {names[second]} at bus {bus_numbers[first]}"
            reasons.append(f"the voltage windows of feeders {pair} exclude each other")
            quoted += [index for index in (first, second) if index not in quoted]
    for index in quoted:
        reasons.append(f"feeder {names[index]}: {violations[index].description}")
        if index in causes.voltage_limited_indices:
            reasons[-1] += f", and bus {bus_numbers[index]} can go no {'higher' if gradient[index] < 0 else 'lower'}"
    if remaining_count := len(violations) - len(quoted):
        reasons.append(f"other feeders that exceed a limit: {remaining_count}")
    return reasons
