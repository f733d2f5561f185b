"""The interior-point loop for a transmission network without feeders."""

from dataclasses import dataclass

from tdopf.solver.interface import ConvergenceError
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths, take_step
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import NO_SOFTNESS, MasterPoint, MasterProblem, Softness
from tdopf.solver.transmission.start import build_cold_start

TOLERANCE = 1e-8
DUAL_TOLERANCE = 1e-6
ITERATION_LIMIT = 200


@dataclass(frozen=True, slots=True)
class OpfResult:
    point: MasterPoint
    iteration_count: int


def solve_opf(
    problem: MasterProblem, start: MasterIterate | None = None, softness: Softness = NO_SOFTNESS
) -> OpfResult:
    barrier, regularization = 1.0, 0.0
    iterate = start or build_cold_start(problem, barrier)
    for iteration in range(ITERATION_LIMIT):
        point = problem.evaluate_point(iterate, softness=softness)
        error = max(point.primal_error, point.dual_error * TOLERANCE / DUAL_TOLERANCE)
        if max(error, point.compute_complementarity_error(0.0)) <= TOLERANCE:
            return OpfResult(point, iteration)
        if max(error, point.compute_complementarity_error(barrier)) <= 10 * barrier:
            barrier = max(TOLERANCE / 10, min(0.2 * barrier, barrier**1.5))
        system = NewtonSystem(point, previous_regularization=regularization)
        regularization = system.regularization or regularization
        direction = system.compute_direction(barrier)
        iterate = take_step(iterate, direction, *compute_step_lengths(iterate, direction, max(0.99, 1 - barrier)))
    raise ConvergenceError(f"did not converge: {ITERATION_LIMIT} iterations")
