"""A plan's memory is linear in its intervals."""

import tracemalloc
from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.transmission import Interfaces, Reserves
from tdopf.solver.plan.joined_network import join_networks
from tdopf.solver.plan.solve import solve_plan
from tests.solver.plan.test_reduced_feeders import add_feeder
from tests.support.horizons import create_horizon, create_one_bus_horizon
from tests.support.transmission_networks import create_network

GROUP_COUNT = 100
NAMES, ONES = tuple(map(str, range(GROUP_COUNT))), np.ones(GROUP_COUNT)


def measure_peak_bytes(horizon):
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
    # The first plan loads the kernels.
    _, short, long = (measure_peak_bytes(create_horizon(network, [1.0] * n, [np.inf], [0.1] * n)) for n in (2, 24, 96))
    assert long < 4.4 * short


def test_limits_of_voltage_changes_add_no_array_of_buses_by_buses():
    network = create_network()
    limited = replace(network, buses=replace(network.buses, own_voltage_limits_pu=np.ones((2, 12))))
    assert join_networks([limited, network]).buses.own_voltage_limits_pu is None


def test_memory_of_many_batteries_is_linear_in_the_intervals():
    def measure_battery_bytes(interval_count):
        horizon = create_one_bus_horizon([100] * interval_count, [40], [90.0], [0.1] * interval_count)
        return measure_peak_bytes(
            add_feeder(horizon, 20, p_min_mw=-1.0, p_max_mw=1.0, stored_mwh=1.2, capacity_mwh=1.4)
        )

    measure_battery_bytes(2)
    assert measure_battery_bytes(96) < 4.4 * measure_battery_bytes(24)
