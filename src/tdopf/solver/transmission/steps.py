"""The length of a Newton direction, and its second-order correction, which costs one solve with the existing factor."""

from dataclasses import replace

from tdopf.model.arrays import FloatArray
from tdopf.solver.options import SolverOptions
from tdopf.solver.transmission.iterate import MasterIterate, compute_step_lengths
from tdopf.solver.transmission.newton import NewtonSystem
from tdopf.solver.transmission.problem import MasterPoint
from tdopf.solver.units import FRACTION_TO_BOUNDARY


def _compute_lengths(iterate: MasterIterate, direction: MasterIterate, options: SolverOptions) -> tuple[float, float]:
    return compute_step_lengths(iterate, direction, FRACTION_TO_BOUNDARY + options.overshoot)


def compute_length(iterate: MasterIterate, direction: MasterIterate, options: SolverOptions) -> float:
    """Return the largest step length, at most 1, at which no slack overshoots by more than ``options`` allow."""
    return _compute_lengths(iterate, direction, options)[0]


def _measure_constraint_curvature(
    point: MasterPoint, direction: MasterIterate, length: float
) -> tuple[FloatArray, FloatArray]:
    """Return the second-order terms of the balances and the inequalities, per unit of ``length``."""
    start = point.iterate
    ahead, behind = (
        point.problem.evaluate_point(replace(start, x=start.x + each * direction.x), point.draw, None, point.softness)
        for each in (length, -length)
    )
    return (
        ((ahead.balance + behind.balance) / 2 - point.balance) / length,
        ((ahead.inequality + behind.inequality) / 2 - point.inequality) / length,
    )


def correct_direction(
    system: NewtonSystem,
    direction: MasterIterate,
    barrier: float,
    draw: FloatArray,
    voltage_gradient: FloatArray,
    options: SolverOptions,
) -> tuple[MasterIterate, float]:
    """Return ``direction`` corrected for the terms that Newton's method omits, and its length.

    Those are ``ds * dz`` and the constraints' curvature. A step of length ``a`` contains them ``a^2`` times and the
    correction ``a`` times, hence the factor ``a``.
    """
    iterate = system.point.iterate
    length, dual_length = _compute_lengths(iterate, direction, options)
    balance_term, inequality_term = _measure_constraint_curvature(system.point, direction, length)
    target = barrier - min(length, dual_length) * direction.s * direction.z - iterate.z * inequality_term
    corrected = system.compute_direction(target, draw + balance_term, voltage_gradient)
    corrected.s[:] += inequality_term
    corrected_length, corrected_dual_length = _compute_lengths(iterate, corrected, options)
    if corrected_length * corrected_dual_length < options.corrector_length_ratio * length * dual_length:
        return direction, length
    return corrected, corrected_length
