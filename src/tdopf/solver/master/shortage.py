"""When a run takes in load shedding and priced overloads, and at which cost weight.

A run without them whose multipliers end below their prices has solved the problem with them too. So an ordinary case
never has these variables, and a shortage gets them in the middle of its run.
See journal/decisions/priced-shortages.md.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import Operation
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.prices import collect_multipliers
from tdopf.solver.protocol import DevicePolicy
from tdopf.solver.transmission.constraints.catalog import add_shortage_families
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.start import export_iterate, import_iterate


def has_shortage_prices(iterate: CoupledIterate) -> bool:
    """Return whether one more MW at some bus, at the power factor of its load, costs far more than any offer."""
    prices, load = iterate.master.y, iterate.problem.formulation.load
    q_per_p = np.divide(load.imag, load.real, out=np.zeros(len(load)), where=load.real > 0)
    largest_price = (prices[:, 0] + q_per_p * prices[:, 1]).max()
    return bool(largest_price > iterate.weights.cost * iterate.options.shortage_trigger_price)


def has_surplus_prices(iterate: CoupledIterate) -> bool:
    """Return whether the bus price of the largest magnitude is negative."""
    return bool(-iterate.master.y.min() > iterate.master.y.max())


def exceeds_shortage_prices(iterate: CoupledIterate, policy: ShortagePolicy) -> bool:
    """Return whether shedding or an overload would lower the cost of the converged ``iterate``."""
    problem, multipliers = iterate.problem, collect_multipliers(iterate.point, iterate.master)
    problem = problem.replace_security(None)
    _, constraints = add_shortage_families(problem.network, policy, problem.formulation, problem.all_constraints)
    return any(
        (family.compute_values(multipliers) > iterate.cost_scale * family.price).any()
        for family, _ in constraints.list_families(PricedVariables)
    )


def choose_shortage_weight(iterate: CoupledIterate, policy: ShortagePolicy) -> float:
    """Return the cost weight at which lost load costs ``scaled_lost_load_price``."""
    price = iterate.nominal_cost_scale * iterate.problem.network.base_mva * policy.lost_load_price_per_mwh
    return max(iterate.options.scaled_lost_load_price / price, iterate.options.scarcity_cost_weight)


def continue_with_shortage(
    iterate: CoupledIterate, policy: ShortagePolicy | None, policies: Sequence[DevicePolicy], operation: Operation
) -> None:
    """Recenter the running ``iterate`` in the problem with the priced variables of ``policy``, if any."""
    options, master = iterate.options, iterate.master
    weight = min(choose_shortage_weight(iterate, policy) if policy else 1.0, iterate.weights.cost)
    ratio, barrier = weight / iterate.weights.cost, max(iterate.barrier, options.shortage_barrier)
    stored = export_iterate(iterate.problem, replace(master, y=ratio * master.y, z=ratio * master.z))
    problem = iterate.permit_shortage(policy)
    problem.cost_scale = weight * iterate.nominal_cost_scale
    iterate.start(
        barrier, import_iterate(problem, stored, barrier), ObjectiveWeights(weight), policies, None, operation
    )
    iterate.screen_limits()
