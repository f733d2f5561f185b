"""The current limits of DC converters, as limits of reactive power and voltage."""

from dataclasses import replace

import numpy as np

from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork

_ROUNDING_TOLERANCE_PU = 1e-9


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
