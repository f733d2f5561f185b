"""A battery's duty is found in each interval that has one, and intervals without any share one power flow."""

from unittest.mock import patch

import numpy as np
import pytest

from tdopf.model.forecast import join_advisory_overrides
from tdopf.results.lifecycle import CompiledFeeder, LoadedFeeder
from tdopf.solver.feeder import duty
from tests.support.engine_results import read_grid
from tests.support.two_bus_grid import parse_rows

# The line carries 929 kVA. While the battery charges, the feeder draws about 820 kW.
COMMANDS = (
    "New Storage.unit bus1=a kv=12.47 kwrated=120 kva=150 kwhrated=400 kwhstored=200 %idlingkw=0\n"
    "Edit Load.a kw=1 kvar=0\nNew Load.b bus1=a kv=12.47 kw=800 kvar=0\nEdit Line.main normamps=43\n"
    "New PVSystem.roof bus1=a kv=12.47 pmpp=100 kva=100 irradiance=1 %cutin=0 %cutout=0"
)
HEADER = "offset_minutes,feeder,element,scale,rating_scale\n"


def find_lowest_outputs(tmp_path, rows, commands=COMMANDS, **settings):
    """Return the battery's lowest kW in each interval."""
    grid = read_grid(tmp_path, commands, **settings)
    feeder, (overrides,) = (
        LoadedFeeder(CompiledFeeder(grid.feeders[0])),
        join_advisory_overrides(parse_rows(grid, HEADER + rows)),
    )
    feeder.begin_case(overrides, grid.header.settings, None)
    return 1e3 * feeder.reduce_horizon(overrides, 1.0).batteries["p_min_mw"][:, 0]


@pytest.mark.parametrize(
    "rows",
    ["10,f,load.b,1.25", "10,f,load.b,1.1\n10,f,pvsystem.roof,0", "10,f,line.main,,0.8"],
    ids=["load", "generation", "derating"],
)
def test_duty_of_one_middle_interval_is_found(tmp_path, rows):
    normal = "{0},f,load.b,1\n{0},f,pvsystem.roof,1\n{0},f,line.main,,1"
    lowest_kw = find_lowest_outputs(tmp_path, f"{normal.format(5)}\n{rows}\n{normal.format(15)}")
    assert np.delete(lowest_kw, 2) == pytest.approx([-120] * 3)
    assert lowest_kw[2] > -80


@pytest.mark.parametrize(
    ("load", "mild_scale", "deep_scale"),
    [("bus1=a kv=12.47 kw=800", 1.25, 1.8), ("bus1=a.1 phases=1 kv=7.2 kw=260", 1.3, 2.2)],
    ids=["three phases", "one phase"],
)
def test_deeper_priced_overload_in_a_later_interval_does_not_hide_a_duty(tmp_path, load, mild_scale, deep_scale):
    """The first overload ends at about 80 kW of discharge. The deeper one has a marginal price below that of a duty."""
    commands = (
        "New Storage.unit bus1=a kv=12.47 kwrated=120 kva=120 kwhrated=400 kwhstored=200 %idlingkw=0\n"
        f"Edit Load.a kw=1 kvar=0\nNew Load.b {load} kvar=0\nEdit Line.main normamps=43"
    )
    limits = {"voltage_min_pu": 0.8, "voltage_max_pu": 1.1, "rating_scale": 3}
    rows = f"5,f,load.b,{mild_scale}\n10,f,load.b,{deep_scale}"
    assert find_lowest_outputs(tmp_path, rows, commands, emergency_limits=limits)[1] == pytest.approx(90, abs=15)


def test_worst_load_and_worst_generation_of_different_intervals_cause_no_duty(tmp_path):
    rows = "5,f,load.b,1.1\n10,f,load.b,0.9\n10,f,pvsystem.roof,0"
    assert find_lowest_outputs(tmp_path, rows) == pytest.approx([-120] * 3)


def test_intervals_without_a_duty_share_one_power_flow(tmp_path):
    with patch.object(duty, "solve_power_flow", wraps=duty.solve_power_flow) as solve_power_flow:
        assert find_lowest_outputs(tmp_path, "5,f,load.b,1.05\n10,f,load.b,0.9") == pytest.approx([-120] * 3)
    assert solve_power_flow.call_count == 1
