"""What `tdopf verify` checks beyond the equations: the summary, the prices, the initial state and the inputs."""

import hashlib
import json
import os
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from tdopf.formats.forecast.initial_state import set_interval_length
from tdopf.formats.grid.model_blobs import compute_grid_digest
from tdopf.formats.result.files import INITIAL_STATE_FILE, read_result_directory, write_result_directory
from tdopf.local.verify import verify_result, verify_result_directory
from tdopf.model.errors import InputError
from tdopf.results.pipeline import VerificationError
from testbed.service import INFEASIBLE_FORECAST, encode_forecast, format_interval, run_tdopf, write_grid
from tests.verification.test_release_check import edit_table, find_violations


def edit_summary(files, removed_names=(), **values):
    summary = json.loads(files["summary.json"]) | values
    return files | {"summary.json": json.dumps({n: v for n, v in summary.items() if n not in removed_names}).encode()}


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("status", "failed"),
        ("held_device_count", 7),
        ("max_boundary_mismatch_pu", 0.5),
        ("max_limit_violation_pu", 2e-6),
        ("max_voltage_error_pu", -0.5),
    ],
)
def test_false_summary_figure_is_rejected(solved, name, value):
    assert find_violations(solved, edit_summary(solved.assemble_files(), **{name: value})) == {(None, "summary", name)}


@pytest.mark.parametrize(
    ("values", "removed_names", "message"),
    [
        ({"objective": 10**400}, (), "objective is 1000"),
        ({"kkt_residual": False}, (), "kkt_residual is False"),
        ({}, ("max_kkt_residual",), "max_kkt_residual is None"),
        ({}, ("secondary_cost",), "secondary_cost is None"),
        ({"degraded": True}, (), "violations.parquet: the file is missing"),
    ],
)
def test_unusable_summary_is_bad_input(solved, values, removed_names, message):
    with pytest.raises(InputError, match=message):
        verify_result(solved.grid, None, edit_summary(solved.assemble_files(), removed_names, **values))


@pytest.mark.parametrize(
    ("name", "column"),
    [("ders", "price_per_mwh"), ("ders", "price_per_mvarh"), ("buses", "price_per_mvarh"), ("limits", "shadow_price")],
)
def test_infinite_stored_price_is_rejected(solved, name, column):
    files = edit_table(solved.assemble_files(), name, lambda frame: frame.assign(**{column: -np.inf}))
    assert find_violations(solved, files) == {(None, f"{name}.parquet", "non_finite_value")}


@pytest.mark.parametrize("function", ["price_feeder_limits", "price_transmission_limits"])
def test_infinite_price_is_not_published(solved, monkeypatch, function):
    def price_limits(_model, _prices, limits):
        return dict.fromkeys(("shadow_price", "feeder_shadow_price"), np.full(len(limits["value"]), np.inf))

    solved.grid.header.transmission.buses.voltage_max_pu[0] = solved.transmission.voltage_pu[0]
    monkeypatch.setattr(f"tdopf.results.pipeline.{function}", price_limits)
    with pytest.raises(VerificationError, match="shadow_price is inf"):
        solved.assemble_files()


def test_initial_state_must_be_the_one_that_the_case_started_from(solved):
    files, without_state = solved.assemble_files(initial_state=set_interval_length(None, 60.0)), solved.assemble_files()
    assert verify_result(solved.grid, None, files).passed
    for each in (files, without_state):
        other = each | {INITIAL_STATE_FILE: set_interval_length(None, 30.0)}
        assert find_violations(solved, other) == {(None, "summary", "initial_state_digest")}
    for state, message in (
        (b"element\ninterval\n", "not a valid result"),
        (set_interval_length(None, -300.0), "above 0"),
    ):
        with pytest.raises(InputError, match=message):
            verify_result(solved.grid, None, files | {INITIAL_STATE_FILE: state})
    del files[INITIAL_STATE_FILE]
    with pytest.raises(InputError, match="the file is missing"):
        verify_result(solved.grid, None, files)


def test_result_of_other_inputs_does_not_pass_silently(solved, tmp_path):
    (forecast_path := tmp_path / "forecast.csv").write_text("feeder,element,scale\n,bus.*,1\n")
    write_result_directory(tmp_path, solved.assemble_files(model_digest=compute_grid_digest(solved.grid)))
    (warning,) = verify_result_directory(solved.grid, tmp_path, forecast_path).warnings
    assert "forecast_digest" in warning
    renamed = replace(solved.grid, header=replace(solved.grid.header, name="other"))
    assert "model_digest" in verify_result_directory(renamed, tmp_path, forecast_path).warnings[0]


def test_forecast_from_a_pipe_has_the_digest_of_its_bytes(tmp_path):
    grid, table = write_grid(tmp_path, "g"), encode_forecast(0.9)
    for arguments in (("solve", grid, "--output", tmp_path / "result"), ("verify", grid, tmp_path / "result")):
        command = [sys.executable, "-m", "tdopf", *arguments, "--forecast", "/dev/stdin", "--processes", "1"]
        assert b"digest is not" not in subprocess.run(command, input=table, capture_output=True, check=True).stderr
    assert (
        json.loads((tmp_path / "result" / "summary.json").read_text())["forecast_digest"]
        == hashlib.sha256(table).hexdigest()
    )


def test_command_reports_a_missing_row_and_leaves_no_earlier_violations(tmp_path):
    (tmp_path / "ramps.csv").write_text("element,ramp_mw\ngen.2,2\n")
    grid, result, violations = (
        write_grid(tmp_path, "g", generator_ramps="ramps.csv"),
        tmp_path / "r",
        tmp_path / "v.parquet",
    )
    (tmp_path / "infeasible.csv").write_bytes(INFEASIBLE_FORECAST)
    solve = ("solve", grid, "--processes", 1, "--output", result, "--violations", violations)
    run_tdopf(*solve, "--forecast", tmp_path / "infeasible.csv", expected_status=1)
    assert violations.exists()
    run_tdopf(*solve, "--time", format_interval(1))
    assert not violations.exists()
    os.mkfifo(violations)
    run_tdopf(*solve, "--time", format_interval(1))
    assert violations.is_fifo()
    assert "cannot ramp" in run_tdopf(
        *solve, "--time", format_interval(0), "--initial-state", result, expected_status=2
    )
    write_result_directory(result, edit_table(read_result_directory(result), "ders", lambda frame: frame[1:]))
    output = run_tdopf("verify", grid, result, "--processes", 1, expected_status=1)
    assert "missing_row" in output and "failed with" in output
