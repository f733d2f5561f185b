"""The bands of the priced excesses; docs/reference/degraded-results.md defines the cost.

A group of limits whose excesses have the Euclidean norm ``r``, in their units, costs
``unit_cost * (r**2 / (2 * band) + band_cost)``. The band is a power of four, or 0 while the limits hold.
It is a discrete variable of the problem: in one band the penalty is quadratic and separable, which suits Newton's
method, and the minimum over the bands rises by about ``unit_cost / min(max(r, 1), largest_discount)`` per unit.
"""

import math
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from tdopf.solver.feeder.kernels.inequalities import evaluate_inequalities
from tdopf.solver.feeder.kernels.layout import (
    EMERGENCY_GAP,
    INEQUALITIES_PER_CONTROL,
    REACH,
    SOFTNESS,
    UNIT,
    Record,
    RecordArray,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.limits import count_monitored
from tdopf.solver.feeder.kernels.soft_pairs import solve_soft_pair
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import accumulate_sum

LOWER_VOLTAGE, UPPER_VOLTAGE, CURRENT_LIMIT = range(KIND_COUNT := 3)
# The normal limits of each kind, then the emergency limits. Without those groups, they are constraints.
GROUP_COUNT = 2 * KIND_COUNT
GROUP = np.dtype(
    [
        ("band", np.float64),
        ("unit_cost", np.float64),  # Divided by Problem.limit_weight, like the duals.
        ("largest_discount", np.float64),  # A power of two.
        ("smallest_unit", np.float64),  # A first excess is sized for a limit with this unit. It may be infinite.
        ("smallest_band", np.float64),  # Its root is the discount that even a first excess has.
        ("start", np.int32),  # The group's inequalities.
        ("end", np.int32),
        ("is_constraint", np.bool_),  # Its band stays 0, whatever its duals.
    ],
    align=True,
)
_SMALLEST_BAND = 1e-7  # A smaller band's excess is within the primal tolerance, in any limit's unit.


class Revision(IntEnum):
    """Which changes ``revise_bands`` makes."""

    START = 0  # Raise the band of a gross excess, which the duals do not show yet.
    RAISE = 1  # Raise a band whose duals are too large.
    ADAPT = 2  # Also lower a band whose excess has shrunk, and release limits. Unlike the others, it can cycle.


@compile_inline
def _compute_ideal_band(group: Record, norm: float) -> float:
    return norm * min(max(norm, 1.0), group.largest_discount)


@compile_inline
def _compute_band_cost(group: Record) -> float:
    """Return the constant with which two adjacent bands cost the same where the ideal band is their geometric mean."""
    band, last = group.band, group.largest_discount**2
    return min(band, 1.0) / 2 + 0.375 * math.log2(min(max(band, 1.0), last)) + max(band / last - 1, 0.0) / 2


@compile_subroutine
def sum_band_costs(groups: RecordArray) -> float:
    total = 0.0
    for group in groups:
        total += group.unit_cost * _compute_band_cost(group)
    return total


@compile_subroutine
def _apply_band(arrays: PackedArrays, group: Record) -> None:
    pricing = unpack_arrays(arrays)[2].pricing
    norm = max(min(group.band, math.sqrt(group.band)), group.band / group.largest_discount)
    # Beyond one unit, the norm also grows because more limits are exceeded.
    softness, reach = group.band / group.unit_cost, min(norm, math.sqrt(norm))
    for index in range(group.start, group.end):
        unit = pricing[UNIT, index]
        pricing[SOFTNESS, index], pricing[REACH, index] = softness * unit * unit, reach * unit


@compile_subroutine
def write_pricing(arrays: PackedArrays, groups: RecordArray, limit_table: NDArray[np.float32]) -> None:
    """Fill a zeroed ``Iterate.pricing``, and the groups' ranges. ``limit_table`` is [(UNIT, EMERGENCY_GAP), limit]."""
    network, problem, iterate, _, _ = unpack_arrays(arrays)
    pricing, rows, count = iterate.pricing, iterate.emergency_rows, len(network.voltage_scale)
    first = INEQUALITIES_PER_CONTROL * len(problem.controls)
    for index, limit in enumerate(iterate.monitored, first):
        pricing[UNIT, index], pricing[EMERGENCY_GAP, index] = limit_table[0, limit], limit_table[1, limit]
    position, end = 0, first + len(iterate.monitored)
    for kind in range(KIND_COUNT):
        normal, start, is_priced = groups[kind], end + position, len(groups) > KIND_COUNT
        normal.start = first + count_monitored(arrays, kind * count)
        normal.end = end if kind == KIND_COUNT - 1 else first + count_monitored(arrays, (kind + 1) * count)
        while position < len(rows) and rows[position] < normal.end:
            row, own = rows[position], end + position
            pricing[UNIT, own], pricing[EMERGENCY_GAP, own] = pricing[UNIT, row], pricing[EMERGENCY_GAP, row]
            pricing[EMERGENCY_GAP, row], position = np.inf, position + 1
        if is_priced:
            emergency = groups[KIND_COUNT + kind]
            emergency.start, emergency.end = start, end + position
    for group in groups:
        if group.band:
            _apply_band(arrays, group)


@compile_subroutine
def _compute_relative_price(arrays: PackedArrays, group: Record) -> float:
    """Return the norm of the group's duals over its undiscounted price. Times the band, it is the excess's norm."""
    if group.is_constraint:
        return 0.0
    iterate, total = unpack_arrays(arrays)[2], 0.0
    dual, unit = iterate.dual[group.start : group.end], iterate.pricing[UNIT, group.start : group.end]
    for index in range(len(dual)):
        total = accumulate_sum(total, (dual[index] * unit[index]) ** 2)
    return math.sqrt(total) / group.unit_cost


@compile_subroutine
def _compute_mean_weight(arrays: PackedArrays, group: Record, relative_price: float) -> float:
    """Return ``smallest_unit`` over the unit of the limits that have the group's duals, but at most 1."""
    iterate, total = unpack_arrays(arrays)[2], 0.0
    for index in range(group.start, group.end):
        total += iterate.dual[index] ** 2 * (iterate.pricing[UNIT, index] > 0)
    return min(group.smallest_unit * math.sqrt(total) / (relative_price * group.unit_cost), 1.0)


@compile_in_place
def find_largest_relative_price(arrays: PackedArrays, groups: RecordArray) -> float:
    largest = 0.0
    for group in groups:
        largest = max(largest, _compute_relative_price(arrays, group))
    return largest


@compile_subroutine
def _compute_excess_norm(arrays: PackedArrays, group: Record) -> float:
    _, _, iterate, linearization, _ = unpack_arrays(arrays)
    total = 0.0
    for index in range(group.start, group.end):
        if iterate.pricing[UNIT, index] > 0:
            total += (min(linearization.values[index], 0.0) / iterate.pricing[UNIT, index]) ** 2
    return math.sqrt(total)


@compile_subroutine
def _choose_band(arrays: PackedArrays, group: Record, barrier: float, revision: int) -> float:
    """Return the next band, before rounding. It changes only as far as both the duals and the values justify."""
    options, band = unpack_arrays(arrays)[1].options[0], group.band
    tolerance = 2 * (options.band_hysteresis if barrier < options.rounding_barrier else 1.0)
    price = _compute_relative_price(arrays, group)
    first_excess = min(options.first_excess_per_root_barrier * math.sqrt(barrier), 1.0)
    is_released = revision == Revision.ADAPT and barrier <= options.release_barrier
    if not band and price > 1:
        first_excess *= _compute_mean_weight(arrays, group, price)
    if is_released and not band and price > 1:
        return first_excess
    ratio = _compute_ideal_band(group, band * price) / band if band else price / options.holding_price_factor
    is_lowered = revision == Revision.ADAPT and band > 0 and ratio < 1 / 2
    if not (revision == Revision.START or ratio > tolerance or is_lowered):
        return band
    evaluate_inequalities(arrays)
    norm = _compute_excess_norm(arrays, group)
    if revision == Revision.START:
        return max(band, _compute_ideal_band(group, norm)) if norm > options.gross_excess else band
    if is_lowered:
        ideal = _compute_ideal_band(group, max(norm, band * price))
        return min(band, max(ideal, band / options.largest_band_decrease)) if ideal > band / 1e3 else band / 1e3
    norm = max(norm, first_excess)
    return max(band, _compute_ideal_band(group, norm if price > tolerance else min(norm, band * price)))


@compile_subroutine
def revise_bands(arrays: PackedArrays, groups: RecordArray, barrier: float, revision: int, is_discounted: bool) -> bool:
    """Move each group toward its cheapest band. Return whether an emergency limit needs monitoring.

    If ``is_discounted``, the excesses that shedding relieves have their largest discount from the first unit on.
    """
    _, problem, iterate, linearization, _ = unpack_arrays(arrays)
    for kind, group in enumerate(groups):
        band, previous = _choose_band(arrays, group, barrier, revision), group.band
        smallest = group.largest_discount**2 if is_discounted and kind != UPPER_VOLTAGE else group.smallest_band
        if band < smallest:
            band = smallest
            if band != previous:
                evaluate_inequalities(arrays)
        if band == previous or group.is_constraint or not math.isfinite(band):
            continue
        group.band = 4.0 ** round(math.log2(band) / 2) if band > _SMALLEST_BAND else 0.0
        _apply_band(arrays, group)
        if group.band > previous:
            for index in range(group.start, group.end):
                value, softness = linearization.values[index], iterate.pricing[SOFTNESS, index]
                if softness > 0:
                    iterate.slack[index], iterate.dual[index] = solve_soft_pair(value, softness, barrier)
    fraction, near_count = problem.options[0].monitored_emergency_fraction, 0
    for group in groups[:KIND_COUNT]:
        if group.band:
            start, end, pricing = group.start, group.end, iterate.pricing
            dual, softness, gap = (
                iterate.dual[start:end],
                pricing[SOFTNESS, start:end],
                pricing[EMERGENCY_GAP, start:end],
            )
            for index in range(len(dual)):
                near_count += softness[index] * dual[index] > fraction * gap[index]
    return near_count > 0
