"""A load on a jump of its model is published with the power of one side."""

import json

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.results.pipeline import VerificationError
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.feeder.subproblem import Subproblem
from tdopf.solver.interface import FeederStateLostError
from tdopf.solver.master import two_stage
from tdopf.solver.master.refinement import refine_solution
from testbed.grids import write_grid_directory
from tests.solver.test_degraded_results import set_limits
from tests.support.solving import RecordingPool

FIXED_VOLTAGE_BUS = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1 1; 2 1 1 0 0 0 1 1 0 69 1 1.1 0.9];
mpc.gen = [1 0 0 100 -100 1 100 1 100 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""
# Above vmaxpu the load draws less P, but also supplies less Q, which lowers its voltage.
FEEDER = """New Circuit.example basekv=12.47 mvasc3=1e5 mvasc1=1e5
New Line.main bus1=sourcebus bus2=town r1=0.01 x1=8 r0=0.01 x0=8 c1=0 c0=0 length=1
New Load.town bus1=town kv=12.47 kw=5000 kvar=-1200 model=4 cvrwatts=0.8 cvrvars=3 vmaxpu={edge_pu}
Set VoltageBases=[12.47] MaxIterations=100
CalcVoltageBases
Edit Vsource.source pu=0.97
"""


def create_grid(directory, bus_limits_pu, price_per_mwh, commands=""):
    """At a bus voltage from 0.999 to 1.003 pu, neither side of the load's edge at 1.031 pu has a power flow."""
    case = FIXED_VOLTAGE_BUS.replace("69 1 1 1;", "69 1 {1} {0};".format(*bus_limits_pu))
    (directory / "case.m").write_text(case.replace("2 30 0", f"2 {price_per_mwh} 0"))
    (directory / "f.dss").write_text(FEEDER.format(edge_pu=1.031) + commands)
    write_grid_directory(directory, "case.m", [{"feeder": "f", "bus": 1, "model": "f.dss", "source_ratio": 1}])
    return read_grid_directory(directory, process_count=1)


@pytest.mark.parametrize("edge_pu", [1.030, 1.031])
def test_load_without_a_power_flow_on_either_side_is_refused_by_name(tmp_path, edge_pu):
    grid = create_grid(tmp_path, (1, 1), 30, f"Edit Load.town vmaxpu={edge_pu}")
    run, confinement = (pool := RecordingPool(grid)).solve_grid().statistics.solve_path
    assert int(run.removeprefix("cold:converged:")) <= 30
    assert confinement.startswith("loads_confined:rejected")
    np.testing.assert_allclose(np.sort(abs(pool.solvers[0].get_solution().voltage_pu))[-3:], edge_pu, atol=1e-4)
    with pytest.raises(VerificationError, match=r"failed: feeder f, load\.town: load_jump"):
        solve_grid(grid, None, process_count=1)


def assert_load_is_on_side(files, is_above):
    (p_mw,) = np.array(decode_table(files["boundaries.parquet"])["p_mw"])
    assert p_mw == pytest.approx(5 if is_above else 5 * 1.031**0.8, abs=0.002)  # The line's losses.
    distance_pu = np.max(decode_table(files["nodes.parquet"])["vm_pu"]) - 1.031
    assert 1e-6 < (distance_pu if is_above else -distance_pu) < 1e-5


@pytest.mark.parametrize("connection", ["wye", "delta"])
@pytest.mark.parametrize(
    ("bus_limits_pu", "price_per_mwh", "is_above"), [((0.95, 1), -30, False), ((1, 1.05), 30, True)]
)
def test_load_moves_to_the_side_that_the_bus_limits_admit(tmp_path, connection, bus_limits_pu, price_per_mwh, is_above):
    grid = create_grid(tmp_path, bus_limits_pu, price_per_mwh, f"Edit Load.town conn={connection}")
    with LocalSolver(grid, 1) as solver:
        for is_warm in (False, True):
            assert_load_is_on_side(files := solver.solve_forecast(None), is_above)
            assert json.loads(files["summary.json"])["warm_started"] == is_warm


def test_load_stays_on_its_side_beyond_a_priced_voltage_limit(tmp_path):
    table = b"feeder,element,voltage_min_pu,voltage_max_pu\nf,limits,0.9,1.02\n"
    with LocalSolver(set_limits(create_grid(tmp_path, (1, 1.05), 30)), 1) as solver:
        assert_load_is_on_side(solver.solve_forecast(parse_forecast(table, solver.index)), is_above=True)


def test_checkpoints_and_the_warm_start_of_a_confined_feeder_can_be_imported(tmp_path):
    pool = RecordingPool(grid := create_grid(tmp_path, (1, 1.05), 30))
    assert pool.solve_grid().statistics.solve_path[-1].startswith("loads_confined:converged")
    solver = FeederSolver(feeder := grid.feeders[0])
    for command, rows, expected in pool.exchanges:
        np.testing.assert_array_equal(solver.execute_command(command, rows[0]), expected[0])
        state, solver = solver.export_state(), FeederSolver(feeder)
        solver.import_state(state)
    formulation, warm_start = Formulation(feeder), solver.get_warm_start()
    assert Subproblem(formulation, formulation.build_problem(feeder.conditions, 1.0), 1.0).import_iterate(warm_start)


def test_lost_state_repeats_the_run_before_the_refinements(tmp_path, monkeypatch):
    grid, errors = create_grid(tmp_path, (1, 1.05), 30), [FeederStateLostError()]
    expected = RecordingPool(grid).solve_grid()

    def refine_and_lose_state(*arguments, **options):
        refine_solution(*arguments, **options)
        if errors:
            raise errors.pop()

    monkeypatch.setattr(two_stage, "refine_solution", refine_and_lose_state)
    result, path = RecordingPool(grid).solve_grid(), expected.statistics.solve_path
    assert result.statistics.solve_path == (*path, "cold:state_lost:0", *path)
    assert result.warm_start == expected.warm_start


# Its voltage minimum needs a bus voltage at which the other feeder's load is on its jump.
NEIGHBOUR = """New Circuit.b basekv=12.47 mvasc3=1e5 mvasc1=1e5
New Line.main bus1=sourcebus bus2=town r1=0.4115 x1=0.01 r0=0.4115 x0=0.01 c1=0 c0=0 length=1 normamps=9000
New Load.town bus1=town kv=12.47 kw=20000 kvar=0 model=2
New Load.near bus1=sourcebus kv=12.47 kw=40000 kvar=0 model=2
Set VoltageBases=[12.47]
CalcVoltageBases
"""


@pytest.mark.parametrize("has_emergency_limits", [False, True])
def test_load_moves_to_the_side_that_meets_the_normal_limits(tmp_path, has_emergency_limits):
    create_grid(tmp_path, (0.95, 1.05), 30)
    (tmp_path / "b.dss").write_text(NEIGHBOUR)
    feeders = [{"feeder": name, "bus": 1, "model": f"{name}.dss", "source_ratio": 1} for name in "fb"]
    write_grid_directory(tmp_path, "case.m", feeders)
    grid = read_grid_directory(tmp_path, process_count=1)
    files = solve_grid(set_limits(grid) if has_emergency_limits else grid, None, process_count=1)
    assert not json.loads(files["summary.json"])["degraded"]


CAPACITOR = """New Capacitor.c bus1=town kv=12.47 kvar=150 states=[0]
New CapControl.c capacitor=c element=line.main type=voltage ptratio=60 on=100 off=140"""


def test_capacitor_closes_if_no_power_flow_exists_while_it_is_open(tmp_path):
    create_grid(tmp_path, (1, 1), 30, CAPACITOR)
    (path := tmp_path / "grid.toml").write_text(f"optimize_discrete_controls = true\n{path.read_text()}")
    files = solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)
    assert decode_table(files["devices.parquet"])["setting"].to_pylist() == [1]
