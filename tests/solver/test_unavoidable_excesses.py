"""Feeders that exceed an emergency limit by themselves."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.model.emergency_limits import ALLOWANCE_MARGIN_PU
from tdopf.results.pipeline import VerificationError
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.master import supply_voltages
from testbed.stressed_feeders import EMERGENCY_LIMITS, create_pocket_case, create_stressed_case
from tests.solver.test_emergency_bounds import (
    FIXED_BUS,
    REGULATOR,
    SHORTAGES,
    create_grid,
    create_shared_bus_grid,
    find_worst_row,
    solve_load,
)
from tests.solver.test_excess_prices import read_rows
from tests.support.known_failures import mark_known_failure


@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_unavoidable_undervoltage_without_a_shortage_is_published(tmp_path, settings):
    """The load is 32 MW of 100 MW, and the network can give the bus only 0.990 pu."""
    feeders = {"weak": {"commands": "Edit Load.town kw=12000 kvar=2000", "ohms": 2}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.2, **settings), 1) as solver:
        files, shed_mw = solve_load(solver, 20)
    assert files and shed_mw == 0


@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_unavoidable_overload_of_a_small_feeder_does_not_bound_its_bus_voltage(tmp_path, settings):
    """The bus is at 0.910 pu, and its minimum is 0.85 pu."""
    commands = "Edit Load.town kw=25 kvar=4 model=1 vminpu=0.7\nEdit Line.trunk normamps=0.5"
    feeders = {"small": {"commands": commands, "ohms": 0.3}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.15, **settings), 1) as solver:
        files = solver.solve_forecast(parse_forecast(b"element,p_mw\nbus.2,85\n", solver.index))
    assert sum(row["p_mw"] for row in read_rows(files, "shedding.parquet")) <= 0.025


@pytest.mark.parametrize(("ohms", "least_pu"), [(360, 0.878), (500, 0.837)])
@pytest.mark.parametrize("settings", SHORTAGES)
def test_shortage_does_not_deepen_the_undervoltage_of_a_small_feeder(tmp_path, settings, ohms, least_pu):
    """At a bus voltage of 1 pu, the feeder has ``least_pu``. A lower one would reduce its neighbour's draw."""
    feeders = {
        "weak": {"commands": "Edit Load.town kw=50 kvar=8.333", "ohms": ohms},
        "large": {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01},
    }
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **settings), 1) as solver:
        files, deficit_mw = solve_load(solver, 82)
    assert deficit_mw > 0 and bool(files) == bool(settings)
    assert not files or all(row["value"] > least_pu for row in read_rows(files) if row["limit"] == "voltage_min")


def test_unavoidable_undervoltage_of_a_small_feeder_causes_no_shedding(tmp_path):
    """The network can give the bus only 0.953 pu."""
    feeders = {"weak": {"commands": "Edit Load.town kw=500 kvar=83.33", "ohms": 45}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.6, **SHORTAGES[1]), 1) as solver:
        assert solve_load(solver, 15)[1] == 0


def test_shortage_at_a_low_bus_price_does_not_deepen_an_undervoltage(tmp_path):
    """At 0.974 pu, the generator is at its maximum, and the bus's price is only 186 $/MWh."""
    large = {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01}
    feeders = {"weak": {"commands": "Edit Load.town kw=300 kvar=50", "ohms": 90}, "large1": large, "large2": large}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders), 1) as solver:
        files = solve_load(solver, 62)[0]
    assert not files or read_rows(files, "buses.parquet")[1]["vm_pu"] > 1 - 2 * ALLOWANCE_MARGIN_PU


@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_congestion_at_a_low_bus_price_does_not_deepen_an_undervoltage(tmp_path, settings):
    """The generator has spare capacity. The feeder has 0.866 pu without the rating."""
    large = {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01}
    feeders = {"weak": {"commands": "Edit Load.town kw=300 kvar=50", "ohms": 90}, "large1": large, "large2": large}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **settings), 1) as solver:
        forecast = parse_forecast(b"element,p_mw,rating_mva\nbus.2,30,\nbranch.1,,68.5\n", solver.index)
        if settings:
            assert (
                find_worst_row(solver.solve_forecast(forecast), "voltage_min")["value"]
                > 0.866 - 2 * ALLOWANCE_MARGIN_PU
            )
        else:
            with pytest.raises(InfeasibleError, match="deficit"):
                solver.solve_forecast(forecast)


def test_congestion_does_not_deepen_an_undervoltage_upstream_of_it(tmp_path):
    """A lower voltage at bus 2, whose price is ordinary, would relieve the branch to bus 3."""
    create_stressed_case(1092).write_grid(tmp_path, is_short=True, emergency_limits=EMERGENCY_LIMITS)
    with pytest.raises(InfeasibleError, match="deficit"):
        solve_grid(read_grid_directory(tmp_path, process_count=1), None, process_count=1)


def solve_pocket_case(directory, seed, has_fixed_bus=False, **settings):
    """Return the lowest voltage of any feeder."""
    create_pocket_case(seed, has_fixed_bus=has_fixed_bus).write_grid(
        directory, emergency_limits=EMERGENCY_LIMITS, **settings
    )
    files = solve_grid(read_grid_directory(directory, process_count=1), None, process_count=1)
    return find_worst_row(files, "voltage_min")["value"]


@pytest.mark.parametrize("seed", [100003, 100008, 100025, 100035, 100052, 100077, 28])
def test_distant_congestion_does_not_deepen_an_undervoltage(tmp_path, seed):
    """The weak feeder is two to five branches from the pocket, whose load would fall with all voltages."""
    ordinary_pu = solve_pocket_case(tmp_path / "ample", seed, is_short=False)
    lowest_pu = solve_pocket_case(tmp_path / "short", seed, is_short=True, shortage={})
    assert lowest_pu > min(ordinary_pu, EMERGENCY_LIMITS["voltage_min_pu"]) - 2 * ALLOWANCE_MARGIN_PU


@pytest.mark.parametrize(
    "seed",
    [58, 69, 81, 118, pytest.param(29, marks=mark_known_failure("a small generator regulates the pocket's neighbour"))],
)
def test_distant_congestion_does_not_deepen_an_undervoltage_while_a_bus_is_at_its_limit(tmp_path, seed):
    """The island's voltages cannot rise together, but those between the weak feeder and the pocket can."""
    ordinary_pu = solve_pocket_case(tmp_path / "ample", seed, has_fixed_bus=True, is_short=False)
    lowest_pu = solve_pocket_case(tmp_path / "short", seed, has_fixed_bus=True, is_short=True, shortage={})
    assert lowest_pu > ordinary_pu - 2 * ALLOWANCE_MARGIN_PU


@pytest.mark.parametrize("seed", [100001, 100034])
def test_distant_congestion_that_only_an_emergency_excess_relieves_is_infeasible(tmp_path, seed):
    with pytest.raises(InfeasibleError, match="deficit"):
        solve_pocket_case(tmp_path, seed, is_short=True)


def test_release_check_refuses_an_undervoltage_that_a_shortage_has_deepened(tmp_path, monkeypatch):
    for name in ("find_short_buses", "find_buses_at_shedding_price"):
        monkeypatch.setattr(supply_voltages, name, lambda iterate, *_: np.zeros(iterate.problem.bus_count, bool))
    large = {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01}
    feeders = {"weak": {"commands": "Edit Load.town kw=50 kvar=8.333", "ohms": 500}, "large": large}
    with (
        LocalSolver(create_shared_bus_grid(tmp_path, feeders, **SHORTAGES[1]), 1) as solver,
        pytest.raises(VerificationError, match=r"feeder weak.*its bus sheds load"),
    ):
        solve_load(solver, 85)


def test_tap_minimizes_the_emergency_undervoltage_of_a_lateral(tmp_path):
    """The tap can give 0.825 pu. Holding it is cheaper at the default voltage price."""
    commands = f"""{REGULATOR}
New Line.lateral bus1=town bus2=far r1=2000 x1=2000 r0=2000 x0=2000 c1=0 c0=0 length=1
New Load.far bus1=far kv=12.47 kw=20 kvar=3 model=2"""
    grid = create_grid(tmp_path, FIXED_BUS, commands)
    settings = grid.header.settings
    settings = replace(settings, emergency_limits=replace(settings.emergency_limits, voltage_price_per_pu_h=2e5))
    with LocalSolver(replace(grid, header=replace(grid.header, settings=settings)), 1) as solver:
        files = solve_load(solver, 50)[0]
    assert find_worst_row(files, "voltage_min")["value"] > 0.81


def test_shortage_table_does_not_let_a_small_feeder_set_the_bus_price(tmp_path):
    """A cold start at 40 MW of 100 MW, with a feeder of 0.5 MW. Without [shortage], the price is 69 $/MWh."""
    feeders = {"weak": {"commands": "Edit Load.town kw=500 kvar=83.33", "ohms": 45}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.3, **SHORTAGES[1]), 1) as solver:
        files = solve_load(solver, 40)[0]
    assert read_rows(files, "buses.parquet")[1]["price_per_mwh"] < 300
