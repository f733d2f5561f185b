"""The generalized conjugate residual method (GCR), which keeps its directions for further right-hand sides."""

from collections.abc import Callable

import numpy as np

from tdopf.model.arrays import FloatArray

DIRECTION_LIMIT = 150  # For one matrix. Beyond it, a solution only minimizes the residual in those directions.
_SMALLEST_NEW_FRACTION = 1e-12  # An image with a smaller part outside the earlier ones adds only rounding errors.


class KrylovSolver:
    def __init__(self, size: int) -> None:
        # The matrix maps each direction to its image, and the images are orthonormal.
        self._directions, self._images = np.empty((2, DIRECTION_LIMIT, size))
        self.direction_count = 0

    def solve_system(
        self, multiply_matrix: Callable[[FloatArray], FloatArray], right_hand_side: FloatArray, tolerance: float
    ) -> FloatArray:
        """Return a solution whose residual has a 2-norm of at most ``tolerance``. The matrix must not change."""
        directions, images, count = self._directions, self._images, self.direction_count
        coefficients = images[:count] @ right_hand_side
        solution, residual = coefficients @ directions[:count], right_hand_side - coefficients @ images[:count]
        while (residual_norm := np.linalg.norm(residual)) > tolerance and count < DIRECTION_LIMIT:
            direction = residual / residual_norm
            image = multiply_matrix(direction)
            coefficients = images[:count] @ image
            image, direction = image - coefficients @ images[:count], direction - coefficients @ directions[:count]
            if not (norm := np.linalg.norm(image)) > _SMALLEST_NEW_FRACTION:
                break
            images[count], directions[count] = image / norm, direction / norm
            length = images[count] @ residual
            solution += length * directions[count]
            residual -= length * images[count]
            count += 1
        self.direction_count = count
        return solution
