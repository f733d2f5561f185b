"""A plan's memory is linear in its intervals."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.transmission import Interfaces, Reserves
from tdopf.solver.plan.joined_network import join_networks
from tdopf.solver.plan.solve import solve_plan
from tests.support.horizons import create_horizon
from tests.support.transmission_networks import create_network

GROUP_COUNT = 100
NAMES, ONES = tuple(map(str, range(GROUP_COUNT))), np.ones(GROUP_COUNT)


def measure_peak_bytes(network, interval_count):
    horizon = create_horizon(network, [1.0] * interval_count, [np.inf], [0.1] * interval_count)
    tracemalloc.start()
    try:
        assert solve_plan(horizon).cost > 0
        return tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("kind", ["interfaces", "reserves"])
def test_memory_of_many_groups_is_linear_in_the_intervals(kind):
    members = np.arange(GROUP_COUNT, dtype=np.int32)
    groups = {
        "interfaces": Interfaces(NAMES, -9e3 * ONES, 9e3 * ONES, members, members % 17, ONES),
        "reserves": Reserves(NAMES, 1.0 * (members == 0), members[:, None] % 5 == np.arange(5), ONES[:5], 9 * ONES[:5]),
    }
    network = replace(create_network(), **{kind: groups[kind]})
    measure_peak_bytes(network, 2)  # It loads the kernels.
    assert measure_peak_bytes(network, 96) < 4.4 * measure_peak_bytes(network, 24)


def test_limits_of_voltage_changes_add_no_array_of_buses_by_buses():
    network = create_network()
    limited = replace(network, buses=replace(network.buses, own_voltage_limits_pu=np.ones((2, 12))))
    assert join_networks([limited, network]).buses.own_voltage_limits_pu is None
