"""Advisory intervals change the binding setpoints, and never lose the interval."""

import json
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from benchmarks.alternatives.early_plan import plan_between_forecasts
from tdopf.formats.result.files import INITIAL_STATE_FILE, SUMMARY_FILE, decode_table, read_result_directory
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.plan import PlanFailure, PlanFailureCause
from tdopf.results.look_ahead import planner, solves
from testbed.service import format_interval, run_tdopf
from tests.solver.test_documented_costs import create_device_grid
from tests.support.engine_results import read_grid
from tests.support.plan_faults import LARGE_PLAN_OPTIONS
from tests.support.two_bus_grid import parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

HEADER = "offset_minutes,element,p_mw,cost_per_mwh\n"
PEAK = f"{HEADER}5,bus.2,260\n"  # gen.3 must deliver 60 MW, and ramps by 20 MW.
EMERGENCY_LIMITS = {"voltage_min_pu": 0.9, "voltage_max_pu": 1.1, "rating_scale": 1.5}
BATTERY = (
    "New Storage.unit bus1=a kv=12.47 kwrated=120 kva=150 kwhrated=40 kwhstored=14 %reserve=10 %idlingkw=0 "
    "%effcharge=90 %effdischarge=100"
)


@pytest.fixture
def ramped_grid(tmp_path):
    return read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.3,20"})


def read_plan(files, element, column="p_mw"):
    return [row[column] for row in decode_table(files["plan.parquet"]).to_pylist() if row["element"] == element]


def test_slow_unit_starts_to_ramp_for_a_later_peak(ramped_grid):
    files = solve_rows(ramped_grid, PEAK)
    assert read_column(files, "generators", "p_mw") == pytest.approx([100, 10, 40], abs=0.05)
    assert read_plan(files, "gen.3") == pytest.approx([40, 60], abs=0.05)
    assert read_plan(files, "gen.3", "offset_minutes") == [0, 5]
    assert read_column(files, "plan_totals", "generation_mw") == pytest.approx([150, 260], abs=0.05)
    summary = read_summary(files)
    assert (summary["look_ahead_minutes"], summary["warnings"], summary["secondary_cost"]) == (10, [], 0)
    assert summary["objective"] == pytest.approx(np.dot([10, 30, 50], read_column(files, "generators", "p_mw")))


def test_binding_price_includes_the_opportunity_cost_of_a_ramp(tmp_path):
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.2,20"})
    files = solve_rows(grid, f"{HEADER},gen.3,,45\n5,bus.2,200")
    # One more MW of gen.2 at 30 $/MWh replaces one of gen.3 at 45 $/MWh in the next interval.
    assert read_column(files, "buses", "price_per_mwh") == pytest.approx([15, 15], abs=0.1)


def test_forecast_without_advisory_intervals_has_no_plan(ramped_grid):
    files = solve_rows(ramped_grid, f"{HEADER}0,bus.2,150")
    assert read_summary(files)["look_ahead_minutes"] == 0
    assert not files.keys() & {"plan.parquet", INITIAL_STATE_FILE}


def test_battery_keeps_its_energy_for_the_higher_price_in_every_forecast(tmp_path):
    grid = read_grid(tmp_path, BATTERY)
    header = "offset_minutes,element,cost_per_mwh,feeder,stored_kwh\n,storage.unit,,f,14\n"
    tables = [f"{header},gen.*,{now}\n5,gen.*,{later}" for now, later in ((95, 100), (98, 100), (100, 95))]
    with LocalSolver(grid, process_count=1) as solver:
        forecasts = [parse_rows(grid, table) for table in tables]
        results = [solver.solve_forecast(each, forecast_time=format_interval(k)) for k, each in enumerate(forecasts)]
    assert all(verify_result(grid, *pair).passed for pair in zip(forecasts, results, strict=True))
    assert [read_column(files, "ders", "p_kw")[0] for files in results] == pytest.approx([0, 0, 120], abs=2)
    assert read_plan(results[0], "storage.unit") == pytest.approx([0, 0.12], abs=1e-3)
    assert read_plan(results[0], "storage.unit", "stored_kwh") == pytest.approx([14, 14], abs=0.1)
    assert read_column(solve_rows(grid, f"{header},gen.*,95"), "ders", "p_kw") == pytest.approx([120], abs=0.1)


@pytest.mark.parametrize("settings", [{}, {"emergency_limits": EMERGENCY_LIMITS}], ids=["hard limits", "priced limits"])
@pytest.mark.parametrize("later_row", ["load.b,1.25", "line.main,,0.8"], ids=["load", "derating"])
def test_battery_keeps_its_energy_for_a_later_overload_in_its_feeder(tmp_path, settings, later_row):
    commands = (
        f"{BATTERY}\nEdit Load.a kw=1 kvar=0\nNew Load.b bus1=a kv=12.47 kw=800 kvar=0\nEdit Line.main normamps=43"
    )
    grid = read_grid(tmp_path, commands, **settings)
    # The price falls, so the battery would sell all its energy now.
    header = "offset_minutes,feeder,element,scale,rating_scale,cost_per_mwh\n"
    table = f"{header},,gen.*,,,100\n5,,gen.*,,,90\n"
    with LocalSolver(grid, process_count=1) as solver:
        files = solver.solve_forecast(parse_rows(grid, f"{table}5,f,{later_row}"), forecast_time=format_interval(0))
        later = solver.solve_forecast(parse_rows(grid, f"{header},f,{later_row}"), forecast_time=format_interval(1))
    assert read_column(solve_rows(grid, table), "ders", "p_kw") == pytest.approx([120], abs=1)
    assert read_column(files, "ders", "p_kw")[0] < 100 and not read_summary(later)["degraded"]


@pytest.mark.parametrize(
    ("rows", "expected_mw"),
    [
        # The price rises from 30 to 50 $/MWh. The stored 3 MWh last for one interval at 36 MW.
        ("5,bus.2,260", [-20, 36 + 0.9 * 20]),
        ("5,bus.2,260\n5,gen.4,,,,4000", [-20, 6]),
        (",gen.4,,60\n5,bus.2,260", [-20, -20]),
        (",gen.4,,,55\n5,bus.2,260", [0, 0]),
    ],
    ids=["arbitrage", "later floor", "final value", "discharge offer"],
)
def test_transmission_battery_follows_its_offers_and_floor(tmp_path, rows, expected_mw):
    fields = (
        "mpc.gen = [1 0 0 99 -99 1 100 1 100 0; 1 0 0 99 -99 1 100 1 100 0; 2 0 0 99 -99 1 100 1 100 0;"
        " 2 0 0 0 0 1 100 1 80 -20];\nmpc.gencost = [2 0 0 2 10 0; 2 0 0 2 30 0; 2 0 0 2 50 0; 2 0 0 2 0 0];"
    )
    table = "element,capacity_kwh,stored_kwh,charge_efficiency,discharge_efficiency\ngen.4,20000,3000,0.9,1"
    grid = read_two_bus_grid(tmp_path, fields, {"batteries": table})
    files = solve_rows(grid, f"{HEADER.strip()},discharge_cost_per_mwh,min_stored_kwh\n{rows}")
    assert read_plan(files, "gen.4") == pytest.approx(expected_mw, abs=0.1)
    assert read_column(files, "generators", "p_mw")[3] == pytest.approx(expected_mw[0], abs=0.1)
    assert read_plan(files, "gen.4", "stored_kwh")[0] == 3000


def test_stored_terms_repeat_the_case_without_a_plan(ramped_grid, monkeypatch):
    forecast = parse_rows(ramped_grid, PEAK)
    files = solve_grid(ramped_grid, forecast, forecast_digest="peak")
    other = solve_grid(ramped_grid, None, initial_state=files[INITIAL_STATE_FILE], forecast_digest="other")
    assert read_column(other, "generators", "p_mw") == pytest.approx([100, 50, 0], abs=1e-3)
    monkeypatch.delattr(planner, "solve_plan")
    replayed = solve_grid(ramped_grid, forecast, initial_state=files[INITIAL_STATE_FILE], forecast_digest="peak")
    for name in ("digest", "objective", "look_ahead_minutes", "initial_state_digest"):
        assert read_summary(replayed)[name] == read_summary(files)[name]


def test_commands_solve_verify_and_continue_from_a_plan(ramped_grid, tmp_path):
    (path := tmp_path / "forecast.csv").write_text(PEAK)
    first, replayed, second = (tmp_path / name for name in ("first", "replayed", "second"))
    run_tdopf("solve", tmp_path, "--forecast", path, "--output", first)
    run_tdopf("verify", tmp_path, first, "--forecast", path)
    run_tdopf(
        "solve", tmp_path, "--forecast", path, "--initial-state", first / INITIAL_STATE_FILE, "--output", replayed
    )
    run_tdopf("solve", tmp_path, "--initial-state", first, "--output", second)
    first, replayed, second = map(read_result_directory, (first, replayed, second))
    assert read_summary(replayed)["digest"] == read_summary(first)["digest"] and "plan.parquet" in first
    assert read_column(second, "generators", "p_mw")[2] == pytest.approx(20, abs=0.05)


def test_release_check_covers_the_ranges_and_the_horizon(ramped_grid):
    forecast, planned, myopic = parse_rows(ramped_grid, PEAK), solve_rows(ramped_grid, PEAK), solve_rows(ramped_grid)
    report = verify_result(ramped_grid, forecast, myopic | {INITIAL_STATE_FILE: planned[INITIAL_STATE_FILE]})
    assert "gen.3" in {violation.element for violation in report.violations}
    summary = json.dumps(read_summary(planned) | {"look_ahead_minutes": 60}).encode()
    report = verify_result(ramped_grid, forecast, planned | {SUMMARY_FILE: summary})
    assert [violation.limit for violation in report.violations] == ["look_ahead_minutes"]


def fail_to_converge(*_, **__):
    return PlanFailure(PlanFailureCause.NOT_CONVERGED, "did not converge", 1, ())


def raise_error(*_, **__):
    raise ZeroDivisionError


def replace_transfer(solve_plan=planner.solve_plan, **values):
    def solve_and_replace(*arguments, **options):
        plan = solve_plan(*arguments, **options)
        arrays = {f"generator_{name}": np.full(3, value) for name, value in values.items()}
        return replace(plan, transfer=replace(plan.transfer, **arrays))

    return solve_and_replace


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        (fail_to_converge, "did not converge"),
        (raise_error, "ZeroDivisionError"),
        (replace_transfer(cost_per_mwh=1e300), "with its terms, the binding interval failed"),
    ],
)
def test_case_is_solved_without_a_plan_that_fails(ramped_grid, monkeypatch, plan_errors, fault, reason):
    monkeypatch.setattr(planner, "solve_plan", fault)
    files = solve_rows(ramped_grid, PEAK)
    assert read_column(files, "generators", "p_mw") == pytest.approx([100, 50, 0], abs=1e-3)
    (warning,) = read_summary(files)["warnings"]
    assert warning.startswith(solves.FALLBACK_WARNING) and reason in warning
    assert read_summary(files)["look_ahead_minutes"] == 0 and "plan.parquet" not in files
    assert fault is fail_to_converge or plan_errors.pop()


def test_alternative_plans_with_the_previous_forecast(ramped_grid):
    tables = (f"{HEADER}5,bus.2,150\n10,bus.2,230", f"{HEADER}5,bus.2,150\n10,bus.2,150")
    with plan_between_forecasts(), LocalSolver(ramped_grid, process_count=1) as solver:
        *_, files = (solver.solve_forecast(parse_rows(ramped_grid, table)) for table in tables)
    assert read_column(files, "generators", "p_mw")[2] == pytest.approx(10, abs=0.05)


@pytest.mark.parametrize(("settings", "reason"), [({"shortage": {}}, "load was shed"), ({}, "was infeasible")])
def test_ranges_that_leave_a_deficit_are_dropped(tmp_path, monkeypatch, settings, reason):
    monkeypatch.setattr(planner, "solve_plan", replace_transfer(p_max_mw=45.0))
    summary = read_summary(solve_rows(read_two_bus_grid(tmp_path, **settings), PEAK))
    assert (summary["unserved_mw"], summary["look_ahead_minutes"]) == (0, 10)
    assert "are not applied" in summary["warnings"][0] and reason in summary["warnings"][0]


def test_no_load_is_shed_to_ramp_down_for_a_later_surplus(tmp_path):
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.*,20"}, shortage={})
    summary = read_summary(solve_rows(grid, f"{HEADER}5,bus.2,10"))
    assert (summary["unserved_mw"], summary["look_ahead_minutes"]) == (0, 10)


@pytest.mark.parametrize(
    "rows",
    [
        "5,radial,feeder,,false\n10,,gen.2,,false",
        ",radial,feeder,,false\n,,gen.2,,false\n5,radial,feeder,,true\n5,,gen.2,,true",
        "5,radial,storage.*,,false\n5,*,pvsystem.*,0",
        "5,*,load.*,8\n10,,bus.*,4",
        "0.5,*,storage.*,,,-20\n240,,gen.*,,,-30",
    ],
)
def test_unusual_horizon_has_a_plan(grid, rows):
    files = solve_rows(grid, f"offset_minutes,feeder,element,scale,in_service,cost_per_mwh\n{rows}")
    assert read_summary(files)["look_ahead_minutes"] > 0


def test_battery_follows_its_plan_if_the_first_offset_exceeds_the_interval(tmp_path):
    table = "offset_minutes,element,cost_per_mwh\n,gen.*,100\n15,gen.*,50"
    files = solve_rows(read_grid(tmp_path, BATTERY), table)
    assert read_plan(files, "storage.unit")[0] == pytest.approx(0.04, abs=1e-3)
    assert read_column(files, "ders", "p_kw") == pytest.approx([40], abs=2)


@pytest.mark.parametrize(
    ("points", "expected_mw"),
    [
        ("-40 -800 0 0 20 800 40 1600", 0),
        ("-40 -800 0 0 20 500 40 1000", 40),
        ("-40 -800 0 0 20 500 40 1300", 20),
        ("-40 -1000 -20 -700 0 0 40 1600", -20),
        ("-40 -900 -20 -700 20 700 40 1600", -20),
    ],
)
def test_piecewise_cost_of_a_transmission_battery_gives_its_offers(tmp_path, points, expected_mw):
    zeros = "0 0 0 0 0 0 0"
    costs = f"mpc.gencost = [2 0 0 2 10 {zeros}; 2 0 0 2 30 {zeros}; 1 0 0 4 {points}];"
    tables = {"batteries": "element,capacity_kwh,stored_kwh\ngen.3,100000,50000"}
    grid = read_two_bus_grid(tmp_path, f"mpc.gen(3, 9) = 40; mpc.gen(3, 10) = -40; {costs}", tables)
    files = solve_rows(grid, f"{HEADER}5,bus.2,150")
    assert read_column(files, "generators", "p_mw")[2] == pytest.approx(expected_mw, abs=0.1)
    assert read_plan(files, "gen.3")[-1] == pytest.approx(expected_mw, abs=0.1)


def test_large_plan_is_screened_between_forecasts(tmp_path, monkeypatch):
    security, ramps = {"outages": ["branch.*"], "rating": "A"}, {"generator_ramps": "element,ramp_mw\ngen.3,20"}
    grid = read_two_bus_grid(tmp_path, "mpc.branch(:, 6) = 160;", ramps, security=security)
    monkeypatch.setattr(planner, "solve_plan", partial(planner.solve_plan, options=LARGE_PLAN_OPTIONS))

    def solve_sequence(is_prepared):
        with LocalSolver(grid, 1) as solver:
            for peak_mw in (105, 200, 200):
                files = solver.solve_forecast(parse_rows(grid, f"{HEADER},bus.2,105\n5,bus.2,{peak_mw}"))
                if is_prepared:
                    solver.prepare_next_plan()
                yield read_column(files, "generators", "p_mw")[2]

    # The second plan's screening finds the N-1 row of the peak, for which gen.3 then starts to ramp.
    assert list(solve_sequence(True)) == list(solve_sequence(False)) == pytest.approx([0, 0, 20], abs=2)


def test_calibration_ends_at_its_first_solution(tmp_path):
    """In a large grid, its searches would take the plan's time."""
    grid, iterations = create_device_grid(tmp_path, 0), []
    with LocalSolver(grid, 1) as solver:
        forecast = parse_rows(grid, "offset_minutes,element,scale\n5,bus.*,1.01")
        solver.solve_forecast(forecast, observe_iteration=lambda report: iterations.append(report.iteration))
    run, search = read_summary(solve_grid(grid, None))["solve_path"]
    assert search.startswith("devices_compared")
    assert max(iterations[: iterations.index(0, 1)]) == int(run.split(":")[-1])
