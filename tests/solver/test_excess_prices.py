"""What the price of an excess dispatches, and what it must not."""

import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import VIOLATIONS_FILE, decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.element_index import index_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.solver.feeder.solver import FeederSolver
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.serial_pool import SerialPool
from testbed.degraded_optimality import COST_TOLERANCE, compare_degraded_with_oracle
from testbed.grids import write_grid_directory

# The cheap generator is remote. The expensive one can raise the feeders' voltage by displacing it.
TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 69 1 1.05 0.95; 2 1 {load_mw} 20 0 0 1 1 0 69 1 1.05 0.95];
mpc.gen = [1 0 0 100 -100 1 100 1 200 0; 2 0 0 20 -20 1 100 1 100 0];
mpc.branch = [1 2 0.02 0.08 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 20 0; 2 0 0 2 200 0];
"""
FEEDER = """New Circuit.example basekv=12.47 mvasc3=200 mvasc1=200
New Line.main bus1=sourcebus bus2=town r1=0.3 x1=0.6 r0=0.6 x0=1.8 length=1 normamps=600
New Load.town bus1=town kv=12.47 kw=4000 pf=0.97 vminpu=0.8 vmaxpu=1.2
New Transformer.service phases=1 buses=[town.1 house.1] kvs=[7.2 0.24] kvas=[25 25] xhl=1.5
New Load.house phases=1 bus1=house.1 kv=0.24 kw=20 pf=0.98 vminpu=0.8 vmaxpu=1.2
{commands}
Set VoltageBases=[12.47 0.41569]
CalcVoltageBases
"""
LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.5}


def create_grid(directory, commands=("",), load_mw=80, **prices):
    """Return a grid with a feeder f0, f1, ... for each of ``commands``."""
    (directory / "case.m").write_text(TRANSMISSION.format(load_mw=load_mw))
    for index, each in enumerate(commands):
        (directory / f"f{index}.dss").write_text(FEEDER.format(commands=each))
    rows = [{"feeder": f"f{index}", "bus": 2, "model": f"f{index}.dss"} for index in range(len(commands))]
    write_grid_directory(directory, "case.m", rows, emergency_limits=LIMITS | prices)
    return read_grid_directory(directory, process_count=1)


def solve_table(grid, table):
    return solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)


def read_rows(files, name=VIOLATIONS_FILE):
    return decode_table(files[name]).to_pylist() if name in files else []


@pytest.mark.parametrize(("scale", "exceeds_emergency"), [(1.7, False), (2.4, True)])
def test_small_overload_does_not_redispatch_the_region(tmp_path, scale, exceeds_emergency):
    files = solve_table(create_grid(tmp_path), f"feeder,element,scale\nf0,load.house,{scale}\n")
    (row,) = read_rows(files)
    assert (row["element"], row["exceeds_emergency"]) == ("transformer.service", exceeds_emergency)
    assert read_rows(files, "generators.parquet")[1]["p_mw"] < 1e-3
    assert read_rows(files, "buses.parquet")[1]["price_per_mwh"] < 22


def test_rating_that_is_barely_met_or_missed_needs_no_recovery(tmp_path):
    grid, met, missed = create_grid(tmp_path), 1.0, 1.7
    with LocalSolver(grid, process_count=1) as solver:
        for _ in range(18):
            scale = (met + missed) / 2
            forecast = parse_forecast(f"feeder,element,scale\nf0,load.house,{scale}\n".encode(), solver.index)
            for warm_start in (solver.warm_start, None):
                solver.warm_start = warm_start
                summary = json.loads(solver.solve_forecast(forecast)["summary.json"])
                assert summary["master_iterations"] <= 40
            met, missed = (met, scale) if summary["degraded"] else (scale, missed)
    assert 1.2 < met < missed < 1.5


def test_degraded_feeders_do_not_push_a_neighbour_beyond_its_limits(tmp_path):
    table = "feeder,element,voltage_min_pu,voltage_max_pu\nf0,limits,0.9,0.98\n"
    table += "".join(f"f{index},limits,1.15,1.2\n" for index in (1, 2, 3))
    files = solve_table(create_grid(tmp_path, [""] * 4, load_mw=10), table)
    assert {row["feeder"] for row in read_rows(files)} == {"f1", "f2", "f3"}
    assert ("f0", "voltage_max") in {(row["feeder"], row["limit"]) for row in read_rows(files, "limits.parquet")}


@pytest.mark.parametrize(("prices", "is_degraded"), [({}, False), ({"overload_price_per_mvah": 100}, True)])
def test_der_prevents_an_overload_if_it_costs_less_than_the_price(tmp_path, prices, is_degraded):
    grid = create_grid(tmp_path, ["New Generator.diesel bus1=town kv=12.47 kw=2000 pf=1"], **prices)
    table = "feeder,element,rating_scale,cost_per_mwh\nf0,generator.diesel,,400\n"
    with LocalSolver(grid, process_count=1) as solver:
        assert not read_rows(solver.solve_forecast(parse_forecast(table.encode(), solver.index)))
        derated = parse_forecast(f"{table}f0,line.main,0.25,\n".encode(), solver.index)
        for warm_start in (solver.warm_start, None):
            solver.warm_start = warm_start
            assert bool(read_rows(solver.solve_forecast(derated))) == is_degraded


def test_checkpoint_restores_the_bands_and_the_emergency_limits(tmp_path):
    grid = create_grid(tmp_path, ["Edit Load.house kw=48"])
    (feeder,) = grid.feeders

    def create_solver():
        solver = FeederSolver(feeder)
        solver.begin_case(replace(feeder.conditions, voltage_min_pu=1.03), None, EmergencyLimits(**LIMITS))
        return solver

    class RestoringPool(SerialPool):
        standby = create_solver()

        def exchange(self, command, rows):
            expected = self.standby.execute_command(command, rows[0])
            replies = super().exchange(command, rows)
            np.testing.assert_array_equal(replies[0], expected)
            self.standby = create_solver()
            self.standby.import_state(self.solvers[0].export_state())
            return replies

    solve_two_stage(grid.header.transmission, [feeder.name], [2], RestoringPool([create_solver()]))


@pytest.mark.parametrize("seed", [1, 8, 311])
def test_result_is_the_optimum_of_the_priced_problem(tmp_path, seed):
    comparison = compare_degraded_with_oracle(tmp_path, seed)
    assert comparison.violation_count > 0
    assert max(abs(comparison.cold_start_gap), abs(comparison.objective_gap)) <= COST_TOLERANCE


LATERAL = """New Line.lateral bus1=town bus2=pole r1=0.01 x1=0.01 r0=0.01 x0=0.01 c1=0 c0=0 length=1
New Transformer.pole buses=[pole drop] kvs=[12.47 0.41569] kvas=[500 500] xhl=1
New Line.drop bus1=drop bus2=farm r1=0.2 x1=0.02 r0=0.2 x0=0.02 c1=0 c0=0 length=1
New Load.farm bus1=farm kv=0.41569 kw=50 kvar=10 vminpu=0.8"""


@pytest.mark.parametrize("commands", [LATERAL, f"{LATERAL}\nEdit Load.town kw=1\nEdit Load.house kw=1"])
def test_undervoltage_of_a_small_load_does_not_set_the_bus_price(tmp_path, commands):
    """The generator at 200 $/MWh could raise the voltage of the 50 kW, in a large feeder or in one of its own."""
    grid, table = create_grid(tmp_path, [commands], load_mw=150), "feeder,element,voltage_min_pu\nf0,limits,{}\n"
    relaxed = solve_table(grid, table.format(0.9))
    files = solve_table(grid, table.format(min(row["vm_pu"] for row in read_rows(relaxed, "nodes.parquet")) + 0.0015))
    assert {row["element"].split(".")[1] for row in read_rows(files)} == {"farm"}
    assert read_rows(files, "generators.parquet")[1]["p_mw"] < 1e-3
    relaxed_price, price = (read_rows(each, "buses.parquet")[1]["price_per_mwh"] for each in (relaxed, files))
    assert relaxed_price < price < 1.5 * relaxed_price
