"""Solves that contributions stall or slow down, for ``testbed.patching``."""

import asyncio
import time

from tdopf.cluster.coordinator.cases import exclusion, runner
from tdopf.results.lifecycle import Case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.solver.interface import IterationReport, StepDetails

STALL_FILE = "stall"  # The next solve deletes it, and stalls until it is cancelled or its rows are found harmless.
ENDLESS_FILE = "endless"  # The next solve deletes it, and lowers its barrier forever, without any feeder's residual.
_ENDLESS_BUDGET_SECONDS = 20.0  # The case's own deadline is longer, so that the next attempt needs no speed.


def install_stalling_feeder(switch_directory):
    solve_master, list_changed_feeders, harmless = Case.solve_master, exclusion.list_changed_feeders, []

    def solve_with_stall(case, pool, warm_start, observe_iteration, *arguments):
        def report_iteration(barrier, residual):
            details = StepDetails(0.0, 0.0, 1, 0, 0, residual)
            observe_iteration(IterationReport(0, barrier, 0.0, 1.0, 1.0, 0.0, 0.0, details))
            time.sleep(0.01)

        if (switch_directory / STALL_FILE).exists():
            (switch_directory / STALL_FILE).unlink()
            while not any(harmless):
                report_iteration(1.0, 1.0)
        if (switch_directory / ENDLESS_FILE).exists():
            (switch_directory / ENDLESS_FILE).unlink()
            while True:
                report_iteration(1 / time.monotonic(), 0.0)
        return solve_master(case, pool, warm_start, observe_iteration, *arguments)

    async def record_changed_feeders(inputs, case):
        names = await list_changed_feeders(inputs, case)
        harmless.append("radial" not in names)
        return names

    def wait_without_spare_time(inputs, case, previous, budget, evidence):
        harmless.clear()
        seconds = _ENDLESS_BUDGET_SECONDS if (switch_directory / ENDLESS_FILE).exists() else 0.0
        budget = TimeBudget(asyncio.get_running_loop().time(), seconds)
        return exclusion.wait_for_obstruction(inputs, case, previous, budget, evidence)

    Case.solve_master, exclusion.list_changed_feeders = solve_with_stall, record_changed_feeders
    runner.wait_for_obstruction = wait_without_spare_time
