"""What one local solve leaves for the next."""

import json
from dataclasses import replace
from unittest import mock

import numpy as np
import pytest

from tdopf.formats.forecast.initial_state import read_initial_state
from tdopf.formats.forecast.reader import parse_forecast
from tdopf.formats.result.files import INITIAL_STATE_FILE, SUMMARY_FILE, decode_table
from tdopf.local.solve import LocalSolver, solve_grid
from tdopf.local.verify import verify_result
from tdopf.model.element_index import index_grid
from tdopf.results.pipeline import VerificationError
from testbed.service import encode_forecast


@pytest.fixture(scope="module")
def ramped_grid(grid):
    settings = replace(grid.header.settings, generator_ramp_mw=np.array([np.inf, 2.0]))
    return replace(grid, header=replace(grid.header, settings=settings))


def create_forecast(grid, load_scale):
    return parse_forecast(encode_forecast(load_scale), index_grid(grid))


def get_output_mw(files):
    return decode_table(files["generators.parquet"])["p_mw"][1].as_py()


def test_result_that_fails_the_release_check_does_not_affect_the_next_case(ramped_grid):
    digests = []
    for has_rejected_case in (False, True):
        with LocalSolver(ramped_grid, process_count=2) as solver:
            solver.solve_forecast(None)
            if has_rejected_case:
                rejection = mock.patch("tdopf.results.lifecycle.assemble_result", side_effect=VerificationError)
                with rejection, pytest.raises(VerificationError):
                    solver.solve_forecast(create_forecast(ramped_grid, 0.8))
            summary = json.loads(solver.solve_forecast(create_forecast(ramped_grid, 0.95))[SUMMARY_FILE])
        assert summary["warm_started"]
        digests.append(summary["digest"])
    assert digests[0] == digests[1]


def test_consecutive_solves_ramp_from_the_last_result_and_store_their_initial_state(ramped_grid):
    forecast = create_forecast(ramped_grid, 0.8)
    with LocalSolver(ramped_grid, process_count=1) as solver:
        results = [solver.solve_forecast(each) for each in (None, forecast, forecast)]
    assert np.diff(list(map(get_output_mw, results))) == pytest.approx([-2, -2], abs=1e-3)
    assert INITIAL_STATE_FILE not in results[0]
    assert verify_result(ramped_grid, forecast, results[2]).passed

    repeated = solve_grid(ramped_grid, forecast, process_count=1, initial_state=results[2][INITIAL_STATE_FILE])
    assert get_output_mw(repeated) == pytest.approx(get_output_mw(results[2]), abs=1e-3)


def test_initial_state_can_be_typed_as_csv(ramped_grid, tmp_path):
    generators = decode_table(solve_grid(ramped_grid, None, process_count=1)["generators.parquet"]).to_pylist()
    bus, previous_mw = generators[1]["bus"], generators[1]["p_mw"] - 5
    (tmp_path / "state.csv").write_text(f"Element;Bus;P_MW\ngen.2;{bus};{previous_mw}\n")
    files = solve_grid(ramped_grid, None, process_count=1, initial_state=read_initial_state(tmp_path / "state.csv"))
    assert get_output_mw(files) == pytest.approx(previous_mw + 2, abs=1e-3)
    assert decode_table(files[INITIAL_STATE_FILE])["element"].to_pylist() == ["gen.2"]
