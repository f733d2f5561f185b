"""Islands that a forecast energises, or leaves without load, and rows that are out of service."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.decoding import decode_transmission_solution
from tdopf.formats.result.files import SUMMARY_FILE, decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.contingency import OperatingPoint, Outage
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.results.derived_files import derive_file
from testbed.grids import RAW_TRANSMISSION, write_grid_directory
from testbed.screening import SingleOutageScreener
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel

# Buses 3 and 4 are a plant, which branch 2 connects to the load. Branch 3 is its cable.
CASE = """mpc.version = '2';
mpc.baseMVA = 100;
mpc.bus = [
 1 3 0 0 0 0 1 1 0 115 1 1.05 0.95;
 2 1 200 20 0 0 1 1 0 115 1 1.05 0.95;
 3 1 0 0 0 0 1 1 0 115 1 1.05 0.95;
 4 1 0 0 0 0 1 1 0 115 1 1.05 0.95;
];
mpc.gen = [1 0 0 200 -200 1 100 1 400 0; 4 0 0 30 -30 1 100 1 80 0; 4 0 0 30 -30 1 100 0 80 0];
mpc.gencost = [2 0 0 2 40 0; 2 0 0 2 10 0; 2 0 0 2 11 0];
mpc.branch = [1 2 0 0.02 0 0 0 0 0 0 1 0 0; 2 3 0 0.02 0 0 0 0 0 0 1 0 0; 3 4 0.01 0.02 0.05 0 0 0 0 0 1 0 0];
define_constants;
missing = [NaN];
"""
OUTAGE = "element,in_service\nbranch.2,false\n"
RETURN = "element,in_service\nbranch.2,true\ngen.2,true\n"
DISCONNECTED = "mpc.branch(2, BR_STATUS) = 0; mpc.gen(2, GEN_STATUS) = 0;"
DC_LINE = "1 3 1 0 0 0 0 1 1 40 40 -30 30 -30 30 0 0;"


def read_changed_grid(directory, changes):
    (directory / "case.m").write_text(CASE + changes)
    (directory / "ramps.csv").write_text("element,ramp_mw\ngen.2,10\ngen.3,10\n")
    return read_grid_directory(write_grid_directory(directory, "case.m", generator_ramps="ramps.csv"), process_count=1)


def solve_table(grid, table, **arguments):
    """Return the generators' outputs and the warnings."""
    forecast = table and parse_forecast(table.encode(), index_grid(grid), **arguments)
    files = solve_grid(grid, forecast, process_count=1)
    assert verify_result(grid, forecast, files).passed
    return decode_table(files["generators.parquet"])["p_mw"].to_pylist(), json.loads(files[SUMMARY_FILE])["warnings"]


@pytest.mark.parametrize(
    ("changes", "table"),
    [
        (DISCONNECTED, RETURN),
        ("mpc.bus(4, BUS_TYPE) = 4;", "element,in_service\nbranch.3,true\n"),
        ("mpc.bus(4, BUS_TYPE) = 4;", "element,in_service\ngen.2,true\n"),
    ],
    ids=["branch_of_dead_island", "generator_at_isolated_bus", "branch_at_isolated_bus"],
)
def test_elements_with_status_1_return_with_their_buses(tmp_path, changes, table):
    expected_mw, _ = solve_table(read_changed_grid(tmp_path, ""), None)
    assert solve_table(read_changed_grid(tmp_path, changes), table) == (pytest.approx(expected_mw, abs=1e-4), [])


def test_dc_line_returns_with_its_buses(tmp_path):
    grid = read_changed_grid(tmp_path, f"mpc.dcline = [{DC_LINE}]; mpc.bus(3, BUS_TYPE) = 4;")
    assert not grid.header.transmission.dc_lines.in_service.any()
    assert parse_forecast(RETURN.encode(), index_grid(grid)).transmission.dc_lines.in_service.all()


def test_raw_branches_return_with_their_isolated_bus(tmp_path):
    lines = [line.split(",") for line in RAW_TRANSMISSION.read_text().splitlines()]
    bus = next(fields for fields in lines if fields[0].strip() == "30")
    bus[3] = "4"
    (tmp_path / "case.raw").write_text("\n".join(map(",".join, lines)) + "\n")
    (tmp_path / "costs.csv").write_text("generator,cost_per_mwh\n*,20\n")
    original, isolated = (
        read_grid_directory(write_grid_directory(tmp_path, path, generator_costs="costs.csv"), process_count=1)
        for path in (RAW_TRANSMISSION, "case.raw")
    )
    expected = original.header.transmission.branches.in_service
    row, *other_rows = (expected & ~isolated.header.transmission.branches.in_service).nonzero()[0]
    forecast = parse_forecast(f"element,in_service\nbranch.{row + 1},true\n".encode(), index_grid(isolated))
    assert other_rows and forecast.transmission.branches.in_service.tolist() == expected.tolist()


def test_model_without_statuses_refuses_only_a_forecast_that_needs_them(tmp_path):
    grid = read_changed_grid(tmp_path, DISCONNECTED)
    stored = replace(grid, header=replace(grid.header, transmission=replace(grid.header.transmission, statuses=None)))
    with pytest.raises(InputError, match=r"branch\.3 is in an island that the forecast energises.*grid add"):
        solve_table(stored, RETURN)
    assert solve_table(stored, RETURN + "branch.3,true\n") == solve_table(grid, RETURN)
    assert solve_table(stored, OUTAGE) == solve_table(grid, OUTAGE)


def test_stored_table_keeps_its_islands(tmp_path):
    def parse_stored_table(changes, table):
        index = index_grid(read_changed_grid(tmp_path, changes))
        return parse_forecast(table.encode(), index, table_version=2).transmission

    assert parse_stored_table(DISCONNECTED, RETURN).branches.in_service.tolist() == [True, True, False]
    assert parse_stored_table("", OUTAGE).buses.in_service.all()
    assert not parse_stored_table("mpc.gen(2, PMIN) = 30;", OUTAGE).generators.in_service[1]


def test_returned_branch_without_supply_gets_a_warning(tmp_path):
    grid = read_changed_grid(tmp_path, DISCONNECTED + "mpc.branch(3, BR_STATUS) = 0;")
    _, warnings = solve_table(grid, "element,in_service\nbranch.3,true\n")
    assert warnings == ["branch.3 is returned to service, but has no supply"]


@pytest.mark.parametrize(
    ("changes", "table"),
    [
        ("", "element,in_service,p_mw\nbranch.2,false,\ngen.2,,0\n"),
        ("mpc.gen(2, [QMIN QMAX]) = 0;", OUTAGE),
        ("mpc.gen(2, PMIN) = -80;", "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,80\n"),
        ("mpc.gen(2, PMIN) = 30; mpc.bus(4, GS) = 0.05;", OUTAGE),
        ("mpc.branch(2, BR_STATUS) = 0;", "element,p_mw\ngen.2,0\n"),
        ("mpc.branch(2, BR_STATUS) = 0; mpc.gen(2, PMAX) = 0;", None),
    ],
    ids=["idle", "no_reactive_range", "storage", "no_load_loss", "open_in_model", "without_forecast"],
)
def test_island_without_load_is_shut_down(tmp_path, changes, table):
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), table)
    assert outputs_mw == pytest.approx([200, 0, 0], abs=1e-4)
    assert warnings == ["gen.2 is shut down, because its island has no load"]


def test_island_with_a_constant_admittance_load_is_supplied(tmp_path):
    outputs_mw, _ = solve_table(read_changed_grid(tmp_path, "mpc.bus(4, GS) = 30;"), OUTAGE)
    assert outputs_mw[1] == pytest.approx(30 * 0.95**2, abs=0.1)


def test_shunt_load_absorbs_a_minimum_output_at_a_higher_voltage(tmp_path):
    changes = "mpc.bus(4, GS) = 40; mpc.bus([3 4], VMAX) = 1.1; mpc.gen(2, PMIN) = 46;"
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), OUTAGE)
    assert outputs_mw[1] == pytest.approx(46, abs=1e-3) and not warnings


@pytest.mark.parametrize("changes", ["mpc.gen(2, PMIN) = 30;", "mpc.gen(2, PMAX) = 0;"])
def test_shutdown_reports_the_unserved_shunt_load(tmp_path, changes):
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes + "mpc.bus(4, GS) = 5;"), OUTAGE)
    assert outputs_mw == pytest.approx([200, 0, 0], abs=1e-4)
    assert sorted(warnings) == [
        "5 MW of shunt conductance are not served, at out-of-service bus 4",
        "gen.2 is shut down, because its island has no load",
    ]


def test_shutdown_reports_the_unserved_consumption_of_a_generator_row(tmp_path):
    _, warnings = solve_table(read_changed_grid(tmp_path, "mpc.gen(2, [PMIN PMAX]) = -40;"), OUTAGE)
    assert warnings == ["gen.2 is shut down, because its island cannot balance: its consumption of 40 MW is not served"]


@pytest.mark.parametrize(("export_mw", "expected_mw", "warning_count"), [(-50, 0, 1), (50, 50, 0)])
def test_island_with_only_an_exchange_runs_only_for_an_export(tmp_path, export_mw, expected_mw, warning_count):
    outputs_mw, warnings = solve_table(read_border_grid(tmp_path, export_mw), "element,in_service\nbranch.L2,false\n")
    assert outputs_mw[2] == pytest.approx(expected_mw, abs=0.2)
    assert sum("gen.3 is shut down" in warning for warning in warnings) == warning_count


@pytest.mark.parametrize(
    ("export_mw", "rows", "expected"),
    [
        (50, "branch.TIE,false,", "50 MW of exports and 0 MW of imports"),
        (50, "branch.L2,false,\ngen.G3,false,", "50 MW of exports and 0 MW of imports"),
        (50, "branch.L2,false,\ngen.G3,,0", "50 MW of exports and 0 MW of imports"),
        (-50, "branch.L2,false,", "0 MW of exports and 50 MW of imports"),
    ],
    ids=["open_tie", "no_generator", "no_available_power", "import"],
)
def test_exchange_of_a_dead_bus_gets_a_warning(tmp_path, export_mw, rows, expected):
    _, warnings = solve_table(read_border_grid(tmp_path, export_mw), f"element,in_service,p_mw\n{rows}\n")
    assert sum(warning.startswith(f"{expected} are not served") for warning in warnings) == 1


def read_border_grid(tmp_path, export_mw):
    model = CgmesModel()
    model.add_machine("G3", "C")
    model.add_line("L2", "B", "C")
    model.add_line("TIE", "C", "X1")
    model.add_injection("EXCHANGE", "X1", export_mw)
    (tmp_path / "model.zip").write_bytes(model.build_archive())
    return read_grid_directory(write_grid(tmp_path, "model.zip"), process_count=1)


LOSSLESS_CABLE = "mpc.branch(3, BR_B) = 0;"
CALM_OUTAGE = "element,in_service,p_mw\nbranch.2,false,\ngen.2,,0\n"


@pytest.mark.parametrize(
    ("ends", "p_min_mw", "changes", "table", "expected"),
    [
        ("3 2", 0, LOSSLESS_CABLE, CALM_OUTAGE, []),
        ("3 2", -80, "", CALM_OUTAGE, []),
        ("3 2", -80, "mpc.gen(2, GEN_STATUS) = 0;", OUTAGE, []),
        ("3 2", -80, "mpc.branch(3, BR_B) = 0.5;", CALM_OUTAGE, []),
        ("2 3", 0, "", "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,80\n", []),
        ("2 3", 0, "mpc.gen(2, PMIN) = 30;", OUTAGE, ["gen.2"]),
        ("3 2", 0, "", CALM_OUTAGE, []),
        ("3 2", 0, "mpc.gen(2, [QMIN QMAX]) = 0; mpc.branch(3, BR_B) = 0.2;", CALM_OUTAGE, ["dcline.1", "gen.2"]),
        ("3 2", -80, "mpc.branch(3, TAP) = 1.2;", CALM_OUTAGE, ["dcline.1", "gen.2"]),
        ("3 2", -80, "mpc.branch(3, RATE_A) = 1;", CALM_OUTAGE, ["dcline.1", "gen.2"]),
        ("3 2", -80, "mpc.branch(3, BR_B) = 0.9;", CALM_OUTAGE, ["dcline.1", "gen.2"]),
    ],
    ids=[
        *("lossless", "reversible", "no_generator", "condenser", "inverter", "minimum_output", "no_series_current"),
        *("unsupplied_losses", "voltage_limits", "rating", "excess_charging"),
    ],
)
def test_dc_line_of_an_idle_plant_runs_if_the_island_can_balance(tmp_path, ends, p_min_mw, changes, table, expected):
    changes += f"mpc.dcline = [{ends} 1 0 0 0 0 1 1 {p_min_mw} 80 -30 30 -30 30 0 0];"
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), table)
    assert outputs_mw == pytest.approx([200, 0, 0], abs=0.1)
    warnings = [warning for warning in warnings if "may ramp from 0 MW" not in warning]
    assert [warning.split()[0] for warning in warnings if not warning.startswith("price_per_mwh")] == expected


@pytest.mark.parametrize(
    ("table", "expected_mw", "expected"), [(OUTAGE, 1, []), (CALM_OUTAGE, 0, ["dcline.1", "gen.2"])]
)
def test_dc_line_at_0_mw_runs_if_a_generator_can_supply_its_loss(tmp_path, table, expected_mw, expected):
    changes = LOSSLESS_CABLE + "mpc.dcline = [2 3 1 0 0 0 0 1 1 0 0 -30 30 -30 30 1 0];"
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), table)
    assert outputs_mw == pytest.approx([200, expected_mw, 0], abs=0.01)
    assert [warning.split()[0] for warning in warnings] == expected


def test_idle_plant_keeps_the_converter_that_supplies_reactive_power_to_the_load(tmp_path):
    changes = "mpc.gen(1, QMAX) = 15; mpc.dcline = [3 2 1 0 0 0 0 1 1 0 80 -30 30 -30 30 0 0];"
    assert solve_table(read_changed_grid(tmp_path, changes), CALM_OUTAGE)[0] == pytest.approx([200, 0, 0], abs=1e-3)


@pytest.mark.parametrize(("measured_mw", "expected_mw"), [((80, 80), [10, -10]), ((20, -20), [30, -30])])
def test_isolated_storage_units_keep_only_ramp_limits_that_balance(tmp_path, measured_mw, expected_mw):
    grid = read_changed_grid(tmp_path, "mpc.gen(3, GEN_STATUS) = 1; mpc.gen([2 3], PMIN) = -80;")
    table = "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,{}\ngen.3,,{}\n".format(*measured_mw)
    assert solve_table(grid, table)[0][1:] == pytest.approx(expected_mw, abs=0.01)


@pytest.mark.parametrize(
    ("changes", "ends", "p_max_mw", "expected_mw"),
    [("mpc.bus(4, GS) = 2;", "1 3", 80, 2.2), ("", "3 1", 10, 10)],
    ids=["shunt_and_inverter", "small_export"],
)
def test_idle_island_that_loses_a_generator_has_no_ramp_limit_that_prevents_its_balance(
    tmp_path, changes, ends, p_max_mw, expected_mw
):
    changes += "mpc.gen(3, GEN_STATUS) = 1; mpc.gen(3, PMIN) = 20;"
    changes += f"mpc.dcline = [{ends} 1 0 0 0 0 1 1 0 {p_max_mw} -30 30 -30 30 0 0];"
    table = "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,80\ngen.3,,80\n"
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), table)
    assert outputs_mw[1:] == pytest.approx([expected_mw, 0], abs=0.4)
    assert any(warning.startswith("gen.3 is shut down") for warning in warnings)


def test_generator_at_zero_keeps_its_ramp_limit_in_an_island_that_cannot_balance(tmp_path):
    grid = read_changed_grid(tmp_path, "mpc.gen(3, GEN_STATUS) = 1; mpc.gen([2 3], PMIN) = -80;")
    outputs_mw, warnings = solve_table(
        grid, "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,0\ngen.3,,-80\n"
    )
    assert outputs_mw[1:] == pytest.approx([10, -10], abs=0.01)
    assert any(warning.startswith("gen.3 may ramp from 0 MW") for warning in warnings)


def test_isolated_storage_units_may_exceed_their_ramp_to_supply_losses(tmp_path):
    changes = "mpc.gen(3, GEN_STATUS) = 1; mpc.gen([2 3], PMIN) = -80; mpc.branch(3, BR_B) = 0.5;"
    table = "element,in_service,measured_p_mw\nbranch.2,false,\ngen.2,,-9.995\ngen.3,,-9.995\n"
    assert sum(solve_table(read_changed_grid(tmp_path, changes), table)[0][1:]) > 0.05


@pytest.mark.parametrize(
    ("dc_lines", "generator_status"),
    [([DC_LINE], 0), ([DC_LINE] * 2, 0), ([DC_LINE], 1), (["3 1" + DC_LINE[3:]], 0)],
    ids=["inverter", "bipole", "inverter_and_generator", "rectifier"],
)
def test_dc_line_stops_with_its_isolated_converter(tmp_path, dc_lines, generator_status):
    changes = f"mpc.dcline = [{''.join(dc_lines)}]; mpc.gen(2, GEN_STATUS) = {generator_status};"
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, changes), OUTAGE)
    assert outputs_mw == pytest.approx([200, 0, 0], abs=1e-4)
    assert sum("is stopped" in warning for warning in warnings) == len(dc_lines)


def test_isolated_plant_exports_over_its_dc_line(tmp_path):
    outputs_mw, warnings = solve_table(read_changed_grid(tmp_path, f"mpc.dcline = [3 1{DC_LINE[3:]}];"), OUTAGE)
    assert outputs_mw == pytest.approx([160, 40, 0], abs=0.2) and not warnings


@pytest.mark.parametrize("changes", [DISCONNECTED, "mpc.bus(4, BUS_TYPE) = 4;"])
def test_new_load_on_a_dead_bus_is_refused(tmp_path, changes):
    with pytest.raises(InputError, match=r"bus\.4 is out of service, so its load of 5 MW"):
        solve_table(read_changed_grid(tmp_path, changes), "element,p_mw\nbus.4,5\n")


UNUSED_ROWS = "mpc.branch(3, BR_STATUS) = 0; mpc.bus(4, BUS_TYPE) = 4; mpc.gen(2, GEN_STATUS) = 0;"


@pytest.mark.parametrize(
    ("changes", "element"),
    [
        ("mpc.gen(2, [PMIN PMAX]) = missing;", "gen.2"),
        ("mpc.gen(2, [QMIN QMAX]) = Inf;", "gen.2"),
        ("mpc.gencost(2, [MODEL NCOST]) = 1;", "gen.2"),
        ("mpc.gencost(2, COST) = missing;", "gen.2"),
        ("mpc.bus(4, [VMIN VMAX]) = missing;", "gen.2"),
        *((f"mpc.branch(3, {column}) = missing;", "branch.3") for column in ("BR_X", "BR_B", "TAP", "SHIFT", "RATE_A")),
        ("mpc.branch(3, T_BUS) = 3;", "branch.3"),
    ],
)
def test_invalid_unused_row_is_an_error_only_when_it_returns(tmp_path, changes, element):
    grid = read_changed_grid(tmp_path, UNUSED_ROWS + changes)
    assert solve_table(grid, None) == (pytest.approx([200, 0, 0], abs=1e-4), [])
    with pytest.raises(InputError, match="cannot return to service"):
        solve_table(grid, f"element,in_service\n{element},true\n")


def test_missing_values_in_unused_rows_reach_no_derived_value(tmp_path):
    changes = f"mpc.dcline = [1 2{DC_LINE[3:]} 1 2 0 {'NaN ' * 14}]; mpc.gen(2, [2 3 4 5 6 7 9 10]) = missing;"
    grid = read_changed_grid(tmp_path, UNUSED_ROWS + changes + "mpc.branch(3, [3 4 5 6 7 8 9 10 12 13]) = missing;")
    files, network = solve_grid(grid, None, process_count=1), grid.header.transmission
    prices = decode_table(derive_file("prices.parquet", grid.header, network, files))
    assert prices["energy_per_mwh"].to_pylist()[:3] == pytest.approx([40] * 3, abs=0.1)
    assert prices["loss_per_mwh"].null_count == 0
    screener = SingleOutageScreener(OperatingPoint(network, decode_transmission_solution(grid.header, files)))
    assert screener.screen_outage(Outage(False, 1)).status == "islanding"
