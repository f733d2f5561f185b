"""Steps of the master whose Newton direction crosses a limit."""

import numpy as np
import pytest

from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import follow_central_path
from tdopf.solver.options import SolverOptions
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.limit_screening import limit_overloads
from tdopf.solver.transmission.problem import MasterProblem
from tests.support.transmission_networks import create_network, replace_generator_fields

OPTIONS = SolverOptions(large_bus_count=0)


def start_iterate(network, barrier, warm=None):
    iterate = CoupledIterate(MasterProblem(network), Attachment(network, [], []), SerialPool([]))
    iterate.start(barrier, warm, ObjectiveWeights())
    return iterate


def start_with_changed_offers(seed, barrier):
    """Return an iterate at the optimum of other offers, which were all nearly equal."""
    network = create_network(seed)
    polynomial = np.zeros_like(network.generators.cost_polynomial)
    polynomial[:, 1] = 30.0
    solved = start_iterate(replace_generator_fields(network, cost_polynomial=polynomial), OPTIONS.cold_barrier)
    follow_central_path(solved, OPTIONS, None)
    polynomial = polynomial.copy()
    polynomial[:, 1] += np.random.default_rng(seed).uniform(-1, 0, len(polynomial))
    return start_iterate(replace_generator_fields(network, cost_polynomial=polynomial), barrier, solved.master)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("barrier", [1e-4, 1e-7])
def test_generators_that_reach_their_bounds_neither_shorten_nor_reject_a_step(seed, barrier):
    reports = []
    follow_central_path(start_with_changed_offers(seed, barrier), OPTIONS, reports.append)
    assert reports[1].step_length == 1
    assert [report.details.rejection_count for report in reports] == [0] * len(reports)


@pytest.mark.parametrize("seed", range(4))
def test_step_is_halved_until_no_omitted_limit_is_far_exceeded(seed):
    iterate = start_with_changed_offers(seed, 1e-4)
    iterate.screen_limits()
    point, branches = iterate.point, iterate.problem.network.branches
    loading = abs(point.state.terminal_power[::2]) * point.problem.network.base_mva / branches.rating_mva
    branch = np.flatnonzero(branches.in_service & (loading > 0) & (loading < 0.5))[0]
    direction = point.iterate.add_multiple(-1.0, point.iterate)
    rating_pu = branches.rating_mva[branch] / point.problem.network.base_mva
    direction.angle[branches.from_index[branch]] = 3 * rating_pu * branches.reactance_pu[branch]
    assert limit_overloads(point, direction, 1.0, 1e9) == 1
    assert limit_overloads(point, direction, 1.0, 2.0) <= 0.5
    assert limit_overloads(point, direction, 0.01, 2.0) == 0.01
