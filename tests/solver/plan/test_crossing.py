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


@pytest.mark.parametrize("offsets", [(1, 2, 3, 4, 5, 6, 7, 8), (1, 2, 4, 8), (1, 2, 4, 8, 12, 24)])
def test_night_that_is_entered_while_importing_is_published(tmp_path, offsets):
    (tmp_path / "case.m").write_text(CASE.format(cost_per_mwh=30))
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,20\n")
    write_grid_directory(tmp_path, "case.m", generator_ramps="ramps.csv")
    outputs_mw = []
    with LocalSolver(read_grid_directory(tmp_path, process_count=1), 1) as solver:
        for index in range(6, 26):
            rows = [f"{5 * each},bus.2,{-SURPLUS_MVAR[min(index + each, 39)]}" for each in (0, *offsets)]
            table = "\n".join(["offset_minutes,element,q_mvar", *rows]).encode()
            files = solver.solve_forecast(parse_forecast(table, solver.index))
            assert json.loads(files["summary.json"])["look_ahead_minutes"] > 0, index
            outputs_mw.append(pd.read_parquet(io.BytesIO(files["generators.parquet"])).p_mw[1])
    assert outputs_mw[0] < 1
    assert outputs_mw[-1] > 60


@pytest.mark.parametrize(
    ("prices", "expected"),
    [
        ([[-500, 30], [-20, 30], [-40, 30], [-50, 30]], []),
        ([[0, 30], [-200, 30], [-100, 30], [0, 30]], [1]),
        ([[0, 30], [0, 30], [-100, 30], [-100, 30], [-900, 30]], [2, 3]),
        ([[0, 30], [-200, 900], [-200, 900], [0, 30]], []),
    ],
)
def test_only_an_advisory_surplus_starts_a_search(prices, expected):
    levels = compute_surplus_levels(np.array(prices, float), DEFAULT_OPTIONS, is_suspected=False)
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
