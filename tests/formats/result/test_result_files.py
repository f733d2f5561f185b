import io
import json
from dataclasses import replace

import numpy as np
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.formats.codec import decode_value, encode_value
from tdopf.formats.matpower.reader import parse_matpower
from tdopf.formats.matpower.script import evaluate_case
from tdopf.formats.result import encoding
from tdopf.formats.result.decoding import decode_feeder_solution, decode_summary
from tdopf.formats.result.files import RESULT_FILES, decode_table, read_result_directory, write_result_directory
from tdopf.formats.result.nodes import NodePartEncoder, encode_node_footer
from tdopf.local.export import export_matpower
from tdopf.local.verify import verify_result
from tdopf.model.arrays import encode_names
from tdopf.model.errors import InputError
from tdopf.model.grid import Grid
from tdopf.results.pipeline import FeederResult
from testbed.oracle.monolithic import solve_monolithic
from tests.support.solved_grid import SolvedGrid, copy_solved_grid

EXPECTED_COLUMNS = {
    "buses.parquet": ["bus", "vm_pu", "va_deg", "price_per_mwh", "price_per_mvarh"],
    "generators.parquet": ["gen", "bus", "p_mw", "q_mvar", "vm_pu"],
    "boundaries.parquet": ["feeder", "bus", "vm_pu", "p_mw", "q_mvar", "disconnected_mw", "load_scale"],
    "ders.parquet": [
        "feeder",
        "element",
        "p_kw",
        "q_kvar",
        "price_per_mwh",
        "price_per_mvarh",
        "stored_kwh",
        "min_stored_kwh",
        "energised",
    ],
    "devices.parquet": ["feeder", "element", "setting", "held", "model_setting", "resume_setting"],
    "nodes.parquet": ["feeder", "node", "vm_pu", "va_deg"],
    "limits.parquet": ["feeder", "element", "limit", "value", "bound", "unit", "shadow_price", "feeder_shadow_price"],
}
NAMES = st.text(st.characters(codec="utf-8", exclude_characters="\0"), min_size=1) | st.just("n" * 300)
NODE_ROWS = st.lists(st.tuples(NAMES, st.floats(allow_nan=False), st.floats(allow_nan=False)), min_size=1, max_size=4)


@pytest.fixture
def solved():
    return copy_solved_grid()


@settings(derandomize=True, deadline=None, database=None, max_examples=50)
@given(st.lists(st.tuples(NAMES, NODE_ROWS), max_size=4), st.sampled_from([1, 5, 14, 130]))
def test_concatenated_node_parts_are_one_parquet_file(feeders, repeat_count):
    encoded, expected = [], []
    for feeder, rows in feeders * repeat_count:
        names, magnitudes, angles = zip(*rows, strict=True)
        columns = {"node": encode_names(names), "vm_pu": np.array(magnitudes), "va_deg": np.array(angles)}
        part = NodePartEncoder(feeder, columns["node"]).encode_part(columns)
        np.testing.assert_equal(part.columns, columns)
        encoded.append((part.data, part.layout))
        expected += [(feeder, *row) for row in rows]
    data = b"".join(part for part, _ in encoded) + encode_node_footer([layout for _, layout in encoded])
    assert [tuple(row.values()) for row in pq.read_table(io.BytesIO(data)).to_pylist()] == expected


def test_files_have_the_documented_columns(solved):
    files = solved.assemble_files()
    assert set(files) == set(RESULT_FILES)
    assert {name: decode_table(files[name]).column_names for name in EXPECTED_COLUMNS} == EXPECTED_COLUMNS


def test_grid_without_feeders_has_empty_feeder_tables(solved):
    grid = Grid(replace(solved.grid.header, feeder_names=(), feeder_bus_numbers=()), ())
    optimum = solve_monolithic(grid.header.transmission)
    statistics = replace(solved.statistics, objective=optimum.objective)
    files = SolvedGrid(grid, optimum.transmission, [], statistics).assemble_files()
    assert {name: decode_table(files[name]).column_names for name in EXPECTED_COLUMNS} == EXPECTED_COLUMNS
    assert verify_result(grid, None, files).passed


def test_bytes_are_the_same_after_transport_of_feeder_results(solved):
    received = [(decode_value(encode_value(result), FeederResult), part) for result, part in solved.finalize_feeders()]
    assert solved.assemble_files(received) == solved.assemble_files()


def test_digest_covers_the_case_but_not_the_timing(solved):
    def get_digest(**options):
        return decode_summary(solved.assemble_files(**options))["digest"]

    assert get_digest() == get_digest(solve_seconds=2) != get_digest(forecast_time="2025-01-01T00:00:00Z")


def test_one_feeder_is_readable_from_its_part_or_from_the_whole_file(solved):
    finalized = solved.finalize_feeders()
    files = solved.assemble_files(finalized)
    for feeder, expected, (_, part) in zip(solved.grid.feeders, solved.feeders, finalized, strict=True):
        filtered = pq.read_table(io.BytesIO(files["nodes.parquet"]), filters=[("feeder", "=", feeder.name)])
        assert decode_table(part) == decode_table(files["nodes.parquet"], feeder.name.upper()) == filtered
        solution = decode_feeder_solution(feeder, files | {"nodes.parquet": part})
        assert solution.voltage_pu == pytest.approx(expected.voltage_pu, abs=2e-15)
        assert solution.der_q_kvar.tolist() == expected.der_q_kvar.tolist()
        assert solution.device_setting.tolist() == expected.device_setting.tolist()


def test_solution_of_another_model_version_is_refused(solved):
    with pytest.raises(InputError, match="another model version"):
        decode_feeder_solution(replace(solved.grid.feeders[0], name="loops"), solved.assemble_files())


def test_newer_format_version_is_refused():
    with pytest.raises(InputError, match="format_version is 2; expected 1"):
        decode_summary({"summary.json": json.dumps({"format_version": 2}).encode()})


def test_writing_a_directory_leaves_no_file_of_the_previous_result(tmp_path):
    write_result_directory(tmp_path, {"summary.json": b"old", "nodes.parquet": b"old", "initial_state.parquet": b"old"})
    write_result_directory(tmp_path, {"summary.json": b"new", "buses.parquet": b"new"})
    assert read_result_directory(tmp_path) == {"summary.json": b"new", "buses.parquet": b"new"}


def test_exported_matpower_case_is_a_solved_power_flow(solved):
    header = solved.grid.header
    text = export_matpower(header, header.transmission, solved.assemble_files())
    bus, gen, branch = (evaluate_case(text, "export.m")[name] for name in ("bus", "gen", "branch"))
    assert encode_value(parse_matpower(text, "export.m").branches) == encode_value(header.transmission.branches)
    solution = solved.transmission
    assert np.array_equal(bus[:, [7, 8, 13]].T, [solution.voltage_pu, solution.angle_deg, solution.price_per_mwh])
    for number, _, load_mw, load_mvar, _, shunt_mvar, _, magnitude in bus[:, :8]:
        outflow = branch[branch[:, 0] == number, 13:15].sum(axis=0) + branch[branch[:, 1] == number, 15:17].sum(axis=0)
        demand = [load_mw, load_mvar - shunt_mvar * magnitude**2]
        assert gen[gen[:, 0] == number, 1:3].sum(axis=0) - outflow == pytest.approx(demand, abs=1e-6)


@pytest.mark.parametrize("changed_row", [0, 40_000, 99_999])
def test_a_changed_value_in_any_row_group_is_detected(changed_row, monkeypatch):
    values, encode_table = np.arange(100_000.0), encoding.encode_table
    arguments = ["a"], [(values.tobytes(),)], {"p_kw": float}
    assert decode_table(encoding.encode_feeder_rows(*arguments))["p_kw"].to_pylist() == values.tolist()
    values[changed_row] += 0.5
    monkeypatch.setattr(encoding, "encode_table", lambda table: encode_table(table.set_column(1, "p_kw", [values])))
    with pytest.raises(RuntimeError, match="differs from the verified rows"):
        encoding.encode_feeder_rows(*arguments)
