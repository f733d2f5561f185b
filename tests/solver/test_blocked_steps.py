"""Steps of the master whose Newton direction crosses a limit."""

import numpy as np
import pytest

from tdopf.solver.master import step
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate, ObjectiveWeights
from tdopf.solver.master.loop import follow_central_path
from tdopf.solver.options import DEFAULT_OPTIONS
from tdopf.solver.serial_pool import SerialPool
from tdopf.solver.transmission.problem import MasterProblem
from tests.support.transmission_networks import create_network, replace_generator_fields


def start_iterate(network, barrier, warm=None):
    iterate = CoupledIterate(MasterProblem(network), Attachment(network, [], []), SerialPool([]))
    iterate.start(barrier, warm, ObjectiveWeights())
    return iterate


def start_with_changed_offers(seed, barrier):
    """Return an iterate at the optimum of other offers, which were all nearly equal."""
    network = create_network(seed)
    polynomial = np.zeros_like(network.generators.cost_polynomial)
    polynomial[:, 1] = 30.0
    solved = start_iterate(replace_generator_fields(network, cost_polynomial=polynomial), DEFAULT_OPTIONS.cold_barrier)
    follow_central_path(solved, DEFAULT_OPTIONS, None)
    polynomial = polynomial.copy()
    polynomial[:, 1] += np.random.default_rng(seed).uniform(-1, 0, len(polynomial))
    return start_iterate(replace_generator_fields(network, cost_polynomial=polynomial), barrier, solved.master)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("barrier", [1e-4, 1e-7])
def test_generators_that_reach_their_bounds_neither_shorten_nor_reject_a_step(monkeypatch, seed, barrier):
    monkeypatch.setattr(step, "_STIFFNESS_BUS_COUNT", 0)
    reports = []
    follow_central_path(start_with_changed_offers(seed, barrier), DEFAULT_OPTIONS, reports.append)
    assert reports[1].step_length == 1
    assert [report.details.rejection_count for report in reports] == [0] * len(reports)
