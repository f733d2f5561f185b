"""Decides whether the binding solve with a plan's terms stands, and otherwise which terms the next one takes."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import Horizon, Plan
from tdopf.model.plan_terms import RANGE_COLUMNS
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.planner import AppliedPlan
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import InfeasibleError, MasterResult, SolveError

_POWER_TOLERANCE_MW = 1e-2
_WITHHOLDING_PRICE_FRACTION = 0.4  # Of the price of lost load. A plan's opportunity costs start at up to half of it.


def revise_terms(applied: AppliedPlan, case: Case, outcome: SolvedCase | SolveError) -> AppliedPlan | None:
    """Return the terms with which to solve again, or None if ``outcome`` is final. ``case`` has those of ``applied``.

    After a final error, the case is solved without its plan. Offers alone cannot make a case infeasible.
    """
    if applied.warnings:
        return None
    horizon, plan, zeros = applied.horizon, applied.plan, np.zeros(len(applied.horizon.ramp_mw_per_hour))
    transfer = replace(plan.transfer, generator_p_min_mw=zeros - np.inf, generator_p_max_mw=zeros + np.inf)
    if isinstance(outcome, SolvedCase) and _may_shed_for_plan(case, outcome.master, horizon, plan):
        transfer = replace(transfer, generator_cost_per_mwh=zeros, generator_cost_per_mw2h=zeros)
        warning = "generator ranges and ramp costs are not applied: with them, load was shed"
    elif isinstance(outcome, InfeasibleError) and not np.isnan(_get_ranges(case)).all():
        warning = "generator ranges are not applied: with them, the binding interval was infeasible"
    else:
        return None
    return replace(applied, plan=replace(plan, transfer=transfer), warnings=(f"the look-ahead plan's {warning}",))


def _may_shed_for_plan(case: Case, master: MasterResult, horizon: Horizon, plan: Plan) -> bool:
    """Return whether buses shed load while the plan withholds generation, or more than planned while a range binds."""
    solution, transfer = master.unpriced_solution, plan.transfer
    if not horizon.shortage or solution.shed_mva is None:
        return False
    p_mw, shed_mw = solution.generator_p_mw, solution.shed_mva.real.sum()
    ramp_cost = transfer.generator_cost_per_mwh + 2 * transfer.generator_cost_per_mw2h * p_mw
    is_withheld = ramp_cost > _WITHHOLDING_PRICE_FRACTION * horizon.shortage.lost_load_price_per_mwh
    is_withheld &= p_mw < horizon.networks[0].generators.p_max_mw - _POWER_TOLERANCE_MW
    has_active_range = (abs(p_mw - _get_ranges(case)) < _POWER_TOLERANCE_MW).any()
    accepted_mw = 0.0 if is_withheld.any() else plan.unserved_mw[0] if has_active_range else np.inf
    return bool(shed_mw > accepted_mw + _POWER_TOLERANCE_MW)


def _get_ranges(case: Case) -> FloatArray:
    """Return the MW [(lowest, highest), generator] that the plan sets, with NaN elsewhere."""
    assert case.plan_terms is not None
    return np.array([case.plan_terms.generator_columns[name] for name in RANGE_COLUMNS])
