"""The division of a feeder's clusters into chunks, and the memory that the sweeps use for each cluster."""

import numpy as np

from tdopf.model.arrays import IndexArray
from tdopf.solver.feeder.kernels.border import compute_border_length
from tdopf.solver.feeder.kernels.layout import SCRATCH_BLOCK, RecordArray, compute_block_length
from tdopf.solver.linalg.compilation import compile_in_place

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


@compile_in_place
def _assign_blocks(clusters: RecordArray, starts: IndexArray, first_free: IndexArray, next_free: IndexArray) -> None:
    """Reserve each block from the chunk of the cluster's last child to its own, with one free list per size."""
    end = SCRATCH_BLOCK + compute_block_length(2 * (len(first_free) - 1))
    for chunk in range(len(starts) - 2, -1, -1):
        for index in range(starts[chunk + 1] - 1, starts[chunk] - 1, -1):
            for cluster in (clusters[index], clusters[clusters[index].parent]):
                if cluster.block != _UNASSIGNED:
                    continue
                owner = first_free[cluster.conductor_count]
                if owner == _UNASSIGNED:
                    cluster.block = end
                    end += compute_block_length(2 * cluster.conductor_count)
                else:
                    cluster.block, first_free[cluster.conductor_count] = clusters[owner].block, next_free[owner]
        for index in range(starts[chunk], starts[chunk + 1]):
            count = clusters[index].conductor_count
            next_free[index], first_free[count] = first_free[count], index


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
