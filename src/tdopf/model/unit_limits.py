"""The division of a generating unit's limits among its machines in service."""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import Generators, TransmissionNetwork

_ROUNDING_TOLERANCE = 1e-9  # Relative.
_LISTED_UNIT_COUNT = 8


def apply_unit_limits(network: TransmissionNetwork) -> tuple[TransmissionNetwork, list[str]]:
    """Narrow the ranges of active power until their sums meet each limit; also return warnings about those.

    Each machine keeps the output at which it must run, and the same fraction of its remaining range. Raise
    ``InputError`` if those outputs and the ranges of reactive power exceed a limit.
    """
    generators, problems, warnings = network.generators, [], []
    if not generators.unit_limits:
        return network, []
    bounds_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    unit_mw = None if generators.unit_range_mw is None else generators.unit_range_mw.copy()
    for unit in generators.unit_limits:
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        names = ", ".join(f"gen.{row + 1}" for row in rows)
        q_mvar = max(abs(generators.q_min_mvar[rows].sum()), abs(generators.q_max_mvar[rows].sum()))
        q_mvar, symbol = (0.0, "MW") if unit.is_active_power else (q_mvar, "MVA")
        required_mw = np.clip(0.0, *bounds_mw[:, rows])
        if (required_mva := math.hypot(required_mw.sum(), q_mvar)) > unit.limit_mva * (1 + _ROUNDING_TOLERANCE):
            problems.append(
                f"{unit.label}: its machines ({names}) need {required_mva:g} {symbol} at their least output, but its "
                f"permanent limit allows {unit.limit_mva:g} {symbol}"
            )
            continue
        limit_mw = max(math.sqrt(max(unit.limit_mva**2 - q_mvar**2, 0.0)), abs(required_mw.sum()))
        if unit_mw is not None:
            scheduled_mw = required_mw[np.isnan(unit_mw[0, rows])].sum()
            unit_mw[:, rows] = unit_mw[:, rows].clip(-limit_mw - scheduled_mw, limit_mw - scheduled_mw)
        for sign, bound_mw in zip((-1, 1), bounds_mw, strict=True):
            if sign * bound_mw[rows].sum() > limit_mw * (1 + _ROUNDING_TOLERANCE):
                weights = np.nan_to_num(np.abs(bound_mw[rows] - required_mw), posinf=unit.limit_mva)
                bound_mw[rows] = required_mw + (sign * limit_mw - required_mw.sum()) * weights / weights.sum()
                warnings.append(f"the permanent limit of {unit.label} limits the sum of {names} to {limit_mw:g} MW")
    if problems:
        raise InputError(*problems)
    warnings = list(dict.fromkeys(warnings))
    if (omitted_count := len(warnings) - _LISTED_UNIT_COUNT) > 0:
        warnings[_LISTED_UNIT_COUNT:] = [f"{omitted_count} more permanent limits of units limit their machines"]
    generators = replace(generators, p_min_mw=bounds_mw[0], p_max_mw=bounds_mw[1], unit_range_mw=unit_mw)
    return replace(network, generators=generators), warnings


def compute_share_multiplier(total_mw: float, shares: FloatArray, limits_mw: FloatArray) -> float:
    """Return the MW per share at which the machines, within ``limits_mw`` [machine, 2], are nearest to ``total_mw``."""
    proportional_mw = total_mw / shares.sum()
    if not math.isfinite(total_mw):
        return proportional_mw
    capacity_mw = np.abs(np.clip(total_mw, *limits_mw.T))
    multipliers = np.unique(np.append(capacity_mw / shares, 0.0).clip(abs(proportional_mw)))
    sums_mw = np.minimum(np.outer(multipliers, shares), capacity_mw).sum(axis=1)
    return math.copysign(np.interp(abs(total_mw), sums_mw, multipliers), total_mw)


def _is_dispatched(generators: Generators) -> BoolArray:
    return generators.in_service & (True if generators.is_scheduled is None else ~generators.is_scheduled)


def restore_unit_minima(generators: Generators, shares_mw: FloatArray) -> Generators:
    """Add what a machine's ``p_min_mw`` lacks of ``shares_mw`` to the other machines', within their ranges."""
    if (units := generators.unit_shares) is None:
        return generators
    p_min_mw, is_dispatched = generators.p_min_mw.copy(), _is_dispatched(generators)[units.generator_index]
    # A unit that can stop does not have to generate for a machine that consumes.
    highest_mw = np.where(shares_mw > 0, generators.p_max_mw, generators.p_max_mw.clip(max=0))
    for unit in np.unique(units.unit_index[is_dispatched & (p_min_mw < shares_mw)[units.generator_index]]):
        rows = units.generator_index[is_dispatched & (units.unit_index == unit)]
        lowered_rows = rows[p_min_mw[rows] < shares_mw[rows]]
        deficit_mw = (shares_mw[lowered_rows] - p_min_mw[lowered_rows]).sum()
        headroom_mw = (highest_mw[rows] - p_min_mw[rows]).clip(0, deficit_mw)
        p_min_mw[rows] += headroom_mw * (deficit_mw / max(headroom_mw.sum(), deficit_mw))
    return replace(generators, p_min_mw=np.minimum(p_min_mw, generators.p_max_mw))


def record_undivided_ranges(
    model: Generators, generators: Generators, p_mw: FloatArray | float = np.nan, scale: FloatArray | float = np.nan
) -> Generators:
    """Set ``undivided_range_mw`` and ``unit_range_mw`` of the forecast's ``generators``.

    A unit has the largest ``scale`` of its machines, up to 1. One with less, or with a ``p_mw``, keeps its maximum.
    """
    if (units := generators.unit_shares) is None:
        return generators
    rows, range_mw = units.generator_index, np.array([generators.p_min_mw, generators.p_max_mw])
    is_shared = (generators.in_service & np.isnan(p_mw))[rows]
    factor = np.broadcast_to(np.nan_to_num(scale, nan=1.0), len(generators.in_service))[rows]
    unit_factor = np.zeros(len(rows))
    np.maximum.at(unit_factor, units.unit_index[is_shared], factor[is_shared])
    unit_factor = unit_factor[units.unit_index].clip(max=1)
    is_shared &= factor >= unit_factor

    def sum_by_unit(values_mw: FloatArray) -> FloatArray:
        return np.bincount(units.unit_index, values_mw).astype(float)[units.unit_index]

    unit_mw = np.full_like(range_mw, np.nan)
    unit_mw[:, rows] = [sum_by_unit(bound_mw[rows]) for bound_mw in np.where(generators.in_service, range_mw, 0)]
    model_mw = np.where(unit_factor > 0, model.p_max_mw[rows], 0)
    scaled_mw = sum_by_unit(np.where(is_shared, factor, unit_factor) * model_mw)
    unit_mw[1, rows] = np.where(scaled_mw > 0, np.maximum(unit_mw[1, rows], scaled_mw), unit_mw[1, rows])
    terminal_mw = np.inf if generators.terminal_limit_mw is None else generators.terminal_limit_mw[rows]
    for sign, bound_mw, machine_mw in zip((-1, 1), range_mw, units.machine_limits_mw.T, strict=True):
        own_mw = sign * bound_mw[rows]
        rating_mw = np.nan_to_num(sign * machine_mw) * (factor.clip(max=1) if sign > 0 else 1)
        available_mw = scaled_mw if sign > 0 else -unit_mw[0, rows]
        widest_mw = np.maximum(own_mw, np.minimum(available_mw.clip(0), np.minimum(rating_mw, terminal_mw)))
        bound_mw[rows] = sign * np.where(is_shared if sign > 0 else _is_dispatched(generators)[rows], widest_mw, own_mw)
    return replace(generators, undivided_range_mw=range_mw, unit_range_mw=unit_mw)


def divide_within_windows(generators: Generators, window_mw: FloatArray) -> Generators:
    """Divide each unit's range again, so that its machines stay within their ramp limits if they can.

    ``window_mw`` is [(minimum, maximum), generator], and NaN for an unknown origin.
    """
    units, unit_mw = generators.unit_shares, generators.unit_range_mw
    if units is None or unit_mw is None or generators.undivided_range_mw is None:
        return generators
    range_mw, undivided_mw = np.array([generators.p_min_mw, generators.p_max_mw]), generators.undivided_range_mw
    reachable_mw = np.where(np.isnan(window_mw), undivided_mw, np.clip(window_mw, *undivided_mw))
    for unit in np.unique(units.unit_index[np.isfinite(window_mw[0, units.generator_index])]):
        rows = units.generator_index[(units.unit_index == unit) & generators.in_service[units.generator_index]]
        if not len(rows) or not np.isfinite(range_mw[:, rows]).all():
            continue
        for side, sign in ((1, 1), (0, -1)):
            # In ascending order: the opposite bound, then the near and the far end of the window.
            levels_mw = sign * np.array([range_mw[1 - side], reachable_mw[1 - side], reachable_mw[side]])[:, rows]
            if side == 1 and levels_mw[2].sum() >= levels_mw[0].sum():  # The others can supply the unit's minimum.
                levels_mw[0] = levels_mw[:2].min(axis=0)
            levels_mw, total_mw = np.maximum.accumulate(levels_mw), sign * unit_mw[side, rows[0]]
            range_mw[side, rows] = [sign * np.interp(total_mw, levels_mw.sum(axis=1), each) for each in levels_mw.T]
    return replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1], undivided_range_mw=reachable_mw)
