"""The limit on the change of a transmission bus's voltage per interval."""

from dataclasses import replace

import pytest

from tdopf.formats.result.files import decode_table
from tdopf.local.solve import LocalSolver
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.solver.interface import InfeasibleError
from testbed.service import format_interval
from tests.support.two_bus_grid import parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

# The losses make the highest voltage the cheapest.
LOSSES = "mpc.branch(:, 3) = 0.02;"
LOW_VOLTAGE = "element,voltage_max_pu\nbus.*,0.99"


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    return read_two_bus_grid(tmp_path_factory.mktemp("grid"), LOSSES, max_voltage_change_pu=0.01)


def read_voltage(files):
    return read_column(files, "buses", "vm_pu")[0]


def test_voltage_moves_by_the_limit_for_each_elapsed_interval(grid):
    with LocalSolver(grid, 1) as solver:
        solver.solve_forecast(parse_rows(grid, LOW_VOLTAGE), forecast_time=format_interval(0))
        results = [solver.solve_forecast(None, forecast_time=format_interval(index)) for index in (1, 3, 12)]
    assert list(map(read_voltage, results)) == pytest.approx([1.0, 1.02, 1.05], abs=1e-3)
    assert all(verify_result(grid, None, files).passed for files in results)
    assert "voltage_change_max" in read_column(results[0], "limits", "limit")
    assert "voltage_change_max" not in read_column(results[2], "limits", "limit")
    tighter = replace(grid.header, settings=replace(grid.header.settings, max_voltage_change_pu=0.005))
    violations = verify_result(replace(grid, header=tighter), None, results[0]).violations
    assert {violation.limit for violation in violations} == {"voltage_change_max"}


def test_shadow_price_is_the_slope_of_the_cost(grid):
    rows = "element,measured_voltage_pu,max_voltage_change_pu\nbus.1,1.0,{}"
    files, wider = (solve_rows(grid, rows.format(change_pu)) for change_pu in (0.02, 0.021))
    (row,) = [row for row in decode_table(files["limits.parquet"]).to_pylist() if row["element"] == "bus.1"]
    assert (row["limit"], row["bound"]) == ("voltage_change_max", pytest.approx(1.02))
    saving = read_summary(files)["objective"] - read_summary(wider)["objective"]
    assert row["shadow_price"] == pytest.approx(saving / 0.001, rel=0.01)


def test_own_limits_take_precedence(grid):
    files = solve_rows(grid, "element,measured_voltage_pu\nbus.1,0.9")
    assert read_voltage(files) == pytest.approx(0.96, abs=1e-5)


def test_limit_does_not_apply_after_an_outage(tmp_path):
    grid = read_two_bus_grid(tmp_path, LOSSES, max_voltage_change_pu=0.001, security={"voltage_margin_pu": 0})
    rows = "element,measured_voltage_pu,in_service\nbus.2,1.02,\ngen.3,,false"
    assert read_column(solve_rows(grid, rows), "security_violations", "limit").count("voltage_min") == 0


def test_verdict_names_the_limit(grid):
    with pytest.raises(InfeasibleError, match=r"the voltage change limits are the cause.*\(max_voltage_change_pu\)"):
        solve_rows(grid, "element,measured_voltage_pu\nbus.1,0.95\nbus.2,1.05")


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("measured_voltage_pu\nbus.1,138", "bus.1: measured_voltage_pu is 138; expected 0.5 to 2 pu"),
        ("measured_voltage_pu\nbus.*,1", "measured_voltage_pu needs a named bus"),
        ("max_voltage_change_pu\nbus.2,0", "bus.2: max_voltage_change_pu is 0; expected at least"),
        ("max_voltage_change_pu\ngen.1,0.1", "it applies only to: bus"),
    ],
)
def test_bad_row_is_refused_by_name(grid, rows, message):
    with pytest.raises(InputError, match=message):
        parse_rows(grid, f"element,{rows}")


def test_column_needs_the_key(tmp_path):
    with pytest.raises(InputError, match=r"needs that key in grid\.toml"):
        parse_rows(read_two_bus_grid(tmp_path), "element,max_voltage_change_pu\nbus.*,0.01")
