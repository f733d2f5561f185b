import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from tdopf.solver.feeder.tangent_model import TangentModel
from tdopf.solver.feeder.trials import Trial

STEPS = [[-2.0, -1.0, 0.0, 1.0, 2.0], [0.0, 1.0], [1.0, 0.0, -1.0, -2.0]]
RANGES = [SimpleNamespace(values=steps, step_counts=list(map(abs, steps))) for steps in STEPS]
OPERATION_COST = 0.3


def create_trial(cost, values, gradient, is_feasible=True):
    return Trial(cost, cost, (), is_feasible, list(values), list(gradient), None)


def find_minimum(trials, cutoff=np.inf):
    return TangentModel(RANGES, [2, 0, 1], OPERATION_COST).find_minimum(trials, 30, cutoff)[:2]


@pytest.mark.parametrize("seed", range(5))
def test_minimum_matches_enumeration(seed):
    rng = np.random.default_rng(seed)
    center, points = rng.normal(size=3), rng.normal(size=(4, 3))
    trials = [create_trial(((point - center) ** 2).sum(), point, 2 * (point - center)) for point in points]

    def compute_bound(positions):
        point = np.array([steps[position] for steps, position in zip(STEPS, positions, strict=True)])
        planes = [trial.cost + (point - trial.values) @ trial.gradient for trial in trials]
        return max(planes) + OPERATION_COST * abs(point).sum()

    expected = min(itertools.product(*(range(len(steps)) for steps in STEPS)), key=compute_bound)
    assert find_minimum(trials) == (expected, pytest.approx(compute_bound(expected)))
    assert find_minimum(trials, compute_bound(expected) + 1e-9) == find_minimum(trials)
    assert find_minimum(trials, compute_bound(expected) - 1)[1] >= compute_bound(expected) - 1e-9


def test_tried_positions_are_not_proposed_again():
    present = create_trial(1.0, [0, 0, 0], [0, -0.2, 0])._replace(positions=(2, 0, 1))
    assert find_minimum([present]) == ((2, 1, 1), pytest.approx(1.0 - 0.2 + OPERATION_COST))


def test_plane_above_a_known_cost_is_lowered():
    trials = [create_trial(1.0, [0, 0, 0], [0, 0, 0]), create_trial(50.0, [2, 1, 1], [0, 0, 0], is_feasible=False)]
    assert find_minimum(trials) == ((2, 0, 1), 1.0)
