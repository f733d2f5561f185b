import itertools

import numpy as np
import pytest

from tdopf.solver.feeder.repair import find_feasible_steps
from tdopf.solver.options import DEFAULT_OPTIONS

BOUNDS = (np.array([-2, -1, 0, -3]), np.array([2, 3, 1, 0]))


@pytest.mark.parametrize("seed", range(5))
def test_margin_matches_enumeration_among_more_limits_than_one_round_includes(seed):
    rng = np.random.default_rng(seed)
    gain, slack = rng.normal(0, 0.004, (300, 4)), rng.uniform(-0.001, 0.02, 300)
    slack -= gain @ [1, 2, 0, -1]
    all_steps = np.array(list(itertools.product(*map(range, BOUNDS[0], BOUNDS[1] + 1))))
    steps = find_feasible_steps(slack, gain, BOUNDS, 1.0, DEFAULT_OPTIONS)
    assert (slack + gain @ steps).min() == pytest.approx((slack + all_steps @ gain.T).min(axis=1).max(), abs=1e-5)


def test_no_step_is_taken_beyond_the_sufficient_margin():
    gain = np.array([[0.006, 0.001, 0.0, 0.0]])
    assert find_feasible_steps(np.array([-0.002]), gain, BOUNDS, 0.003, DEFAULT_OPTIONS).tolist() == [1, 0, 0, 0]
    assert not find_feasible_steps(np.array([0.004]), gain, BOUNDS, 0.003, DEFAULT_OPTIONS).any()
