from itertools import pairwise
from types import SimpleNamespace

import numpy as np

from tdopf.solver.master.proximal import ProximalWeights
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.transmission.iterate import MasterIterate


def create_point(voltages):
    x = np.column_stack([np.zeros(len(voltages)), voltages]).ravel()
    iterate = MasterIterate(x, np.full((len(voltages), 2), 30.0), np.ones(1), np.ones(1))
    return SimpleNamespace(iterate=iterate, primal_error=0.0)


def follow_voltages(weights, path):
    points = list(map(create_point, path))
    for start, end in pairwise(points):
        weights.adapt_weights(start, end, 1.0, 1e-6)
    return weights.voltage_weight.copy()


def test_only_an_oscillating_feeder_bus_is_damped():
    weights = ProximalWeights(3, np.array([0, 1, 1]), DEFAULT_OPTIONS)
    weight = follow_voltages(weights, [[1.0, 1.0, 1.0], [1.01, 1.01, 1.01], [1.0, 1.02, 1.0]])
    assert weight[0] > 0
    assert not weight[1:].any()


def test_damping_grows_with_each_reversal_and_then_decays():
    weights = ProximalWeights(1, np.array([0]), DEFAULT_OPTIONS)
    first = follow_voltages(weights, [[1.0], [1.01], [1.0]])
    second = follow_voltages(weights, [[1.0], [1.01]])
    third = follow_voltages(weights, [[1.01], [1.02], [1.03], [1.04], [1.05]])
    assert third < first < second


def test_long_step_damps_only_the_buses_that_move_far():
    weights, direction = ProximalWeights(3, np.array([0]), DEFAULT_OPTIONS), create_point([0.001, -0.05, 0.03]).iterate
    assert not weights.damp_long_step(direction, 0.06)
    assert not weights.voltage_weight.any()
    assert weights.damp_long_step(direction, 0.04)
    assert (weights.voltage_weight > 0).tolist() == [False, True, True]
