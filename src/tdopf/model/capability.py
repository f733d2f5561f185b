"""The operating region of each generator: its P and Q ranges, its capability curve and its fixed power factor."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.transmission import Generators, UnitRange

_TOLERANCE_MVAR = 1e-9


def compute_capability_lines(generators: Generators) -> tuple[FloatArray, FloatArray]:
    """Return the slope and intercept, [generator, (minimum, maximum)], of the curve's Mvar limits against MW.

    A generator without a curve has zero slopes and infinite intercepts.
    """
    count = len(generators.bus_index)
    slope, intercept = np.zeros((count, 2)), np.tile([-np.inf, np.inf], (count, 1))
    if (curve := generators.capability_curve) is not None:
        rows = curve[:, 0] != curve[:, 1]
        first_mw, second_mw, first_mvar, second_mvar = np.split(curve[rows], [1, 2, 4], axis=1)
        with np.errstate(invalid="ignore"):
            slope[rows] = (second_mvar - first_mvar) / (second_mw - first_mw)
            intercept[rows] = first_mvar - slope[rows] * first_mw
    return slope, intercept


@np.errstate(all="ignore")
def compute_active_power_range(generators: Generators) -> tuple[FloatArray, FloatArray]:
    """Return the lowest and highest MW at which some reactive power meets every limit.

    If there is no such point, ``lowest <= highest`` is false.
    """
    if generators.capability_curve is None and generators.q_per_p is None and not generators.curve_points:
        return generators.p_min_mw, generators.p_max_mw
    slope, intercept = compute_capability_lines(generators)
    lower = [(np.zeros(len(slope)), generators.q_min_mvar), (slope[:, 0], intercept[:, 0])]
    upper = [(np.zeros(len(slope)), generators.q_max_mvar), (slope[:, 1], intercept[:, 1])]
    if generators.q_per_p is not None:
        is_free, ratio = np.isnan(generators.q_per_p), np.nan_to_num(generators.q_per_p)
        lower.append((ratio, np.where(is_free, -np.inf, 0.0)))
        upper.append((ratio, np.where(is_free, np.inf, 0.0)))
    lowest, highest = generators.p_min_mw, generators.p_max_mw
    for lower_slope, lower_intercept in lower:
        for upper_slope, upper_intercept in upper:
            # The lower line is below the upper one where coefficient * p_mw <= gap.
            coefficient, gap = lower_slope - upper_slope, upper_intercept - lower_intercept + _TOLERANCE_MVAR
            lowest = np.where(coefficient < 0, np.maximum(lowest, gap / coefficient), lowest)
            highest = np.where(coefficient > 0, np.minimum(highest, gap / coefficient), highest)
            lowest = np.where((np.abs(coefficient) > 0) | (gap >= 0), lowest, np.nan)
    return lowest, highest


def compute_curve_range(points: FloatArray) -> tuple[float, float]:
    """Return the range of MW of the polygon ``points``, which extends towards zero but not away from it."""
    return min(points[0, 0], 0.0), max(points[-1, 0], 0.0)


def interpolate_curve(points: FloatArray, p_mw: FloatArray | float) -> FloatArray:
    """Return (Qmin, Qmax) of the polygon ``points`` [point, (P, Qmin, Qmax)] at ``p_mw``."""
    return np.array([np.interp(p_mw, points[:, 0], points[:, column]) for column in (1, 2)])


def compute_curve_slopes(points: FloatArray, p_mw: FloatArray | float) -> FloatArray:
    """Return the derivatives of ``interpolate_curve``."""
    change = np.diff(points, axis=0)
    return np.pad(change[:, 1:] / change[:, :1], ((1, 1), (0, 0)))[np.searchsorted(points[:, 0], p_mw)].T


def clip_curve(points: FloatArray, p_min: float, p_max: float) -> FloatArray:
    """Return the points of the polygon's part from ``p_min`` to ``p_max``."""
    power = np.unique([p_min, *np.clip(points[:, 0], p_min, p_max), p_max])
    return np.column_stack([power, *interpolate_curve(points, power)])


def compute_reactive_extent(points: FloatArray, p_min: float, p_max: float) -> tuple[float, float]:
    """Return the lowest and highest Q of the polygon ``points`` from ``p_min`` to ``p_max``."""
    _, lower, upper = clip_curve(points, p_min, p_max).T
    return lower.min(), upper.max()


def list_moved_curves(model: Generators, generators: Generators) -> dict[int, FloatArray]:
    """Return the polygon of each generator in service whose range of P leaves that in ``model``."""
    is_moved = generators.in_service & ((generators.p_min_mw < model.p_min_mw) | (generators.p_max_mw > model.p_max_mw))
    return {row: points for row, points in (model.curve_points or {}).items() if is_moved[row]}


def extend_reactive_ranges(model: Generators, generators: Generators) -> Generators:
    """Give each generator of ``list_moved_curves`` the range of Q that its polygon has in its range of P.

    If that can exceed a limit on the apparent power of its terminal or unit, Q gets what the range of P leaves.
    """
    if not (curves := list_moved_curves(model, generators)):
        return generators
    # Signed, so that both sides are upper limits.
    own_mvar = np.array([-generators.q_min_mvar, generators.q_max_mvar])
    limits_mvar = own_mvar.copy()
    for row, points in curves.items():
        power, lower, upper = clip_curve(points, generators.p_min_mw[row], generators.p_max_mw[row]).T
        limits_mvar[:, row] = -lower.min(), upper.max()
        limit_mva = np.inf if generators.terminal_limit_mva is None else generators.terminal_limit_mva[row]
        if np.hypot(power, [lower, upper]).max() > limit_mva:
            limits_mvar[:, row] = limits_mvar[:, row].clip(max=_compute_reactive_margin(limit_mva, power))
    reserved_mvar = np.minimum(own_mvar, limits_mvar)
    unit_ranges = {int(unit.generator_index[0]): unit for unit in generators.unit_ranges or ()}
    for unit in generators.unit_limits or ():
        rows = unit.generator_index[generators.in_service[unit.generator_index]]
        if unit.is_active_power or not (moved := [row for row in rows if row in curves]):
            continue
        margin_mvar = _compute_reactive_margin(unit.limit_mva, sum_active_ranges(generators, rows, unit_ranges))
        for limits, reserved in zip(limits_mvar, reserved_mvar, strict=True):
            extension, available = limits[moved] - reserved[moved], max(margin_mvar - reserved[rows].sum(), 0.0)
            if extension.sum() > available:
                limits[moved] = reserved[moved] + extension * available / extension.sum()
    return replace(generators, q_min_mvar=-limits_mvar[0], q_max_mvar=limits_mvar[1])


def _compute_reactive_margin(limit_mva: float, p_mw: FloatArray) -> float:
    return float(np.sqrt(max(limit_mva**2 - np.square(p_mw).max(), 0.0)))


def sum_active_ranges(generators: Generators, rows: IndexArray, unit_ranges: dict[int, UnitRange]) -> FloatArray:
    """Return the lowest and highest total MW of ``rows``, which are the machines in service of one unit."""
    range_mw = np.array([generators.p_min_mw[rows], generators.p_max_mw[rows]])
    for row in rows.tolist():
        if unit := unit_ranges.get(row):  # By its first machine.
            is_member = np.isin(rows, unit.generator_index)
            total_mw = np.clip([unit.p_min_mw, unit.p_max_mw], *range_mw[:, is_member].sum(axis=1))
            return total_mw + range_mw[:, ~is_member].sum(axis=1)
    return range_mw.sum(axis=1)
