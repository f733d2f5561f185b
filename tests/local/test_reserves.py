"""Spinning reserve, from a grid's files to a verified result."""

from dataclasses import replace
from functools import partial

import numpy as np
import pyarrow as pa
import pytest

from tdopf.formats.matpower.reader import import_matpower, parse_matpower
from tdopf.formats.matpower.writer import format_matpower
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.ramps import apply_ramp_limits
from tdopf.model.transmission import UnitRange
from tdopf.solver.interface import InfeasibleError
from tests.support.two_bus_grid import CASE, parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

approx = partial(pytest.approx, abs=1e-3)

FIELDS = "mpc.reserves.zones = [1 1 0]; mpc.reserves.req = 40; mpc.reserves.cost = [1; 2]; mpc.reserves.qty = [30; 25];"
TABLES = {
    "reserve_zones": "zone,requirement_mw\nWest,40\n",
    "reserve_offers": "zone,element,reserve_max_mw,reserve_cost_per_mwh\nwest,gen.1:1,30,1\nWEST,gen.2,25,2\n",
}


@pytest.mark.parametrize("model", [{"fields": FIELDS}, {"tables": TABLES}])
def test_cheap_generator_backs_off_to_hold_reserve(tmp_path, model):
    files = solve_rows(read_two_bus_grid(tmp_path, **model))
    assert read_column(files, "generators", "p_mw") == approx([85, 65, 0])
    assert read_column(files, "reserves", "reserve_mw") == approx([15, 25, 0])
    assert read_column(files, "reserves", "price_per_mwh") == approx([21, 21, 0])
    assert read_column(files, "reserve_zones", "price_per_mwh") == approx([21])
    summary = read_summary(files)
    assert (summary["objective"], summary["penalty_cost"], summary["degraded"]) == (approx(2865), 0, False)


@pytest.mark.parametrize(
    ("rows", "expected_mw", "expected_price"),
    [
        ("element,requirement_mw\nreserve.1,20", [0, 20, 0], 2),
        ("element,requirement_mw\nreserve.*,0", [0, 0, 0], None),
        ("element,reserve_max_mw\ngen.2,12", [28, 12, 0], 21),
        ("element,reserve_cost_per_mwh\ngen.2,40", [30, 10, 0], 40),
        ("element,p_mw\ngen.2,85", [15, 25, 0], 41),  # The headroom of both is used up, so gen.3 runs.
        ("element,in_service,requirement_mw\ngen.2,false,\nreserve.1,,10", [10, 0, 0], 41),
    ],
)
def test_forecast_changes_requirements_and_offers(tmp_path, rows, expected_mw, expected_price):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS), rows)
    assert read_column(files, "reserves", "reserve_mw") == approx(expected_mw)
    assert read_column(files, "reserve_zones", "price_per_mwh") == approx([expected_price])


def test_requirement_may_equal_the_available_reserve(tmp_path):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS), "element,requirement_mw\nreserve.1,55")
    assert read_column(files, "reserves", "reserve_mw") == approx([30, 25, 0])


def test_award_counts_in_nested_zones_and_free_reserve_is_only_what_they_need(tmp_path):
    tables = {
        "reserve_zones": "zone,requirement_mw\nsystem,60\nwest,20\n",
        "reserve_offers": "zone,element,reserve_cost_per_mwh\nsystem,gen.*,\nwest,gen.1,3\nwest,gen.2,2\n",
    }
    files = solve_rows(read_two_bus_grid(tmp_path, tables=tables))
    assert read_column(files, "reserves", "reserve_mw") == approx([0, 20, 40])
    assert read_column(files, "reserve_zones", "price_per_mwh") == approx([0, 2])


def test_reserve_does_not_use_the_ramp(tmp_path):
    grid = read_two_bus_grid(tmp_path, FIELDS, {"generator_ramps": "element,ramp_mw\ngen.2,5\n"})
    files = solve_rows(grid, "element,measured_p_mw\ngen.2,50")
    assert read_column(files, "generators", "p_mw") == approx([85, 55, 10])
    assert read_column(files, "reserves", "reserve_mw") == approx([15, 25, 0])


@pytest.mark.parametrize(
    ("rows", "reason"),
    [
        ("element,requirement_mw\nreserve.1,70", r"reserve\.1: the reserve is 15 MW below the requirement of 70 MW$"),
        ("element,p_mw\nbus.2,290", r"reserve\.1: the reserve is 30 MW below the requirement of 40 MW$"),
        ("element,p_mw\nbus.2,320", r"(?!.*reserve).*deficit of (20|10)"),
    ],
)
def test_requirement_is_hard_without_a_shortage_table(tmp_path, rows, reason):
    with pytest.raises(InfeasibleError, match=f"^infeasible: {reason}"):
        solve_rows(read_two_bus_grid(tmp_path, FIELDS), rows)


@pytest.mark.parametrize(
    ("rows", "shortfall_mw", "unserved_mw", "price"),
    [
        ("element,requirement_mw\nreserve.1,70", 15, 0, 50),
        ("element,p_mw\nbus.2,290", 30, 0, 878),  # Reserve yields before load does.
        ("element,p_mw,q_mvar\nbus.2,320,0", 40, 20, 10_000),
    ],
)
def test_shortfall_is_priced_and_flagged(tmp_path, rows, shortfall_mw, unserved_mw, price):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS, shortage={}), rows)
    summary = read_summary(files)
    assert (summary["reserve_shortfall_mw"], summary["unserved_mw"]) == approx((shortfall_mw, unserved_mw))
    assert summary["penalty_cost"] == pytest.approx(850 * shortfall_mw + 10_000 * unserved_mw, rel=1e-5)
    assert summary["degraded"]
    assert f"reserve is short of its requirement: {shortfall_mw} MW in zone 1" in summary["warnings"]
    assert read_column(files, "reserve_zones", "price_per_mwh") == [pytest.approx(850, rel=1e-4)]
    assert read_column(files, "buses", "price_per_mwh")[1] == pytest.approx(price, rel=1e-4)


@pytest.mark.parametrize(
    ("table", "column", "values", "expected"),
    [
        ("reserves", "reserve_mw", [14, 25, 0], "reserve.1: reserve_min"),
        ("reserves", "reserve_mw", [16, 24, 0], "gen.1: reserve_headroom_max"),
        ("reserves", "reserve_mw", [14, 26, 0], "gen.2: reserve_max"),
        ("reserves", "reserve_mw", [15, 25, 1], "gen.3: reserve_max"),
        ("reserve_zones", "requirement_mw", [39], "reserve.1: requirement_mw"),
        ("reserve_zones", "shortfall_mw", [1], "reserve.1: shortfall_mw"),
    ],
)
def test_release_check_refuses_wrong_awards(tmp_path, table, column, values, expected):
    files = solve_rows(grid := read_two_bus_grid(tmp_path, FIELDS))
    rows = decode_table(files[f"{table}.parquet"])
    rows = rows.set_column(rows.column_names.index(column), column, pa.array(values, pa.float64()))
    report = verify_result(grid, None, files | {f"{table}.parquet": encode_table(rows)})
    assert expected in {f"{each.element}: {each.limit}" for each in report.violations}


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"fields": FIELDS + "mpc.reserves.zones = [1 1];"}, "zones is 1 by 2; expected 1 by 3"),
        ({"fields": FIELDS + "mpc.reserves.zones = [1 2 0];"}, "row 1 has a value other than 0 and 1"),
        ({"fields": FIELDS + "mpc.reserves.cost = 1;"}, "cost has 1 entries; expected 3"),
        ({"fields": FIELDS + "mpc.reserves.qty = [5 NaN 5];"}, "qty of gen 2 is nan"),
        ({"fields": FIELDS + "mpc.reserves.req = -1;"}, "req of zone 1 is -1"),
        ({"fields": "mpc.reserves.req = 40;"}, "mpc.reserves.zones is missing"),
        ({"fields": FIELDS, "tables": TABLES}, "conflict with mpc.reserves"),
        ({"tables": {"reserve_zones": TABLES["reserve_zones"]}}, "must be given together"),
        ({"tables": TABLES | {"reserve_zones": "zone,requirement_mw\nwest,\n"}}, "requirement_mw is empty"),
        ({"tables": TABLES | {"reserve_offers": "zone,element\neast,gen.1\n"}}, "'east'.* has no such zone"),
        ({"tables": TABLES | {"reserve_offers": "zone,element\nwest,gen.4\n"}}, "'gen.4': no such gen.N"),
        ({"tables": TABLES | {"reserve_offers": "zone,element,price\nwest,gen.1,3\n"}}, "reserve_cost_per_mwh"),
    ],
)
def test_invalid_model_is_refused(tmp_path, model, message):
    with pytest.raises(InputError, match=message):
        read_two_bus_grid(tmp_path, **model)


@pytest.mark.parametrize(
    ("fields", "rows", "message"),
    [
        (FIELDS, "element,requirement_mw\nreserve.2,5", "'reserve.2'.*unknown element"),
        (FIELDS, "element,requirement_mw\nreserve.1,-5", "must not be negative"),
        (FIELDS, "element,p_mw\nreserve.1,5", "applies only to"),
        (FIELDS, "element,reserve_max_mw\ngen.3,5", "'gen.3'.*is in no reserve zone"),
        (FIELDS, "element,reserve_mw\ngen.1,5", "reserve_max_mw"),
        ("", "element,requirement_mw\nreserve.*,5", "the grid has no reserve zones"),
    ],
)
def test_invalid_forecast_is_refused(tmp_path, fields, rows, message):
    with pytest.raises(InputError, match=message):
        parse_rows(read_two_bus_grid(tmp_path, fields), rows)


def test_exported_case_keeps_its_reserves():
    reserves = parse_matpower(format_matpower(parse_matpower(CASE + FIELDS, "case"), "export"), "export").reserves
    assert (reserves.is_member.tolist(), reserves.requirement_mw.tolist()) == ([[True, True, False]], [40])
    assert (reserves.cost_per_mwh.tolist(), reserves.max_mw.tolist()) == ([1, 2, 0], [30, 25, 0])


@pytest.mark.parametrize("rows", ["", "element,reserve_max_mw\ngen.2,60"])
def test_ten_minute_ramp_bounds_an_award(tmp_path, rows):
    generators = [
        f"{bus} 0 0 99 -99 1 100 1 100 0 0 0 0 0 0 0 0 {ramp_mw}" for bus, ramp_mw in ((1, 0), (1, 12), (2, 0))
    ]
    files = solve_rows(read_two_bus_grid(tmp_path, f"{FIELDS} mpc.gen = [{'; '.join(generators)}];"), rows)
    assert read_column(files, "reserves", "reserve_mw") == approx([28, 12, 0])


@pytest.mark.parametrize(
    ("model", "rows"),
    [
        ({"fields": FIELDS.replace("[1; 2]", "[1; -2]")}, ""),
        ({"tables": TABLES | {"reserve_offers": TABLES["reserve_offers"].replace("25,2", "25,-2")}}, ""),
        ({"fields": FIELDS}, "element,reserve_cost_per_mwh\ngen.2,-2"),
    ],
)
def test_negative_offer_is_paid(tmp_path, model, rows):
    files = solve_rows(read_two_bus_grid(tmp_path, **model), rows)
    assert read_column(files, "reserves", "reserve_mw") == approx([15, 25, 0])
    assert read_summary(files)["objective"] == approx(2765)


@pytest.mark.parametrize("member", ["reserves.req_p", "if.weights"])
def test_unknown_member_of_a_structure_gets_a_warning(member):
    (warning,) = import_matpower(f"{CASE}{FIELDS} mpc.reserves.prc = 1; mpc.{member} = 0;", "case").warnings
    assert warning.endswith(f"are ignored: mpc.{member}")


def test_forecast_still_ignores_columns_that_only_resemble_a_limit_or_an_offer(tmp_path):
    forecast = parse_rows(read_two_bus_grid(tmp_path), "element,scale,minute,max_temp,fuel_price\nbus.2,1,5,30,3")
    assert all(name in " ".join(forecast.warnings) for name in ("minute", "max_temp", "fuel_price"))


def test_unit_that_ramps_toward_its_minimum_holds_reserve(tmp_path):
    grid = read_two_bus_grid(tmp_path, FIELDS, {"generator_ramps": "element,ramp_mw\ngen.1,30\ngen.2,30\n"})
    forecast = create_empty_forecast(grid.header)
    generators = replace(forecast.transmission.generators, unit_ranges=(UnitRange(np.arange(2), 90.0, 105.0),))
    forecast = replace(forecast, transmission=replace(forecast.transmission, generators=generators))
    files = solve_grid(grid, forecast := apply_ramp_limits(forecast, grid.header, np.zeros(3)), process_count=1)
    assert verify_result(grid, forecast, files).violations == ()
    assert read_column(files, "generators", "p_mw") == approx([30, 30, 90])
    assert read_column(files, "reserves", "reserve_mw") == approx([30, 10, 0])
