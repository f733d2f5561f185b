"""Sparse symmetric indefinite factorization with 4x4 blocks in a static order.

Pivoting stays inside each diagonal block. With ``S`` the Schur complement before eliminating row ``k``, it stores

    transform[k]  such that  transform[k] @ S[k, k] @ transform[k].T  has 1x1 and 2x2 diagonal blocks,
    inverse[k]    the inverse of that product,
    upper[k, j] = transform[k] @ S[k, j].

An explicit inverse of ``S[k, k]`` would be less stable, because barrier terms make that block ill-conditioned.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import (
    compile_in_place,
    compile_inline,
    compile_kernel,
    compile_subroutine,
    keep_loop_rolled,
)
from tdopf.solver.linalg.primitives import clear_range, mark_nonnegative, prefetch_element
from tdopf.solver.linalg.static_blocks import Block
from tdopf.solver.linalg.tasks import TaskRunner, compile_task_sequence, compile_tasks, select_range
from tdopf.solver.transmission.block_arrays import (
    allocate_blocks,
    get_block,
    get_vector,
    multiply_blocks,
    multiply_vector,
    scale_columns,
    set_block,
    set_vector,
    subtract_product,
    sum_rows,
    transpose_block,
)
from tdopf.solver.transmission.formulation import UnsignedArray
from tdopf.solver.transmission.pivot import SINGULAR, factor_pivot
from tdopf.solver.transmission.symbolic import PARTITION_COUNT, FactorPattern, analyze_graph

ROW_BATCH_SIZE = 128  # Rows are loaded in batches so that their cache misses overlap.
_PANEL_ROW_COUNT = 16  # Of the separator; at least PARTITION_COUNT. Only the updates within a panel are serial.
_PREFETCH_DISTANCE = 24  # In blocks.
_BLOCKS_PER_PAGE = 32
_ZERO_BLOCK = np.zeros((4, 4))


class Factor(NamedTuple):
    upper: FloatArray
    transform: FloatArray
    inverse: FloatArray


class _Factorization(NamedTuple):
    pattern: FactorPattern
    diagonal: FloatArray
    off_diagonal: FloatArray
    factor: Factor
    # Each task's scratch block. They are a page apart, because a core prefetches the lines next to those it writes.
    pivots: FloatArray
    block_of_column: UnsignedArray  # In each task's present row.


class _Selection(NamedTuple):
    vertices: IntegerArray
    rows: IntegerArray  # Of ``vertices``.
    is_selected: BoolArray  # Those rows, and their ancestors in the elimination tree.
    scratch: FloatArray


class BlockLDL:
    """The caller fills ``diagonal[vertex]`` and ``off_diagonal[edge]``, block (first, second), then factors."""

    def __init__(self, vertex_count: int, edges: UnsignedArray, runner: TaskRunner) -> None:
        self._pattern, self._runner = analyze_graph(vertex_count, edges), runner
        # One allocation is large enough for NumPy to request huge pages.
        ends = np.cumsum([vertex_count, len(edges), len(self._pattern.block_column), vertex_count, vertex_count])
        self.diagonal, self.off_diagonal, *factor = np.split(allocate_blocks(ends[-1]), ends[:-1])
        self._factor = Factor(*factor)
        pivots = allocate_blocks(_BLOCKS_PER_PAGE * PARTITION_COUNT).reshape(PARTITION_COUNT, -1, 4)
        columns = np.empty((PARTITION_COUNT, vertex_count), np.uint32)
        self._arrays = _Factorization(self._pattern, self.diagonal, self.off_diagonal, self._factor, pivots, columns)
        self._largest_group = int(np.diff(self._pattern.group_start).max())
        # One vector per row, and then each partition's terms of the separator's rows.
        separator_count = vertex_count - int(self._pattern.partition_start[-1])
        self._work = np.empty((vertex_count + PARTITION_COUNT * separator_count, 4))
        self._selection: _Selection | None = None  # Of the last ``compute_inverse_diagonal``.

    def factor_matrix(self) -> int | None:
        """Return the number of negative eigenvalues, or ``None`` if a pivot block is singular."""
        self._runner.run_tasks(
            _factor_matrix, self._arrays, self._largest_group, counts := np.empty(PARTITION_COUNT, int)
        )
        return None if SINGULAR in counts.tolist() else sum(counts.tolist())

    def compute_inverse_diagonal(self, vertices: IntegerArray, component: int) -> FloatArray:
        """Return the inverse's diagonal entry for ``component`` of ``vertices``. This overwrites the factors."""
        if not len(vertices):
            return np.empty(0)
        if not (self._selection and np.array_equal(self._selection.vertices, vertices)):
            self._selection = self._select_vertices(vertices)
        _, rows, is_selected, scratch = self._selection
        self._runner.run_tasks(_invert_selected_rows, self._arrays, is_selected, scratch)
        return self._factor.inverse[rows, component, component]

    def _select_vertices(self, vertices: IntegerArray) -> _Selection:
        pattern, vertex_count = self._pattern, len(self.diagonal)
        (row_of_vertex := np.empty(vertex_count, np.int64))[pattern.order] = np.arange(vertex_count)
        is_selected = _mark_ancestor_rows(pattern, np.bincount(vertices, minlength=vertex_count) > 0)
        row_length = int(np.diff(pattern.row_start).max()) + _BLOCKS_PER_PAGE
        scratch = allocate_blocks(_PANEL_ROW_COUNT * row_length).reshape(_PANEL_ROW_COUNT, row_length, 4, 4)
        return _Selection(vertices.copy(), row_of_vertex[vertices], is_selected, scratch)

    def solve_system(self, right_hand_side: FloatArray) -> FloatArray:
        """Return the solution for ``right_hand_side[vertex, 4]``."""
        arguments, solution = (self._pattern, self._factor, self._work), np.empty(right_hand_side.shape)
        self._runner.run_tasks(_solve_system, *arguments, np.ascontiguousarray(right_hand_side), solution)
        return solution


@compile_subroutine
def _load_rows(arrays: _Factorization, start: int, stop: int) -> None:
    """Copy matrix rows into ``factor.upper`` and their diagonal blocks into ``factor.inverse``."""
    pattern, diagonal, off_diagonal, (upper, _, inverse), _, _ = arrays
    for row in range(mark_nonnegative(start), stop):
        set_block(inverse, row, get_block(diagonal, pattern.order[row]))
    for block in range(pattern.row_start[start], pattern.row_start[stop]):
        set_block(upper, block, get_block(_ZERO_BLOCK, 0))
    for entry in range(pattern.edge_start[start], pattern.edge_start[stop]):
        terminal, block = pattern.edge_terminal[entry], pattern.edge_block[entry]
        value = get_block(off_diagonal, terminal >> 1)
        set_block(upper, block, get_block(upper, block) + (transpose_block(value) if terminal & 1 else value))


@compile_inline
def _update_row(arrays: _Factorization, task: int, row: int, source_start: int, source_stop: int) -> Block:
    """Subtract the terms of the factored rows in a range from ``row``, and return its diagonal block."""
    pattern, (upper, _, inverse), block_of_column = arrays.pattern, arrays.factor, arrays.block_of_column[task]
    for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
        keep_loop_rolled()
        block_of_column[pattern.block_column[block]] = block
    pivot = get_block(inverse, row)
    for entry in range(pattern.column_start[row], pattern.column_start[row + 1]):
        source, first = pattern.column_row[entry], pattern.column_block[entry]
        if source_start <= source < source_stop:
            multiplier = multiply_blocks(transpose_block(get_block(upper, first)), get_block(inverse, source))
            pivot = subtract_product(pivot, multiplier, upper, first)
            for block in range(np.uint32(first + 1), pattern.row_start[source + 1]):
                keep_loop_rolled()
                target = block_of_column[pattern.block_column[block]]
                set_block(upper, target, subtract_product(get_block(upper, target), multiplier, upper, block))
    return pivot


@compile_in_place
def _factor_rows(arrays: _Factorization, task: int, start: int, stop: int, source_start: int) -> int:
    """Compute the rows left-looking: each reads its descendants and writes only itself.

    Unless ``source_start`` is 0, the rows are loaded already, and have the terms of the rows before it.
    """
    pattern, (upper, transform, inverse), negative_count = arrays.pattern, arrays.factor, 0
    for row in range(mark_nonnegative(start), stop):
        if not source_start and (row - start) % ROW_BATCH_SIZE == 0:
            _load_rows(arrays, row, min(row + ROW_BATCH_SIZE, stop))
        pivot = _update_row(arrays, task, row, source_start, row)
        count = factor_pivot(pivot, arrays.pivots[task], transform, inverse, row)
        if count == SINGULAR:
            return SINGULAR
        negative_count += count
        row_transform = get_block(transform, row)
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            keep_loop_rolled()
            set_block(upper, block, multiply_blocks(row_transform, get_block(upper, block)))
    return negative_count


@compile_tasks
def _factor_partition(task: int, arrays: _Factorization, counts: IntegerArray) -> None:
    starts = arrays.pattern.partition_start
    counts[task] = _factor_rows(arrays, task, starts[task] + 0, starts[task + 1] + 0, mark_nonnegative(0))


@compile_inline
def _find_panel(pattern: FactorPattern, group: int, offset: int) -> tuple[int, int]:
    """Return the range of the panel that starts ``offset`` rows into ``group``. It is empty beyond the group's end."""
    start, stop = pattern.group_start[group] + offset, pattern.group_start[group + 1] + 0
    return min(start, stop), min(start + _PANEL_ROW_COUNT, stop)


@compile_tasks
def _update_panels(task: int, arrays: _Factorization, offset: int, counts: IntegerArray) -> None:
    """Load one panel of each group, and subtract the terms of the rows before it."""
    for group in range(PARTITION_COUNT):
        if counts[group] == SINGULAR:
            return
    for group in range(PARTITION_COUNT):
        start, stop = _find_panel(arrays.pattern, group, offset)
        for index in select_range(task, stop - start):
            row = mark_nonnegative(start + index)
            _load_rows(arrays, row, row + 1)
            set_block(arrays.factor.inverse, row, _update_row(arrays, task, row, mark_nonnegative(0), start))


@compile_tasks
def _factor_panel(task: int, arrays: _Factorization, offset: int, counts: IntegerArray) -> None:
    """After a singular pivot in any task, the factor is meaningless."""
    if counts[task] != SINGULAR:
        start, stop = _find_panel(arrays.pattern, task, offset)
        count = _factor_rows(arrays, task, start, stop, start)
        counts[task] = SINGULAR if count == SINGULAR else counts[task] + count


@compile_task_sequence
def _factor_matrix(queue: IntegerArray, arrays: _Factorization, largest_group: int, counts: IntegerArray) -> None:
    _factor_partition(queue, arrays, counts)
    for offset in range(0, largest_group, _PANEL_ROW_COUNT):
        _update_panels(queue, arrays, offset, counts)
        _factor_panel(queue, arrays, offset, counts)


@compile_kernel
def _mark_ancestor_rows(pattern: FactorPattern, is_given: BoolArray) -> BoolArray:
    """Mark the rows of the given vertices, and their ancestors in the elimination tree."""
    is_marked = np.zeros(len(is_given), np.bool_)
    for row, vertex in enumerate(pattern.order):
        is_marked[row] |= is_given[vertex]
        if is_marked[row] and pattern.row_start[row] < pattern.row_start[row + 1]:
            is_marked[pattern.block_column[pattern.row_start[row]]] = True
    return is_marked


@compile_subroutine
def _substitute_forward(
    pattern: FactorPattern,
    factor: Factor,
    work: FloatArray,
    right_hand_side: FloatArray,
    start: int,
    stop: int,
    offset: int,
) -> None:
    """The rows from ``stop`` get their terms ``offset`` rows later in ``work``."""
    upper, transform, inverse = factor
    for row in range(mark_nonnegative(start), stop):
        set_vector(work, row, get_vector(work, row) + get_vector(right_hand_side, pattern.order[row]))
    for row in range(mark_nonnegative(start), stop):
        reduced = multiply_vector(get_vector(work, row), transpose_block(get_block(transform, row)))
        scaled = multiply_vector(reduced, get_block(inverse, row))
        set_vector(work, row, reduced)
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            keep_loop_rolled()
            _prefetch_block(upper, block + _PREFETCH_DISTANCE)
            column = pattern.block_column[block] + 0
            column += offset * (column >= stop)
            set_vector(work, column, get_vector(work, column) - multiply_vector(scaled, get_block(upper, block)))


@compile_subroutine
def _substitute_backward(
    pattern: FactorPattern, factor: Factor, work: FloatArray, solution: FloatArray, start: int, stop: int
) -> None:
    upper, transform, inverse = factor
    for position in range(stop - 1, start - 1, -1):
        row, terms = mark_nonnegative(position), get_block(_ZERO_BLOCK, 0)
        for block in range(pattern.row_start[row + 1] - 1, pattern.row_start[row] - 1, -1):
            keep_loop_rolled()
            _prefetch_block(upper, block - _PREFETCH_DISTANCE)
            column = pattern.block_column[mark_nonnegative(block)]
            terms = terms + scale_columns(get_block(upper, block), get_vector(work, column))
        reduced = get_vector(work, row) - sum_rows(transpose_block(terms))
        value = multiply_vector(multiply_vector(reduced, get_block(inverse, row)), get_block(transform, row))
        set_vector(work, row, value)
        set_vector(solution, pattern.order[row], value)


@compile_inline
def _prefetch_block(blocks: FloatArray, index: int) -> None:
    prefetch_element(blocks, 16 * index)
    prefetch_element(blocks, 16 * index + 8)


@compile_tasks
def _reduce_partition(
    task: int, pattern: FactorPattern, factor: Factor, work: FloatArray, right_hand_side: FloatArray
) -> None:
    start, stop = pattern.partition_start[task] + 0, pattern.partition_start[task + 1] + 0
    row_count = len(pattern.order)
    separator_count = row_count - pattern.partition_start[PARTITION_COUNT]
    clear_range(work, 4 * start, 4 * (stop - start))
    clear_range(work, 4 * (row_count + task * separator_count), 4 * separator_count)
    _substitute_forward(pattern, factor, work, right_hand_side, start, stop, (task + 1) * separator_count)


@compile_tasks
def _solve_separator(
    task: int,
    pattern: FactorPattern,
    factor: Factor,
    work: FloatArray,
    right_hand_side: FloatArray,
    solution: FloatArray,
) -> None:
    start, stop = pattern.group_start[task] + 0, pattern.group_start[task + 1] + 0
    separator_count = len(pattern.order) - pattern.partition_start[PARTITION_COUNT]
    for row in range(start, stop):
        total = get_vector(_ZERO_BLOCK, 0)
        for partition in range(PARTITION_COUNT):
            total = total + get_vector(work, row + (partition + 1) * separator_count)
        set_vector(work, row, total)
    _substitute_forward(pattern, factor, work, right_hand_side, start, stop, mark_nonnegative(0))
    _substitute_backward(pattern, factor, work, solution, start, stop)


@compile_tasks
def _solve_partition(task: int, pattern: FactorPattern, factor: Factor, work: FloatArray, solution: FloatArray) -> None:
    start, stop = pattern.partition_start[task] + 0, pattern.partition_start[task + 1] + 0
    _substitute_backward(pattern, factor, work, solution, start, stop)


@compile_task_sequence
def _solve_system(
    queue: IntegerArray,
    pattern: FactorPattern,
    factor: Factor,
    work: FloatArray,
    right_hand_side: FloatArray,
    solution: FloatArray,
) -> None:
    _reduce_partition(queue, pattern, factor, work, right_hand_side)
    _solve_separator(queue, pattern, factor, work, right_hand_side, solution)
    _solve_partition(queue, pattern, factor, work, solution)


@compile_inline
def _subtract_inverse_row(arrays: _Factorization, scratch: FloatArray, block: int, first: int, end: int) -> None:
    """Apply the inverted row of ``block``'s column to the blocks from ``block`` to ``end``.

    ``scratch`` holds the multipliers of the blocks from ``first``, and its last block is overwritten. Products with
    transposed blocks are summed elementwise and reduced once, so that the loop has no shuffle.
    """
    pattern, (upper, _, inverse) = arrays.pattern, arrays.factor
    column, multiplier = pattern.block_column[block], get_block(scratch, block - first)
    terms_0 = terms_1 = terms_2 = terms_3 = get_block(_ZERO_BLOCK, 0)
    source = pattern.row_start[column] + 0
    for later in range(mark_nonnegative(block + 1), end):
        keep_loop_rolled()
        while pattern.block_column[mark_nonnegative(source)] < pattern.block_column[later]:
            source += 1
        later_multiplier = get_block(scratch, later - first)
        terms_0 = terms_0 + scale_columns(later_multiplier, get_vector(upper, 4 * source))
        terms_1 = terms_1 + scale_columns(later_multiplier, get_vector(upper, 4 * source + 1))
        terms_2 = terms_2 + scale_columns(later_multiplier, get_vector(upper, 4 * source + 2))
        terms_3 = terms_3 + scale_columns(later_multiplier, get_vector(upper, 4 * source + 3))
        set_block(upper, later, subtract_product(get_block(upper, later), multiplier, upper, source))
        source += 1
    for index, terms in enumerate((terms_0, terms_1, terms_2, terms_3)):
        set_vector(scratch, 4 * (len(scratch) - 1) + index, sum_rows(transpose_block(terms)))
    total = get_block(upper, block) - transpose_block(get_block(scratch, len(scratch) - 1))
    set_block(upper, block, subtract_product(total, multiplier, inverse, column))


@compile_inline
def _subtract_inverse_rows(arrays: _Factorization, scratch: FloatArray, row: int, start: int, stop: int) -> None:
    """Apply to ``row`` the inverted rows from ``start`` to ``stop``."""
    pattern = arrays.pattern
    first, end = pattern.row_start[row] + 0, pattern.row_start[row + 1] + 0
    for block in range(first, end):
        if start <= pattern.block_column[block] < stop:
            _subtract_inverse_row(arrays, scratch, block, first, end)


@compile_inline
def _begin_inverse_row(arrays: _Factorization, scratch: FloatArray, row: int, source_start: int) -> None:
    """Begin Takahashi's recurrence, which overwrites ``row`` of ``upper`` and ``inverse`` with the matrix's inverse.

    The row's ancestors from ``source_start`` on must be inverted already. ``scratch`` keeps the row's multipliers.
    """
    pattern, (upper, transform, inverse) = arrays.pattern, arrays.factor
    first, end = pattern.row_start[row] + 0, pattern.row_start[row + 1] + 0
    scaling = multiply_blocks(transpose_block(get_block(transform, row)), get_block(inverse, row))
    for block in range(first, end):
        keep_loop_rolled()
        set_block(scratch, block - first, multiply_blocks(scaling, get_block(upper, block)))
        set_block(upper, block, get_block(_ZERO_BLOCK, 0))
    set_block(inverse, row, multiply_blocks(scaling, get_block(transform, row)))
    _subtract_inverse_rows(arrays, scratch, row, source_start, len(pattern.order))


@compile_inline
def _complete_inverse_row(arrays: _Factorization, scratch: FloatArray, row: int) -> None:
    """Compute the diagonal block, once the row has the terms of all its ancestors."""
    pattern, (upper, _, inverse) = arrays.pattern, arrays.factor
    first, diagonal = pattern.row_start[row] + 0, get_block(inverse, row)
    for block in range(first, pattern.row_start[row + 1] + 0):
        keep_loop_rolled()
        diagonal = diagonal - multiply_blocks(
            get_block(scratch, block - first), transpose_block(get_block(upper, block))
        )
    set_block(inverse, row, diagonal)


@compile_tasks
def _begin_inverse_panel(
    task: int, arrays: _Factorization, is_selected: BoolArray, scratch: FloatArray, start: int, stop: int
) -> None:
    for index in select_range(task, stop - start):
        if is_selected[start + index]:
            _begin_inverse_row(arrays, scratch[index], mark_nonnegative(start + index), stop)


@compile_subroutine
def _complete_inverse_panel(
    arrays: _Factorization, is_selected: BoolArray, scratch: FloatArray, start: int, stop: int
) -> None:
    for position in range(stop - 1, start - 1, -1):
        row = mark_nonnegative(position)
        if is_selected[row]:
            _subtract_inverse_rows(arrays, scratch[row - start], row, row, stop)
            _complete_inverse_row(arrays, scratch[row - start], row)


@compile_tasks
def _invert_partition(task: int, arrays: _Factorization, is_selected: BoolArray, scratch: FloatArray) -> None:
    starts = arrays.pattern.partition_start
    for position in range(starts[task + 1] - 1, starts[task] - 1, -1):
        row = mark_nonnegative(position)
        if is_selected[row]:
            _begin_inverse_row(arrays, scratch[task], row, row)
            _complete_inverse_row(arrays, scratch[task], row)


@compile_task_sequence
def _invert_selected_rows(
    queue: IntegerArray, arrays: _Factorization, is_selected: BoolArray, scratch: FloatArray
) -> None:
    separator_start = arrays.pattern.partition_start[PARTITION_COUNT] + 0
    for stop in range(len(is_selected), separator_start, -_PANEL_ROW_COUNT):
        start = max(stop - _PANEL_ROW_COUNT, separator_start)
        _begin_inverse_panel(queue, arrays, is_selected, scratch, start, stop)
        _complete_inverse_panel(arrays, is_selected, scratch, start, stop)
    _invert_partition(queue, arrays, is_selected, scratch)
