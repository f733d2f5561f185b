"""Faults of a coordinator's plans, for ``testbed.patching``."""

import asyncio
import time
from functools import partial

from tdopf.cluster.coordinator.cases.executor import ClusterExecutor
from tdopf.results.look_ahead import policy

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"
TIMEOUT_SWITCH = "plan timeout"  # The case's time for its plan ends as soon as the plan starts.


def install_plan_faults(switch_directory):
    solve_plan, limit_time, expirations = policy.solve_plan, ClusterExecutor.limit_time, []

    def solve_with_faults(*arguments, **options):
        if (switch_directory / FAILURE_SWITCH).exists():
            raise MemoryError
        if expirations:
            expirations.pop()()
        while (switch_directory / PAUSE_SWITCH).exists():
            (switch_directory / STARTED_FILE).touch()
            time.sleep(0.01)
        return solve_plan(*arguments, **options)

    def limit_time_with_faults(*arguments):
        timeout, loop = limit_time(*arguments), asyncio.get_running_loop()
        if (switch_directory / TIMEOUT_SWITCH).exists():
            expirations.append(partial(loop.call_soon_threadsafe, timeout.reschedule, loop.time()))
        return timeout

    policy.solve_plan, ClusterExecutor.limit_time = solve_with_faults, limit_time_with_faults
