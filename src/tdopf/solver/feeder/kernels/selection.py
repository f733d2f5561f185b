"""Changes of an iterate's set of inequalities. Each discards the linearization."""

from tdopf.solver.feeder.kernels.context import SheddingStatus, get_context, get_scalars, resize_inequalities
from tdopf.solver.feeder.kernels.excesses import Revision, revise_bands, write_pricing
from tdopf.solver.feeder.kernels.inequalities import evaluate_inequalities
from tdopf.solver.feeder.kernels.layout import EMERGENCY_GAP, INEQUALITIES_PER_CONTROL, REACH, SOFTNESS, unpack_arrays
from tdopf.solver.feeder.kernels.limits import count_monitored, mark_near_limits
from tdopf.solver.feeder.kernels.soft_pairs import solve_soft_pair
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays

_EMERGENCY_KEY_OFFSET = 1 << 32


@compile_inline
def _compute_key(arrays: PackedArrays, row: int) -> int:
    """Return a number that identifies the inequality ``row`` in any iterate, and ascends with ``row``."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    hard_count, monitored = INEQUALITIES_PER_CONTROL * len(problem.controls), iterate.monitored
    if row < hard_count + len(monitored):
        return row - hard_count if row < hard_count else monitored[row - hard_count]
    return _EMERGENCY_KEY_OFFSET + monitored[iterate.emergency_rows[row - hard_count - len(monitored)] - hard_count]


@compile_subroutine
def _save_pairs(arrays: PackedArrays) -> int:
    """Copy each inequality's key, slack and dual to the context; return their count."""
    iterate, context = unpack_arrays(arrays)[2], get_context(arrays)
    for row in range(len(iterate.slack)):
        context.previous_keys[row] = _compute_key(arrays, row)
        context.previous_pairs[row, 0], context.previous_pairs[row, 1] = iterate.slack[row], iterate.dual[row]
    return len(iterate.slack)


@compile_subroutine
def derive_pricing(arrays: PackedArrays) -> None:
    context = get_context(arrays)
    context.pricing_buffer[: unpack_arrays(arrays)[2].pricing.size] = 0
    if len(context.groups):
        write_pricing(arrays, context.groups, context.limit_table)


@compile_subroutine
def _inherit_pairs(arrays: PackedArrays, saved_count: int) -> None:
    """Restore the saved slacks and duals, and centre those of the new inequalities."""
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    keys, pairs = get_context(arrays).previous_keys, get_context(arrays).previous_pairs
    options, barrier, source = problem.options[0], get_scalars(arrays).barrier, 0
    derive_pricing(arrays)
    evaluate_inequalities(arrays)
    for row, value in enumerate(linearization.values):
        key = _compute_key(arrays, row)
        while source < saved_count and keys[source] < key:
            source += 1
        if source < saved_count and keys[source] == key:
            iterate.slack[row], iterate.dual[row] = pairs[source, 0], pairs[source, 1]
        elif barrier * iterate.pricing[SOFTNESS, row]:
            bounded = max(value, -2 * iterate.pricing[REACH, row])
            iterate.slack[row], iterate.dual[row] = solve_soft_pair(bounded, iterate.pricing[SOFTNESS, row], barrier)
        else:
            iterate.slack[row] = max(abs(value), options.monitored_distance_pu)
            iterate.dual[row] = barrier / iterate.slack[row]


@compile_in_place
def add_near_limits(arrays: PackedArrays) -> None:
    """Make the marked limits, and all others that could soon bind, the inequalities."""
    _, problem, iterate, _, work = unpack_arrays(arrays)
    mark_near_limits(arrays, True)
    context, saved_count, is_monitored = get_context(arrays), _save_pairs(arrays), work.is_monitored
    emergency_keys = context.previous_keys[saved_count - len(iterate.emergency_rows) : saved_count]
    for key in emergency_keys:
        is_monitored[key - _EMERGENCY_KEY_OFFSET] = True
    monitored, count = context.index_buffer[0], 0
    for limit in range(len(is_monitored)):
        if is_monitored[limit]:
            monitored[count], count = limit, count + 1
    resize_inequalities(arrays, count, len(emergency_keys))
    hard_count = INEQUALITIES_PER_CONTROL * len(problem.controls)
    for index, key in enumerate(emergency_keys):
        iterate.emergency_rows[index] = hard_count + count_monitored(arrays, key - _EMERGENCY_KEY_OFFSET)
    _inherit_pairs(arrays, saved_count)


@compile_subroutine
def _add_emergency_limits(arrays: PackedArrays) -> bool:
    """Add the emergency limit of each limit whose excess approaches it; return whether there was one."""
    _, problem, iterate, _, _ = unpack_arrays(arrays)
    context, saved_count, previous_count = get_context(arrays), _save_pairs(arrays), len(iterate.emergency_rows)
    fraction, source, count = problem.options[0].monitored_emergency_fraction, saved_count - previous_count, 0
    for row, limit in enumerate(iterate.monitored, INEQUALITIES_PER_CONTROL * len(problem.controls)):
        is_kept = source < saved_count and context.previous_keys[source] == _EMERGENCY_KEY_OFFSET + limit
        excess = iterate.pricing[SOFTNESS, row] * iterate.dual[row]
        if is_kept or excess > fraction * iterate.pricing[EMERGENCY_GAP, row]:
            context.index_buffer[1, count] = row
            source, count = source + is_kept, count + 1
    resize_inequalities(arrays, len(iterate.monitored), count)
    _inherit_pairs(arrays, saved_count)
    return count > previous_count


@compile_in_place
def revise_pricing(arrays: PackedArrays, revision: int) -> None:
    """Adapt the bands to the excesses, and add the emergency limits that could bind."""
    groups, barrier = get_context(arrays).groups, get_scalars(arrays).barrier
    status = get_scalars(arrays).shedding_status
    is_discounted = status >= SheddingStatus.DISCOUNTED.value and status % 2 == 1
    while revise_bands(arrays, groups, barrier, revision, is_discounted) and _add_emergency_limits(arrays):
        revision = min(revision, Revision.RAISE.value)
