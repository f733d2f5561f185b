"""Which worker is each feeder's primary and which its standby: balanced by cost, with little movement."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from tdopf.cluster.coordinator.replication.capacities import MIN_PRIMARY_CAPACITY
from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray

_NO_WORKER = -1
# Differences between the most and the least loaded worker, as fractions of the mean load. The hysteresis keeps noise in
# the measured costs from moving feeders after every solve.
_PRIMARY_IMBALANCE_TRIGGER = 0.15
_PRIMARY_IMBALANCE_TARGET = 0.05
_STANDBY_IMBALANCE_TARGET = 0.5
# Weights of the load that a standby would inherit from a lost worker or domain, relative to its total standby load.
_WORKER_LOSS_WEIGHT, _DOMAIN_LOSS_WEIGHT = 4, 2
_MAX_COST_PER_GAP = 0.75  # A feeder moves only if its cost is below this fraction of the two workers' load difference.
# Choosing one move takes a pass over all feeders, on the event loop. Many more would outlast the leader's lease.
_MAX_SINGLE_MOVES = 1000
_NEWEST_COST_WEIGHT = 0.3


class Replicas(NamedTuple):
    primary: str | None
    standby: str | None


def update_costs(
    costs: Mapping[str, float], cpu_seconds: Mapping[str, float], node_counts: Mapping[str, int]
) -> dict[str, float]:
    """Return the moving averages ``costs`` after a solve that took ``cpu_seconds`` per feeder.

    Costs are scaled to sum to the node count, so that a feeder not yet measured can be given its own node count.
    """
    total_seconds = sum(cpu_seconds.values())
    if total_seconds == 0:
        return dict(costs)
    scale = sum(node_counts.values()) / total_seconds
    return {
        key: _NEWEST_COST_WEIGHT * scale * seconds + (1 - _NEWEST_COST_WEIGHT) * costs.get(key, scale * seconds)
        for key, seconds in cpu_seconds.items()
    }


def plan_placement(
    costs: Mapping[str, float],
    previous: Mapping[str, Replicas],
    failure_domains: Mapping[str, str],
    capacities: Mapping[str, float] | None = None,
    sites: Mapping[str, str] | None = None,
) -> dict[str, Replicas]:
    """Place the feeders that key ``costs`` on the workers that key ``failure_domains``, starting from ``previous``.

    A standby is in another of the workers' ``sites`` than its primary. If there is only one, it is in another failure
    domain or, if there is only one of those, on another worker.
    A worker's load as primary is proportional to its domain's entry in ``capacities``, which defaults to 1.
    """
    if not failure_domains or not costs:
        return dict.fromkeys(costs, Replicas(None, None))
    workers: dict[int, str] = dict(enumerate(sorted(failure_domains)))
    worker_index: dict[str | None, int] = {name: index for index, name in workers.items()}
    scopes = select_widest_scopes(failure_domains, sites or {})
    domain = np.unique([scopes[name] for name in workers.values()], return_inverse=True)[1]
    cost = np.array(list(costs.values()), np.float64)
    primary, standby = np.array(
        [[worker_index.get(name, _NO_WORKER) for name in previous.get(key, (None, None))] for key in costs]
    ).T

    capacity = np.array([(capacities or {}).get(failure_domains[name], 1.0) for name in workers.values()])
    capacity[capacity < MIN_PRIMARY_CAPACITY * capacity.max()] = 0.0
    former_primary = np.where(primary == _NO_WORKER, standby, primary)
    is_promoted = (standby != _NO_WORKER) & ((primary == _NO_WORKER) | (capacity[primary] == 0))
    primary[is_promoted] = standby[is_promoted]
    _place_primaries(cost, primary, capacity)

    # A feeder that moved keeps its former primary as standby if the former standby is no longer usable.
    for replacement in (former_primary, _NO_WORKER):
        is_usable = (standby != _NO_WORKER) & (domain[standby] != domain[primary])
        standby = np.where(is_usable, standby, replacement)
    if len(workers) > 1:
        _place_standbys(cost, primary, standby, domain)
    return {
        key: Replicas(workers[first], workers.get(second))
        for key, first, second in zip(costs, primary.tolist(), standby.tolist(), strict=True)
    }


def select_widest_scopes(failure_domains: Mapping[str, str], sites: Mapping[str, str]) -> Mapping[str, str]:
    """Return, by worker, what a primary and its standby must not share: a site, a failure domain or the worker."""
    scopes = (each for each in (sites, failure_domains) if len(set(each.values())) > 1)
    return next(scopes, None) or {worker: worker for worker in failure_domains}


def _sum_load(cost: FloatArray, worker: IntegerArray, worker_count: int) -> FloatArray:
    is_placed = worker != _NO_WORKER
    return np.bincount(worker[is_placed], cost[is_placed], worker_count).astype(np.float64)


def _sort_unplaced_feeders(cost: FloatArray, worker: IntegerArray) -> list[int]:
    """Return the feeders that have no worker, most expensive first."""
    order = np.argsort(-cost, kind="stable")
    return order[worker[order] == _NO_WORKER].tolist()


def _unplace_excess(cost: FloatArray, worker: IntegerArray, base_load: FloatArray, imbalance_trigger: float) -> None:
    """Remove the feeders that put a worker above the mean load, if they are too many for ``_balance_load``."""
    load = base_load + _sum_load(cost, worker, len(base_load))
    mean_load = (base_load.sum() + cost.sum()) / len(load)
    if np.ptp(load) <= imbalance_trigger * mean_load:
        return
    excess_feeders = []
    for index in np.flatnonzero(load > mean_load):
        feeders = np.flatnonzero(worker == index)
        excess_feeders += feeders[cost[feeders].cumsum() <= load[index] - mean_load].tolist()
    if len(excess_feeders) > _MAX_SINGLE_MOVES:
        worker[excess_feeders] = _NO_WORKER


def _place_primaries(cost: FloatArray, primary: IntegerArray, capacity: FloatArray) -> None:
    worker_count = len(capacity)
    primary[capacity[primary] == 0] = _NO_WORKER
    base_load = (1 - capacity) * cost.sum() / capacity.sum()  # Stands for the capacity that a worker lacks.
    _unplace_excess(cost, primary, base_load, _PRIMARY_IMBALANCE_TRIGGER)
    load = base_load + _sum_load(cost, primary, worker_count)
    for feeder in _sort_unplaced_feeders(cost, primary):
        primary[feeder] = load.argmin()
        load[primary[feeder]] += cost[feeder]
    if np.ptp(load) > _PRIMARY_IMBALANCE_TRIGGER * load.mean():
        _balance_load(cost, primary, np.ones((len(cost), worker_count), np.bool_), _PRIMARY_IMBALANCE_TARGET, base_load)


def _place_standbys(cost: FloatArray, primary: IntegerArray, standby: IntegerArray, domain: IntegerArray) -> None:
    """Spread standbys so that the loss of a worker, or of a domain, adds about the same load to each survivor."""
    worker_count = len(domain)
    is_allowed = domain[primary][:, None] != domain
    # A domain with many primaries, such as the leader's site, can take fewer standbys than the others.
    share = np.bincount(domain[primary], cost, domain.max() + 1) / (worker_count - np.bincount(domain))
    base_load = share[domain] - share.min()
    _unplace_excess(cost, standby, base_load, _STANDBY_IMBALANCE_TARGET)
    is_placed = standby != _NO_WORKER
    load = base_load + _sum_load(cost, standby, worker_count)
    inherited_from_worker = np.zeros((worker_count, worker_count))
    inherited_from_domain = np.zeros((worker_count, worker_count))
    np.add.at(inherited_from_worker, (primary[is_placed], standby[is_placed]), cost[is_placed])
    np.add.at(inherited_from_domain, (domain[primary[is_placed]], standby[is_placed]), cost[is_placed])
    for feeder in _sort_unplaced_feeders(cost, standby):
        loads = (inherited_from_worker[primary[feeder]], inherited_from_domain[domain[primary[feeder]]], load)
        score = _WORKER_LOSS_WEIGHT * loads[0] + _DOMAIN_LOSS_WEIGHT * loads[1] + loads[2]
        standby[feeder] = np.where(is_allowed[feeder], score, np.inf).argmin()
        for row in loads:
            row[standby[feeder]] += cost[feeder]
    _balance_load(cost, standby, is_allowed, _STANDBY_IMBALANCE_TARGET, base_load)


def _balance_load(
    cost: FloatArray,
    worker: IntegerArray,
    is_allowed: BoolArray,
    imbalance_target: float,
    base_load: FloatArray | float = 0.0,
) -> None:
    """Move feeders from the most to the least loaded workers. ``is_allowed`` is indexed by feeder and worker."""
    load = base_load + _sum_load(cost, worker, is_allowed.shape[1])
    tolerance = imbalance_target * load.mean()
    while True:
        target = int(load.argmin())
        gap = load[worker] - load[target]
        # Each such move lowers the sum of squared loads, so the loop ends.
        movable = np.flatnonzero(
            is_allowed[:, target] & (gap > tolerance) & (cost > 0) & (cost < _MAX_COST_PER_GAP * gap)
        )
        if not len(movable):
            return
        movable = movable[gap[movable] == gap[movable].max()]
        # Taking more than the source's excess would make it the target of further moves.
        excess = np.clip(load[worker[movable]] - load.mean(), tolerance / 2, gap[movable] / 2)
        feeder = movable[np.abs(cost[movable] - excess).argmin()]
        load[worker[feeder]] -= cost[feeder]
        load[target] += cost[feeder]
        worker[feeder] = target
