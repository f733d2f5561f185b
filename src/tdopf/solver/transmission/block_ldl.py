"""Sparse LDL' factorization with 4x4 blocks in a static order. Pivoting stays inside each diagonal block."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.compilation import compile_kernel
from tdopf.solver.transmission.formulation import UnsignedArray
from tdopf.solver.transmission.pivot import SINGULAR, factor_pivot
from tdopf.solver.transmission.symbolic import FactorPattern, analyze_graph


class BlockLDL:
    """The caller fills ``diagonal[vertex]`` and ``off_diagonal[edge]``, block (first, second), then factors."""

    def __init__(self, vertex_count: int, edges: UnsignedArray) -> None:
        self.diagonal = np.empty((vertex_count, 4, 4))
        self.off_diagonal = np.empty((len(edges), 4, 4))
        self._pattern = analyze_graph(vertex_count, edges)
        self._upper = np.empty((len(self._pattern.block_column), 4, 4))
        self._transform = np.empty_like(self.diagonal)
        self._inverse = np.empty_like(self.diagonal)

    def factor_matrix(self) -> int | None:
        """Return the number of negative eigenvalues, or ``None`` if a pivot block is singular."""
        count = _factor_rows(
            self._pattern, self.diagonal, self.off_diagonal, self._upper, self._transform, self._inverse
        )
        return None if count == SINGULAR else count

    def solve_system(self, right_hand_side: FloatArray) -> FloatArray:
        return _solve_system(self._pattern, self._upper, self._transform, self._inverse, right_hand_side)


@compile_kernel
def _factor_rows(pattern, diagonal, off_diagonal, upper, transform, inverse):
    upper = upper.reshape(-1, 4, 4)
    block_of_column = np.empty(len(diagonal), np.uint32)
    pivot, work = np.empty((4, 4)), np.empty((4, 4))
    negative_count = 0
    for row in range(len(diagonal)):
        for i in range(4):
            for j in range(4):
                pivot[i, j] = diagonal[pattern.order[row], i, j]
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            block_of_column[pattern.block_column[block]] = block
            upper[block] = 0.0
        for entry in range(pattern.edge_start[row], pattern.edge_start[row + 1]):
            terminal = pattern.edge_terminal[entry]
            for i in range(4):
                for j in range(4):
                    upper[pattern.edge_block[entry], i, j] += (
                        off_diagonal[terminal >> 1, j, i] if terminal & 1 else off_diagonal[terminal >> 1, i, j]
                    )
        for entry in range(pattern.column_start[row], pattern.column_start[row + 1]):
            source, first = pattern.column_row[entry], pattern.column_block[entry]
            for i in range(4):
                for j in range(4):
                    total = 0.0
                    for k in range(4):
                        total += upper[first, k, i] * inverse[source, k, j]
                    work[i, j] = total
            for i in range(4):
                for j in range(4):
                    for k in range(4):
                        pivot[i, j] -= work[i, k] * upper[first, k, j]
            for block in range(np.uint32(first + 1), pattern.row_start[source + 1]):
                target = block_of_column[pattern.block_column[block]]
                for i in range(4):
                    for j in range(4):
                        total = 0.0
                        for k in range(4):
                            total += work[i, k] * upper[block, k, j]
                        upper[target, i, j] -= total
        count = factor_pivot(pivot, transform[row], inverse[row])
        if count == SINGULAR:
            return SINGULAR
        negative_count += count
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            for j in range(4):
                column = (upper[block, 0, j], upper[block, 1, j], upper[block, 2, j], upper[block, 3, j])
                for i in range(4):
                    total = 0.0
                    for k in range(4):
                        total += transform[row, i, k] * column[k]
                    upper[block, i, j] = total
    return negative_count


@compile_kernel
def _multiply_vector(m, v):
    return (
        m[0, 0] * v[0] + m[0, 1] * v[1] + m[0, 2] * v[2] + m[0, 3] * v[3],
        m[1, 0] * v[0] + m[1, 1] * v[1] + m[1, 2] * v[2] + m[1, 3] * v[3],
        m[2, 0] * v[0] + m[2, 1] * v[1] + m[2, 2] * v[2] + m[2, 3] * v[3],
        m[3, 0] * v[0] + m[3, 1] * v[1] + m[3, 2] * v[2] + m[3, 3] * v[3],
    )


@compile_kernel
def _solve_system(pattern: FactorPattern, upper, transform, inverse, right_hand_side):
    work, solution = np.empty_like(right_hand_side), np.empty_like(right_hand_side)
    for row in range(len(work)):
        for i in range(4):
            work[row, i] = right_hand_side[pattern.order[row], i]
    for row in range(len(work)):
        reduced = _multiply_vector(transform[row], work[row])
        scaled = _multiply_vector(inverse[row], reduced)
        for i in range(4):
            work[row, i] = reduced[i]
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            product = _multiply_vector(upper[block].T, scaled)
            for i in range(4):
                work[pattern.block_column[block], i] -= product[i]
    for row in range(len(work) - 1, -1, -1):
        for block in range(pattern.row_start[row], pattern.row_start[row + 1]):
            product = _multiply_vector(upper[block], work[pattern.block_column[block]])
            for i in range(4):
                work[row, i] -= product[i]
        product = _multiply_vector(transform[row].T, _multiply_vector(inverse[row], work[row]))
        for i in range(4):
            work[row, i] = solution[pattern.order[row], i] = product[i]
    return solution
