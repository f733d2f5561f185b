"""A spent search budget must not publish violations that a feasible case avoids."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.grid.directory import read_grid_directory
from testbed.grids import write_grid_directory
from tests.solver.test_degraded_results import set_limits
from tests.solver.test_excess_prices import read_rows
from tests.solver.test_search_budget import DEFAULT_OPTIONS, create_band_case, index_grid, parse_forecast, solve_grid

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


@pytest.mark.parametrize("bus_number", [1, 2])
def test_excess_without_a_load_near_its_band_does_not_keep_another(tmp_path, bus_number):
    """On the bus of ``f``, the master compares the band. On another bus, ``f`` does so within the run."""
    create_band_case(tmp_path)
    table = b"feeder,element,scale,cost_per_mwh\nf,load.*,1.17\n,gen.1,,300\n"
    (tmp_path / "b.dss").write_text(OVERLOADED_FEEDER)
    feeders = [{"feeder": name, "bus": bus, "model": f"{name}.dss"} for name, bus in (("f", 1), ("b", bus_number))]
    write_grid_directory(tmp_path, "case.m", feeders)
    grid = set_limits(read_grid_directory(tmp_path, process_count=1))
    options = replace(DEFAULT_OPTIONS, search_work_limit=0)
    files = solve_grid(grid, parse_forecast(table, index_grid(grid)), process_count=1, options=options)
    assert {row["feeder"] for row in read_rows(files)} == {"b"}
    assert len(json.loads(files["summary.json"])["solve_path"]) == (2 if bus_number == 1 else 1)
