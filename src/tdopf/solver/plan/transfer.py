"""What the binding case needs of a plan: the later intervals' cost as a function of the binding outputs.

Its slope at the planned output is the force of the rows that reach beyond the binding interval. A rising offer around
that output selects the plan's among dispatches of equal cost, and stands for the rows that a deviation would activate.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import PlanTransfer
from tdopf.solver.plan.coupling import IntervalCoupling
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.storage import CAPACITY_GROUP, StorageChain, compute_rated_power
from tdopf.solver.transmission.problem import MasterPoint

_SMALLEST_RAMP_COST_PER_MWH = 0.01  # The barrier alone causes a smaller one.
# A ramp's opportunity cost doubles over this part of its reach, and rises by at least the given price there.
_RAMP_SPAN_FRACTION, _SMALLEST_RAMP_RISE_PER_MWH = 0.1, 1.0
# Of its reach: a bound is at least this far from the planned output. It sets no price, and only excludes other minima.
_RAMP_MARGIN_FRACTION = 0.2
# Over its rated power, a battery's offer rises by the larger of a price and a part of itself,
_BATTERY_RISE_PER_MWH, _BATTERY_RISE_FRACTION = 5.0, 0.2
_BATTERY_RISE_PER_VALUE = 10.0  # but by at most this times its opportunity cost.
# Of the price of lost load. A certain shortage now takes precedence over one that is only forecast.
_LARGEST_COST_FRACTION = 0.5


class OpportunityCosts(NamedTuple):
    """In $/MWh per row of the binding island: the rise of the later intervals' cost with its output."""

    ramp: FloatArray
    energy: FloatArray


def compute_opportunity_costs(model: HorizonModel, point: MasterPoint) -> OpportunityCosts:
    costs, count = OpportunityCosts(*np.zeros((2, model.generator_count))), model.interval_count
    horizon = model.horizon  # Normally, the binding case has the first interval's energy rows itself.
    has_first_rows = horizon.required_mwh is None and horizon.duration_hours[0] <= horizon.setpoint_hours + 1e-9
    for family, rows in point.constraints.list_families(IntervalCoupling):
        scale = point.problem.cost_scale * model.base_mva * family.interval_weight[0]
        for chain, duals in zip(family.chains, family.sum_by_row(family.sign * point.iterate.z[rows]), strict=True):
            energy_group_count = CAPACITY_GROUP + 1 if isinstance(chain, StorageChain) else 0
            if has_first_rows:
                duals[:, : energy_group_count * count : count] = 0.0
            for group, force in enumerate(chain.list_group_forces(duals)):
                total = costs.energy if group < energy_group_count else costs.ramp
                total[chain.members[:, ::count]] -= force[:, ::count] / scale
    return costs


def build_transfer(
    model: HorizonModel, costs: OpportunityCosts, generator_p_mw: FloatArray, battery_p_mw: FloatArray
) -> PlanTransfer:
    """The outputs are those of the plan, [interval, generator] and [interval, battery]."""
    largest_cost = _LARGEST_COST_FRACTION * model.shortage.lost_load_price_per_mwh
    (planned_mw, next_mw), reach_mw = generator_p_mw[:2], model.reach_mw[0]
    ramp_cost = costs.ramp[: model.own_count].clip(-largest_cost, largest_cost)
    is_priced = (abs(ramp_cost) > _SMALLEST_RAMP_COST_PER_MWH) & (reach_mw > 0)
    rise = np.maximum(abs(ramp_cost), _SMALLEST_RAMP_RISE_PER_MWH)
    ramp_slope = np.divide(rise, _RAMP_SPAN_FRACTION * reach_mw, out=np.zeros(len(rise)), where=is_priced)
    margin_mw = _RAMP_MARGIN_FRACTION * reach_mw

    batteries = model.batteries
    values = costs.energy[model.battery_rows] * model.feeders.battery_gain
    own_offers = np.array([batteries.discharge_cost_per_mwh[0], batteries.charge_value_per_mwh[0]])
    offers = own_offers + values.clip(-largest_cost, largest_cost)
    rise = np.maximum(_BATTERY_RISE_PER_MWH, _BATTERY_RISE_FRACTION * abs(offers[0]))
    battery_slope = np.minimum(rise, _BATTERY_RISE_PER_VALUE * abs(values[0])) / compute_rated_power(batteries)
    discharge_cost, charge_value = offers - battery_slope * battery_p_mw[0]
    return PlanTransfer(
        generator_p_min_mw=np.minimum(next_mw - reach_mw, planned_mw - margin_mw),
        generator_p_max_mw=np.maximum(next_mw + reach_mw, planned_mw + margin_mw),
        generator_cost_per_mwh=is_priced * ramp_cost - ramp_slope * planned_mw,
        generator_cost_per_mw2h=ramp_slope / 2,
        battery_charge_value_per_mwh=np.minimum(charge_value, discharge_cost),
        battery_discharge_cost_per_mwh=discharge_cost,
        battery_cost_per_mw2h=batteries.cost_per_mw2h[0] + battery_slope / 2,
    )
