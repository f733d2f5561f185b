"""A solve that its first feeder stalls, for ``testbed.patching``."""

import time

from tdopf.cluster.coordinator.cases import exclusion, runner
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import IterationReport, StepDetails

STALL_FILE = "stall"  # The next solve deletes it, and stalls until it is cancelled or its rows are found harmless.


def install_stalling_feeder(switch_directory):
    solve_master, are_overrides_equal, harmless = Case.solve_master, exclusion.are_overrides_equal, []

    def solve_with_stall(case, pool, warm_start, observe_iteration, *arguments):
        if (switch_directory / STALL_FILE).exists():
            (switch_directory / STALL_FILE).unlink()
            harmless.clear()
            while not any(harmless):
                observe_iteration(IterationReport(0, 1.0, 0.0, 1.0, 1.0, 0.0, 0.0, StepDetails(0.0, 0.0, 1, 0, 0, 1.0)))
                time.sleep(0.01)
        return solve_master(case, pool, warm_start, observe_iteration, *arguments)

    def record_comparison(*overrides):
        harmless.append(are_overrides_equal(*overrides))
        return harmless[-1]

    def wait_without_spare_time(inputs, case, _budget, evidence):
        return exclusion.wait_for_obstruction(inputs, case, TimeBudget(0.0, 0.0), evidence)

    Case.solve_master, exclusion.are_overrides_equal = solve_with_stall, record_comparison
    runner.wait_for_obstruction = wait_without_spare_time
