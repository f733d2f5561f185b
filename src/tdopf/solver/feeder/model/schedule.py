"""The division of a feeder's clusters into chunks, and the memory that the sweeps use for each cluster."""

import numpy as np

from tdopf.model.arrays import IndexArray
from tdopf.solver.feeder.kernels.border import compute_border_length
from tdopf.solver.feeder.kernels.layout import SCRATCH_BLOCK, TILE_CONDUCTOR_COUNT, RecordArray, compute_block_length
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline

_CHUNK_LENGTH = 2048  # Of its clusters' blocks, in elements.
_UNASSIGNED = -1


@compile_in_place
def _find_chunk_starts(clusters: RecordArray, starts: IndexArray) -> int:
    count, length = 0, _CHUNK_LENGTH
    for index in range(1, len(clusters)):
        cluster, previous = clusters[index], clusters[index - 1]
        is_similar = cluster.conductor_count == previous.conductor_count and cluster.device == previous.device
        if length >= _CHUNK_LENGTH or not is_similar or cluster.carried_count != previous.carried_count:
            starts[count] = index
            count, length = count + 1, 0
        length += compute_block_length(2 * cluster.conductor_count)
    starts[count] = len(clusters)
    return count + 1


@compile_inline
def _compute_capacity(conductor_count: int, largest_count: int) -> int:
    """Round a large cluster's size up, so that the many sizes of a meshed feeder share a few blocks."""
    capacity = min(conductor_count, 2 * TILE_CONDUCTOR_COUNT)
    while capacity < conductor_count:
        capacity *= 2
    return min(capacity, largest_count)


@compile_in_place
def _assign_blocks(clusters: RecordArray, starts: IndexArray, first_free: IndexArray, next_free: IndexArray) -> None:
    """Reserve each block from the chunk of the cluster's last child to its own, with one free list per capacity."""
    largest_count = len(first_free) - 1
    end = SCRATCH_BLOCK + compute_block_length(2 * largest_count)
    for chunk in range(len(starts) - 2, -1, -1):
        for index in range(starts[chunk + 1] - 1, starts[chunk] - 1, -1):
            for cluster in (clusters[index], clusters[clusters[index].parent]):
                if cluster.block != _UNASSIGNED:
                    continue
                capacity = _compute_capacity(cluster.conductor_count, largest_count)
                owner = first_free[capacity]
                if owner == _UNASSIGNED:
                    cluster.block = end
                    end += compute_block_length(2 * capacity)
                else:
                    cluster.block, first_free[capacity] = clusters[owner].block, next_free[owner]
        for index in range(starts[chunk], starts[chunk + 1]):
            capacity = _compute_capacity(clusters[index].conductor_count, largest_count)
            next_free[index], first_free[capacity] = first_free[capacity], index


def compute_factor_lengths(clusters: RecordArray) -> IndexArray:
    carried_count = clusters["carried_count"].astype(np.int32)
    size = 2 * (clusters["conductor_count"] - carried_count)
    return compute_border_length(carried_count) + size * (2 * (size + 2) + size + size * clusters["has_control"])


def schedule_clusters(clusters: RecordArray) -> IndexArray:
    """Set the fields ``block`` and ``factor``; return the first cluster of each chunk, then the cluster count."""
    starts = np.empty(len(clusters), np.int32)
    starts = starts[: _find_chunk_starts(clusters, starts)]
    clusters["block"] = _UNASSIGNED
    first_free = np.full(clusters["conductor_count"].max() + 1, _UNASSIGNED, np.int32)
    _assign_blocks(clusters, starts, first_free, np.empty(len(clusters), np.int32))
    # The sweep up writes at ascending addresses, because each store may overwrite a few elements after its end.
    lengths = compute_factor_lengths(clusters)
    clusters["factor"] = lengths.sum() - np.cumsum(lengths)
    return starts
