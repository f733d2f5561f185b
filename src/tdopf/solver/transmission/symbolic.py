"""Ordering and fill pattern of the block factorization, cached by graph."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from tdopf.model.arrays import IndexArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.tasks import TASK_COUNT
from tdopf.solver.transmission.formulation import UnsignedArray

PARTITION_COUNT = TASK_COUNT
PARALLEL_VERTEX_COUNT_MIN = 3000  # Below this, waking threads costs more than it saves.
ROW_OVERHEAD = 60  # The cost of one pivot block, in block updates.


class FactorPattern(NamedTuple):
    """The strictly upper triangular factor's blocks, stored by row. Rows and columns are in elimination order.

    The rows start with mutually independent partitions, each a set of elimination subtrees. Separator rows follow.
    """

    order: UnsignedArray  # The vertex of each row.
    partition_start: UnsignedArray  # The last entry is the first separator row.
    row_start: UnsignedArray
    block_column: UnsignedArray
    column_start: UnsignedArray  # The same blocks listed by column, with ascending rows.
    column_block: UnsignedArray
    column_row: UnsignedArray
    edge_start: UnsignedArray  # The edges that contribute to each row.
    edge_terminal: UnsignedArray  # 2 * edge, plus 1 if the row is the edge's second vertex.
    edge_block: UnsignedArray


def analyze_graph(vertex_count: int, edges: UnsignedArray) -> FactorPattern:
    """Return the pattern for ``edges[edge, (first, second)]``, which may repeat but must join distinct vertices."""
    return _analyze_graph(vertex_count, edges.astype(np.int32).tobytes())


@lru_cache(maxsize=8)
def _analyze_graph(vertex_count: int, edge_bytes: bytes) -> FactorPattern:
    edges = np.frombuffer(edge_bytes, np.int32).reshape(-1, 2)
    adjacency = sparse.csr_array((np.ones(edges.size), (edges.ravel(), edges[:, ::-1].ravel())), (vertex_count,) * 2)
    order = _order_by_minimum_degree(adjacency)
    # A postorder has the same fill and makes each subtree contiguous in memory.
    order = order[np.argsort(_rank_in_postorder(_compute_fill(adjacency, order)[0]))]
    partition = _partition_tree(*_compute_fill(adjacency, order))
    order, partition = order[np.argsort(partition, kind="stable")], np.sort(partition)

    _, keys = _compute_fill(adjacency, order)
    block_row, block_column = np.divmod(keys, vertex_count)
    column_block = np.argsort(block_column, kind="stable")
    first, second = np.argsort(order)[edges.T]
    edge_row = np.minimum(first, second)
    edge_order = np.argsort(edge_row, kind="stable")
    partition_start = np.searchsorted(partition, np.arange(PARTITION_COUNT + 1))
    boundaries = np.arange(vertex_count + 1)
    arrays = {
        "order": order,
        "partition_start": partition_start,
        "row_start": np.searchsorted(block_row, boundaries),
        "block_column": block_column,
        "column_start": np.searchsorted(block_column[column_block], boundaries),
        "column_block": column_block,
        "column_row": block_row[column_block],
        "edge_start": np.searchsorted(edge_row[edge_order], boundaries),
        "edge_terminal": 2 * edge_order + (first > second)[edge_order],
        "edge_block": np.searchsorted(keys, (edge_row * vertex_count + np.maximum(first, second))[edge_order]),
    }
    return FactorPattern(**{name: values.astype(np.uint32) for name, values in arrays.items()})


def _order_by_minimum_degree(adjacency: sparse.csr_array) -> IntegerArray:
    """SciPy exposes this ordering only through a factorization, so factor a diagonally dominant matrix."""
    matrix = (sparse.diags_array(adjacency.sum(axis=0) + 1.0) - adjacency).tocsc()
    factors = splu(matrix, permc_spec="MMD_AT_PLUS_A", diag_pivot_thresh=0, options={"SymmetricMode": True})
    return np.argsort(factors.perm_c)


def _compute_fill(adjacency: sparse.csr_array, order: IntegerArray) -> tuple[IntegerArray, IntegerArray]:
    """Return the elimination tree and the sorted block keys for ``order``."""
    permuted = adjacency[order][:, order]
    parent = _build_elimination_tree(permuted.indptr, permuted.indices)
    return parent, np.sort(_list_factor_blocks(permuted.indptr, permuted.indices, parent))


def _partition_tree(parent: IntegerArray, block_keys: IntegerArray) -> IntegerArray:
    """Return each row's partition, or ``PARTITION_COUNT`` for a separator row, given a tree in postorder.

    Subtrees below a cost threshold are assigned greedily. The threshold that gives the shortest critical path is used.
    """
    row_count = len(parent)
    best_partition = np.full(row_count, 0)
    if row_count < PARALLEL_VERTEX_COUNT_MIN:
        return best_partition
    block_count = np.bincount(block_keys // row_count, minlength=row_count)
    row_cost = ROW_OVERHEAD + block_count * (block_count + 9) // 2
    cumulative_cost = np.append(0, np.cumsum(row_cost))
    subtree_start = np.arange(1, row_count + 1) - _count_subtree_vertices(parent)[:-1]
    subtree_cost = cumulative_cost[1:] - cumulative_cost[subtree_start]
    parent_cost = np.append(subtree_cost, np.inf)[parent]
    best_cost = total_cost = cumulative_cost[-1]
    for threshold in total_cost * np.geomspace(0.5, 0.01, 15):
        roots = np.flatnonzero((subtree_cost <= threshold) & (parent_cost > threshold))
        partition, partition_cost = np.full(row_count, PARTITION_COUNT), np.zeros(PARTITION_COUNT)
        for root in roots[np.argsort(-subtree_cost[roots], kind="stable")]:
            partition[subtree_start[root] : root + 1] = partition_cost.argmin()
            partition_cost[partition[root]] += subtree_cost[root]
        critical_cost = partition_cost.max() + total_cost - partition_cost.sum()
        if critical_cost < best_cost:
            best_cost, best_partition = critical_cost, partition
    return best_partition


@compile_kernel
def _build_elimination_tree(neighbor_start: IndexArray, neighbors: IndexArray) -> IntegerArray:
    """Return each vertex's parent, or -1 for a root (Liu's algorithm with path compression)."""
    parent = np.full(len(neighbor_start) - 1, -1)
    ancestor = parent.copy()
    for column in range(len(parent)):
        for neighbor in neighbors[neighbor_start[column] : neighbor_start[column + 1]]:
            row = np.int64(neighbor)
            while 0 <= row < column:
                if ancestor[row] < 0:
                    parent[row] = column
                ancestor[row], row = column, ancestor[row]
    return parent


@compile_kernel
def _count_subtree_vertices(parent: IntegerArray) -> IntegerArray:
    """The result's extra last entry, at index -1, belongs to the common parent of the roots."""
    size = np.full(len(parent) + 1, 1)
    for vertex in range(len(parent)):
        size[parent[vertex]] += size[vertex]
    return size


@compile_kernel
def _rank_in_postorder(parent: IntegerArray) -> IntegerArray:
    size = _count_subtree_vertices(parent)
    rank = np.full(len(parent), 0)
    next_rank = np.full(len(parent) + 1, 0)
    for vertex in range(len(parent) - 1, -1, -1):
        next_rank[vertex] = next_rank[parent[vertex]]
        next_rank[parent[vertex]] += size[vertex]
        rank[vertex] = next_rank[vertex] + size[vertex] - 1
    return rank


@compile_kernel
def _list_factor_blocks(neighbor_start: IndexArray, neighbors: IndexArray, parent: IntegerArray) -> IntegerArray:
    """Return ``row * vertex_count + column`` of every block: the tree paths from a column's neighbors up to it."""
    keys = []
    last_column = np.full(len(parent), -1)
    for column in range(len(parent)):
        for neighbor in neighbors[neighbor_start[column] : neighbor_start[column + 1]]:
            row = np.int64(neighbor)
            while row < column and last_column[row] != column:
                keys.append(row * len(parent) + column)
                last_column[row] = column
                row = parent[row]
    return np.array(keys)
