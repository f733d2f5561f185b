"""The verifier's own search for the buses that an outage de-energises, and for the sources that stop."""

from typing import NamedTuple

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.verification.outages.sources import Sources


class SearchForest(NamedTuple):
    """A depth-first search of the intact network. The buses of a subtree have consecutive ranks."""

    island: IntegerArray  # Per bus, from 0.
    rank: IntegerArray
    subtree_size: IntegerArray
    bridge_child: IntegerArray  # Per branch: the root of the subtree that its outage separates, or -1.
    from_bus: IntegerArray
    island_size: IntegerArray
    island_load_mw: FloatArray
    cumulative_load_mw: FloatArray  # Entry k is the load of the buses with a rank below k.


def search_network(network: TransmissionNetwork) -> SearchForest:
    branches, load_mw = network.branches, network.buses.load_mw
    rows = np.flatnonzero(branches.in_service)
    ends = np.array([branches.from_index[rows], branches.to_index[rows]], np.int64)
    order = np.argsort(ends.ravel(), kind="stable")
    start = np.searchsorted(ends.ravel()[order], np.arange(len(load_mw) + 1))
    edges = ends[::-1].ravel()[order], np.tile(rows, 2)[order]
    island, rank, size, bridge_child = _search_depth_first(start, *edges, len(branches.in_service))
    cumulative_mw = np.append(0.0, np.cumsum(load_mw[np.argsort(rank)]))
    totals = np.bincount(island), np.bincount(island, load_mw).astype(float)
    return SearchForest(island, rank, size, bridge_child, branches.from_index.astype(np.int64), *totals, cumulative_mw)


@compile_cached(nogil=True)
def _search_depth_first(
    start: IntegerArray, neighbor: IntegerArray, branch: IntegerArray, branch_count: int
) -> tuple[IntegerArray, IntegerArray, IntegerArray, IntegerArray]:
    """A tree edge is a bridge if no other edge from its subtree reaches a lower rank."""
    bus_count = len(start) - 1
    island, rank, size = np.full(bus_count, -1), np.full(bus_count, 0), np.full(bus_count, 1)
    lowest_rank, parent, tree_branch = np.full(bus_count, 0), np.full(bus_count, -1), np.full(bus_count, -1)
    bridge_child, next_edge, visited_count, island_count = np.full(branch_count, -1), start.copy(), 0, 0
    for root in range(bus_count):
        bus = root if island[root] < 0 else -1
        island_count += bus >= 0
        while bus >= 0:
            if island[bus] < 0:
                island[bus], rank[bus], lowest_rank[bus] = island_count - 1, visited_count, visited_count
                visited_count += 1
            edge, above = next_edge[bus], parent[bus]
            if edge < start[bus + 1]:
                next_edge[bus], other = edge + 1, neighbor[edge]
                if island[other] < 0:
                    parent[other], tree_branch[other] = bus, branch[edge]
                    bus = other
                elif branch[edge] != tree_branch[bus]:
                    lowest_rank[bus] = min(lowest_rank[bus], rank[other])
                continue
            if above >= 0:
                size[above], lowest_rank[above] = size[above] + size[bus], min(lowest_rank[above], lowest_rank[bus])
                if lowest_rank[bus] == rank[bus]:
                    bridge_child[tree_branch[bus]] = bus
            bus = above
    return island, rank, size, bridge_child


@compile_cached(nogil=True)
def find_survivors(
    forest: SearchForest, sources: Sources, in_service: BoolArray, outages: IntegerArray
) -> tuple[BoolArray, BoolArray]:
    """Return [outage, bus], whether it is energised, and [outage, source], whether it runs."""
    is_energised = np.empty((len(outages), len(in_service)), np.bool_)
    is_running = np.empty((len(outages), len(sources.bus)), np.bool_)
    # The parts are the intact islands, and last the subtree that a bridge separates.
    source_island, subtree = forest.island[sources.bus], len(forest.island_size)
    island_load_mw = np.append(forest.island_load_mw, 0.0)
    was_supplied = _find_supplied_parts(sources, sources.in_service, source_island, island_load_mw, -1)
    for index, outage in enumerate(outages):
        generator = outage - len(forest.from_bus)
        island = source_island[generator] if generator >= 0 else forest.island[forest.from_bus[outage]]
        child = -1 if generator >= 0 else forest.bridge_child[outage]
        first, end = (forest.rank[child], forest.rank[child] + forest.subtree_size[child]) if child >= 0 else (0, 0)
        is_available, part, load_mw = is_running[index], source_island.copy(), island_load_mw.copy()
        for source, bus in enumerate(sources.bus):
            is_disconnected = source == generator or sources.outage_branch[source] == outage
            is_available[source] = sources.in_service[source] and not is_disconnected
            if first <= forest.rank[bus] < end:
                part[source] = subtree
        load_mw[subtree] = forest.cumulative_load_mw[end] - forest.cumulative_load_mw[first]
        load_mw[island] -= load_mw[subtree]
        surplus_count = 2 * (end - first) - forest.island_size[island]  # Of the subtree's buses over the others.
        prefers_subtree = child >= 0 and (
            surplus_count > 0 or (surplus_count == 0 and child == forest.from_bus[outage])
        )
        kept, dropped = (subtree, island) if prefers_subtree else (island, subtree)
        is_supplied = _find_supplied_parts(sources, is_available, part, load_mw, dropped)
        if child >= 0 and not is_supplied[kept]:
            is_supplied = _find_supplied_parts(sources, is_available, part, load_mw, kept)
        # An island that had no supply before is lost only to its own outage, or when one of its sources stops.
        is_idle = ~(was_supplied | is_supplied)
        is_idle[island] = is_idle[subtree] = False
        is_retained = is_supplied | is_idle
        for source, partner in enumerate(sources.partner):
            continues = is_available[source] and is_available[partner] and is_retained[part[partner]]
            is_idle[part[source]] &= continues or not sources.in_service[source]
        is_supplied |= is_idle
        flags = is_energised[index]
        for bus in range(len(flags)):
            flags[bus] = in_service[bus]
        if child >= 0 or not is_supplied[:subtree].all():
            for bus in range(len(flags)):
                flags[bus] &= is_supplied[subtree if first <= forest.rank[bus] < end else forest.island[bus]]
        for source in range(len(part)):
            is_available[source] &= is_supplied[part[source]]
        for source in range(len(part)):
            is_available[source] &= is_available[sources.partner[source]]
    return is_energised, is_running


@compile_cached(nogil=True)
def _find_supplied_parts(
    sources: Sources, is_available: BoolArray, part: IntegerArray, load_mw: FloatArray, dropped_part: int
) -> BoolArray:
    """A part is supplied by a generator, by a net infeed with any other source, or by a DC line from such a part."""
    is_supplied, net_load_mw = np.zeros(len(load_mw), np.bool_), load_mw.copy()
    for source in range(len(part)):
        if is_available[source] and sources.is_fixed[source]:
            net_load_mw[part[source]] -= sources.p_mw[source]
    has_changed = True
    while has_changed:
        has_changed = False
        for source, partner in enumerate(sources.partner):
            if is_supplied[part[source]] or sources.is_fixed[source] or not is_available[source]:
                continue
            if part[source] == dropped_part or part[partner] == dropped_part or not is_available[partner]:
                continue
            is_generating = partner == source and sources.headroom_mw[source, 0] > 0
            is_inverting = sources.p_mw[source] >= 0 and is_supplied[part[partner]]
            if is_generating or is_inverting or net_load_mw[part[source]] < 0:
                is_supplied[part[source]] = has_changed = True
    return is_supplied
