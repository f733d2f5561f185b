"""Divides a feeder's duties among its batteries, so that each has the energy for its share."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.grid import FeederConditions
from tdopf.model.plan import Batteries
from tdopf.solver.feeder.duty import DutyFinder
from tdopf.solver.feeder.model.formulation import Formulation
from tdopf.solver.plan.storage import compute_floors, trace_safest_schedule

_DIVISION_LIMIT = 4  # Each division solves the feeder in every interval with a duty.
_TOLERANCE_MW = 1e-6


def assign_duties(
    finder: DutyFinder,
    intervals: Sequence[tuple[Formulation, FeederConditions]],
    is_battery: BoolArray,
    batteries: Batteries,
    duration_hours: FloatArray,
) -> FloatArray:
    """Return the lowest MW [interval, battery]. ``batteries`` has their own ranges, and ``is_battery`` is per DER.

    The feeder is solved again while a battery lacks the energy for its share, or charges during another one's duty.
    """
    range_mw = np.array([batteries.p_min_mw, batteries.p_max_mw])
    lowest_mw, indices = batteries.p_min_mw.copy(), np.flatnonzero([each.in_service for _, each in intervals])
    for _ in range(_DIVISION_LIMIT):
        limited = [
            (intervals[index][0], _replace_ranges(intervals[index][1], is_battery, range_mw[:, index]))
            for index in indices.tolist()
        ]
        for index, lowest_kw in zip(indices, finder.find_lowest_outputs(limited), strict=True):
            lowest_mw[index] = lowest_kw[is_battery] / 1e3
        has_duty = lowest_mw > _TOLERANCE_MW
        if lowest_mw.shape[1] == 1 or not has_duty.any():
            break
        safest_mw = trace_safest_schedule(
            replace(batteries, p_min_mw=lowest_mw),
            duration_hours,
            compute_floors(batteries, duration_hours, duration_hours[0]),
        )
        is_charging = has_duty.any(axis=1, keepdims=True) & (lowest_mw < np.minimum(range_mw[1], 0) - _TOLERANCE_MW)
        is_short = has_duty & (safest_mw < lowest_mw - _TOLERANCE_MW) & ~is_charging.any(axis=1, keepdims=True)
        if not (indices := np.flatnonzero((is_charging | is_short).any(axis=1))).size:
            break
        range_mw[1] = np.where(is_short, np.maximum(safest_mw, range_mw[0]), range_mw[1])
        range_mw[0] = np.where(has_duty.any(axis=1, keepdims=True), np.clip(0.0, *range_mw), range_mw[0])
    return lowest_mw


def limit_curtailment(
    finder: DutyFinder,
    intervals: Sequence[tuple[Formulation, FeederConditions]],
    is_battery: BoolArray,
    battery_mw: FloatArray,
) -> FloatArray:
    """Return the lowest MW [interval in service, DER] while the batteries are at their lowest, ``battery_mw``."""
    fixed = [
        (formulation, _replace_ranges(conditions, is_battery, np.array([p_mw, p_mw])))
        for (formulation, conditions), p_mw in zip(intervals, battery_mw, strict=True)
        if conditions.in_service
    ]
    return np.array(finder.find_lowest_outputs(fixed)) / 1e3


def _replace_ranges(conditions: FeederConditions, is_battery: BoolArray, range_mw: FloatArray) -> FeederConditions:
    range_kw = np.array([conditions.der_p_min_kw, conditions.der_p_max_kw])
    range_kw[:, is_battery] = 1e3 * range_mw
    return replace(conditions, der_p_min_kw=range_kw[0], der_p_max_kw=range_kw[1])
