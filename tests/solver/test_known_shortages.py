"""Two-bus inputs that have broken a feeder's shedding, or the bounds of its unavoidable excesses."""

from contextlib import suppress

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.element_index import index_grid
from tdopf.solver.interface import InfeasibleError
from testbed.grids import write_grid_directory
from testbed.stressed_feeders import EMERGENCY_LIMITS
from tests.solver.test_emergency_bounds import FEEDER, solve_load
from tests.solver.test_excess_prices import read_rows

TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.05 0.85; 2 1 0 0 0 0 1 1 0 138 1 1.1 0.85];
mpc.gen = [1 0 0 {remote_mvar} -{remote_mvar} 1 100 1 {remote_mw} 0; 2 0 0 0 0 1 100 1 {local_mw} 0];
mpc.branch = [1 2 {resistance_pu} {reactance_pu} 0 {rating_mva} 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 {remote_offer} 0; 2 0 0 2 {local_offer} 0];
"""
DEFAULT_NETWORK = {
    "remote_mw": 100,
    "remote_mvar": 100,
    "remote_offer": 30,
    "local_mw": 0,
    "local_offer": 30,
    "resistance_pu": 0,
    "reactance_pu": 0.01,
    "rating_mva": 0,
}
CHEAP_REMOTE_UNIT = {"remote_mw": 200, "remote_offer": 2, "local_mw": 60, "local_offer": 45, "resistance_pu": 0.15}
REACTIVE_SHORTAGE = {"remote_mw": 200, "remote_mvar": 15, "reactance_pu": 0.05}


def format_feeder(load_kw, ohms, commands=""):
    load = f"Edit Load.town kw={load_kw} kvar={load_kw / 6} vminpu=0.6 vmaxpu=1.3"
    return FEEDER.format(ohms=ohms, amps=5000, commands=f"{load}\n{commands}")


LARGE, WEAK, SMALL_WEAK = format_feeder(20_000, 0.01), format_feeder(5000, 5), format_feeder(50, 500)
SMALL_WEAK_LOWEST_PU = 0.83  # It has 0.837 pu at a bus voltage of 1 pu.
SMALL_OVERVOLTAGE = format_feeder(50, 10, "Edit Transformer.head wdg=2 tap=1.13")


def create_grid(directory, feeders, network, *, has_shortage=True, bus_numbers=None):
    """The feeders are at bus 2, unless ``bus_numbers`` is given. ``network`` overrides ``DEFAULT_NETWORK``."""
    (directory / "case.m").write_text(TRANSMISSION.format(**DEFAULT_NETWORK | network))
    rows = []
    for index, (model, bus) in enumerate(zip(feeders, bus_numbers or [2] * len(feeders), strict=True)):
        (directory / f"f{index}.dss").write_text(model)
        rows.append({"feeder": f"f{index}", "bus": bus, "model": f"f{index}.dss"})
    settings = {"emergency_limits": EMERGENCY_LIMITS} | ({"shortage": {}} if has_shortage else {})
    write_grid_directory(directory, "case.m", rows, secondary_cost_scale=0, **settings)
    return read_grid_directory(directory, process_count=1)


def solve_cold(grid, load_mw, load_mvar=0):
    table = f"element,p_mw,q_mvar\nbus.2,{load_mw},{load_mvar}\n"
    return solve_grid(grid, parse_forecast(table.encode(), index_grid(grid)), process_count=1)


def get_lowest_voltage(files):
    return min((row["value"] for row in read_rows(files) if row["limit"] == "voltage_min"), default=1.0)


def test_cold_solve_with_spare_generation_is_published(tmp_path):
    """The load is about 65 MW of 260 MW. A warm solve publishes it, and so does a cold one with 20 MW more."""
    grid = create_grid(tmp_path, [WEAK, LARGE], CHEAP_REMOTE_UNIT | {"rating_mva": 40}, has_shortage=False)
    for load_mw in (37, 38, 39, 40, 42, 44):
        solve_cold(grid, load_mw)


def test_cold_solve_with_spare_generation_sheds_no_load(tmp_path):
    grid = create_grid(tmp_path, [WEAK, LARGE], CHEAP_REMOTE_UNIT | {"rating_mva": 40})
    for load_mw in (37, 38, 39, 40, 42, 44):
        assert not read_rows(solve_cold(grid, load_mw), "shedding.parquet")


def test_reactive_shortage_is_published_with_shed_load(tmp_path):
    grid = create_grid(tmp_path, [SMALL_WEAK, LARGE, LARGE], REACTIVE_SHORTAGE)
    for load_mvar in (9, 10, 11):
        assert read_rows(solve_cold(grid, 20, load_mvar), "shedding.parquet")


def test_reactive_shortage_does_not_deepen_an_undervoltage(tmp_path):
    grid = create_grid(tmp_path, [SMALL_WEAK, LARGE, LARGE], REACTIVE_SHORTAGE, has_shortage=False)
    for load_mvar in (7, 7.5):
        with suppress(InfeasibleError):
            assert get_lowest_voltage(solve_cold(grid, 20, load_mvar)) > SMALL_WEAK_LOWEST_PU


def test_congestion_beside_a_spare_unit_does_not_deepen_an_undervoltage(tmp_path):
    network = {"remote_mw": 200, "local_mw": 60, "local_offer": 280, "rating_mva": 150}
    grid = create_grid(tmp_path, [SMALL_WEAK, *[LARGE] * 6], network)
    for load_mw in (40, 45, 50):
        assert get_lowest_voltage(solve_cold(grid, load_mw)) > SMALL_WEAK_LOWEST_PU


def test_small_overvoltage_feeder_does_not_let_a_shortage_take_its_neighbour_beyond_its_limit(tmp_path):
    grid = create_grid(tmp_path, [format_feeder(20_000, 0.85), SMALL_OVERVOLTAGE, LARGE], {})
    ordinary_pu = get_lowest_voltage(solve_cold(grid, 20))
    if ordinary_pu < EMERGENCY_LIMITS["voltage_min_pu"]:
        pytest.fail(f"The feeder has {ordinary_pu} pu without a shortage.")
    for load_mw in (66, 70, 80):
        assert get_lowest_voltage(solve_cold(grid, load_mw)) > EMERGENCY_LIMITS["voltage_min_pu"] - 0.005


def test_undervoltage_and_overvoltage_at_adjacent_buses_shed_no_load_beside_a_spare_unit(tmp_path):
    network = {"remote_mw": 60, "local_mw": 50, "local_offer": 400}
    feeders = [format_feeder(15_000, 1.5), format_feeder(15_000, 0.1, "Edit Transformer.head wdg=2 tap=1.11")]
    grid = create_grid(tmp_path, feeders, network, bus_numbers=[2, 1])
    for load_mw in (35, 40, 50):
        assert not read_rows(solve_cold(grid, load_mw), "shedding.parquet")


def test_negative_load_of_a_feeder_is_not_shed(tmp_path):
    """The net load is 3 MW, and the generator has 2 MW."""
    commands = "Edit Load.town model=1\nNew Load.export bus1=town kv=12.47 kw=-2000 kvar=0 vminpu=0.6 vmaxpu=1.3"
    grid = create_grid(tmp_path, [format_feeder(5000, 0.01, commands)], {"remote_mw": 2})
    (row,) = read_rows(solve_cold(grid, 0), "shedding.parquet")
    assert row["fraction"] == pytest.approx(0.2, rel=0.02)
    assert row["p_mw"] == pytest.approx(1, rel=0.02)


def test_deficit_at_the_emergency_limit_of_a_small_feeder_is_what_must_be_shed(tmp_path):
    """The largest feasible load is 74.3 MW."""
    network = {"remote_mw": 200, "resistance_pu": 0.08}
    with LocalSolver(create_grid(tmp_path, [format_feeder(50, 275)], network, has_shortage=False), 1) as solver:
        for load_mw in (76, 78, 80, 120):
            solver.warm_start = None
            deficit_mw = solve_load(solver, load_mw)[1]
            assert solve_load(solver, load_mw - 1.1 * deficit_mw)[0]
