"""A feeder's limits as a penalty, while the master searches for the least violation."""

from tdopf.solver.feeder.kernels.context import get_scalars
from tdopf.solver.feeder.kernels.layout import INEQUALITIES_PER_CONTROL, unpack_arrays
from tdopf.solver.huber import compute_softness
from tdopf.solver.linalg.compilation import compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays


@compile_subroutine
def update_softness(arrays: PackedArrays, barrier: float) -> None:
    """Reweight the penalty of a linearized iterate, for its next linearization."""
    _, problem, _, linearization, _ = unpack_arrays(arrays)
    options, scalars, total, largest = problem.options[0], get_scalars(arrays), 0.0, 0.0
    for value in linearization.values[INEQUALITIES_PER_CONTROL * len(problem.controls) :]:
        total, largest = total + max(-value, 0.0), max(largest, -value)
    # A gross violation gets smaller multipliers, so that it does not push other feeders beyond their limits.
    multiplier_sum = options.largest_limit_multiplier / max(1.0, largest / options.gross_violation)
    scalars.softness = compute_softness(scalars.softness, total, multiplier_sum, barrier, options)


@compile_subroutine
def compute_penalty(arrays: PackedArrays) -> float:
    """Return the sum of a linearized iterate's violations, each times its multiplier."""
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    total = 0.0
    for row in range(INEQUALITIES_PER_CONTROL * len(problem.controls), len(iterate.dual)):
        total += max(-linearization.values[row], 0.0) * iterate.dual[row]
    return problem.limit_weight * total
