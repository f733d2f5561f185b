"""Why a case is infeasible: the causes that a certificate shows, without the limits that only resist them."""

from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.huber import compute_huber_threshold
from tdopf.solver.interface import ConvergenceError, FeederPool, FeederStateLostError, InfeasibleError, SolveError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.feasibility import minimize_violations
from tdopf.solver.master.loop import Observer
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.problem import NOMINAL_VOLTAGE_RADIUS, MasterProblem
from tdopf.solver.transmission.report import list_violated_limits
from tdopf.solver.transmission.start import mirror_dispatch

_QUOTED_COUNT = 3
_SEARCH_ATTEMPT_LIMIT = 2
_RESISTING_FEEDER_LIMIT = 20  # Of the feeders without a violation whose devices are examined.


class Causes(NamedTuple):
    includes_transmission: bool
    violations: dict[int, ViolatedLimits]  # By feeder index, the largest penalty first.
    # Two of those at one bus; the first needs a higher voltage than the second allows.
    conflicts: list[tuple[int, int]]
    voltage_limited_indices: list[int]  # Those that another bus voltage would relieve, with no such conflict.


class Verdict(NamedTuple):
    """The least violation that a search has found."""

    error: SolveError
    certificate: Certificate
    dispatch: FloatArray


def _find_certificate(
    iterate: CoupledIterate,
    observe: Observer | None,
    dispatch: FloatArray | None,
    barrier: float | None = None,
    limit_softness_ratio: float = 1.0,
) -> Certificate | None:
    """Run ``minimize_violations``, and repeat it from its own dispatch if a branch's angle difference exceeds pi.

    Flows are periodic in the angles but angle limits are not, so such a point is a spurious local minimum.
    """
    for _ in range(_SEARCH_ATTEMPT_LIMIT):
        certificate = minimize_violations(iterate, observe, dispatch, barrier, limit_softness_ratio)
        end_angles = iterate.master.angle[iterate.problem.formulation.terminal_bus].reshape(-1, 2)
        differences = np.ptp(end_angles[iterate.problem.formulation.angle_terminal >> 1], axis=1)
        if not certificate or (differences <= np.pi).all():
            return certificate
        dispatch = iterate.master.generation[:, 0].copy()
    raise ConvergenceError("did not converge: the least violation has an angle difference above 180 degrees")


def diagnose_case(
    iterate: CoupledIterate, observe: Observer | None = None, dispatch: FloatArray | None = None
) -> Verdict | None:
    """Move ``iterate`` to a feasible point and return None, or return the verdict that names the causes.

    The first search starts near ``dispatch``. Raise ``ConvergenceError`` if it gives no verdict.
    """
    if not (certificate := _find_certificate(iterate, observe, dispatch)):
        return None
    options, verdict = iterate.options, _build_verdict(iterate, certificate)
    # The first search's barrier could draw the second one back into the same minimum.
    for is_regional, barrier in ((False, options.barrier_ratio * options.cold_barrier), (True, options.cold_barrier)):
        if certificate.loss_gain <= certificate.penalty:
            break
        dispatch = mirror_dispatch(iterate.problem, iterate.master, is_regional=is_regional)
        try:
            if not (certificate := _find_certificate(iterate, observe, dispatch, barrier)):
                return None
        except ConvergenceError:
            break
        if certificate.penalty < verdict.certificate.penalty:
            verdict = _build_verdict(iterate, certificate)
    if not verdict.certificate.is_conclusive(options.certificate_margin):
        raise ConvergenceError("did not converge: the search stopped where a redispatch still lowers the violation")
    return verdict


def _build_verdict(iterate: CoupledIterate, certificate: Certificate) -> Verdict:
    return Verdict(_explain_infeasibility(iterate, certificate), certificate, iterate.master.generation[:, 0].copy())


def correct_imbalances(iterate: CoupledIterate, observe: Observer | None, verdict: Verdict) -> SolveError:
    """Return the error of ``verdict``, with the imbalances that remain when the branch limits almost hold.

    The search divides a shortage between a bus's balance and the limits that cause it, in a proportion that depends on
    the ratings in per unit. If the limits have a significant part, it is repeated with stiffer limits. A violation that
    no imbalance relieves, such as a circulating flow, keeps the first description.
    """
    error, first, fraction = verdict.error, verdict.certificate, iterate.options.significant_error_fraction
    if not isinstance(error, InfeasibleError) or not (limits := error.violations.get("")):
        return error
    if not 0 < first.balance_penalty < first.limit_penalty / fraction:
        return error
    ratio = fraction**2 * first.balance_penalty / first.limit_penalty
    with suppress(ConvergenceError, FeederStateLostError):
        if not (second := _find_certificate(iterate, observe, verdict.dispatch, limit_softness_ratio=ratio)):
            return ConvergenceError("did not converge: the first run failed, but the limits can hold")
        if second.limit_penalty < fraction * second.balance_penalty:
            corrected = list_violated_limits(iterate.point, iterate.options.feasibility_tolerance)
            reason = str(error).replace(limits.description, corrected.description)
            return InfeasibleError(reason, {**error.violations, "": corrected})
    return error


def is_feasible(
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    options: SolverOptions,
) -> bool:
    """Return whether a search finds a point within all limits. Every feeder of ``pool`` must have begun the case."""
    iterate = CoupledIterate(
        MasterProblem(network, options), Attachment(network, feeder_names, feeder_bus_numbers), pool
    )
    with suppress(ConvergenceError):
        while True:
            with suppress(FeederStateLostError):
                return diagnose_case(iterate) is None
    return False


def _balance_gradients(iterate: CoupledIterate) -> FloatArray:
    """Return each feeder's voltage gradient after the step of its bus's voltage that removes the residual."""
    attachment, curvature = iterate.attachment, np.maximum(iterate.replies[:, Reply.CURVATURE], 0.0)
    residual = iterate.point.stationarity[2 * attachment.bus_index + 1]
    bus_curvature = attachment.sum_by_bus(curvature)[attachment.bus_index]
    step = np.divide(-residual, bus_curvature, out=np.zeros_like(residual), where=bus_curvature > 0)
    return iterate.replies[:, Reply.GRADIENT_V] + curvature * step


def find_causes(iterate: CoupledIterate, certificate: Certificate) -> Causes:
    """A cause exceeds the Huber threshold, and has a penalty that the barrier cannot explain, or the largest one."""
    options, bus_index, gradient = iterate.options, iterate.attachment.bus_index, _balance_gradients(iterate)
    penalties = np.append(certificate.feeder_penalties, certificate.master_penalty)
    violations = np.append(certificate.feeder_violations, certificate.master_violation)
    threshold = max(compute_huber_threshold(iterate.barrier, options), options.feasibility_tolerance)
    is_cause = (penalties > certificate.barrier_penalty) & (violations > threshold)
    is_cause[penalties.argmax()] = True
    indices = [index for index in np.argsort(-penalties[:-1], kind="stable").tolist() if is_cause[index]]
    limits = _describe_violations(iterate, indices)

    own_causes = {index for index in indices if not limits[index].is_avoidable}
    conflicts: dict[int, tuple[int, int]] = {}
    selected, voltage_limited = set(own_causes), []
    # A violation in the transmission network pulls the buses' voltages out of the windows of healthy feeders.
    for index in indices if penalties.argmax() < len(bus_index) else ():
        if index in own_causes:
            continue
        opposition = np.where(bus_index == bus_index[index], -gradient / gradient[index], 0.0)
        if opposition[opponent := int(opposition.argmax())] < options.significant_error_fraction:
            voltage_limited.append(index)
        elif opponent not in own_causes:  # So does a feeder that no voltage cures.
            conflicts.setdefault(bus_index[index], (index, opponent) if gradient[index] < 0 else (opponent, index))
            selected |= {index, opponent}
    selected.update(voltage_limited)
    limits |= _describe_violations(iterate, sorted(selected - limits.keys()))
    by_index = {index: each for index, each in limits.items() if index in selected}
    return Causes(bool(is_cause[-1]), by_index, list(conflicts.values()), voltage_limited)


def _describe_violations(iterate: CoupledIterate, indices: list[int]) -> dict[int, ViolatedLimits]:
    return dict(zip(indices, iterate.pool.describe_violations(indices) if indices else [], strict=True))


def _explain_infeasibility(iterate: CoupledIterate, certificate: Certificate) -> SolveError:
    """Return the error that names the causes at the point that ``minimize_violations`` found."""
    causes, names = find_causes(iterate, certificate), iterate.attachment.feeder_names
    by_index, indices = causes.violations, list(causes.violations)
    violations = {names[index]: limits for index, limits in by_index.items()}
    reasons = _describe_feeders(iterate, causes)
    if causes.includes_transmission:
        limits = list_violated_limits(iterate.point, iterate.options.feasibility_tolerance)
        if certificate.master_penalty > certificate.feeder_penalties.max(initial=0.0):
            violations, reasons = {"": limits} | violations, [limits.description, *reasons]
        else:
            violations, reasons = violations | {"": limits}, [*reasons, limits.description]
    reason = "; ".join(reasons + _describe_move_limits(iterate, certificate, causes))
    # The certificate says nothing about other settings of a device that the search could not move.
    if by_index and not causes.includes_transmission and all(limits.held_devices for limits in by_index.values()):
        devices = ", ".join(by_index[indices[0]].held_devices)
        return ConvergenceError(
            f"did not converge: the solver cannot move {devices} of feeder {names[indices[0]]}, and at the present "
            f"setting the limits cannot hold: {reason}"
        )
    return InfeasibleError(f"infeasible: {reason}", violations)


def _describe_move_limits(iterate: CoupledIterate, certificate: Certificate, causes: Causes) -> list[str]:
    """Name the devices at their move limits: of the feeders at fault, and of those that resist the bus voltages."""
    limits = causes.violations
    if causes.includes_transmission:
        gains = NOMINAL_VOLTAGE_RADIUS * abs(iterate.replies[:, Reply.GRADIENT_V]) / iterate.problem.network.base_mva
        is_resisting = gains > iterate.options.significant_error_fraction * certificate.penalty
        indices = np.argsort(-gains, kind="stable")[: min(np.count_nonzero(is_resisting), _RESISTING_FEEDER_LIMIT)]
        limits = limits | _describe_violations(iterate, sorted(set(indices.tolist()) - limits.keys()))
    names = iterate.attachment.feeder_names
    devices = [
        f"{name} of feeder {names[index]}" for index, each in limits.items() for name in each.move_limited_devices
    ]
    if not devices:
        return []
    remainder = f" and {len(devices) - _QUOTED_COUNT} more" if len(devices) > _QUOTED_COUNT else ""
    return [f"max_tap_moves or max_capacitor_moves stops {', '.join(devices[:_QUOTED_COUNT])}{remainder}"]


def _describe_feeders(iterate: CoupledIterate, causes: Causes) -> list[str]:
    names, gradient = iterate.attachment.feeder_names, iterate.replies[:, Reply.GRADIENT_V]
    bus_numbers = iterate.problem.network.buses.number[iterate.attachment.bus_index]
    violations, quoted, reasons = causes.violations, list(causes.violations)[:_QUOTED_COUNT], []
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
