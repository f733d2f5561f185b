"""Corrupted solutions and corrupted files, through ``assemble_result`` and ``verify_result``."""

import io
import json
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

from tdopf.formats.forecast.initial_state import encode_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import RESULT_FILES, write_result_directory
from tdopf.local.verify import verify_result, verify_result_directory
from tdopf.model.element_index import index_grid
from tdopf.model.errors import InputError
from tdopf.model.forecast import create_empty_forecast
from tdopf.model.grid import GridSettings
from tdopf.model.solution import TransmissionSolution
from tdopf.results.pipeline import VerificationError
from tdopf.verification.transmission import compute_branch_flows, compute_transmission_cost
from tests.support.initial_states import apply_initial_state


def edit_table(files, name, edit):
    frame = pd.read_parquet(io.BytesIO(files[f"{name}.parquet"]))
    return files | {f"{name}.parquet": edit(frame).to_parquet(index=False)}


def add_to_cell(files, name, column, change):
    return edit_table(files, name, lambda f: f.assign(**{column: f[column] + np.where(f.index == 1, change, 0)}))


def find_violations(solved, files, forecast=None):
    return {(item.feeder, item.element, item.limit) for item in verify_result(solved.grid, forecast, files).violations}


def test_forked_processes_give_the_same_report(solved, monkeypatch):
    monkeypatch.setattr("tdopf.local.verify._FEEDERS_PER_TASK", 2)
    files = solved.assemble_files()
    corrupted = edit_table(files, "nodes", lambda frame: frame.assign(vm_pu=frame["vm_pu"] * 1.001))
    assert verify_result(solved.grid, None, files, process_count=3).passed
    report = verify_result(solved.grid, None, corrupted, process_count=3).to_dict()
    assert not report["passed"] and report == verify_result(solved.grid, None, corrupted).to_dict()


def test_optimum_passes_with_the_figures_of_its_summary(solved):
    files = solved.assemble_files()
    report, summary = verify_result(solved.grid, None, files).to_dict(), json.loads(files["summary.json"])
    assert report["passed"]
    assert report["objective"] == pytest.approx(summary["objective"], rel=1e-9)
    for name in ("max_boundary_mismatch_pu", "max_limit_violation_pu", "max_voltage_error_pu"):
        assert report[name] == summary[name] < 1e-7


@pytest.mark.parametrize(
    ("name", "column", "change", "expected"),
    [
        ("buses", "vm_pu", 2e-6, (None, "bus.2", "q_balance")),
        ("buses", "va_deg", np.degrees(2e-6), (None, "bus.2", "p_balance")),
        ("buses", "price_per_mwh", 1e-9, (None, "summary", "digest")),
        ("generators", "p_mw", 2e-4, (None, "bus.3", "p_balance")),
        ("generators", "q_mvar", -2e-4, (None, "bus.3", "q_balance")),
        ("generators", "vm_pu", 2e-6, (None, "gen.2", "bus_voltage")),
        ("generators", "bus", -1, (None, "gen.2", "bus_number")),
        ("boundaries", "p_mw", 2e-4, ("passive", "boundary", "boundary_p")),
        ("boundaries", "q_mvar", -2e-4, ("passive", "boundary", "boundary_q")),
        ("boundaries", "vm_pu", 2e-6, (None, "boundary.passive", "bus_voltage")),
        ("boundaries", "bus", 1, (None, "boundary.passive", "bus_number")),
        ("ders", "p_kw", -0.2, ("radial", "boundary", "boundary_p")),
        ("ders", "q_kvar", -0.2, ("radial", "boundary", "boundary_q")),
        ("devices", "setting", 2e-6, ("regulators", "transformer.reg1", "move_limit")),
        ("nodes", "vm_pu", -2e-6, ("radial", "node.sourcebus.2", "power_flow_voltage")),
        ("nodes", "va_deg", np.degrees(2e-6), ("radial", "node.sourcebus.2", "power_flow_voltage")),
    ],
)
def test_error_of_two_tolerances_or_nan_in_any_column_is_rejected(solved, name, column, change, expected):
    files = solved.assemble_files()
    assert find_violations(solved, add_to_cell(files, name, column, 0)) == set()
    assert expected in find_violations(solved, add_to_cell(files, name, column, change))
    limits = {limit for *_, limit in find_violations(solved, add_to_cell(files, name, column, np.nan))}
    assert {"bus": "bus_number", "price_per_mwh": "digest"}.get(column, "non_finite_value") in limits


@pytest.mark.parametrize(
    ("name", "key", "unknown"),
    [
        ("buses", "bus", 99),
        ("generators", "gen", 99),
        ("boundaries", "feeder", "other"),
        ("ders", "element", "pvsystem.other"),
        ("devices", "element", "capacitor.other"),
        ("nodes", "node", "other.1"),
        ("nodes", "feeder", "other"),
    ],
)
def test_missing_repeated_and_misnamed_rows_are_rejected(solved, name, key, unknown):
    files = solved.assemble_files()
    for edit, expected in (
        (lambda frame: frame[1:], {"missing_row"}),
        (lambda frame: pd.concat([frame, frame[:1]]), {"duplicate_row"}),
        (lambda frame: frame.assign(**{key: [unknown, *frame[key][1:]]}), {"missing_row", "unknown_row"}),
        (lambda frame: frame[::-1], set()),
    ):
        assert {limit for *_, limit in find_violations(solved, edit_table(files, name, edit))} == expected | {"digest"}


@pytest.mark.parametrize(
    ("element", "limit"),
    [("bus.1", f"voltage_{side}") for side in ("min", "max")]
    + [("gen.1", f"{quantity}_{side}") for quantity in "pq" for side in ("min", "max")]
    + [("branch.1", limit) for limit in ("apparent_power_max", "angle_difference_min", "angle_difference_max")],
)
def test_transmission_limit_binds_within_tolerance_and_fails_beyond(solved, element, limit):
    network, solution = solved.grid.header.transmission, solved.transmission
    angle = solution.angle_deg[0] - solution.angle_deg[1]
    bound, value, base = {
        "voltage_min": (network.buses.voltage_min_pu, solution.voltage_pu[0], -1),
        "voltage_max": (network.buses.voltage_max_pu, solution.voltage_pu[0], 1),
        "p_min": (network.generators.p_min_mw, solution.generator_p_mw[0], -100),
        "p_max": (network.generators.p_max_mw, solution.generator_p_mw[0], 100),
        "q_min": (network.generators.q_min_mvar, solution.generator_q_mvar[0], -100),
        "q_max": (network.generators.q_max_mvar, solution.generator_q_mvar[0], 100),
        "apparent_power_max": (
            network.branches.rating_mva,
            np.abs(compute_branch_flows(network, solution))[:, 0].max(),
            100,
        ),
        "angle_difference_min": (network.branches.angle_min_deg, angle, np.degrees(-1)),
        "angle_difference_max": (network.branches.angle_max_deg, angle, np.degrees(1)),
    }[limit]
    bound[0] = value - 5e-7 * base
    binding = pd.read_parquet(io.BytesIO(solved.assemble_files()["limits.parquet"])).set_index(["element", "limit"])
    row = binding[binding.feeder.isna()].to_dict("index")[element, limit]
    assert (row["value"], row["bound"]) == (value, bound[0])
    bound[0] = value - 2e-6 * base
    with pytest.raises(VerificationError, match=f"{element}: {limit} violated by {abs(2e-6 * base):.3g}"):
        solved.assemble_files()


def test_nonzero_reference_angle_is_rejected(solved):
    solved.transmission.angle_deg[:] += 1
    with pytest.raises(VerificationError, match=r"bus\.1: reference_angle violated by 1 deg$"):
        solved.assemble_files()


@pytest.mark.parametrize(
    ("field", "factor"),
    [("objective", 1 + 2e-6), ("objective", np.nan), ("kkt_residual", 2e3), ("kkt_residual", np.nan)],
)
def test_wrong_objective_or_unconverged_point_is_rejected(solved, field, factor):
    solved.statistics = replace(solved.statistics, **{field: getattr(solved.statistics, field) * factor})
    with pytest.raises(VerificationError, match=f"summary: {field}"):
        solved.assemble_files()


def test_feeder_checked_at_another_iterate_is_rejected(solved):
    solved.transmission.voltage_pu[1] += 1e-7
    finalized = solved.finalize_feeders()
    solved.transmission.voltage_pu[1] -= 1e-7
    with pytest.raises(VerificationError, match="feeder radial, boundary: boundary_voltage"):
        solved.assemble_files(finalized)


def test_feeder_results_must_be_complete_and_in_order(solved):
    finalized = solved.finalize_feeders()
    for wrong in (finalized[1:], finalized[::-1]):
        with pytest.raises(ValueError, match="one entry per feeder"):
            solved.assemble_files(wrong)


def test_output_of_a_generator_in_outage_is_rejected(solved):
    forecast = parse_forecast(b"element,in_service\ngen.2,false", index_grid(solved.grid))
    assert (None, "gen.2", "out_of_service") in find_violations(solved, solved.assemble_files(), forecast)


def test_ramp_limit_is_checked_from_the_stored_initial_state(solved):
    previous_files = edit_table(solved.assemble_files(), "ders", lambda table: table.drop(columns="stored_kwh"))
    settings = GridSettings(generator_ramp_mw=np.full(2, 5.0))
    solved.grid = replace(solved.grid, header=replace(solved.grid.header, settings=settings))
    at_limit, beyond_limit = (
        encode_initial_state(settings, add_to_cell(previous_files, "generators", "p_mw", change_mw))
        for change_mw in (-5, -5.0002)
    )
    forecast = apply_initial_state(create_empty_forecast(solved.grid.header), index_grid(solved.grid), at_limit)
    for state, expected in ((at_limit, set()), (beyond_limit, {(None, "gen.2", "p_max")})):
        files = solved.assemble_files(network=forecast.transmission, initial_state=state)
        assert find_violations(solved, files) == expected


def test_piecewise_linear_cost_is_the_maximum_over_segments(solved):
    generators = replace(
        solved.grid.header.transmission.generators,
        segment_generator=np.array([1, 1]),
        segment_slope=np.array([-10.0, 30.0]),
        segment_intercept=np.array([0.0, -800.0]),
    )
    network = replace(solved.grid.header.transmission, generators=generators)
    solution = TransmissionSolution(*np.full((7, 2), 10.0))
    assert compute_transmission_cost(network, solution) == pytest.approx(284 + 276 - 100)


def test_other_forecast_fails_with_a_warning(solved, tmp_path):
    write_result_directory(tmp_path, solved.assemble_files())
    assert verify_result_directory(solved.grid, tmp_path).passed
    (tmp_path / "forecast.csv").write_text("feeder,element,scale\nloops,load.*,1.01")
    report = verify_result_directory(solved.grid, tmp_path, tmp_path / "forecast.csv")
    assert {violation.feeder for violation in report.violations} == {"loops"}
    assert "forecast_digest" in report.warnings[-1]
    assert json.loads(json.dumps(report.to_dict(), allow_nan=False))["passed"] is False


@pytest.mark.parametrize(
    ("edit", "expected"),
    [
        (lambda frame: frame[::-1], set()),
        (lambda frame: frame[:0], {"missing_row"}),
        (lambda frame: pd.concat([frame, frame[:1]]), {"duplicate_row"}),
        (lambda frame: frame.assign(feeder="unknown"), {"missing_row", "unknown_row"}),
        (lambda frame: frame.assign(unit="kV"), {"missing_row", "unknown_row"}),
        (lambda frame: frame.assign(value=frame["value"] * 1.00001), {"binding_value"}),
        (lambda frame: frame.assign(bound=frame["bound"] * 1.00001), {"binding_bound"}),
    ],
)
def test_binding_limits_are_recomputed(solved, edit, expected):
    files = edit_table(solved.assemble_files(), "limits", edit)
    assert {limit for *_, limit in find_violations(solved, files)} == expected


@pytest.mark.parametrize("name", RESULT_FILES)
def test_missing_or_truncated_file_is_bad_input(solved, name):
    files = solved.assemble_files()
    data = files.pop(name)
    for damaged in (files, files | {name: data[:-20]}):
        with pytest.raises(InputError, match=name):
            verify_result(solved.grid, None, damaged)
