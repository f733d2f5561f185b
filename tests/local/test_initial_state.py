"""The initial state across model versions, and the length of the interval."""

import json

import pyarrow as pa
import pytest

from tdopf.formats.forecast.initial_state import read_initial_state, set_interval_length
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.grid.directory import read_grid_directory
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import SUMMARY_FILE, decode_table, write_result_directory
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.generator_identity import NO_MATCH, GeneratorIdentity, match_generators
from tdopf.results.lifecycle import derive_initial_state
from testbed.grids import write_grid_directory
from testbed.service import run_tdopf
from tests.support.opendss import write_storage_grid
from tests.support.original_models import SolvedModel

# Name, Pmax and $/MWh.
BASE, PEAKER, INSERTED = ("base", 400, 20), ("peaker", 400, 60), ("new", 400, 10)


def read_ramped_grid(directory, generators, ramp_mw=10, has_names=True):
    names, capacities, costs = zip(*generators, strict=True)
    (directory / "case.m").write_text(
        "mpc.version = '2';\nmpc.baseMVA = 100;\n"
        "mpc.bus = [1 3 0 0 0 0 1 1 0 115 1 1.05 0.95; 2 1 300 20 0 0 1 1 0 115 1 1.05 0.95];\n"
        "mpc.branch = [1 2 0 0.02 0 0 0 0 0 0 1 -60 60];\n"
        f"mpc.gen = [{';'.join(f'1 0 0 100 -100 1 100 1 {mw} 0' for mw in capacities)}];\n"
        f"mpc.gencost = [{';'.join(f'2 0 0 2 {cost} 0' for cost in costs)}];\n"
        + has_names
        * f"mpc.gen_name = {{{';'.join(map(repr, names))}}};\n"
    )
    (directory / "ramps.csv").write_text(f"element,ramp_mw\ngen.*,{ramp_mw}\n")
    return read_grid_directory(write_grid_directory(directory, "case.m", generator_ramps="ramps.csv"), process_count=1)


def solve_from_state(grid, initial_state, table=None):
    forecast = table and parse_forecast(table, index_grid(grid))
    files = solve_grid(grid, forecast, process_count=1, initial_state=initial_state)
    assert verify_result(grid, forecast, files).passed
    return files


def derive_next_state(grid):
    return derive_initial_state(grid.header.settings, solve_from_state(grid, None))


def get_outputs_mw(files):
    return decode_table(files["generators.parquet"])["p_mw"].to_pylist()


@pytest.mark.parametrize(
    ("has_names", "generators", "expected_mw"),
    [
        *((has_names, [INSERTED, BASE, PEAKER], [10, 290, 0]) for has_names in (True, False)),
        *((has_names, [("base", 350, 70), PEAKER], [290, 10]) for has_names in (True, False)),
        (True, [PEAKER, BASE], [0, 300]),
    ],
)
def test_ramp_origin_follows_the_generator(tmp_path, has_names, generators, expected_mw):
    state = derive_next_state(read_ramped_grid(tmp_path, [BASE, PEAKER], has_names=has_names))
    files = solve_from_state(read_ramped_grid(tmp_path, generators, has_names=has_names), state)
    assert get_outputs_mw(files) == pytest.approx(expected_mw, abs=1e-3)
    warnings = [text.partition(":")[0] for text in json.loads(files[SUMMARY_FILE])["warnings"] if "ramp" in text]
    assert warnings == ["the ramp origin is inferred for gen.1"] * (INSERTED in generators)


@pytest.mark.parametrize(
    ("previous", "present", "expected"),
    [
        ([(1, "a"), (1, "b")], [(7, "b"), (1, "c")], [1, NO_MATCH]),
        ([(1,), (2,), (2,)], [(3, "a", "x"), (2, "b", "x"), (2, "c", "y"), (1, "d", "x")], [NO_MATCH, 1, 2, 0]),
        ([(1, "", "x", "p")] * 2, [(1, "", "y", "q"), (1, "", "x", "p")], [0, 1]),
        ([(1, "", "x", "p")], [(1, "", "y", "q"), (1, "", "z", "r")], [NO_MATCH, NO_MATCH]),
        ([(1, "", "x", "p")], [(1, "", "x", "p")] * 2, [0, NO_MATCH]),
        ([(1, "", "x", "p"), (1, "", "y", "q")], [(1, "", "z", "p"), (1, "", "x", "q")], [NO_MATCH, NO_MATCH]),
    ],
    ids=[
        "renumbered_bus_and_replaced_unit",
        "result_without_identities",
        "edited_duplicate",
        "ambiguous",
        "duplicated",
        "uprated_to_the_previous_limits_of_another",
    ],
)
def test_generators_match_across_model_versions(previous, present, expected):
    identities = ([GeneratorIdentity(*row) for row in rows] for rows in (present, previous))
    assert match_generators(*identities).tolist() == expected


@pytest.mark.parametrize(
    ("generators", "has_names"),
    [
        ([("a", 400, 25), ("b", 400, 30)], False),
        ([("a", 400, 25), ("b", 400, 20)], False),
        ([("c", 400, 25), ("d", 400, 20)], True),
    ],
    ids=["raised_offers", "exchanged_offers", "renamed"],
)
def test_uncertain_ramp_origins_need_a_measurement(tmp_path, generators, has_names):
    state = derive_next_state(read_ramped_grid(tmp_path, [("a", 400, 20), ("b", 400, 25)], has_names=has_names))
    grid = read_ramped_grid(tmp_path, generators, has_names=has_names)
    with pytest.raises(InputError, match=r"the ramp origin of gen\.1, gen\.2 is unknown.*measured_p_mw"):
        solve_from_state(grid, state)
    files = solve_from_state(grid, state, b"element,measured_p_mw\ngen.1,300\ngen.2,0\n")
    assert get_outputs_mw(files) == pytest.approx([300, 0], abs=10 + 1e-3)
    stored = parse_forecast(b"element,scale\nbus.*,1\n", index_grid(grid), table_version=2)
    assert verify_result(grid, stored, solve_grid(grid, stored, process_count=1, initial_state=state)).passed


def test_reordered_unnamed_generators_need_a_measurement(tmp_path):
    """Their files cannot be told from those of generators that stay in order and exchange their offers."""
    state = derive_next_state(read_ramped_grid(tmp_path, [BASE, PEAKER], has_names=False))
    grid = read_ramped_grid(tmp_path, [PEAKER, BASE], has_names=False)
    with pytest.raises(InputError, match=r"the ramp origin of gen\.1, gen\.2 is unknown"):
        solve_from_state(grid, state)
    files = solve_from_state(grid, state, b"element,measured_p_mw\ngen.1,0\ngen.2,300\n")
    assert get_outputs_mw(files) == pytest.approx([0, 300], abs=1e-3)


def test_uncertain_ramp_origins_leave_the_outputs_that_each_of_them_reaches(tmp_path):
    state = derive_next_state(read_ramped_grid(tmp_path, [("a", 154, 20), ("b", 400, 25)], has_names=False))
    grid = read_ramped_grid(tmp_path, [("a", 400, 20), ("b", 154, 25)], has_names=False)
    assert get_outputs_mw(solve_from_state(grid, state)) == pytest.approx([156, 144], abs=1e-3)


def test_new_generator_ramps_from_zero(tmp_path):
    state = derive_next_state(read_ramped_grid(tmp_path, [("a", 100, 20), ("b", 100, 21), ("c", 100.5, 22)]))
    grid = read_ramped_grid(tmp_path, [INSERTED, ("a", 100, 20), ("b", 100, 21), ("c", 100.5, 22)])
    assert get_outputs_mw(solve_from_state(grid, state)) == pytest.approx([10, 100, 100, 90], abs=1e-3)


def test_typed_state_can_name_a_generator_without_its_bus(tmp_path):
    (tmp_path / "state.csv").write_text("element,p_mw\ngen.peaker,100\n")
    files = solve_from_state(read_ramped_grid(tmp_path, [BASE, PEAKER]), read_initial_state(tmp_path / "state.csv"))
    assert get_outputs_mw(files) == pytest.approx([210, 90], abs=1e-3)


def test_ramp_limits_that_do_not_bind_leave_the_sharing_unchanged(tmp_path):
    grid = read_ramped_grid(tmp_path, [("large", 500, 20), ("small", 100, 20)], ramp_mw=40)
    files = solve_from_state(grid, derive_next_state(grid), b"element,measured_p_mw\ngen.large,220\ngen.small,80\n")
    assert get_outputs_mw(files) == pytest.approx([250, 50], abs=0.1)


@pytest.fixture(scope="module")
def storage_grid(tmp_path_factory):
    return read_grid_directory(write_storage_grid(tmp_path_factory.mktemp("storage")), process_count=1)


@pytest.mark.parametrize("minutes", [2, 5, 15, 60])
def test_stored_energy_and_fuel_last_for_the_interval(storage_grid, minutes):
    files = solve_from_state(storage_grid, set_interval_length(set_interval_length(None, 1), 60 * minutes))
    assert decode_table(files["ders.parquet"])["p_kw"].to_pylist() == pytest.approx([20 * 60 / minutes] * 2, abs=0.01)


@pytest.mark.parametrize(("reading", "expected", "refused"), [(101, 100, 106), (-0.5, 0, -6)])
def test_stored_energy_just_outside_its_range_is_clamped(storage_grid, reading, expected, refused):
    def parse_reading(kwh):
        return parse_forecast(f"feeder,element,stored_kwh\nf,storage.s,{kwh}\n".encode(), index_grid(storage_grid))

    forecast = parse_reading(reading)
    assert forecast.feeders[0].columns["stored_kwh"][-1] == expected
    assert f"stored_kwh is {reading} in feeder f" in forecast.warnings[0]
    assert not parse_reading(expected).warnings
    with pytest.raises(InputError, match="by more than 5% of kWhRated"):
        parse_reading(refused)


FIXED_REGULATOR = (
    "New Transformer.t buses=[a b] kvs=[12.47 12.47] kvas=[8000 8000] xhl=0.1\nNew Load.b bus1=b kv=12.47 kw=100\n"
    "New RegControl.t transformer=t winding=2 maxtapchange=0\n"
)


def test_state_table_overrides_a_fixed_tap_with_a_warning(tmp_path):
    SolvedModel(tmp_path, FIXED_REGULATOR, optimize_discrete_controls=True)
    (tmp_path / "state.csv").write_text("feeder,element,setting\nf,transformer.t,1.025\n")
    output = run_tdopf("solve", tmp_path, "--initial-state", tmp_path / "state.csv", "--output", tmp_path / "result")
    assert "transformer.t is at 1.025, but at 1 in the model" in output
    devices = decode_table((tmp_path / "result" / "devices.parquet").read_bytes())
    assert devices["setting"].to_pylist() == pytest.approx([1.025])


@pytest.mark.parametrize("state_name", ["first", "first/devices.parquet"])
@pytest.mark.parametrize("dropped_columns", [["model_setting"], []])
def test_command_needs_the_setting_of_a_fixed_tap_of_unknown_origin(tmp_path, dropped_columns, state_name):
    first = SolvedModel(tmp_path, FIXED_REGULATOR, optimize_discrete_controls=True)
    devices = decode_table(first.files["devices.parquet"]).drop_columns(dropped_columns)
    write_result_directory(tmp_path / "first", first.files | {"devices.parquet": encode_table(devices)})
    first.path.write_text(first.path.read_text() + "Edit Transformer.t wdg=2 tap=1.025\n")
    arguments = ["solve", tmp_path, "--initial-state", tmp_path / state_name, "--output", tmp_path / "second"]
    if dropped_columns:
        assert "transformer.t is at 1.0, but at 1.025 in the model" in run_tdopf(*arguments, expected_status=2)
        (tmp_path / "forecast.csv").write_text("feeder,element,setting\nf,transformer.t,1.025\n")
        arguments += ["--forecast", tmp_path / "forecast.csv"]
    run_tdopf(*arguments)
    devices = decode_table((tmp_path / "second" / "devices.parquet").read_bytes())
    assert devices["setting"].to_pylist() == pytest.approx([1.025])


def test_prices_in_an_exported_state_give_no_warning(tmp_path):
    read_ramped_grid(tmp_path, [BASE, PEAKER])
    table = pa.table({"element": ["gen.2"], "p_mw": [5.0], "price_per_mwh": [30.0], "price_per_mvarh": [float("nan")]})
    (tmp_path / "state.parquet").write_bytes(encode_table(table))
    arguments = ["--initial-state", tmp_path / "state.parquet", "--output", tmp_path / "result"]
    assert "unknown columns" not in run_tdopf("solve", tmp_path, *arguments)


@pytest.mark.parametrize(
    ("table", "expected_status", "expected"),
    [
        ("element,note\ngen.1,5", 2, "'gen.1' has no value"),
        ("element,measured_p_mw\ngen.1,5", 2, "did you mean 'p_mw'"),
        ("element,p_mw\ngen1,5", 2, "'gen1' is unknown"),
        ("feeder,element,p_kw,note\nf,storage.old,5,x", 0, "not in the model are ignored: ['f storage.old']"),
    ],
)
def test_command_reports_the_unused_parts_of_a_state_table(tmp_path, table, expected_status, expected):
    read_ramped_grid(tmp_path, [BASE, PEAKER])
    (tmp_path / "state.csv").write_text(f"{table}\n")
    arguments = ["--initial-state", tmp_path / "state.csv", "--output", tmp_path / "result"]
    assert expected in run_tdopf("solve", tmp_path, *arguments, expected_status=expected_status)
