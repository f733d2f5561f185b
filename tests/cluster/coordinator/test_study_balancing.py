import random
from collections import Counter

import pytest

from tdopf.cluster.coordinator.replication.placement import plan_placement
from tdopf.cluster.coordinator.studies.balancing import LoadBalancer


def compute_utilization(seconds):
    return seconds.total() / len(seconds) / max(seconds.values())


@pytest.mark.parametrize(("slowdown", "max_initial_utilization"), [(1.0, 1.0), (2.0, 0.65)])
def test_independent_coordinators_keep_unequal_machines_busy(slowdown, max_initial_utilization):
    generator = random.Random(1)
    costs = {f"f{index}": generator.uniform(400, 3000) for index in range(2400)}
    domains = {f"worker-{index}": index // 8 for index in range(32)}
    placement = plan_placement(costs, {}, domains)
    balancers, periods = [LoadBalancer() for _ in range(4)], []
    for period in range(20):
        seconds = Counter()
        for balancer in balancers:
            for key, replicas in placement.items():
                worker = balancer.order_replicas(key, replicas).primary
                seconds[worker] += costs[key] * (slowdown if domains[worker] == 0 else 1)
        utilizations = {worker: seconds[worker] / max(seconds.values()) for worker in domains}
        periods.append(seconds)
        for balancer in balancers[: period + 1]:  # They start one after another.
            balancer.record_utilizations(utilizations)
    assert compute_utilization(periods[0]) <= max_initial_utilization
    # The workers' queues absorb the variation between periods.
    assert compute_utilization(sum(periods[10:], Counter())) > 0.9
