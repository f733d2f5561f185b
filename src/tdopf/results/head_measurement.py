"""The factor on a feeder's loads at which it draws its measured head power."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.model.circuit import DerKind, Ders
from tdopf.model.der_bounds import advance_stored_energy, find_energy_limited
from tdopf.model.forecast import ENERGY_ORIGIN_COLUMNS, override_values
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from tdopf.verification.sparse import SparsePattern

_RELATIVE_TOLERANCE = 1e-5  # Of the loads' power.
_LARGEST_RELATIVE_ERROR = 1e-3  # After the last step. The power flow cycles if a load rests on a jump of its model.
_STEP_LIMIT = 20
_MEASUREMENT_FRACTION = 0.99  # Of the time since the last result: a unit that stops later ran during the measurement.


def estimate_der_outputs(
    feeder: Feeder, conditions: FeederConditions, columns: dict[str, FloatArray]
) -> tuple[ComplexArray, BoolArray]:
    """Return each DER's kVA during the measurement, and which of those with a range of P have no known output.

    A DER has its ``measured_p_mw``, or else its last setpoint within its present bounds. Without either, a PV system
    delivers what is available, and any other DER is idle. Stored energy bounds only the next setpoint of a unit that
    has not stopped.
    """
    der_count, is_pv = len(feeder.circuit.ders.name), feeder.circuit.ders.kind == DerKind.PV_SYSTEM
    previous_kw, previous_kvar = 1e3 * columns.get("previous_mva", np.full((der_count, 2), np.nan)).T
    previous_kw = override_values(previous_kw, columns.get(ENERGY_ORIGIN_COLUMNS[1]))
    p_min_kw, p_max_kw = conditions.der_p_min_kw, conditions.der_p_max_kw
    p_kw = override_values(np.where(is_pv, p_max_kw, 0.0), previous_kw).clip(p_min_kw, p_max_kw)
    if ENERGY_ORIGIN_COLUMNS[0] in columns:
        is_running = _find_running_units(feeder.circuit.ders, conditions.der_stored_kwh, columns)
        p_kw = np.where(is_running & (p_min_kw < p_max_kw), previous_kw, p_kw)
    measured_kw = 1e3 * columns["measured_p_mw"][:der_count]
    if feeder.topology:
        measured_kw[feeder.topology.is_parked_der] = 0.0
    q_kvar = np.nan_to_num(previous_kvar).clip(conditions.der_q_min_kvar, conditions.der_q_max_kvar)
    is_unknown = np.isnan(previous_kw) & np.isnan(measured_kw) & ~is_pv & (p_min_kw < p_max_kw)
    return override_values(p_kw, measured_kw) + 1j * q_kvar, is_unknown


def _find_running_units(ders: Ders, stored_kwh: FloatArray, columns: dict[str, FloatArray]) -> BoolArray:
    """Mark the units that their last setpoint has not yet emptied or filled, unless ``stored_kwh`` says otherwise."""
    origin_kwh, p_kw, hours = (columns[name] for name in ENERGY_ORIGIN_COLUMNS)
    earlier_kwh, carried_kwh = (
        advance_stored_energy(ders, origin_kwh, p_kw, fraction * hours) for fraction in (_MEASUREMENT_FRACTION, 1.0)
    )
    step_kwh = abs(carried_kwh - earlier_kwh)
    can_continue = advance_stored_energy(ders, stored_kwh, p_kw, hours) != stored_kwh
    is_running: BoolArray = (step_kwh > 0) & (can_continue | (abs(stored_kwh - carried_kwh) <= step_kwh))
    return is_running & find_energy_limited(ders)


def scale_consuming_loads(conditions: FeederConditions, scale: float) -> FeederConditions:
    factor = np.where(conditions.load_kw > 0, scale, 1.0)
    return replace(conditions, load_kw=factor * conditions.load_kw, load_kvar=factor * conditions.load_kvar)


@np.errstate(all="ignore")
def compute_load_scale(
    feeder: Feeder,
    conditions: FeederConditions,
    der_kva: ComplexArray,
    measured_mw: float,
    bus_voltage_pu: float,
    pattern: SparsePattern,
) -> float | None:
    """Return the argument of ``scale_consuming_loads`` whose power flow draws ``measured_mw``; None without one."""
    circuit, source_pu, is_consuming = feeder.circuit, bus_voltage_pu * feeder.source_ratio, conditions.load_kw > 0
    is_scaled_port = np.append(
        is_consuming.repeat(np.diff(circuit.loads.offset)), np.zeros(len(circuit.ders.port), bool)
    )
    # Without loads the equations are linear, so one step from any distinct voltages solves them.
    no_load, no_output = np.zeros_like(conditions.load_kw), np.zeros(len(der_kva))
    start = FeederSolution(
        np.exp(1j * np.arange(len(circuit.nodes.name))), no_output, no_output, conditions.device_setting
    )
    voltage_pu = start.voltage_pu + solve_power_flow(circuit, no_load, no_load, start, source_pu, pattern).correction_pu
    supplied_kw = 1e3 * measured_mw + der_kva.real.sum() - conditions.load_kw[~is_consuming].sum()
    scale, relative_error = supplied_kw / conditions.load_kw[is_consuming].sum(), np.inf
    for _ in range(_STEP_LIMIT):
        if not 0 < scale < np.inf:
            return None
        scaled = scale_consuming_loads(conditions, scale)
        solution = FeederSolution(voltage_pu, der_kva.real.copy(), der_kva.imag.copy(), conditions.device_setting)
        flow = solve_power_flow(circuit, scaled.load_kw, scaled.load_kvar, solution, source_pu, pattern)
        voltage_pu = voltage_pu + flow.correction_pu
        consumed_mw, loss_mw = flow.port_mva.real[is_scaled_port].sum(), flow.draw_mva.real - flow.port_mva.real.sum()
        # The losses grow with the square of the load, so the slope is between one and two times theirs.
        step = (measured_mw - flow.draw_mva.real) / (consumed_mw + max(loss_mw, 0.0))
        scale, relative_error = scale * (1 + step), max(abs(step), flow.voltage_error_pu.max() ** 2)
        if relative_error < _RELATIVE_TOLERANCE:
            break
    return float(scale) if relative_error < _LARGEST_RELATIVE_ERROR else None
