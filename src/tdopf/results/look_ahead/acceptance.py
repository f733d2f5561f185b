"""Decides whether the binding solve with a plan's terms stands, and otherwise which terms the next one takes.

No plan may cost the binding interval its result, load or emergency limits, or set a price beyond the cap of its offers.
A priced limit may be traded for a later one, and ``describe_kept_harm`` then says so.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.plan import Horizon, PlanTransfer
from tdopf.model.plan_terms import RANGE_COLUMNS
from tdopf.model.shortage import ShortagePolicy
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.planner import AppliedPlan, Harm
from tdopf.results.look_ahead.withholding import measure_withholding, sum_shed_load
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import InfeasibleError, SolveError
from tdopf.solver.plan.storage import compute_rated_power
from tdopf.solver.plan.transfer import compute_largest_cost, remove_ranges

_SHED_TOLERANCE_MW = 1e-3
_SHED_TOLERANCE, _EXCESS_TOLERANCE = (
    0.01,
    0.05,
)  # Relative. Other tap positions alone change an excess by a few percent.
# Terms are suspected if they are worth this part of the price of lost load, and could serve this part of the shed load.
_SUSPECTED_FRACTION = 0.1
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

    harm = _measure_harm(outcome)
    if applied.suspected:
        previous, previous_harm = applied.suspected
        return None if _is_worse(previous_harm, harm) else replace(previous, is_final=True)
    solution, generators = outcome.master.unpriced_solution, case.forecast.transmission.generators
    by_offer, by_range = measure_withholding(case.plan_terms, generators, solution, outcome.feeder_results)
    if reason := _find_suspected_harm(applied.horizon, harm, by_range):
        return _drop_ranges(applied, reason)
    if by_range.max(initial=0.0) > compute_largest_cost(applied.horizon):
        return _drop_ranges(applied, "a price exceeded the cap of the opportunity costs")
    if not (reason := _find_suspected_harm(applied.horizon, harm, by_offer)):
        return None
    is_withheld = _select_suspects(applied.horizon, by_offer)[len(generators.bus_index) :]
    harm = harm._replace(emergency_excess=np.where(is_withheld, harm.emergency_excess, np.nan))
    plan = replace(applied.plan, transfer=_remove_costs(applied))
    return replace(applied, plan=plan, warnings=(_COST_WARNING + reason,), suspected=(applied, harm))


def is_suspicion_refuted(revised: AppliedPlan, unplanned: SolvedCase) -> bool:
    """Return whether ``revised`` only tests for a harm that the solution without any plan has too."""
    return bool(revised.suspected and not _is_worse(revised.suspected[1], _measure_harm(unplanned)))


def _select_suspects(horizon: Horizon, prices: FloatArray) -> BoolArray:
    return prices > _SUSPECTED_FRACTION * (horizon.shortage or ShortagePolicy()).lost_load_price_per_mwh


def _find_suspected_harm(horizon: Horizon, harm: Harm, prices: FloatArray) -> str | None:
    """Return what the units that are withheld at ``prices``, a field of ``Withholding``, may have caused.

    The solver keeps the network from deepening an emergency excess, so only the feeder's own storage can cause one.
    """
    generators, batteries, is_suspect = (
        horizon.networks[0].generators,
        horizon.batteries,
        _select_suspects(horizon, prices),
    )
    if harm.emergency_excess[is_suspect[len(generators.bus_index) :]].any():
        return "an emergency limit was exceeded"
    if harm.shed_mw <= _SHED_TOLERANCE_MW or not horizon.shortage:
        return None
    storage_mw = np.bincount(batteries.feeder_index + 1, compute_rated_power(batteries), len(harm.emergency_excess) + 1)
    range_mw = np.append(generators.p_max_mw - generators.p_min_mw, 2 * storage_mw[1:])
    # A MW of a unit is worth its price, so it serves at most that part of a MW of lost load.
    relief_mw = range_mw[is_suspect] @ (prices[is_suspect] / horizon.shortage.lost_load_price_per_mwh).clip(max=1)
    return "load was shed" if relief_mw > _SUSPECTED_FRACTION * harm.shed_mw else None


def _drop_ranges(applied: AppliedPlan, reason: str) -> AppliedPlan:
    plan = replace(applied.plan, transfer=remove_ranges(applied.horizon, applied.plan))
    return replace(applied, plan=plan, warnings=(_RANGE_WARNING + reason,))


def _remove_costs(applied: AppliedPlan) -> PlanTransfer:
    """Batteries keep the value of their final energy."""
    batteries, zeros = applied.horizon.batteries, np.zeros(len(applied.horizon.ramp_mw_per_hour))
    return replace(
        remove_ranges(applied.horizon, applied.plan),
        generator_cost_per_mwh=zeros,
        generator_cost_per_mw2h=zeros,
        battery_charge_value_per_mwh=np.minimum(batteries.charge_value_per_mwh[0], batteries.discharge_cost_per_mwh[0]),
        battery_discharge_cost_per_mwh=batteries.discharge_cost_per_mwh[0],
        battery_cost_per_mw2h=batteries.cost_per_mw2h[0],
    )


def _measure_harm(solved: SolvedCase) -> Harm:
    excess = np.zeros(len(solved.feeder_results))
    for index, result in enumerate(solved.feeder_results):
        if (rows := result.check.excesses) and (is_emergency := rows["exceeds_emergency"]).any():
            excess[index] = abs(rows["value"][is_emergency] / rows["emergency_bound"][is_emergency] - 1).max()
    return Harm(sum_shed_load(solved.master.unpriced_solution, solved.feeder_results), excess)


def _is_worse(harm: Harm, other: Harm) -> bool:
    """Return whether ``harm`` has a deeper emergency excess than ``other``, or more shed load."""
    is_deeper = harm.emergency_excess > (1 + _EXCESS_TOLERANCE) * other.emergency_excess
    return bool(is_deeper.any()) or harm.shed_mw > (1 + _SHED_TOLERANCE) * other.shed_mw + _SHED_TOLERANCE_MW
