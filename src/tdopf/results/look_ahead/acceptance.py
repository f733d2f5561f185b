"""Decides whether the binding solve with a plan's terms stands, and otherwise which terms the next one takes.

No plan may cost the binding interval its result, load or emergency limits, or set a price beyond the cap of its offers.
A priced limit may be traded for a later one, and ``describe_kept_harm`` then says so.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon, PlanTransfer
from tdopf.model.plan_terms import RANGE_COLUMNS
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.planner import AppliedPlan
from tdopf.results.look_ahead.withholding import measure_withholding, sum_shed_load
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import InfeasibleError, SolveError
from tdopf.solver.plan.storage import compute_rated_power
from tdopf.solver.plan.transfer import compute_largest_cost, remove_ranges

_SHED_TOLERANCE_MW = 1e-3
_SHED_TOLERANCE = 0.01  # Relative.
# Terms are suspected if they are worth this part of the price of lost load, and could serve this part of the shed load.
_SUSPECTED_FRACTION = 0.1
# With N-1 security, priced excesses raise the prices of buses far from any shed load, up to the cap of the offers.
_SECURED_BUS_FRACTION = 0.5
_SHED_REASON = "load was shed"
_RANGE_WARNING = "the look-ahead plan's ranges are not applied: with them, "
_COST_WARNING = "the look-ahead plan's ranges and opportunity costs are not applied: with them, "


def revise_terms(applied: AppliedPlan, case: Case, outcome: SolvedCase | SolveError) -> AppliedPlan | None:
    """Return the terms with which to solve again, or None if ``outcome`` is final. ``case`` has those of ``applied``.

    After a final error, the case is solved without its plan. Offers alone cannot make a case infeasible.
    """
    assert case.plan_terms is not None
    if applied.is_final:
        return None
    if isinstance(outcome, SolveError):
        has_ranges = any(np.isfinite(case.plan_terms.generator_columns[name]).any() for name in RANGE_COLUMNS)
        has_ranges |= bool(np.isfinite(applied.plan.transfer.battery_p_max_mw).any())
        is_cured = has_ranges and isinstance(outcome, InfeasibleError)
        return _drop_ranges(applied, "the binding interval was infeasible") if is_cured else None

    horizon, solution, results = applied.horizon, outcome.master.unpriced_solution, outcome.feeder_results
    shed_mw, generators = sum_shed_load(solution, results), case.forecast.transmission.generators
    if applied.suspected:
        is_refuted = applied.suspected[1] <= (1 + _SHED_TOLERANCE) * shed_mw + _SHED_TOLERANCE_MW
        return replace(applied.suspected[0], is_final=True) if is_refuted else None
    by_offer, by_range = measure_withholding(case.plan_terms, generators, solution, results)
    # No offer takes a feeder beyond an emergency limit. A bound can make that look unavoidable, and is then inactive.
    owners = horizon.batteries.feeder_index[np.isfinite(applied.plan.transfer.battery_p_max_mw)].tolist()
    if any(
        index >= 0 and (rows := results[index].check.excesses) and rows["exceeds_emergency"].any() for index in owners
    ):
        return _drop_ranges(applied, "an emergency limit was exceeded")
    if _is_suspected(_estimate_served_load(horizon, by_range, outcome, _SUSPECTED_FRACTION), shed_mw):
        return _drop_ranges(applied, _SHED_REASON)
    if by_range.max(initial=0.0) > compute_largest_cost(horizon):
        return _drop_ranges(applied, "a price exceeded the cap of the opportunity costs")
    bus_fraction = _SECURED_BUS_FRACTION if case.screening else _SUSPECTED_FRACTION
    if not _is_suspected(served_mw := _estimate_served_load(horizon, by_offer, outcome, bus_fraction), shed_mw):
        return None
    # All storage would otherwise discharge against the excesses after outages, and be empty at the peak.
    is_kept = (served_mw[len(generators.p_max_mw) :] == 0) & bool(case.screening)
    plan = replace(applied.plan, transfer=_remove_costs(applied, np.append(is_kept, False)))
    return replace(applied, plan=plan, warnings=(_COST_WARNING + _SHED_REASON,), suspected=(applied, shed_mw))


def _estimate_served_load(horizon: Horizon, prices: FloatArray, solved: SolvedCase, bus_fraction: float) -> FloatArray:
    """Return the most shed MW that each unit could serve, if it is withheld at ``prices``, a field of ``Withholding``.

    Up to ``bus_fraction`` of the price of lost load at its bus, a feeder's storage serves only that feeder's load.
    """
    if not horizon.shortage:
        return np.zeros(len(prices))
    generators, batteries, count = horizon.networks[0].generators, horizon.batteries, len(horizon.feeders.bus_index)
    storage_mw = np.bincount(batteries.feeder_index + 1, compute_rated_power(batteries), count + 1)[1:]
    range_mw = np.append(generators.p_max_mw - generators.p_min_mw, 2 * storage_mw)
    # A MW of a unit is worth its price, so it serves at most that part of a MW of lost load.
    lost_load_price = horizon.shortage.lost_load_price_per_mwh
    fraction = (prices / lost_load_price).clip(max=1)
    bus_price = solved.master.unpriced_solution.price_per_mwh[horizon.feeders.bus_index]
    own_mw = [each.check.totals.shed_mw if each.check.totals else 0.0 for each in solved.feeder_results]
    limit_mw = np.where(bus_price <= bus_fraction * lost_load_price, own_mw, np.inf)
    served_mw = np.where(fraction > _SUSPECTED_FRACTION, range_mw, 0.0) * fraction
    return np.minimum(served_mw, np.append(np.full(len(generators.p_max_mw), np.inf), limit_mw))


def _is_suspected(served_mw: FloatArray, shed_mw: float) -> bool:
    return shed_mw > _SHED_TOLERANCE_MW and bool(served_mw.sum() > _SUSPECTED_FRACTION * shed_mw)


def _drop_ranges(applied: AppliedPlan, reason: str) -> AppliedPlan:
    plan = replace(applied.plan, transfer=remove_ranges(applied.horizon, applied.plan))
    return replace(applied, plan=plan, warnings=(_RANGE_WARNING + reason,))


def _remove_costs(applied: AppliedPlan, is_kept: BoolArray) -> PlanTransfer:
    """Batteries keep the value of their final energy, or their offers if ``is_kept`` has it for their feeder index."""
    batteries, zeros = applied.horizon.batteries, np.zeros(len(applied.horizon.ramp_mw_per_hour))
    transfer, is_kept = remove_ranges(applied.horizon, applied.plan), is_kept[batteries.feeder_index]
    discharge_cost = batteries.discharge_cost_per_mwh[0]
    charge_value = np.minimum(batteries.charge_value_per_mwh[0], discharge_cost)
    return replace(
        transfer,
        generator_cost_per_mwh=zeros,
        generator_cost_per_mw2h=zeros,
        battery_charge_value_per_mwh=np.where(is_kept, transfer.battery_charge_value_per_mwh, charge_value),
        battery_discharge_cost_per_mwh=np.where(is_kept, transfer.battery_discharge_cost_per_mwh, discharge_cost),
        battery_cost_per_mw2h=np.where(is_kept, transfer.battery_cost_per_mw2h, batteries.cost_per_mw2h[0]),
    )
