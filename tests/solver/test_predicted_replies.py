"""The alternative of benchmarks/alternatives/predicted_replies.py stays runnable."""

import pytest

from benchmarks.alternatives.predicted_replies import PredictingFeederSolver
from tdopf.solver.protocol import Reply
from tests.support.solving import RecordingPool


def test_predicted_replies_reach_the_optimum_but_hold_the_curvature_of_older_barriers(grid):
    pool = RecordingPool(grid)
    pool.solvers = [PredictingFeederSolver(feeder) for feeder in grid.feeders]

    objective = pool.solve_grid().statistics.objective

    assert objective == pytest.approx(RecordingPool(grid).solve_grid().statistics.objective, rel=1e-6)
    assert any((replies[:, Reply.LINEARIZED_BARRIER] > command.barrier).any() for command, _, replies in pool.exchanges)
