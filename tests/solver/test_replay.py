"""A feeder's state is a deterministic function of its requests, which standbys and hedging rely on."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.solver.couplings import get_coupling_options
from tdopf.solver.feeder.model import workspace
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.interface import Coupling, FeederCommand, Operation
from tdopf.solver.master import run
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Action, AdvanceParameters
from tdopf.solver.serial_pool import SerialPool
from testbed.discrete_controls import enable_discrete_controls
from tests.support.solving import RecordingPool


@pytest.fixture(
    scope="module", params=["cold", "warm", "discrete", "warm discrete", "exact", "rejected steps", "second start"]
)
def recording(request, grid):
    """Return a function that creates the solvers of a case, and the exchanges of its solve."""
    grid = enable_discrete_controls(grid) if "discrete" in request.param else grid
    options = {
        "exact": get_coupling_options(Coupling.EXACT),
        "rejected steps": replace(DEFAULT_OPTIONS, accepted_error=0.0, level_tolerance=1.0, accepted_error_growth=0.9),
    }.get(request.param, DEFAULT_OPTIONS)
    pool, warm_starts = RecordingPool(grid, options=options), [None] * len(grid.feeders)
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(run, "has_new_negative_prices", lambda *_: request.param == "second start")
        result = pool.solve_grid()
    if request.param == "rejected steps":
        assert any(command.parameters[0] == Action.RETRY for command, *_ in pool.exchanges[1:])

    def create_solvers():
        solvers = [FeederSolver(feeder, options) for feeder in grid.feeders]
        for solver, feeder, warm_start in zip(solvers, grid.feeders, warm_starts, strict=True):
            solver.begin_case(feeder.conditions, warm_start)
        return solvers

    if "warm" in request.param:
        warm_starts = [solver.get_warm_start() for solver in pool.solvers]
        pool.solvers, pool.exchanges = create_solvers(), []
        pool.solve_grid(warm_start=result.warm_start)
    return create_solvers, pool.exchanges


def test_replay_of_one_feeder_gives_identical_replies(recording):
    create_solvers, exchanges = recording
    for index, solver in enumerate(create_solvers()):
        for command, rows, expected in exchanges:
            np.testing.assert_array_equal(solver.execute_command(command, rows[index]), expected[index])


def test_replies_do_not_depend_on_what_other_feeders_leave_in_the_workspace(recording):
    create_solvers, exchanges = recording
    for index, solver in enumerate(create_solvers()):
        for command, rows, expected in exchanges:
            workspace._thread_state.buffer[: solver._formulation.workspace_layout.length] = np.nan
            np.testing.assert_array_equal(solver.execute_command(command, rows[index]), expected[index])


def test_checkpoint_after_any_exchange_gives_identical_replies(recording):
    create_solvers, exchanges = recording
    solvers = create_solvers()
    for command, rows, expected in exchanges:
        np.testing.assert_array_equal(SerialPool(solvers).exchange(command, rows), expected, str(command))
        states, solvers = [solver.export_state() for solver in solvers], create_solvers()
        for solver, state in zip(solvers, states, strict=True):
            solver.import_state(state)


def test_rejected_steps_leave_no_trace(grid):
    """Two rejected steps and a RETRY give the reply that the last step gives by itself."""
    pool = RecordingPool(grid)
    pool.solve_grid()
    moved_count = 0
    for index, feeder in enumerate(grid.feeders):
        solver = FeederSolver(feeder, DEFAULT_OPTIONS)
        solver.begin_case(feeder.conditions, None)
        for command, rows, expected in pool.exchanges:
            if command.operation is Operation.ADVANCE and command.parameters[0] == Action.STEP:
                for action, scale in ((Action.STEP, 0.5), (Action.RETRY, 0.25)):
                    rejected = solver.execute_command(scale_step(command, action, scale), rows[index])
                    moved_count += not np.array_equal(rejected, expected[index], equal_nan=True)
                command = scale_step(command, Action.RETRY, 1.0)
            np.testing.assert_array_equal(solver.execute_command(command, rows[index]), expected[index])
    assert moved_count > 0


def scale_step(command, action, scale):
    parameters = AdvanceParameters(*command.parameters)
    parameters = parameters._replace(action=action, length=scale * parameters.length)
    return FeederCommand(command.operation, command.barrier, command.penalty, tuple(parameters))


def test_checkpoint_of_another_feeder_is_refused(grid):
    pool = RecordingPool(grid)
    pool.solve_grid()
    with pytest.raises(ValueError, match="checkpoint of another feeder"):
        pool.solvers[0].import_state(pool.solvers[1].export_state())
