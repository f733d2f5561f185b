"""The Newton system at a point: slacks, inequality multipliers and generators are condensed into the bus blocks."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.linalg.compilation import compile_kernel
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission import assembly, equations
from tdopf.solver.transmission.formulation import UnsignedArray
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterPoint

# These three terms change the matrix but not the residuals, so they leave the solution unchanged.
REFERENCE_CURVATURE = 1e6  # Removes the null space of a common shift in an island's angles.
GENERATOR_CURVATURE_MIN = 1e-10  # For a generator with a linear cost and no bounds.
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

        self._curvature = _sum_by_index(model.bound_variable, self._weight[: model.segment_start], len(iterate.x))
        self._curvature[~model.is_free] = 1.0  # Keeps the block of an out-of-service bus nonsingular.
        self._curvature[0 : 2 * bus_count : 2] += REFERENCE_CURVATURE * problem.network.buses.is_reference
        if curvature is not None:
            self._curvature[1 : 2 * bus_count : 2] += curvature
        self._curvature[2 * bus_count :: 3] += problem.cost_scale * point.cost_curvature + self._condense_segments()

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

        generator_terms = (model.generator_bus, self._generator_compliance, self._mean_slope)
        solution = problem.linear_solver.solve_system(_build_right_hand_side(gradient, balance, *generator_terms))
        dx, dy = _expand_solution(solution, gradient, *generator_terms)
        dx *= model.is_free
        ds = np.empty_like(iterate.s)
        equations.multiply_inequality_jacobian(model, point.flow_gradient, dx, ds)
        _expand_inequalities(point.slack_residual, self._weight, self._shift, ds, dz_offset)
        return MasterIterate(dx, dy, ds, dz_offset)

    def _condense_segments(self) -> FloatArray:
        """Eliminate the epigraph variables and return the curvature that this adds to each generator's P.

        That curvature is the weighted variance of the slopes, computed in the form that has no cancellation.
        """
        model = self.point.problem.formulation
        generator, generator_count = model.segment_generator, len(model.generator_bus)
        weight = self._weight[model.segment_start : model.angle_start]
        self._epigraph_curvature = _sum_by_index(generator, weight, generator_count) + (model.epigraph_cost == 0)
        self._mean_slope = _sum_by_index(generator, weight * model.segment_slope, generator_count)
        self._mean_slope /= self._epigraph_curvature
        deviation = model.segment_slope - self._mean_slope[generator]
        return _sum_by_index(generator, weight * deviation**2, generator_count)

    def _factor_matrix(self, negative_count_max: int) -> bool:
        """Factor with the present regularization and return whether the inertia is acceptable."""
        problem = self.point.problem
        model, solver, generator_start = problem.formulation, problem.linear_solver, 2 * problem.bus_count
        curvature = self._curvature + self.regularization
        generator_curvature = curvature[generator_start:] + GENERATOR_CURVATURE_MIN
        generator_curvature[2::3] = self._epigraph_curvature
        self._generator_compliance = (model.is_free[generator_start:] / generator_curvature).reshape(-1, 3)
        assembly.complete_diagonal(
            self._network_diagonal,
            curvature,
            self._slope,
            self._compliance,
            self.point.softness.balance + DUAL_REGULARIZATION,
            model.generator_bus,
            self._generator_compliance,
            solver.diagonal,
        )
        negative_count = solver.factor_matrix()
        if negative_count is None:
            return False
        return negative_count + int(np.count_nonzero(self._generator_compliance < 0)) <= negative_count_max


def _increase_regularization(current: float, previous: float, options: SolverOptions) -> float:
    """Return the next trial value of Waechter and Biegler's inertia correction."""
    smallest, first, largest = options.inertia_regularization
    if current > largest:
        raise ConvergenceError(
            f"did not converge: the master's KKT matrix has the wrong inertia at regularization {current:.0e}"
        )
    if current == 0:
        return max(previous / 3, smallest) if previous else first
    return current * (8 if previous else 100)


def _sum_by_index(indices: UnsignedArray, values: FloatArray, length: int) -> FloatArray:
    return np.bincount(indices, values, length).astype(np.float64, copy=False)


@compile_kernel
def _condense_complementarity(
    s: FloatArray, z: FloatArray, slack_residual: FloatArray, shift: FloatArray, target: FloatArray
) -> None:
    """Overwrite ``target`` with the multiplier step for dx = 0."""
    for row in range(len(s)):
        target[row] = (target[row] - z[row] * (s[row] + slack_residual[row])) / (s[row] + shift[row] * z[row])


@compile_kernel
def _build_right_hand_side(
    gradient: FloatArray, balance: FloatArray, generator_bus: UnsignedArray, compliance: FloatArray, slope: FloatArray
) -> FloatArray:
    result = np.empty((len(balance), 4))
    for bus in range(len(balance)):
        for axis in range(2):
            result[bus, axis] = -gradient[2 * bus + axis]
            result[bus, 2 + axis] = -balance[bus, axis]
    for generator, bus in enumerate(generator_bus):
        start = balance.size + 3 * generator
        result[bus, 2] -= compliance[generator, 0] * (gradient[start] + slope[generator] * gradient[start + 2])
        result[bus, 3] -= compliance[generator, 1] * gradient[start + 1]
    return result


@compile_kernel
def _expand_solution(
    solution: FloatArray, gradient: FloatArray, generator_bus: UnsignedArray, compliance: FloatArray, slope: FloatArray
) -> tuple[FloatArray, FloatArray]:
    dx, dy = np.empty(len(gradient)), np.empty((len(solution), 2))
    for bus in range(len(solution)):
        for axis in range(2):
            dx[2 * bus + axis] = solution[bus, axis]
            dy[bus, axis] = solution[bus, 2 + axis]
    for generator, bus in enumerate(generator_bus):
        start = dy.size + 3 * generator
        active_gradient = gradient[start] + slope[generator] * gradient[start + 2]
        dx[start] = compliance[generator, 0] * (dy[bus, 0] - active_gradient)
        dx[start + 1] = compliance[generator, 1] * (dy[bus, 1] - gradient[start + 1])
        dx[start + 2] = slope[generator] * dx[start] - compliance[generator, 2] * gradient[start + 2]
    return dx, dy


@compile_kernel
def _expand_inequalities(
    slack_residual: FloatArray, weight: FloatArray, shift: FloatArray, ds: FloatArray, dz: FloatArray
) -> None:
    """Complete ``ds``, given as the change of g, and ``dz``, given for dx = 0."""
    for row in range(len(ds)):
        dz[row] -= weight[row] * ds[row]
        ds[row] += slack_residual[row] + shift[row] * dz[row]
