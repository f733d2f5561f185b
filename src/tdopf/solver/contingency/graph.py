"""What screening derives from the graph alone, cached by graph: the bridges, and each island's elimination order."""

from dataclasses import dataclass
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components, depth_first_order

from tdopf.model.arrays import IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.contingency.block_lu import BlockPattern, list_path
from tdopf.solver.contingency.sources import Sources
from tdopf.solver.transmission.formulation import UnsignedArray
from tdopf.solver.transmission.symbolic import analyze_graph

_CACHED_GRAPH_COUNT = 8
CHUNK_ROW_COUNT = 128  # Of a sweep. Their lanes and coefficients stay in the L2 cache.


class SweepOrder(NamedTuple):
    """A sweep visits chunks of rows from the last to the first. A row is *complete* once it has visited its subtree."""

    complete_start: UnsignedArray  # The first index in ``complete_row`` of each chunk, in the order of the visits.
    complete_row: UnsignedArray  # The rows that become complete with each chunk, ascending. The slack's row follows.
    # The pattern's column of each of those, without the blocks of the slack's row that are zero.
    column_start: UnsignedArray
    column_row: UnsignedArray
    column_block: UnsignedArray


@dataclass(frozen=True, slots=True)
class IslandGraph:
    """A *row* is a bus in elimination order. The pattern has a further last row, for the distributed slack."""

    bus: IntegerArray  # Of each row.
    anchor_row: int  # Its angle is fixed. No bridge separates it from more than half of the island.
    pattern: BlockPattern
    block_keys: IntegerArray
    sweep_order: SweepOrder
    terminal: IntegerArray  # The network's terminals in the island, sorted by row.
    terminal_start: UnsignedArray  # Each row's first index in ``terminal``.
    near_row: IntegerArray  # Per entry of ``terminal``.
    far_row: IntegerArray
    terminal_block: IntegerArray
    local_terminal: IntegerArray  # Per terminal of the network: its index in ``terminal``, or -1. The last is -1.
    branch: IntegerArray  # The network's branches in the island, sorted by the row of their from end.
    branch_terminals: IntegerArray  # [entry of ``branch``, end]: the index in ``terminal``.
    branch_rows: IntegerArray
    row_of_bus: IntegerArray  # Per bus of the network; -1 outside the island.
    bus_order: IntegerArray  # ``bus``, and then the buses outside the island.

    def find_blocks(self, first_row: IntegerArray, second_row: IntegerArray) -> IntegerArray:
        """Return the pattern's block for each pair of adjacent rows, and any block for two equal rows."""
        return _find_blocks(self.block_keys, len(self.bus) + 1, first_row, second_row)


class NetworkGraph:
    """A bus's *rank* is its position in a depth-first search, so the buses behind a bridge are a range of ranks."""

    def __init__(self, bus_count: int, branch_ends: IntegerArray, source_buses: IntegerArray) -> None:
        """``branch_ends`` is [branch, (from, to)], and -1 for a branch out of service."""
        self._branch_ends, self._source_buses = branch_ends, source_buses
        self._islands: dict[int, IslandGraph] = {}
        closed = np.flatnonzero(branch_ends[:, 0] >= 0)
        ends = branch_ends[closed]
        self.island = connected_components(_build_adjacency(bus_count, ends), directed=False)[1].astype(np.int64)
        _, self.root, self.island_size = np.unique(self.island, return_index=True, return_counts=True)
        rank, ranges = _find_bridges(bus_count, ends, self.root)
        size = ranges[:, 1] - ranges[:, 0]
        if len(major := np.flatnonzero(2 * size > self.island_size[self.island[ends[:, 0]]])):
            for bus in np.argsort(rank)[ranges[major[np.argsort(-size[major])], 0]]:
                self.root[self.island[bus]] = bus
            rank, ranges = _find_bridges(bus_count, ends, self.root)
        self.rank, self.bus_of_rank = rank, np.argsort(rank)
        self.bridge_range = np.zeros_like(branch_ends)  # [branch, (start, stop)]: the side without the root.
        self.bridge_range[closed] = ranges

    def get_island_graph(self, label: int) -> IslandGraph:
        if label not in self._islands:
            self._islands[label] = self._build_island_graph(label)
        return self._islands[label]

    def _build_island_graph(self, label: int) -> IslandGraph:
        buses, terminal_bus = np.flatnonzero(self.island == label), self._branch_ends.ravel()
        terminal, count = np.flatnonzero((terminal_bus >= 0) & (self.island[terminal_bus] == label)), len(buses)
        edges = np.searchsorted(buses, terminal_bus[terminal]).reshape(-1, 2)
        analysis = analyze_graph(count, edges.astype(np.uint32))
        buses, row_of_bus = buses[analysis.order], np.full(len(self.island), -1)
        row_of_bus[buses] = np.arange(count)
        keys = np.repeat(np.arange(count), np.diff(analysis.row_start)) * (count + 1) + analysis.block_column
        source_rows = row_of_bus[np.append(self._source_buses, self.root[label])]
        slack_rows = list_path(_build_pattern(count + 1, keys), source_rows[source_rows >= 0]).astype(np.int64)
        keys = np.sort(np.append(keys, slack_rows * (count + 1) + count))
        terminal = terminal[np.argsort(row_of_bus[terminal_bus[terminal]], kind="stable")]
        near_row, far_row = row_of_bus[terminal_bus[terminal]], row_of_bus[terminal_bus[terminal ^ 1]]
        local_terminal = np.full(len(terminal_bus) + 1, -1)
        local_terminal[terminal] = np.arange(len(terminal))
        branch = terminal[terminal & 1 == 0] >> 1
        branch_terminals = local_terminal[2 * branch[:, None] + np.arange(2)]
        pattern, anchor_row = _build_pattern(count + 1, keys), int(source_rows[-1])
        return IslandGraph(
            bus=buses,
            anchor_row=anchor_row,
            pattern=pattern,
            block_keys=keys,
            sweep_order=_order_sweep(pattern, anchor_row),
            terminal=terminal,
            terminal_start=np.searchsorted(near_row, np.arange(count + 1)).astype(np.uint32),
            near_row=near_row,
            far_row=far_row,
            terminal_block=_find_blocks(keys, count + 1, near_row, far_row),
            local_terminal=local_terminal,
            branch=branch,
            branch_terminals=branch_terminals,
            branch_rows=near_row[branch_terminals],
            row_of_bus=row_of_bus,
            bus_order=np.append(buses, np.flatnonzero(row_of_bus < 0)),
        )


def analyze_network(network: TransmissionNetwork, sources: Sources) -> NetworkGraph:
    branches = network.branches
    ends = np.where(branches.in_service[:, None], np.column_stack([branches.from_index, branches.to_index]), -1)
    arrays = ends, np.unique(sources.bus[sources.in_service])
    return _analyze_network(len(network.buses.number), *(array.astype(np.int64).tobytes() for array in arrays))


@lru_cache(_CACHED_GRAPH_COUNT)
def _analyze_network(bus_count: int, end_bytes: bytes, source_bytes: bytes) -> NetworkGraph:
    branch_ends = np.frombuffer(end_bytes, np.int64).reshape(-1, 2)
    return NetworkGraph(bus_count, branch_ends, np.frombuffer(source_bytes, np.int64))


def _build_adjacency(vertex_count: int, ends: IntegerArray) -> sparse.csr_array:
    return sparse.csr_array((np.ones(ends.size), (ends.ravel(), ends[:, ::-1].ravel())), (vertex_count,) * 2)


def _find_bridges(bus_count: int, ends: IntegerArray, roots: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
    """Return each bus's rank, and the range of ranks that each branch separates from its island's root."""
    root_edges = np.column_stack([roots, np.full(len(roots), bus_count)])
    order, predecessor = depth_first_order(_build_adjacency(bus_count + 1, np.vstack([ends, root_edges])), bus_count)
    rank = np.argsort(order) - 1
    child, parent = np.where(rank[ends[:, :1]] > rank[ends[:, 1:]], ends, ends[:, ::-1]).T
    candidates, is_tree_edge = np.flatnonzero(predecessor[child] == parent), np.zeros(len(ends), bool)
    is_tree_edge[candidates[np.unique(child[candidates], return_index=True)[1]]] = True  # One of parallel branches.
    lowest_rank = rank.copy()
    np.minimum.at(lowest_rank, child[~is_tree_edge], rank[parent[~is_tree_edge]])
    lowest, size = lowest_rank.tolist(), [1] * len(rank)
    for bus, above in zip(order[:0:-1].tolist(), predecessor[order[:0:-1]].tolist(), strict=True):
        lowest[above], size[above] = min(lowest[above], lowest[bus]), size[above] + size[bus]
    is_bridge = is_tree_edge & (np.array(lowest)[child] == rank[child])
    return rank[:-1], np.column_stack([rank[child], rank[child] + np.array(size)[child]]) * is_bridge[:, None]


def _build_pattern(row_count: int, keys: IntegerArray) -> BlockPattern:
    """``keys`` is ``row * row_count + column`` of each block, in ascending order."""
    (row, column), boundaries = np.divmod(keys, row_count), np.arange(row_count + 1)
    by_column = np.argsort(column, kind="stable")
    column_start = np.searchsorted(column[by_column], boundaries)
    arrays = np.searchsorted(row, boundaries), column, column_start, row[by_column], by_column
    return BlockPattern(*(array.astype(np.uint32) for array in arrays))


def _order_sweep(pattern: BlockPattern, anchor_row: int) -> SweepOrder:
    count = len(pattern.row_start) - 2  # Without the slack's row. Every other row has a parent.
    first_descendant = list(range(count + 1))
    for row, parent in enumerate(pattern.block_column[pattern.row_start[:count]].tolist()):
        first_descendant[parent] = min(first_descendant[parent], first_descendant[row])
    chunk_count = -(-count // CHUNK_ROW_COUNT)
    visit = np.append(chunk_count - 1 - np.array(first_descendant[:count]) // CHUNK_ROW_COUNT, chunk_count)
    complete_row = np.argsort(visit, kind="stable")
    complete_start = np.searchsorted(visit[complete_row], np.arange(chunk_count + 1))
    is_kept = np.isin(pattern.column_row, list_path(pattern, np.array([anchor_row])))
    is_kept[: pattern.column_start[count]] = True
    position = np.argsort(complete_row).repeat(np.diff(pattern.column_start))[is_kept]
    entries = np.flatnonzero(is_kept)[np.argsort(position, kind="stable")]
    column_start = np.append(0, np.bincount(position, minlength=count + 1).cumsum())
    arrays = complete_start, complete_row, column_start, pattern.column_row[entries], pattern.column_block[entries]
    return SweepOrder(*(array.astype(np.uint32) for array in arrays))


def _find_blocks(keys: IntegerArray, row_count: int, first: IntegerArray, second: IntegerArray) -> IntegerArray:
    blocks = np.searchsorted(keys, np.minimum(first, second) * row_count + np.maximum(first, second))
    return blocks.clip(max=len(keys) - 1)
