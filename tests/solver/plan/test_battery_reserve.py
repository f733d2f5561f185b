"""A transmission battery keeps the energy for a later reserve award."""

from tdopf.local.solve import LocalSolver
from testbed.service import format_interval
from tests.support.two_bus_grid import parse_rows, read_column, read_summary, read_two_bus_grid

BATTERY = "mpc.gen(3, 9) = 40; mpc.gen(3, 10) = -40; mpc.gencost(3, 5) = 0; mpc.reserves.req = 1;"
TABLES = {"batteries": "element,capacity_kwh,stored_kwh\ngen.3,40000,24000\n"}


def solve_intervals(tmp_path, reserves):
    """From minute 10, 20 MW are required. From the battery, they take 20 MWh and one interval's 3.3 MWh."""
    grid, results = read_two_bus_grid(tmp_path, f"{BATTERY} {reserves}", TABLES), []
    with LocalSolver(grid, process_count=1) as solver:
        for index, rows in enumerate(["5,reserve.1,1\n10,reserve.1,20", "5,reserve.1,20", "0,reserve.1,20"]):
            forecast = parse_rows(grid, f"offset_minutes,element,requirement_mw\n{rows}\n30,reserve.1,20")
            results.append(solver.solve_forecast(forecast, forecast_time=format_interval(index)))
    assert all(read_summary(files)["look_ahead_minutes"] for files in results)
    return results


def test_only_provider_keeps_the_energy(tmp_path):
    results = solve_intervals(tmp_path, "mpc.reserves.zones = [0 0 1]; mpc.reserves.cost = 1;")
    assert read_column(results[1], "batteries", "final_kwh")[0] > 23_333


def test_battery_sells_its_energy_if_other_reserve_is_cheap(tmp_path):
    results = solve_intervals(tmp_path, "mpc.reserves.zones = [0 1 1]; mpc.reserves.cost = [1.1; 1];")
    assert read_column(results[1], "batteries", "final_kwh")[0] < 21_000


def test_battery_keeps_only_the_energy_that_other_reserve_cannot_replace(tmp_path):
    reserves = "mpc.reserves.zones = [0 1 1]; mpc.reserves.cost = [1.1; 1]; mpc.reserves.qty = [10; 40];"
    assert read_column(solve_intervals(tmp_path, reserves)[1], "batteries", "final_kwh")[0] < 21_000
