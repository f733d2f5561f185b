from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tdopf.cluster.coordinator.replication.capacities import compute_site_capacities
from tdopf.cluster.coordinator.replication.placement import Replicas, plan_placement, update_costs

COSTS = {f"f{index}": cost for index, cost in enumerate(np.random.default_rng(1).lognormal(7, 0.6, 2400))}
DOMAINS = {f"w{index}": f"d{index % 8}" for index in range(32)}
PLACEMENT = plan_placement(COSTS, {}, DOMAINS)


def compute_peak_to_mean_load(placement):
    load = Counter()
    for key, replicas in placement.items():
        load[replicas.primary] += COSTS[key]
    return max(load.values()) / np.mean(list(load.values()))


def list_moved_feeders(placement):
    return [key for key in COSTS if placement[key].primary not in PLACEMENT[key]]


def test_primaries_are_balanced_and_each_workers_standbys_are_spread():
    assert compute_peak_to_mean_load(PLACEMENT) < 1.01
    assert len({standby for primary, standby in PLACEMENT.values() if primary == "w0"}) >= 24


def test_lost_domain_is_absorbed_evenly_by_its_standbys():
    survivors = {worker: domain for worker, domain in DOMAINS.items() if domain != "d0"}
    placement = plan_placement(COSTS, PLACEMENT, survivors)
    assert list_moved_feeders(placement) == []
    assert compute_peak_to_mean_load(placement) < 1.05


def test_joining_worker_receives_its_share_and_nothing_else_moves():
    placement = plan_placement(COSTS, PLACEMENT, DOMAINS | {"new": "d0"})
    assert {placement[key].primary for key in list_moved_feeders(placement)} == {"new"}
    assert compute_peak_to_mean_load(placement) < 1.05


def test_load_follows_the_capacity_of_a_domain():
    placement = plan_placement(COSTS, PLACEMENT, DOMAINS, {"d0": 0.5, "d1": 0.1})
    load = Counter()
    for key, replicas in placement.items():
        load[DOMAINS[replicas.primary]] += COSTS[key]
    assert load["d1"] == 0 and load["d0"] == pytest.approx(0.5 * load["d2"], rel=0.15)


def test_noise_in_the_costs_moves_nothing():
    noise = np.random.default_rng(2).uniform(0.85, 1.15, len(COSTS))
    costs = {key: cost * factor for (key, cost), factor in zip(COSTS.items(), noise, strict=True)}
    assert plan_placement(costs, PLACEMENT, DOMAINS) == PLACEMENT


def test_measured_costs_are_averaged_on_the_scale_of_node_counts():
    node_counts = {"a": 100, "b": 300}
    costs = update_costs({}, {"a": 3.0, "b": 1.0}, node_counts)
    assert costs == pytest.approx({"a": 300, "b": 100})
    assert 200 < update_costs(costs, {"a": 0.1, "b": 0.1}, node_counts)["a"] < 300


@settings(derandomize=True, deadline=None)
@given(
    st.lists(st.floats(0, 1e4), max_size=30),
    st.lists(st.dictionaries(st.sampled_from("abcdefg"), st.sampled_from("xyz"), min_size=1), min_size=1, max_size=4),
)
def test_standby_is_always_separated_from_its_primary(cost_values, memberships):
    costs, placement = {str(index): cost for index, cost in enumerate(cost_values)}, {}
    for domains in memberships:
        placement = plan_placement(costs, placement, domains)
        assert placement.keys() == costs.keys()
        for primary, standby in placement.values():
            assert primary in domains and primary != standby
            assert standby in domains or len(domains) == 1
            assert len(set(domains.values())) == 1 or domains[primary] != domains[standby]


def test_many_joining_workers_are_filled_without_single_moves(monkeypatch):
    """Single moves take seconds on a large grid, in which each new leader would lose its lease."""
    first_workers = plan_placement(COSTS, {}, dict(list(DOMAINS.items())[:4]))
    monkeypatch.setattr("tdopf.cluster.coordinator.replication.placement._balance_load", lambda *_: None)
    placement = plan_placement(COSTS, first_workers, DOMAINS)
    assert compute_peak_to_mean_load(placement) < 1.05
    assert compute_peak_to_mean_load({key: Replicas(*reversed(each)) for key, each in placement.items()}) < 1.5
    assert all(DOMAINS[primary] != DOMAINS[standby] for primary, standby in placement.values())


SITES = {worker: "east" if int(domain[1:]) < 4 else "west" for worker, domain in DOMAINS.items()}


def plan_in_site(site, previous):
    capacities = {DOMAINS[worker]: float(each == site) for worker, each in SITES.items()}
    return plan_placement(COSTS, previous, DOMAINS, capacities, SITES)


def test_standbys_are_in_the_other_site_or_else_on_another_host():
    placement = plan_placement(COSTS, PLACEMENT, DOMAINS, sites=SITES)
    assert all(SITES[primary] != SITES[standby] for primary, standby in placement.values())
    east = {worker: site for worker, site in SITES.items() if site == "east"}
    placement = plan_placement(COSTS, placement, {worker: DOMAINS[worker] for worker in east}, sites=east)
    assert all(DOMAINS[primary] != DOMAINS[standby] for primary, standby in placement.values())


def test_solving_in_one_site_is_stable_and_a_leader_in_the_other_site_loads_nothing():
    placement = plan_in_site("east", {})
    assert {(SITES[primary], SITES[standby]) for primary, standby in placement.values()} == {("east", "west")}
    assert plan_in_site("east", placement) == placement
    assert plan_in_site("west", placement) == {key: replicas[::-1] for key, replicas in placement.items()}


@pytest.mark.parametrize(
    ("delay_seconds", "work_seconds", "expected"), [(0.0, 0.0, 1.0), (0.0, 1.0, 1.0), (0.1, 0.3, 0.0), (0.1, 1.2, 0.5)]
)
def test_distant_site_gets_the_share_that_it_can_answer_for_in_time(delay_seconds, work_seconds, expected):
    capacities = compute_site_capacities({"east": 4, "west": 4}, {"east": 0.0, "west": delay_seconds}, work_seconds)
    assert capacities == pytest.approx({"east": 1.0, "west": expected})
