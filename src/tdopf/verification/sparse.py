"""A sparse LU solver for real-linear equations in complex unknowns.

A coefficient is the pair ``(f(1), f(1j))`` of a real-linear map ``f``: the two columns of a 2x2 real matrix.
Eliminating in reverse breadth-first order removes leaves first, which fills in only along loops; a mesh is
eliminated by minimum degree. The analysis depends on the pattern alone, so a caller can reuse it. See
journal/decisions/release-check.md.
"""

from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray
from scipy.sparse import csc_array, eye_array
from scipy.sparse.linalg import splu

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray

Block = tuple[complex, complex]
UnsignedArray = NDArray[np.uint32]  # Numba omits the test for a negative index.

# A conductance to ground just above rounding error keeps the last pivot of an ungrounded section non-zero.
_RELATIVE_REGULARIZATION = 4e-15
_MAX_UPDATES_PER_UNKNOWN = 100  # A tree of four-conductor buses needs about 30.

_compile = compile_cached(nogil=True, error_model="numpy")
_inline = njit(inline="always", error_model="numpy")


class SparsePattern(NamedTuple):
    """The elimination order and the non-zeros of the factors.

    With ``size`` unknowns, block ``k`` of the factors is pivot ``k``. Blocks ``size + 2 * p`` and ``size + 2 * p + 1``
    are non-zero ``p`` of L and the non-zero of U at the transposed position.
    """

    position: UnsignedArray  # Of each unknown in the elimination order.
    column_start: UnsignedArray  # The first non-zero of each column of L, and then their count.
    target: UnsignedArray  # The row of each non-zero of L, ascending within a column.
    entry_block: UnsignedArray  # The block to which each matrix entry is added.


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
def _build_elimination_tree(
    earlier: IndexArray, first: IndexArray, following: IndexArray
) -> tuple[IndexArray, IndexArray]:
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
def _locate_entries(
    row: IndexArray, column: IndexArray, size: int
) -> tuple[UnsignedArray, UnsignedArray, UnsignedArray]:
    """Return the last three fields of ``SparsePattern``; ``row`` and ``column`` hold elimination positions."""
    earlier = np.minimum(row, column)
    first, following = _group_entries(np.maximum(row, column), size)
    parent, counts = _build_elimination_tree(earlier, first, following)
    column_start = np.zeros(size + 1, np.uint32)
    for k in range(size):
        column_start[k + 1] = column_start[k] + counts[k]
    end, visited = column_start.copy(), np.full(size, -1, np.int32)
    target, entry_block = np.empty(column_start[size], np.uint32), np.empty(len(row), np.uint32)
    for k in range(size):
        visited[k] = k
        entry = first[k]
        while entry >= 0:
            j = earlier[entry]
            while visited[j] != k:
                target[end[j]], visited[j] = k, k
                end[j] += 1
                j = parent[j]
            j = earlier[entry]
            entry_block[entry] = k if j == k else size + 2 * (end[j] - 1) + (row[entry] < column[entry])
            entry = following[entry]
    return column_start, target, entry_block


@compile_cached(nogil=True, error_model="numpy", _nrt=False)  # Allocates nothing, so it needs no reference counts.
def _factor_and_solve(
    column_start: UnsignedArray, target: UnsignedArray, blocks: ComplexArray, x: ComplexArray
) -> None:
    """Overwrite the two right-hand sides ``x`` with the solutions, and ``blocks`` with U and the inverted pivots."""
    size = len(x)
    lower, upper = blocks[size::2], blocks[size + 1 :: 2]
    for k in range(size):
        conductance = _RELATIVE_REGULARIZATION * (abs(blocks[k, 0].real) + abs(blocks[k, 0].imag))
        inverse = _invert_block((blocks[k, 0] + conductance, blocks[k, 1] + complex(0.0, conductance)))
        blocks[k, 0], blocks[k, 1] = inverse
        x_k, end = _get_block(x, k), column_start[k + 1]
        for p in range(column_start[k], end):
            i, u_ki, scaled = target[p], _get_block(upper, p), _get_block(lower, p)
            l_ik = _apply_block(scaled, inverse[0]), _apply_block(scaled, inverse[1])
            scaled_u_ki = _apply_block(inverse, u_ki[0]), _apply_block(inverse, u_ki[1])
            _subtract_product(blocks, i, l_ik, u_ki)
            _subtract_product(x, i, l_ik, x_k)
            updated = column_start[i]
            for q in range(p + 1, end):
                while target[updated] != target[q]:  # Column i has every later row of column k.
                    updated += 1
                _subtract_product(lower, updated, _get_block(lower, q), scaled_u_ki)
                _subtract_product(upper, updated, l_ik, _get_block(upper, q))

    for k in range(size - 1, -1, -1):
        for p in range(column_start[k], column_start[k + 1]):
            _subtract_product(x, k, _get_block(upper, p), _get_block(x, target[p]))
        for part in range(2):
            x[k, part] = _apply_block(_get_block(blocks, k), x[k, part])


@_compile
def _assemble_and_solve(
    pattern: tuple[UnsignedArray, ...],
    coefficients: ComplexArray,
    factors: ComplexArray,
    right_hand_sides: ComplexArray,
) -> tuple[ComplexArray, ComplexArray]:
    """Return the solutions, and the inverted pivots in elimination order."""
    position, column_start, target, entry_block = pattern
    size = len(position)
    blocks = np.zeros((size + 2 * len(target), 2), np.complex128)
    for entry in range(len(coefficients)):
        for part in range(2):
            blocks[entry_block[entry], part] += coefficients[entry, part]
    factor_block = entry_block[len(coefficients) :]
    for entry, factor in enumerate(factors):
        blocks[factor_block[entry], 0] += factor
        blocks[factor_block[entry], 1] += complex(-factor.imag, factor.real)
    x, solutions = np.empty((size, 2), np.complex128), np.empty((2, size), np.complex128)
    for unknown in range(size):
        for part in range(2):
            x[position[unknown], part] = right_hand_sides[part, unknown]
    _factor_and_solve(column_start, target, blocks, x)
    for unknown in range(size):
        for part in range(2):
            solutions[part, unknown] = x[position[unknown], part]
    return solutions, blocks[:size]


def analyze_pattern(row: IndexArray, column: IndexArray, size: int, root: int) -> SparsePattern:
    """Analyze a matrix with entries at ``row`` and ``column``, which may repeat and must form a symmetric pattern."""
    position = _order_unknowns(row, column, size, root)
    fields = _locate_entries(position.take(row), position.take(column), size)
    if np.square(np.diff(fields[0]), dtype=float).sum() > _MAX_UPDATES_PER_UNKNOWN * size:
        position = _order_by_minimum_degree(row, column, size)
        fields = _locate_entries(position.take(row), position.take(column), size)
    return SparsePattern(position.astype(np.uint32), *fields)


def _order_by_minimum_degree(row: IndexArray, column: IndexArray, size: int) -> IndexArray:
    """Return the positions that SuperLU chooses for a diagonally dominant matrix with these entries."""
    matrix = csc_array((np.ones(len(row)), (row, column)), (size, size)) + len(row) * eye_array(size, format="csc")
    return splu(matrix, "MMD_AT_PLUS_A", options={"SymmetricMode": True}).perm_c.astype(np.int32)


def solve_sparse(
    pattern: SparsePattern, coefficients: ComplexArray, factors: ComplexArray, right_hand_sides: ComplexArray
) -> ComplexArray:
    """Solve for the two rows of ``right_hand_sides``, without pivoting.

    The first entries of the matrix are ``coefficients``, of shape [entry, 2]. The others multiply by ``factors``.
    """
    return _solve_with_pivots(pattern, coefficients, factors, right_hand_sides)[0]


def solve_with_pivot_margins(
    pattern: SparsePattern, coefficients: ComplexArray, factors: ComplexArray, right_hand_sides: ComplexArray
) -> tuple[ComplexArray, FloatArray]:
    """Return the result of ``solve_sparse``, and each pivot's smaller singular value, signed as its determinant."""
    solutions, inverted_pivots = _solve_with_pivots(pattern, coefficients, factors, right_hand_sides)
    return solutions, _compute_pivot_margins(inverted_pivots)


@_compile
def _compute_pivot_margins(inverted_pivots: ComplexArray) -> FloatArray:
    margins = np.empty(len(inverted_pivots))
    for k in range(len(margins)):
        by_real, by_imaginary = _get_block(inverted_pivots, k)
        direct = np.sqrt((by_real.real + by_imaginary.imag) ** 2 + (by_real.imag - by_imaginary.real) ** 2)
        conjugate = np.sqrt((by_real.real - by_imaginary.imag) ** 2 + (by_real.imag + by_imaginary.real) ** 2)
        margins[k] = np.copysign(2 / (direct + conjugate), direct - conjugate)
    return margins


def _solve_with_pivots(
    pattern: SparsePattern, coefficients: ComplexArray, factors: ComplexArray, right_hand_sides: ComplexArray
) -> tuple[ComplexArray, ComplexArray]:
    expected = (len(pattern.entry_block), (2, len(pattern.position)))
    if (actual := (len(coefficients) + len(factors), right_hand_sides.shape)) != expected:
        raise ValueError(f"the entry count and the shape of right_hand_sides are {actual}; pattern needs {expected}")
    return _assemble_and_solve(pattern[:], coefficients, factors, right_hand_sides)
