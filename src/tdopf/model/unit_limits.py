"""The ranges that a forecast gives to generating units with several machines, and to those machines."""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import GeneratingUnit, Generators, UnitRange

_ROUNDING_TOLERANCE = 1e-9  # Relative.
_LISTED_UNIT_COUNT = 8


def resolve_units(generators: Generators, columns: dict[str, FloatArray]) -> Generators:
    """Give each unit's machines in service their own ranges, and set ``unit_ranges``. ``columns`` is per generator."""
    if not generators.units:
        return generators
    range_mw, unit_ranges = np.array([generators.p_min_mw, generators.p_max_mw]), []
    p_mw, scale = (columns.get(name, np.full(len(generators.bus_index), np.nan)) for name in ("p_mw", "scale"))
    for unit in generators.units:
        if not (is_running := generators.in_service[unit.generator_index]).any():
            continue
        rows, share = unit.generator_index[is_running], unit.share[is_running]
        running = replace(unit, share=share / share.sum(), machine_limits_mw=unit.machine_limits_mw[:, is_running])
        terminal_mw = np.inf if generators.terminal_limit_mw is None else generators.terminal_limit_mw[rows]
        factor = np.nan_to_num(scale[rows], nan=1.0)
        highest_mw, total_mw = _compute_available_power(running, p_mw[rows], factor, terminal_mw)
        least_mw = np.maximum(running.machine_limits_mw[0].clip(min(unit.p_min_mw, 0)), -terminal_mw)
        range_mw[:, rows] = np.minimum(least_mw, highest_mw), highest_mw
        # A unit that can stop does not have to generate for a machine that the forecast makes consume.
        lowest_mw = unit.p_min_mw if unit.p_min_mw > 0 else min(unit.p_min_mw, highest_mw.clip(max=0).sum())
        unit_ranges.append(UnitRange(rows, float(min(lowest_mw, total_mw)), total_mw))
    return replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1], unit_ranges=tuple(unit_ranges))


def _compute_available_power(
    unit: GeneratingUnit, p_mw: FloatArray, scale: FloatArray, terminal_mw: FloatArray | float
) -> tuple[FloatArray, float]:
    """Return the maximum of each machine, and that of their sum. ``p_mw`` is NaN where the forecast has none.

    The unit has the largest ``scale`` of its machines, up to 1. A machine with less, or with a ``p_mw``, has that as
    its own maximum. The unit exceeds its maximum only by a ``scale`` above 1, or if the ``p_mw`` add up to more.
    """

    def scale_maximum(factor: FloatArray, maximum_mw: FloatArray) -> FloatArray:
        return factor * np.where(factor == 0, 0.0, maximum_mw)  # maximum_mw can be infinite.

    is_stated, share_mw, rating_mw = ~np.isnan(p_mw), unit.share * unit.p_max_mw, unit.machine_limits_mw[1]
    unit_scale = min(scale.max(), 1.0)
    is_shared = ~is_stated & (scale >= unit_scale)
    own_mw = np.where(is_stated, p_mw, scale_maximum(scale, np.minimum(share_mw, rating_mw)))
    scaled_mw = scale_maximum(np.where(is_shared, scale, unit_scale), share_mw).sum()
    widest_mw = np.minimum(scale_maximum(scale.clip(max=1), rating_mw), np.clip(scaled_mw, 0.0, terminal_mw))
    total_mw = max(scaled_mw, min(own_mw.sum(), max(unit.p_max_mw, p_mw[is_stated].sum())))
    return np.where(is_shared, np.maximum(own_mw, widest_mw), own_mw), float(total_mw)


def apply_unit_limits(generators: Generators) -> tuple[Generators, list[str]]:
    """Narrow ``unit_ranges`` to the permanent limits; also return warnings. The machines' own ranges must be final.

    Raise ``InputError`` if a unit's least output and its ranges of reactive power exceed a limit.
    """
    if not generators.unit_limits and not generators.unit_ranges:
        return generators, []
    range_mw, problems = np.array([generators.p_min_mw, generators.p_max_mw]), []
    is_scheduled = np.zeros_like(generators.in_service) if generators.is_scheduled is None else generators.is_scheduled
    totals_mw = {
        tuple(unit.generator_index): np.clip([unit.p_min_mw, unit.p_max_mw], *range_mw[:, unit.generator_index].sum(1))
        for unit in generators.unit_ranges or ()
    }
    warnings = _describe_lowered_minima(generators, totals_mw)
    for unit in generators.unit_limits or ():
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        dispatched, scheduled_mw = rows[~is_scheduled[rows]], range_mw[1, rows[is_scheduled[rows]]].sum()
        total_mw = totals_mw.get(tuple(dispatched), range_mw[:, dispatched].sum(axis=1))
        q_mvar = max(abs(generators.q_min_mvar[rows].sum()), abs(generators.q_max_mvar[rows].sum()))
        q_mvar, symbol = (0.0, "MW") if unit.is_active_power else (q_mvar, "MVA")
        required_mva = math.hypot(np.clip(0.0, *(total_mw + scheduled_mw)), q_mvar)
        limit_mw, names = math.sqrt(max(unit.limit_mva**2 - q_mvar**2, 0.0)), _format_names(rows)
        if required_mva > unit.limit_mva * (1 + _ROUNDING_TOLERANCE):
            problems.append(
                f"{unit.label}: its machines ({names}) need {required_mva:g} {symbol} at their least output, but its "
                f"permanent limit allows {unit.limit_mva:g} {symbol}"
            )
        elif np.abs(total_mw + scheduled_mw).max() > limit_mw * (1 + _ROUNDING_TOLERANCE):
            totals_mw[tuple(dispatched)] = np.clip([-limit_mw - scheduled_mw, limit_mw - scheduled_mw], *total_mw)
            warnings.append(f"the permanent limit of {unit.label} limits the sum of {names} to {limit_mw:g} MW")
    if problems:
        raise InputError(*problems)
    warnings, unit_ranges = list(dict.fromkeys(warnings)), []
    if (omitted_count := len(warnings) - _LISTED_UNIT_COUNT) > 0:
        warnings[_LISTED_UNIT_COUNT:] = [f"{omitted_count} more units have a range other than the model's"]
    for members, (lowest_mw, highest_mw) in totals_mw.items():
        if len(members) == 1:
            range_mw[:, members[0]] = lowest_mw, highest_mw
        elif members:
            unit_ranges.append(UnitRange(np.array(members, np.int32), float(lowest_mw), float(highest_mw)))
    generators = replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1], unit_ranges=tuple(unit_ranges) or None)
    return generators, warnings


def _describe_lowered_minima(generators: Generators, totals_mw: dict[tuple[int, ...], FloatArray]) -> list[str]:
    warnings = []
    for unit in generators.units or ():
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        if len(rows) and 0 < (highest_mw := totals_mw[tuple(rows)][1]) < unit.p_min_mw * (1 - _ROUNDING_TOLERANCE):
            warnings.append(
                f"the unit of {_format_names(rows)} has {highest_mw:g} MW available, so it runs below its minimum of "
                f"{unit.p_min_mw:g} MW"
            )
    return warnings


def _format_names(rows: np.ndarray) -> str:
    return ", ".join(f"gen.{row + 1}" for row in rows)
