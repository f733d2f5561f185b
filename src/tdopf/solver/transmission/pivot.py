"""Bunch-Parlett factorization of one symmetric 4x4 pivot block."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.compilation import compile_kernel

PIVOT_THRESHOLD = (1 + 17**0.5) / 8  # Minimizes the bound on element growth.
SINGULAR = -1


@compile_kernel
def factor_pivot(block: FloatArray, transform: FloatArray, inverse: FloatArray) -> int:
    """Fill the outputs so that ``inverse`` inverts ``transform @ block @ transform.T``, which has 1x1 and 2x2 blocks.

    Return the number of negative eigenvalues, or ``SINGULAR``. ``block`` is overwritten.
    """
    for row in range(4):
        for column in range(4):
            transform[row, column] = 1.0 if row == column else 0.0
            inverse[row, column] = 0.0
            block[row, column] = block[min(row, column), max(row, column)]
    negative_count = 0
    remaining = 0b1111
    while remaining:
        diagonal_max = off_diagonal_max = 0.0
        single = first = second = 0
        for row in range(4):
            if remaining >> row & 1:
                if abs(block[row, row]) > diagonal_max:
                    diagonal_max, single = abs(block[row, row]), row
                for column in range(row):
                    if remaining >> column & 1 and abs(block[row, column]) > off_diagonal_max:
                        off_diagonal_max, first, second = abs(block[row, column]), row, column
        if diagonal_max == 0 and off_diagonal_max == 0:
            return SINGULAR
        if diagonal_max >= PIVOT_THRESHOLD * off_diagonal_max:
            first = second = single
            first_inverse, cross_inverse, second_inverse = 1 / block[single, single], 0.0, 0.0
            negative_count += first_inverse < 0
        else:
            reciprocal = 1 / (block[first, first] * block[second, second] - block[first, second] ** 2)
            first_inverse, second_inverse = block[second, second] * reciprocal, block[first, first] * reciprocal
            cross_inverse = -block[first, second] * reciprocal
            negative_count += 1
        inverse[first, second] = inverse[second, first] = cross_inverse
        inverse[second, second] = second_inverse
        inverse[first, first] = first_inverse
        remaining &= ~(1 << first | 1 << second)
        for row in range(4):
            if remaining >> row & 1:
                first_factor = block[row, first] * first_inverse + block[row, second] * cross_inverse
                second_factor = block[row, first] * cross_inverse + block[row, second] * second_inverse
                for column in range(4):
                    block[row, column] -= first_factor * block[first, column] + second_factor * block[second, column]
                    transform[row, column] -= (
                        first_factor * transform[first, column] + second_factor * transform[second, column]
                    )
    return negative_count
