"""Conversion between MATPOWER cost matrices and ``CostCurves``."""

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.transmission import CostCurves, Generators

_PIECEWISE_LINEAR, _POLYNOMIAL = 1, 2
_HEADER_WIDTH = 4  # model, startup, shutdown, n
# How far the maximum over the segments may lie above a breakpoint: in general, and where rounding explains it.
_RELATIVE_TOLERANCE, _ROUNDED_RELATIVE_TOLERANCE = 1e-6, 1e-2
# Cases round their breakpoints, which leaves collinear segments slightly non-convex. The rounding unit is the largest
# of these that divides every value. Values with fewer decimals may be exact, so they get no larger allowance.
_ROUNDING_UNITS = 10.0 ** -np.arange(2, 9)


def parse_generator_costs(
    gencost: FloatArray, in_service: BoolArray, problems: ProblemList
) -> tuple[CostCurves, CostCurves | None, BoolArray]:
    """Return the costs of P, those of Q unless they are absent or zero, and which generators have an invalid cost."""
    count = len(in_service)
    if len(gencost) not in (count, 2 * count) or gencost.shape[1] < _HEADER_WIDTH:
        problems.add(f"mpc.gencost has shape {gencost.shape}; expected {count} rows of 4 or more columns")
        gencost = build_quadratic_costs(*np.zeros((2, count)))
    active, reactive = gencost[:count], gencost[count:]
    active_cost, is_invalid = parse_costs(active, in_service, "gencost", problems)
    if not np.nan_to_num(reactive[:, _HEADER_WIDTH:]).any():
        return active_cost, None, is_invalid
    reactive_cost, is_reactive_invalid = parse_costs(reactive, in_service, "gencost", problems, first_row=count + 1)
    return active_cost, reactive_cost, is_invalid | is_reactive_invalid


def parse_dc_line_costs(dclinecost: FloatArray, is_used: BoolArray, problems: ProblemList) -> CostCurves:
    line_count = len(is_used)
    if len(dclinecost) != line_count or dclinecost.shape[1] < _HEADER_WIDTH:
        if dclinecost.size:
            problems.add(
                f"mpc.dclinecost has shape {dclinecost.shape}; expected {line_count} rows of 4 or more columns"
            )
        dclinecost = build_quadratic_costs(*np.zeros((2, line_count)))
    return parse_costs(dclinecost, is_used, "dclinecost", problems)[0]


def build_quadratic_costs(per_mwh: FloatArray, per_mw2h: FloatArray) -> FloatArray:
    """Return rows in the format of ``gencost``."""
    return np.column_stack(np.broadcast_arrays(_POLYNOMIAL, 0, 0, 3, per_mw2h, per_mwh, 0))


def parse_costs(
    matrix: FloatArray, is_used: BoolArray, field: str, problems: ProblemList, first_row: int = 1
) -> tuple[CostCurves, BoolArray]:
    """Convert rows in the format of ``gencost``; also return which are invalid, and therefore zero.

    An invalid row is a problem if it ``is_used``. ``field`` and ``first_row`` name it in ``problems``.
    """
    is_invalid = np.zeros(len(matrix), bool)
    polynomial = np.zeros((len(matrix), max(3, matrix.shape[1] - _HEADER_WIDTH)))
    segments: list[tuple[int, float, float]] = []
    for index, row in enumerate(matrix):
        try:
            values = _get_cost_values(row)
            if row[0] == _POLYNOMIAL:
                polynomial[index, : len(values)] = values[::-1]
            else:
                segments.extend((index, *line) for line in _compute_segments(values[0::2], values[1::2]))
        except ValueError as error:
            is_invalid[index] = True
            if is_used[index]:
                problems.add(f"{field} {first_row + index}: {error}")
    width = np.nonzero(polynomial)[1].max(initial=2) + 1
    owner, slope, intercept = np.array(segments, float).reshape(-1, 3).T
    return CostCurves(polynomial[:, :width].copy(), owner.astype(np.int32), slope.copy(), intercept.copy()), is_invalid


def _get_cost_values(row: FloatArray) -> FloatArray:
    model, count, available_count = row[0], float(row[3]), len(row) - _HEADER_WIDTH
    if model not in (_PIECEWISE_LINEAR, _POLYNOMIAL):
        raise ValueError(f"model is {model:g}; expected 1 (piecewise linear) or 2 (polynomial)")
    value_count = count if model == _POLYNOMIAL else 2 * count
    if not (count.is_integer() and 0 <= value_count <= available_count):
        raise ValueError(f"n is {count:g}, but the row has {available_count} cost values")
    values = row[_HEADER_WIDTH : _HEADER_WIDTH + int(value_count)]
    if not np.isfinite(values).all():
        raise ValueError(f"the cost values {values.tolist()} are not all finite")
    return values


def _compute_segments(power: FloatArray, cost: FloatArray) -> list[tuple[float, float]]:
    """Return the slope and intercept of each segment. As in MATPOWER, the cost is the maximum over these lines."""
    if len(power) < 2 or np.any(np.diff(power) <= 0):
        raise ValueError(f"the breakpoints {power.tolist()} MW must be two or more increasing values")
    slope = np.diff(cost) / np.diff(power)
    intercept = cost[:-1] - slope * power[:-1]
    # Rounding both ends of a segment changes its slope by at most slope_error.
    slope_error = (_find_rounding_unit(cost) + np.abs(slope) * _find_rounding_unit(power)) / np.diff(power)
    is_convex_within_rounding = np.all(np.maximum.accumulate(slope - slope_error) <= slope + slope_error)
    excess = np.max(np.outer(power, slope) + intercept, axis=1) - cost
    tolerance = _ROUNDED_RELATIVE_TOLERANCE if is_convex_within_rounding else _RELATIVE_TOLERANCE
    if not np.all(excess <= tolerance * np.abs(cost).max()):
        raise ValueError(f"the piecewise-linear cost is not convex: its slopes are {slope.tolist()} $/MWh")
    return list(zip(slope.tolist(), intercept.tolist(), strict=True))


def _find_rounding_unit(values: FloatArray) -> float:
    multiples = values / _ROUNDING_UNITS[:, None]
    return float(_ROUNDING_UNITS[(np.abs(multiples - multiples.round()) < 1e-4).all(axis=1)].max(initial=0.0))


def build_gencost(generators: Generators) -> FloatArray:
    """Return the ``gencost`` matrix."""
    parts = [(generators.active_cost, generators.p_min_mw, generators.p_max_mw)]
    if generators.reactive_cost is not None:
        parts.append((generators.reactive_cost, generators.q_min_mvar, generators.q_max_mvar))
    return build_cost_matrix(*parts)


def build_cost_matrix(*parts: tuple[CostCurves, FloatArray, FloatArray]) -> FloatArray:
    """Return one row, padded with zeros, per element of each part: the curves, and their lower and upper bounds.

    All piecewise-linear rows have one point count, which pandapower requires.
    """
    rows = [
        _build_cost_row(curves, index, bounds)
        for curves, lower, upper in parts
        for index, bounds in enumerate(zip(lower, upper, strict=True))
    ]
    point_count = int(max((row[3] for row in rows if row[0] == _PIECEWISE_LINEAR), default=0))
    rows = [_split_last_segment(row, point_count) if row[0] == _PIECEWISE_LINEAR else row for row in rows]
    width = max(map(len, rows))
    return np.array([row + [0] * (width - len(row)) for row in rows], float)


def _split_last_segment(row: list[float], point_count: int) -> list[float]:
    """Return the same piecewise-linear cost with ``point_count`` points."""
    points = np.linspace(row[-4:-2], row[-2:], point_count - int(row[3]) + 2)
    return [*row[:3], point_count, *row[_HEADER_WIDTH:-4], *points.ravel()]


def _build_cost_row(curves: CostCurves, index: int, bounds: tuple[float, float]) -> list[float]:
    polynomial, segments = curves.polynomial[index], slice(*np.searchsorted(curves.segment_owner, (index, index + 1)))
    if segments.start == segments.stop:
        return [_POLYNOMIAL, 0, 0, len(polynomial), *polynomial[::-1]]
    if polynomial[2:].any():
        raise ValueError(f"cost row {index + 1} has both segments and a nonlinear polynomial")
    slope = curves.segment_slope[segments] + polynomial[1]
    intercept = curves.segment_intercept[segments] + polynomial[0]
    power = _compute_breakpoints(slope, intercept, bounds)
    cost = np.max(np.outer(power, slope) + intercept, axis=1)
    return [_PIECEWISE_LINEAR, 0, 0, len(power), *np.column_stack((power, cost)).ravel()]


def _compute_breakpoints(slope: FloatArray, intercept: FloatArray, bounds: tuple[float, float]) -> FloatArray:
    """Return the corners of the maximum over the lines, between two ends that enclose the finite ``bounds``."""
    corners, line = [], np.lexsort((-intercept, slope))[0]
    while (steeper := np.flatnonzero(slope - slope[line] > _RELATIVE_TOLERANCE * np.abs(slope).max())).size:
        crossing = (intercept[line] - intercept[steeper]) / (slope[steeper] - slope[line])
        corners.append(crossing.min())
        line = steeper[crossing.argmin()]
    inner = np.unique(np.round(corners, 9)).tolist()
    ends = [min(inner, default=0) - 1, max(inner, default=0) + 1, *filter(np.isfinite, bounds)]
    return np.array([min(ends), *inner, max(ends)])
