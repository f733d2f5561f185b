"""Small complex matrices for kernels that may allocate. On a 3x3 matrix, BLAS and LAPACK would be mostly overhead."""

import numpy as np

from tdopf.model.arrays import ComplexArray
from tdopf.solver.linalg.compilation import compile_subroutine, keep_loop_rolled, prevent_inlining
from tdopf.solver.linalg.primitives import select_larger


@compile_subroutine
def create_identity(size: int) -> ComplexArray:
    prevent_inlining()
    result = np.zeros((size, size), np.complex128)
    for index in range(size):
        keep_loop_rolled()
        result[index, index] = 1.0
    return result


@compile_subroutine
def copy_matrix(target: ComplexArray, source: ComplexArray) -> None:
    for index in range(source.size):
        keep_loop_rolled()
        target.flat[index] = source.flat[index]


@compile_subroutine
def find_largest_entry(matrix: ComplexArray) -> float:
    """Return the largest sum of an entry's absolute real and imaginary parts, or NaN if there is one."""
    largest = 0.0
    for value in matrix.flat:
        keep_loop_rolled()
        largest = select_larger(largest, abs(value.real) + abs(value.imag))
    return largest


@compile_subroutine
def _accumulate_product(total: ComplexArray, factor: float, left: ComplexArray, right: ComplexArray) -> ComplexArray:
    prevent_inlining()
    for row in range(len(total)):
        for inner in range(len(right)):
            value = factor * left[row, inner]
            for column in range(total.shape[1]):
                keep_loop_rolled()
                total[row, column] += value * right[inner, column]
    return total


@compile_subroutine
def add_product(addend: ComplexArray, factor: float, left: ComplexArray, right: ComplexArray) -> ComplexArray:
    """Return ``addend + factor * left @ right``."""
    prevent_inlining()
    return _accumulate_product(addend.copy(), factor, left, right)


@compile_subroutine
def multiply_matrices(left: ComplexArray, right: ComplexArray) -> ComplexArray:
    prevent_inlining()
    return _accumulate_product(np.zeros((len(left), right.shape[1]), np.complex128), 1.0, left, right)


@compile_subroutine
def _square_magnitude(value: complex) -> float:
    return value.real * value.real + value.imag * value.imag


@compile_subroutine
def solve_matrix(matrix: ComplexArray, right: ComplexArray) -> ComplexArray:
    """Return ``inv(matrix) @ right`` for square arguments, with partial pivoting; NaN if ``matrix`` is singular."""
    prevent_inlining()
    reduced, result, size = matrix.copy(), right.copy(), len(matrix)
    for k in range(size):
        pivot = k
        for row in range(k, size):
            pivot = row if _square_magnitude(reduced[row, k]) > _square_magnitude(reduced[pivot, k]) else pivot
        inverse = reduced[pivot, k].conjugate() * (1 / _square_magnitude(reduced[pivot, k]))
        for column in range(size):
            keep_loop_rolled()
            reduced[pivot, column], reduced[k, column] = reduced[k, column], inverse * reduced[pivot, column]
            result[pivot, column], result[k, column] = result[k, column], inverse * result[pivot, column]
        for row in range(size):
            factor = reduced[row, k]
            for column in range(size * (row != k)):
                keep_loop_rolled()
                reduced[row, column] -= factor * reduced[k, column]
                result[row, column] -= factor * result[k, column]
    return result
