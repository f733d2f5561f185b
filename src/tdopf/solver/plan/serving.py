"""A binding interval serves all the load that it can, so a plan must not shed load to get ready for a later surplus.

That rule is not convex. A first run ignores it. If it sheds such load, a further one has the generators rise as fast as
they can in its intervals with shedding. It can then only leave them unprepared, as they would be without a plan.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.room import compute_room

# Of the price of lost load, at a generator's bus.
_SHORTAGE_FRACTION, _SURPLUS_FRACTION = 0.5, 0.2
_TOLERANCE_MW = 0.01


def find_short_generators(model: HorizonModel, price_per_mwh: FloatArray) -> BoolArray:
    """Select [interval, generator] the ramp-limited ones that could serve shed load. Prices are [interval, bus]."""
    prices = price_per_mwh[:, model.horizon.networks[0].generators.bus_index]
    is_ramped = np.isfinite(model.horizon.ramp_mw_per_hour) & ~np.isin(np.arange(model.own_count), model.battery_rows)
    return is_ramped & (prices > _SHORTAGE_FRACTION * model.shortage.lost_load_price_per_mwh)


def find_withholding_intervals(model: HorizonModel, p_mw: FloatArray, price_per_mwh: FloatArray) -> BoolArray:
    """Select the intervals in which such a generator stays below its reach, and has a surplus at its bus later."""
    prices = price_per_mwh[:, model.horizon.networks[0].generators.bus_index]
    has_surplus = prices < -_SURPLUS_FRACTION * model.shortage.lost_load_price_per_mwh
    is_withheld = find_short_generators(model, price_per_mwh) & np.logical_or.accumulate(has_surplus[::-1])[::-1]
    if not is_withheld.any():
        return np.zeros(model.interval_count, np.bool_)
    tolerance_mw = np.minimum(
        _TOLERANCE_MW + 0.01 * model.horizon.duration_hours[0] * model.horizon.ramp_mw_per_hour, 1.0
    )
    is_withheld &= compute_room(model, p_mw)[1, :, : model.own_count] > tolerance_mw
    if model.horizon.serving_mw is not None:
        is_withheld &= np.isnan(model.horizon.serving_mw)
    return np.asarray(is_withheld.any(axis=1))


def require_serving(model: HorizonModel, p_mw: FloatArray, price_per_mwh: FloatArray) -> Horizon:
    """Return the horizon in which each generator of ``find_short_generators`` rises as fast as it can."""
    horizon, reached_mw = model.horizon, p_mw[:, : model.own_count].copy()
    is_serving = find_short_generators(model, price_per_mwh)
    is_serving |= False if horizon.serving_mw is None else ~np.isnan(horizon.serving_mw)
    for index, step_mw in enumerate(model.step_mw, 1):
        highest_mw = np.minimum(reached_mw[index - 1] + step_mw, horizon.networks[index].generators.p_max_mw)
        reached_mw[index] = np.where(is_serving[index], highest_mw, reached_mw[index])
    return replace(horizon, serving_mw=np.where(is_serving, reached_mw, np.nan))


def lower_surplus_price(horizon: Horizon, first_index: int) -> Horizon:
    """Return the horizon in which a MW of surplus from interval ``first_index`` on costs less than a MW of shed load.

    An earlier surplus is no reason for that shedding, and keeps its price.
    """
    hours = horizon.duration_hours
    factors = np.where(np.arange(len(hours)) < first_index, 1.0, 0.5 * hours.min() / hours.sum())
    return replace(horizon, surplus_price_factor=factors)
