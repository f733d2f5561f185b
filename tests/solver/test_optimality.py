import numpy as np
import pytest

from tdopf.solver.master import two_stage
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.protocol import Reply
from testbed.optimality import compare_with_oracle
from testbed.oracle.classification import Verdict
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.secondary_costs import set_secondary_cost_scale
from tests.support.solving import RecordingPool, select_feeder, update_conditions


@pytest.mark.parametrize("seed", range(6))
def test_decomposed_optimum_matches_the_monolithic_one(tmp_path, seed):
    comparison = compare_with_oracle(tmp_path, seed)
    assert comparison.passed, comparison
    assert comparison.verdict == Verdict.SAME


def test_limit_with_a_wrong_multiplier_does_not_end_the_solve(grid):
    """At the PV system's largest Q, a voltage limit pins the bus voltage, but the optimum is at its smallest Q."""
    grid = set_secondary_cost_scale(select_feeder(grid, "regulators"), 0)
    conditions = grid.feeders[0].conditions
    setting = np.append(conditions.device_setting[:-2], [0.0, 0.0])  # Both capacitors are open.
    grid = update_conditions(
        grid, "regulators", device_setting=setting, device_setting_min=setting, device_setting_max=setting
    )
    expected_kvar = solve_monolithic_grid(grid).feeders[0].der_q_kvar
    for scale in np.linspace(1.0, 1.2, 26):
        pool = RecordingPool(update_conditions(grid, "regulators", load_kw=scale * conditions.load_kw))
        pool.solve_grid()
        assert pool.solvers[0].get_solution().der_q_kvar == pytest.approx(expected_kvar, abs=0.1), scale


@pytest.mark.parametrize("is_in_iterate", [False, True])
def test_curvature_does_not_hide_an_error_of_the_iterates_voltage_gradient(grid, monkeypatch, is_in_iterate):
    iterates = []
    monkeypatch.setattr(two_stage, "refine_solution", lambda iterate, *_, **__: iterates.append(iterate))
    RecordingPool(select_feeder(grid, "regulators")).solve_grid()
    iterate, (reply,) = iterates[-1], iterates[-1].replies
    error = 0.02 * reply[Reply.GRADIENT_V]
    reply[[Reply.CURVATURE, Reply.GRADIENT_V, Reply.GRADIENT_V_STEP]] += 1e12, error, 0.0 if is_in_iterate else error
    iterate._evaluate()
    assert (iterate.residuals.worst_dual > DEFAULT_OPTIONS.worst_dual_tolerance) == is_in_iterate


def test_result_that_is_dearer_than_ipopts_is_a_local_minimum(tmp_path):
    comparison = compare_with_oracle(tmp_path, 7172)
    assert comparison.passed, comparison
    assert comparison.cold_start_gap < 1e-5
