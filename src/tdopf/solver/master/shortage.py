"""When a run takes in load shedding and priced overloads, and at which cost weight.

A run without them whose multipliers end below their prices has solved the problem with them too. So an ordinary case
never has these variables, and a shortage gets them in the middle of its run.
See journal/decisions/priced-shortages.md.
"""

from collections import deque
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.interface import Operation
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.prices import collect_multipliers
from tdopf.solver.master.search_budget import count_remaining_iterations
from tdopf.solver.protocol import DevicePolicy, ShortageStatus
from tdopf.solver.transmission.constraints.catalog import add_shortage_families
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.start import export_iterate, import_iterate

_BLOCKED_LENGTH, _BLOCKED_STEP_COUNT = 0.15, 2
_BLOCKED_PRICE_FRACTION = 0.1  # Of ``shortage_trigger_price``.


class ShortageMonitor:
    """Recognizes a shortage in a run that lacks the priced variables."""

    def __init__(self) -> None:
        self._lengths = deque([1.0] * _BLOCKED_STEP_COUNT, maxlen=_BLOCKED_STEP_COUNT)
        self._was_exceeded = False

    def suggests_shortage(self, iterate: CoupledIterate) -> bool:
        """Record ``iterate``, and return whether one more MW of some bus's load costs far more than any offer.

        A mostly reactive load counts per Mvar, since the barrier's own price of Q would otherwise be multiplied.
        At a warm start's barrier, a shortage blocks the steps, so the prices rise slowly. A lower one then counts.
        Late in a run with N-1 rows, a single step can overshoot a price, so it must be high in two iterates.
        """
        prices, load, options = iterate.master.y, iterate.problem.formulation.load, iterate.options
        self._lengths.append(iterate.length or 1.0)  # A start or a recentring has no length.
        is_blocked = sum(self._lengths) < _BLOCKED_STEP_COUNT * _BLOCKED_LENGTH
        is_blocked &= options.rounding_barrier < iterate.barrier < options.shortage_barrier
        q_per_p = np.divide(load.imag, load.real, out=np.zeros(len(load)), where=load.real > 0)
        load_prices = (prices[:, 0] + q_per_p * prices[:, 1]) / np.maximum(abs(q_per_p), 1.0)
        largest_price = load_prices.max() / iterate.weights.cost
        trigger_price = options.shortage_trigger_price * (_BLOCKED_PRICE_FRACTION if is_blocked else 1.0)
        was_exceeded, self._was_exceeded = self._was_exceeded, bool(largest_price > trigger_price)
        is_late = bool(iterate.problem.security) and iterate.barrier < options.rounding_barrier
        return self._was_exceeded and (was_exceeded or not is_late)


def has_shortage_prices(iterate: CoupledIterate, warm: MasterIterate) -> bool:
    """Return whether a bus price of ``warm`` exceeds the ``shortage_trigger_price`` of a run without N-1 rows.

    Carried rows raise that trigger in ``iterate.options``, so ``ShortageMonitor`` would not lower the cost weight.
    """
    return bool(warm.y[:, 0].max() > iterate.problem.options.shortage_trigger_price)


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


def take_in_shortage(iterate: CoupledIterate, policy: ShortagePolicy, policies: Sequence[DevicePolicy]) -> bool:
    """Continue the running ``iterate`` with the priced variables of ``policy``. Return whether its status is NEW.

    That status can add as many iterations as a search, so it needs the budget of two, which a full-scale grid lacks.
    """
    options, weight = iterate.options, choose_shortage_weight(iterate, policy)
    is_new = count_remaining_iterations(iterate) >= 2 * options.search_iteration_limit
    status = ShortageStatus.NEW if is_new else ShortageStatus.PRESENT
    iterate.permit_shortage(policy)
    restart_run(iterate, policies, options.shortage_barrier, weight, status)
    return is_new


def restart_run(
    iterate: CoupledIterate,
    policies: Sequence[DevicePolicy],
    smallest_barrier: float,
    largest_weight: float = 1.0,
    shortage_status: ShortageStatus = ShortageStatus.PRESENT,
) -> None:
    """Recenter the running ``iterate`` in its ``full_problem``, with its ``supply_voltages`` and relaxed devices."""
    master, problem, weight = iterate.master, iterate.full_problem, min(largest_weight, iterate.weights.cost)
    ratio, barrier = weight / iterate.weights.cost, max(iterate.barrier, smallest_barrier)
    stored = export_iterate(iterate.problem, replace(master, y=ratio * master.y, z=ratio * master.z))
    problem.cost_scale = weight * iterate.nominal_cost_scale
    warm = import_iterate(problem, stored, barrier)
    iterate.start(barrier, warm, ObjectiveWeights(weight), policies, None, Operation.RESTART, shortage_status)
    iterate.screen_limits()
