"""The line outage and the generator trip of the as-found day."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from testbed.real_day.forecasts import INTERVALS_PER_HOUR

_LINE_OUTAGE_INTERVALS = (10 * INTERVALS_PER_HOUR, 14 * INTERVALS_PER_HOUR)
_GENERATOR_TRIP_INTERVALS = (17 * INTERVALS_PER_HOUR, 20 * INTERVALS_PER_HOUR)
_GENERATOR_CANDIDATE_COUNT = 10


def choose_outages(network, generator_rows, rng):
    """Return the start and the stop interval of each outage, by element.

    The line is of the highest voltage level and leaves no island. The generator is among the ten largest of
    ``generator_rows``.
    """
    branches = network.branches
    from_kv, to_kv = network.buses.base_kv[[branches.from_index, branches.to_index]]
    lines = rng.permutation(np.flatnonzero(branches.in_service & (from_kv == to_kv)))
    island_count = _count_islands(network, branches.in_service)
    line = next(
        row
        for row in sorted(lines, key=lambda row: -from_kv[row])
        if _count_islands(network, branches.in_service & (np.arange(len(from_kv)) != row)) == island_count
    )
    by_capacity = generator_rows[np.argsort(network.generators.p_max_mw[generator_rows], kind="stable")]
    generator = rng.choice(by_capacity[-_GENERATOR_CANDIDATE_COUNT:])
    return {f"branch.{line + 1}": _LINE_OUTAGE_INTERVALS, f"gen.{generator + 1}": _GENERATOR_TRIP_INTERVALS}


def _count_islands(network, is_closed):
    ends = (network.branches.from_index[is_closed], network.branches.to_index[is_closed])
    graph = coo_array((np.ones(is_closed.sum()), ends), shape=(len(network.buses.number),) * 2)
    return connected_components(graph, directed=False)[0]
