"""Sparse block-diagonal matrices, given as the concatenated row-major entries of their blocks."""

from typing import Any

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, IndexArray

SparseMatrix = Any


def list_block_entries(sizes: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return the rows and columns of a block-diagonal matrix's entries, in row-major order."""
    row_sizes = np.repeat(sizes, sizes)
    rows = np.repeat(np.arange(len(row_sizes), dtype=np.int32), row_sizes)
    first_column = np.repeat(np.cumsum(sizes) - sizes, sizes)
    return rows, np.arange(len(rows)) + (first_column - np.cumsum(row_sizes) + row_sizes)[rows]


def build_block_diagonal(sizes: IndexArray, values: ComplexArray) -> SparseMatrix:
    return sparse.csr_array((values, list_block_entries(sizes)), shape=(sizes.sum(),) * 2)


def group_blocks(sizes: IndexArray, selected: BoolArray) -> list[IndexArray]:
    """Return, for each block size, the [block, row, column] indices of the selected blocks' entries."""
    starts = np.cumsum(sizes**2) - sizes**2
    return [
        starts[selected & (sizes == size), None, None] + np.arange(size**2).reshape(size, size)
        for size in np.unique(sizes[selected])
    ]


def invert_blocks(sizes: IndexArray, values: ComplexArray, selected: BoolArray) -> SparseMatrix:
    inverse = np.zeros_like(values)
    for entries in group_blocks(sizes, selected):
        inverse[entries] = np.linalg.inv(values[entries])
    return build_block_diagonal(sizes, inverse)


def select_nodes(nodes: IndexArray, selected: BoolArray, node_count: int) -> SparseMatrix:
    """Return the terminal-by-node incidence matrix of the selected terminals."""
    pointers = np.append(0, np.cumsum(selected))
    return sparse.csr_array((np.ones(pointers[-1]), nodes[selected], pointers), shape=(len(nodes), node_count))
