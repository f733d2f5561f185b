"""Bunch-Parlett factorization of one symmetric 4x4 pivot block."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.static_blocks import Block
from tdopf.solver.transmission.block_arrays import get_block, set_block

PIVOT_THRESHOLD = (1 + 17**0.5) / 8  # Minimizes the bound on element growth.
SINGULAR = -1
_ALL_ROWS = 0b1111
_PROJECTIONS = np.array([np.diag([float(mask >> row & 1) for row in range(4)]) for mask in range(_ALL_ROWS + 1)])


@compile_inline
def factor_pivot(block: Block, scratch: FloatArray, transform: FloatArray, inverse: FloatArray, index: int) -> int:
    """Store ``transform[index]`` and ``inverse[index]``; return the count of negative eigenvalues, or ``SINGULAR``."""
    set_block(transform, index, get_block(_PROJECTIONS, _ALL_ROWS))
    set_block(inverse, index, get_block(_PROJECTIONS, 0))
    negative_count = 0
    remaining_rows = _ALL_ROWS
    while remaining_rows:
        set_block(scratch, 0, block)
        first, second = _select_pivot(scratch)
        if first < 0:
            return SINGULAR
        remaining_rows &= ~(1 << first | 1 << second)
        projection = get_block(_PROJECTIONS, remaining_rows)
        if first == second:
            inverse[index, first, first] = 1 / scratch[first, first]
            negative_count += scratch[first, first] < 0
        else:
            reciprocal = 1 / (scratch[first, first] * scratch[second, second] - scratch[first, second] ** 2)
            inverse[index, first, first] = scratch[second, second] * reciprocal
            inverse[index, second, second] = scratch[first, first] * reciprocal
            inverse[index, first, second] = inverse[index, second, first] = -scratch[first, second] * reciprocal
            negative_count += 1
        # Eliminated rows and columns of `block` are zero, so earlier pivots in `inverse` contribute nothing.
        coupling = block @ projection
        multipliers = coupling.T @ get_block(inverse, index)
        set_block(transform, index, get_block(transform, index) - multipliers @ get_block(transform, index))
        block = (projection - multipliers) @ coupling
    return negative_count


@compile_inline
def _select_pivot(block: FloatArray) -> tuple[int, int]:
    """Return the two rows of a 2x2 pivot, the row of a 1x1 pivot twice, or -1 twice if no entry is nonzero."""
    diagonal_max = off_diagonal_max = 0.0
    single = first = second = -1
    for column in range(4):
        if abs(block[column, column]) > diagonal_max:
            diagonal_max, single = abs(block[column, column]), column
        for row in range(column):
            if abs(block[row, column]) > off_diagonal_max:
                off_diagonal_max, first, second = abs(block[row, column]), row, column
    return (single, single) if diagonal_max >= PIVOT_THRESHOLD * off_diagonal_max else (first, second)
