"""A feeder's voltage and current limits as a cost, in a grid with emergency limits; see kernels/excesses.py."""

from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.emergency_limits import (
    OVERLOAD_DISCOUNT,
    OVERLOAD_UNIT,
    VOLTAGE_DISCOUNT_FACTOR,
    VOLTAGE_EXCESS_UNIT_PU,
    EmergencyLimits,
    LimitValues,
    compute_voltage_discount,
)
from tdopf.solver.feeder.kernels.excesses import GROUP, KIND_COUNT
from tdopf.solver.feeder.kernels.layout import Problem, RecordArray
from tdopf.solver.feeder.kernels.limits import CURRENT_LIMIT_SCALE
from tdopf.solver.feeder.model.formulation import Formulation

# Where it is priced, an excess of an emergency limit has these multiples of a normal one's price and discount.
_EMERGENCY_PRICE_FACTOR, _EMERGENCY_DISCOUNT_FACTOR = 10.0, 8.0
_SMALLEST_EMERGENCY_MW = 0.5  # A smaller feeder's emergency limit has this price, so that it outweighs normal limits.
_HELD_COST_FACTOR = 1e13  # A group at this multiple of a normal group's price is never exceeded.


class ExcessPricing(NamedTuple):
    groups: RecordArray  # Their bands are part of the iterate.
    limit_table: Any  # See excesses.write_pricing.


NO_PRICING = ExcessPricing(np.zeros(0, GROUP), np.zeros((2, 0), np.float32))


def build_pricing(
    formulation: Formulation,
    problem: Problem,
    limits: EmergencyLimits,
    price_scale: float,
    affected_mw: tuple[float, FloatArray],
) -> ExcessPricing:
    """Return the prices of the normal limits, with the stated emergency limits as constraints.

    ``affected_mw`` is the value of ``AffectedLoads.compute_amounts``.
    """
    feeder_mw, weights = affected_mw[0], affected_mw[1] / affected_mw[0]
    count = len(formulation.compiled.voltage_order)
    limit_table = np.empty((2, 2 * count + len(formulation.limit_mva)), np.float32)
    # The bounds of a confined load have no price: without a unit they stay hard in every band.
    units = np.append(VOLTAGE_EXCESS_UNIT_PU / weights, np.zeros(count - len(weights)))
    limit_table[0, : 2 * count] = np.tile(units[formulation.compiled.voltage_order], 2)
    mva = problem.ampacity_scale * formulation.limit_mva
    limit_table[0, 2 * count :] = CURRENT_LIMIT_SCALE * OVERLOAD_UNIT / np.sqrt(mva)
    _write_gaps(limit_table[1], formulation, problem, limits.voltage_min_pu, limits.voltage_max_pu, limits.rating_scale)
    costs = [limits.voltage_price_per_pu_h * VOLTAGE_EXCESS_UNIT_PU * feeder_mw] * 2
    costs.append(limits.overload_price_per_mvah * OVERLOAD_UNIT)
    groups = np.zeros(KIND_COUNT, GROUP)
    groups["unit_cost"] = np.multiply(costs, price_scale / problem.limit_weight)
    groups["largest_discount"] = [compute_voltage_discount(weights)] * 2 + [OVERLOAD_DISCOUNT]
    groups["smallest_unit"] = [VOLTAGE_EXCESS_UNIT_PU] * 2 + [np.inf]
    return ExcessPricing(groups, limit_table)


def build_standalone_pricing(
    formulation: Formulation, problem: Problem, limits: EmergencyLimits, price_scale: float
) -> ExcessPricing:
    """Return prices for the emergency limits too. Every voltage counts as 1 MW, so that a small load is not traded."""
    normal, table = build_pricing(
        formulation, problem, limits, price_scale, (1.0, np.ones(formulation.own_limit_count))
    )
    emergency = normal.copy()
    emergency["unit_cost"] *= _EMERGENCY_PRICE_FACTOR
    emergency["largest_discount"] *= _EMERGENCY_DISCOUNT_FACTOR
    return ExcessPricing(np.concatenate((normal, emergency)), table)


def compute_equivalent_load(feeder_mw: float) -> float:
    """Return the MW of lost load that cost as much as 1 pu of a feeder's emergency excess in a shortage.

    That is more than the draws that a lower bus voltage saves, and less than what must be shed to raise it.
    """
    return max(100 * feeder_mw, 300 * min(feeder_mw / _SMALLEST_EMERGENCY_MW, 1.0))


def add_emergency_prices(
    pricing: ExcessPricing, is_priced: BoolArray, feeder_mw: float, lost_load_price: float
) -> ExcessPricing:
    """Price the lower and the upper emergency voltage limits, as ``is_priced`` selects.

    ``lost_load_price`` is per MW in the unit of the groups' costs, and 0 unless the run may shed load.
    """
    voltage, emergency = pricing.groups[0], pricing.groups.copy()
    emergency["unit_cost"] = _HELD_COST_FACTOR * voltage["unit_cost"]
    cost = _EMERGENCY_PRICE_FACTOR * voltage["unit_cost"] * max(_SMALLEST_EMERGENCY_MW / feeder_mw, 1.0)
    discount = _EMERGENCY_DISCOUNT_FACTOR * voltage["largest_discount"]
    if lost_load_price:  # An equal excess of all voltages, or of 64 of them, has the full price.
        cost = compute_equivalent_load(feeder_mw) * VOLTAGE_EXCESS_UNIT_PU * lost_load_price
        discount = min(voltage["largest_discount"] / VOLTAGE_DISCOUNT_FACTOR, _EMERGENCY_DISCOUNT_FACTOR)
    emergency["unit_cost"][:2][is_priced], emergency["largest_discount"][:2] = cost, discount
    return pricing._replace(groups=np.concatenate((pricing.groups, emergency)))


def set_emergency_bounds(
    pricing: ExcessPricing, formulation: Formulation, problem: Problem, bounds: LimitValues
) -> None:
    """Replace the stated emergency limits of ``pricing``, for the next import of an iterate."""
    order = formulation.compiled.voltage_order
    low, high = (np.pad(each, (0, len(order) - len(each)))[order] for each in bounds[:2])
    _write_gaps(pricing.limit_table[1], formulation, problem, low, high, bounds.loading)


def _write_gaps(gap: Any, formulation: Formulation, problem: Problem, lowest: Any, highest: Any, loading: Any) -> None:
    order, (low, high) = formulation.compiled.voltage_order, problem.voltage_bounds
    by_side = gap[: 2 * len(order)].reshape(2, -1)
    by_side[0], by_side[1] = np.maximum(low**2 - lowest**2, 0.0) / 2, np.maximum(highest**2 - high**2, 0.0) / 2
    by_side[:, order >= formulation.own_limit_count] = np.inf
    gap[by_side.size :] = CURRENT_LIMIT_SCALE * (loading**2 - 1) / 2
