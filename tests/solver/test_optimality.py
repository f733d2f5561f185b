import numpy as np
import pytest

from testbed.optimality import compare_with_oracle
from testbed.oracle.classification import Verdict
from testbed.oracle.monolithic import solve_monolithic_grid
from testbed.secondary_costs import set_secondary_cost_scale
from tests.support.solving import RecordingPool, select_feeder, update_conditions


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 5])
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
