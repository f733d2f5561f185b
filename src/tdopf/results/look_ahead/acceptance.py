"""Decides whether the binding solve with a plan's terms stands, and otherwise which terms the next one takes.

No plan may cost the binding interval its result, load or emergency limits, or set a price beyond the cap of its offers.
A priced limit may be traded for a later one, and ``describe_kept_harm`` then says so.
"""

from dataclasses import replace

import numpy as np

from tdopf.model.plan import PlanTransfer
from tdopf.model.plan_terms import RANGE_COLUMNS
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.planner import AppliedPlan, Harm
from tdopf.results.look_ahead.withholding import measure_withholding, sum_shed_load
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import InfeasibleError, SolveError
from tdopf.solver.plan.transfer import compute_largest_cost, remove_ranges

_SHED_TOLERANCE_MW, _RELATIVE_TOLERANCE = 1e-3, 1e-3
# Of the largest opportunity cost. A unit that is withheld at less can avoid only a tenth of its output in shed load.
_SUSPECTED_PRICE_FRACTION = 0.2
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

    harm, solution, largest_cost = (
        _measure_harm(outcome),
        outcome.master.unpriced_solution,
        compute_largest_cost(applied.horizon),
    )
    if applied.suspected:
        previous, previous_harm = applied.suspected
        return None if _is_worse(previous_harm, harm) else replace(previous, is_final=True)
    withholding = measure_withholding(
        case.plan_terms, case.forecast.transmission.generators, solution, outcome.feeder_results
    )
    by_offer, by_range = (each.max(initial=0.0) for each in withholding)
    is_harmed, suspected_price = _is_worse(harm, Harm(0.0, 0.0)), _SUSPECTED_PRICE_FRACTION * largest_cost
    reason = "load was shed" if harm.shed_mw > _SHED_TOLERANCE_MW else "an emergency limit was exceeded"
    if is_harmed and by_range > suspected_price:
        return _drop_ranges(applied, reason)
    if by_range > largest_cost:
        return _drop_ranges(applied, "a price exceeded the cap of the opportunity costs")
    if is_harmed and by_offer > suspected_price:
        plan = replace(applied.plan, transfer=_remove_costs(applied))
        return replace(applied, plan=plan, warnings=(_COST_WARNING + reason,), suspected=(applied, harm))
    return None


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
    excesses = [rows for each in solved.feeder_results if (rows := each.check.excesses)]
    depths = [
        abs(rows["value"] / rows["emergency_bound"] - 1).max(initial=0.0, where=rows["exceeds_emergency"])
        for rows in excesses
    ]
    return Harm(sum_shed_load(solved.master.unpriced_solution, solved.feeder_results), float(sum(depths)))


def _is_worse(harm: Harm, other: Harm) -> bool:
    """Emergency limits take precedence over load."""
    if abs(change := harm.emergency_excess - other.emergency_excess) > _RELATIVE_TOLERANCE * (
        1 + other.emergency_excess
    ):
        return change > 0
    return harm.shed_mw > (1 + _RELATIVE_TOLERANCE) * other.shed_mw + _SHED_TOLERANCE_MW
