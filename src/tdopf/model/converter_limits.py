"""The limits of DC converters and compensators that depend on the voltage of their bus."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import DcLines, TransmissionNetwork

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


def apply_converter_current_limits(network: TransmissionNetwork) -> tuple[TransmissionNetwork, list[str]]:
    """Raise each ``voltage_min_pu`` at which a converter's least current exceeds its limit; also return warnings.

    This excludes no feasible point. Raise ``InputError`` if no voltage suffices.
    """
    buses, lines = network.buses, network.dc_lines
    if lines is None or lines.max_mva_per_pu is None:
        return network, []
    ends = np.nonzero(lines.in_service[:, None] & np.isfinite(lines.max_mva_per_pu))
    bus_index, mva_per_pu = np.column_stack([lines.from_index, lines.to_index])[ends], lines.max_mva_per_pu[ends]
    p_mw, lowest_pu = compute_scheduled_power(lines)[ends], buses.voltage_min_pu.copy()
    least_mvar = np.abs(np.clip(0.0, lines.q_min_mvar[ends], lines.q_max_mvar[ends]))
    required_pu, warnings = np.hypot(p_mw, least_mvar) / mva_per_pu, []
    for row, bus, voltage_pu in zip(ends[0], bus_index, required_pu, strict=True):
        text = f"dcline.{row + 1} needs {voltage_pu:g} pu at bus.{buses.number[bus]} for its converter's current limit"
        if voltage_pu > buses.voltage_max_pu[bus] + _ROUNDING_TOLERANCE_PU:
            raise InputError(f"{text}, but voltage_max_pu is {buses.voltage_max_pu[bus]:g}")
        if voltage_pu > lowest_pu[bus] + _ROUNDING_TOLERANCE_PU:
            lowest_pu[bus] = min(voltage_pu, buses.voltage_max_pu[bus])
            warnings.append(f"{text}, which raises voltage_min_pu")
    return replace(network, buses=replace(buses, voltage_min_pu=lowest_pu)), warnings
