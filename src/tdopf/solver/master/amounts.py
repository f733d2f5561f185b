"""The searches that follow a verdict, for all of its causes in the transmission network and their sizes."""

from contextlib import suppress
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.interface import ConvergenceError, InfeasibleError, SolveError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import Verdict, build_verdict, diagnose_case, search_certificate
from tdopf.solver.master.loop import Observer
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.report import list_violated_limits

_FURTHER_SEARCH_LIMIT = 3  # Each finds causes that are at least ten times smaller than the last one's.
_PERSISTENCE_FACTOR = 2.0  # An independent imbalance has the size that it had in the first search, within this factor.
_WIDESPREAD_BUS_COUNT = 100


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
            second = search_certificate(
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
            certificate = search_certificate(
                iterate, observe, "further_causes", verdict.dispatch, ignores_feeder_limits=ignores_feeder_limits
            )
            if not certificate or not certificate.is_conclusive(options.certificate_margin):
                break
            further = build_verdict(iterate, certificate)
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
