"""Whether and at which price a feeder may shed its own load in a run; see kernels/shedding.py."""

from typing import NamedTuple

import numpy as np

from tdopf.model.grid import FeederConditions
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.feeder.excess_pricing import ExcessPricing
from tdopf.solver.feeder.kernels.excesses import KIND_COUNT
from tdopf.solver.feeder.kernels.layout import Problem
from tdopf.solver.feeder.kernels.shedding import LARGEST_DRAW_GAIN
from tdopf.solver.protocol import NO_SHEDDING


class ShortageTerms(NamedTuple):
    """What a START says about a shortage."""

    supply_voltage: float = 0.0  # See ``StartRequest.SUPPLY_V``.
    has_shortage: float = 0.0  # See ``StartParameters``.


def permit_shedding(
    problem: Problem,
    pricing: ExcessPricing,
    conditions: FeederConditions,
    policy: ShortagePolicy,
    terms: ShortageTerms,
    price_scale: float,
) -> Problem:
    """Return ``problem`` with the load at its price, or at no cost in the diagnosis of a shortage.

    A feeder whose emergency excess has a price would shed load to save that, so it waits until its bus is short.
    The price of its first excess would also pay for its neighbours' load, so ``pricing`` gets a discount.
    """
    load_mw, has_priced_emergency = float(conditions.load_kw.clip(0).sum()) / 1e3, len(pricing.groups) > KIND_COUNT
    if has_priced_emergency and terms.has_shortage:
        pricing.groups["smallest_band"][KIND_COUNT:] = pricing.groups["largest_discount"][0] ** 2
    if not load_mw or has_priced_emergency or terms.supply_voltage == NO_SHEDDING:
        return problem
    control = problem.controls[2 * len(conditions.der_p_min_kw)]
    control["weight"], control["linear_cost"] = load_mw, price_scale * policy.lost_load_price_per_mwh * load_mw
    if not terms.has_shortage:
        return problem
    control["upper"], options = not price_scale, problem.options.copy()
    options["shedding_barrier"] = np.inf
    if terms.supply_voltage:
        options["justified_draw_gain"] = LARGEST_DRAW_GAIN
    return problem._replace(options=options)
