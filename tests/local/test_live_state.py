"""A forecast's minima, DC schedules, taps and shunts give the result of the model that states the same."""

from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.model.element_index import build_grid_index
from tdopf.model.errors import InputError
from tests.support.two_bus_grid import parse_rows, read_column, read_summary, read_two_bus_grid, solve_rows

# Bus 2 has a reactor. The first DC line has losses of 1 MW, and the second is out of service.
FIELDS = """mpc.bus(2, 5) = 2; mpc.bus(2, 6) = -20; mpc.branch(:, 3) = 0.01;
mpc.dcline = [1 2 1 0 0 0 0 1 1 -60 80 -9 9 -9 9 1 0; 1 2 0 0 0 0 0 1 1 0 30 0 0 0 0 0 0.01];
"""


@pytest.mark.parametrize(
    ("rows", "fields"),
    [
        ("element,p_min_mw\ngen.3,20", "mpc.gen(3, 10) = 20;"),
        ("element,p_min_mw,p_mw\ngen.3,120,120", "mpc.gen(3, 9) = 120; mpc.gen(3, 10) = 120;"),
        ("element,p_min_mw\ngen.3,-10", "mpc.gen(3, 10) = -10;"),
        ("element,p_mw\ndcline.1,40", "mpc.dcline(1, 10) = 40; mpc.dcline(1, 11) = 40;"),
        ("element,p_mw\ndcline.1,-40", "mpc.dcline(1, 10) = -41; mpc.dcline(1, 11) = -41;"),
        ("element,in_service\ndcline.1,false\ndcline.2,true", "mpc.dcline(1, 3) = 0; mpc.dcline(2, 3) = 1;"),
        ("element,setting,shift_deg\nbranch.2,1.025,-3", "mpc.branch(2, 9) = 1.025; mpc.branch(2, 10) = -3;"),
        ("element,in_service\nshunt.2,false", "mpc.bus(2, 5) = 0; mpc.bus(2, 6) = 0;"),
        ("element,scale\nshunt.*,0.5", "mpc.bus(2, 5) = 1; mpc.bus(2, 6) = -10;"),
        ("element,q_mvar\nshunt.2,150", "mpc.bus(2, 6) = 150;"),
    ],
)
def test_forecast_equals_the_edited_model(tmp_path, rows, fields):
    grid = read_two_bus_grid(tmp_path, FIELDS)
    files, expected = solve_rows(grid, rows), solve_rows(read_two_bus_grid(tmp_path, FIELDS + fields))
    assert read_summary(files)["objective"] == pytest.approx(read_summary(expected)["objective"], rel=1e-7)
    assert abs(read_summary(files)["objective"] - read_summary(solve_rows(grid))["objective"]) > 0.1
    assert read_column(files, "dc_lines", "p_from_mw") == pytest.approx(read_column(expected, "dc_lines", "p_from_mw"))


def test_dc_line_that_is_out_of_service_has_zeros(tmp_path):
    files = solve_rows(read_two_bus_grid(tmp_path, FIELDS), "element,in_service,p_mw\ndcline.1,false,999")
    for column in ("p_from_mw", "p_to_mw", "q_from_mvar", "q_to_mvar"):
        assert read_column(files, "dc_lines", column) == [0, 0]


def test_generator_ramps_toward_a_raised_minimum(tmp_path):
    grid = read_two_bus_grid(tmp_path, tables={"generator_ramps": "element,ramp_mw\ngen.3,5\n"})
    files = solve_rows(grid, "element,measured_p_mw,p_min_mw\ngen.3,10,40")
    assert read_column(files, "generators", "p_mw")[2] == pytest.approx(15)


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("element,p_min_mw\ngen.3,120", "gen.3: p_min_mw 120 is above its maximum of 100 MW"),
        ("element,p_min_mw\ngen.*,1", "p_min_mw needs a named generator"),
        ("element,Pmin\ngen.1,1", "p_min_mw"),
        ("element,p_mw\ndcline.1,81", "dcline.1: p_mw is 81, but its limits at the sending end are -60 to 80 MW"),
        ("element,p_mw\ndcline.3,1", "'dcline.3'.*unknown element"),
        ("element,setting\nbranch.1,7", "branch.1: setting is 7; expected a ratio"),
        ("element,setting\nbranch.*,1", "setting needs a named branch"),
        ("element,shift_deg\nbranch.1,200", "branch.1: shift_deg is 200"),
        ("element,in_service\nshunt.1,true", "shunt.1: the model has no shunt in service at this bus"),
    ],
)
def test_invalid_row_is_refused_by_name(tmp_path, rows, message):
    with pytest.raises(InputError, match=message):
        parse_rows(read_two_bus_grid(tmp_path, FIELDS), rows)


@pytest.mark.parametrize("rows", ["p_min_mw\ngen.3,1", "p_mw\ndcline.1,1", "setting\nbranch.1,1", "scale\nshunt.2,1"])
def test_row_that_an_earlier_release_would_solve_is_refused_during_an_upgrade(tmp_path, rows):
    index = build_grid_index(read_two_bus_grid(tmp_path, FIELDS).header, [])
    parse_forecast(b"element,p_mw,in_service\ngen.3,1,\nbranch.1,,false", index, stored_version=3)
    with pytest.raises(InputError, match="only once every host is upgraded"):
        parse_forecast(f"element,{rows}".encode(), index, stored_version=3)


def test_derived_dc_line_is_scaled_and_never_raised(tmp_path):
    fields = "mpc.dcline = [1 2 1 0 0 0 0 1 1 80 80 -40 -40 -9 9 4 0; 1 2 0 0 0 0 0 1 1 0 0 0 0 0 0 0 0];"
    index = build_grid_index(replace(read_two_bus_grid(tmp_path, fields).header, generator_labels=("",) * 3), [])
    lines = parse_forecast(b"element,p_mw\ndcline.1,20", index).transmission.dc_lines
    assert (lines.p_min_mw[0], lines.loss_mw[0], lines.q_min_mvar[0].tolist()) == (20, 1, [-10, -9])
    with pytest.raises(InputError, match=r"dcline\.1: p_mw is 81; expected 0 to the model's 80 MW"):
        parse_forecast(b"element,p_mw\ndcline.1,81", index)
    with pytest.raises(InputError, match=r"dcline\.2 cannot return to service"):
        parse_forecast(b"element,in_service\ndcline.2,true", index)
