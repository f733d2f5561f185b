"""Moves a batch's feeders from busy primaries to their standbys. No clocks or I/O.

Every study needs every worker, so with fixed routes the slowest worker would bound the throughput of all.
"""

import zlib
from collections.abc import Mapping
from statistics import fmean

from tdopf.cluster.coordinator.replication.placement import Replicas

_GAIN = 0.25  # A change shows in the utilizations only after one to two updates, so a larger gain oscillates.
_DECAY = 0.98  # Returns the feeders to their primaries once the workers are equally busy.


class LoadBalancer:
    """An integral controller. Every study coordinator observes the same utilizations, so they need no agreement."""

    def __init__(self) -> None:
        self._excesses: dict[str, float] = {}  # By worker: its accumulated utilization above the mean.

    def record_utilizations(self, utilizations: Mapping[str, float]) -> None:
        mean = fmean(utilizations.values() or [0.0])
        self._excesses = {
            worker: _DECAY * self._excesses.get(worker, 0.0) + _GAIN * (utilization - mean)
            for worker, utilization in utilizations.items()
        }

    def order_replicas(self, key: str, replicas: Replicas) -> Replicas:
        """Swap the ``replicas`` of a share of the feeders, which equals the difference between their excesses.

        Selection by ``key`` makes all coordinators move the same feeders, so few have to be copied.
        """
        primary, standby = replicas
        if primary not in self._excesses or standby not in self._excesses:
            return replicas
        is_swapped = zlib.crc32(key.encode()) / 2**32 < self._excesses[primary] - self._excesses[standby]
        return Replicas(standby, primary) if is_swapped else replicas
