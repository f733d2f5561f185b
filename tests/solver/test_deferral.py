"""Feeders that answer from their present factors, as they do in a large grid."""

import json

import numpy as np
import pytest

from tdopf.formats.result.files import SUMMARY_FILE
from tdopf.local.solve import solve_grid
from tdopf.solver.interface import Operation
from tdopf.solver.protocol import Reply
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.random_grids import create_random_grid
from tests.support.solving import LARGE_GRID_OPTIONS, RecordingPool


@pytest.fixture(scope="module")
def solved_pool(grid):
    pool = RecordingPool(grid, options=LARGE_GRID_OPTIONS)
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

    def compute_objective(**arguments):
        return json.loads(solve_grid(grid, forecast, process_count=1, **arguments)[SUMMARY_FILE])["objective"]

    expected = compute_objective()
    assert compute_objective(options=LARGE_GRID_OPTIONS) == pytest.approx(expected, rel=1e-6)
