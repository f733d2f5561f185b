"""Cases whose feeders cannot meet their normal limits, in a grid that declares emergency limits."""

import itertools
import json
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import VIOLATIONS_FILE, decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.errors import InputError
from tdopf.model.forecast import create_empty_forecast
from tdopf.solver.interface import InfeasibleError
from tdopf.solver.master.diagnosis import is_feasible
from tdopf.solver.options import DEFAULT_OPTIONS
from testbed.discrete_controls import enable_discrete_controls
from testbed.grids import FEEDER_FIXTURES, write_grid_directory
from testbed.infeasible_grids import create_limits_forecast, find_largest_voltage_minimum, write_infeasible_grid
from tests.support.solving import assert_results_close, update_conditions

LIMITS = EmergencyLimits(voltage_min_pu=0.9, voltage_max_pu=1.1, rating_scale=1.25)
STIFF_TRANSMISSION = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [1 3 0 0 0 0 1 1 0 230 1 1 1; 2 1 10 2 0 0 1 1 0 230 1 1.1 0.9];
mpc.gen = [1 0 0 500 -500 1 100 1 500 0];
mpc.branch = [1 2 0.001 0.01 0 0 0 0 0 0 1 -360 360];
mpc.gencost = [2 0 0 2 30 0];
"""


def set_limits(grid, limits=LIMITS):
    return replace(grid, header=replace(grid.header, settings=replace(grid.header.settings, emergency_limits=limits)))


def read_summary(files):
    return json.loads(files["summary.json"])


def read_rows(files, name=VIOLATIONS_FILE):
    return decode_table(files[name]).to_pylist()


def solve_and_verify(grid, forecast):
    files = solve_grid(grid, forecast, process_count=1)
    assert verify_result(grid, forecast, files).violations == ()
    return files


def create_stiff_grid(directory, feeder, **settings):
    """Return a grid whose one feeder has a bus voltage of about 1 pu, whatever the solver does."""
    (directory / "stiff.m").write_text(STIFF_TRANSMISSION)
    row = {
        "feeder": feeder,
        "bus": 2,
        "model": FEEDER_FIXTURES[feeder],
        "source_ratio": settings.pop("source_ratio", 1),
    }
    return set_limits(read_grid_directory(write_grid_directory(directory, "stiff.m", [row], **settings)))


@pytest.fixture(scope="module")
def overloaded_case(grid):
    """One line of the feeder "radial" is derated so far that it exceeds its emergency limit."""
    forecast = parse_forecast(b"feeder,element,rating_scale\nradial,line.head_a,0.1\n", index_grid(grid))
    return set_limits(grid), forecast, solve_and_verify(set_limits(grid), forecast)


def test_feasible_case_has_the_ordinary_result(grid):
    ordinary, files = solve_grid(grid, None, process_count=1), solve_and_verify(set_limits(grid), None)
    expected, summary = (json.loads(each["summary.json"]) for each in (ordinary, files))
    assert files.keys() == ordinary.keys()
    assert summary["objective"] == pytest.approx(expected["objective"], rel=1e-7)
    assert summary["degraded"] is False


@pytest.mark.parametrize("voltage_min_pu", [0.95, 0.951])  # At a load's vminpu of 0.95, the limit's price is null.
def test_feasible_case_has_the_ordinary_setpoints_and_prices(grid, voltage_min_pu):
    grid = update_conditions(grid, "regulators", voltage_min_pu=voltage_min_pu)
    tables = assert_results_close(solve_and_verify(set_limits(grid), None), solve_grid(grid, None, process_count=1))
    assert "regulators" in tables["limits.parquet"]["feeder"]


def test_limits_that_hold_are_not_priced(grid):
    """Under the same step rules, declaring emergency limits changes no byte."""
    options = replace(DEFAULT_OPTIONS, extreme_cost_weight=1.0, barrier_growth=0.0, priced_step_factor=1)
    ordinary, files = (solve_grid(each, None, process_count=1, options=options) for each in (grid, set_limits(grid)))
    summaries = [json.loads(each.pop("summary.json")) | {"solve_seconds": 0} for each in (ordinary, files)]
    assert files == ordinary
    assert summaries[0] == summaries[1]
    assert summaries[0]["degraded"] is False


@pytest.mark.parametrize("shortfall_pu", [0.0005, 0.004])
def test_excess_is_the_least_that_a_bisection_finds(grid, shortfall_pu):
    for name in grid.header.feeder_names:  # Otherwise a neighbour's smaller load would take the excess.
        grid = update_conditions(grid, name, voltage_max_pu=1.2)
    with LocalSolver(grid, process_count=1) as solver:
        reachable_pu = find_largest_voltage_minimum(solver, grid, "passive", 2e-5)
    forecast = create_limits_forecast(grid, {"passive": {"voltage_min_pu": reachable_pu + shortfall_pu}})
    with pytest.raises(InfeasibleError):
        solve_grid(grid, forecast, process_count=1)
    files = solve_and_verify(set_limits(grid), forecast)
    summary, rows = read_summary(files), read_rows(files)
    assert (summary["degraded"], summary["violation_count"], summary["emergency_feeder_count"]) == (True, len(rows), 0)
    assert rows[0]["feeder"] == "passive"
    assert max(abs(row["value"] - row["bound"]) for row in rows) <= shortfall_pu + 3e-4


def test_feeder_beyond_its_emergency_limit_is_held_at_its_least_violation(grid, overloaded_case):
    _, forecast, files = overloaded_case
    with pytest.raises(InfeasibleError) as failure:
        solve_grid(grid, forecast, process_count=1)
    (row,) = read_rows(files)
    assert (row["feeder"], row["element"], row["exceeds_emergency"]) == ("radial", "line.head_a", True)
    assert row["emergency_bound"] == pytest.approx(1.25 * row["bound"])
    assert row["value"] == pytest.approx(failure.value.violations["radial"].value[0], rel=0.02)
    assert read_summary(files)["emergency_feeder_count"] == 1


def test_emergency_limit_holds_at_the_expense_of_a_normal_one(tmp_path):
    grid = create_stiff_grid(tmp_path, "radial", source_ratio=1.06, voltage_min_pu=1.04, voltage_max_pu=1.041)
    transmission = grid.header.transmission
    buses = replace(transmission.buses, voltage_min_pu=np.full(2, 0.9), voltage_max_pu=np.full(2, 1.1))
    grid = replace(grid, header=replace(grid.header, transmission=replace(transmission, buses=buses)))
    emergency_pu = min(row["value"] for row in read_rows(solve_and_verify(grid, None))) + 0.003
    files = solve_and_verify(set_limits(grid, replace(LIMITS, voltage_min_pu=emergency_pu)), None)
    assert read_summary(files)["emergency_feeder_count"] == 0
    assert min(row["value"] for row in read_rows(files)) >= emergency_pu - 1e-6


def test_taps_move_toward_feasibility_until_the_result_is_ordinary(tmp_path):
    (tmp_path / "levels.csv").write_text("feeder,min_kv,voltage_min_pu\n*,60,0.9\n")
    grid = create_stiff_grid(tmp_path, "regulators", source_ratio=0.93, voltage_levels="levels.csv")
    grid, largest_excesses = enable_discrete_controls(grid, max_tap_moves=1), []
    with LocalSolver(grid, process_count=1) as solver:
        for _ in range(8):
            files = solver.solve_forecast(None)
            assert verify_result(grid, None, files).passed
            assert read_summary(files)["held_device_count"] == 0
            rows = read_rows(files) if VIOLATIONS_FILE in files else []
            largest_excesses.append(max((abs(row["value"] - row["bound"]) for row in rows), default=0.0))
    degraded_count = np.count_nonzero(largest_excesses)
    assert 2 <= degraded_count < 8
    assert (np.diff(largest_excesses[: degraded_count + 1]) < -0.002).all()


def test_excess_that_no_tap_removes_does_not_stop_the_taps_from_removing_others(tmp_path):
    grid = enable_discrete_controls(create_stiff_grid(tmp_path, "regulators", source_ratio=0.92), max_tap_moves=1)
    with LocalSolver(grid, process_count=1) as solver:
        results = [read_rows(solver.solve_forecast(None)) for _ in range(6)]
    first, last = (
        min((row["value"] for row in rows if "source" not in row["element"]), default=1) for rows in results[::5]
    )
    assert first < 0.92 and last > 0.945


def test_limits_that_admit_only_fractional_taps_are_exceeded(tmp_path):
    grid = enable_discrete_controls(create_stiff_grid(tmp_path, "regulators", voltage_min_pu=0.9, voltage_max_pu=1.1))
    table = b"feeder,element,voltage_min_pu,voltage_max_pu\nregulators,bus.r,0.9999,1.0001\n"
    files = solve_and_verify(grid, parse_forecast(table, index_grid(grid)))
    assert all(row["element"].startswith("node.r.") and abs(row["value"] - 1) < 0.004 for row in read_rows(files))


@pytest.mark.parametrize("defect", ["feeder_voltage", "feeder_current", "exclusive_windows"])
def test_only_the_feeders_at_fault_exceed_a_limit(tmp_path, defect):
    names = write_infeasible_grid(tmp_path, defect)
    rows = read_rows(solve_and_verify(set_limits(read_grid_directory(tmp_path, process_count=1)), None))
    assert set() < {row["feeder"] for row in rows} <= set(names)


@pytest.mark.parametrize("defect", ["branch_rating", "generator_capacity"])
def test_transmission_limits_are_never_exceeded(tmp_path, defect):
    write_infeasible_grid(tmp_path, defect)
    with pytest.raises(InfeasibleError, match="deficit"):
        solve_grid(set_limits(read_grid_directory(tmp_path, process_count=1)), None, process_count=1)


def create_congested_grid(directory, rating_mva, load_kw):
    """Return a constant impedance of ``load_kw`` at 1 pu behind a branch, which only a lower voltage can relieve."""
    (directory / "feeder.dss").write_text(f"""
        New Circuit.c basekv=12.47 bus1=head MVAsc3=1e5 MVAsc1=1e5
        New Line.l bus1=head bus2=end r1=0.1 x1=0.1 r0=0.1 x0=0.1 c1=0 c0=0 length=1 normamps=1
        New Load.end bus1=end kV=12.47 kW={load_kw} kvar=0 model=2
        Set VoltageBases=[12.47]
        CalcVoltageBases
    """)
    (directory / "transmission.m").write_text(f"""function mpc = congested
        mpc.version = '2';
        mpc.baseMVA = 100;
        mpc.bus = [1 3 0 0 0 0 1 1 0 138 1 1.1 0.7; 2 1 10 0 0 0 1 1 0 138 1 1.1 0.7];
        mpc.gen = [1 0 0 100 -100 1 100 1 100 0];
        mpc.branch = [1 2 0 0.01 0 {rating_mva} 0 0 0 0 1 -60 60];
        mpc.gencost = [2 0 0 3 0 30 0];
    """)
    write_grid_directory(directory, "transmission.m", [{"feeder": "f", "bus": 2, "model": "feeder.dss"}])
    return set_limits(read_grid_directory(directory, process_count=1), EmergencyLimits(0.9, 1.1, 1.25))


@pytest.mark.parametrize(("load_kw", "voltage_pu"), [(30, 0.901), (30, 0.92), (3000, 0.92)])
def test_branch_that_only_a_feeders_excess_relieves_gives_a_degraded_result(tmp_path, load_kw, voltage_pu):
    """The rating admits the feeder at ``voltage_pu``. At 3 MW, its line's overload makes lower voltages cheaper."""
    files = solve_and_verify(create_congested_grid(tmp_path, 10 + load_kw / 1e3 * voltage_pu**2, load_kw), None)
    rows, vm_pu = read_rows(files), read_rows(files, "buses.parquet")[1]["vm_pu"]
    assert {row["exceeds_emergency"] for row in rows if row["limit"] == "voltage_min"} == {False}
    expected_pu = 0.902 if load_kw == 3000 else voltage_pu
    # The branch's reactive losses use part of its rating.
    assert expected_pu - 4e-3 <= vm_pu <= expected_pu + 1e-3


@pytest.mark.parametrize(
    ("load_kw", "voltage_pu"), [*itertools.product([3, 5, 7, 10], [0.8, 0.85]), (300, 0.88), (300, 0.6), (3000, 0.85)]
)
def test_branch_that_no_permitted_excess_relieves_is_the_cause(tmp_path, load_kw, voltage_pu):
    """The deficit is the one at the feeder's emergency limit of 0.9 pu, and not at the bus's minimum of 0.7 pu."""
    grid = create_congested_grid(tmp_path, 10 + load_kw / 1e3 * voltage_pu**2, load_kw)
    with pytest.raises(InfeasibleError, match=r"branch\.1") as failure:
        solve_grid(grid, None, process_count=1)
    assert failure.value.violations.keys() == {""}
    assert failure.value.violations[""].value[0] == pytest.approx(load_kw / 1e3 * (0.9**2 - voltage_pu**2), rel=0.05)


def test_emergency_limit_that_a_feeder_exceeds_by_itself_gives_no_verdict(tmp_path):
    grid = create_congested_grid(tmp_path, 10 + 0.3 * 0.92**2, 300)
    header = grid.header
    with LocalSolver(grid, process_count=1) as pool:
        pool.call_shards("begin_case", create_empty_forecast(header).feeders)
        assert is_feasible(header.transmission, header.feeder_names, header.feeder_bus_numbers, pool, DEFAULT_OPTIONS)
    uncongested = create_congested_grid(tmp_path, 11, 300)
    assert read_summary(solve_and_verify(uncongested, None))["emergency_feeder_count"] == 1


def test_verification_refuses_an_excess_that_is_not_stated_exactly(overloaded_case):
    grid, forecast, files = overloaded_case
    table = decode_table(files[VIOLATIONS_FILE])

    def replace_column(name, value):
        return files | {
            VIOLATIONS_FILE: encode_table(table.set_column(table.column_names.index(name), name, [[value]]))
        }

    def list_limits(changed_files, changed_grid=grid):
        return [violation.limit for violation in verify_result(changed_grid, forecast, changed_files).violations]

    assert list_limits(files, set_limits(grid, None)) == ["current_max"]
    with pytest.raises(InputError, match=r"violations\.parquet: the file is missing"):
        list_limits({name: data for name, data in files.items() if name != VIOLATIONS_FILE})
    assert list_limits(files | {VIOLATIONS_FILE: encode_table(table.slice(0, 0))})[0] == "missing_row"
    assert list_limits(replace_column("exceeds_emergency", False)) == ["missing_row"]
    assert list_limits(replace_column("value", 1.0)) == ["violation_value"]
    assert list_limits(replace_column("element", "line.a_b")) == ["missing_row"]
    summary = json.dumps(read_summary(files) | {"degraded": False}).encode()
    assert list_limits(files | {"summary.json": summary}) == ["degraded"]
    summary = json.dumps(read_summary(files) | {"emergency_feeders": []}).encode()
    assert list_limits(files | {"summary.json": summary}) == ["emergency_feeders"]
    with pytest.raises(InputError, match="format_version 1"):
        list_limits(files | {VIOLATIONS_FILE: encode_table(table.replace_schema_metadata({"format_version": "2"}))})


def test_invalid_emergency_limits_are_refused_by_name(tmp_path):
    limits = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 0.8}
    with pytest.raises(InputError, match=r"emergency_limits.*>= 1.*rating_scale"):
        read_grid_directory(write_grid_directory(tmp_path, emergency_limits=limits))
