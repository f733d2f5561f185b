"""A growing reactive surplus that an import absorbs at first, and later only an export."""

import io
import json

import numpy as np
import pandas as pd
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.plan.crossing import (
    CrossingState,
    compute_surplus_levels,
    count_near_intervals,
    list_searched_intervals,
)
from testbed.grids import write_grid_directory
from tests.solver.test_surplus_with_ramps import CASE

SURPLUS_MVAR = np.interp(np.arange(40), [0, 12, 24], [0, 4, 17])


# Bus 2 imports 15 to 60 MW, which absorb up to 13 and 21 Mvar. Without a flow, the line absorbs 12.4 Mvar.
DEEP_IMPORT = """mpc.bus(2, 3) = 60;
mpc.gen = [1 0 0 200 -200 1 100 1 300 0; 2 0 0 0 0 1 100 1 90 0; 2 0 0 0 0 1 100 1 45 0];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 30 0; 2 0 0 2 16 0];
"""


def solve_night(directory, fields, ramp_mw, surplus_mvar, offsets):
    """Return gen.2's MW in each interval, all of which have their plan. The last of ``surplus_mvar`` continues."""
    (directory / "case.m").write_text(CASE.format(cost_per_mwh=30) + fields)
    (directory / "ramps.csv").write_text(f"element,ramp_mw\ngen.2,{ramp_mw}\n")
    write_grid_directory(directory, "case.m", generator_ramps="ramps.csv")
    outputs_mw = []
    with LocalSolver(read_grid_directory(directory, process_count=1), 1) as solver:
        for index in range(len(surplus_mvar)):
            rows = [f"{5 * each},bus.2,{-surplus_mvar.take(index + each, mode='clip')}" for each in (0, *offsets)]
            table = "\n".join(["offset_minutes,element,q_mvar", *rows]).encode()
            files = solver.solve_forecast(parse_forecast(table, solver.index))
            assert json.loads(files["summary.json"])["look_ahead_minutes"] > 0, index
            outputs_mw.append(pd.read_parquet(io.BytesIO(files["generators.parquet"])).p_mw[1])
    return outputs_mw


@pytest.mark.parametrize("offsets", [(1, 2, 3, 4, 5, 6, 7, 8), (1, 2, 4, 8), (1, 2, 4, 8, 12, 24)])
def test_night_that_is_entered_while_importing_is_published(tmp_path, offsets):
    outputs_mw = solve_night(tmp_path, "", 20, SURPLUS_MVAR[6:26], offsets)
    assert outputs_mw[0] < 1
    assert outputs_mw[-1] > 60


def test_crossing_starts_before_the_import_fails_within_the_horizon(tmp_path):
    outputs_mw = solve_night(tmp_path, DEEP_IMPORT, 25, np.linspace(7, 22.6, 27), (1, 2, 4, 8))
    assert outputs_mw[0] < 1
    assert outputs_mw[-1] > 60


def test_mild_surplus_that_grows_slowly_starts_no_crossing(tmp_path):
    assert max(solve_night(tmp_path, DEEP_IMPORT, 25, np.linspace(11, 14, 13), (1, 2, 4, 8))) < 1


@pytest.mark.parametrize(
    ("q_prices", "load_change", "expected"),
    [
        ([[-500, 0], [-20, 0], [-40, 0], [-50, 0]], -1, []),
        ([[0, 30], [-200, 30], [-100, 30], [0, 30]], 0, [1]),
        ([[0, 30], [0, 30], [-100, 30], [-100, 30], [-900, 30]], 0, [2, 3]),
        ([[-7, 1], [-8, 1], [-18, 1], [-40, 1], [-90, 1]], -1, [2, 4]),
        ([[0, 30], [-200, 900], [-200, 900], [0, 30]], 1, []),
        ([[0, 30], [-200, 180], [-200, 180], [0, 30]], 1, []),
        ([[0, 30], [-200, 60], [-100, 30], [0, 30]], 1, [1]),
        ([[0, 900], [-100, 900], [-200, 900], [0, 900]], -1, [2]),
        ([[-270, 1270], [-280, 1270], [-300, 1260], [-300, 1260]], -1, []),
    ],
)
def test_only_a_growing_surplus_starts_a_search(q_prices, load_change, expected):
    load_mvar = 100.0 + load_change * np.arange(len(q_prices))
    levels = compute_surplus_levels(np.array(q_prices, float), load_mvar, 3, DEFAULT_OPTIONS)
    assert list_searched_intervals(levels, 3) == expected


def test_rejected_searches_become_rarer_until_the_surplus_grows():
    state, searched = CrossingState(), []
    for index, level in enumerate([100] * 10 + [200]):
        if state.is_search_due(level):
            searched.append(index)
        state = state.record_rejection(level) if index in searched else state.record_skipped_search()
    assert searched == [0, 1, 3, 6, 9, 10]


@pytest.mark.parametrize(("minutes", "expected"), [([5, 5, 10, 20, 20, 60], 5), ([120, 120], 2), ([5] * 14, 12)])
def test_near_intervals_start_within_an_hour(minutes, expected):
    assert count_near_intervals(np.array(minutes) / 60) == expected
