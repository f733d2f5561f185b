"""A sparse LU solver for real-linear equations in complex unknowns, for graphs that are trees or nearly so.

A coefficient is the pair ``(f(1), f(1j))`` of a real-linear map ``f``: the two columns of a 2x2 real matrix.
Eliminating in reverse breadth-first order removes leaves first, which fills in only along loops. Ordering, analysis and
factorization together cost a fraction of a general solver's; see journal/release-check.md.
"""

import numpy as np
from numba import njit

from tdopf.model.arrays import ComplexArray, IndexArray

Block = tuple[complex, complex]

# A conductance to ground just above rounding error keeps the last pivot of an ungrounded section non-zero.
_RELATIVE_REGULARIZATION = 4e-15

_compile = njit(cache=True, nogil=True, error_model="numpy")
_inline = njit(inline="always", error_model="numpy")


@_compile
def _apply_block(block: Block, z: complex) -> complex:
    return complex(block[0].real * z.real + block[1].real * z.imag, block[0].imag * z.real + block[1].imag * z.imag)


@_compile
def _invert_block(block: Block) -> Block:
    a, c, b, d = block[0].real, block[0].imag, block[1].real, block[1].imag
    scale = 1 / (a * d - b * c)
    return complex(d * scale, -c * scale), complex(-b * scale, a * scale)


@_inline
def _get_block(blocks: ComplexArray, index: int) -> Block:
    return blocks[index, 0], blocks[index, 1]


@_inline
def _subtract_product(blocks: ComplexArray, index: int, left: Block, right: Block) -> None:
    blocks[index, 0] -= _apply_block(left, right[0])
    blocks[index, 1] -= _apply_block(left, right[1])


@_compile
def _group_entries(key: IndexArray, key_count: int) -> tuple[IndexArray, IndexArray]:
    """Return linked lists of the entries with equal ``key``: each key's first entry and each entry's next, or -1."""
    first = np.full(key_count, -1, np.int32)
    following = np.empty(len(key), np.int32)
    for entry in range(len(key)):
        following[entry] = first[key[entry]]
        first[key[entry]] = entry
    return first, following


@_compile
def _order_unknowns(row: IndexArray, column: IndexArray, size: int, root: int) -> IndexArray:
    """Return each unknown's position in reverse breadth-first order from ``root``."""
    first, following = _group_entries(row, size)
    position = np.full(size, -1, np.int32)
    queue = np.empty(size, np.int32)
    count = 0
    for head in range(size):
        if head == count:
            while position[root] >= 0:
                root = (root + 1) % size
            queue[count], position[root] = root, size - 1 - count
            count += 1
        entry = first[queue[head]]
        while entry >= 0:
            if position[column[entry]] < 0:
                queue[count], position[column[entry]] = column[entry], size - 1 - count
                count += 1
            entry = following[entry]
    return position


@_compile
def _analyze_pattern(earlier: IndexArray, first: IndexArray, following: IndexArray) -> tuple[IndexArray, IndexArray]:
    """Return the elimination tree, and the entry count of each column of L."""
    size = len(first)
    parent, visited, counts = np.full(size, -1, np.int32), np.full(size, -1, np.int32), np.full(size, 0, np.int32)
    for k in range(size):
        visited[k] = k
        entry = first[k]
        while entry >= 0:
            j = earlier[entry]
            while visited[j] != k:
                if parent[j] < 0:
                    parent[j] = k
                counts[j] += 1
                visited[j] = k
                j = parent[j]
            entry = following[entry]
    return parent, counts


@_compile
def _factor_and_solve(
    row: IndexArray, column: IndexArray, earlier: IndexArray, later: IndexArray, values: ComplexArray, x: ComplexArray
) -> None:
    """Overwrite the two right-hand sides ``x`` with the solutions. Step k computes row k of L and column k of U."""
    size = len(x)
    first, following = _group_entries(later, size)
    parent, counts = _analyze_pattern(earlier, first, following)
    end = np.empty(size, np.int32)  # Of the entries computed so far, in each column of L and row of U.
    entry_count = 0
    for k in range(size):
        end[k] = entry_count
        entry_count += counts[k]
    target = np.empty(entry_count, np.int32)
    lower, upper = np.empty((entry_count, 2), np.complex128), np.empty((entry_count, 2), np.complex128)
    pivot_inverse = np.empty((size, 2), np.complex128)
    row_k, column_k = np.zeros((size, 2), np.complex128), np.zeros((size, 2), np.complex128)
    visited, pattern = np.full(size, -1, np.int32), np.empty(size, np.int32)

    for k in range(size):
        visited[k] = k
        top = size  # pattern[top:] lists the non-zeros of row k, descendants first.
        entry = first[k]
        while entry >= 0:
            j = earlier[entry]
            for part in range(2):
                if row[entry] >= column[entry]:
                    row_k[j, part] += values[entry, part]
                else:
                    column_k[j, part] += values[entry, part]
            length = 0
            while visited[j] != k:
                pattern[length], visited[j] = j, k
                length += 1
                j = parent[j]
            for index in range(length - 1, -1, -1):
                top -= 1
                pattern[top] = pattern[index]
            entry = following[entry]
        conductance = _RELATIVE_REGULARIZATION * (abs(row_k[k, 0].real) + abs(row_k[k, 0].imag))
        row_k[k, 0] += conductance
        row_k[k, 1] += 1j * conductance

        for index in range(top, size):
            j = pattern[index]
            u_jk, scaled = _get_block(column_k, j), _get_block(row_k, j)
            l_kj = _apply_block(scaled, pivot_inverse[j, 0]), _apply_block(scaled, pivot_inverse[j, 1])
            for p in range(end[j] - counts[j], end[j]):
                _subtract_product(column_k, target[p], _get_block(lower, p), u_jk)
                _subtract_product(row_k, target[p], l_kj, _get_block(upper, p))
            _subtract_product(row_k, k, l_kj, u_jk)
            _subtract_product(x, k, l_kj, _get_block(x, j))
            for part in range(2):
                lower[end[j], part], upper[end[j], part] = l_kj[part], u_jk[part]
                row_k[j, part] = column_k[j, part] = 0
            target[end[j]] = k
            end[j] += 1
            counts[j] += 1
        counts[k] = 0  # From here on, the count of entries computed so far.
        pivot_inverse[k, 0], pivot_inverse[k, 1] = _invert_block(_get_block(row_k, k))
        row_k[k, 0] = row_k[k, 1] = 0

    for k in range(size - 1, -1, -1):
        for p in range(end[k] - counts[k], end[k]):
            _subtract_product(x, k, _get_block(upper, p), _get_block(x, target[p]))
        for part in range(2):
            x[k, part] = _apply_block(_get_block(pivot_inverse, k), x[k, part])


def solve_sparse(
    row: IndexArray, column: IndexArray, coefficients: ComplexArray, right_hand_sides: ComplexArray, root: int
) -> ComplexArray:
    """Solve for the two columns of ``right_hand_sides``, without pivoting.

    ``coefficients`` has shape [entry, 2]. Repeated entries are summed, and the pattern must be symmetric.
    """
    position = _order_unknowns(row, column, len(right_hand_sides), root)
    row, column = position.take(row), position.take(column)
    solution = np.empty_like(right_hand_sides)
    solution[position] = right_hand_sides
    _factor_and_solve(row, column, np.minimum(row, column), np.maximum(row, column), coefficients, solution)
    return solution.take(position, axis=0)
