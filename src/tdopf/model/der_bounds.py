"""The active and reactive power that each DER can deliver throughout one interval.

Every point within the bounds and the DER's kVA circle is deliverable. Where the deliverable set is not convex, the
bounds are a subset of it.
"""

from typing import TypedDict

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, compute_offsets
from tdopf.model.circuit import INTERVAL_HOURS, DerKind, Ders

MAX_STORAGE_DC_PU = 2.0  # Per unit of kVA. A storage unit's efficiency curve is evaluated only up to here.
_THRESHOLD_MARGIN = 1 + 1e-6  # Keeps a setpoint on its lower bound above the threshold, despite rounding.
_STORAGE, _GENERATOR = int(DerKind.STORAGE), int(DerKind.GENERATOR)

_Curves = tuple[IndexArray, FloatArray]  # The offset of each efficiency curve, and [2, point] of all of them.
_NO_CURVES: _Curves = (np.zeros(1, np.int32), np.empty((2, 0)))

_compile = compile_cached(error_model="numpy")


class DerBounds(TypedDict):
    """The fields of ``FeederConditions`` with these names."""

    der_nominal_kw: FloatArray
    der_stored_kwh: FloatArray
    der_p_min_kw: FloatArray
    der_p_max_kw: FloatArray
    der_q_min_kvar: FloatArray
    der_q_max_kvar: FloatArray


def compute_der_bounds(
    ders: Ders, nominal_kw: FloatArray, stored_kwh: FloatArray, interval_hours: float = INTERVAL_HOURS
) -> DerBounds:
    """Return the bounds when ``nominal_kw`` and ``stored_kwh`` replace the fields of ``ders`` with the same names."""
    rules, curves = ders.rules, _NO_CURVES
    if points := rules.efficiency_curves:
        curves = (
            compute_offsets(np.array([each.shape[1] for each in points])),
            np.ascontiguousarray(np.hstack(points), float),
        )
    # A forecast cannot raise a generator above its kW, or above kW x GenMult if that is larger.
    generator_kw = np.where(ders.kind == _GENERATOR, np.maximum(rules.rated_kw, ders.nominal_kw), np.inf)
    active = (nominal_kw, stored_kwh, ders.rating_kva, np.minimum(ders.p_cap_kw, generator_kw), rules.cut_in_kw)
    reactive = (ders.q_min_kvar, ders.q_max_kvar, rules.q_start_kw, rules.q_full_kw)
    storage = (rules.idle_kw, ders.reserve_kwh, ders.capacity_kwh, ders.charge_efficiency, ders.discharge_efficiency)
    columns, flags = np.array(active + reactive + storage, float), (ders.kind, rules.curve_index, rules.has_q_while_off)
    bounds = _compute_bounds(columns, flags, curves, float(interval_hours))
    return DerBounds(
        der_nominal_kw=nominal_kw,
        der_stored_kwh=stored_kwh,
        der_p_min_kw=bounds[0],
        der_p_max_kw=bounds[1],
        der_q_min_kvar=bounds[2],
        der_q_max_kvar=bounds[3],
    )


def evaluate_curve(points: FloatArray, x: FloatArray) -> FloatArray:
    """Interpolate ``points`` linearly, and extend the first and last segments as the OpenDSS engine does."""
    xs, ys = np.array(points, float, order="C")
    return np.array([_interpolate_points(xs, ys, float(value)) for value in x])


@_compile
def _interpolate_points(xs: FloatArray, ys: FloatArray, x: float) -> float:
    if len(xs) <= 1:
        return ys[0] if len(xs) else 1.0
    k = min(max(int(np.searchsorted(xs, x)) - 1, 0), len(xs) - 2)
    return ys[k] + (x - xs[k]) * ((ys[k + 1] - ys[k]) / (xs[k + 1] - xs[k]))


@_compile
def _compute_bounds(
    columns: FloatArray, flags: tuple[IndexArray, IndexArray, BoolArray], curves: _Curves, hours: float
) -> FloatArray:
    """Return [(lowest P, highest P, lowest Q, highest Q), DER]."""
    (kind, curve_index, has_q_while_off), (curve_offset, points) = flags, curves
    bounds = np.empty((4, len(kind)))
    for der in range(len(kind)):
        nominal_kw, stored_kwh, rating_kva, p_cap_kw, cut_in_kw = columns[:5, der]
        q_min_kvar, q_max_kvar, q_start_kw, q_full_kw = columns[5:9, der]
        index = curve_index[der]
        start, end = (0, 0) if index < 0 else (curve_offset[index], curve_offset[index + 1])
        xs, ys = points[0, start:end], points[1, start:end]

        is_on = nominal_kw >= cut_in_kw
        efficiency = 1.0 if kind[der] == _STORAGE else _interpolate_points(xs, ys, nominal_kw / rating_kva)
        p_max_kw = max(min(nominal_kw * efficiency, p_cap_kw), 0.0) if is_on else 0.0
        if kind[der] == _GENERATOR and stored_kwh > 0:
            p_max_kw = min(p_max_kw, stored_kwh / hours)
        p_min_kw, q_factor = _apply_q_thresholds(q_start_kw, q_full_kw, p_max_kw)
        q_factor *= is_on or has_q_while_off[der]
        if kind[der] == _STORAGE:
            limits = (p_max_kw, p_cap_kw, rating_kva)
            p_min_kw, p_max_kw = _compute_storage_bounds(columns[9:, der], xs, ys, limits, stored_kwh, hours)
        bounds[0, der], bounds[1, der] = p_min_kw, p_max_kw
        bounds[2, der], bounds[3, der] = q_min_kvar * q_factor + 0.0, q_max_kvar * q_factor
    return bounds


@_compile
def _apply_q_thresholds(q_start_kw: float, q_full_kw: float, available_kw: float) -> tuple[float, float]:
    """Return the lowest P, and the share of the limits of Q that is deliverable at every P from there upwards."""
    start_kw, full_kw = q_start_kw * _THRESHOLD_MARGIN, q_full_kw * _THRESHOLD_MARGIN
    if available_kw < start_kw:
        return 0.0, 0.0
    p_min_kw = min(available_kw, max(start_kw, full_kw))
    return p_min_kw, p_min_kw / full_kw if p_min_kw < full_kw else 1.0


@_compile
def _compute_storage_bounds(
    parameters: FloatArray, xs: FloatArray, ys: FloatArray, limits: tuple[float, ...], stored_kwh: float, hours: float
) -> tuple[float, float]:
    """Keep the stored energy between reserve and capacity. A unit that cannot supply its idling loss draws it."""
    idle_kw, reserve_kwh, capacity_kwh, charge_efficiency, discharge_efficiency = parameters
    available_kw, p_cap_kw, rating_kva = limits
    max_dc_kw = MAX_STORAGE_DC_PU * rating_kva

    def compute_drawn_kw(dc_kw: float) -> float:
        limited_kw = min(dc_kw, max_dc_kw)
        return limited_kw / _interpolate_points(xs, ys, limited_kw / rating_kva)

    usable_kw = max(stored_kwh - reserve_kwh, 0.0) * discharge_efficiency / hours
    discharge_dc_kw = min(usable_kw - idle_kw, max_dc_kw)
    if discharge_dc_kw >= 0:
        p_max_kw = min(discharge_dc_kw * _interpolate_points(xs, ys, discharge_dc_kw / rating_kva), available_kw)
    else:
        p_max_kw = -min(compute_drawn_kw(idle_kw), p_cap_kw)
    room_kw = (capacity_kwh - stored_kwh) / charge_efficiency / hours
    charge_kw = min(compute_drawn_kw(room_kw + idle_kw if room_kw > 0 else 0.0), available_kw)
    return min(0.0 - charge_kw, p_max_kw), p_max_kw
