"""Outages that leave load without any generator."""

import json
from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.files import decode_table
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from testbed.service import write_grid
from tests.verification.test_release_check import edit_table

# Bus 2 has 45 MW and the feeder radial.
OUTAGES = b"feeder,element,in_service,scale\n,branch.1,false,\n,branch.3,false,\nradial,load.*,,0.5\n"


def read_grid(directory, **settings):
    return read_grid_directory(write_grid(directory, "g", **settings), process_count=1)


@pytest.fixture(scope="module")
def grid(tmp_path_factory):
    return read_grid(tmp_path_factory.mktemp("grid"), shortage={})


def solve_table(grid, table):
    forecast = parse_forecast(table, index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1)
    assert verify_result(grid, forecast, files).violations == ()
    return forecast, files


def list_shedding(files):
    rows = decode_table(files["shedding.parquet"]).to_pylist()
    return [(row["bus"], row["feeder"], row["p_mw"], row["fraction"], row["cause"]) for row in rows]


def test_all_load_of_the_island_is_shed(grid):
    _, files = solve_table(grid, OUTAGES)
    summary, feeder_mw = json.loads(files["summary.json"]), grid.feeders[0].conditions.load_kw.sum() / 2000
    assert list_shedding(files) == [
        (2, None, 45, 1, "islanded"),
        (2, "radial", pytest.approx(feeder_mw), 1, "islanded"),
    ]
    assert summary["penalty_cost"] == pytest.approx(10_000 * (45 + feeder_mw))
    assert len(summary["warnings"]) == 1 and "(cause: islanded): 45 MW at bus 2" in summary["warnings"][0]
    assert decode_table(files["boundaries.parquet"], "radial")["p_mw"].to_pylist() == [0]


def test_feeder_that_the_forecast_disconnects_is_not_shed(grid):
    _, files = solve_table(grid, OUTAGES + b"radial,feeder,false,\n")
    assert list_shedding(files) == [(2, None, 45, 1, "islanded")]


def test_island_and_shortage_have_their_own_causes(grid):
    _, files = solve_table(grid, OUTAGES + b",gen.1,false,\n,bus.10,,2\n")
    causes = {(bus, feeder): cause for bus, feeder, _, _, cause in list_shedding(files)}
    assert (causes[2, None], causes[2, "radial"], causes[10, None]) == ("islanded", "islanded", "capacity")


@pytest.mark.parametrize(
    ("edit", "location"),
    [
        (lambda frame: frame[frame.feeder.notna()], "bus.2"),
        (lambda frame: frame[frame.feeder.isna()], "feeder radial"),
        (lambda frame: frame.assign(p_mw=frame.p_mw / 2, q_mvar=frame.q_mvar / 2, fraction=0.5), "bus.2"),
    ],
)
def test_result_must_list_all_of_it(grid, edit, location):
    forecast, files = solve_table(grid, OUTAGES)
    violations = verify_result(grid, forecast, edit_table(files, "shedding", edit)).violations
    assert any(str(violation).startswith(location) for violation in violations)


def test_forecast_is_refused_without_the_policy_or_without_any_generator(grid, tmp_path):
    with pytest.raises(InputError, match="the island of bus 2 has 45 MW of load and 1 feeder"):
        parse_forecast(OUTAGES, index_grid(read_grid(tmp_path)))
    with pytest.raises(InputError, match="no generator is in service"):
        parse_forecast(b"feeder,element,in_service\n,gen.*,false\n", index_grid(grid))


def test_island_whose_generator_has_no_active_power_is_shed(grid):
    generators = grid.header.transmission.generators
    bus_index = generators.bus_index.copy()
    bus_index[1] = grid.header.transmission.buses.number.tolist().index(2)
    network = replace(grid.header.transmission, generators=replace(generators, bus_index=bus_index))
    grid = replace(grid, header=replace(grid.header, transmission=network))

    _, files = solve_table(grid, OUTAGES.replace(b"scale", b"scale,p_mw") + b",gen.2,,,0\n")

    islanded = [(bus, feeder) for bus, feeder, _, _, cause in list_shedding(files) if cause == "islanded"]
    assert islanded == [(2, None), (2, "radial")]
    warnings = json.loads(files["summary.json"])["warnings"]
    assert "gen.2 is shut down, because its island has no active power for its load" in warnings
