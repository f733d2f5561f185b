"""A fill-reducing order for the meshed part of a feeder.

Eliminating along a spanning tree carries one bus per open loop, and a cluster's cost grows with the square of that
count. In a minimum-fill order, the same sweeps are a general multifrontal factorization. A bus whose neighbours have
all been eliminated before it then has no branch to a parent. It gets an empty one, which ``branches`` grounds.
"""

import heapq
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, IndexArray
from tdopf.solver.feeder.model.block_matrices import SparseMatrix

# With so few loops the tree's own order has narrow borders, and most of its clusters need no transfers.
_MAX_TREE_ORDER_LOOP_COUNT = 4

_Graph = dict[int, dict[int, float]]  # Each bus's neighbours, with the preference for the branch to each.


def reorder_buses(parent: IndexArray, preference: SparseMatrix, is_tied: BoolArray) -> tuple[IndexArray, IndexArray]:
    """Return the buses in reverse order of elimination, and each bus's parent, which precedes it.

    ``parent`` is a spanning tree of the graph ``preference``, in depth-first order from the source. A bus that
    ``is_tied`` keeps its parent, because the branch between them has no usable admittance.
    """
    edges = sparse.tril(preference.maximum(preference.T), -1).tocoo()
    closes_loop = parent[edges.row] != edges.col
    if closes_loop.sum() <= _MAX_TREE_ORDER_LOOP_COUNT:
        return np.arange(len(parent), dtype=np.int32), parent
    is_meshed = np.isin(np.arange(len(parent)), [edges.row[closes_loop], edges.col[closes_loop]])
    for bus in range(len(parent) - 1, 0, -1):
        is_meshed[parent[bus]] |= is_meshed[bus]
    graph: _Graph = defaultdict(dict)
    is_kept = is_meshed[edges.row] & is_meshed[edges.col]
    for first, second, weight in zip(
        *(values[is_kept].tolist() for values in (*edges.coords, edges.data)), strict=True
    ):
        graph[first][second] = graph[second][first] = weight
    tied_parents = {bus: int(parent[bus]) for bus in graph if is_tied[bus]}
    eliminated, new_parents = np.array(list(_eliminate_by_minimum_fill(graph, tied_parents))).T
    parent = parent.copy()
    parent[eliminated] = new_parents
    return np.r_[0, eliminated[::-1], np.flatnonzero(~is_meshed)], parent


def _eliminate_by_minimum_fill(graph: _Graph, tied_parents: dict[int, int]) -> Iterator[tuple[int, int]]:
    """Yield every bus but the source, with its parent. Of equal buses, the deepest comes first, as in the tree."""
    coupled = {bus: set(neighbours) for bus, neighbours in graph.items()}
    tied_child_counts = Counter(tied_parents.values())
    scores: dict[int, tuple[int, int, int]] = {}
    heap: list[tuple[int, int, int]] = []

    def update_score(bus: int) -> None:
        if bus and not tied_child_counts[bus]:
            front = coupled[bus]
            scores[bus] = sum(len(front - coupled[other]) - 1 for other in front), len(front), -bus
            heapq.heappush(heap, scores[bus])

    for bus in graph:
        update_score(bus)
    while heap:
        score = heapq.heappop(heap)
        if scores.get(bus := -score[-1]) != score:
            continue
        del scores[bus]
        front = coupled.pop(bus)
        for other in front:
            coupled[other] |= front
            coupled[other] -= {bus, other}
        if bus in tied_parents:
            tied_child_counts[tied_parents[bus]] -= 1
            yield bus, tied_parents[bus]
        else:
            yield bus, max(((graph[bus].get(other, 0.0), other) for other in front), default=(0.0, 0))[1]
        # New edges also lower the fill of the buses next to both of their ends.
        neighbour_counts = Counter(second for first in front for second in coupled[first] if score[0])
        for other in front | {other for other, count in neighbour_counts.items() if count > 1}:
            update_score(other)
