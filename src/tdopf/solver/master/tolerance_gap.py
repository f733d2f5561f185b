"""The second diagnosis of a case without a verdict, as pure functions; see journal/bugs/edge-of-feasibility.md.

No run converges on a case that is infeasible by as little as the first diagnosis tolerates, because the multipliers
diverge. A stiffer penalty gives it a verdict.
"""

from dataclasses import replace

import numpy as np

from tdopf.solver.master.certificate import Certificate
from tdopf.solver.options import SolverOptions
from tdopf.solver.units import PRICE_SCALE


def tighten_diagnosis(options: SolverOptions, *, has_feasible_point: bool) -> SolverOptions:
    """Without a feasible point it also rejects steps as a run does, since full ones can cycle at a gross violation."""
    rejection_limit = options.search_rejection_limit if has_feasible_point else options.rejection_limit
    return replace(
        options, feasibility_tolerance=options.strict_feasibility_tolerance, search_rejection_limit=rejection_limit
    )


def is_marginal_violation(certificate: Certificate, bus_count: int, tolerance: float) -> bool:
    """Return whether ``certificate`` agrees with a point within ``tolerance``, or is of another minimum.

    A stricter search can concentrate the tolerated imbalances in P and Q of all buses at one bus or in one feeder.
    """
    total_imbalance = certificate.master_penalty / PRICE_SCALE  # The slope of the master's Huber penalty.
    largest = max(total_imbalance, certificate.feeder_violations.max(initial=0.0))
    return bool(largest <= 2 * bus_count * tolerance)


def is_violation_within_mismatch(certificate: Certificate, options: SolverOptions) -> bool:
    """Return whether an inaccurate certificate blames a feeder for less than the largest boundary mismatch.

    Its search has stalled short of that violation's accuracy; see journal/bugs/marginal-verdict-of-seed-9504.md.
    """
    if certificate.is_accurate(options.significant_error_fraction):
        return False
    penalties = certificate.feeder_penalties
    if penalties.max(initial=-np.inf) <= certificate.master_penalty:
        return False
    return bool(certificate.feeder_violations[penalties.argmax()] < certificate.boundary_mismatch)
