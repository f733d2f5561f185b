"""The slacks and duals of an iterate whose set of inequalities has changed."""

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.solver.feeder.kernels.inequalities import evaluate_inequalities
from tdopf.solver.feeder.kernels.layout import INEQUALITIES_PER_CONTROL, REACH, SOFTNESS, unpack_arrays
from tdopf.solver.feeder.kernels.soft_pairs import solve_soft_pair
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.packing import PackedArrays


@compile_inline
def _compute_key(row: int, hard_count: int, monitored: IndexArray, emergency_rows: IndexArray) -> int:
    """Return a number that identifies the inequality ``row`` in any iterate, and ascends with ``row``."""
    if row < hard_count + len(monitored):
        return row - hard_count if row < hard_count else monitored[row - hard_count]
    return (1 << 32) + monitored[emergency_rows[row - hard_count - len(monitored)] - hard_count]


@compile_in_place
def inherit_pairs(
    arrays: PackedArrays,
    monitored: IndexArray,
    emergency_rows: IndexArray,
    slack: FloatArray,
    dual: FloatArray,
    barrier: float,
) -> None:
    """Copy the pairs of the previous iterate, which the other arrays describe, and centre those that it lacks."""
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    hard_count, options, source = INEQUALITIES_PER_CONTROL * len(problem.controls), problem.options[0], 0
    evaluate_inequalities(arrays)
    for row, value in enumerate(linearization.values):
        key = _compute_key(row, hard_count, iterate.monitored, iterate.emergency_rows)
        while source < len(slack) and _compute_key(source, hard_count, monitored, emergency_rows) < key:
            source += 1
        if source < len(slack) and _compute_key(source, hard_count, monitored, emergency_rows) == key:
            iterate.slack[row], iterate.dual[row] = slack[source], dual[source]
        elif barrier * iterate.pricing[SOFTNESS, row]:
            bounded = max(value, -2 * iterate.pricing[REACH, row])
            iterate.slack[row], iterate.dual[row] = solve_soft_pair(bounded, iterate.pricing[SOFTNESS, row], barrier)
        else:
            is_centered = value > options.smallest_centered_slack
            iterate.slack[row] = value if is_centered else max(-value, options.smallest_new_slack)
            iterate.dual[row] = barrier / iterate.slack[row]
