"""Dense LU factors without pivoting that grow by a row and a column, one matrix per lane.

A *panel* is ``LANE_COUNT`` consecutive indices, held in one SIMD vector. Storage is ordered by panel, so small matrices
touch little memory. Within a vector, entries outside the strict triangle are 0 up to the matrix's size.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tdopf.lanes import LANE_COUNT, allocate_lanes, load_lanes, store_lanes
from tdopf.solver.linalg.compilation import compile_inline, compile_subroutine, keep_loop_rolled

SingleArray = NDArray[np.float32]

_LOWER_COLUMNS, _UPPER_ROWS, _UPPER_COLUMNS = range(3)
_NEGLIGIBLE_MULTIPLIER = 1e-7


class DenseFactors(NamedTuple):
    vectors: SingleArray
    inverse_pivots: SingleArray  # [lane, index]
    row: SingleArray  # The input of ``append_border``, which overwrites it.
    column: SingleArray


def allocate_dense_factors(capacity: int) -> DenseFactors:
    panel_count = -(-capacity // LANE_COUNT)
    vectors = allocate_lanes(np.float32, _locate_panel(panel_count, 0, 0))
    row, column = (allocate_lanes(np.float32, panel_count).ravel() for _ in range(2))
    return DenseFactors(vectors, np.zeros((LANE_COUNT, capacity), np.float32), row, column)


@compile_inline
def _locate_panel(panel: int, lane: int, part: int) -> int:
    """Return the first of the panel's ``LANE_COUNT * (panel + 1)`` vectors."""
    return LANE_COUNT * (panel + 1) * (3 * LANE_COUNT // 2 * panel + 3 * lane + part)


@compile_inline
def _locate_upper_column(index: int, lane: int) -> int:
    panel = index // LANE_COUNT
    return _locate_panel(panel, lane, _UPPER_COLUMNS) + index % LANE_COUNT * (panel + 1)


@compile_inline
def _subtract_vector(target: SingleArray, panel: int, factor: Any, vectors: SingleArray, index: int) -> None:
    store_lanes(target, panel, load_lanes(target, panel) - factor * load_lanes(vectors, index))


@compile_subroutine
def append_border(factors: DenseFactors, lane: int, size: int, diagonal: Any) -> None:
    """Extend the factors of the leading ``size`` rows by ``factors.row``, ``factors.column`` and ``diagonal``."""
    vectors, inverse_pivots, row, column = factors
    last_panel, position, own_column = size // LANE_COUNT, size % LANE_COUNT, _locate_upper_column(size, lane)
    own_lower, own_upper = _locate_panel(last_panel, lane, _LOWER_COLUMNS), _locate_panel(last_panel, lane, _UPPER_ROWS)
    for vector in (own_lower + size, own_upper + size, own_column + last_panel):
        store_lanes(vectors, vector, 0.0)
    for index in range(size):
        multiplier, entry = row[index] * inverse_pivots[lane, index], column[index]
        if max(abs(multiplier), abs(entry * inverse_pivots[lane, index])) < _NEGLIGIBLE_MULTIPLIER:
            multiplier = entry = np.float32(0)
        else:
            for panel in range(index // LANE_COUNT, last_panel + 1):
                keep_loop_rolled()
                _subtract_vector(column, panel, entry, vectors, _locate_panel(panel, lane, _LOWER_COLUMNS) + index)
                _subtract_vector(row, panel, multiplier, vectors, _locate_panel(panel, lane, _UPPER_ROWS) + index)
        vectors[own_lower + index, position], vectors[own_upper + index, position] = multiplier, entry
        vectors[own_column + index // LANE_COUNT, index % LANE_COUNT] = entry
        diagonal -= multiplier * entry
    inverse_pivots[lane, size] = 1 / diagonal


@compile_subroutine
def solve_dense_system(factors: DenseFactors, lane: int, size: int, values: SingleArray) -> None:
    """Overwrite the leading ``size`` of ``values`` with the solution, and spoil the rest of their last panel."""
    for index in range(size):
        value = values[index]
        for panel in range(index // LANE_COUNT, (size - 1) // LANE_COUNT + 1):
            keep_loop_rolled()
            _subtract_vector(values, panel, value, factors.vectors, _locate_panel(panel, lane, _LOWER_COLUMNS) + index)
    for index in range(size - 1, -1, -1):
        value, start = values[index] * factors.inverse_pivots[lane, index], _locate_upper_column(index, lane)
        for panel in range(index // LANE_COUNT + 1):
            keep_loop_rolled()
            _subtract_vector(values, panel, value, factors.vectors, start + panel)
    for index in range(size):
        values[index] *= factors.inverse_pivots[lane, index]
