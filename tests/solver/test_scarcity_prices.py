"""Consecutive forecasts in which a feeder's excess sets the prices of a congested network."""

import json

import pytest

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.local.solve import LocalSolver
from tests.solver.test_degraded_results import create_congested_grid


def solve_load_scales(directory, load_kw, voltage_pu, scales):
    """Return the summaries. At a scale of 1, the branch's rating admits the feeder at ``voltage_pu``."""
    with LocalSolver(create_congested_grid(directory, 10 + load_kw / 1e3 * voltage_pu**2, load_kw), 1) as solver:
        tables = (f"feeder,element,scale\n*,load.*,{scale}\n".encode() for scale in scales)
        results = [solver.solve_forecast(parse_forecast(table, solver.index)) for table in tables]
    return [json.loads(files["summary.json"]) for files in results]


@pytest.mark.parametrize("scale", [1.02, 0.98, 0.5])
def test_warm_run_converges_after_a_result_at_the_prices_of_an_excess(tmp_path, scale):
    first, second = solve_load_scales(tmp_path, 300, 0.92, (1, scale))
    assert first["solve_path"][-1].startswith("tightened:converged")
    assert second["warm_started"]
    assert second["master_iterations"] <= 40


@pytest.mark.parametrize(("load_kw", "voltage_pu"), [(3, 0.93), (5, 0.905), (83, 0.93), (300, 0.905)])
def test_first_run_or_the_one_after_the_diagnosis_converges(tmp_path, load_kw, voltage_pu):
    (summary,) = solve_load_scales(tmp_path, load_kw, voltage_pu, [1])
    stages = [entry.split(":")[0] for entry in summary["solve_path"]]
    assert stages in (["cold"], ["cold", "diagnosis", "tightened"], ["cold", "diagnosis", "diagnosis", "tightened"])
    assert summary["master_iterations"] <= 150
