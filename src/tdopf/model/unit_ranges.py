"""What the bounds on a unit's total power imply for a subset of its machines."""

from collections.abc import Iterable, Iterator
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.transmission import Generators, UnitRange


def list_unit_ranges(generators: Generators, is_selected: BoolArray | None = None) -> Iterator[UnitRange]:
    """Yield the range of each unit's machines in service that ``is_selected``, within the sum of their own ranges.

    Its other machines in service may have any output in their ranges.
    """
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    for unit in generators.unit_ranges or ():
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        rows, others = (rows, rows[:0]) if is_selected is None else (rows[is_selected[rows]], rows[~is_selected[rows]])
        if len(rows):
            remainder_mw = np.array([unit.p_min_mw, unit.p_max_mw]) - range_mw[::-1, others].sum(axis=1)
            yield UnitRange(rows, *np.clip(remainder_mw, *range_mw[:, rows].sum(axis=1)).tolist())


def get_unit_capacity(unit: UnitRange) -> float:
    """Return the MW that the output and the reserve of ``unit`` may reach together."""
    return unit.p_max_mw if unit.capacity_mw is None else max(unit.capacity_mw, unit.p_max_mw)


def limit_sum(values: FloatArray, total: float) -> FloatArray:
    """Scale the nonnegative ``values``, which can be infinite, down to a sum of ``total``."""
    if values.sum() <= (total := max(total, 0.0)):
        return values
    weights = np.nan_to_num(values, posinf=total)
    return weights * (total / (weights.sum() or 1.0))


def limit_unit_reserves(
    units: Iterable[UnitRange], p_mw: FloatArray, reserve_mw: FloatArray, is_running: BoolArray
) -> FloatArray:
    """Return ``reserve_mw`` [(upward, downward), generator] within the range of each unit's running machines."""
    reserve_mw = reserve_mw.copy()
    for unit in units:
        rows = unit.generator_index[is_running[unit.generator_index]]
        total_mw = p_mw[unit.generator_index].sum()
        reserve_mw[0, rows] = limit_sum(reserve_mw[0, rows], unit.p_max_mw - total_mw)
        reserve_mw[1, rows] = limit_sum(reserve_mw[1, rows], total_mw - unit.p_min_mw)
    return reserve_mw


def narrow_ranges_to_units(generators: Generators, p_mw: FloatArray) -> Generators:
    """Narrow the machines' ranges around their outputs ``p_mw``, until every dispatch in them meets ``unit_ranges``."""
    range_mw, sign = np.array([generators.p_max_mw, generators.p_min_mw]), np.array([[1], [-1]])
    p_mw = p_mw.clip(generators.p_min_mw, generators.p_max_mw)
    own_mw = sign * (range_mw - p_mw)
    reserve_mw = limit_unit_reserves(list_unit_ranges(generators), p_mw, own_mw, generators.in_service)
    p_max_mw, p_min_mw = np.where(reserve_mw < own_mw, p_mw + sign * reserve_mw, range_mw)
    return replace(generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw, unit_ranges=None)


def assign_required_outputs(generators: Generators, bus_island: IntegerArray) -> Generators:
    """Move the bounds of machines away from 0 MW by what their unit must generate, or consume, in their island."""
    range_mw, island = np.array([generators.p_min_mw, generators.p_max_mw]), bus_island[generators.bus_index]
    for label in {label for unit in generators.unit_ranges or () for label in island[unit.generator_index]}:
        for unit in list_unit_ranges(generators, island == label):
            lowest_mw, highest_mw = range_mw[:, rows := unit.generator_index]
            if unit.p_min_mw > 0:
                range_mw[0, rows] = limit_sum(highest_mw.clip(0), unit.p_min_mw)
            elif unit.p_max_mw < 0:
                range_mw[1, rows] = -limit_sum(-lowest_mw.clip(max=0), -unit.p_max_mw)
    return replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1])
