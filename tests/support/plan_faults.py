"""Faults of a coordinator's plans, for ``testbed.patching``."""

from tdopf.results.look_ahead import policy
from tdopf.results.look_ahead.time_budget import TimeBudget

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"
TIMEOUT_SWITCH = "plan timeout"


def install_plan_faults(switch_directory):
    solve_plan, compute_plan_timeout = policy.solve_plan, TimeBudget.compute_plan_timeout

    def solve_with_faults(*arguments, **options):
        if (switch_directory / FAILURE_SWITCH).exists():
            raise MemoryError
        while (switch_directory / PAUSE_SWITCH).exists():
            (switch_directory / STARTED_FILE).touch()
        return solve_plan(*arguments, **options)

    def compute_timeout_with_faults(*arguments):
        return 1.0 if (switch_directory / TIMEOUT_SWITCH).exists() else compute_plan_timeout(*arguments)

    policy.solve_plan, TimeBudget.compute_plan_timeout = solve_with_faults, compute_timeout_with_faults
