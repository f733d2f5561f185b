"""Cases that are infeasible by about as little as the diagnosis tolerates; see journal/edge-of-feasibility.md.

No run converges on them, however small the violation, because the multipliers diverge. A diagnosis with a stiffer
penalty gives most of them a verdict. For the rest, the last run relaxes the constraints that conflict.
"""

from dataclasses import replace

import numpy as np

from tdopf.solver.master.certificate import Certificate
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission.constraints.catalog import Constraints
from tdopf.solver.transmission.constraints.family import SoftFamily
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem, compute_max_norm
from tdopf.solver.units import PRICE_SCALE


def restrict_feasibility_tolerance(options: SolverOptions) -> SolverOptions:
    return replace(options, feasibility_tolerance=options.strict_feasibility_tolerance)


def is_marginal_violation(certificate: Certificate, bus_count: int, options: SolverOptions) -> bool:
    """Return whether ``certificate`` agrees with a point within ``feasibility_tolerance``, or is of another minimum.

    A stricter search can concentrate the tolerated imbalances in P and Q of all buses at one bus or in one feeder.
    """
    total_imbalance = certificate.master_penalty / PRICE_SCALE  # The slope of the master's Huber penalty.
    largest = max(total_imbalance, certificate.feeder_violations.max(initial=0.0))
    return bool(largest <= 2 * bus_count * options.feasibility_tolerance)


def is_violation_within_mismatch(certificate: Certificate, options: SolverOptions) -> bool:
    """Return whether an inaccurate certificate blames a feeder for less than the largest boundary mismatch.

    Its search has stalled short of that violation's accuracy; see journal/marginal-verdict-of-seed-9504.md.
    """
    if certificate.is_accurate(options.significant_error_fraction):
        return False
    penalties = certificate.feeder_penalties
    if penalties.max(initial=-np.inf) <= certificate.master_penalty:
        return False
    return bool(certificate.feeder_violations[penalties.argmax()] < certificate.boundary_mismatch)


def shift_constraints(point: MasterPoint, options: SolverOptions) -> MasterProblem:
    """Return the whole problem with each load and branch limit relaxed in proportion to its multiplier at ``point``.

    Diverging multipliers are proportional to the least violations. No shift exceeds half of ``feasibility_tolerance``
    in per unit, so a result passes the release check against the original constraints.
    """
    problem, prices = point.problem, point.iterate.y
    model, duals = problem.formulation, np.zeros(len(problem.is_selected))
    duals[problem.is_selected] = point.iterate.z
    largest_shift = options.feasibility_tolerance / 2
    scale = largest_shift / compute_max_norm(prices)
    constraints = Constraints(
        family.widen_limits(np.minimum(scale * duals[rows] / family.compute_row_scales(), largest_shift))
        if isinstance(family, SoftFamily)
        else family
        for family, rows in problem.all_constraints
    )
    load = model.load - scale * (prices[:, 0] + 1j * prices[:, 1])
    return problem.replace_formulation(model._replace(load=load), constraints)
