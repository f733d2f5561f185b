"""Faults of a coordinator's plans, for ``testbed.patching``."""

import asyncio
import time
from dataclasses import replace
from functools import partial

from tdopf.cluster.catalog import transitions
from tdopf.cluster.coordinator.cases.executor import ClusterExecutor
from tdopf.results.look_ahead import planner
from tdopf.solver.options import SecurityOptions
from tdopf.solver.plan.solve import PLAN_OPTIONS

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"
TIMEOUT_SWITCH = "plan timeout"  # The case's time for its plan ends as soon as the plan starts.
INTERRUPTED_SWITCH = "case interrupted"  # Two coordinators have started each case before.
# A plan is secured as in a large network, and its screening after publication pauses or fails.
LARGE_SWITCH, SCREENING_PAUSE_SWITCH, SCREENING_FAILURE_SWITCH = "plan large", "screening pause", "screening failure"
LARGE_PLAN_OPTIONS = replace(PLAN_OPTIONS, security=SecurityOptions(exact_bus_limit=0))


def install_plan_faults(switch_directory):
    solve_plan, limit_time, expirations = planner.solve_plan, ClusterExecutor.limit_time, []
    count_interruptions = transitions.count_interruptions

    def solve_with_faults(*arguments, **options):
        if (switch_directory / FAILURE_SWITCH).exists():
            raise MemoryError
        if expirations:
            expirations.pop()()
        while (switch_directory / PAUSE_SWITCH).exists():
            (switch_directory / STARTED_FILE).touch()
            time.sleep(0.01)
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

    def limit_time_with_faults(*arguments):
        timeout, loop = limit_time(*arguments), asyncio.get_running_loop()
        if (switch_directory / TIMEOUT_SWITCH).exists():
            expirations.append(partial(loop.call_soon_threadsafe, timeout.reschedule, loop.time()))
        return timeout

    def count_interruptions_with_faults(case):
        return 2 if (switch_directory / INTERRUPTED_SWITCH).exists() else count_interruptions(case)

    transitions.count_interruptions = count_interruptions_with_faults
    planner.solve_plan, ClusterExecutor.limit_time = solve_with_faults, limit_time_with_faults
