"""Under ``[shortage]``, a feeder that cannot meet its limits costs no other feeder its setpoints."""

import json

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.solver.interface import InfeasibleError
from testbed.grids import write_grid_directory
from tests.solver.test_excess_prices import read_rows

TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.01 0.99; 2 1 0 0 0 0 1 1 0 115 1 1.1 0.9; 3 1 20 5 0 0 1 1 0 115 1 1.1 0.9];
mpc.gen = [1 0 0 100 -100 1 100 1 150 0];
mpc.branch = [1 2 0.002 0.012 0 0 0 0 0 0 1 -30 30; 1 3 0.002 0.012 0 0 0 0 0 0 1 -30 30];
mpc.gencost = [2 0 0 2 35 0];
"""
FEEDER = """New Circuit.example basekv=12.47 bus1=head mvasc3=250 mvasc1=250
New Linecode.wire nphases=3 r1=0.2 x1=0.4 r0=0.5 x0=1.2 c1=0 c0=0 units=km normamps=600
New Line.trunk bus1=head bus2=town linecode=wire length=2 units=km
New Load.town bus1=town kv=12.47 kw=1000 kvar=300
New Transformer.boost buses=[town top] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01 %loadloss=0.001
New RegControl.boost transformer=boost winding=2 vreg=120 band=2 ptratio=60
New Line.branch bus1=top bus2=farm linecode=wire length=7 units=km
New Load.farm bus1=farm kv=12.47 kw=1400 kvar=400
{commands}
Set VoltageBases=[12.47]
CalcVoltageBases
"""
EMERGENCY = {"emergency_limits": {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.25}}
SHORTAGE = {"shortage": {}}
HEADER = "feeder,element,scale,setting,voltage_min_pu,voltage_max_pu\n"
HIGH_SUPPLY = ",bus.1,,,1.04,1.05\nf,load.*,0.2,,,\nf,transformer.boost,,1.075,,\n"
LOW_SUPPLY = ",bus.1,,,0.9,0.97\nf,load.*,0.2,,,\nf,transformer.boost,,0.91875,,\n"
COLLAPSING_LOADS = ["vminpu=0 vlowpu=0", "vminpu=0 vlowpu=0 conn=delta", "vminpu=0.5"]


def create_grid(directory, commands="", **settings):
    """Feeder ``f`` at bus 2 has ``commands``, and feeder ``healthy`` is at bus 3."""
    (directory / "case.m").write_text(TRANSMISSION)
    (directory / "f.dss").write_text(FEEDER.format(commands=commands))
    (directory / "healthy.dss").write_text(FEEDER.format(commands="BatchEdit Load..* kw=100 kvar=20"))
    rows = [{"feeder": name, "bus": bus, "model": f"{name}.dss"} for name, bus in (("f", 2), ("healthy", 3))]
    write_grid_directory(directory, "case.m", rows, **settings)
    return read_grid_directory(directory, process_count=1)


def solve_sequence(grid, *tables):
    """Return the verified files of consecutive forecasts."""
    results = []
    with LocalSolver(grid, 1) as solver:
        for rows in tables:
            forecast = parse_forecast((HEADER + rows).encode(), solver.index)
            results.append(solver.solve_forecast(forecast))
            assert verify_result(grid, forecast, results[-1]).passed
    return results


def read_summary(files):
    return json.loads(files["summary.json"])


def read_shed_fractions(files):
    return {row["feeder"]: row["fraction"] for row in read_rows(files, "shedding.parquet")}


def read_voltages(files, feeder="f"):
    return np.array([row["vm_pu"] for row in read_rows(files, "nodes.parquet") if row["feeder"] == feeder])


@pytest.mark.parametrize(("rows", "supply_pu"), [(HIGH_SUPPLY, 1.04), (LOW_SUPPLY, 0.97)])
def test_excess_that_the_network_forces_is_published_at_its_minimum(tmp_path, rows, supply_pu):
    *forced, ordinary = solve_sequence(create_grid(tmp_path, **EMERGENCY, **SHORTAGE), rows, rows, "f,load.*,0.2,,,\n")
    for files in forced:
        assert (read_summary(files)["emergency_feeders"], read_shed_fractions(files)) == (["f"], {})
        assert read_rows(files, "buses.parquet")[0]["vm_pu"] == pytest.approx(supply_pu, abs=1e-5)
    assert not read_summary(ordinary)["degraded"]


def test_undervoltage_that_shedding_removes_is_not_published(tmp_path):
    (files,) = solve_sequence(create_grid(tmp_path, **EMERGENCY, **SHORTAGE), ",bus.1,,,0.9,0.92\nf,load.*,1.5,,,\n")
    assert (read_summary(files)["emergency_feeders"], read_shed_fractions(files).keys()) == ([], {"f"})


@pytest.mark.parametrize(("rows", "direction"), [(HIGH_SUPPLY, "lower"), (LOW_SUPPLY, "higher")])
def test_forced_excess_without_shortage_is_the_cause(tmp_path, rows, direction):
    with pytest.raises(InfeasibleError, match=f"feeder f: .* bus 2 can go no {direction}") as raised:
        solve_sequence(create_grid(tmp_path, **EMERGENCY), rows)
    assert raised.value.violations.keys() == {"f"}


@pytest.mark.parametrize(
    ("commands", "rows"),
    [
        ("", HIGH_SUPPLY),
        ("", LOW_SUPPLY),
        ("New Load.export bus1=farm kv=12.47 kw=-100 kvar=0", "f,load.export,150,,,\n"),
        ("New PVSystem.roof bus1=town kv=12.47 pmpp=50 kva=50", "f,transformer.boost,,1.1,,\n"),
    ],
)
def test_feeder_without_an_operating_point_is_de_energised(tmp_path, commands, rows):
    *failing, ordinary = solve_sequence(create_grid(tmp_path, commands, **SHORTAGE), rows, rows, "f,load.*,0.2,,,\n")
    for files in failing:
        summary = read_summary(files)
        assert (read_shed_fractions(files), summary["unserved_mw_by_cause"].keys()) == ({"f": 1}, {"feeder_limits"})
        assert any(warning.endswith("are de-energised: f") for warning in summary["warnings"])
        assert not read_voltages(files).any()
        assert read_voltages(files, "healthy").min() > 0.95
        assert not any(row["energised"] for row in read_rows(files, "ders.parquet"))
    assert not read_summary(ordinary)["degraded"]


def test_release_check_refuses_a_de_energised_feeder_without_shortage(tmp_path):
    (files,) = solve_sequence(create_grid(tmp_path, **SHORTAGE), "f,transformer.boost,,1.1,,\n")
    grid = create_grid(tmp_path)
    with LocalSolver(grid, 1) as solver:
        forecast = parse_forecast(f"{HEADER}f,transformer.boost,,1.1,,\n".encode(), solver.index)
    assert not verify_result(grid, forecast, files).passed


@pytest.mark.parametrize("properties", COLLAPSING_LOADS)
@pytest.mark.parametrize(("settings", "lowest_pu"), [(EMERGENCY, 0.9), ({}, 0.95)])
def test_collapsed_feeder_sheds_what_it_must(tmp_path, properties, settings, lowest_pu):
    grid = create_grid(tmp_path, f"BatchEdit Load..* {properties}", **settings, **SHORTAGE)
    scales = (9, 25, 0.2, 60, 1000)
    for scale, files in zip(scales, solve_sequence(grid, *(f"f,load.*,{each},,,\n" for each in scales)), strict=True):
        assert read_shed_fractions(files).keys() == ({"f"} if scale > 1 else set())
        # It stops shedding at its emergency limit, or where the price of the excess equals that of the load.
        assert scale < 1 or lowest_pu - 1e-6 < read_voltages(files).min() < 0.951


@pytest.mark.parametrize("seed", range(12))
def test_random_feeder_state_costs_no_other_load(tmp_path, seed):
    rng = np.random.default_rng(seed)
    properties, settings = rng.choice([*COLLAPSING_LOADS, "model=1", "model=2"]), EMERGENCY if seed % 2 else {}
    grid = create_grid(tmp_path, f"BatchEdit Load..* {properties}", **settings, **SHORTAGE)
    tables = [
        f",bus.1,,,{supply_pu},{supply_pu + 0.005}\nf,load.*,{10 ** rng.uniform(-1, 2)},,,\n"
        f"f,transformer.boost,,{1 + 0.00625 * rng.integers(-16, 17)},,\n"
        for supply_pu in rng.uniform(0.96, 1.04, 4)
    ]
    for files in solve_sequence(grid, *tables):
        assert read_shed_fractions(files).keys() <= {"f"}
        assert read_voltages(files, "healthy").min() > 0.95


@pytest.mark.parametrize("load_kw", [162, 164, 165])
def test_emergency_rating_is_met_by_exceeding_a_normal_voltage_limit(tmp_path, load_kw):
    commands = f"Edit Line.branch normamps=6 length=3\nEdit Load.farm kw={load_kw} kvar=52 vminpu=0.8 vmaxpu=1.2"
    grid = create_grid(tmp_path, commands, **EMERGENCY, optimize_discrete_controls=True)
    (files,) = solve_sequence(grid, "f,transformer.boost,,1.0625,,\n")
    assert read_summary(files)["emergency_feeders"] == []
    assert {row["limit"] for row in read_rows(files)} == {"current_max", "voltage_max"}


@pytest.mark.parametrize("properties", COLLAPSING_LOADS)
def test_collapse_without_shortage_is_named_after_one_run(tmp_path, properties):
    def check_iteration(report):
        assert report.iteration < 60

    with LocalSolver(create_grid(tmp_path, f"BatchEdit Load..* {properties}", **EMERGENCY), 1) as solver:
        for scale in (9, 12, 16):
            forecast = parse_forecast(f"{HEADER}f,load.*,{scale},,,\n".encode(), solver.index)
            with pytest.raises(InfeasibleError, match="feeder f has no stable power flow"):
                solver.solve_forecast(forecast, observe_iteration=check_iteration)
