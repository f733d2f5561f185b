import json
import random
from contextlib import suppress

import numpy as np
import pytest

from tdopf.formats.grid import directory as grid_directory_module
from tdopf.formats.grid.definition import read_grid_definition
from tdopf.formats.grid.directory import import_grid_directory, read_grid_directory
from tdopf.formats.grid.feeder_definition import ElementRules
from tdopf.formats.opendss.process_pool import map_in_subprocesses
from tdopf.model.conditions import compute_device_bounds
from tdopf.model.errors import InputError
from tdopf.model.grid import GridSettings
from testbed.grids import FEEDER_FIXTURES, SMALL_GRID_DIRECTORY, write_grid_directory
from tests.support.opendss import import_in_process, write_model


def append_text(path, text):
    path.write_text(path.read_text() + text)


def assert_problems(read, directory, *expected):
    with pytest.raises(InputError) as raised:
        read(directory)
    assert len(raised.value.problems) == len(expected), raised.value
    for problem, text in zip(raised.value.problems, expected, strict=True):
        assert text in problem


def test_small_grid_is_read():
    progress = []
    grid, _ = import_grid_directory(
        SMALL_GRID_DIRECTORY, process_count=2, report_progress=lambda *counts: progress.append(counts)
    )
    feeders = {feeder.name: feeder for feeder in grid.feeders}
    assert grid.header.name == "small"
    assert tuple(feeders) == grid.header.feeder_names and set(feeders) == set(FEEDER_FIXTURES)
    assert progress == [(count, 9) for count in range(1, 10)]
    assert (feeders["regulators"].bus_number, feeders["regulators"].source_ratio) == (3, 0.98)
    assert (feeders["neutrals"].conditions.voltage_min_pu, feeders["radial"].conditions.voltage_min_pu) == (0.9, 0.95)
    assert feeders["loops"].conditions.ampacity_scale == 1.2
    assert feeders["loops"].conditions.der_cost_per_mwh.tolist() == [45]
    assert feeders["radial"].conditions.der_cost_per_mwh.tolist() == [0, 18, 22]
    assert feeders["radial"].conditions.der_cost_per_mw2h.tolist() == [0, 15, 20]
    devices = feeders["regulators"].conditions
    np.testing.assert_array_equal(devices.device_setting_min, devices.device_setting_max)


def test_grid_without_feeders_is_read(tmp_path):
    grid = read_grid_directory(write_grid_directory(tmp_path))
    assert grid.feeders == ()
    assert grid.header.transmission.buses.number.tolist() == [1, 2, 3, 10]


def test_spreadsheet_tables_give_the_same_definition(grid_directory):
    expected = read_grid_definition(grid_directory).feeders
    (grid_directory / "feeders.csv").write_text(
        "Feeder list;;;\r\nModel;Feeder;BUS;Source Ratio\r\n..\\Feeders\\RADIAL.dss;Radial;2;1,0\r\n;;;\r\n"
        "..\\feeders\\regulators.dss; REGULATORS ;3;\r\n",
        encoding="utf-8-sig",
    )
    costs = grid_directory / "der_costs.csv"
    costs.write_text(costs.read_text().upper().replace(",", "\t"))
    assert read_grid_definition(grid_directory).feeders == expected


def test_row_precedence():
    own, shared = {"generator.a": 1, "generator.*": 3}, {"generator.a": 2, "generator.b": 2, "generator.*": 4}
    rules = ElementRules("", own, shared)
    assert [rules.find_value(name, 0) for name in ("generator.a", "generator.b", "generator.c")] == [1, 2, 3]
    assert ElementRules("", {}, shared).find_value("generator.c", 0) == 4
    assert rules.find_value("storage.a", 0) == 0


def test_every_configuration_problem_is_listed(tmp_path):
    (tmp_path / "grid.toml").write_text('name = "a b"\nvoltage_min = 0.9\nmax_tap_moves = -1\nvoltage_max_pu = nan')
    assert_problems(
        read_grid_definition,
        tmp_path,
        "grid.toml: the required key 'transmission' is missing",
        "name = 'a b': expected text of up to 64 letters, digits",
        "did you mean 'voltage_min_pu'",
        "max_tap_moves = -1",
        "voltage_max_pu = nan",
    )


def test_missing_directory_is_reported(tmp_path):
    assert_problems(read_grid_definition, tmp_path / "absent", f"'grid.toml' was not found in {tmp_path}/absent")


def test_every_table_problem_is_listed(grid_directory):
    (grid_directory / "feeders.csv").write_text(
        "feeder,bus,model,source_ratio,voltage_min_pu\n"
        "radial,99,../feeders/radial.dss,,\nRadial,2,absent.dss,,\nb,2,../feeders/radial.dss,0,1.2\n../c,,,,\n"
    )
    append_text(grid_directory / "der_costs.csv", "x,storage.*,1,\nb,load.a,1,\n*,Storage.*,1,\nb,storage.*,1,-2\n")
    assert_problems(
        read_grid_definition,
        grid_directory,
        "feeders.csv, data row 1: feeder 'radial': bus 99 does not exist",
        "data row 2: feeder 'radial': duplicate of",
        "data row 2: feeder 'radial': file 'absent.dss' was not found",
        "feeder 'b': source_ratio 0.0",
        "feeder 'b': voltage_min_pu 1.2",
        "data row 4: feeder '../c': bus is empty",
        "model is empty",
        "the name must have",
        "der_costs.csv, data row 4: feeder 'x', element 'storage.*': unknown feeder",
        "element 'load.a': expected CLASS.NAME",
        "duplicate row",
        "cost_per_mw2h -2.0",
    )


def test_problems_of_every_feeder_are_listed(grid_directory):
    append_text(grid_directory / "der_costs.csv", "radial,generator.absent,1,\n")
    append_text(grid_directory.parent / "feeders" / "regulators.dss", "New Isource.i bus1=a")
    assert_problems(read_grid_directory, grid_directory, "unknown element 'generator.absent'", "feeder 'regulators': ")


def test_row_for_all_feeders_must_match_one(grid_directory):
    append_text(grid_directory / "der_costs.csv", "*,pvsystem.farm,1,\n*,pvsystem.f.*,1,\n")
    assert_problems(read_grid_directory, grid_directory, "no feeder has the element 'pvsystem.f.*'")


def test_engine_timeout_names_the_feeder(tmp_path, monkeypatch):
    model = write_model(tmp_path, "Edit Load.a kw=1e7 vminpu=0 vlowpu=0\nSolve maxiterations=2000000000")
    write_grid_directory(tmp_path, feeder_rows=[{"feeder": "endless", "bus": 2, "model": model}])
    monkeypatch.setattr(
        grid_directory_module, "map_in_subprocesses", lambda *arguments: map_in_subprocesses(*arguments, 2)
    )
    assert_problems(read_grid_directory, tmp_path, "feeder 'endless': the OpenDSS engine exceeded the timeout")


def test_discrete_controls_respect_move_limits_and_held_devices(grid_directory):
    settings = 'optimize_discrete_controls = true\nmax_tap_moves = 2\nheld_devices = "held.csv"\n'
    append_text(grid_directory / "grid.toml", settings)
    (grid_directory / "held.csv").write_text("feeder,element\nregulators,Transformer.reg2\n*,capacitor.tripped\n")
    conditions = read_grid_directory(grid_directory, process_count=1).feeders[1].conditions
    expected_moves = [0.02, 0.0125, 0, 0.0125, 1, 0]
    assert conditions.device_setting_max - conditions.device_setting == pytest.approx(expected_moves)
    assert conditions.device_setting - conditions.device_setting_min == pytest.approx(expected_moves)


def test_device_bounds_are_whole_positions_within_the_range():
    circuit = import_in_process(FEEDER_FIXTURES["regulators"]).circuit
    setting = np.array([1.005, 1.1, 0.9, 1.3, 3, 0])
    settings = GridSettings(optimize_discrete_controls=True, max_tap_moves=2, max_capacitor_moves=5)
    lower, upper = compute_device_bounds(circuit, setting, np.ones(6, bool), settings)
    assert lower == pytest.approx([0.99, 1.0875, 0.9, 1.3, 0, 0])
    assert upper == pytest.approx([1.02, 1.1, 0.9125, 1.3, 3, 1])


def test_generator_ramps(grid_directory):
    assert read_grid_definition(grid_directory).header.settings.generator_ramp_mw is None
    append_text(grid_directory / "grid.toml", 'generator_ramps = "ramps.csv"\n')
    (grid_directory / "ramps.csv").write_text("element,ramp_mw\nGen.2,5\n")
    assert read_grid_definition(grid_directory).header.settings.generator_ramp_mw.tolist() == [np.inf, 5]
    append_text(grid_directory / "ramps.csv", "gen.*,20\n")
    assert read_grid_definition(grid_directory).header.settings.generator_ramp_mw.tolist() == [20, 5]
    append_text(grid_directory / "ramps.csv", "gen.3,1\ngen.2,1\ngen.1,-1\n")
    assert_problems(read_grid_definition, grid_directory, "N from 1 to 2", "duplicate row", "ramp_mw -1.0")


def write_boundary_grid(directory, *boundaries):
    document = [{"transmission_boundary": bus, "distribution_boundary": source} for bus, source in boundaries]
    (directory / "boundary.json").write_text(json.dumps(document))
    models = [str(FEEDER_FIXTURES[name]) for name in ("radial", "passive")]
    return write_grid_directory(directory, powermodels_itd={"boundary": "boundary.json", "models": models})


def test_boundary_file_matches_models_by_circuit_name_and_replaces_bus_loads(tmp_path):
    write_boundary_grid(tmp_path, ("10", "Passive.voltage_source.source"), (2, "radial.voltage_source.source"))
    definition = read_grid_definition(tmp_path)
    assert (definition.header.feeder_names, definition.header.feeder_bus_numbers) == (("passive", "radial"), (10, 2))
    assert definition.feeders[0].model_path == str(FEEDER_FIXTURES["passive"])
    assert definition.header.transmission.buses.load_mw.tolist() == [0, 0, 30, 0]


def test_boundary_file_without_circuit_names_matches_models_by_order(tmp_path):
    write_boundary_grid(tmp_path, ("2", "voltage_source.source"), ("3", "voltage_source.source"))
    assert read_grid_definition(tmp_path).header.feeder_names == ("radial_1", "passive_2")


def test_boundary_file_problems_are_listed(tmp_path):
    write_boundary_grid(tmp_path, ("2", "other.voltage_source.source"), ("3", "bus.a"))
    assert_problems(read_grid_definition, tmp_path, "0 models define circuit 'other'", "boundary 2: 'bus.a'")
    write_boundary_grid(tmp_path, ("2", "voltage_source.source"))
    assert_problems(read_grid_definition, tmp_path, "1 boundaries do not match 2 models")


@pytest.mark.parametrize("file_name", ["grid.toml", "feeders.csv", "der_costs.csv", "boundary.json"])
def test_mutated_file_is_read_or_refused(grid_directory, file_name):
    if file_name == "boundary.json":
        write_boundary_grid(grid_directory, ("2", "voltage_source.source"), ("3", "passive.voltage_source.source"))
    original = (grid_directory / file_name).read_bytes()
    fragments = [b"", b"\0", b"\xff", b"nan", b"9" * 30, b"x" * 300, *(bytes([byte]) for byte in b',;"\n*=.-/\\[{')]
    generator = random.Random(1)
    read_count = 0
    for _ in range(200):
        start = generator.randrange(len(original))
        mutated = original[:start] + generator.choice(fragments) + original[start + generator.randrange(4) :]
        (grid_directory / file_name).write_bytes(mutated)
        with suppress(InputError):
            read_grid_definition(grid_directory)
            read_count += 1
    assert 0 < read_count < 200
