"""The interior-point loop for a transmission network without feeders; see journal/master-steps.md for its rules."""

from dataclasses import dataclass

from tdopf.solver.complementarity import step_pairs
from tdopf.solver.interface import ConvergenceError
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import NO_SOFTNESS, MasterPoint, MasterProblem, Softness
from tdopf.solver.transmission.start import build_cold_start
from tdopf.solver.transmission.steps import compute_corrected_direction

TOLERANCE = 1e-8
DUAL_TOLERANCE = 1e-6
ITERATION_LIMIT = 200
COLD_BARRIER = 10.0
FINAL_BARRIER = TOLERANCE / 10
BARRIER_RATIO_MIN = 0.1
BARRIER_PER_REGULARIZATION = 1e-3  # Keeps the iterate away from the bounds while the problem is locally nonconvex.
SOFTNESS_PER_BARRIER = 1e-5  # Bounds the prices while the linearized balances conflict with the limits.


@dataclass(frozen=True, slots=True)
class OpfResult:
    point: MasterPoint
    iteration_count: int


def solve_opf(
    problem: MasterProblem, start: MasterIterate | None = None, softness: Softness = NO_SOFTNESS
) -> OpfResult:
    """Solve from a cold start, or from ``start``, whose mean ``s * z`` is the first barrier value."""
    iterate = build_cold_start(problem, COLD_BARRIER) if start is None else start.copy()
    barrier = regularization = primal_length = dual_length = 0.0
    for iteration in range(ITERATION_LIMIT):
        balance_softness = softness.balance + SOFTNESS_PER_BARRIER * barrier
        point = problem.evaluate_point(iterate, softness=Softness(softness.limits, balance_softness))
        is_stationary = point.primal_error <= TOLERANCE and point.dual_error <= DUAL_TOLERANCE
        if is_stationary and point.compute_complementarity_error(0.0) <= TOLERANCE:
            return OpfResult(point, iteration)

        system = NewtonSystem(point, previous_regularization=regularization)
        regularization = system.regularization or regularization
        mean_product = float((iterate.s * iterate.z).sum()) / max(1, len(iterate.s))
        barrier = max(
            FINAL_BARRIER,
            mean_product * max(BARRIER_RATIO_MIN, (1 - min(primal_length, dual_length)) ** 2),
            min(mean_product, BARRIER_PER_REGULARIZATION * system.regularization),
        )
        direction, primal_length, dual_length = compute_corrected_direction(system, barrier)
        iterate.x[:] += primal_length * direction.x
        iterate.y[:] += primal_length * direction.y
        step_pairs(iterate.s, iterate.z, direction.s, direction.z, primal_length, dual_length, barrier)
    raise ConvergenceError(
        f"did not converge: primal error {point.primal_error:.1e} and dual error {point.dual_error:.1e} "
        f"after {ITERATION_LIMIT} iterations"
    )
