"""Forecast rows for buses that are no equipment, and for generators that are fixed at a schedule."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.formats.raw.test_raw_grids import read_raw_grid, solve_dispatch
from tests.support.raw_files import format_raw_text

# Every winding has the ratio 1.08, so the star point is at 1 / 1.08 of the buses' voltage.
THREE_WINDINGS = "1,2,3,'T',1,1,1,0,0,2,'',1\n0,0.1,100,0,0.1,100,0,0.1,100\n1.08\n1.08\n1.08"


def apply_forecast(grid, text):
    return parse_forecast(text.encode(), index_grid(grid)).transmission


def replace_rows(grid, table, **columns):
    network = grid.header.transmission
    rows = replace(getattr(network, table), **{name: np.array(values) for name, values in columns.items()})
    return replace(grid, header=replace(grid.header, transmission=replace(network, **{table: rows})))


def test_voltage_limits_of_all_buses_omit_a_star_point(tmp_path):
    grid = read_raw_grid(tmp_path, format_raw_text(transformer=THREE_WINDINGS))
    header = "element,voltage_min_pu,voltage_max_pu\n"
    expected = solve_dispatch(grid, header + "".join(f"bus.{bus},0.98,1.03\n" for bus in (1, 2, 3)))
    assert solve_dispatch(grid, header + "bus.*,0.98,1.03\n") == pytest.approx(expected, abs=1e-3)
    assert apply_forecast(grid, header + "bus.1000001,0.9,1.2\n").buses.voltage_min_pu[3] == 0.9


@pytest.mark.parametrize("element", ["gen.2", "branch.3"])
def test_locked_out_element_cannot_return_to_service(tmp_path, element):
    grid = read_raw_grid(tmp_path, format_raw_text())
    grid = replace_rows(grid, "generators", in_service=[True, False], is_locked_out=[False, True])
    grid = replace_rows(grid, "branches", in_service=[True, True, False], is_locked_out=[False, False, True])
    with pytest.raises(InputError, match=f"{element} cannot return to service: .* grid add"):
        apply_forecast(grid, f"element,in_service\n{element},true\n")


@pytest.mark.parametrize(("row", "expected_mw"), [("gen.*,0.8,", 40), ("gen.2,1.5,", 60), ("gen.2,,-10", -10)])
def test_scheduled_generator_follows_only_a_row_that_names_it(tmp_path, row, expected_mw):
    grid = read_raw_grid(tmp_path, format_raw_text())
    grid = replace_rows(grid, "generators", p_min_mw=[0.0, 40], p_max_mw=[400.0, 40], is_scheduled=[False, True])
    generators = apply_forecast(grid, f"element,scale,p_mw\n{row}\n").generators
    assert (generators.p_min_mw[1], generators.p_max_mw[1]) == (expected_mw, expected_mw)


@pytest.mark.parametrize("table_version", [1, 2])
def test_stored_table_applies_its_class_row_to_an_internal_bus(tmp_path, table_version):
    grid = read_raw_grid(tmp_path, format_raw_text())
    grid = replace_rows(grid, "buses", load_mw=[0.0, 20, 100], is_internal=[False, False, True])
    forecast = parse_forecast(b"element,scale\nbus.*,1.5\n", index_grid(grid), table_version=table_version)
    assert forecast.transmission.buses.load_mw.tolist() == [0, 30, 150]


def test_open_shunt_beside_a_closed_one_needs_the_total_to_return(tmp_path):
    grid = read_raw_grid(tmp_path, format_raw_text(fixed_shunt="3,'1 ',1,0,-30\n3,'2 ',0,0,60"))
    with pytest.raises(InputError, match=r"shunt\.3: in_service cannot close .* total q_mvar"):
        apply_forecast(grid, "element,in_service\nshunt.3,true\n")
    assert apply_forecast(grid, "element,in_service,q_mvar\nshunt.3,true,30\n").buses.shunt_mvar[2] == 30


@pytest.mark.parametrize("closed_shunt", ["", "\n3,'1 ',1,0,-30"])
@pytest.mark.parametrize("rows", ["shunt.*,true,,", "shunt.*,,1,\nshunt.3,true,,"])
def test_class_row_does_not_leave_an_open_shunt_out_of_service(tmp_path, closed_shunt, rows):
    grid = read_raw_grid(tmp_path, format_raw_text(fixed_shunt="3,'2 ',0,0,60" + closed_shunt))
    header, model_mvar = "element,in_service,scale,q_mvar\n", -30 if closed_shunt else 0
    with pytest.raises(InputError, match=r"shunt\.3: in_service cannot close .* total q_mvar"):
        apply_forecast(grid, f"{header}{rows}\n")
    stored = parse_forecast(f"{header}{rows}\n".encode(), index_grid(grid), table_version=4)
    assert stored.transmission.buses.shunt_mvar[2] == model_mvar
    for valid_rows, expected_mvar in (
        ("shunt.*,true,,\nshunt.3,,,60", 60),
        ("shunt.*,true,,\nshunt.3,false,,", 0),
        ("shunt.*,,0.5,", 0.5 * model_mvar),
    ):
        assert apply_forecast(grid, f"{header}{valid_rows}\n").buses.shunt_mvar[2] == expected_mvar
