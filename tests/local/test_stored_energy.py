"""Stored energy and fuel are carried from one result to the next case."""

import json

import pyarrow as pa
import pytest

from tdopf.formats.forecast.initial_state import check_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import INITIAL_STATE_FILE, SUMMARY_FILE, decode_table, read_result_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.results.lifecycle import derive_initial_state
from testbed.service import format_interval, run_tdopf
from tests.support.engine_results import read_grid

BATTERY = (
    "New Storage.unit bus1=a kv=12.47 kwrated=120 kva=150 kwhrated=40 kwhstored=25 %reserve=10 %idlingkw=0 "
    "%effcharge=80 %effdischarge=100"
)
GENERATOR = "New Generator.unit bus1=a kv=12.47 kw=120 usefuel=yes fuelkwh=50 %fuel=40 %reserve=10"
DISCHARGE, CHARGE = "f,storage.unit,0,", "f,storage.unit,900,"


def solve_row(solver, row, interval_index):
    forecast = parse_forecast(f"feeder,element,cost_per_mwh,stored_kwh\n{row}".encode(), solver.index)
    return forecast, solver.solve_forecast(forecast, forecast_time=format_interval(interval_index))


def get_unit(files):
    (row,) = decode_table(files["ders.parquet"]).to_pylist()
    return row


def solve_rows(grid, rows_by_interval):
    """Return the unit's energy at the start of each interval, and its power."""
    with LocalSolver(grid, process_count=1) as solver:
        solved = [solve_row(solver, row, index) for index, row in rows_by_interval.items()]
    assert all(verify_result(grid, forecast, files).passed for forecast, files in solved)
    return [[get_unit(files)[name] for _, files in solved] for name in ("stored_kwh", "p_kw")]


@pytest.mark.parametrize("secondary_cost_scale", [0, 1])
@pytest.mark.parametrize(
    ("rows", "expected_kwh", "expected_kw"),
    [
        (dict.fromkeys(range(4), DISCHARGE), [25, 15, 5, 4], [120, 120, 12, 0]),
        (dict.fromkeys(range(3), CHARGE), [25, 33, 40], [-120, -105, 0]),
        ({0: DISCHARGE, 1: f"{DISCHARGE}30", 2: DISCHARGE}, [25, 30, 20], [120, 120, 120]),
        # A setpoint applies until the next result, or until the unit is empty or full.
        ({0: DISCHARGE, 0.5: DISCHARGE, 9: CHARGE, 20: CHARGE}, [25, 20, 4, 40], [120, 120, -120, 0]),
    ],
    ids=["discharge", "charge", "measurement", "gaps"],
)
def test_energy_follows_the_published_setpoints(tmp_path, rows, expected_kwh, expected_kw, secondary_cost_scale):
    stored_kwh, p_kw = solve_rows(read_grid(tmp_path, BATTERY, secondary_cost_scale=secondary_cost_scale), rows)
    assert stored_kwh == pytest.approx(expected_kwh, abs=0.01) and p_kw == pytest.approx(expected_kw, abs=0.1)


def test_generator_uses_up_its_fuel_until_a_forecast_states_more(tmp_path):
    rows = dict.fromkeys(range(3), "f,generator.unit,0,") | {3: "f,generator.unit,0,45"}
    stored_kwh, p_kw = solve_rows(read_grid(tmp_path, GENERATOR), rows)
    assert stored_kwh == pytest.approx([15, 5, 0, 45], abs=0.01) and p_kw == pytest.approx([120, 60, 0, 120], abs=0.1)


def test_generator_without_a_tank_has_no_stored_energy(tmp_path):
    grid = read_grid(tmp_path, GENERATOR.replace("usefuel=yes", ""), secondary_cost_scale=0)
    with LocalSolver(grid, process_count=1) as solver:
        assert get_unit(solve_row(solver, "f,generator.unit,0,", 0)[1])["stored_kwh"] is None
        state = decode_table(solve_row(solver, "f,generator.unit,0,", 1)[1][INITIAL_STATE_FILE])
        assert state["stored_kwh"].null_count == len(state)
        with pytest.raises(InputError, match="stored_kwh is 45 in feeder f, above its 0 kWh"):
            solve_row(solver, "f,generator.unit,0,45", 2)


def test_smaller_capacity_of_a_new_model_bounds_the_energy(tmp_path):
    grid = read_grid(tmp_path, BATTERY)
    state = derive_initial_state(grid.header.settings, solve_grid(grid, None, process_count=1))
    smaller = read_grid(tmp_path, BATTERY.replace("kwhrated=40 kwhstored=25", "kwhrated=12 kwhstored=3"))
    assert get_unit(solve_grid(smaller, None, process_count=1, initial_state=state))["stored_kwh"] == 12


def change_ders(files, change_table):
    return files | {"ders.parquet": encode_table(change_table(decode_table(files["ders.parquet"])))}


def test_result_of_an_earlier_release_leaves_the_energy_unknown(tmp_path):
    grid = read_grid(tmp_path, BATTERY)
    earlier = change_ders(solve_grid(grid, None, process_count=1), lambda table: table.drop_columns("stored_kwh"))
    assert verify_result(grid, None, earlier).passed
    with LocalSolver(grid, 1, derive_initial_state(grid.header.settings, earlier)) as solver:
        (warning,) = json.loads(solve_row(solver, DISCHARGE, 1)[1][SUMMARY_FILE])["warnings"]
    assert warning.startswith("the model's stored energy applies to 1 units, the first in feeder f:")
    with LocalSolver(grid, 1, derive_initial_state(grid.header.settings, earlier)) as solver:
        assert not json.loads(solve_row(solver, f"{DISCHARGE}20", 1)[1][SUMMARY_FILE])["warnings"]


def test_release_check_refuses_an_edited_energy(tmp_path):
    grid = read_grid(tmp_path, BATTERY)
    files = change_ders(
        solve_grid(grid, None, process_count=1),
        lambda table: table.drop_columns("stored_kwh").append_column("stored_kwh", pa.array([39.0])),
    )
    (violation,) = verify_result(grid, None, files).violations
    assert (violation.feeder, violation.element, violation.limit) == ("f", "storage.unit", "stored_kwh")


def test_command_carries_the_energy_from_a_result_directory(tmp_path):
    read_grid(tmp_path, BATTERY)
    solve = ("solve", tmp_path, "--processes", 1, "--output")
    run_tdopf(*solve, tmp_path / "first", "--time", format_interval(0))
    run_tdopf(*solve, tmp_path / "second", "--time", format_interval(2), "--initial-state", tmp_path / "first")
    assert get_unit(read_result_directory(tmp_path / "second"))["stored_kwh"] == pytest.approx(5, abs=0.01)


@pytest.mark.parametrize("stored_kwh", [-1, 900])
def test_typed_initial_state_with_an_impossible_energy_is_refused(tmp_path, stored_kwh):
    (tmp_path / "state.csv").write_text(f"feeder,element,stored_kwh\nf,storage.unit,{stored_kwh}\n")
    with pytest.raises(InputError, match=f"data row 1: stored_kwh {stored_kwh} is not in 0 to 40"):
        check_initial_state(tmp_path / "state.csv", index_grid(read_grid(tmp_path, BATTERY)))


@pytest.mark.parametrize(
    ("element", "expected_kwh"), [("line.spur", 25), ("storage.unit", 25), ("feeder", 25), ("line.stub", 19)]
)
def test_storage_has_no_idling_loss_while_it_is_disconnected(tmp_path, element, expected_kwh):
    battery = BATTERY.replace("%idlingkw=0", "%idlingkw=1").replace("bus1=a", "bus1=b")
    grid = read_grid(tmp_path, f"New Line.spur bus1=a bus2=b\nNew Line.stub bus1=a bus2=c\n{battery}")
    idle = "" if element == "storage.unit" else "f,storage.unit,,0\n"
    table = f"feeder,element,in_service,p_mw\n{idle}f,{element},false,\n"
    with LocalSolver(grid, process_count=1) as solver:
        solver.solve_forecast(parse_forecast(table.encode(), solver.index), forecast_time=format_interval(0))
        files = solver.solve_forecast(None, forecast_time=format_interval(60))
    assert get_unit(files)["stored_kwh"] == pytest.approx(expected_kwh)


def test_storage_stops_at_the_floor_of_its_setpoint_during_a_gap(tmp_path):
    with LocalSolver(read_grid(tmp_path, BATTERY), process_count=1) as solver:
        forecast = parse_forecast(b"feeder,element,cost_per_mwh,min_stored_kwh\nf,storage.unit,0,12\n", solver.index)
        solver.solve_forecast(forecast, forecast_time=format_interval(0))
        assert get_unit(solver.solve_forecast(None, forecast_time=format_interval(12)))["stored_kwh"] == 12
