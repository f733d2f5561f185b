"""Exact rows predict the screening of a nearby dispatch to second order."""

from dataclasses import replace

import numpy as np
import pytest

from tdopf.model.screening import ScreeningQuery
from tdopf.model.security import SecurityPolicy
from tdopf.solver.master.security_fitting import fit_rows
from tdopf.solver.master.security_pairs import collect_pairs
from tdopf.solver.master.security_screening import describe_rows
from tdopf.solver.master.warm_start import decode_warm_start
from tdopf.solver.options import SecurityOptions
from tdopf.solver.transmission.constraints.outages import list_row_values
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission_only import solve_transmission
from testbed.security import NetworkScreening
from tests.support.transmission_networks import LEAF_BRANCH, LEAF_BUS, create_network, update_rows

POLICY = SecurityPolicy()


def screen_optimum(network):
    """Return the master's point at the optimum, the operating point, and every pair."""
    result, problem, task = solve_transmission(network), MasterProblem(network), NetworkScreening(network, POLICY)
    master, point = (
        problem.evaluate_point(decode_warm_start(problem, result.warm_start)),
        task.create_point(result.solution),
    )
    findings = task.screen_outages(point, ScreeningQuery(task.outages, -np.inf, -np.inf), may_be_final=False)
    return master, point, collect_pairs(point.network, findings, describe_rows(master, POLICY))


@pytest.mark.parametrize("leaf_has_generator", [False, True])
def test_exact_rows_follow_reactive_limits_and_the_shares_of_the_slack(leaf_has_generator):
    network = update_rows(create_network(), "generators", slice(None), q_min_mvar=-10.0, q_max_mvar=32.0)
    if leaf_has_generator:
        network = update_rows(network, "generators", 0, bus_index=LEAF_BUS)
        network = update_rows(network, "branches", LEAF_BRANCH, rating_mva=200.0)
    master, point, pairs = screen_optimum(network)
    noise = np.random.default_rng(0).normal(0, 0.05, (3, len(network.buses.number)))
    changes = zip(("load_mw", "load_mvar", "voltage_max_pu"), noise * [[1], [1], [1e-3]], strict=True)
    buses = replace(network.buses, **{name: getattr(network.buses, name) + change for name, change in changes})
    moved, _, moved_pairs = screen_optimum(replace(network, buses=buses))
    rows, indices = moved_pairs.find_rows(pairs)
    change, errors = abs(moved_pairs.value[indices] - pairs.value[rows]), []
    for is_exact in (True, False):
        fitted = fit_rows(
            master,
            point,
            pairs,
            np.full(len(pairs.outage), is_exact),
            SecurityOptions(smallest_correction=0, correction_term_limit=10**6),
            NetworkScreening(network, POLICY),
        )
        sums = list_row_values(moved.formulation, fitted)
        predicted = sums.compute_values(moved.state.x, moved.state.terminal_power[sums.part_terminal])
        errors.append(abs(predicted[rows] - moved_pairs.value[indices]).max() / change.max())
    assert len(rows) > 400
    assert errors[0] < 0.005
    assert errors[1] > 0.05
