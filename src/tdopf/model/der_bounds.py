"""The active and reactive power that each DER can deliver throughout one interval.

Every point within the bounds and the DER's kVA circle is deliverable. Where the deliverable set is not convex, the
bounds are a subset of it.
"""

from typing import TypedDict

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.circuit import INTERVAL_HOURS, DerKind, Ders
from tdopf.model.der_rules import evaluate_curve

MAX_STORAGE_DC_PU = 2.0  # Per unit of kVA. A storage unit's efficiency curve is evaluated only up to here.
_THRESHOLD_MARGIN = 1 + 1e-6  # Keeps a setpoint on its lower bound above the threshold, despite rounding.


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
    rules, is_storage = ders.rules, ders.kind == DerKind.STORAGE
    is_on = nominal_kw >= rules.cut_in_kw
    efficiency = np.where(is_storage, 1.0, _compute_efficiency(ders, nominal_kw))
    available_kw = np.where(is_on, np.maximum(np.minimum(nominal_kw * efficiency, ders.p_cap_kw), 0.0), 0.0)
    uses_fuel = (ders.kind == DerKind.GENERATOR) & (stored_kwh > 0)
    available_kw = np.minimum(available_kw, np.where(uses_fuel, stored_kwh / interval_hours, np.inf))
    p_min_kw, q_factor = _apply_q_thresholds(ders, available_kw)
    q_factor *= is_on | rules.has_q_while_off
    storage_min_kw, storage_max_kw = _compute_storage_bounds(ders, available_kw, stored_kwh, interval_hours)
    is_reduced = q_factor < 1  # A limit of Q can be infinite.
    return DerBounds(
        der_nominal_kw=nominal_kw,
        der_stored_kwh=stored_kwh,
        der_p_min_kw=np.where(is_storage, storage_min_kw, p_min_kw),
        der_p_max_kw=np.where(is_storage, storage_max_kw, available_kw),
        der_q_min_kvar=np.multiply(ders.q_min_kvar, q_factor, out=ders.q_min_kvar.copy(), where=is_reduced) + 0.0,
        der_q_max_kvar=np.multiply(ders.q_max_kvar, q_factor, out=ders.q_max_kvar.copy(), where=is_reduced),
    )


def _compute_efficiency(ders: Ders, dc_kw: FloatArray) -> FloatArray | float:
    if not ders.rules.efficiency_curves:
        return 1.0
    efficiency = np.ones(len(dc_kw))
    for index, points in enumerate(ders.rules.efficiency_curves):
        is_user = ders.rules.curve_index == index
        efficiency[is_user] = evaluate_curve(points, dc_kw[is_user] / ders.rating_kva[is_user])
    return efficiency


def _apply_q_thresholds(ders: Ders, available_kw: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the lowest P, and the share of the limits of Q that is deliverable at every P from there upwards."""
    start_kw, full_kw = ders.rules.q_start_kw * _THRESHOLD_MARGIN, ders.rules.q_full_kw * _THRESHOLD_MARGIN
    has_q = available_kw >= start_kw
    p_min_kw = np.minimum(available_kw, np.maximum(start_kw, full_kw)) * has_q
    return p_min_kw, np.divide(p_min_kw, full_kw, out=has_q.astype(np.float64), where=full_kw > 0)


def _compute_storage_bounds(
    ders: Ders, available_kw: FloatArray, stored_kwh: FloatArray, interval_hours: float
) -> tuple[FloatArray, FloatArray]:
    """Keep the stored energy between reserve and capacity. A unit that cannot supply its idling loss draws it."""
    idle_kw, max_dc_kw = ders.rules.idle_kw, MAX_STORAGE_DC_PU * ders.rating_kva

    def compute_drawn_kw(dc_kw: FloatArray) -> FloatArray:
        dc_kw = np.minimum(dc_kw, max_dc_kw)
        return np.divide(dc_kw, _compute_efficiency(ders, dc_kw), out=dc_kw, where=ders.kind == DerKind.STORAGE)

    usable_kw = np.maximum(stored_kwh - ders.reserve_kwh, 0.0) * ders.discharge_efficiency / interval_hours
    discharge_dc_kw = np.minimum(usable_kw - idle_kw, max_dc_kw)
    p_max_kw = np.where(
        discharge_dc_kw >= 0,
        np.minimum(discharge_dc_kw * _compute_efficiency(ders, discharge_dc_kw), available_kw),
        -np.minimum(compute_drawn_kw(idle_kw), ders.p_cap_kw),
    )
    room_kw = (ders.capacity_kwh - stored_kwh) / ders.charge_efficiency / interval_hours
    charge_kw = np.minimum(compute_drawn_kw(np.where(room_kw > 0, room_kw + idle_kw, 0.0)), available_kw)
    return np.minimum(0.0 - charge_kw, p_max_kw), p_max_kw
