"""Sparse symmetric indefinite factorization with 4x4 blocks in a static order.

Pivoting stays inside each diagonal block. With ``S`` the Schur complement before eliminating row ``k``, it stores

    transform[k]  such that  transform[k] @ S[k, k] @ transform[k].T  has 1x1 and 2x2 diagonal blocks,
    inverse[k]    the inverse of that product,
    upper[k, j] = transform[k] @ S[k, j].

An explicit inverse of ``S[k, k]`` would be less stable, because barrier terms make that block ill-conditioned.
"""

from functools import partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_kernel, compile_subroutine
from tdopf.solver.linalg.tasks import TaskRunner
from tdopf.solver.transmission.block_arrays import allocate_blocks, get_block, get_vector, set_block, set_vector
from tdopf.solver.transmission.formulation import UnsignedArray
from tdopf.solver.transmission.pivot import SINGULAR, factor_pivot
from tdopf.solver.transmission.symbolic import PARTITION_COUNT, FactorPattern, analyze_graph

ROW_BATCH_SIZE = 128  # Rows are loaded in batches so that their cache misses overlap.
_VERTICES_PER_THREAD = 9000  # With fewer, waking a thread costs a solve more than it saves.
_ZERO_BLOCK = np.zeros((4, 4))


class Factor(NamedTuple):
    upper: FloatArray
    transform: FloatArray
    inverse: FloatArray


class BlockLDL:
    """The caller fills ``diagonal[vertex]`` and ``off_diagonal[edge]``, block (first, second), then factors."""

    def __init__(self, vertex_count: int, edges: UnsignedArray) -> None:
        self._pattern = analyze_graph(vertex_count, edges)
        # One allocation is large enough for NumPy to request huge pages.
        ends = np.cumsum([vertex_count, len(edges), len(self._pattern.block_column), vertex_count, vertex_count])
        self.diagonal, self.off_diagonal, *factor = np.split(allocate_blocks(ends[-1]), ends[:-1])
        self._factor = Factor(*factor)
        starts = self._pattern.partition_start.tolist()
        self._partitions = [(start, stop) for start, stop in pairwise(starts) if start < stop]
        self._separator = (starts[-1], vertex_count)
        self._factor_runner = TaskRunner(len(self._partitions))
        self._solve_runner = TaskRunner(min(vertex_count // _VERTICES_PER_THREAD, PARTITION_COUNT))

    def factor_matrix(self) -> int | None:
        """Return the number of negative eigenvalues, or ``None`` if a pivot block is singular."""
        factor_rows = partial(_factor_rows, self._pattern, self.diagonal, self.off_diagonal, self._factor)
        counts = self._factor_runner.run_tasks([partial(factor_rows, *rows) for rows in self._partitions])
        counts.append(factor_rows(*self._separator))
        return None if SINGULAR in counts else sum(counts)

    def refactor_matrix(self, is_changed: BoolArray) -> bool:
        """Update the factors on this thread; return False if a pivot block is singular.

        ``is_changed[vertex]`` marks each changed diagonal block, and both ends of each changed edge. It must be true
        everywhere unless the previous factorization succeeded.
        """
        is_stale = _mark_stale_rows(self._pattern, is_changed)
        runs = np.flatnonzero(np.diff(is_stale, prepend=False, append=False)).reshape(-1, 2)
        return _factor_runs(self._pattern, self.diagonal, self.off_diagonal, self._factor, runs)

    def invert_pivots(self) -> FloatArray:
        """Return the inverse of each ``S[k, k]``, in the order of elimination."""
        return self._factor.transform.mT @ self._factor.inverse @ self._factor.transform

    def solve_system(self, right_hand_side: FloatArray) -> FloatArray:
        """Return the solution for ``right_hand_side[vertex, 4]``."""
        work, solution = np.zeros(right_hand_side.shape), np.empty(right_hand_side.shape)
        forward = partial(_substitute_forward, self._pattern, self._factor, np.ascontiguousarray(right_hand_side), work)
        backward = partial(_substitute_backward, self._pattern, self._factor, work, solution)
        separator = work[self._separator[0] :]
        updates = np.zeros((len(self._partitions), *separator.shape))
        self._solve_runner.run_tasks(
            [partial(forward, terms, *rows) for terms, rows in zip(updates, self._partitions, strict=True)]
        )
        separator[:] = updates.sum(axis=0)
        forward(work[:0], *self._separator)
        backward(*self._separator)
        self._solve_runner.run_tasks([partial(backward, *rows) for rows in self._partitions[::-1]])
        return solution


@compile_subroutine
def _load_rows(
    pattern: FactorPattern, diagonal: FloatArray, off_diagonal: FloatArray, factor: Factor, start: int, stop: int
) -> None:
    """Copy matrix rows into ``factor.upper`` and their diagonal blocks into ``factor.inverse``."""
    upper, _, inverse = factor
    for row in range(start, stop):
        set_block(inverse, row, get_block(diagonal, pattern.order[row]))
    for block in range(pattern.row_start[start], pattern.row_start[stop]):
        set_block(upper, block, get_block(_ZERO_BLOCK, 0))
    for entry in range(pattern.edge_start[start], pattern.edge_start[stop]):
        terminal, block = pattern.edge_terminal[entry], pattern.edge_block[entry]
        value = get_block(off_diagonal, terminal >> 1)
        set_block(upper, block, get_block(upper, block) + (value.T if terminal & 1 else value))


@compile_kernel
def _factor_rows(
    pattern: FactorPattern, diagonal: FloatArray, off_diagonal: FloatArray, factor: Factor, start: int, stop: int
) -> int:
    """Compute the rows left-looking: each reads its descendants and writes only itself."""
    upper, transform, inverse = factor
    block_of_column = np.empty(len(diagonal), np.uint32)
    scratch = np.zeros((4, 4))
    negative_count = 0
    for row in range(start, stop):
        if (row - start) % ROW_BATCH_SIZE == 0:
            _load_rows(pattern, diagonal, off_diagonal, factor, row, min(row + ROW_BATCH_SIZE, stop))
        row_blocks = range(pattern.row_start[row], pattern.row_start[row + 1])
        for block in row_blocks:
            block_of_column[pattern.block_column[block]] = block

        pivot = get_block(inverse, row)
        for entry in range(pattern.column_start[row], pattern.column_start[row + 1]):
            source, first = pattern.column_row[entry], pattern.column_block[entry]
            multiplier = get_block(upper, first).T @ get_block(inverse, source)
            pivot = pivot - multiplier @ get_block(upper, first)
            for block in range(np.uint32(first + 1), pattern.row_start[source + 1]):
                target = block_of_column[pattern.block_column[block]]
                set_block(upper, target, get_block(upper, target) - multiplier @ get_block(upper, block))

        count = factor_pivot(pivot, scratch, transform, inverse, row)
        if count == SINGULAR:
            return SINGULAR
        negative_count += count
        for block in row_blocks:
            set_block(upper, block, get_block(transform, row) @ get_block(upper, block))
    return negative_count


@compile_kernel
def _mark_stale_rows(pattern: FactorPattern, is_changed: BoolArray) -> BoolArray:
    """Mark the rows of the changed vertices, and their ancestors in the elimination tree."""
    is_stale = np.zeros(len(is_changed), np.bool_)
    for row, vertex in enumerate(pattern.order):
        is_stale[row] |= is_changed[vertex]
        if is_stale[row] and pattern.row_start[row] < pattern.row_start[row + 1]:
            is_stale[pattern.block_column[pattern.row_start[row]]] = True
    return is_stale


@compile_kernel
def _factor_runs(
    pattern: FactorPattern, diagonal: FloatArray, off_diagonal: FloatArray, factor: Factor, runs: IntegerArray
) -> bool:
    for run in range(len(runs)):
        if _factor_rows(pattern, diagonal, off_diagonal, factor, runs[run, 0], runs[run, 1]) == SINGULAR:
            return False
    return True


@compile_kernel
def _substitute_forward(
    pattern: FactorPattern,
    factor: Factor,
    right_hand_side: FloatArray,
    work: FloatArray,
    updates: FloatArray,
    start: int,
    stop: int,
) -> None:
    """The rows from ``stop`` get their terms in ``updates``. The vectors are rows, so products appear transposed."""
    upper, transform, inverse = factor
    first_updated = len(work) - len(updates)
    for row in range(start, stop):
        reduced = (get_vector(work, row) + get_vector(right_hand_side, pattern.order[row])) @ get_block(
            transform, row
        ).T
        scaled = reduced @ get_block(inverse, row)
        set_vector(work, row, reduced)
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            column, term = pattern.block_column[block] + 0, scaled @ get_block(upper, block)
            if column < stop:
                set_vector(work, column, get_vector(work, column) - term)
            else:
                set_vector(updates, column - first_updated, get_vector(updates, column - first_updated) - term)


@compile_kernel
def _substitute_backward(
    pattern: FactorPattern, factor: Factor, work: FloatArray, solution: FloatArray, start: int, stop: int
) -> None:
    upper, transform, inverse = factor
    for row in range(stop - 1, start - 1, -1):
        reduced = get_vector(work, row)
        # Descending blocks within descending rows form one stream for the hardware prefetcher.
        for block in range(np.int64(pattern.row_start[row + 1]) - 1, np.int64(pattern.row_start[row]) - 1, -1):
            reduced = reduced - get_vector(work, pattern.block_column[block]) @ get_block(upper, block).T
        value = reduced @ get_block(inverse, row) @ get_block(transform, row)
        set_vector(work, row, value)
        set_vector(solution, pattern.order[row], value)
