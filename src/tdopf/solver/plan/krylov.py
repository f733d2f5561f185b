"""The generalized conjugate residual method (GCR), which keeps its directions for further right-hand sides."""

from collections.abc import Callable

import numpy as np

from tdopf.model.arrays import FloatArray

DIRECTION_LIMIT = 150  # For one matrix. Beyond it, a solution only minimizes the residual in those directions.
_SMALLEST_NEW_FRACTION = 1e-12  # An image with a smaller part outside the earlier ones adds only rounding errors.


class KrylovSolver:
    """A solution is a combination of the vectors that the matrix has multiplied, given by their weights.

    The caller can therefore combine any linear function of those vectors, without evaluating it again.
    """

    def __init__(self, size: int) -> None:
        # The images are orthonormal. Each is that of the vectors with the weights in its row of ``_combinations``.
        self._images, self._combinations = np.empty((DIRECTION_LIMIT, size)), np.zeros((DIRECTION_LIMIT,) * 2)
        self._direction_count = 0

    def compute_weights(
        self, multiply_matrix: Callable[[int, FloatArray], FloatArray], right_hand_side: FloatArray, tolerance: float
    ) -> FloatArray:
        """Return the weights of a solution whose residual has a 2-norm of at most ``tolerance``.

        ``multiply_matrix`` takes a vector and, before it, the index of its weight. The matrix must not change.
        """
        images, combinations, count = self._images, self._combinations, self._direction_count
        coefficients = images[:count] @ right_hand_side
        weights, residual = coefficients @ combinations[:count], right_hand_side - coefficients @ images[:count]
        while (residual_norm := np.linalg.norm(residual)) > tolerance and count < DIRECTION_LIMIT:
            image = multiply_matrix(count, residual / residual_norm)
            coefficients = images[:count] @ image
            image -= coefficients @ images[:count]
            if not (norm := np.linalg.norm(image)) > _SMALLEST_NEW_FRACTION:
                break
            images[count], combinations[count] = image / norm, -(coefficients / norm) @ combinations[:count]
            combinations[count, count] = 1 / norm
            length = images[count] @ residual
            weights += length * combinations[count]
            residual -= length * images[count]
            count += 1
        self._direction_count = count
        return weights[:count]
