"""A spent search budget must not publish violations that a feasible case avoids."""

import json
from dataclasses import replace
from types import SimpleNamespace

import numpy as np

from tdopf.solver.master.load_sides import compare_with_band
from tdopf.solver.protocol import Reply
from tests.solver.test_search_budget import DEFAULT_OPTIONS, create_band_case, index_grid, parse_forecast, solve_grid


def test_feasible_case_is_not_degraded(tmp_path):
    grid, _ = create_band_case(tmp_path)
    forecast = parse_forecast(b"feeder,element,scale,cost_per_mwh\nf,load.*,1.18\n,gen.1,,10\n", index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1, options=replace(DEFAULT_OPTIONS, search_work_limit=28))
    assert not json.loads(files["summary.json"])["degraded"]


def test_band_search_is_omitted_if_it_cannot_remove_every_excess():
    replies = np.zeros((2, len(Reply)))
    replies[:, Reply.EXCEEDED_GROUP_COUNT] = replies[0, Reply.BAND_PORT_COUNT] = 1
    iteration_count = DEFAULT_OPTIONS.search_work_limit // len(replies)
    iterate = SimpleNamespace(replies=replies, options=DEFAULT_OPTIONS, iteration_count=iteration_count)
    assert not compare_with_band(iterate, DEFAULT_OPTIONS, None)
