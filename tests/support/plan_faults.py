"""Faults of a coordinator's plans, for ``testbed.patching``."""

import asyncio
import time
from dataclasses import replace
from functools import partial

from tdopf.cluster.catalog import transitions
from tdopf.results.look_ahead import planner, policy, solves
from tdopf.solver.options import SecurityOptions
from tdopf.solver.plan.solve import PLAN_OPTIONS

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"
TIMEOUT_SWITCH = "plan timeout"  # The case's time for its plan ends as soon as the plan pauses.
SINGLE_FAILURE_FILE = "plan failure once"
CHECKING_SWITCH = "plan checks"  # A paused plan notices its cancellation.
INTERRUPTED_SWITCH = "case interrupted"  # Two coordinators have started each case before.
# A plan is secured as in a large network, and its screening after publication pauses or fails.
LARGE_SWITCH, SCREENING_PAUSE_SWITCH, SCREENING_FAILURE_SWITCH = "plan large", "screening pause", "screening failure"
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

    transitions.count_interruptions = count_interruptions_with_faults
    planner.solve_plan, policy._CaseWork._wait_for_plan = solve_with_faults, wait_with_faults
