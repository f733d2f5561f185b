"""The share of the feeders that each machine gets, from its speed in recent solves and its distance from the leader.

A round waits for its slowest machine. CPU time does not reveal one whose virtual cores wait for their host. See
journal/decisions/fan-out.md and journal/decisions/sites.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import mean, median

_NOISE_SECONDS = 0.002  # Added to both sides of a ratio of reply times.
_MAX_ROUND_SLOWDOWN = 4.0  # Keeps one pause from outweighing a solve's other rounds.
_TOLERATED_SLOWDOWN = 1.3
_RECOVERY_SLOWDOWN = 1.1
_RECOVERY_FACTOR = 1.2  # Per solve.
_MIN_CAPACITY = 0.05
# Below this capacity, the delay is evidently not that of the machine's load, so it holds only standbys.
MIN_PRIMARY_CAPACITY = 0.25
_MAX_REDUCED_FRACTION = 1 / 3
# The CPU time that one feeder node takes in a typical round. An estimate keeps the placement the same for every solve.
ROUND_SECONDS_PER_NODE = 2.5e-7


def compute_slowdowns(rounds: Iterable[Mapping[str, float]]) -> dict[str, float]:
    """Return each machine's mean ratio to the median reply time. Each of ``rounds`` has the seconds by machine."""
    ratios: dict[str, list[float]] = defaultdict(list)
    for reply_seconds in rounds:
        typical_seconds = median(reply_seconds.values()) + _NOISE_SECONDS
        for domain, seconds in reply_seconds.items():
            ratios[domain].append(min((seconds + _NOISE_SECONDS) / typical_seconds, _MAX_ROUND_SLOWDOWN))
    return {domain: mean(values) for domain, values in ratios.items()}


def update_capacities(capacities: Mapping[str, float], slowdowns: Mapping[str, float]) -> dict[str, float]:
    """Return the ``capacities`` after a solve. A failure domain without an entry has the full capacity of 1."""
    updated = {}
    for domain in sorted(capacities.keys() | slowdowns.keys()):
        capacity, slowdown = capacities.get(domain, 1.0), slowdowns.get(domain, 1.0)
        if slowdown > _TOLERATED_SLOWDOWN:
            capacity = max(capacity / slowdown, _MIN_CAPACITY)
        elif slowdown <= _RECOVERY_SLOWDOWN:
            capacity *= max(_RECOVERY_FACTOR, 1 / slowdown)
        updated[domain] = capacity
    lowest = sorted(updated, key=updated.__getitem__)[: int(_MAX_REDUCED_FRACTION * len(updated))]
    return {domain: updated[domain] for domain in lowest if updated[domain] < 1}


def compute_site_capacities(
    worker_counts: Mapping[str, int], delays: Mapping[str, float], work_seconds: float
) -> dict[str, float]:
    """Return the capacity of each site's workers at which all replies of a round arrive at once.

    The round needs ``work_seconds`` of CPU time, and a site's replies arrive its entry of ``delays`` later.
    """
    nearest = min(delays[site] for site in worker_counts)
    round_seconds, total_seconds, total_count = math.inf, work_seconds, 0
    for site in sorted(worker_counts, key=delays.__getitem__):
        if delays[site] - nearest < round_seconds:
            total_seconds += worker_counts[site] * (delays[site] - nearest)
            total_count += worker_counts[site]
            round_seconds = total_seconds / total_count
    return {site: max(1 - (delays[site] - nearest) / (round_seconds or 1.0), 0.0) for site in worker_counts}
