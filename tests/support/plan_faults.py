"""Faults of a coordinator's plans, for ``testbed.patching``."""

from tdopf.results.look_ahead import policy

FAILURE_SWITCH, PAUSE_SWITCH, STARTED_FILE = "plan failure", "plan pause", "plan started"


def install_plan_faults(switch_directory):
    solve_plan = policy.solve_plan

    def solve_with_faults(*arguments, **options):
        if (switch_directory / FAILURE_SWITCH).exists():
            raise MemoryError
        while (switch_directory / PAUSE_SWITCH).exists():
            (switch_directory / STARTED_FILE).touch()
        return solve_plan(*arguments, **options)

    policy.solve_plan = solve_with_faults
