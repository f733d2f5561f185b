"""Bunch-Parlett factorization of one symmetric 4x4 pivot block."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.static_blocks import Block
from tdopf.solver.transmission.block_arrays import (
    compute_outer_product,
    find_largest_lane,
    get_block,
    get_vector,
    set_block,
)

PIVOT_THRESHOLD = (1 + 17**0.5) / 8  # Minimizes the bound on element growth.
SINGULAR = -1
_ALL_ROWS = 0b1111
_IDENTITY = np.eye(4)
_PIVOT_WEIGHTS = _IDENTITY + np.triu(np.full((4, 4), PIVOT_THRESHOLD), 1)
_ROW_MASKS = np.array([[float(mask >> row & 1) for row in range(4)] for mask in range(_ALL_ROWS + 1)])
_BLOCK_MASKS = _ROW_MASKS[:, :, None] * _ROW_MASKS[:, None, :]


@compile_inline
def factor_pivot(block: Block, scratch: FloatArray, transform: FloatArray, inverse: FloatArray, index: int) -> int:
    """Store ``transform[index]`` and ``inverse[index]``; return the count of negative eigenvalues, or ``SINGULAR``."""
    product, negative_count, remaining_rows = get_block(_IDENTITY, 0), 0, _ALL_ROWS
    set_block(inverse, index, get_block(_BLOCK_MASKS, 0))
    while True:
        set_block(scratch, 0, block)
        set_block(transform, index, product)
        lane = find_largest_lane(block * get_block(_PIVOT_WEIGHTS, 0))
        first, second = lane >> 2, lane & 3
        largest = scratch[first, second]
        if not 0 < abs(largest) < np.inf:
            return SINGULAR
        if first == second:
            first_entry, second_entry, mutual_entry = 1 / largest, 0.0, 0.0
            negative_count += largest < 0
        else:
            reciprocal = 1 / (scratch[first, first] * scratch[second, second] - largest * largest)
            first_entry, second_entry = scratch[second, second] * reciprocal, scratch[first, first] * reciprocal
            mutual_entry = -largest * reciprocal
            negative_count += 1
        inverse[index, first, second] = inverse[index, second, first] = mutual_entry
        inverse[index, second, second] = second_entry
        inverse[index, first, first] = first_entry
        remaining_rows &= ~(1 << first | 1 << second)
        if not remaining_rows:
            return negative_count
        mask = get_vector(_ROW_MASKS, remaining_rows)
        first_row, second_row = get_vector(scratch, first) * mask, get_vector(scratch, second) * mask
        by_first = first_entry * first_row + mutual_entry * second_row
        by_second = mutual_entry * first_row + second_entry * second_row
        block = block * get_block(_BLOCK_MASKS, remaining_rows) - compute_outer_product(by_first, first_row)
        block = block - compute_outer_product(by_second, second_row)
        product = product - compute_outer_product(by_first, get_vector(transform, 4 * index + first))
        product = product - compute_outer_product(by_second, get_vector(transform, 4 * index + second))
