"""Rounded taps and capacitor steps against enumeration of every allowed combination."""

import itertools
import json
from contextlib import suppress

import numpy as np
import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.model.forecast import FeederOverrides, Forecast, apply_overrides
from tdopf.solver.interface import InfeasibleError
from testbed.discrete_controls import enable_discrete_controls
from tests.support.solving import select_feeder

# The feeder, the devices that may move, and the move limits of taps and capacitors.
CASES = {
    "substation tap changer": ("regulators", [0], 16, 1),
    "single-phase regulators": ("regulators", [1, 2, 3], 2, 1),
    "wye and delta capacitors": ("regulators", [4, 5], 1, 3),
    "taps and capacitors": ("regulators", [0, 1, 4, 5], 1, 1),
    "open delta": ("open_delta", [0, 1], 4, 1),
}


def create_forecast(grid, **columns):
    return Forecast(grid.header.transmission, (FeederOverrides(columns),))


def solve_forecast(solver, forecast):
    """Return the verified objective and device settings."""
    files = solver.solve_forecast(forecast)
    return json.loads(files["summary.json"])["objective"], np.array(decode_table(files["devices.parquet"])["setting"])


def get_step_sizes(circuit):
    return np.array([regulator.tap_step for regulator in circuit.regulators] + [1.0] * len(circuit.capacitors))


@pytest.mark.parametrize("case", CASES)
def test_rounding_matches_enumeration(grid, case):
    name, movable, tap_moves, capacitor_moves = CASES[case]
    grid = select_feeder(grid, name)
    grid = enable_discrete_controls(grid, max_tap_moves=tap_moves, max_capacitor_moves=capacitor_moves)
    steps = get_step_sizes(grid.feeders[0].circuit)
    forecast = create_forecast(grid, hold=1.0 - np.isin(range(len(steps)), movable))
    conditions = apply_overrides(grid.feeders[0], forecast.feeders[0], grid.header.settings)
    lowest = conditions.device_setting_min
    position_counts = 1 + np.rint((conditions.device_setting_max - lowest) / steps).astype(int)

    objectives = {}
    with LocalSolver(grid, process_count=1) as solver:
        objective, settings = solve_forecast(solver, forecast)
        for positions in itertools.product(*map(range, position_counts)):
            fixed = create_forecast(grid, hold=np.ones(len(steps)), setting=lowest + steps * positions)
            with suppress(InfeasibleError):
                objectives[positions] = solve_forecast(solver, fixed)[0]

    assert objective == pytest.approx(objectives[tuple(np.round((settings - lowest) / steps, 6))], rel=1e-6)
    assert objective == pytest.approx(min(objectives.values()), rel=1e-6)


def test_settings_move_by_whole_positions_within_the_limit_and_settle(grid):
    grid = enable_discrete_controls(select_feeder(grid, "regulators"), max_tap_moves=1)
    steps, history = get_step_sizes(grid.feeders[0].circuit), [grid.feeders[0].conditions.device_setting]
    with LocalSolver(grid, process_count=1) as solver:
        held_objective, held_settings = solve_forecast(solver, create_forecast(grid, hold=np.ones(len(steps))))
        for _ in range(16):
            objective, settings = solve_forecast(solver, create_forecast(grid, setting=history[-1]))
            history.append(settings)

    moves = np.round(np.diff(history, axis=0) / steps, 6)
    np.testing.assert_array_equal(held_settings, history[0])
    assert np.isin(moves, [-1, 0, 1]).all()
    assert not moves[-3:].any()
    assert objective < held_objective
