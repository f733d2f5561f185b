"""Why a case is infeasible: the causes that a certificate shows, without the limits that only resist them."""

from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.shortage import ShortagePolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.huber import compute_huber_threshold
from tdopf.solver.interface import ConvergenceError, FeederPool, InfeasibleError, SolveError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.feasibility import minimize_violations
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.constraints.angles import AngleLimits
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import NOMINAL_VOLTAGE_RADIUS, MasterProblem
from tdopf.solver.transmission.report import list_violated_limits
from tdopf.solver.transmission.start import mirror_dispatch

_QUOTED_COUNT = 3
_MIRRORED_STAGE = "mirrored_diagnosis"
_SEARCH_ATTEMPT_LIMIT = 2
_AREA_LIMIT = 4  # Of the areas whose flows are reversed one after another.
_FURTHER_SEARCH_LIMIT = 3  # Each finds causes that are at least ten times smaller than the last one's.
_PERSISTENCE_FACTOR = 2.0  # An independent imbalance has the size that it had in the first search, within this factor.
_WIDESPREAD_BUS_COUNT = 100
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


class Verdict(NamedTuple):
    """The least violation that a search has found."""

    error: SolveError
    certificate: Certificate
    dispatch: FloatArray
    imbalances: FloatArray  # [bus, (P, Q)] in per unit. A deficit is positive.
    ignores_feeder_limits: bool
    # Replaces ``error`` if the transmission network is feasible without the feeders' limits. None if they are equal.
    joint_error: SolveError | None = None
    has_conflicts: bool = False  # See ``Causes.conflicts``.


def _find_certificate(
    iterate: CoupledIterate,
    observe: Observer | None,
    stage: str,
    dispatch: FloatArray | None,
    barrier: float | None = None,
    limit_softness_ratio: float = 1.0,
    *,
    ignores_feeder_limits: bool = False,
) -> Certificate | None:
    """Run ``minimize_violations`` as ``stage``, and repeat it from its own dispatch if an angle difference exceeds pi.

    Flows are periodic in the angles but angle limits are not, so such a point is a spurious local minimum.
    """
    for _ in range(_SEARCH_ATTEMPT_LIMIT):
        try:
            certificate = minimize_violations(
                iterate, observe, dispatch, barrier, limit_softness_ratio, ignores_feeder_limits=ignores_feeder_limits
            )
        except ConvergenceError:
            iterate.path.record_stage(stage, Outcome.FAILED)
            raise
        end_angles = iterate.master.angle[iterate.problem.formulation.terminal_bus].reshape(-1, 2)
        differences = np.ptp(end_angles[iterate.problem.constraints.get_family(AngleLimits)[0].terminal >> 1], axis=1)
        if not certificate or (differences <= np.pi).all():
            iterate.path.record_stage(stage, Outcome.INFEASIBLE if certificate else Outcome.FEASIBLE)
            return certificate
        iterate.path.record_stage(stage, Outcome.REJECTED)
        dispatch = iterate.master.generation[:, 0].copy()
    raise ConvergenceError("did not converge: the least violation has an angle difference above 180 degrees")


def diagnose_case(
    iterate: CoupledIterate,
    observe: Observer | None = None,
    dispatch: FloatArray | None = None,
    *,
    stage: str = "diagnosis",
    ignores_feeder_limits: bool = False,
) -> Verdict | None:
    """Move ``iterate`` to a feasible point and return None, or return the verdict that names the causes.

    The first search starts near ``dispatch``. Raise ``ConvergenceError`` if it gives no verdict.
    """
    find_certificate = partial(_find_certificate, iterate, observe, ignores_feeder_limits=ignores_feeder_limits)
    if not (certificate := find_certificate(stage, dispatch)):
        return None
    is_unreachable = (iterate.supply_voltages > 0) & (
        certificate.feeder_violations > iterate.options.feasibility_tolerance
    )
    if is_unreachable.any():  # A feeder that is beyond its emergency limits by itself gets the best voltage there is.
        voltages = iterate.master.voltage[iterate.attachment.bus_index]
        iterate.supply_voltages = np.where(is_unreachable, voltages, iterate.supply_voltages)
        if not (certificate := find_certificate(stage, dispatch)):
            return None
    options, verdict = iterate.options, _build_verdict(iterate, certificate)
    # A large surplus needs further losses of more than the 1 pu that loss_gain counts.
    is_in_transmission = certificate.master_penalty > certificate.feeder_penalties.sum()
    is_surplus = certificate.loss_gain > (0.0 if is_in_transmission else certificate.penalty)
    first_point = iterate.master
    # The first search's barrier could draw the second one back into the same minimum.
    for is_regional, barrier in ((False, options.barrier_ratio * options.cold_barrier), (True, options.cold_barrier)):
        if certificate.loss_gain <= certificate.penalty:
            break
        dispatch = mirror_dispatch(iterate.problem, iterate.master, is_regional=is_regional)
        try:
            if not (certificate := find_certificate(_MIRRORED_STAGE, dispatch, barrier)):
                return None
        except ConvergenceError:
            break
        if certificate.penalty < verdict.certificate.penalty:
            verdict = _build_verdict(iterate, certificate)
    if is_surplus and _search_mirrored_dispatches(iterate, first_point, find_certificate):
        return None
    if not verdict.certificate.is_conclusive(options.certificate_margin):
        raise ConvergenceError("did not converge: the search stopped where a redispatch still lowers the violation")
    return verdict


def diagnose_collapse(iterate: CoupledIterate, observe: Observer | None) -> Verdict | None:
    """Return a verdict on the feeders with emergency limits that have no power flow at their highest voltages.

    ``iterate.assumes_collapse`` must be set.
    """
    if not (certificate := _find_certificate(iterate, observe, "collapse_test", None)):
        return None
    penalties, names = certificate.feeder_penalties, iterate.attachment.feeder_names
    indices = np.argsort(-penalties, kind="stable")[: np.count_nonzero(penalties > certificate.barrier_penalty)]
    violations = {
        index: limits
        for index, limits in _describe_violations(iterate, indices.tolist()).items()
        if limits.is_collapsed and not limits.held_devices
    }
    if not violations or not certificate.is_conclusive(iterate.options.certificate_margin):
        return None
    reasons = [
        f"feeder {names[index]} has no stable power flow: its voltage collapses at {limits.element[0].decode()}"
        for index, limits in violations.items()
    ]
    reason = "; ".join(reasons[:_QUOTED_COUNT] + _describe_move_limits(iterate, violations))
    error = InfeasibleError(f"infeasible: {reason}", {names[index]: limits for index, limits in violations.items()})
    imbalances = iterate.point.softness.balance * iterate.master.y
    return Verdict(error, certificate, iterate.master.generation[:, 0].copy(), imbalances, ignores_feeder_limits=False)


def _search_mirrored_dispatches(
    iterate: CoupledIterate,
    point: MasterIterate,
    find_certificate: Callable[[str, FloatArray, float], Certificate | None],
) -> bool:
    """Return whether a search that stays near its start finds a feasible point, at which it leaves ``iterate``.

    At a larger barrier, the first steps move toward the center of the generators' ranges, whatever the start.
    All flows of ``point`` are reversed first. Then each point with its largest surplus at a new bus has that area's.
    """
    barrier, reversed_buses = iterate.options.local_search_barrier, set[int]()
    starts = deque([(point, False), (point, True)])
    while starts and len(reversed_buses) < _AREA_LIMIT:
        point, is_regional = starts.popleft()
        if is_regional:
            if (bus := int(point.y.min(axis=1).argmin())) in reversed_buses:
                continue
            reversed_buses.add(bus)
        with suppress(ConvergenceError):
            dispatch = mirror_dispatch(iterate.problem, point, is_regional=is_regional)
            if not find_certificate(_MIRRORED_STAGE, dispatch, barrier):
                return True
            starts.append((iterate.master, True))
    return False


def _build_verdict(iterate: CoupledIterate, certificate: Certificate) -> Verdict:
    causes, joint_error = find_causes(iterate, certificate), None
    error, dispatch = _explain_infeasibility(iterate, certificate, causes), iterate.master.generation[:, 0].copy()
    if causes.includes_transmission:
        joint_causes = find_causes(iterate, certificate, is_joint=True) if causes.omits_feeders else causes
        candidate = _explain_infeasibility(iterate, certificate, joint_causes, is_joint=True)
        joint_error = candidate if str(candidate) != str(error) else None
    imbalances = iterate.point.softness.balance * iterate.master.y
    ignores_limits = iterate.weights.ignores_feeder_limits
    return Verdict(error, certificate, dispatch, imbalances, ignores_limits, joint_error, bool(causes.conflicts))


def complete_verdict(
    iterate: CoupledIterate, observe: Observer | None, verdict: Verdict, *, has_priced_limits: bool
) -> SolveError:
    """Return the error of ``verdict`` after the further searches that find all of its causes and their sizes.

    A search is accurate only relative to its total penalty, so a feeder's violation can hide or distort those of the
    transmission network. They are therefore taken from a search without the feeders' limits. If that finds a feasible
    point, no feeder's violation is a mere consequence of the transmission network's. With priced limits, the amounts
    are those that keep the feeders within their emergency limits, so no search omits these.
    """
    error = verdict.error
    if not isinstance(error, InfeasibleError):
        return error
    is_violated = "" in error.violations or verdict.certificate.master_violation > iterate.options.feasibility_tolerance
    involves_feeders = not has_priced_limits and (verdict.joint_error or any(error.violations))
    if is_violated and involves_feeders and not verdict.ignores_feeder_limits:
        with suppress(ConvergenceError):
            own_verdict = diagnose_case(
                iterate, observe, verdict.dispatch, stage="network_causes", ignores_feeder_limits=True
            )
            if own_verdict:
                own_error = complete_verdict(iterate, observe, own_verdict, has_priced_limits=has_priced_limits)
                if isinstance(own_error, InfeasibleError) and (limits := own_error.violations.get("")):
                    return _set_transmission_limits(error, limits)
            elif verdict.joint_error:
                verdict = verdict._replace(error=verdict.joint_error)
    error = correct_imbalances(iterate, observe, verdict)
    return add_independent_causes(iterate, observe, verdict, error)


def _set_transmission_limits(error: InfeasibleError, limits: ViolatedLimits) -> InfeasibleError:
    """Return ``error`` with ``limits`` as the transmission network's rows and part of the reason."""
    if previous := error.violations.get(""):
        reason = str(error).replace(previous.description, limits.description)
    else:
        reason = f"{error}; {limits.description}"
    return InfeasibleError(reason, {**error.violations, "": limits})


def correct_imbalances(iterate: CoupledIterate, observe: Observer | None, verdict: Verdict) -> SolveError:
    """Return the error of ``verdict``, with the imbalances that remain when the branch limits almost hold.

    The search divides a shortage between a bus's balance and the limits that cause it, in a proportion that depends on
    the ratings in per unit. If the limits have a significant part, it is repeated with stiffer limits. A violation that
    no imbalance relieves, such as a circulating flow, keeps the first description.
    """
    error, first, fraction = verdict.error, verdict.certificate, iterate.options.significant_error_fraction
    if not isinstance(error, InfeasibleError) or "" not in error.violations:
        return error
    if not first.balance_penalty > 0:
        return error
    # A large imbalance must not hide the limits' part of the smallest listed one. If that search fails, the sum counts.
    squares = np.square(verdict.imbalances)
    smallest_share = max(squares[squares >= fraction**2 * squares.max()].min() / squares.sum(), fraction**2)
    for share in (1.0,) if _is_widespread(verdict) else sorted({smallest_share, 1.0}):
        if fraction * share * first.balance_penalty >= first.limit_penalty:
            break
        ratio = fraction**2 * share * first.balance_penalty / first.limit_penalty
        with suppress(ConvergenceError):
            second = _find_certificate(
                iterate,
                observe,
                "amounts",
                verdict.dispatch,
                None,
                ratio,
                ignores_feeder_limits=verdict.ignores_feeder_limits,
            )
            if not second:
                return ConvergenceError("did not converge: the first run failed, but the limits can hold")
            # Both parts assume that the next step removes the limits' residuals. Only master_penalty measures them.
            has_feasible_limits = second.balance_penalty > fraction * second.master_penalty
            if has_feasible_limits and second.limit_penalty < fraction * second.balance_penalty:
                corrected = list_violated_limits(iterate.point, iterate.options.feasibility_tolerance)
                return _set_transmission_limits(error, corrected)
    return error


def add_independent_causes(
    iterate: CoupledIterate, observe: Observer | None, verdict: Verdict, error: SolveError
) -> SolveError:
    """Return ``error`` with the transmission causes that are insignificant beside those that it lists.

    A cause spreads small imbalances over its neighbours, so they cannot all be listed. The search is repeated with the
    listed imbalances removed from the loads: their consequences vanish, and an independent cause keeps its size.
    If a feeder is at fault too, those searches omit the feeders' limits.
    """
    if not isinstance(error, InfeasibleError) or "" not in error.violations or _is_widespread(verdict):
        return error
    ignores_feeder_limits = verdict.ignores_feeder_limits or len(error.violations) > 1
    network, options, latest = iterate.problem.network, iterate.problem.options, error.violations[""]
    limits, is_listed = latest, np.zeros_like(verdict.imbalances, bool)
    with suppress(ConvergenceError):
        for _ in range(_FURTHER_SEARCH_LIMIT):
            # The margin keeps the search away from the edge of feasibility.
            relief = (1 + options.significant_error_fraction) * _tabulate_imbalances(network, latest)
            if not relief.any():  # Only branch limits are listed, so the search would find them again.
                break
            is_listed |= relief != 0
            load_mw, load_mvar = np.array([network.buses.load_mw, network.buses.load_mvar]) - relief.T
            network = replace(network, buses=replace(network.buses, load_mw=load_mw, load_mvar=load_mvar))
            previous, iterate = (
                iterate,
                CoupledIterate(
                    MasterProblem(network, options).permit_shortage(iterate.problem.shortage),
                    iterate.attachment,
                    iterate.pool,
                    iterate.path,
                ),
            )
            iterate.assumes_collapse = previous.assumes_collapse
            iterate.supply_voltages = previous.supply_voltages
            certificate = _find_certificate(
                iterate, observe, "further_causes", verdict.dispatch, ignores_feeder_limits=ignores_feeder_limits
            )
            if not certificate or not certificate.is_conclusive(options.certificate_margin):
                break
            further = _build_verdict(iterate, certificate)
            row = int(abs(further.imbalances).argmax())
            if is_listed.flat[row] or not _is_imbalance_persistent(verdict, further, row):
                break
            further_error = correct_imbalances(iterate, observe, further)
            if not isinstance(further_error, InfeasibleError) or further_error.violations.keys() != {""}:
                break
            latest = further_error.violations[""]
            limits = limits.append_rows(replace(latest, description=f"without those imbalances, {latest.description}"))
    return _set_transmission_limits(error, limits)


def _is_widespread(verdict: Verdict) -> bool:
    """Return whether so many buses share the active imbalance that any omitted row is below a thousandth of it."""
    return bool(abs(verdict.imbalances[:, 0].sum()) > _WIDESPREAD_BUS_COUNT * abs(verdict.imbalances).max())


def _is_imbalance_persistent(first: Verdict, further: Verdict, row: int) -> bool:
    """The first search's imbalance may be larger by any factor if its barrier can explain the penalty."""
    imbalance, certificate = first.imbalances.flat[row], first.certificate
    ratio = imbalance / further.imbalances.flat[row]
    penalty = certificate.balance_penalty * imbalance**2 / np.square(first.imbalances).sum()
    is_too_large = ratio >= _PERSISTENCE_FACTOR and penalty > certificate.barrier_penalty
    return bool(ratio > 1 / _PERSISTENCE_FACTOR and not is_too_large)


def _tabulate_imbalances(network: TransmissionNetwork, limits: ViolatedLimits) -> FloatArray:
    """Return the deficits that ``limits`` lists, as [bus, (MW, Mvar)]."""
    values = dict(zip(zip(limits.element, limits.limit, strict=True), limits.value, strict=True))
    names = [f"bus.{number}".encode() for number in network.buses.number.tolist()]
    return np.array([[values.get((name, limit), 0.0) for limit in (b"p_balance", b"q_balance")] for name in names])


def is_feasible(
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    options: SolverOptions,
    shortage: ShortagePolicy | None = None,
    observe: Observer | None = None,
    path: SolvePath | None = None,
) -> bool:
    """Return whether a search finds a point within all limits. Every feeder of ``pool`` must have begun the case."""
    iterate = CoupledIterate(
        MasterProblem(network, replace(options, network_amount_tolerance=np.inf)).permit_shortage(shortage),
        Attachment(network, feeder_names, feeder_bus_numbers),
        pool,
        path,
    )
    with suppress(ConvergenceError):
        return (
            iterate.path.repeat_after_state_loss(
                "ramp_test", partial(diagnose_case, iterate, observe, stage="ramp_test")
            )
            is None
        )
    return False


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
    limits = _describe_violations(iterate, indices)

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
    limits |= _describe_violations(iterate, sorted(selected - limits.keys()))
    by_index = {index: each for index, each in limits.items() if index in selected}
    omits_feeders = bool(is_consequence and len(own_causes) < len(indices))
    resisting = _find_resisting_feeders(iterate, certificate) - selected if is_cause[-1] else set()
    resisting_limits = _describe_violations(iterate, sorted(resisting))
    return Causes(
        bool(is_cause[-1]), by_index, list(conflicts.values()), voltage_limited, omits_feeders, resisting_limits
    )


def _find_resisting_feeders(iterate: CoupledIterate, certificate: Certificate) -> set[int]:
    """Return the indices of the feeders whose voltage gradients are largest, and significant beside the penalty."""
    gains = NOMINAL_VOLTAGE_RADIUS * abs(iterate.replies[:, Reply.GRADIENT_V]) / iterate.problem.network.base_mva
    count = np.count_nonzero(gains > iterate.options.significant_error_fraction * certificate.penalty)
    return set(np.argsort(-gains, kind="stable")[: min(count, _RESISTING_FEEDER_LIMIT)].tolist())


def _describe_violations(iterate: CoupledIterate, indices: list[int]) -> dict[int, ViolatedLimits]:
    return dict(zip(indices, iterate.pool.describe_violations(indices) if indices else [], strict=True))


def _explain_infeasibility(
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
    reason = "; ".join(reasons + _describe_move_limits(iterate, involved))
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
    ders = ", ".join(iterate.pool.describe_violations([index])[0].relaxed_ders[:_QUOTED_COUNT])
    return f" at a point to which the solver cannot move {ders} of feeder {names[index]}"


def _describe_move_limits(iterate: CoupledIterate, limits: dict[int, ViolatedLimits]) -> list[str]:
    """Name the devices at their move limits. ``limits`` is by feeder index."""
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
