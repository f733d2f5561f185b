"""Whether and at which price a feeder may shed its own load in a run; see kernels/shedding.py."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from tdopf.model.grid import FeederConditions
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.feeder.excess_pricing import ExcessPricing
from tdopf.solver.feeder.kernels.excesses import KIND_COUNT, LOWER_VOLTAGE
from tdopf.solver.feeder.kernels.layout import CURRENT, Problem
from tdopf.solver.feeder.kernels.shedding import LARGEST_DRAW_GAIN
from tdopf.solver.feeder.limited_phasors import measure_limit_values
from tdopf.solver.feeder.model.collapse import COLLAPSE_VOLTAGE_PU, RAISED_COLLAPSE_VOLTAGE_PU
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.protocol import NO_SHEDDING, ShortageStatus

_SERVED_FRACTIONS = 0.5 ** np.arange(1, 17)  # Those that a cold start tries.
_CONTINUED_FRACTIONS = 0.9 ** np.arange(30, 0, -1)


class ShortageTerms(NamedTuple):
    """What a START says about a shortage."""

    supply_voltage: float = 0.0  # See ``StartRequest.SUPPLY_V``.
    shortage_status: float = ShortageStatus.ABSENT


def permit_shedding(
    problem: Problem,
    pricing: ExcessPricing,
    conditions: FeederConditions,
    policy: ShortagePolicy,
    terms: ShortageTerms,
    price_scale: float,
    *,
    must_shed: bool = False,
) -> Problem:
    """Return ``problem`` with the load at its price, or at no cost in the diagnosis of a shortage.

    A feeder whose emergency excess has a price would shed load to save that, so it waits until its bus is short.
    The price of its first excess would also pay for its neighbours' load, so ``pricing`` gets a discount.

    A new shortage starts with the whole discount on undervoltages, which makes their cost convex. Otherwise the price
    of a first excess is a local minimum, at which load is shed although a large excess costs less.
    """
    groups = pricing.groups
    if len(groups) and terms.shortage_status == ShortageStatus.NEW:
        groups["smallest_band"][LOWER_VOLTAGE] = groups["largest_discount"][LOWER_VOLTAGE] ** 2
    load_mw, has_priced_emergency = float(conditions.load_kw.clip(0).sum()) / 1e3, len(groups) > KIND_COUNT
    if has_priced_emergency and (terms.shortage_status or terms.supply_voltage == NO_SHEDDING):
        groups["smallest_band"][KIND_COUNT:] = groups["largest_discount"][LOWER_VOLTAGE] ** 2
    if not load_mw or (not must_shed and (has_priced_emergency or terms.supply_voltage == NO_SHEDDING)):
        return problem
    control = problem.controls[2 * len(conditions.der_p_min_kw)]
    control["weight"], control["linear_cost"] = load_mw, price_scale * policy.lost_load_price_per_mwh * load_mw
    if not terms.shortage_status:
        return problem
    control["upper"], options = not price_scale, problem.options.copy()
    options["shedding_barrier"], options["justified_draw_gain"] = np.inf, LARGEST_DRAW_GAIN
    return problem._replace(options=options)


def is_sheddable(subproblem: Subproblem) -> bool:
    control = subproblem.problem.controls[subproblem.shed_index]
    return bool(control["linear_cost"] or control["upper"])


def has_operating_point(formulation: Formulation, subproblem: Subproblem) -> bool:
    """Return whether the cold start of ``subproblem`` has found a power flow above the voltages of a collapse."""
    return _measure_lowest_voltage(formulation, subproblem) > COLLAPSE_VOLTAGE_PU


def start_with_shed_load(formulation: Formulation, subproblem: Subproblem, start_cold: Callable[..., None]) -> None:
    """Halve the served load until the power flow is far from a collapse, or its lowest voltage stops rising."""
    previous = 0.0
    for served in _SERVED_FRACTIONS.tolist():
        start_cold(shed_fraction=1 - served)
        voltage = _measure_lowest_voltage(formulation, subproblem)
        if voltage > RAISED_COLLAPSE_VOLTAGE_PU or 0 < voltage < 1.01 * previous:
            return
        previous = voltage


def start_by_continuation(subproblem: Subproblem, start_cold: Callable[..., None]) -> None:
    """Raise the load to its whole value in steps, each from the last power flow."""
    controls, index, currents = subproblem.problem.controls, subproblem.shed_index, 0.0
    upper = controls["upper"][index]
    for served in _CONTINUED_FRACTIONS.tolist():
        start_cold(currents, shed_fraction=1 - served)
        if has_converged(subproblem):
            currents = subproblem.iterate.point[CURRENT].copy()
    controls["upper"][index] = upper
    start_cold(currents)


def has_converged(subproblem: Subproblem) -> bool:
    return bool(subproblem.scalars["primal_residual"] < subproblem.options.monitored_distance_pu)


def _measure_lowest_voltage(formulation: Formulation, subproblem: Subproblem) -> float:
    """Return 0 if the cold start's power flow has not converged."""
    if not has_converged(subproblem):
        return 0.0
    return float(measure_limit_values(formulation, subproblem).voltage_min.min(initial=1.0))
