"""The feeders that cannot meet their limits with any part of their load, at any voltage that the network can supply.

Under ``[shortage]``, such a feeder is de-energised, or its emergency excess becomes unavoidable. Only a certificate
of infeasibility is evidence for that. See journal/decisions/local-trouble.md.
"""

import numpy as np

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
    for _ in range(_SEARCH_LIMIT):
        verdict = find_feeder_verdict(iterate, observe)
        if not (verdict and exempt_violating_feeders(iterate, verdict, has_priced_limits=has_priced_limits)):
            return


def exempt_violating_feeders(iterate: CoupledIterate, verdict: Verdict, *, has_priced_limits: bool) -> bool:
    """Add those with the largest violations in ``verdict`` to ``iterate.exemptions``. Return whether any is new."""
    previous, violations = iterate.exemptions, verdict.certificate.feeder_violations
    is_selected = violations >= _LARGE_VIOLATION_FRACTION * violations.max()
    is_selected &= verdict.certificate.feeder_penalties > 0
    if has_priced_limits:
        voltages = verdict.voltages[iterate.attachment.bus_index]
        voltages += _VOLTAGE_MARGIN_PU * np.sign(voltages - 1)
        is_selected &= abs(voltages - previous.nearest_voltages) >= _VOLTAGE_MARGIN_PU
        voltages = np.where(is_selected, voltages, previous.nearest_voltages)
        extended = previous._replace(nearest_voltages=voltages)
    else:
        extended = previous._replace(is_de_energised=previous.is_de_energised | is_selected)
    iterate.exemptions = extended if is_selected.any() else previous
    return bool(is_selected.any())
