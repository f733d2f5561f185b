"""The ramp limits between consecutive intervals."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.capability import compute_active_power_range
from tdopf.model.transmission import Generators
from tdopf.model.unit_ranges import list_unit_ranges, narrow_ranges_to_units
from tdopf.solver.plan.chains import RowGroup

_INTERIOR_FRACTION = 1e-3  # Of its reach: by this much a ramp that the ranges force is widened.


def resolve_ramps(
    tables: Sequence[Generators], ramp_mw_per_hour: FloatArray, duration_hours: FloatArray
) -> tuple[list[Generators], FloatArray]:
    """Return each interval's generators, and the MW [interval - 1, generator] by which they may move into the next.

    Ramps alone never make a horizon infeasible, as in ``apply_ramp_limits``. A generator that returns starts from 0 MW,
    and ramps toward its minimum load. One that cannot reach any other range moves as fast as it must. A limit that
    cannot bind is infinite.
    """
    tables = [_divide_units(each, np.isfinite(ramp_mw_per_hour)) for each in tables]
    reach_mw = duration_hours[:-1, None] * ramp_mw_per_hour
    lowest, highest = _get_output_range(tables[0])
    for index, reach in enumerate(reach_mw, 1):
        table, was_fixed = tables[index], lowest == highest
        own_lowest, own_highest = _get_output_range(table)
        is_starting = was_fixed & table.in_service & (own_lowest < own_highest)
        is_starting &= (own_lowest > (highest + reach).clip(0)) | (own_highest < (lowest - reach).clip(max=0))
        if is_starting.any():
            start_mw = np.clip(own_lowest, lowest - reach, highest + reach)
            own_lowest, own_highest = np.where(is_starting, start_mw, [own_lowest, own_highest])
            p_min_mw, p_max_mw = np.where(is_starting, start_mw, [table.p_min_mw, table.p_max_mw])
            tables[index] = replace(table, p_min_mw=p_min_mw, p_max_mw=p_max_mw)
        with np.errstate(invalid="ignore"):
            gap = np.fmax(own_lowest - highest, lowest - own_highest)
            reach[:] = np.fmax(reach, gap + _INTERIOR_FRACTION * reach)
            can_bind = table.in_service & (reach < np.fmax(own_highest - lowest, highest - own_lowest))
        reach[~can_bind] = np.inf
        lowest, highest = np.maximum(own_lowest, lowest - reach), np.minimum(own_highest, highest + reach)
    return tables, reach_mw


def narrow_ranges(generators: Generators, center_mw: FloatArray, margin_mw: FloatArray) -> Generators:
    """Return ``generators`` within ``margin_mw`` of their outputs that are nearest to ``center_mw``, unless NaN."""
    lowest, highest = generators.p_min_mw, generators.p_max_mw
    center_mw = center_mw.clip(lowest, highest)
    return replace(
        generators, p_min_mw=np.fmax(lowest, center_mw - margin_mw), p_max_mw=np.fmin(highest, center_mw + margin_mw)
    )


def build_ramp_rows(reach_pu: FloatArray, members_per_interval: int = 1) -> RowGroup:
    """Return the rows of ``reach_pu`` [device, interval - 1]. A device's output is the sum of an interval's members."""
    pattern = np.tile(np.diff(np.eye(reach_pu.shape[1] + 1), axis=0), members_per_interval)
    return RowGroup(pattern, np.ones((len(reach_pu), pattern.shape[1])), -reach_pu, reach_pu)


def _get_output_range(generators: Generators) -> FloatArray:
    return np.where(generators.in_service, compute_active_power_range(generators), 0.0)


def _divide_units(generators: Generators, has_ramp: BoolArray) -> Generators:
    """Divide the range of each unit with a ramp limit among its machines, as a chain's members are independent."""
    units = list(list_unit_ranges(generators))
    divided = tuple(unit for unit in units if has_ramp[unit.generator_index].any())
    if not divided:
        return generators
    p_mw = generators.p_min_mw.copy()
    for unit in divided:
        lowest, highest = generators.p_min_mw[unit.generator_index], generators.p_max_mw[unit.generator_index]
        fraction = ((unit.p_min_mw + unit.p_max_mw) / 2 - lowest.sum()) / ((highest - lowest).sum() or 1.0)
        p_mw[unit.generator_index] = lowest + fraction * (highest - lowest)
    narrowed = narrow_ranges_to_units(replace(generators, unit_ranges=divided), p_mw)
    return replace(narrowed, unit_ranges=tuple(unit for unit in units if not has_ramp[unit.generator_index].any()))
