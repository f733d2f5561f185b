"""Conversion between a MATPOWER ``gencost`` matrix and the cost arrays of ``Generators``."""

import numpy as np

from tdopf.formats.tables.problems import ProblemList
from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.model.transmission import Generators

_PIECEWISE_LINEAR, _POLYNOMIAL = 1, 2
_HEADER_WIDTH = 4  # model, startup, shutdown, n
# Published cases round their breakpoints, which leaves collinear segments slightly non-convex.
_CONVEXITY_TOLERANCE = 1e-6


def parse_costs(
    gencost: FloatArray, generator_count: int, problems: ProblemList
) -> tuple[FloatArray, IndexArray, FloatArray, FloatArray]:
    """Return ``cost_polynomial``, ``segment_generator``, ``segment_slope`` and ``segment_intercept``."""
    if len(gencost) not in (generator_count, 2 * generator_count) or gencost.shape[1] < _HEADER_WIDTH:
        problems.add(f"mpc.gencost has shape {gencost.shape}; expected {generator_count} rows of 4 or more columns")
        gencost = np.empty((0, _HEADER_WIDTH))
    if np.nan_to_num(gencost[generator_count:, _HEADER_WIDTH:]).any():
        problems.add(f"mpc.gencost: reactive power costs (rows after {generator_count}) are not supported")

    polynomial = np.zeros((generator_count, max(3, gencost.shape[1] - _HEADER_WIDTH)))
    segments: list[tuple[int, float, float]] = []
    for index, row in enumerate(gencost[:generator_count]):
        try:
            values = _get_cost_values(row)
            if row[0] == _POLYNOMIAL:
                polynomial[index, : len(values)] = values[::-1]
            else:
                segments.extend((index, *line) for line in _compute_segments(values[0::2], values[1::2]))
        except ValueError as error:
            problems.add(f"gencost {index + 1}: {error}")
    width = np.nonzero(polynomial)[1].max(initial=2) + 1
    generator, slope, intercept = np.array(segments, float).reshape(-1, 3).T
    return polynomial[:, :width].copy(), generator.astype(np.int32), slope.copy(), intercept.copy()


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
    if len(power) < 2 or np.any(np.diff(power) <= 0):
        raise ValueError(f"the breakpoints {power.tolist()} MW must be two or more increasing values")
    slope = np.diff(cost) / np.diff(power)
    intercept = cost[:-1] - slope * power[:-1]
    envelope = np.max(np.outer(power, slope) + intercept, axis=1)
    if not np.all(envelope - cost <= _CONVEXITY_TOLERANCE * np.abs(cost).max()):
        raise ValueError(f"the piecewise-linear cost is not convex: its slopes are {slope.tolist()} $/MWh")
    return list(zip(slope.tolist(), intercept.tolist(), strict=True))


def build_gencost(generators: Generators) -> FloatArray:
    """Return the ``gencost`` matrix, padded with zeros."""
    rows = []
    for index, polynomial in enumerate(generators.cost_polynomial):
        segments = slice(*np.searchsorted(generators.segment_generator, (index, index + 1)))
        if segments.start == segments.stop:
            rows.append([_POLYNOMIAL, 0, 0, len(polynomial), *polynomial[::-1]])
            continue
        if polynomial[2:].any():
            raise ValueError(f"generator {index + 1} has both cost segments and a nonlinear cost polynomial")
        slope = generators.segment_slope[segments] + polynomial[1]
        intercept = generators.segment_intercept[segments] + polynomial[0]
        power = _compute_breakpoints(slope, intercept, generators.p_min_mw[index], generators.p_max_mw[index])
        cost = np.max(np.outer(power, slope) + intercept, axis=1)
        rows.append([_PIECEWISE_LINEAR, 0, 0, len(power), *np.column_stack((power, cost)).ravel()])
    width = max(map(len, rows))
    return np.array([row + [0] * (width - len(row)) for row in rows], float)


def _compute_breakpoints(slope: FloatArray, intercept: FloatArray, p_min_mw: float, p_max_mw: float) -> FloatArray:
    is_corner = np.diff(slope) > _CONVEXITY_TOLERANCE * np.abs(slope).max()
    corners = np.unique(-np.diff(intercept)[is_corner] / np.diff(slope)[is_corner])
    inner = corners if len(corners) else np.zeros(1)
    ends = [inner[0] - 1, inner[-1] + 1, *filter(np.isfinite, (p_min_mw, p_max_mw))]
    return np.array([min(ends), *corners, max(ends)])
