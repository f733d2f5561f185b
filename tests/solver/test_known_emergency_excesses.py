"""Open defects of feeders that exceed an emergency limit by themselves."""

from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.local.solve import LocalSolver
from tdopf.model.emergency_limits import ALLOWANCE_MARGIN_PU
from tdopf.solver.interface import InfeasibleError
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


@mark_known_failure("the diagnosis asks for a bus voltage that the network cannot give")
@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_unavoidable_undervoltage_without_a_shortage_is_published(tmp_path, settings):
    """The load is 32 MW of 100 MW. Expected: a result (7f6e97a7: bus 0.990 pu, feeder 0.833 pu, 85 $/MWh).

    Actual: infeasible, with a deficit of 28.19 MW, or of 7.9 MW with [shortage].
    """
    feeders = {"weak": {"commands": "Edit Load.town kw=12000 kvar=2000", "ohms": 2}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.2, **settings), 1) as solver:
        assert solve_load(solver, 20)[0] is not None


@mark_known_failure("its widened current limit bounds the bus voltage", (AssertionError, InfeasibleError))
@pytest.mark.parametrize("settings", SHORTAGES[:2])
def test_unavoidable_overload_of_a_small_feeder_does_not_bound_its_bus_voltage(tmp_path, settings):
    """Expected: a result with at most the feeder's 0.025 MW shed (7f6e97a7: bus 0.910 pu, whose minimum is 0.85).

    Actual: InfeasibleError, or 16.4 MW shed at 10,000 $/MWh with [shortage], to hold the bus at 0.9406 pu.
    """
    commands = "Edit Load.town kw=25 kvar=4 model=1 vminpu=0.7\nEdit Line.trunk normamps=0.5"
    feeders = {"small": {"commands": commands, "ohms": 0.3}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.15, **settings), 1) as solver:
        files = solver.solve_forecast(parse_forecast(b"element,p_mw\nbus.2,85\n", solver.index))
    assert sum(row["p_mw"] for row in read_rows(files, "shedding.parquet")) <= 0.025


@mark_known_failure("the excess has only a price")
@pytest.mark.parametrize(("settings", "ohms"), [(SHORTAGES[0], 360), (SHORTAGES[0], 500), (SHORTAGES[1], 500)])
def test_shortage_does_not_deepen_the_undervoltage_of_a_small_feeder(tmp_path, settings, ohms):
    """Expected: no result, or a bus voltage of at least 1 pu, at which the feeder has 0.878 or 0.837 pu.

    Actual: published with the bus at 0.95 pu. With 360 ohms the feeder falls from 0.900 pu at 50 MW to 0.834 pu, at
    44,057 $/MWh. With 500 ohms it falls from 0.878 pu to 0.795 pu, or to 0.798 pu with [shortage].
    """
    feeders = {
        "weak": {"commands": "Edit Load.town kw=50 kvar=8.333", "ohms": ohms},
        "large": {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01},
    }
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, **settings), 1) as solver:
        files = solve_load(solver, 82)[0]
    assert not files or read_rows(files, "buses.parquet")[1]["vm_pu"] > 1 - 2 * ALLOWANCE_MARGIN_PU


@mark_known_failure("the excess costs more than shedding")
def test_unavoidable_undervoltage_of_a_small_feeder_causes_no_shedding(tmp_path):
    """Expected: nothing shed, as without [shortage] (bus 0.953 pu, 183 $/MWh). Actual: 13.08 of 15 MW are shed."""
    feeders = {"weak": {"commands": "Edit Load.town kw=500 kvar=83.33", "ohms": 45}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.6, **SHORTAGES[1]), 1) as solver:
        assert solve_load(solver, 15)[1] == 0


@mark_known_failure("only a high bus price starts a diagnosis")
def test_shortage_at_a_low_bus_price_does_not_deepen_an_undervoltage(tmp_path):
    """Expected: no result, or a bus voltage of at least 1 pu, at which the feeder has 0.826 pu.

    Actual: published with the bus at 0.974 pu and the feeder at 0.804 pu (0.866 pu at 30 MW). The generator is at its
    maximum, but the bus price is 186 $/MWh, so the solution is not diagnosed.
    """
    large = {"commands": "Edit Load.town kw=20000 kvar=3333", "ohms": 0.01}
    feeders = {"weak": {"commands": "Edit Load.town kw=300 kvar=50", "ohms": 90}, "large1": large, "large2": large}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders), 1) as solver:
        files = solve_load(solver, 62)[0]
    assert not files or read_rows(files, "buses.parquet")[1]["vm_pu"] > 1 - 2 * ALLOWANCE_MARGIN_PU


@mark_known_failure("the normal limits of the large load outweigh it")
def test_tap_minimizes_the_emergency_undervoltage_of_a_lateral(tmp_path):
    """Expected: 0.825 pu, which the tap gives at 93 MW with [shortage] (7f6e97a7: 0.811 pu). Actual: 0.750 pu.

    This needs the default voltage price; the test passes at the 10,000 of ``create_grid``.
    """
    commands = f"""{REGULATOR}
New Line.lateral bus1=town bus2=far r1=2000 x1=2000 r0=2000 x0=2000 c1=0 c0=0 length=1
New Load.far bus1=far kv=12.47 kw=20 kvar=3 model=2"""
    grid = create_grid(tmp_path, FIXED_BUS, commands)
    settings = grid.header.settings
    settings = replace(settings, emergency_limits=replace(settings.emergency_limits, voltage_price_per_pu_h=2e5))
    with LocalSolver(replace(grid, header=replace(grid.header, settings=settings)), 1) as solver:
        files = solve_load(solver, 50)[0]
    assert find_worst_row(files, "voltage_min")["value"] > 0.81


@mark_known_failure("a run that may shed load raises the excess's price")
def test_shortage_table_does_not_let_a_small_feeder_set_the_bus_price(tmp_path):
    """A cold start at 40 MW of 100 MW, with nothing shed and a feeder of 0.5 MW.

    Expected: about 69 $/MWh, as without [shortage] (7f6e97a7: 217). Actual: 2,269 $/MWh for the same dispatch.
    """
    feeders = {"weak": {"commands": "Edit Load.town kw=500 kvar=83.33", "ohms": 45}}
    with LocalSolver(create_shared_bus_grid(tmp_path, feeders, resistance_pu=0.3, **SHORTAGES[1]), 1) as solver:
        files = solve_load(solver, 40)[0]
    assert read_rows(files, "buses.parquet")[1]["price_per_mwh"] < 300
