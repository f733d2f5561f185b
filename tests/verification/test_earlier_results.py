import json
from dataclasses import replace

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.forecast.versions import LENIENT_TABLE_VERSION
from tdopf.formats.result.decoding import decode_feeder_solution
from tdopf.formats.result.files import SUMMARY_FILE, write_result_directory
from tdopf.local.solve import solve_grid
from tdopf.local.verify import verify_result_directory
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tests.support.original_models import SolvedModel


def write_earlier_result(directory, files):
    summary = json.loads(files[SUMMARY_FILE])
    del summary["initial_state_digest"]
    (output_directory := directory / "result").mkdir()
    write_result_directory(output_directory, {**files, SUMMARY_FILE: json.dumps(summary).encode()})
    return output_directory


def solve_earlier_table(grid, table):
    return solve_grid(grid, parse_forecast(table, index_grid(grid), "forecast", LENIENT_TABLE_VERSION), process_count=1)


def test_digest_of_an_earlier_release_is_not_attributed_to_another_model(tmp_path):
    solved = SolvedModel(tmp_path, "")
    output_directory = write_earlier_result(tmp_path, solved.files)
    assert "an earlier release solved it" in verify_result_directory(solved.grid, output_directory).warnings[0]


@pytest.mark.xfail(strict=True, raises=InputError, reason="verification reads the inputs by the present rules")
def test_result_of_an_earlier_release_is_verified(tmp_path):
    grid, table = SolvedModel(tmp_path, "").grid, b"bus.N,1.0\nelement,scale\nbus.*,0.9\n"
    (tmp_path / "forecast.csv").write_bytes(table)
    output_directory = write_earlier_result(tmp_path, solve_earlier_table(grid, table))
    assert verify_result_directory(grid, output_directory, tmp_path / "forecast.csv").passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a model before version 4 lacks its spellings")
def test_export_reproduces_the_result_of_an_earlier_model(tmp_path):
    commands = "New Load.m\xfchle bus1=a kv=12.47 kw=900"
    solved = SolvedModel(tmp_path, commands, "feeder,element,scale\nf,load.*,0.5", encoding="cp1252")
    solved.feeder = replace(solved.feeder, circuit=replace(solved.feeder.circuit, spellings={}))
    assert solved.compute_export_error() < 1e-6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replay has the present bounds of a generator")
def test_replay_gives_the_setpoint_of_an_earlier_release(tmp_path):
    solved = SolvedModel(tmp_path, "New Generator.g bus1=a kv=12.47 kw=500")
    files = solve_earlier_table(solved.grid, b"feeder,element,p_mw\nf,generator.g,0.9\n")
    assert decode_feeder_solution(solved.feeder, files).der_p_kw == pytest.approx([900], abs=0.1)
