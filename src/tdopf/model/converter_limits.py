"""The current limits of DC converters and compensators, as limits of reactive power and voltage."""

from dataclasses import replace
from typing import TypeVar

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.errors import InputError
from tdopf.model.solution import TransmissionSolution
from tdopf.model.transmission import DcLines, Generators, TransmissionNetwork

_Elements = TypeVar("_Elements", Generators, DcLines)
_ROUNDING_TOLERANCE_PU = 1e-9
_RANGE_TOLERANCE_PU = 1e-6  # That of the release check.


def apply_converter_current_limits(network: TransmissionNetwork) -> tuple[TransmissionNetwork, list[str]]:
    """Narrow each converter's range of Q to its current limit at ``voltage_min_pu``; also return warnings.

    If its least apparent power exceeds that limit, raise ``voltage_min_pu``, or ``InputError`` if no voltage suffices.
    """
    buses, lines = network.buses, network.dc_lines
    if lines is None or lines.max_mva_per_pu is None:
        return network, []
    ends = np.nonzero(lines.in_service[:, None] & np.isfinite(lines.max_mva_per_pu))
    bus_index, mva_per_pu = np.column_stack([lines.from_index, lines.to_index])[ends], lines.max_mva_per_pu[ends]
    p_mw = np.column_stack([lines.p_max_mw, lines.p_max_mw - lines.loss_mw])[ends]
    q_min_mvar, q_max_mvar, lowest_pu = lines.q_min_mvar.copy(), lines.q_max_mvar.copy(), buses.voltage_min_pu.copy()
    least_mvar = np.abs(np.clip(0.0, q_min_mvar[ends], q_max_mvar[ends]))
    required_pu, warnings = np.hypot(p_mw, least_mvar) / mva_per_pu, []
    for row, bus, voltage_pu in zip(ends[0], bus_index, required_pu, strict=True):
        text = f"dcline.{row + 1} needs {voltage_pu:g} pu at bus.{buses.number[bus]} for its converter's current limit"
        if voltage_pu > buses.voltage_max_pu[bus] + _ROUNDING_TOLERANCE_PU:
            raise InputError(f"{text}, but voltage_max_pu is {buses.voltage_max_pu[bus]:g}")
        if voltage_pu > lowest_pu[bus] + _ROUNDING_TOLERANCE_PU:
            lowest_pu[bus] = min(voltage_pu, buses.voltage_max_pu[bus])
            warnings.append(f"{text}, which raises voltage_min_pu")
    squared_margin = mva_per_pu**2 * (lowest_pu[bus_index] ** 2 - required_pu**2).clip(0)
    limit_mvar = np.sqrt(least_mvar**2 + squared_margin)
    for bound_mvar in (q_min_mvar, q_max_mvar):
        is_exceeded = np.abs(bound_mvar[ends]) > limit_mvar + _ROUNDING_TOLERANCE_PU * mva_per_pu
        bound_mvar[ends] = np.where(is_exceeded, np.copysign(limit_mvar, bound_mvar[ends]), bound_mvar[ends])
    lines = replace(lines, q_min_mvar=q_min_mvar, q_max_mvar=q_max_mvar)
    return replace(network, buses=replace(buses, voltage_min_pu=lowest_pu), dc_lines=lines), warnings


def restore_converter_ranges(
    model: TransmissionNetwork, network: TransmissionNetwork, voltage_pu: FloatArray | float = np.inf
) -> TransmissionNetwork | None:
    """Return ``network`` with the ``voltage_min_pu`` and ranges of Q of ``model`` wherever a lower one narrowed them.

    Any solution of it meets the forecast's voltage limits and the current limits. Return None if no range was narrowed.
    A bus whose ``voltage_pu`` is below the limit of ``model`` is unchanged.
    """
    buses, generators, lines = network.buses, network.generators, network.dc_lines
    lowest_pu = model.buses.voltage_min_pu
    is_lowered = (buses.voltage_min_pu < lowest_pu) & (lowest_pu <= buses.voltage_max_pu)
    is_lowered &= voltage_pu >= lowest_pu - _RANGE_TOLERANCE_PU
    is_restored = np.zeros_like(is_lowered)
    if generators.q_voltage_exponent is not None:
        is_selected = generators.in_service & (generators.q_voltage_exponent > 0) & is_lowered[generators.bus_index]
        is_restored[generators.bus_index[is_selected]] = True
        generators = _copy_reactive_ranges(model.generators, generators, is_selected)
    if lines is not None and model.dc_lines is not None and lines.max_mva_per_pu is not None:
        bus_index = np.column_stack([lines.from_index, lines.to_index])
        is_narrowed = (lines.q_min_mvar > model.dc_lines.q_min_mvar) | (lines.q_max_mvar < model.dc_lines.q_max_mvar)
        is_restored[bus_index[is_selected := is_narrowed & is_lowered[bus_index]]] = True
        lines = _copy_reactive_ranges(model.dc_lines, lines, is_selected)
    if not is_restored.any():
        return None
    buses = replace(buses, voltage_min_pu=np.where(is_restored, lowest_pu, buses.voltage_min_pu))
    return apply_converter_current_limits(replace(network, buses=buses, generators=generators, dc_lines=lines))[0]


def select_solved_network(
    model: TransmissionNetwork, network: TransmissionNetwork, solution: TransmissionSolution
) -> TransmissionNetwork:
    """Return the network of ``restore_converter_ranges`` if ``solution`` needs its ranges of Q, or else ``network``."""
    if (restored := restore_converter_ranges(model, network)) is None:
        return network
    for candidate in (network, restore_converter_ranges(model, network, solution.voltage_pu)):
        if candidate and not _exceeds_reactive_ranges(candidate, solution):
            return candidate
    return restored


def _exceeds_reactive_ranges(network: TransmissionNetwork, solution: TransmissionSolution) -> bool:
    excess_mvar = _compute_reactive_excess(network.generators, solution.generator_q_mvar)
    if network.dc_lines is not None and solution.dc_line_power is not None:
        excess_mvar = max(excess_mvar, _compute_reactive_excess(network.dc_lines, solution.dc_line_power[:, 2:]))
    return excess_mvar > _RANGE_TOLERANCE_PU * network.base_mva


def _copy_reactive_ranges(source: _Elements, target: _Elements, is_selected: BoolArray) -> _Elements:
    return replace(
        target,
        q_min_mvar=np.where(is_selected, source.q_min_mvar, target.q_min_mvar),
        q_max_mvar=np.where(is_selected, source.q_max_mvar, target.q_max_mvar),
    )


def _compute_reactive_excess(elements: Generators | DcLines, q_mvar: FloatArray) -> float:
    excess_mvar = np.maximum(elements.q_min_mvar - q_mvar, q_mvar - elements.q_max_mvar)
    return float(excess_mvar[elements.in_service].max(initial=0.0))
