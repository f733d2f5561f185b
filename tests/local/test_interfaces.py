"""Interface limits, from a grid's files to a verified result."""

from functools import partial

import pytest

from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.matpower.writer import format_matpower
from tdopf.local.verify import verify_result
from tdopf.model.errors import InputError
from tdopf.solver.interface import InfeasibleError
from tests.support.two_bus_grid import CASE, parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

approx = partial(pytest.approx, abs=1e-3)

FIELDS = "mpc.if.map = [7 1; 7 -2; 9 1]; mpc.if.lims = [7 -30 120];"
LIMITS = "interface,flow_min_mw,flow_max_mw\nEast.Import,-30,120\n9,,\n"


def list_tables(*branch_rows):
    rows = "".join(f"east.import,{row}\n" for row in branch_rows)
    return {"interfaces": LIMITS, "interface_branches": f"interface,element,direction\n{rows}9,branch.1,\n"}


@pytest.mark.parametrize(
    ("model", "name"),
    [
        ({"fields": FIELDS}, "7"),
        ({"tables": list_tables("branch.1,", "branch.2,-1")}, "east.import"),
        ({"tables": list_tables("branch.1-2:1,", "branch.1-2:2,")}, "east.import"),
        ({"tables": list_tables("branch.2-1:1,-1", "branch.2-1:2,-1")}, "east.import"),
    ],
)
def test_limit_separates_the_prices(tmp_path, model, name):
    files = solve_rows(read_two_bus_grid(tmp_path, **model))
    assert read_column(files, "generators", "p_mw") == approx([100, 20, 30])
    assert read_column(files, "buses", "price_per_mwh") == approx([30, 50])
    assert read_column(files, "interfaces", "p_mw") == approx([120, 60])
    assert read_column(files, "interfaces", "flow_max_mw") == [120, None]
    assert read_column(files, "interfaces", "shadow_price") == approx([20, 0])
    rows = zip(*(read_column(files, "limits", column) for column in ("element", "limit", "shadow_price")), strict=True)
    assert (f"interface.{name}", "flow_max", approx(20)) in rows


@pytest.mark.parametrize(
    ("rows", "expected_mw", "expected_prices"),
    [
        ("element,flow_max_mw\ninterface.7,80", [80, 40], [40, 0]),
        ("element,flow_max_mw\ninterface.9,55", [110, 55], [0, 40]),
        ("element,flow_min_mw,flow_max_mw\ninterface.7,90,90", [90, 45], [40, 0]),
        ("element,in_service\nbranch.1,false", [120, 0], [20, 0]),
        ("element,p_mw,cost_per_mwh\nbus.1,90,\nbus.2,0,\ngen.3,,1", [-30, -15], [9, 0]),
    ],
)
def test_forecast_changes_limits_and_flows(tmp_path, rows, expected_mw, expected_prices):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS), rows)
    assert read_column(files, "interfaces", "p_mw") == approx(expected_mw)
    assert read_column(files, "interfaces", "shadow_price") == approx(expected_prices)


def test_limit_that_cannot_hold_is_named_or_sheds_load(tmp_path):
    rows = "element,flow_max_mw\ninterface.7,20"
    with pytest.raises(
        InfeasibleError, match=r"^infeasible: interface\.7: the flow is 30 MW above the maximum of 20 MW$"
    ):
        solve_rows(read_two_bus_grid(tmp_path, FIELDS), rows)
    summary = read_summary(solve_rows(read_two_bus_grid(tmp_path, FIELDS, shortage={}), rows))
    assert summary["unserved_mw_by_cause"] == {"congestion": approx(30)}


@pytest.mark.parametrize("settings", [{}, {"shortage": {}}])
def test_minimum_above_the_load_blames_no_bus(tmp_path, settings):
    with pytest.raises(
        InfeasibleError, match=r"^infeasible: interface\.7: the flow is 20 MW below the minimum of 170 MW$"
    ):
        solve_rows(
            read_two_bus_grid(tmp_path, FIELDS, **settings), "element,flow_min_mw,flow_max_mw\ninterface.7,170,200"
        )


def test_release_check_refuses_a_flow_beyond_the_limit(tmp_path):
    files = solve_rows(grid := read_two_bus_grid(tmp_path, FIELDS), "element,flow_max_mw\ninterface.7,120.01")
    violations = {(each.element, each.limit) for each in verify_result(grid, None, files).violations}
    assert violations == {("interface.7", "flow_max"), ("interface.7", "flow_max_mw")}


@pytest.mark.parametrize(
    ("model", "message"),
    [
        ({"fields": FIELDS + "mpc.if.map = [7 3];"}, r"map row 1 \(7 3\): no such branch"),
        ({"fields": FIELDS + "mpc.if.map = [7 1; 7 -1];"}, "row 2 .* already has this branch"),
        ({"fields": FIELDS + "mpc.if.lims = [8 0 1];"}, "has no row in mpc.if.map"),
        ({"fields": FIELDS + "mpc.if.lims = [7 2 1];"}, "no flow meets the limits"),
        ({"fields": FIELDS + "mpc.if.lims = [7 2];"}, "expected 2 and 3"),
        ({"tables": list_tables()}, "interface 'east.import' has no branch"),
        ({"tables": list_tables("branch.1,2")}, "direction is 2; expected 1 or -1"),
        ({"tables": list_tables("branch.1-2,")}, "'branch.1-2': no such branch.N"),
    ],
)
def test_invalid_model_is_refused(tmp_path, model, message):
    with pytest.raises(InputError, match=message):
        read_two_bus_grid(tmp_path, **model)


def test_forecast_with_crossed_limits_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"interface\.7: flow_min_mw 130 is above flow_max_mw 120"):
        parse_rows(read_two_bus_grid(tmp_path, FIELDS), "element,flow_min_mw\ninterface.7,130")


def test_exported_case_keeps_its_interfaces():
    exported = parse_matpower(format_matpower(parse_matpower(CASE + FIELDS, "case"), "export"), "export").interfaces
    assert (exported.names, (exported.sign * (exported.branch_index + 1)).tolist()) == (("7", "9"), [1, -2, 1])
    assert (exported.flow_min_mw[0], exported.flow_max_mw.tolist()) == (-30, [120, float("inf")])
