"""Numbered buses that a closed coupler joins."""

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.formats.powsybl.test_powsybl import write_grid
from tests.support.cgmes_files import CgmesModel
from tests.support.opendss import write_model

pytestmark = [pytest.mark.filterwarnings("ignore::DeprecationWarning:pypowsybl"), pytest.mark.usefixtures("powsybl")]


@pytest.fixture(scope="module")
def index(powsybl, tmp_path_factory):
    model, directory = CgmesModel(), tmp_path_factory.mktemp("grid")
    model.add_breaker("COUPLER", "B", "B2")
    model.add_equipment("EnergyConsumer", "LOAD2", ["B2"], {}, {"p": 100, "q": 0})
    (directory / "model.zip").write_bytes(model.build_archive())
    (directory / "numbers.csv").write_text("id,bus\nA,1\nB,2\nB2,3\n")
    feeder_rows = [{"feeder": "f", "bus": 3, "model": write_model(directory, "").name}]
    write_grid(directory, "model.zip", bus_numbers="numbers.csv", feeder_rows=feeder_rows)
    return index_grid(read_grid_directory(directory, process_count=1))


def parse_rows(index, rows):
    return parse_forecast("\n".join(["element,p_mw,scale,voltage_max_pu", *rows.split()]).encode(), index)


def test_feeder_attaches_to_the_joined_bus(index):
    assert index.header.feeder_bus_numbers == (2,)


@pytest.mark.parametrize(
    ("rows", "load_mw", "voltage_max_pu"),
    [
        ("bus.2,310 bus.3,110", 420, 1.1),
        ("BUS.3,110,,1.02 bus.2,310,,1.04", 420, 1.02),
        ("bus.2,,1.5 bus.3,,1.5", 600, 1.1),
        ("bus.3,,,1.02 bus.*,,0.5", 200, 1.02),
        ("bus.3,,,1.08 bus.*,,,1.0", 400, 1.0),
        ("bus.3,,,1.15", 400, 1.1),
        ("bus.3,,,1.15 bus.2,,,1.2", 400, 1.15),
    ],
)
def test_rows_of_joined_buses_are_combined(index, rows, load_mw, voltage_max_pu):
    forecast = parse_rows(index, rows)
    buses = forecast.transmission.buses
    assert (buses.load_mw[1], buses.voltage_max_pu[1], forecast.warnings) == (load_mw, voltage_max_pu, ())


@pytest.mark.parametrize(
    ("rows", "message"),
    [
        ("bus.2,300", "closed switches join bus.2, bus.3"),
        ("bus.3,110", "closed switches join bus.2, bus.3"),
        ("bus.2,,1.1 bus.3,,1.2", "closed switches join"),
        ("bus.2,310 bus.3,,1.2", "closed switches join"),
        ("bus.2,310 bus.3,,,1.02", "closed switches join"),
        ("bus.2,1 bus.3,1 bus.3,1", "duplicate of data row 2"),
        ("bus.2,1 bus.3,1 bus.2,1", "duplicate of data row 1"),
    ],
)
def test_rows_that_do_not_determine_the_total_are_refused(index, rows, message):
    with pytest.raises(InputError, match=message):
        parse_rows(index, rows)
