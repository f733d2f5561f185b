"""Feeders that answer from their present factors, as they do in a large grid."""

import json

import numpy as np
import pytest

from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import Operation
from tdopf.solver.messages import Reply
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.random_grids import create_random_grid
from tests.support.solving import RecordingPool, use_large_grid_strategy


@pytest.fixture(scope="module")
def solved_pool(grid):
    with use_large_grid_strategy():
        pool = RecordingPool(grid)
        return pool, pool.solve_grid()


def test_solve_with_deferred_steps_reaches_the_monolithic_optimum(grid, solved_pool):
    assert solved_pool[1].statistics.objective == pytest.approx(solve_monolithic_grid(grid).objective, rel=1e-6)


def test_predicted_reply_costs_no_factorization(solved_pool):
    replies = np.array([replies for _, _, replies in solved_pool[0].exchanges])
    is_predicted = replies[1:, :, Reply.IS_PREDICTED] > 0
    assert is_predicted.any()
    assert not np.diff(replies[:, :, Reply.FACTORIZATION_COUNT], axis=0)[is_predicted].any()


def test_solve_ends_on_replies_of_the_iterates(solved_pool):
    command, _, replies = solved_pool[0].exchanges[-1]
    assert command.operation == Operation.ADVANCE
    assert not replies[:, Reply.IS_PREDICTED].any()


@pytest.mark.parametrize("seed", [0, 3, 7])
def test_verified_objective_is_the_same_without_deferral(tmp_path, seed):
    grid, forecast = create_random_grid(tmp_path, seed)

    def compute_objective():
        return json.loads(solve_grid(grid, forecast, process_count=1)[SUMMARY_FILE])["objective"]

    expected = compute_objective()
    with use_large_grid_strategy():
        assert compute_objective() == pytest.approx(expected, rel=1e-6)
