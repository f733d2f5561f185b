"""Transmission networks under stress, and the check of a solution that sheds load."""

from dataclasses import replace

import numpy as np

from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.islands import label_islands
from tdopf.verification.findings import Findings
from tdopf.verification.transmission import check_transmission, compute_branch_flows
from testbed.loads import scale_loads

STRESSES = ("high_load", "extreme_load", "generator_outages", "ramp_limits", "branch_outages", "reactive_deficit")
_TOLERANCE_PU = 1e-6


def add_emergency_ratings(network, factor):
    branches, currents = network.branches, network.branches.max_mva_per_pu
    branches = replace(
        branches,
        emergency_rating_mva=factor * np.stack([branches.rating_mva] * 2, axis=1),
        emergency_mva_per_pu=None if currents is None else factor * np.stack([currents] * 2, axis=1),
    )
    return replace(network, branches=branches)


def stress_network(network, solution, stress, rng):
    """Return ``network`` under one of ``STRESSES``. ``solution`` is its optimum."""
    generators, dispatch_mw = network.generators, solution.generator_p_mw
    order, in_service = np.argsort(-dispatch_mw), generators.in_service.copy()
    match stress:
        case "high_load":
            return scale_loads(network, rng.uniform(1.1, 1.25))
        case "extreme_load":
            return scale_loads(network, rng.uniform(1.3, 1.6))
        case "branch_outages":
            return _open_congested_branches(network, np.nan_to_num(solution.prices.rating_price), rng.integers(3, 9))
        case "generator_outages":  # The largest units trip until 10-30% of the dispatch is lost.
            count = 1 + np.searchsorted(dispatch_mw[order].cumsum(), rng.uniform(0.1, 0.3) * dispatch_mw.sum())
            in_service[order[:count]] = False
            generators = replace(generators, in_service=in_service)
        case "ramp_limits":  # Two to four units trip, and the others can move by 1-3% of their capacity.
            in_service[order[: rng.integers(2, 5)]] = False
            ramp_mw = rng.uniform(0.01, 0.03) * abs(generators.p_max_mw)
            lower, upper = np.clip(dispatch_mw + np.outer([-1, 1], ramp_mw), generators.p_min_mw, generators.p_max_mw)
            generators = replace(generators, in_service=in_service, p_min_mw=lower, p_max_mw=upper)
        case "reactive_deficit":  # Every unit keeps 20-50% of the reactive power that it can deliver.
            floor_mvar = np.maximum(generators.q_min_mvar, 0)
            q_max_mvar = np.minimum(generators.q_max_mvar, floor_mvar + rng.uniform(0.2, 0.5) * generators.q_max_mvar)
            generators = replace(generators, q_max_mvar=q_max_mvar)
    return replace(network, generators=generators)


def _open_congested_branches(network, rating_price, count):
    """Open the ``count`` branches with the highest prices whose outages create no island."""
    island_count = len(np.unique(label_islands(network)))
    for branch in np.argsort(-rating_price * network.branches.in_service, kind="stable"):
        in_service = network.branches.in_service & (np.arange(len(rating_price)) != branch)
        opened = replace(network, branches=replace(network.branches, in_service=in_service))
        if len(np.unique(label_islands(opened))) == island_count:
            network, count = opened, count - 1
        if not count:
            break
    return network


def compute_checked_penalty(network, solution, policy):
    """Return the price in $/h of the shed load and the overloads, after a check of the balances and hard limits."""
    findings, branches = Findings(None), network.branches
    check_transmission(findings, network, solution, np.zeros(0, int), policy)
    assert findings.violations == []
    flow_mva = abs(np.array(compute_branch_flows(network, solution))).T
    excess_mva = (flow_mva - compute_end_limits(branches, solution.voltage_pu)).max(axis=1)
    overload_mva = excess_mva[excess_mva > _TOLERANCE_PU * network.base_mva].sum()
    shed_mw = 0.0 if solution.shed_mva is None else solution.shed_mva.real.sum()
    return policy.lost_load_price_per_mwh * shed_mw + (policy.branch_overload_price_per_mvah or 0.0) * overload_mva
