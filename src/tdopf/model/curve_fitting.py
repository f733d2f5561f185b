"""MATPOWER's two capability lines for a generator whose curve is a polygon."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.capability import clip_curve, interpolate_curve
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import Generators

_TOLERANCE_MVAR = 1e-4


def inscribe_capability_curve(points: FloatArray, p_min: float, p_max: float) -> tuple[float, float, list[float]]:
    """Return Qmin, Qmax and MATPOWER's curve, which lie inside the polygon of ``points`` [point, (P, Qmin, Qmax)].

    Each line is the chord between the ends of the range of P, moved inward until it crosses no corner.
    """
    power, lower, upper = clip_curve(points, p_min, p_max).T
    lower_line, upper_line = (np.interp(power, power[[0, -1]], side[[0, -1]]) for side in (lower, upper))
    lower_line += (lower - lower_line).max()
    upper_line += (upper - upper_line).min()
    if len(power) == 1 or (upper_line <= lower_line).all():
        return lower.max(), upper.min(), [0.0] * 6
    return lower.min(), upper.max(), [p_min, p_max, lower_line[0], upper_line[0], lower_line[-1], upper_line[-1]]


def fit_capability_lines(generators: Generators, solution: TransmissionSolution | None) -> Generators:
    """Replace each polygon by two lines inside it.

    If those exclude the generator's setpoint in ``solution``, its range of P ends at the corners on either side,
    or at the setpoint if the polygon has no width there.
    """
    if not generators.curve_points:
        return generators
    limits = np.array([generators.p_min_mw, generators.p_max_mw, generators.q_min_mvar, generators.q_max_mvar]).T
    curves = np.zeros((len(limits), 6)) if generators.capability_curve is None else generators.capability_curve.copy()
    for row, points in generators.curve_points.items():
        if not np.isfinite(limits[row]).all():  # The import has locked it out.
            continue
        if solution is not None and generators.in_service[row] and limits[row, 0] < limits[row, 1]:
            setpoint = solution.generator_p_mw[row], solution.generator_q_mvar[row]
            limits[row, :2] = _select_range(clip_curve(points, *limits[row, :2]), *setpoint)
        q_min, q_max, curve = inscribe_capability_curve(points, *limits[row, :2])
        limits[row, 2:], curves[row] = (max(q_min, limits[row, 2]), min(q_max, limits[row, 3])), curve
    generators = replace(generators, p_min_mw=limits[:, 0], p_max_mw=limits[:, 1], curve_points=None)
    return replace(generators, q_min_mvar=limits[:, 2], q_max_mvar=limits[:, 3], capability_curve=curves)


def _select_range(points: FloatArray, p_mw: float, q_mvar: float) -> FloatArray:
    """Return the range of P for which the lines inside ``points`` contain the setpoint."""
    corners_mw = points[:, 0]
    for range_mw in (corners_mw[[0, -1]], corners_mw[np.searchsorted(corners_mw[1:-1], p_mw) + np.arange(2)]):
        lowest, highest, curve = inscribe_capability_curve(points, *range_mw)
        if any(curve):
            lowest, highest = interpolate_curve(np.column_stack([curve[:2], curve[2::2], curve[3::2]]), p_mw)
        if lowest <= highest and lowest - _TOLERANCE_MVAR <= q_mvar <= highest + _TOLERANCE_MVAR:
            return range_mw
    return np.full(2, p_mw)
