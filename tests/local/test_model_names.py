"""Every table of a result has the names of the transmission model."""

from dataclasses import replace

import pytest

from tdopf.formats.grid.definition import list_element_names
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import DERIVED_FILES, decode_table
from tdopf.model.errors import InputError
from tdopf.results.derived_files import derive_file
from testbed.grids import RAW_TRANSMISSION, write_grid_directory
from tests.support.two_bus_grid import parse_rows, read_column, read_two_bus_grid, solve_rows

NAMES = """mpc.gen_name = {'COAL_1'; 'Gas'; 'Gas'}; mpc.bus_name = {'Nörd '; 'South'};
mpc.branch_name = {'East'; ''}; mpc.branch(:, 6) = 100;"""


def add_derived_files(grid, files):
    header = grid.header
    return files | {name: derive_file(name, header, header.transmission, files) for name in DERIVED_FILES}


def read_rows(files, table, *columns):
    return set(zip(*(read_column(files, table, column) for column in columns), strict=True))


@pytest.fixture(scope="module", params=["raw", "zip"])
def named_grid(request, tmp_path_factory):
    directory, path = tmp_path_factory.mktemp("grid"), RAW_TRANSMISSION
    if request.param == "zip":
        pytest.importorskip("pypowsybl").network.load(path).save(path := directory / "model.zip", "CGMES")
    (directory / "costs.csv").write_text("generator,cost_per_mwh\n*,20\n")
    write_grid_directory(directory, path, generator_costs="costs.csv", max_voltage_change_pu=0.01)
    return read_grid_directory(directory), {row.element: row for row in reversed(list_element_names(directory))}


def test_matpower_names_are_in_every_table(tmp_path):
    grid = read_two_bus_grid(tmp_path, NAMES, security={}, shortage={})
    files = add_derived_files(grid, solve_rows(grid, "element,p_mw\ngen.coal_1,80\nbus.2,290"))
    assert read_column(files, "generators", "name") == ["COAL_1", "Gas", "Gas"]
    assert read_column(files, "generators", "bus_name") == ["Nörd", "Nörd", "South"]
    assert read_column(files, "buses", "name") == read_column(files, "prices", "name") == ["Nörd", "South"]
    assert read_rows(files, "branches", "name", "from_bus_name") == {("East", "Nörd"), (None, "South")}
    assert ("gen.1", "COAL_1") in read_rows(files, "limits", "element", "name")
    assert read_column(files, "shedding", "bus_name") == ["South"]
    assert {("gen.1", "COAL_1"), ("branch.2", None)} <= read_rows(files, "security_outages", "outage", "outage_name")
    assert ("branch.2", "East") in read_rows(files, "security_violations", "outage", "name")
    names = {(row.element, row.id, row.name) for row in list_element_names(tmp_path)}
    assert {("bus.2", "2", "South"), ("gen.1", "1:1", "COAL_1"), ("branch.2", "1-2:2", "")} <= names


def test_model_without_names_gets_no_columns(tmp_path):
    files = solve_rows(read_two_bus_grid(tmp_path))
    assert decode_table(files["generators.parquet"]).column_names == ["gen", "bus", "p_mw", "q_mvar", "vm_pu"]


def test_model_of_an_earlier_release_has_its_names_in_lower_case(tmp_path):
    grid = read_two_bus_grid(tmp_path, NAMES)
    files = solve_rows(replace(grid, header=replace(grid.header, model_names=None)))
    assert read_column(files, "generators", "name") == ["coal_1", None, None]


def test_raw_and_cgmes_tables_have_names_and_identifiers(named_grid):
    grid, names = named_grid
    files = add_derived_files(grid, solve_rows(grid))
    for table, kind in (("buses", "bus"), ("generators", "gen"), ("branches", "branch")):
        for number, name, identifier in read_rows(files, table, kind, "name", "id"):
            expected = names[f"{kind}.{number}"]
            assert (name, identifier) == (expected.name or expected.id, expected.id)


@pytest.mark.parametrize("column", ["setting", "shift_deg"])
@pytest.mark.parametrize("is_earlier_model", [False, True])
def test_only_a_transformer_takes_a_tap(named_grid, column, is_earlier_model):
    grid, _ = named_grid
    transformer_row = grid.header.is_transformer.argmax() + 1
    if is_earlier_model:
        grid = replace(grid, header=replace(grid.header, is_transformer=None))
    with pytest.raises(InputError, match=rf"branch\.1 \(.+\) takes no {column}: it "):
        parse_rows(grid, f"element,{column}\nbranch.1,1.02")
    branches = parse_rows(grid, f"element,{column}\nbranch.{transformer_row},1.02").transmission.branches
    assert {"setting": branches.tap_ratio, "shift_deg": branches.shift_deg}[column][transformer_row - 1] == 1.02
