"""What the binding case needs of a plan: the later intervals' cost as a function of the binding outputs.

Its slope at the planned output is the force of the rows that reach beyond the binding interval. A rising offer around
that output selects the plan's among dispatches of equal cost, and stands for the rows that a deviation would activate.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon, Plan, PlanTransfer
from tdopf.model.shortage import ShortagePolicy
from tdopf.solver.feeder.duty import DUTY_PRICE_PER_MWH
from tdopf.solver.plan.coupling import IntervalCoupling
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.margins import compute_energy_margin
from tdopf.solver.plan.ramps import SMALLEST_REACH_MW
from tdopf.solver.plan.room import compute_room, sum_firm_room
from tdopf.solver.plan.storage import (
    CAPACITY_GROUP,
    StorageChain,
    compute_output,
    compute_rated_power,
    compute_required_energy,
)
from tdopf.solver.transmission.problem import MasterPoint

_SMALLEST_RAMP_COST_PER_MWH = 0.01  # The barrier alone causes a smaller one.
# A ramp's opportunity cost doubles over this part of its reach, and rises by at least the given price there.
_RAMP_SPAN_FRACTION, _SMALLEST_RAMP_RISE_PER_MWH = 0.1, 1.0
# Of its reach: a bound is normally this far from the planned output. It sets no price, and only excludes other minima.
_RAMP_MARGIN_FRACTION = 0.2
# Over its rated power, a battery's offer rises by the larger of a price and a part of itself,
_BATTERY_RISE_PER_MWH, _BATTERY_RISE_FRACTION = 5.0, 0.2
_BATTERY_RISE_PER_VALUE = 10.0  # but by at most this times its opportunity cost.
# Of the price of lost load. A certain shortage now takes precedence over one that is only forecast.
_LARGEST_COST_FRACTION = 0.5
_PLANNED_COST_FRACTION = 0.9  # Of that, at the planned output. The rest is left for the offer's rise.
_SMALLEST_HEADROOM_FRACTION = 0.02  # Of the batteries' rated power, or of the generators' reach.
_SCARCE_OFFER_PER_MWH = 0.8 * DUTY_PRICE_PER_MWH


class OpportunityCosts(NamedTuple):
    """In $/MWh per row of the binding island: the rise of the later intervals' cost with its output."""

    ramp: FloatArray
    energy: FloatArray


def compute_opportunity_costs(model: HorizonModel, point: MasterPoint) -> OpportunityCosts:
    costs, count = OpportunityCosts(*np.zeros((2, model.generator_count))), model.interval_count
    horizon = model.horizon  # Normally, the binding case has the first interval's energy rows itself.
    has_first_rows = horizon.required_mwh is None and horizon.duration_hours[0] <= horizon.setpoint_hours + 1e-9
    # The first row of these is for a later floor.
    charging_rows = model.battery_rows[0, model.batteries.floor_mwh[0] > horizon.batteries.floor_mwh[0]]
    for family, rows in point.constraints.list_families(IntervalCoupling):
        scale = point.problem.cost_scale * model.base_mva * family.interval_weight[0]
        for chain, duals in zip(family.chains, family.sum_by_row(family.sign * point.iterate.z[rows]), strict=True):
            energy_group_count = CAPACITY_GROUP + 1 if isinstance(chain, StorageChain) else 0
            if has_first_rows:
                duals[~np.isin(chain.members[:, 0], charging_rows), : energy_group_count * count : count] = 0.0
            for group, force in enumerate(chain.list_group_forces(duals)):
                total = costs.energy if group < energy_group_count else costs.ramp
                total[chain.members[:, ::count]] -= force[:, ::count] / scale
    return costs


def build_transfer(model: HorizonModel, costs: OpportunityCosts, p_mw: FloatArray, *, is_short: bool) -> PlanTransfer:
    """``p_mw`` is the plan's [interval, row of an island].

    If its first interval ``is_short`` of power, the binding one serves what it can, and would reject most ranges.
    """
    horizon, batteries, battery_p_mw = model.horizon, model.batteries, model.compute_battery_outputs(p_mw)
    (planned_mw, next_mw), (down_mw, up_mw) = model.sum_own_outputs(p_mw)[:2], model.reach_mw[:, 0]
    largest_costs, generators = _list_largest_costs(horizon), horizon.networks[0].generators
    reach_mw = np.maximum(horizon.duration_hours[0] * horizon.ramp_mw_per_hour, SMALLEST_REACH_MW)
    ramp_cost = _clip_costs(costs.ramp[: model.own_count], largest_costs)
    is_priced = abs(ramp_cost) > _SMALLEST_RAMP_COST_PER_MWH
    ramp_slope = is_priced * np.maximum(abs(ramp_cost), _SMALLEST_RAMP_RISE_PER_MWH) / (_RAMP_SPAN_FRACTION * reach_mw)

    # An offer that the cap flattens no longer excludes other minima, so the range does.
    own_mw, room_mw = np.array([generators.p_min_mw, generators.p_max_mw]), compute_room(model, p_mw)
    is_flattened = ramp_slope > _compute_largest_slopes(ramp_cost, own_mw - planned_mw, largest_costs)
    margin_mw = _compute_range_margins(model, room_mw, reach_mw, is_priced)
    range_mw = np.array([planned_mw - margin_mw[0], planned_mw + margin_mw[1]])
    reachable_mw = [np.minimum(next_mw - up_mw, range_mw[0]), np.maximum(next_mw + down_mw, range_mw[1])]
    range_mw = np.where(is_flattened, range_mw, [[-np.inf], [np.inf]] if is_short else reachable_mw)
    distance_mw = range_mw.clip(*own_mw) - planned_mw
    ramp_slope = np.minimum(ramp_slope, _compute_largest_slopes(ramp_cost, distance_mw, largest_costs))

    largest_costs = np.append(largest_costs, compute_largest_cost(horizon))[batteries.generator_index]
    values = _clip_costs(costs.energy[model.battery_rows] * model.feeders.battery_gain, largest_costs)
    offers = np.array([batteries.discharge_cost_per_mwh[0], batteries.charge_value_per_mwh[0]]) + values
    rise, rated_mw = (
        np.maximum(_BATTERY_RISE_PER_MWH, _BATTERY_RISE_FRACTION * abs(offers[0])),
        compute_rated_power(batteries),
    )
    battery_slope = np.minimum(rise, _BATTERY_RISE_PER_VALUE * abs(values[0])) / rated_mw
    distance_mw = np.array([-rated_mw, rated_mw]) - battery_p_mw[0]
    for each in values:
        battery_slope = np.minimum(battery_slope, _compute_largest_slopes(each, distance_mw, largest_costs))
    discharge_cost, charge_value = offers - battery_slope * battery_p_mw[0]
    # A battery that cannot meet all its later duties discharges only as far as its feeder really needs that now.
    lacks_energy = (horizon.batteries.p_min_mw > batteries.p_min_mw.clip(0))[1:].any(axis=0) & (
        batteries.feeder_index >= 0
    )
    discharge_cost = np.where(lacks_energy, np.maximum(discharge_cost, _SCARCE_OFFER_PER_MWH), discharge_cost)
    return PlanTransfer(
        generator_p_min_mw=range_mw[0],
        generator_p_max_mw=range_mw[1],
        generator_cost_per_mwh=is_priced * ramp_cost - ramp_slope * planned_mw,
        generator_cost_per_mw2h=ramp_slope / 2,
        battery_charge_value_per_mwh=np.minimum(charge_value, discharge_cost),
        battery_discharge_cost_per_mwh=discharge_cost,
        battery_cost_per_mw2h=batteries.cost_per_mw2h[0] + battery_slope / 2,
        battery_p_max_mw=_compute_battery_bounds(model, battery_p_mw, sum_firm_room(model, room_mw)[1]),
    )


def remove_ranges(horizon: Horizon, plan: Plan) -> PlanTransfer:
    """Return the transfer of ``plan`` without any bound. Its offers stay within the cap over the wider ranges."""
    transfer, planned_mw, generators = plan.transfer, plan.generator_p_mw[0], horizon.networks[0].generators
    slope = 2 * transfer.generator_cost_per_mw2h
    ramp_cost = transfer.generator_cost_per_mwh + slope * planned_mw
    distance_mw = np.array([generators.p_min_mw, generators.p_max_mw]) - planned_mw
    slope = np.minimum(slope, _compute_largest_slopes(ramp_cost, distance_mw, _list_largest_costs(horizon)))
    return replace(
        transfer,
        generator_p_min_mw=np.full(len(slope), -np.inf),
        generator_p_max_mw=np.full(len(slope), np.inf),
        generator_cost_per_mwh=ramp_cost - slope * planned_mw,
        generator_cost_per_mw2h=slope / 2,
        battery_p_max_mw=np.full_like(transfer.battery_p_max_mw, np.inf),
    )


def compute_largest_cost(horizon: Horizon) -> float:
    """Return the $/MWh that no opportunity cost exceeds, at any output within the binding range."""
    return _LARGEST_COST_FRACTION * (horizon.shortage or ShortagePolicy()).lost_load_price_per_mwh


def _list_largest_costs(horizon: Horizon) -> FloatArray:
    """Return each generator's cap. A battery with a ramp limit has two opportunity costs, which share it."""
    has_both = np.isfinite(horizon.ramp_mw_per_hour)
    has_both &= np.isin(np.arange(len(has_both)), horizon.batteries.generator_index)
    return np.where(has_both, 0.5, 1.0) * compute_largest_cost(horizon)


def _clip_costs(costs: FloatArray, largest_costs: FloatArray) -> FloatArray:
    return costs.clip(-_PLANNED_COST_FRACTION * largest_costs, _PLANNED_COST_FRACTION * largest_costs)


@np.errstate(divide="ignore")
def _compute_largest_slopes(costs: FloatArray, distance_mw: FloatArray, largest_costs: FloatArray) -> FloatArray:
    """``distance_mw`` [(lowest, highest), device] is from the planned output, which has ``costs``, to its bounds."""
    slopes: FloatArray = (np.array([largest_costs + costs, largest_costs - costs]) / abs(distance_mw)).min(axis=0)
    return slopes


def _compute_battery_bounds(model: HorizonModel, planned_mw: FloatArray, headroom_mw: FloatArray) -> FloatArray:
    """Return each battery's highest binding MW that keeps the energy for its later floors, duties and shortages.

    An offer alone cannot: the price at a battery differs from the plan's by the error of its loss factor.
    """
    horizon, batteries = model.horizon, model.batteries
    holding_mw = compute_output(batteries, np.zeros(1))  # At which the stored energy is constant.
    lowest_mw = np.minimum(batteries.p_min_mw, holding_mw) if horizon.has_priced_duties else batteries.p_min_mw
    # In each interval, the generators' headroom can replace this share of what the batteries could deliver less.
    reducible_mw = (planned_mw - lowest_mw).clip(0)
    share = np.minimum(headroom_mw / np.maximum(reducible_mw.sum(axis=1), np.finfo(float).eps), 1.0)
    # Without headroom, the binding balance determines the outputs, and a bound would impose the plan's error on it.
    if headroom_mw[0] > _SMALLEST_HEADROOM_FRACTION * compute_rated_power(batteries).sum():
        lowest_mw = lowest_mw + (1 - share[:, None]) * reducible_mw
    required_mwh = compute_required_energy(batteries, horizon.duration_hours, lowest_mw)[0]
    bound_mw = compute_output(batteries, (batteries.stored_mwh - required_mwh) / horizon.duration_hours[0])
    bound_mw = np.maximum(bound_mw, planned_mw[0])
    # The margin alone, as in a plan that only sells all the energy, needs no bound.
    own_mwh = np.minimum(horizon.batteries.floor_mwh[0], batteries.stored_mwh)
    own_mwh += compute_energy_margin(horizon, compute_rated_power(batteries), model.feeders.draw_error_mw)[-1]
    return np.where((required_mwh > own_mwh) & (bound_mw < batteries.p_max_mw[0]), bound_mw, np.inf)


def _compute_range_margins(
    model: HorizonModel, room_mw: FloatArray, reach_mw: FloatArray, is_priced: BoolArray
) -> FloatArray:
    """Return the MW [(down, up), generator] by which a setpoint may miss its plan, although a ramp row is active.

    The later intervals must have the room to make up for that. But without room now, the binding balance determines the
    setpoint, and a narrower range would impose the plan's error on it.
    """
    total_mw = max(reach_mw[np.isfinite(reach_mw)].sum(), SMALLEST_REACH_MW)
    fraction = (sum_firm_room(model, room_mw)[::-1, 1:].min(axis=1) / total_mw).clip(max=_RAMP_MARGIN_FRACTION)
    present_mw = np.delete(room_mw[:, 0], np.flatnonzero(is_priced), axis=1).sum(axis=1)
    fraction = np.where(present_mw > _SMALLEST_HEADROOM_FRACTION * total_mw, fraction, _RAMP_MARGIN_FRACTION)
    margin_mw = np.where(is_priced, fraction[:, None], _RAMP_MARGIN_FRACTION) * reach_mw
    return np.maximum(margin_mw, SMALLEST_REACH_MW)  # A range beside the generator's own bound keeps an interior.
