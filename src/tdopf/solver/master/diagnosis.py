"""Whether a case is infeasible: the searches for its least violation, from each dispatch that can matter."""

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
from tdopf.solver.interface import ConvergenceError, FeederPool, InfeasibleError, SolveError
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.causes import (
    QUOTED_COUNT,
    describe_move_limits,
    describe_violations,
    explain_infeasibility,
    find_causes,
)
from tdopf.solver.master.certificate import Certificate
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.feasibility import minimize_violations
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import Outcome, SolvePath
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.constraints.angles import AngleLimits
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.start import mirror_dispatch

_MIRRORED_STAGE = "mirrored_diagnosis"
_SEARCH_ATTEMPT_LIMIT = 2
_AREA_LIMIT = 4  # Of the areas whose flows are reversed one after another.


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
    voltages: FloatArray = np.empty(0)  # Of the buses.
    voltage_gradients: FloatArray = np.empty(0)  # Of each feeder's penalty, with respect to its bus's voltage.
    involves_feeders: bool = False  # Some violate their limits, or resist the voltages that the network needs.


def search_certificate(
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
    is_superseded: Callable[[], bool] | None = None,
) -> Verdict | None:
    """Move ``iterate`` to a feasible point and return None, or return the verdict that names the causes.

    The first search starts near ``dispatch``. Raise ``ConvergenceError`` if it gives no verdict.
    If its verdict involves feeders, it is returned at once if it ``is_superseded``, which may restart the feeders.
    """
    find_certificate = partial(search_certificate, iterate, observe, ignores_feeder_limits=ignores_feeder_limits)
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
    options, verdict = iterate.options, build_verdict(iterate, certificate)
    if is_superseded and verdict.involves_feeders and is_superseded():
        return verdict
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
            verdict = build_verdict(iterate, certificate)
    if is_surplus and _search_mirrored_dispatches(iterate, first_point, find_certificate):
        return None
    if not verdict.certificate.is_conclusive(options.certificate_margin):
        raise ConvergenceError("did not converge: the search stopped where a redispatch still lowers the violation")
    return verdict


def diagnose_collapse(iterate: CoupledIterate, observe: Observer | None) -> Verdict | None:
    """Return a verdict on the feeders with emergency limits that have no power flow at their highest voltages.

    ``iterate.assumes_collapse`` must be set.
    """
    if not (certificate := search_certificate(iterate, observe, "collapse_test", None)):
        return None
    penalties, names = certificate.feeder_penalties, iterate.attachment.feeder_names
    indices = np.argsort(-penalties, kind="stable")[: np.count_nonzero(penalties > certificate.barrier_penalty)]
    violations = {
        index: limits
        for index, limits in describe_violations(iterate, indices.tolist()).items()
        if limits.is_collapsed and not limits.held_devices
    }
    if not violations or not certificate.is_conclusive(iterate.options.certificate_margin):
        return None
    reasons = [
        f"feeder {names[index]} has no stable power flow: its voltage collapses at {limits.element[0].decode()}"
        for index, limits in violations.items()
    ]
    reason = "; ".join(reasons[:QUOTED_COUNT] + describe_move_limits(iterate, violations))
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


def build_verdict(iterate: CoupledIterate, certificate: Certificate) -> Verdict:
    causes, joint_error = find_causes(iterate, certificate), None
    error, dispatch = explain_infeasibility(iterate, certificate, causes), iterate.master.generation[:, 0].copy()
    if causes.includes_transmission:
        joint_causes = find_causes(iterate, certificate, is_joint=True) if causes.omits_feeders else causes
        candidate = explain_infeasibility(iterate, certificate, joint_causes, is_joint=True)
        joint_error = candidate if str(candidate) != str(error) else None
    imbalances = iterate.point.softness.balance * iterate.master.y
    ignores_limits = iterate.weights.ignores_feeder_limits
    verdict = Verdict(error, certificate, dispatch, imbalances, ignores_limits, joint_error, bool(causes.conflicts))
    involves_feeders = bool(causes.violations or causes.resisting_limits or causes.omits_feeders)
    voltages, gradients = iterate.master.voltage.copy(), iterate.replies[:, Reply.GRADIENT_V].copy()
    return verdict._replace(voltages=voltages, voltage_gradients=gradients, involves_feeders=involves_feeders)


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
        MasterProblem(network, replace(options, needs_amounts=False)).permit_shortage(shortage),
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
