"""The active and reactive power that each DER can deliver throughout one interval, and the energy that remains.

Every point within the bounds and the DER's kVA circle is deliverable. Where the deliverable set is not convex, the
bounds are a subset of it.
"""

from dataclasses import replace
from typing import TypedDict

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, compute_offsets
from tdopf.model.circuit import INTERVAL_HOURS, DerKind, Ders

MAX_STORAGE_DC_PU = 2.0  # Per unit of kVA. A storage unit's efficiency curve is evaluated only up to here.
_THRESHOLD_MARGIN = 1 + 1e-6  # Keeps a setpoint on its lower bound above the threshold, despite rounding.
_BISECTION_COUNT = 50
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
    ders: Ders,
    nominal_kw: FloatArray,
    stored_kwh: FloatArray,
    interval_hours: float = INTERVAL_HOURS,
    min_stored_kwh: FloatArray | None = None,
) -> DerBounds:
    """Return the bounds when ``nominal_kw`` and ``stored_kwh`` replace the fields of ``ders`` with the same names.

    ``min_stored_kwh`` replaces ``ders.reserve_kwh``.
    """
    if min_stored_kwh is not None:
        ders = replace(ders, reserve_kwh=min_stored_kwh)
    rules, energy_kwh = ders.rules, np.where(find_energy_limited(ders), stored_kwh, np.inf)
    # A forecast cannot raise a generator above its kW, or above kW x GenMult if that is larger.
    generator_kw = np.where(ders.kind == _GENERATOR, np.maximum(rules.rated_kw, ders.nominal_kw), np.inf)
    active = (nominal_kw, energy_kwh, ders.rating_kva, np.minimum(ders.p_cap_kw, generator_kw), rules.cut_in_kw)
    reactive = (ders.q_min_kvar, ders.q_max_kvar, rules.q_start_kw, rules.q_full_kw)
    columns = np.array(active + reactive + _list_storage_parameters(ders), float)
    flags = (ders.kind, rules.curve_index, rules.has_q_while_off)
    bounds = _compute_bounds(columns, flags, _join_curves(ders), float(interval_hours))
    return DerBounds(
        der_nominal_kw=nominal_kw,
        der_stored_kwh=stored_kwh,
        der_p_min_kw=bounds[0],
        der_p_max_kw=bounds[1],
        der_q_min_kvar=bounds[2],
        der_q_max_kvar=bounds[3],
    )


def find_energy_limited(ders: Ders) -> BoolArray:
    """Select the storage units, and the generators with ``UseFuel``."""
    is_limited: BoolArray = (ders.kind == _STORAGE) | (ders.stored_kwh > 0)
    return is_limited


def list_stored_energy(ders: Ders, stored_kwh: FloatArray) -> FloatArray:
    """Return ``stored_kwh`` as a result states it, with NaN for a DER that has no store."""
    return np.where(find_energy_limited(ders), stored_kwh, np.nan)


def advance_stored_energy(ders: Ders, stored_kwh: FloatArray, p_kw: FloatArray, hours: FloatArray) -> FloatArray:
    """Return what remains of ``stored_kwh``, which can be NaN, after each DER has delivered ``p_kw`` for ``hours``.

    A unit stops at its reserve and at its capacity.
    """
    columns = np.array((stored_kwh, p_kw, hours, ders.rating_kva, *_list_storage_parameters(ders)), float)
    return _advance_energy(columns, ders.kind, ders.rules.curve_index, _join_curves(ders))


def _list_storage_parameters(ders: Ders) -> tuple[FloatArray, ...]:
    return ders.rules.idle_kw, ders.reserve_kwh, ders.capacity_kwh, ders.charge_efficiency, ders.discharge_efficiency


def _join_curves(ders: Ders) -> _Curves:
    if not (points := ders.rules.efficiency_curves):
        return _NO_CURVES
    return compute_offsets(np.array([each.shape[1] for each in points])), np.ascontiguousarray(np.hstack(points), float)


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
def _get_curve(curves: _Curves, index: int) -> tuple[FloatArray, FloatArray]:
    offsets, points = curves
    start, end = (0, 0) if index < 0 else (offsets[index], offsets[index + 1])
    return points[0, start:end], points[1, start:end]


@_compile
def _compute_bounds(
    columns: FloatArray, flags: tuple[IndexArray, IndexArray, BoolArray], curves: _Curves, hours: float
) -> FloatArray:
    """Return [(lowest P, highest P, lowest Q, highest Q), DER]."""
    kind, curve_index, has_q_while_off = flags
    bounds = np.empty((4, len(kind)))
    for der in range(len(kind)):
        nominal_kw, stored_kwh, rating_kva, p_cap_kw, cut_in_kw = columns[:5, der]
        q_min_kvar, q_max_kvar, q_start_kw, q_full_kw = columns[5:9, der]
        xs, ys = _get_curve(curves, curve_index[der])

        is_on = nominal_kw >= cut_in_kw
        efficiency = 1.0 if kind[der] == _STORAGE else _interpolate_points(xs, ys, nominal_kw / rating_kva)
        p_max_kw = max(min(nominal_kw * efficiency, p_cap_kw), 0.0) if is_on else 0.0
        if kind[der] == _GENERATOR:
            p_max_kw = min(p_max_kw, stored_kwh / hours)
        p_min_kw, q_factor = _apply_q_thresholds(q_start_kw, q_full_kw, p_max_kw)
        q_factor *= (is_on or has_q_while_off[der]) and (kind[der] != _GENERATOR or stored_kwh > 0)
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


@_compile
def _advance_energy(columns: FloatArray, kind: IndexArray, curve_index: IndexArray, curves: _Curves) -> FloatArray:
    energy_kwh = np.full(len(kind), np.nan)
    for der in np.flatnonzero(~np.isnan(columns[0])):
        stored_kwh, p_kw, hours, rating_kva = columns[:4, der]
        idle_kw, reserve_kwh, capacity_kwh, charge_efficiency, discharge_efficiency = columns[4:, der]
        if kind[der] != _STORAGE:
            energy_kwh[der] = max(stored_kwh - max(p_kw, 0.0) * hours, 0.0)
            continue
        xs, ys = _get_curve(curves, curve_index[der])
        loss_kw = rating_kva * _convert_to_dc(xs, ys, p_kw / rating_kva) + idle_kw
        loss_kw = loss_kw / discharge_efficiency if loss_kw > 0 else loss_kw * charge_efficiency
        energy_kwh[der] = min(max(stored_kwh - loss_kw * hours, min(reserve_kwh, stored_kwh), 0.0), capacity_kwh)
    return energy_kwh


@_compile
def _convert_to_dc(xs: FloatArray, ys: FloatArray, delivered_pu: float) -> float:
    """Return the power behind an inverter whose efficiency curve is a function of that power."""
    if not len(xs):
        return delivered_pu
    lower, upper = 0.0, MAX_STORAGE_DC_PU
    for _ in range(_BISECTION_COUNT):
        middle = (lower + upper) / 2
        efficiency = _interpolate_points(xs, ys, middle)
        is_below = middle * efficiency < delivered_pu if delivered_pu > 0 else middle < -delivered_pu * efficiency
        lower, upper = (middle, upper) if is_below else (lower, middle)
    return np.copysign(lower, delivered_pu)
