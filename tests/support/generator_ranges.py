"""What the limits of a case allow its generators, computed without the product's own functions."""

import numpy as np
from scipy.optimize import Bounds, LinearConstraint, milp


def compute_total_range(generators, rows):
    """Return the least and the most MW of the generators ``rows`` together."""
    identity = np.eye(len(generators.bus_index))
    bounds = Bounds(*np.where(generators.in_service, [generators.p_min_mw, generators.p_max_mw], 0))
    units = [
        LinearConstraint(identity[unit.generator_index].sum(axis=0), unit.p_min_mw, unit.p_max_mw)
        for unit in generators.unit_ranges or ()
    ]
    return [sign * milp(sign * identity[rows].sum(axis=0), bounds=bounds, constraints=units).fun for sign in (1, -1)]


def compute_reactive_maximum(generators, row, p_mw):
    assert generators.capability_curve is None, "capability_curve would narrow the polygon of curve_points"
    points = generators.curve_points[row]
    return np.minimum(generators.q_max_mvar[row], np.interp(p_mw, points[:, 0], points[:, 2]))
