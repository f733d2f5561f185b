"""The least time that this machine could need for a forecast's counted work, from its measured peak rates."""

import multiprocessing
import time
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import numpy as np

_SAMPLE_SECONDS = 0.7
_MATRIX_SIZE, _COPIED_WORD_COUNT = 192, 8 << 20


class Work(NamedTuple):
    flops: float
    byte_count: float


# Estimated from block sizes; journal/measurements/time-breakdown.md derives them.
_FEEDER_NODE = Work(2.8e6 / 1740, 0.61e6 / 1740)  # Per factorization and solve.
_MASTER_BUS = Work(0.4e9 / 10192, 0.15e9 / 10192)  # Per iteration.
_SCREENED_BUS = Work(7.2e6 / 10192, 0.0)  # Per outage. The lanes' arrays can stay in the cache.


class Rates(NamedTuple):
    """Per second and core."""

    flops: float
    byte_count: float

    def compute_seconds(self, unit: Work, count: float) -> float:
        return count * max(unit.flops / self.flops, unit.byte_count / self.byte_count)


class Hardware(NamedTuple):
    core_count: int
    alone: Rates  # Of the only busy core.
    loaded: Rates  # Of each core while all are busy.

    def compute_limits(
        self, factorized_nodes: float, bus_count: int, round_count: int, plan_iteration_count: int, outage_count: int
    ) -> dict[str, float]:
        """Return the seconds of each part.

        The master's iterations are consecutive, and each uses one core. So are the plan's, with a core per interval.
        """
        return {
            "feeders": self.loaded.compute_seconds(_FEEDER_NODE, factorized_nodes) / self.core_count,
            "master": self.alone.compute_seconds(_MASTER_BUS, bus_count * round_count),
            "plan": self.alone.compute_seconds(_MASTER_BUS, bus_count * plan_iteration_count),
            "screening": self.loaded.compute_seconds(_SCREENED_BUS, bus_count * outage_count) / self.core_count,
        }


def measure_hardware(core_count: int) -> Hardware:
    """BLAS must be limited to one thread."""
    barrier = multiprocessing.Manager().Barrier(core_count)
    with multiprocessing.Pool(core_count) as pool:
        loaded = pool.map(_measure_rates, [barrier.wait] * core_count, chunksize=1)
    return Hardware(core_count, _measure_rates(lambda: None), Rates(*np.mean(loaded, axis=0).tolist()))


def _measure_rates(wait_for_others: Callable[[], object]) -> Rates:
    matrices, (source, target) = np.ones((3, _MATRIX_SIZE, _MATRIX_SIZE)), np.ones((2, _COPIED_WORD_COUNT))
    rates = []
    for operation, size in (
        (partial(np.matmul, *matrices), 2 * _MATRIX_SIZE**3),
        (partial(np.copyto, target, source), 2 * source.nbytes),
    ):
        wait_for_others()
        started_at, count = time.perf_counter(), 0
        while (seconds := time.perf_counter() - started_at) < _SAMPLE_SECONDS:
            operation()
            count += 1
        rates.append(size * count / seconds)
    return Rates(*rates)
