"""The state that an operator's rows leave behind costs the region no later interval."""

import pytest

from tdopf.synthetic.generate import generate_grid
from testbed.grids import write_grid_directory
from testbed.service import format_interval, run_forecast

MODEL = """\
New Circuit.f basekv=12.47 bus1=src MVAsc3=2000 MVAsc1=2000
New Line.trunk bus1=src bus2=b r1=0.3 x1=0.6 r0=0.6 x0=1.8 normamps=1200
New Load.a bus1=b kv=12.47 kw=300 kvar=100
New Transformer.reg buses=[b d] kvs=[12.47 12.47] kvas=[5000 5000] xhl=0.1
New RegControl.reg transformer=reg winding=2 vreg=120 band=20 ptratio=60
New Load.z bus1=d kv=12.47 kw=2000 kvar=0 model={}
Set VoltageBases=[12.47]
CalcVoltageBases
"""
EMERGENCY_LIMITS = "[emergency_limits]\nvoltage_min_pu = 0.92\nvoltage_max_pu = 1.08\nrating_scale = 1.25\n"
OPTIMIZED_CONTROLS = "optimize_discrete_controls = true\n"
HIGH_VOLTAGE_TABLE = b"element,voltage_min_pu\nbus.1,1.04\n"
STATED_TAP_ROWS = "feeder,element,setting,hold,voltage_max_pu\nf,transformer.reg,{},true,\nf,limits,,,1.2\n"


@pytest.fixture
def run_intervals(client, tmp_path):
    """The function returns each case's count of merged contributions, and asserts that all are published."""

    def run_tables(settings, tables, rows_by_index, load_model=2, feeder_names="f"):
        (directory := tmp_path / "positions").mkdir()
        (directory / "f.dss").write_text(MODEL.format(load_model))
        write_grid_directory(
            directory, feeder_rows=[{"feeder": name, "bus": 2, "model": "f.dss"} for name in feeder_names]
        )
        with (directory / "grid.toml").open("a") as file:
            file.write(settings)
        grids.append(grid := client.add_grid(directory).grid.name)
        cases = []
        for index, table in enumerate(tables):
            if index in rows_by_index:
                client.contribute_rows(grid, rows_by_index[index].encode(), format_interval(index))
            cases.append(run_forecast(client, grid, index, table))
        assert [case.reason for case in cases] == [None] * len(cases)
        return [case.contribution_count for case in cases]

    grids = []
    yield run_tables
    for name in grids:
        client.delete_grid(name)


@pytest.mark.parametrize(
    ("settings", "index", "setting", "expected_count"),
    [("", 0, 1.1, 0), ("", 0, 1.0, 1), (EMERGENCY_LIMITS, 1, 1.1, 0), (EMERGENCY_LIMITS, 1, 1.06875, 1)],
    ids=["first", "first in reach", "emergency", "emergency in reach"],
)
def test_stated_tap_is_excluded_only_if_the_limits_are_out_of_reach(
    run_intervals, settings, index, setting, expected_count
):
    rows = {index: STATED_TAP_ROWS.format(setting)}
    assert run_intervals(OPTIMIZED_CONTROLS + settings, [HIGH_VOLTAGE_TABLE] * 3, rows)[index] == expected_count


def test_held_tap_does_not_fall_behind_a_rising_load(run_intervals):
    table = (
        "feeder,element,voltage_min_pu,voltage_max_pu,q_mvar\n,bus.2,1.0,1.001,\nf,bus.d,0.99,1.01,\nf,load.a,,,{}\n"
    )
    tables = [table.format(q_mvar).encode() for q_mvar in (0.5, 0.5, 2, 3.5, 5, 6.5, 8, 9.5, 9.5)]
    rows = "feeder,element,hold,voltage_min_pu\nf,transformer.reg,true,\nf,bus.d,,0.9\n"
    counts = run_intervals(OPTIMIZED_CONTROLS, tables, dict.fromkeys(range(2, 8), rows))[2:8]
    assert counts[0] == 1 and 0 in counts


def test_tap_that_the_region_holds_is_not_released_beyond_its_limits(run_intervals):
    table = b"feeder,element,voltage_min_pu,voltage_max_pu,hold\n,bus.2,1.0,1.001,\n"
    tables = [table] * 3 + [table + b"f,transformer.reg,,,true\n"] * 2
    rows = "feeder,element,hold,voltage_min_pu\nf,transformer.reg,false,\nf,limits,,0.9\n"
    assert run_intervals(OPTIMIZED_CONTROLS, tables, {3: rows})[3] == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bus voltage is not checked against the next interval")
def test_wider_limit_does_not_move_a_bus_voltage_out_of_reach(run_intervals):
    table = "feeder,element,voltage_max_pu\nf,limits,{}\n"
    rows = dict.fromkeys(range(1, 5), table.format(1.05))
    run_intervals("max_voltage_change_pu = 0.005\n", [table.format(1.01).encode()] * 6, rows, load_model=1)


def test_wider_limit_lets_a_neighbour_have_the_bus_voltage_that_it_needs(run_intervals):
    header = "feeder,element,voltage_min_pu,voltage_max_pu\n"
    tables = [f"{header}f,limits,,1.0\ng,limits,{0.988 + 0.004 * index:.3f},\n".encode() for index in range(6)]
    rows = dict.fromkeys(range(1, 6), f"{header}f,limits,,1.05\n")
    assert run_intervals("max_voltage_change_pu = 0.005\n", tables, rows, 1, "fg") == [0, 1, 1, 1, 1, 1]


def test_true_position_is_merged_in_a_first_interval(client, tmp_path):
    generate_grid(tmp_path, bus_count=30, feeder_count=6, node_range=(100, 300), forecast_count=1, process_count=1)
    with (tmp_path / "grid.toml").open("a") as file:
        file.write(f"{OPTIMIZED_CONTROLS}max_tap_moves = 2\n")
    grid = client.add_grid(tmp_path).grid.name
    rows = b"feeder,element,setting,hold,voltage_min_pu\nf0005,transformer.sub,0.9375,true,\nf0005,limits,,,0.94\n"
    client.contribute_rows(grid, rows, format_interval(0))
    assert run_forecast(client, grid, 0, b"feeder,element,scale\n,bus.*,0.8\n*,load.*,0.8\n").contribution_count == 1
