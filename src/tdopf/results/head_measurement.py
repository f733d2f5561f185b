"""The factor on a feeder's loads at which it draws its measured head power."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.model.circuit import DerKind, Ders
from tdopf.model.der_bounds import advance_stored_energy, find_energy_limited
from tdopf.model.forecast import ENERGY_ORIGIN_COLUMNS, apply_previous_floors, override_values
from tdopf.model.grid import Feeder, FeederConditions
from tdopf.model.solution import FeederSolution
from tdopf.verification.power_flow import solve_power_flow
from tdopf.verification.sparse import SparsePattern

_RELATIVE_TOLERANCE = 1e-5  # Of the loads' power.
_LARGEST_RELATIVE_ERROR = 1e-3  # After the last step. The power flow cycles if a load rests on a jump of its model.
_STEP_LIMIT = 20
_LARGEST_LOSS_SLOPE = 0.3  # Per MW of load. Any further losses are those of the DERs, or have no load as their cause.
# Of the larger of the model's and the forecast's load. Cold-load pickup stays below the first. Above the second,
# the power flow must also keep every phase above _LOWEST_VOLTAGE_PU.
_LARGEST_LOAD_RATIO, _ORDINARY_LOAD_RATIO = 5.0, 1.5
_LOWEST_VOLTAGE_PU = 0.7
_OUTPUT_RANGE = (-0.1, 1.2)  # Of a DER's rating: a generator's own consumption, and a short overload.
_MEASUREMENT_FRACTION = 0.99  # Of the time since the last result: a unit that stops later ran during the measurement.


class DerOutputs(NamedTuple):
    kva: ComplexArray
    is_unknown: BoolArray  # It has a range of P, and is taken as idle.
    is_impossible: BoolArray  # Its ``measured_p_mw`` is beyond its rating, and is ignored.


class LoadScale(NamedTuple):
    scale: float
    lowest_voltage_pu: float  # As a fraction of that node's voltage without load.


def estimate_der_outputs(feeder: Feeder, conditions: FeederConditions, columns: dict[str, FloatArray]) -> DerOutputs:
    """Return each DER's output during the measurement.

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
        is_running = _find_running_units(apply_previous_floors(feeder, columns), conditions.der_stored_kwh, columns)
        p_kw = np.where(is_running & (p_min_kw < p_max_kw), previous_kw, p_kw)
    measured_kw = 1e3 * columns["measured_p_mw"][:der_count]
    if feeder.topology:
        measured_kw[feeder.topology.is_parked_der] = 0.0
    is_impossible = _find_impossible_outputs(feeder.circuit.ders, conditions, measured_kw)
    measured_kw[is_impossible] = np.nan
    q_kvar = np.nan_to_num(previous_kvar).clip(conditions.der_q_min_kvar, conditions.der_q_max_kvar)
    is_unknown = np.isnan(previous_kw) & np.isnan(measured_kw) & ~is_pv & (p_min_kw < p_max_kw)
    return DerOutputs(override_values(p_kw, measured_kw) + 1j * q_kvar, is_unknown, is_impossible)


def _find_impossible_outputs(ders: Ders, conditions: FeederConditions, measured_kw: FloatArray) -> BoolArray:
    nominal_kw = np.max([ders.rules.rated_kw, ders.nominal_kw, conditions.der_p_max_kw], axis=0)
    rating_kw = np.where(np.isfinite(ders.rating_kva), ders.rating_kva, nominal_kw)
    lowest, highest = _OUTPUT_RANGE
    lowest_kw = np.where(ders.kind == DerKind.STORAGE, -highest, lowest) * rating_kw
    return (measured_kw < np.minimum(lowest_kw, highest * conditions.der_p_min_kw)) | (
        measured_kw > highest * rating_kw
    )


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


def find_implausible_load_ratio(feeder: Feeder, conditions: FeederConditions, solution: LoadScale) -> float | None:
    """Return the scaled load over the larger of the model's and the forecast's, if no real feeder would have it."""
    model_kw, forecast_kw = (each.load_kw.clip(min=0).sum() for each in (feeder.conditions, conditions))
    ratio = solution.scale * forecast_kw / max(model_kw, forecast_kw)
    largest = _ORDINARY_LOAD_RATIO if solution.lowest_voltage_pu < _LOWEST_VOLTAGE_PU else _LARGEST_LOAD_RATIO
    return float(ratio) if ratio > largest else None


@np.errstate(all="ignore")
def compute_load_scale(
    feeder: Feeder,
    conditions: FeederConditions,
    der_kva: ComplexArray,
    measured_mw: float,
    bus_voltage_pu: float,
    pattern: SparsePattern,
) -> LoadScale | None:
    """Find the argument of ``scale_consuming_loads`` whose power flow draws ``measured_mw``; None without one."""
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
    no_load_pu = abs(voltage_pu)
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
        step = (measured_mw - flow.draw_mva.real) / (
            consumed_mw + np.clip(loss_mw, 0.0, _LARGEST_LOSS_SLOPE * consumed_mw)
        )
        scale, relative_error = scale * (1 + step), max(abs(step), flow.voltage_error_pu.max() ** 2)
        if relative_error < _RELATIVE_TOLERANCE:
            break
    if not (relative_error < _LARGEST_RELATIVE_ERROR and scale > 0):
        return None
    is_phase = no_load_pu > _LOWEST_VOLTAGE_PU
    return LoadScale(float(scale), float((abs(voltage_pu) / no_load_pu).min(initial=1.0, where=is_phase)))
