"""Ordering and fill pattern of the block factorization, cached by graph."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import spilu

from tdopf.model.arrays import IntegerArray
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.linalg.tasks import TASK_COUNT
from tdopf.solver.transmission.formulation import UnsignedArray

PARTITION_COUNT = TASK_COUNT
PARALLEL_VERTEX_COUNT_MIN = 3000  # Below this, waking threads costs more than it saves.
_DROP_TOLERANCE = 1e9
ROW_OVERHEAD = 60  # The cost of one pivot block, in block updates.


class FactorPattern(NamedTuple):
    """The strictly upper triangular factor's blocks, stored by row. Rows and columns are in elimination order.

    The rows start with mutually independent partitions, each a set of elimination subtrees. Separator rows follow,
    in mutually independent groups, each of which has those of whole islands.
    """

    order: UnsignedArray  # The vertex of each row.
    partition_start: UnsignedArray  # The last entry is the first separator row.
    group_start: UnsignedArray  # The last entry is the row count.
    row_start: UnsignedArray
    block_column: UnsignedArray
    column_start: UnsignedArray  # The same blocks listed by column, with ascending rows.
    column_block: UnsignedArray
    column_row: UnsignedArray
    edge_start: UnsignedArray  # The edges that contribute to each row.
    edge_terminal: UnsignedArray  # 2 * edge, plus 1 if the row is the edge's second vertex.
    edge_block: UnsignedArray


class _Graph(NamedTuple):
    neighbor_start: IntegerArray
    neighbors: IntegerArray


def analyze_graph(vertex_count: int, edges: UnsignedArray) -> FactorPattern:
    """Return the pattern for ``edges[edge, (first, second)]``, which may repeat but must join distinct vertices."""
    return _analyze_graph(vertex_count, edges.astype(np.int32).tobytes())


@lru_cache(maxsize=8)
def _analyze_graph(vertex_count: int, edge_bytes: bytes) -> FactorPattern:
    edges = np.frombuffer(edge_bytes, np.int32).reshape(-1, 2)
    adjacency = sparse.csr_array((np.ones(edges.size), (edges.ravel(), edges[:, ::-1].ravel())), (vertex_count,) * 2)
    order = _order_by_minimum_degree(adjacency)
    graph = _Graph(adjacency.indptr.astype(np.int64), adjacency.indices.astype(np.int64))
    parent = _build_elimination_tree(graph, order)
    block_count = _count_row_blocks(graph, order, parent)
    # A postorder has the same fill and makes each subtree contiguous in memory. So have the partitions.
    order, parent, block_count = _permute_tree(_rank_in_postorder(parent), order, parent, block_count)
    partition = _partition_tree(parent, block_count)
    starts, rank = _rank_by_key(_group_separator(parent, partition), 2 * PARTITION_COUNT)
    order, parent, block_count = _permute_tree(rank, order, parent, block_count)

    row_start = np.append(0, block_count.cumsum())
    block_column = _list_block_columns(graph, order, parent, row_start)
    column_start, column_block = sort_by_key(block_column, vertex_count)
    first, second = _invert_permutation(order)[edges.T]
    edge_row = np.minimum(first, second)
    edge_start, edge_order = sort_by_key(edge_row, vertex_count)
    arrays = {
        "order": order,
        "partition_start": starts[: PARTITION_COUNT + 1],
        "group_start": starts[PARTITION_COUNT:],
        "row_start": row_start,
        "block_column": block_column,
        "column_start": column_start,
        "column_block": column_block,
        "column_row": np.repeat(np.arange(vertex_count), block_count)[column_block],
        "edge_start": edge_start,
        "edge_terminal": 2 * edge_order + (first > second)[edge_order],
        "edge_block": _find_blocks(row_start, block_column, edge_row, np.maximum(first, second))[edge_order],
    }
    return FactorPattern(**{name: values.astype(np.uint32) for name, values in arrays.items()})


def sort_by_key(keys: IntegerArray, key_count: int) -> tuple[IntegerArray, IntegerArray]:
    """Return the first position of each key and then the total, and the entries in a stable order of their keys."""
    start, rank = _rank_by_key(keys, key_count)
    return start, _invert_permutation(rank)


def _order_by_minimum_degree(adjacency: sparse.csr_array) -> IntegerArray:
    """SciPy exposes this ordering only through a factorization. One that drops every entry is cheapest."""
    matrix = (sparse.diags_array(adjacency.sum(axis=0) + 1.0) - adjacency).tocsc()
    options = {"SymmetricMode": True, "PanelSize": 1, "Relax": 1, "DiagPivotThresh": 0.0}
    factors = spilu(matrix, drop_tol=_DROP_TOLERANCE, fill_factor=1, permc_spec="MMD_AT_PLUS_A", options=options)
    return np.argsort(factors.perm_c)


def _permute_tree(
    rank: IntegerArray, order: IntegerArray, parent: IntegerArray, block_count: IntegerArray
) -> tuple[IntegerArray, IntegerArray, IntegerArray]:
    """Move each row to its ``rank``, which must stay below that of its parent."""
    rows = _invert_permutation(rank)
    return order[rows], np.append(rank, -1)[parent[rows]], block_count[rows]


def _partition_tree(parent: IntegerArray, block_count: IntegerArray) -> IntegerArray:
    """Return each row's partition, or ``PARTITION_COUNT`` for a separator row, given a tree in postorder.

    Subtrees below a cost threshold are assigned greedily. The threshold that gives the shortest critical path is used.
    """
    row_count = len(parent)
    best_partition = np.full(row_count, 0)
    if row_count < PARALLEL_VERTEX_COUNT_MIN:
        return best_partition
    row_cost = ROW_OVERHEAD + block_count * (block_count + 9) // 2
    cumulative_cost = np.append(0, np.cumsum(row_cost))
    subtree_start = np.arange(1, row_count + 1) - _count_subtree_vertices(parent)[:-1]
    subtree_cost = cumulative_cost[1:] - cumulative_cost[subtree_start]
    parent_cost = np.append(subtree_cost, np.inf)[parent]
    best_cost = total_cost = cumulative_cost[-1]
    for threshold in total_cost * np.geomspace(0.5, 0.01, 15):
        roots = np.flatnonzero((subtree_cost <= threshold) & (parent_cost > threshold))
        roots = roots[np.argsort(-subtree_cost[roots], kind="stable")]
        partition, partition_cost = _assign_subtrees(roots, subtree_start, subtree_cost)
        critical_cost = partition_cost.max() + total_cost - partition_cost.sum()
        if critical_cost < best_cost:
            best_cost, best_partition = critical_cost, partition
    return best_partition


def _group_separator(parent: IntegerArray, partition: IntegerArray) -> IntegerArray:
    """Return ``partition``, in which each separator row has ``PARTITION_COUNT`` plus its group."""
    is_separator = partition == PARTITION_COUNT
    is_root = is_separator & (parent < 0)
    return partition + is_separator * ((is_root.cumsum() - is_root) % PARTITION_COUNT)


@compile_kernel
def _assign_subtrees(
    roots: IntegerArray, subtree_start: IntegerArray, subtree_cost: IntegerArray
) -> tuple[IntegerArray, IntegerArray]:
    """Give each subtree to the cheapest partition so far. Return each row's partition, and each partition's cost."""
    partition, partition_cost = np.full(len(subtree_start), PARTITION_COUNT), np.full(PARTITION_COUNT, 0)
    for root in roots:
        cheapest = partition_cost.argmin()
        partition_cost[cheapest] += subtree_cost[root]
        for row in range(subtree_start[root], root + 1):
            partition[row] = cheapest
    return partition, partition_cost


@compile_kernel
def _invert_permutation(permutation: IntegerArray) -> IntegerArray:
    inverse = np.full(len(permutation), 0)
    for index in range(len(permutation)):
        inverse[permutation[index]] = index
    return inverse


@compile_kernel
def _rank_by_key(keys: IntegerArray, key_count: int) -> tuple[IntegerArray, IntegerArray]:
    """A stable counting sort. Return the first rank of each key and then the total, and the rank of each entry."""
    start, rank = np.full(key_count + 1, 0), np.full(len(keys), 0)
    for index in range(len(keys)):
        rank[index] = start[keys[index] + 1]
        start[keys[index] + 1] += 1
    for key in range(key_count):
        start[key + 1] += start[key]
    for index in range(len(keys)):
        rank[index] += start[keys[index]]
    return start, rank


@compile_kernel
def _build_elimination_tree(graph: _Graph, order: IntegerArray) -> IntegerArray:
    """Return each row's parent, or -1 for a root (Liu's algorithm with path compression)."""
    parent, ancestor, row_of_vertex = np.full(len(order), -1), np.full(len(order), -1), _invert_permutation(order)
    for column, vertex in enumerate(order):
        for entry in range(graph.neighbor_start[vertex], graph.neighbor_start[vertex + 1]):
            row = row_of_vertex[graph.neighbors[entry]]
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


def _count_row_blocks(graph: _Graph, order: IntegerArray, parent: IntegerArray) -> IntegerArray:
    block_count = np.zeros_like(order)
    _visit_blocks(graph, order, parent, block_count, order[:0])
    return block_count


def _list_block_columns(
    graph: _Graph, order: IntegerArray, parent: IntegerArray, row_start: IntegerArray
) -> IntegerArray:
    block_column = np.empty(row_start[-1], np.int64)
    _visit_blocks(graph, order, parent, row_start.copy(), block_column)
    return block_column


@compile_kernel
def _visit_blocks(
    graph: _Graph, order: IntegerArray, parent: IntegerArray, next_block: IntegerArray, block_column: IntegerArray
) -> None:
    """Advance ``next_block[row]`` for each block, and store its column there unless ``block_column`` is empty.

    A column's blocks are on the tree paths from its neighbors up to it.
    """
    last_column, row_of_vertex = np.full(len(order), -1), _invert_permutation(order)
    for column, vertex in enumerate(order):
        for entry in range(graph.neighbor_start[vertex], graph.neighbor_start[vertex + 1]):
            row = row_of_vertex[graph.neighbors[entry]]
            while row < column and last_column[row] != column:
                if len(block_column):
                    block_column[next_block[row]] = column
                next_block[row] += 1
                last_column[row] = column
                row = parent[row]


@compile_kernel
def _find_blocks(
    row_start: IntegerArray, block_column: IntegerArray, rows: IntegerArray, columns: IntegerArray
) -> IntegerArray:
    """Return the index of each block (row, column), which must exist."""
    blocks = np.full(len(rows), 0)
    for index, row in enumerate(rows):
        blocks[index] = row_start[row]
        while block_column[blocks[index]] < columns[index]:
            blocks[index] += 1
    return blocks
