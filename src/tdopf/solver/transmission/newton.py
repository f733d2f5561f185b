"""The Newton system at a point: slacks, inequality multipliers and generators are condensed into the bus blocks."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission import assembly, condensation, equations
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint

# These two terms change the matrix but not the residuals, so they leave the solution unchanged.
REFERENCE_CURVATURE = 1e6  # Removes the null space of a common shift in an island's angles.
DUAL_REGULARIZATION = 1e-16  # For a balance that no variable affects.


class NewtonSystem:
    """The factored system. It is valid until the next one is built for the same problem.

    The feeders add ``curvature[bus]`` at (V, V), ``slope[bus, 2]`` at (y, V) and ``-compliance[bus, 2, 2]`` at (y, y).
    """

    def __init__(
        self,
        point: MasterPoint,
        curvature: FloatArray | None = None,
        slope: FloatArray | None = None,
        compliance: FloatArray | None = None,
        previous_regularization: float = 0.0,
        proximal_weight: float = 0.0,
    ) -> None:
        problem, iterate = point.problem, point.iterate
        model, solver, bus_count = problem.formulation, problem.linear_solver, problem.bus_count
        self.point = point
        self._slope = np.zeros((bus_count, 2)) if slope is None else np.ascontiguousarray(slope)
        self._compliance = np.zeros((bus_count, 2, 2)) if compliance is None else np.ascontiguousarray(compliance)
        self._weight, self._shift = assembly.compute_inequality_weights(
            model, point.flow_gradient, iterate.s, iterate.z, float(point.softness.limits)
        )
        self._network_diagonal = np.empty((bus_count, 2, 4))
        assembly.assemble_network(
            model,
            iterate.x,
            iterate.y,
            iterate.z,
            point.mutual,
            self._weight,
            self._network_diagonal,
            solver.off_diagonal,
        )

        self._curvature = sum_by_index(model.bound_variable, self._weight[: model.segment_start], len(iterate.x))
        self._curvature[~model.is_free] = 1.0  # Keeps the block of an out-of-service bus nonsingular.
        self._curvature[0 : 2 * bus_count : 2] += REFERENCE_CURVATURE * problem.network.buses.is_reference
        if curvature is not None:
            self._curvature[1 : 2 * bus_count : 2] += curvature
        self._curvature[2 * bus_count :: 3] += problem.cost_scale * point.cost_curvature
        self._curvature[2 * bus_count + 1 :: 3] += problem.cost_scale * point.reactive_cost_curvature

        self._curvature += problem.cost_scale * problem.secondary_costs.curvature
        self._curvature += proximal_weight
        self.regularization = 0.0
        # Negative curvature can only add negative eigenvalues; a deficit is rounding, which regularization cannot fix.
        while not self._factor_matrix(negative_count_max=2 * bus_count):
            self.regularization = _increase_regularization(
                self.regularization, previous_regularization, problem.options
            )

    def compute_direction(
        self, target: float | FloatArray, draw: FloatArray | None = None, voltage_gradient: FloatArray | None = None
    ) -> MasterIterate:
        """Return the Newton direction towards ``s * z = target``. Feeder terms, if given, replace the point's."""
        point, iterate, problem = self.point, self.point.iterate, self.point.problem
        model, generator_start = problem.formulation, iterate.y.size

        # dz = dz_offset - weight * (grad g . dx)
        dz_offset = np.full(len(iterate.s), target, dtype=np.float64)
        _condense_complementarity(iterate.s, iterate.z, point.slack_residual, self._shift, dz_offset)
        gradient = point.stationarity.copy()
        equations.subtract_inequality_gradient(model, point.flow_gradient, dz_offset, gradient)
        if voltage_gradient is not None:
            gradient[1:generator_start:2] += voltage_gradient - point.voltage_gradient
        balance = point.balance if draw is None else point.balance + (draw - point.draw)

        right_hand_side = condensation.build_right_hand_side(model, self._generators, gradient, balance)
        solution = problem.linear_solver.solve_system(right_hand_side)
        dx, dy = condensation.expand_solution(model, self._generators, gradient, solution)
        dx *= model.is_free
        ds = np.empty_like(iterate.s)
        equations.multiply_inequality_jacobian(model, point.flow_gradient, dx, ds)
        _expand_inequalities(point.slack_residual, self._weight, self._shift, ds, dz_offset)
        return MasterIterate(dx, dy, ds, dz_offset)

    def _factor_matrix(self, negative_count_max: int) -> bool:
        """Factor with the present regularization and return whether the inertia is acceptable."""
        problem = self.point.problem
        model, solver = problem.formulation, problem.linear_solver
        curvature = self._curvature + self.regularization
        assembly.complete_diagonal(
            self._network_diagonal,
            curvature,
            self._slope,
            self._compliance,
            self.point.softness.balance + DUAL_REGULARIZATION,
            solver.diagonal,
        )
        self._generators = condensation.factor_generators(model, curvature, self._weight)
        condensation.subtract_generator_compliance(model, self._generators, solver.diagonal, solver.off_diagonal)
        negative_count = solver.factor_matrix()
        if negative_count is None:
            return False
        return negative_count + int(np.count_nonzero(self._generators.compliance < 0)) <= negative_count_max


def _increase_regularization(current: float, previous: float, options: SolverOptions) -> float:
    """Return the next trial value of Waechter and Biegler's inertia correction."""
    smallest, first, largest = options.inertia_regularization
    if current > largest:
        raise ConvergenceError(
            f"did not converge: the master's KKT matrix has the wrong inertia at regularization {current:.0e}"
        )
    if current == 0:
        return max(previous / options.inertia_decay, smallest) if previous else first
    return current * (8 if previous else 100)


def sum_by_index(indices: np.ndarray, values: FloatArray, length: int) -> FloatArray:
    return np.bincount(indices, values, length).astype(np.float64, copy=False)


@compile_kernel
def _condense_complementarity(
    s: FloatArray, z: FloatArray, slack_residual: FloatArray, shift: FloatArray, target: FloatArray
) -> None:
    """Overwrite ``target`` with the multiplier step for dx = 0."""
    for row in range(len(s)):
        target[row] = (target[row] - z[row] * (s[row] + slack_residual[row])) / (s[row] + shift[row] * z[row])


@compile_kernel
def _expand_inequalities(
    slack_residual: FloatArray, weight: FloatArray, shift: FloatArray, ds: FloatArray, dz: FloatArray
) -> None:
    """Complete ``ds``, given as the change of g, and ``dz``, given for dx = 0."""
    for row in range(len(ds)):
        dz[row] -= weight[row] * ds[row]
        ds[row] += slack_residual[row] + shift[row] * dz[row]
