"""The removal of the error that the dual regularization of branch limits leaves in a direction.

A regularized step leaves the slack residual ``regularization * dz``; see ``assembly.CURVATURE_MAX``. That is negligible
unless active limits are almost parallel, as are those of the two ends of a bus tie. Their multipliers must then be
redistributed, and each step moves them by only the difference of the limits over the regularization.
"""

import numpy as np
from scipy.sparse.linalg import LinearOperator, cg

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import compute_max_norm
from tdopf.solver.units import FRACTION_TO_BOUNDARY

_ITERATION_LIMIT = 10  # Of the conjugate gradient method. Each iteration is one solve with the existing factor.
_RELATIVE_TOLERANCE = 1e-2


def refine_direction(system: NewtonSystem, direction: MasterIterate, tolerated_residual: float) -> MasterIterate:
    """Return ``direction``, moved toward the unregularized one if it leaves more than ``tolerated_residual``."""
    regularization, iterate = system.get_dual_regularization(), system.point.iterate
    if compute_max_norm(regularization * direction.z) <= tolerated_residual:
        return direction
    # The unknown is the final ``scale * dz``. Its matrix is symmetric, with the eigenvalue 1 except at parallel limits.
    scale = np.sqrt(regularization)

    def multiply_matrix(vector: FloatArray) -> FloatArray:
        return vector - scale * system.compute_limit_response(scale * vector).z

    matrix = LinearOperator((len(scale), len(scale)), multiply_matrix, dtype=np.float64)
    with np.errstate(all="ignore"):
        solution, _ = cg(matrix, scale * direction.z, rtol=_RELATIVE_TOLERANCE, maxiter=_ITERATION_LIMIT)
    if not np.isfinite(solution).all():  # The matrix is singular if no variable can relieve an active limit.
        return direction
    correction = system.compute_limit_response(scale * solution)
    length = compute_step_lengths(system.point.problem.runner, iterate, correction, FRACTION_TO_BOUNDARY)[1]
    return direction.add_multiple(length, correction)
