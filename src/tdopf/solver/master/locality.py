"""The feeders that cannot meet their limits with any part of their load, at any voltage that the network can supply.

Under ``[shortage]``, such a feeder is de-energised, or its emergency excess becomes unavoidable. Only a certificate
of infeasibility is evidence for that. See journal/decisions/local-trouble.md.
"""

from contextlib import suppress

import numpy as np

from tdopf.model.arrays import BoolArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.diagnosis import Verdict, diagnose_case
from tdopf.solver.master.loop import Observer

_STAGE = "feeder_test"
_PENALTY_FACTOR = 1e-3  # Of the feeders' limits, so that the network's take precedence.
_LARGE_VIOLATION_FRACTION = 0.5  # Of the largest. A smaller one can be due to the voltage that the largest demands.
_VOLTAGE_MARGIN_PU = 2e-4  # Exceeds the tolerance of a standalone solve, which must confirm the excess.
_SEARCH_LIMIT = 12


def find_feeder_verdict(iterate: CoupledIterate, observe: Observer | None) -> Verdict | None:
    """Return the feeders' least violation within the network's limits; None if it is 0, or if those cannot hold.

    The problem of ``iterate`` must permit shedding. Raise ``ConvergenceError`` if the search fails.
    """
    iterate.feeder_penalty_factor = _PENALTY_FACTOR
    verdict = diagnose_case(iterate, observe, stage=_STAGE)
    return verdict if verdict and is_due_to_feeders(iterate, verdict) else None


def is_due_to_feeders(iterate: CoupledIterate, verdict: Verdict) -> bool:
    certificate, fraction = verdict.certificate, iterate.options.significant_error_fraction
    return bool(certificate.master_penalty < fraction * certificate.feeder_penalties.sum())


def exempt_infeasible_feeders(iterate: CoupledIterate, observe: Observer | None, *, has_priced_limits: bool) -> None:
    """Extend ``iterate.exemptions`` until ``find_feeder_verdict`` finds no violation."""
    previous = iterate.exemptions
    with suppress(ConvergenceError):
        for _ in range(_SEARCH_LIMIT):
            verdict = find_feeder_verdict(iterate, observe)
            if not (verdict and exempt_violating_feeders(iterate, verdict, has_priced_limits=has_priced_limits)):
                break
    if iterate.exemptions is previous:
        return
    # A feeder that needs a lower bus voltage can cause the violation of one that needs a higher one, and vice versa.
    is_de_energised, needs_lower_voltage = iterate.exemptions.is_de_energised, iterate.exemptions.needs_lower_voltage
    for is_retested in (is_de_energised & ~needs_lower_voltage, is_de_energised & needs_lower_voltage):
        if is_retested.any() and (iterate.exemptions.is_de_energised & ~is_retested).any():
            _retest_feeders(iterate, observe, is_retested)


def _retest_feeders(iterate: CoupledIterate, observe: Observer | None, is_retested: BoolArray) -> None:
    """Re-energise those of ``is_retested`` with which a search finds a feasible point. Otherwise change nothing."""
    previous = iterate.exemptions
    with suppress(ConvergenceError):
        for _ in range(_SEARCH_LIMIT):
            iterate.exemptions = previous._replace(is_de_energised=previous.is_de_energised & ~is_retested)
            if not (verdict := diagnose_case(iterate, observe, stage=_STAGE)):
                return
            is_violating = _select_large_violations(verdict, is_retested)
            is_retested = is_retested & ~is_violating
            if not (is_violating.any() and is_retested.any()):
                break
    iterate.exemptions = previous


def _select_large_violations(verdict: Verdict, is_candidate: BoolArray | bool = True) -> BoolArray:
    violations = verdict.certificate.feeder_violations * is_candidate
    is_large = violations >= _LARGE_VIOLATION_FRACTION * violations.max()
    return is_large & (verdict.certificate.feeder_penalties > 0) & is_candidate


def exempt_violating_feeders(iterate: CoupledIterate, verdict: Verdict, *, has_priced_limits: bool) -> bool:
    """Add those with the largest violations in ``verdict`` to ``iterate.exemptions``. Return whether any is new."""
    previous, is_selected = iterate.exemptions, _select_large_violations(verdict)
    if has_priced_limits:
        voltages = verdict.voltages[iterate.attachment.bus_index]
        voltages += _VOLTAGE_MARGIN_PU * np.sign(voltages - 1)
        is_selected &= abs(voltages - previous.nearest_voltages) >= _VOLTAGE_MARGIN_PU
        voltages = np.where(is_selected, voltages, previous.nearest_voltages)
        extended = previous._replace(nearest_voltages=voltages)
    else:
        extended = previous._replace(
            is_de_energised=previous.is_de_energised | is_selected,
            needs_lower_voltage=np.where(is_selected, verdict.voltage_gradients > 0, previous.needs_lower_voltage),
        )
    iterate.exemptions = extended if is_selected.any() else previous
    return bool(is_selected.any())
