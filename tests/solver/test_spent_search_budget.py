"""A spent search budget must not publish violations that a feasible case avoids."""

import json
from dataclasses import replace
from types import SimpleNamespace

import numpy as np

from tdopf.formats.grid.directory import read_grid_directory
from tdopf.solver.master.load_sides import compare_with_band
from tdopf.solver.protocol import Reply
from testbed.grids import write_grid_directory
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_excess_prices import read_rows
from tests.solver.test_search_budget import DEFAULT_OPTIONS, create_band_case, index_grid, parse_forecast, solve_grid
from tests.support.known_failures import mark_known_failure
from tests.support.solving import assert_results_close

OVERLOADED_FEEDER = """New Circuit.x basekv=12.47 mvasc3=1e4 mvasc1=1e4
New Line.l bus1=sourcebus bus2=end length=0.1 normamps=0.4
New Load.l bus1=end kv=12.47 kw=10 pf=1 vminpu=0.6 vmaxpu=1.5
Set VoltageBases=[12.47]
CalcVoltageBases
"""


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


@mark_known_failure("the search's own iteration limit replaces that of the budget")
def test_band_search_that_the_budget_interrupts_restores_the_first_solution(tmp_path):
    """Feeder ``b`` has an excess and no load near a band, so the budget applies to the search."""
    create_band_case(tmp_path)
    table = b"feeder,element,scale,cost_per_mwh\nf,load.*,1.17\n,gen.1,,300\n"
    (tmp_path / "b.dss").write_text(OVERLOADED_FEEDER)
    write_grid_directory(tmp_path, "case.m", [{"feeder": name, "bus": 1, "model": f"{name}.dss"} for name in "fb"])
    grid = set_limits(read_grid_directory(tmp_path, process_count=1))

    def solve_with_budget(iteration_budget):
        options = replace(DEFAULT_OPTIONS, search_work_limit=iteration_budget * len(grid.feeders))
        files = solve_grid(grid, parse_forecast(table, index_grid(grid)), process_count=1, options=options)
        return files, json.loads(files["summary.json"])["master_iterations"]

    (first_files, first_count), (full_files, full_count) = solve_with_budget(0), solve_with_budget(10_000)
    assert [{row["feeder"] for row in read_rows(files)} for files in (first_files, full_files)] == [{"b", "f"}, {"b"}]
    assert full_count > first_count + 1
    for iteration_budget in range(first_count + 1, full_count):
        files, iteration_count = solve_with_budget(iteration_budget)
        assert iteration_count == iteration_budget
        assert_results_close(files, first_files)
