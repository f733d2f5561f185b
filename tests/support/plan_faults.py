"""Faults of a coordinator's plans, for ``testbed.patching``."""

import asyncio
import time
from dataclasses import replace
from functools import partial

from tdopf.cluster.catalog import transitions
from tdopf.cluster.coordinator.cases.forecast_owner import ForecastOwner
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead import planner, policy, solves
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.options import SecurityOptions
from tdopf.solver.plan.solve import PLAN_OPTIONS

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"
TIMEOUT_SWITCH = "plan timeout"  # The case's time for its plan ends as soon as the plan pauses.
SINGLE_FAILURE_FILE = "plan failure once"
CHECKING_SWITCH = "plan checks"  # A paused plan notices its cancellation.
INTERRUPTED_SWITCH = "case interrupted"  # Two coordinators have started each case before.
# A plan is secured as in a large network, and its screening after publication pauses or fails.
LARGE_SWITCH, SCREENING_PAUSE_SWITCH, SCREENING_FAILURE_SWITCH = "plan large", "screening pause", "screening failure"
# A case has no spare time, and its solve with terms never ends. Nor does any solve of its second start.
ENDLESS_SWITCH, RECORDED_FILE = "endless solves", "incumbent recorded"
NO_SPARE_TIME_SWITCH = "no spare time"
LARGE_PLAN_OPTIONS = replace(PLAN_OPTIONS, security=SecurityOptions(exact_bus_limit=0))


def install_plan_faults(switch_directory):
    solve_plan, wait_for_plan = planner.solve_plan, policy._CaseWork._wait_for_plan
    count_interruptions = transitions.count_interruptions

    def solve_with_faults(*arguments, **options):
        if (switch_directory / FAILURE_SWITCH).exists():
            raise MemoryError
        if (switch_directory / SINGLE_FAILURE_FILE).exists():
            (switch_directory / SINGLE_FAILURE_FILE).unlink()
            raise MemoryError
        while (switch_directory / PAUSE_SWITCH).exists():
            (switch_directory / STARTED_FILE).touch()
            time.sleep(0.01)
            if (switch_directory / CHECKING_SWITCH).exists():
                options["observe_iteration"](None)
        if not (switch_directory / LARGE_SWITCH).exists():
            return solve_plan(*arguments, **options)
        plan = solve_plan(*arguments, **options, options=LARGE_PLAN_OPTIONS)
        return replace(plan, refit_rows=plan.refit_rows and partial(refit_with_faults, plan))

    def refit_with_faults(plan, security):
        while (switch_directory / SCREENING_PAUSE_SWITCH).exists():
            time.sleep(0.01)
        if (switch_directory / SCREENING_FAILURE_SWITCH).exists():
            raise RuntimeError("screening has failed")
        return plan.refit_rows(security)

    async def wait_with_faults(work, job):
        if (switch_directory / TIMEOUT_SWITCH).exists():
            while not (switch_directory / STARTED_FILE).exists():
                await asyncio.sleep(0.01)
            raise solves.NoTimeError
        return await wait_for_plan(work, job)

    def count_interruptions_with_faults(case):
        return 2 if (switch_directory / INTERRUPTED_SWITCH).exists() else count_interruptions(case)

    install_endless_solves(switch_directory)
    transitions.count_interruptions = count_interruptions_with_faults
    planner.solve_plan, policy._CaseWork._wait_for_plan = solve_with_faults, wait_with_faults


def install_endless_solves(switch_directory):
    solve_master, record_incumbent = Case.solve_master, ForecastOwner.record_incumbent
    spare_end_time, cutoff_time = TimeBudget.spare_end_time.fget, TimeBudget.cutoff_time.fget
    is_active, is_recorded = (switch_directory / ENDLESS_SWITCH).exists, (switch_directory / RECORDED_FILE).exists

    def solve_with_faults(case, pool, *arguments):
        while is_active() and (case.plan_terms or is_recorded()):
            pool.check_open()
            time.sleep(0.01)
        return solve_master(case, pool, *arguments)

    async def record_with_file(owner, incumbent):
        await record_incumbent(owner, incumbent)
        (switch_directory / RECORDED_FILE).touch()

    def get_cutoff_time(budget):
        return budget.start_time if is_active() and budget.start_count else cutoff_time(budget)

    def get_spare_end_time(budget):
        has_none = is_active() or (switch_directory / NO_SPARE_TIME_SWITCH).exists()
        return budget.start_time if has_none else spare_end_time(budget)

    Case.solve_master, ForecastOwner.record_incumbent = solve_with_faults, record_with_file
    TimeBudget.spare_end_time = property(get_spare_end_time)
    TimeBudget.cutoff_time = property(get_cutoff_time)
