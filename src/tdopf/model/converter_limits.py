"""The limits of DC converters and compensators that depend on the voltage of their bus."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import Buses, DcLines, TransmissionNetwork

_ROUNDING_TOLERANCE_PU = 1e-9


class VoltageDependentLimits(NamedTuple):
    """The inequalities ``constant + linear . (V, Q) + quadratic . (V^2, Q^2) >= 0``, scaled as a power in per unit."""

    source: IntegerArray  # Ascending index into the generators, then the DC lines' from ends, then their to ends.
    bus: IntegerArray
    constant: FloatArray
    linear: FloatArray
    quadratic: FloatArray


def list_voltage_dependent_limits(network: TransmissionNetwork) -> VoltageDependentLimits:
    """Return the lower and the upper limit of each compensator, and the current limit of each converter, in service."""
    generators, lines, base_mva = network.generators, network.dc_lines, network.base_mva
    rows = []
    if (nominal_mvar := generators.nominal_q_mvar) is not None and generators.q_voltage_exponent is not None:
        for row, side in np.argwhere(generators.in_service[:, None] & np.isfinite(nominal_mvar)):
            sign, is_exponent = 2 * side - 1, generators.q_voltage_exponent[row] == np.array([1, 2])
            linear, quadratic = sign * nominal_mvar[row, side] / base_mva * is_exponent
            rows.append((row, generators.bus_index[row], 0.0, linear, -sign, quadratic, 0.0))
    if lines is not None and lines.max_mva_per_pu is not None:
        bus_index, p_pu = np.array([lines.from_index, lines.to_index]), compute_scheduled_power(lines) / base_mva
        for end, row in np.argwhere(lines.in_service & np.isfinite(lines.max_mva_per_pu.T)):
            source = len(generators.bus_index) + end * len(lines.from_index) + row
            current_pu = lines.max_mva_per_pu[row, end] / base_mva
            coefficients = np.array([-(p_pu[row, end] ** 2), 0.0, 0.0, current_pu**2, -1.0]) / (2 * current_pu)
            rows.append((source, bus_index[end, row], *coefficients))
    table = np.reshape(rows, (-1, 7))
    source, bus = table[:, :2].T.astype(np.int64)
    return VoltageDependentLimits(source, bus, table[:, 2], table[:, 3:5], table[:, 5:])


def compute_scheduled_power(lines: DcLines) -> FloatArray:
    """Return [line, (taken, delivered)] in MW, of the lines whose P is fixed."""
    return np.column_stack([lines.p_max_mw, lines.p_max_mw - lines.loss_mw])


@np.errstate(invalid="ignore")
def compute_reactive_ranges(network: TransmissionNetwork, voltage_pu: FloatArray) -> FloatArray:
    """Return [(minimum, maximum), source] in Mvar at each bus's ``voltage_pu``. See ``VoltageDependentLimits.source``.

    A source that is out of service has its range at 1 pu.
    """
    generators, lines = network.generators, network.dc_lines
    ranges_mvar = np.array([generators.q_min_mvar, generators.q_max_mvar])
    if generators.nominal_q_mvar is not None and generators.q_voltage_exponent is not None:
        own_pu = np.where(generators.in_service, voltage_pu[generators.bus_index].clip(0), 1.0)
        limits_mvar = generators.nominal_q_mvar.T * own_pu**generators.q_voltage_exponent
        ranges_mvar = np.where(np.isnan(limits_mvar), generators.nominal_q_mvar.T, limits_mvar).clip(*ranges_mvar)
    if lines is None:
        return ranges_mvar
    ends_mvar = np.array([lines.q_min_mvar.T, lines.q_max_mvar.T])
    if lines.max_mva_per_pu is not None:
        own_pu = np.where(lines.in_service, voltage_pu[np.array([lines.from_index, lines.to_index])].clip(0), 1.0)
        limit_mva = np.where(np.isinf(lines.max_mva_per_pu.T), np.inf, lines.max_mva_per_pu.T * own_pu)
        limit_mvar = np.sqrt((limit_mva**2 - compute_scheduled_power(lines).T ** 2).clip(0))
        ends_mvar = np.array([-limit_mvar, limit_mvar]).clip(*ends_mvar)
    return np.hstack([ranges_mvar, ends_mvar.reshape(2, -1)])


def freeze_reactive_ranges(network: TransmissionNetwork, voltage_pu: FloatArray) -> TransmissionNetwork:
    """Return ``network`` with the constant ranges of Q that its sources have at each bus's ``voltage_pu``."""
    generators, lines = network.generators, network.dc_lines
    if generators.nominal_q_mvar is None and (lines is None or lines.max_mva_per_pu is None):
        return network
    own_mvar, ends_mvar = np.hsplit(compute_reactive_ranges(network, voltage_pu), [len(generators.bus_index)])
    generators = replace(generators, q_min_mvar=own_mvar[0], q_max_mvar=own_mvar[1])
    generators = replace(generators, nominal_q_mvar=None, q_voltage_exponent=None)
    if lines is not None:
        q_min_mvar, q_max_mvar = ends_mvar.reshape(2, 2, -1)
        lines = replace(lines, q_min_mvar=q_min_mvar.T, q_max_mvar=q_max_mvar.T, max_mva_per_pu=None)
    return replace(network, generators=generators, dc_lines=lines)


def _compute_required_voltages(lines: DcLines) -> FloatArray:
    """Return [line, (from, to)]: the voltage in per unit at which a converter's least power meets its current limit."""
    required_pu, rows = np.zeros(lines.q_min_mvar.shape), lines.in_service
    if lines.max_mva_per_pu is not None:
        least_mvar = np.clip(0.0, lines.q_min_mvar[rows], lines.q_max_mvar[rows])
        required_pu[rows] = np.hypot(compute_scheduled_power(lines)[rows], least_mvar) / lines.max_mva_per_pu[rows]
    return required_pu


def compute_lowest_voltages(buses: Buses, lines: DcLines | None) -> FloatArray:
    """Return each bus's ``voltage_min_pu``, or the higher voltage that the schedule of a converter at it needs."""
    if lines is None or lines.max_mva_per_pu is None:
        return buses.voltage_min_pu
    lowest_pu = buses.voltage_min_pu.copy()
    np.maximum.at(lowest_pu, np.column_stack([lines.from_index, lines.to_index]), _compute_required_voltages(lines))
    return lowest_pu


def check_converter_schedules(network: TransmissionNetwork) -> list[str]:
    """Return a warning for each converter that needs more than ``voltage_min_pu``.

    Raise ``InputError`` if one needs more than ``voltage_max_pu``.
    """
    buses, lines, warnings = network.buses, network.dc_lines, []
    if lines is None:
        return []
    required_pu = _compute_required_voltages(lines)
    for row, end in np.argwhere(required_pu):
        bus, voltage_pu = (lines.from_index, lines.to_index)[end][row], required_pu[row, end]
        text = f"dcline.{row + 1} needs {voltage_pu:g} pu at bus.{buses.number[bus]} for its converter's current limit"
        if voltage_pu > buses.voltage_max_pu[bus] + _ROUNDING_TOLERANCE_PU:
            raise InputError(f"{text}, but voltage_max_pu is {buses.voltage_max_pu[bus]:g}")
        if voltage_pu > buses.voltage_min_pu[bus] + _ROUNDING_TOLERANCE_PU:
            warnings.append(f"{text}, which is above voltage_min_pu")
    return warnings
