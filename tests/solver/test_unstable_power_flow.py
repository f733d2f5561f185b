"""The release check refuses a feeder's unstable power flow, and no stable one."""

import json
from contextlib import nullcontext

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.results.pipeline import VerificationError
from tdopf.solver.interface import SolveError
from tdopf.solver.master import run
from testbed.grids import write_grid_directory
from tests.solver.test_excess_prices import read_rows
from tests.solver.test_load_below_its_edge import CASE
from tests.solver.test_verdict_causes import read_fixture, solve_table

FEEDER = """New Circuit.c basekv=12.47 mvasc3=1e4 mvasc1=1e4
New Line.main bus1=sourcebus bus2=town r1=0.2 x1=2 r0=0.2 x0=2 c1=0 c0=0 length={length} normamps=2000
{commands}
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
"""
PV_SYSTEM = "New PVSystem.p bus1=town kv=12.47 kva=15000 pmpp=12000 irradiance=0.1"
COMPENSATED_LOAD = """New Load.l bus1=town kv=12.47 kw=100 pf=1 vminpu=0.7 vmaxpu=2
New Capacitor.c bus1=town kv=12.47 kvar=3000"""


def create_grid(directory, length, commands, **settings):
    (directory / "case.m").write_text(CASE.replace("2 1 10 0", "2 1 50 0"))
    (directory / "f.dss").write_text(FEEDER.format(length=length, commands=commands))
    rows = [{"feeder": "f", "bus": 1, "model": "f.dss", "source_ratio": 0.98}]
    write_grid_directory(directory, "case.m", rows, **settings)
    return read_grid_directory(directory, process_count=1)


@pytest.mark.parametrize(
    ("commands", "element", "p_mw"), [(PV_SYSTEM, "pvsystem.p", 8.2), (COMPENSATED_LOAD, "load.l", 5.4)]
)
def test_lower_branch_within_the_voltage_limits_is_refused(tmp_path, monkeypatch, commands, element, p_mw):
    monkeypatch.setattr(run, "_DERATING_LIMIT", 0)
    with pytest.raises(VerificationError, match=f"{element}: voltage_stability"):
        solve_table(create_grid(tmp_path, 10, commands), f"feeder,element,p_mw\nf,{element},{p_mw}\n")


def test_upper_branch_near_the_loadability_limit_is_published(tmp_path):
    assert solve_table(create_grid(tmp_path, 10, PV_SYSTEM), "feeder,element,p_mw\nf,pvsystem.p,7.2\n")


def test_export_beyond_the_loadability_limit_is_curtailed(tmp_path):
    grid = create_grid(tmp_path, 10, PV_SYSTEM)
    for p_mw in (8, 8.2, 8.4):
        files = solve_table(grid, f"feeder,element,p_mw\nf,pvsystem.p,{p_mw}\n")
        assert 7200 < read_rows(files, "ders.parquet")[0]["p_kw"] < 7900


def test_load_beyond_the_loadability_limit_is_shed(tmp_path):
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}
    grid = create_grid(tmp_path, 10, COMPENSATED_LOAD, emergency_limits=limits, shortage={})
    (row,) = read_rows(solve_table(grid, "feeder,element,p_mw\nf,load.l,5.6\n"), "shedding.parquet")
    assert (row["feeder"], 0 < row["fraction"] < 0.15) == ("f", True)


@pytest.mark.parametrize("rating", ["kv=12.47 kw=10", "kv=24.94 kw=40"])
def test_singular_pivot_of_a_balanced_floating_neutral_is_no_instability(tmp_path, rating):
    commands = f"New Load.l bus1=town.1.2.3.4 kv=12.47 kw=900 pf=0.95\nNew Load.z bus1=town model=2 {rating}"
    grid = create_grid(tmp_path, 1, commands)
    for percent in range(50, 130, 10):
        assert solve_table(grid, f"feeder,element,scale\nf,load.l,{percent / 100}\n")


def test_negative_pivot_at_a_series_resonance_is_no_instability(tmp_path):
    commands = """New Capacitor.series bus1=town bus2=middle kv=12.47 kvar=77750
        New Line.far bus1=middle bus2=end r1=0.001 x1=2 r0=0.001 x0=2 c1=0 c0=0 length=1
        New Line.loop bus1=sourcebus bus2=end r1=0.2 x1=2 r0=0.2 x0=2 c1=0 c0=0 length=1
        New Load.l bus1=middle kv=12.47 kw=900 pf=0.95"""
    assert solve_table(create_grid(tmp_path, 1, commands), "feeder,element,scale\nf,load.l,1\n")


def test_nominal_load_after_a_collapse_is_not_degraded():
    with LocalSolver(read_fixture("unstable-power-flow"), 1) as solver:
        for scale in (5.5, 9, 5.5, 4, 3, 2, 1):
            table = f"feeder,element,scale\nf0,load.*,{scale}\nf1,load.*,1.87\n"
            with pytest.raises(SolveError) if scale == 9 else nullcontext():
                files = solver.solve_forecast(parse_forecast(table.encode(), solver.index))
    assert not json.loads(files["summary.json"])["degraded"]
