"""One run of the master on a whole horizon: its options, its cost weight and its start."""

from collections.abc import Sequence
from dataclasses import replace
from enum import StrEnum
from typing import Any, NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.security_task import SecurityTask
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.path import SolvePath
from tdopf.solver.master.recovery import choose_cost_weight
from tdopf.solver.master.run import Run, complete_run
from tdopf.solver.master.security import SecurityPasses
from tdopf.solver.master.security_fitting import cover_violations
from tdopf.solver.master.security_warm_start import CarriedRows, attach_rows, detach_rows
from tdopf.solver.master.shortage import choose_shortage_weight
from tdopf.solver.master.warm_start import (
    decode_warm_start,
    encode_warm_start,
    has_stored_amount,
    has_stored_shortage,
    start_warm,
)
from tdopf.solver.options import SolverOptions
from tdopf.solver.plan.divergence import check_prices
from tdopf.solver.plan.homotopy import ShortageError, adapt_to_homotopy, follow_homotopy
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.imbalances import Imbalances
from tdopf.solver.plan.schedule import sum_shed_load
from tdopf.solver.plan.security import HorizonScreening
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.constraints.interfaces import InterfaceExcesses
from tdopf.solver.transmission.constraints.outages import OutageLimits
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.report import build_solution

_ITERATION_LIMIT = 120  # Of a run that is not the cold one.
# A small secured plan's warm barrier, per pu of the carried rows' total violation.
_BARRIER_PER_VIOLATION, _SECURED_BARRIER_RANGE = 0.05, (0.03, 0.3)
# Of a large secured elastic run, whose N-1 rows are far less accurate than these tolerances. A few of its many
# inequalities shorten every step, and a further direction costs more than it gains unless the step is very short.
# See journal/decisions/plan-latency.md.
_LARGE_RUN_OPTIONS: dict[str, Any] = {
    "primal_tolerance": 1e-2,
    "dual_tolerance": 1e-3,
    "master_dual_tolerance": 1e-3,
    "worst_dual_tolerance": 0.1,
    "final_barrier_range": (1e-6, 1e-6),
    "coupling_error_range_pu": (1e-2, 3e-2),
    "overshoot": 2.0,
    "accepted_error": 1.0,
    "direction_limit": 2,
    "smallest_admitted_length": 0.1,
    # In a shortage, the steps at a small barrier follow almost flat directions, and need inertia corrections.
    "final_barrier_relaxation": (14, 1.5, 1e-4),
    "proximal_weight_per_price": 4e-3,
    "inertia_margin": 2.0,
}
# ``Start.COLD`` only finds the point of the first screening, since a run from a larger barrier follows at once.
_COARSE_RUN_OPTIONS: dict[str, Any] = _LARGE_RUN_OPTIONS | {
    "primal_tolerance": 0.1,
    "dual_tolerance": 1e-2,
    "master_dual_tolerance": 1e-2,
    "worst_dual_tolerance": 10.0,
    "final_barrier_range": (3e-3, 3e-3),
}


class Start(StrEnum):
    WARM = "plan_warm"
    COLD = "plan_cold"
    ELASTIC = "plan_elastic"  # Cold, with priced imbalances, after the others have failed.
    SECURED = "plan_secured"  # Like WARM in a large plan, from one of the other runs with the rows of its screening.
    REFITTED = "plan_refitted"  # From that run, with the rows of a further screening.
    CROSSING = "plan_crossing"  # On the fastest ramp toward a distant minimum.
    SHIFTED = "plan_shifted"  # On the last plan's way there, one step further.
    RESTRICTED = "plan_restricted"  # With stricter ramps or the energy for reserve, from the first run's dispatch.
    REDUCED = "plan_reduced"  # Like ELASTIC, with a lower price for a surplus that cannot be avoided.
    RELAXED = "plan_relaxed"  # Like CROSSING after failures, with small costs.
    SWITCHED = "plan_switched"  # With only the far intervals in a distant minimum.


_WARM_STARTS, _ELASTIC_STARTS = (Start.WARM, Start.SECURED, Start.REFITTED), (Start.ELASTIC, Start.REDUCED)


class Solution(NamedTuple):
    model: HorizonModel
    iterate: CoupledIterate
    run: Run
    passes: SecurityPasses | None
    carried: CarriedRows
    start: Start

    def get_dispatch(self) -> FloatArray:
        """Return P in per unit, [interval, row of an island's formulation]."""
        return self.model.split_rows(self.iterate.master.generation[:, 0])

    def compute_outputs_and_prices(self) -> tuple[FloatArray, FloatArray]:
        """Return the MW [interval, row of an island] of the generators, and the $/MWh [interval, bus]."""
        solution = build_solution(self.iterate.problem, self.iterate.master, np.empty(0), np.empty(0))
        count = self.model.interval_count
        return solution.generator_p_mw.reshape(count, -1), solution.price_per_mwh.reshape(count, -1)

    def compute_unserved_power(self) -> FloatArray:
        """Return the MW that each interval sheds."""
        solution = build_solution(self.iterate.problem, self.iterate.master, np.empty(0), np.empty(0))
        return sum_shed_load(solution, self.model.interval_count)

    def has_final_passes(self) -> bool:
        """Return whether a screening can change this solution, and not only the next plan's rows."""
        return bool(self.passes and self.iterate.options.security.final_pass_limit)

    def lacks_rows(self) -> bool:
        """Return whether this run of a large secured plan has had no N-1 rows."""
        return bool(self.passes) and not self.has_final_passes() and self.start not in _WARM_STARTS

    def encode_warm_start(self) -> bytes:
        """With final passes, call this after them. Otherwise the warm start keeps the rows of this run."""
        warm_start = encode_warm_start(self.iterate.problem, self.iterate.master)
        if not self.passes:
            return warm_start
        if self.has_final_passes():
            return self.passes.attach_final_rows(warm_start)
        return attach_rows(warm_start, self.carried)

    def refit_rows(self, security: Sequence[SecurityTask], *, is_brief: bool = False) -> bytes:
        """Screen a solution without final passes, and return its warm start with the rows of that screening."""
        iterate, task = self.iterate, HorizonScreening(self.model, security, is_brief=is_brief)
        passes = SecurityPasses(task, iterate.options.security, self.carried)
        passes.finish_run(iterate, self.run)
        return passes.attach_final_rows(encode_warm_start(iterate.problem, iterate.master))


class RunInputs(NamedTuple):
    """What all runs of a plan share."""

    options: SolverOptions
    security: Sequence[SecurityTask] | None
    warm_start: bytes | None  # A run from another start takes only the state of the N-1 passes from it.
    observe: Observer
    path: SolvePath


def execute_run(
    inputs: RunInputs, start: Start, model: HorizonModel, start_pu: FloatArray | None, *, is_short: bool = False
) -> Solution | None:
    """Return None if the warm start is of another horizon or too distant. Raise ``ConvergenceError`` on a failure.

    ``start_pu`` has the form of ``Solution.get_dispatch``. If ``is_short``, a warm run may shed load from its start.
    """
    options = _choose_options(inputs.options, start, model, bool(inputs.security))
    problem = model.build_problem(options)
    task = HorizonScreening(model, inputs.security) if inputs.security else None
    warm_start, carried = detach_rows(inputs.warm_start, problem, task)
    passes, warm = SecurityPasses(task, options.security, carried) if task else None, None
    is_large = bool(passes) and not options.security.final_pass_limit
    if start in _WARM_STARTS and warm_start:
        needs_slack = any(
            has_stored_amount(problem, warm_start, each.key_block) for each in (Imbalances, InterfaceExcesses)
        )
        if needs_slack and not model.is_elastic:
            return execute_run(inputs, start, HorizonModel(model.horizon, is_elastic=True), None)
        # With its first N-1 rows, a plan often needs those variables only at the end of its run.
        if is_short or start == Start.SECURED or has_stored_shortage(problem, warm_start):
            problem = problem.permit_shortage(model.shortage)
        problem = passes.add_carried_rows(problem) if passes else problem
        warm = decode_warm_start(problem, warm_start)
        if warm and is_large and not problem.shortage and warm.y[:, 0].max() > options.shortage_trigger_price:
            return execute_run(inputs, start, model, None, is_short=True)
    if start in _ELASTIC_STARTS:
        problem = problem.permit_shortage(model.shortage)
    iterate = CoupledIterate(problem, Attachment(problem.network, (), ()), SerialPool(()), inputs.path)
    weight = min(
        choose_cost_weight(warm.y if warm else None, options, has_priced_limits=False, is_alternative=False),
        passes.choose_largest_weight(problem) if passes else 1.0,
        choose_shortage_weight(iterate, problem.shortage) if problem.shortage else 1.0,
    )
    if passes:
        iterate.options = passes.adapt_options(problem, warm)

    def revise_problem(iterate: CoupledIterate) -> bool:
        return check_prices(iterate) or bool(passes and passes.revise_rows(iterate))

    def create_solution() -> Solution:
        run = Run(iterate.options, [], model.shortage, inputs.observe, False, revise_problem)
        return Solution(model, iterate, run, passes, carried, start)

    if warm and is_large:
        try:
            is_near = follow_homotopy(
                iterate, warm, weight, model.shortage, inputs.observe, is_damped=start != Start.SECURED
            )
        except ShortageError:
            return execute_run(inputs, start, model, None, is_short=True)
        return create_solution() if is_near else None
    if warm and passes:
        iterate.options = replace(iterate.options, warm_barrier=_cover_carried_rows(problem, warm))
    if start_pu is not None:  # With larger costs, the first steps would leave that dispatch.
        barrier = options.cold_barrier if start == Start.CROSSING else options.local_search_barrier
        weight = min(weight, options.scarcity_cost_weight if start == Start.RELAXED else options.extreme_cost_weight)
        iterate.start(barrier, None, ObjectiveWeights(weight), (), model.join_rows(start_pu))
    elif start in (Start.COLD, *_ELASTIC_STARTS):
        iterate.start(options.cold_barrier, None, ObjectiveWeights(weight))
    elif not (warm and start_warm(iterate, warm, weight)):
        return None
    solution = create_solution()
    complete_run(iterate, solution.run)
    return solution


def _cover_carried_rows(problem: MasterProblem, warm: MasterIterate) -> float:
    """Raise the excesses of ``warm`` above its N-1 rows, which were fitted after its run. Return a suitable barrier."""
    values = problem.evaluate_point(warm).inequality
    violation_pu = sum(
        float(-values[rows].clip(max=0).sum()) for _, rows in problem.constraints.list_families(OutageLimits)
    )
    barrier = float(np.clip(_BARRIER_PER_VIOLATION * violation_pu, *_SECURED_BARRIER_RANGE))
    cover_violations(problem, warm, barrier)
    return barrier


def _choose_options(options: SolverOptions, start: Start, model: HorizonModel, is_secured: bool) -> SolverOptions:
    """A large plan is screened only by ``Solution.refit_rows``, whose rows a further run or the next plan takes."""
    options = options if start in (Start.COLD, *_ELASTIC_STARTS) else replace(options, iteration_limit=_ITERATION_LIMIT)
    if not is_secured:
        return options
    if model.interval_count * len(model.islands[0].buses.number) <= options.security.exact_bus_limit:
        # Only the tolerated gap of a solve with less work than this makes descents, which screen about 30 times.
        gap = options.security.relative_gap
        return replace(options, security=replace(options.security, gap_work=1.0, largest_relative_gap=gap))
    security = replace(options.security, coarse_pass_limit=0, final_pass_limit=0)
    options = replace(options, security=security, barrier_growth=0.0)
    if start in _WARM_STARTS:
        return adapt_to_homotopy(options, sum(abs(each.buses.load_mw).sum() for each in model.islands) / model.base_mva)
    if start == Start.COLD:
        return replace(options, **_COARSE_RUN_OPTIONS)
    return replace(options, **_LARGE_RUN_OPTIONS) if start in _ELASTIC_STARTS else options
