import json
import multiprocessing

import pytest

from tdopf.local.pool import ProcessLostError
from tdopf.local.solve import LocalSolver, solve_grid


def test_result_does_not_depend_on_the_process_count(grid):
    digests = {json.loads(solve_grid(grid, None, process_count=count)["summary.json"])["digest"] for count in (1, 3)}
    assert len(digests) == 1


def test_dead_process_is_named_and_the_others_are_stopped(grid):
    earlier_processes = set(multiprocessing.active_children())
    with LocalSolver(grid, process_count=2) as solver:
        killed, other = set(multiprocessing.active_children()) - earlier_processes
        with pytest.raises(ProcessLostError, match=f"process {killed.pid} ended unexpectedly with exit code -9"):
            solver.solve_forecast(None, observe_iteration=lambda report: killed.kill())
    assert not other.is_alive()
