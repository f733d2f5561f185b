import io
import re
from dataclasses import replace
from functools import cache

import numpy as np
import pandas as pd
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.forecast import names as forecast_names
from tdopf.formats.forecast.initial_state import carries_setpoints, encode_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.model.arrays import encode_names
from tdopf.model.conditions import compute_device_bounds
from tdopf.model.element_index import FeederIndex, build_feeder_index, build_grid_index, index_grid
from tdopf.model.errors import InputError
from tdopf.model.forecast import FeederOverrides, apply_overrides
from tdopf.model.grid import Grid, GridSettings
from tests.support.fuzzing import fuzz_settings, mutate_bytes
from tests.support.initial_states import apply_initial_state
from tests.support.solved_grid import copy_small_grid

SETTINGS = GridSettings(optimize_discrete_controls=True, max_tap_moves=2, generator_ramp_mw=np.array([5.0, np.inf]))
EXAMPLE = """feeder,element,scale,p_mw,q_mvar,in_service,cost_per_mwh,stored_kwh,setting,hold,voltage_min_pu
*,load.*,1.1,,,,,,,,
radial,load.a,,1.2,0.3,,,,,,
radial,storage.battery,,,,,31,700,,,
regulators,transformer.reg1,,,,,,,1.0125,true,
loops,limits,,,,,,,,,0.9
,bus.2,,40,,,,,,,
,branch.1,,,,false,,,,,
"""


@cache
def build_grid():
    """Return the small grid with ``SETTINGS``, and its index built from encoded feeder indexes."""
    grid, feeders = copy_small_grid(), []
    for feeder in grid.feeders:
        lowest, highest = compute_device_bounds(feeder.circuit, feeder.conditions.device_setting, True, SETTINGS)
        conditions = replace(feeder.conditions, device_setting_min=lowest, device_setting_max=highest)
        feeders.append(replace(feeder, conditions=conditions))
    header = replace(grid.header, settings=SETTINGS)
    indexes = [decode_value(encode_value(build_feeder_index(feeder)), FeederIndex) for feeder in feeders]
    return Grid(header, tuple(feeders)), build_grid_index(header, indexes)


def parse_lines(*lines):
    return parse_forecast("\n".join(lines).encode(), build_grid()[1])


def get_conditions(forecast, name):
    grid, _ = build_grid()
    index = grid.header.feeder_names.index(name)
    overrides = decode_value(encode_value(forecast.feeders[index]), FeederOverrides)
    return apply_overrides(grid.feeders[index], overrides, SETTINGS)


def get_radial_ders(forecast, field):
    """Return ``field`` for the generator, the PV system and the storage unit of the radial feeder."""
    order = np.argsort(build_grid()[0].feeders[0].circuit.ders.name)
    return getattr(get_conditions(forecast, "radial"), field)[order].tolist()


@pytest.mark.parametrize("rows", ["", "*,load.*,1\n*,pvsystem.*,1\n*,storage.*,1\n,bus.*,1\n,gen.*,1"])
def test_neutral_forecast_keeps_the_grid_values(rows):
    grid, forecast = build_grid()[0], parse_lines("feeder,element,scale", rows)
    assert encode_value(forecast.transmission) == encode_value(grid.header.transmission)
    for feeder in grid.feeders:
        assert encode_value(get_conditions(forecast, feeder.name)) == encode_value(feeder.conditions)


@settings(fuzz_settings, max_examples=100)
@given(
    st.dictionaries(
        st.tuples(st.sampled_from(["*", "radial", "switches"]), st.sampled_from(["load.*", "load.b", "load.c"])),
        st.floats(0, 10),
    )
)
def test_most_specific_row_applies(scales):
    forecast = parse_lines("feeder,element,scale", *(f"{key[0]},{key[1]},{scale}" for key, scale in scales.items()))
    for feeder in build_grid()[0].feeders:
        expected = []
        for name in map(bytes.decode, feeder.circuit.loads.name):
            keys = ((feeder.name, name), ("*", name), (feeder.name, "load.*"), ("*", "load.*"))
            expected.append(next((scales[key] for key in keys if key in scales), 1))
        conditions = get_conditions(forecast, feeder.name)
        assert np.array_equal(conditions.load_kw, feeder.conditions.load_kw * expected)
        assert np.array_equal(conditions.load_kvar, feeder.conditions.load_kvar * expected)


@pytest.mark.parametrize(
    "encode_frame",
    [
        lambda frame: frame.to_csv().upper().replace(",", " , ").encode(),
        lambda frame: frame.to_csv(sep=";", decimal=",").encode(),
        lambda frame: frame.to_parquet(row_group_size=25),
        lambda frame: frame.astype({"feeder": "category", "element": "category"}).to_parquet(),
    ],
)
@pytest.mark.parametrize("batch_row_count", [11, 1000])
def test_every_load_in_random_order(encode_frame, batch_row_count, monkeypatch):
    monkeypatch.setattr(forecast_names, "_BATCH_ROW_COUNT", batch_row_count)
    grid, index = build_grid()
    names = [(feeder.name, name.decode()) for feeder in grid.feeders for name in feeder.circuit.loads.name]
    frame = pd.DataFrame([*names, (None, "bus.10")], columns=["feeder", "element"])
    frame["p_mw"] = np.linspace(-1, 1, len(frame))
    frame["q_mvar"] = frame.p_mw[::3] / 2
    forecast = parse_forecast(encode_frame(frame.sample(frac=1, random_state=1)), index)
    assert forecast.transmission.buses.load_mw.tolist() == [0, 45, 30, 1]
    for feeder in grid.feeders:
        conditions, rows = get_conditions(forecast, feeder.name), frame[frame.feeder == feeder.name]
        expected_kvar = np.where(rows.q_mvar.isna(), feeder.conditions.load_kvar, 1e3 * rows.q_mvar)
        expected = np.where(feeder.circuit.loads.is_open, 0, [1e3 * rows.p_mw, expected_kvar])  # One is de-energised.
        assert np.array_equal([conditions.load_kw, conditions.load_kvar], expected)


def test_names_ignore_case_in_any_alphabet():
    grid, _ = build_grid()
    circuit = grid.feeders[0].circuit
    loads = replace(circuit.loads, name=encode_names(["load.École", "load.b", "load.c", "load.d"]))
    feeder = replace(grid.feeders[0], name="süd", circuit=replace(circuit, loads=loads))
    index = index_grid(Grid(replace(grid.header, feeder_names=("süd",), feeder_bus_numbers=(2,)), (feeder,)))
    forecast = parse_forecast("feeder,element,scale\nSÜD\u00a0,LOAD.ÉCOLE,2".encode(), index)
    assert apply_overrides(feeder, forecast.feeders[0], SETTINGS).load_kw.tolist() == [3000, 1200, 350, 420]


def test_available_power_and_stored_energy_set_der_bounds():
    forecast = parse_lines(
        "feeder,element,scale,p_mw,q_mvar,stored_kwh",
        "radial,generator.diesel,,0.45,0,",
        "*,pvsystem.*,2,,,",
        "radial,storage.battery,,,,785",
    )
    assert get_radial_ders(forecast, "der_p_max_kw") == [450, 300, 400]
    assert get_radial_ders(forecast, "der_p_min_kw") == pytest.approx([0, 0, -15 * 12 / 0.9 - 4])  # 4 kW idle.


def test_offer_replaces_the_cost_and_does_not_hide_a_class_scale():
    forecast = parse_lines(
        "feeder,element,scale,cost_per_mwh,cost_per_mw2h",
        "*,pvsystem.*,0.5,,",
        "radial,pvsystem.roof,,-3,2",
        "radial,generator.diesel,,40,",
        ",gen.2,,35,",
    )
    assert get_radial_ders(forecast, "der_p_max_kw") == [600, 120, 400]
    assert get_radial_ders(forecast, "der_cost_per_mwh") == [40, -3, 22]
    assert get_radial_ders(forecast, "der_cost_per_mw2h") == [0, 2, 20]
    assert forecast.transmission.generators.cost_polynomial.tolist() == [[100, 18, 0.04], [50, 35, 0]]


def test_reactive_filler_does_not_hide_a_class_scale():
    lines = ["feeder,element,scale,q_mvar,cost_per_mwh", "*,pvsystem.*,0,,", ",gen.*,0.5,,", "*,load.*,2,,"]
    lines += ["radial,pvsystem.roof,,0,3", ",gen.2,,0,35", ",bus.2,,0,"]
    forecast, own = parse_lines(*lines), build_grid()[0].header.transmission
    assert get_radial_ders(forecast, "der_p_max_kw")[1] == 0
    assert forecast.transmission.generators.p_max_mw.tolist() == (own.generators.p_max_mw / 2).tolist()
    assert forecast.transmission.buses.load_mvar[1] == 0 < own.buses.load_mvar[1]
    stored = parse_forecast("\n".join(lines).encode(), build_grid()[1], table_version=2)
    assert get_radial_ders(stored, "der_p_max_kw")[1] == 240


def test_stored_table_of_version_2_is_read_with_its_long_row():
    table, index = b"element,p_mw,q_mvar\nbus.2,1,5,\n", build_grid()[1]
    with pytest.raises(InputError, match="has 4 cells"):
        parse_forecast(table, index)
    assert parse_forecast(table, index, table_version=2).transmission.buses.load_mvar[1] == 5


def test_generator_limit_lowers_its_minimum():
    generators = parse_lines("element,p_mw,scale", "gen.1,4,", "gen.2,,0.5").transmission.generators
    assert (generators.p_min_mw.tolist(), generators.p_max_mw.tolist()) == ([4, 0], [4, 60])


def test_limits_of_one_feeder_are_relaxed():
    forecast = parse_lines("feeder,element,voltage_min_pu,ampacity_scale", "radial,limits,0.9,0", "passive,limits,,2")
    for name, expected in (("radial", (0.9, 1.05, np.inf)), ("passive", (0.95, 1.05, 2)), ("loops", (0.95, 1.05, 1.2))):
        conditions = get_conditions(forecast, name)
        assert (conditions.voltage_min_pu, conditions.voltage_max_pu, conditions.ampacity_scale) == expected


def test_outages_give_each_island_a_reference_bus():
    network = parse_lines("element,in_service", "branch.2,0", "branch.3,no").transmission
    assert network.branches.in_service.tolist() == [True, False, False, True]
    assert network.buses.is_reference.tolist() == [True, False, True, False]


def test_bus_without_demand_leaves_and_returns_to_service():
    grid, _ = build_grid()
    rows = "element,in_service\nbranch.1,0\nbranch.2,0\ngen.1,0"
    network = parse_lines(rows).transmission
    assert network.buses.in_service.tolist() == [False, True, True, True]
    assert network.buses.is_reference.tolist() == [False, False, True, False]

    def restore_elements(network):
        index = index_grid(replace(grid, header=replace(grid.header, transmission=network)))
        return parse_forecast(rows.replace(",0", ",1").encode(), index).transmission

    assert restore_elements(network).buses.in_service.all()
    with pytest.raises(InputError, match=r"branch\.1 cannot return to service"):
        restore_elements(replace(network, branches=replace(network.branches, reactance_pu=np.full(4, np.nan))))


def apply_previous_result(forecast, generator_bus=1):
    generators = pd.DataFrame({"gen": [1, 2, 3], "bus": [generator_bus, 3, 3], "p_mw": [100.0, 50, 7], "q_mvar": 0.0})
    rows = [("transformer.reg1", 1.1), ("transformer.reg2", 0.95), ("transformer.reg3", 1.0), ("capacitor.removed", 1)]
    devices = pd.DataFrame([("regulators", *row) for row in rows], columns=["feeder", "element", "setting"])
    files = {"generators.parquet": generators.to_parquet(), "devices.parquet": devices.to_parquet(store_schema=False)}
    files["ders.parquet"] = pd.DataFrame({"element": []}).to_parquet()
    return apply_initial_state(forecast, build_grid()[1], encode_initial_state(SETTINGS, files))


def test_devices_start_from_the_observed_or_else_the_published_setting():
    forecast = parse_lines("feeder,element,setting,hold", "*,transformer.reg2,1.006,", "regulators,transformer.reg3,,1")
    conditions = get_conditions(apply_previous_result(forecast), "regulators")
    assert conditions.device_setting[1:4] == pytest.approx([1.1, 1.00625, 1.0], abs=1e-12)
    assert conditions.device_setting_min[1:4] == pytest.approx([1.0875, 0.99375, 1.0], abs=1e-12)
    assert conditions.device_setting_max[1:4] == pytest.approx([1.1, 1.01875, 1.0], abs=1e-12)


@pytest.mark.parametrize(
    ("p_max_mw", "generator_bus", "expected"),
    [(180, 1, (95, 105)), (99, 1, (95, 99)), (20, 1, (20, 20)), (99, 3, (5, 5))],
)
def test_ramp_limits_stay_inside_the_generator_range(p_max_mw, generator_bus, expected):
    forecast = apply_previous_result(parse_lines("element,p_mw", f"gen.1,{p_max_mw}"), generator_bus)
    generators = forecast.transmission.generators
    assert list(zip(generators.p_min_mw, generators.p_max_mw, strict=True)) == [expected, (0, 120)]
    assert carries_setpoints(SETTINGS) and not carries_setpoints(GridSettings())


@pytest.mark.parametrize(
    ("columns", "rows", "message"),
    [
        ("scale", "other,load.a,1", "data row 1 (feeder 'other', element 'load.a'): unknown feeder"),
        ("scale", "radial,load.b1,1", "(feeder 'radial', element 'load.b1'): unknown element"),
        ("scale", "radial,,1", "element ''): unknown element"),
        ("scale", "*,load.other,1", "no feeder has such a load"),
        ("scale", "*,bus.*,1", "no feeder has such a load"),
        ("scale", ",gen.3,1", "the transmission network has no such"),
        ("scale", "radial,load.a,1\nRADIAL,Load.A,1", "duplicate of data row 1"),
        ("scale", ",bus.1,1\n*,load.*,1\n*,load.*,2", "duplicate of data row 2"),
        ("scale", "radial,load.a,1\nradial,load.b,-1", "'load.b'): scale is -1; it must not be negative"),
        ("scale", "radial,load.a,1\nradial,load.b,inf", "scale is inf"),
        ("scale", "radial,load.a,", "the row has no value"),
        ("scale,p_mw", "radial,load.a,1,2", "not both"),
        ("p_mw", "radial,load.a,2\nradial,load.*,2", "need a named element"),
        ("p_mw", "radial,load.a,-1\nradial,pvsystem.roof,-1", "p_mw is -1; it must not be negative"),
        ("p_mw,q_mvar", ",gen.1,5,0\n,gen.2,5,1", "q_mvar is 1, but it applies only to: load, bus"),
        ("in_service", "radial,load.a,0", "applies only to: gen, branch"),
        (
            "in_service",
            ",branch.2,0\n,branch.4,0",
            "island of bus 10 has 55 MW of load and 3 feeder(s) but no generator",
        ),
        ("cost_per_mw2h", ",gen.1,1", "cost_per_mw2h needs cost_per_mwh"),
        ("stored_kwh", "*,storage.*,500", "stored_kwh is 500 in feeder switches, above its 100 kWh"),
        ("setting", "regulators,transformer.reg1,1.003", "expected 0.9 to 1.1 in steps of 0.00625"),
        ("setting", "regulators,capacitor.stepped,4", "expected 0 to 3 in steps of 1"),
        ("voltage_min_pu", "loops,limits,1.06", "feeder loops: voltage_min_pu 1.06 is not below voltage_max_pu 1.05"),
        ("p_kw", "radial,load.a,5", "unknown column 'p_kw'; did you mean 'p_mw'?"),
    ],
)
def test_bad_forecast_names_the_cause(columns, rows, message):
    with pytest.raises(InputError, match=re.escape(message)):
        parse_lines(f"feeder,element,{columns}", rows)


def test_all_kinds_of_problem_are_listed_and_long_lists_are_counted():
    with pytest.raises(InputError) as error:
        parse_lines("feeder,element,scale", "radial,load.a,-1", *(f"radial,load.x{index},1" for index in range(80)))
    assert len(error.value.problems) == 52
    assert error.value.problems[50] == "forecast: 30 more problems of the same kind"
    assert "scale is -1" in error.value.problems[51]


@fuzz_settings
@given(
    mutate_bytes(EXAMPLE.encode(), [b",", b"*", b"\n", b"-1", b"0", b"1e999", b'"', "É".encode()])
    | mutate_bytes(pd.read_csv(io.StringIO(EXAMPLE)).to_parquet(compression=None, store_schema=False))
)
def test_mutated_forecast_is_refused_or_gives_valid_conditions(data):
    grid, index = build_grid()
    try:
        forecast = parse_forecast(data, index)
    except InputError as error:
        assert all(problem.startswith("forecast: ") for problem in error.problems)
    else:
        for conditions in (get_conditions(forecast, name) for name in grid.header.feeder_names):
            assert np.isfinite([conditions.load_kw, conditions.load_kvar]).all()
            assert np.all(conditions.der_p_min_kw <= conditions.der_p_max_kw)
            assert conditions.voltage_min_pu < conditions.voltage_max_pu


@pytest.mark.parametrize(
    "table",
    [
        b"element;p_mw\nbus.2;1.250",
        b"element\tp_mw\nbus.2\t1.250",
        b"element,p_mw,rating\nbus.2,1.25,AA",
        b"element,p_mw,rating_mva,measured_p_mw\nbus.2,1.25,3,4",
    ],
)
def test_stored_table_of_version_1_keeps_its_meaning(table):
    index = build_grid()[1]
    with pytest.raises(InputError):
        parse_forecast(table, index)
    stored, expected = parse_forecast(table, index, table_version=1), parse_lines("element,p_mw", "bus.2,1.25")
    assert encode_value(stored.transmission) == encode_value(expected.transmission)


def test_row_groups_on_several_threads_give_the_same_forecast(monkeypatch):
    expected, index = encode_value(parse_lines(EXAMPLE)), build_grid()[1]
    monkeypatch.setattr("tdopf.formats.tables.threads._MIN_ROWS_PER_THREAD", 1)
    frame = pd.read_csv(io.StringIO(EXAMPLE))
    assert encode_value(parse_forecast(frame.to_parquet(row_group_size=2), index)) == expected
    with pytest.raises(InputError, match=r"data row 8 .*: duplicate of data row 2"):
        parse_forecast(pd.concat([frame, frame[1:2]]).to_parquet(row_group_size=1), index)
