"""The operating region of each generator: its P and Q ranges, its capability curve and its fixed power factor."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import Generators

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
    if generators.capability_curve is None and generators.q_per_p is None:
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


def inscribe_capability_curve(points: FloatArray, p_min: float, p_max: float) -> tuple[float, float, list[float]]:
    """Return Qmin, Qmax and MATPOWER's curve, which lie inside the polygon of ``points`` [point, (P, Qmin, Qmax)].

    Each line is the chord between the ends of the range of P, moved inward until it crosses no corner.
    """
    power = np.unique([p_min, *np.clip(points[:, 0], p_min, p_max), p_max])
    lower, upper = (np.interp(power, points[:, 0], points[:, column]) for column in (1, 2))
    lower_line, upper_line = (np.interp(power, power[[0, -1]], side[[0, -1]]) for side in (lower, upper))
    lower_line += (lower - lower_line).max()
    upper_line += (upper - upper_line).min()
    if len(power) == 1 or (upper_line <= lower_line).all():
        return lower.max(), upper.min(), [0.0] * 6
    return lower.min(), upper.max(), [p_min, p_max, lower_line[0], upper_line[0], lower_line[-1], upper_line[-1]]
