"""A side of a capability polygon as inequalities, each of which bounds Q by the maximum of some lines in P.

A convex polygon has one inequality with one line for each edge. Edges that meet at a reflex corner share an inequality,
which the iteration linearizes by its highest line. The barrier has no minimum at such a corner.
"""

from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from tdopf.model.arrays import FloatArray

_SLOPE_TOLERANCE = 1e-9


def list_side_inequalities(
    power: FloatArray, limit: FloatArray, slope: FloatArray, bound: float
) -> Iterator[FloatArray]:
    """Yield [line, (slope, intercept)] of each inequality that is below ``bound`` somewhere.

    The side is an upper ``limit`` at each ascending ``power``, with a ``slope`` for each edge.
    """
    corners = 1 + np.flatnonzero(np.diff(slope) < -_SLOPE_TOLERANCE)
    for first, last in pairwise([0, *corners, len(slope)]):
        if limit[first : last + 1].min() >= bound:
            continue
        lines = [(slope[edge], limit[edge] - slope[edge] * power[edge]) for edge in range(first, last)]
        # An inequality must stay above the rest of the side. Its last edge continues over the next one, because the
        # iteration can cycle around a kink that is at a convex corner.
        for sign, end, (end_slope, intercept) in ((-1, first - 1, lines[0]), (1, last + 1, lines[-1])):
            if 0 < end < len(slope):
                others, end_limit = slice(end + sign, None, sign), intercept + end_slope * power[end]
                secant = sign * ((limit[others] - end_limit) / np.abs(power[others] - power[end])).max()
                if sign * secant > sign * end_slope:
                    lines.append((secant, end_limit - secant * power[end]))
        yield np.array(lines)
