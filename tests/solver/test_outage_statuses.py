"""Whether an outage has a power flow, against an enumeration of the generators' modes."""

from collections import Counter

import numpy as np
import pytest

from benchmarks.security import read_case, scale_loads
from tdopf.model.contingency import OperatingPoint, get_outage, list_outage_indices
from tdopf.model.screening import ScreeningQuery
from tdopf.solver.contingency.screening import OutageScreener
from tdopf.solver.transmission_only import solve_transmission
from testbed.oracle.outage_modes import OutageEquations
from testbed.outage_statuses import Agreement, compare_statuses
from testbed.random_transmission import draw_network


def screen_states(network):
    point, states = OperatingPoint(network, solve_transmission(network).unpriced_solution), {}
    OutageScreener(point).screen_outages(
        ScreeningQuery(list_outage_indices(network)),
        lambda batch: states.update(zip(batch.outage.tolist(), batch.voltage_pu, strict=True)),
    )
    return point, states


@pytest.mark.parametrize("has_series_capacitors", [False, True])
def test_statuses_of_random_networks_are_those_of_an_enumeration(has_series_capacitors):
    networks = (draw_network(50, index, has_series_capacitors=has_series_capacitors) for index in range(60))
    counts = Counter(agreement for network in networks for agreement in compare_statuses(network).values())
    assert set(counts) == {Agreement.SOLVED, Agreement.UNSOLVED}


@pytest.mark.parametrize(("index", "outage"), [(348, "gen.2"), (694, "branch.1"), (789, "branch.3"), (905, "branch.5")])
def test_outage_is_solved_where_the_modes_cycle(index, outage):
    assert compare_statuses(draw_network(3, index, has_series_capacitors=False))[outage] == Agreement.SOLVED


def test_no_state_has_a_short_circuit():
    point, states = screen_states(scale_loads(read_case("240_pserc__sad")[0], 0.8))
    assert min(abs(state[state != 0]).min() for state in states.values()) > 0.3
    assert OutageEquations(point, get_outage(point.network, 190)).measure_error(states[190]) < 1e-4


def test_outages_are_solved_where_the_operating_point_is_unstable_in_their_modes():
    point, states = screen_states(read_case("2000_goc__sad")[0])
    for outage in (893, 3021):
        assert np.abs(abs(states[outage]) - point.solution.voltage_pu)[states[outage] != 0].max() < 0.05


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the linear model of the modes is too inaccurate")
def test_outage_is_solved_beside_generators_that_no_reactance_separates():
    assert Agreement.MISSED not in compare_statuses(draw_network(2, 741)).values()
