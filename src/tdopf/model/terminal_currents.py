"""The limits on the currents of loads, generators and shunts, as bounds on their buses' voltages and their ranges.

Their ranges already meet those limits at 1 pu. A branch's or converter's current limit is a row of the solver instead.
"""

import math
from dataclasses import replace

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.capability import sum_active_ranges
from tdopf.model.errors import InputError
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork, UnitLimit
from tdopf.model.unit_limits import apply_unit_limits

_ROUNDING_TOLERANCE_PU = 1e-9
_LISTED_BUS_COUNT = 8


def apply_terminal_currents(
    network: TransmissionNetwork, load_scale: FloatArray | float = 1.0
) -> tuple[TransmissionNetwork, list[str]]:
    """Narrow each bus's voltage limits to those at which its terminals' limits hold; also return warnings.

    ``load_scale`` is each bus's factor on the model's loads, or 0 if it is unknown. Generators whose whole range needs
    more than ``voltage_max_pu`` get a narrower range instead. Raise ``InputError`` if a bus has no voltage left.
    """
    buses, generators = network.buses, network.generators
    limits = _list_generator_limits(generators)
    if buses.load_current_limits is buses.shunt_voltage_max_pu is generators.max_mva_per_pu is None and not limits:
        return network, []
    highest_pu = np.minimum(
        buses.voltage_max_pu, np.inf if buses.shunt_voltage_max_pu is None else buses.shunt_voltage_max_pu
    )
    lowest_pu, narrowed = np.maximum(buses.voltage_min_pu, _compute_load_voltages(buses, load_scale)), []
    unit_ranges = {int(unit.generator_index[0]): unit for unit in generators.unit_ranges or ()}
    for limit in limits:
        rows, bus_index = limit.generator_index, generators.bus_index[limit.generator_index]
        p_mw = sum_active_ranges(generators, rows, unit_ranges)
        q_mvar = max(abs(generators.q_min_mvar[rows].sum()), abs(generators.q_max_mvar[rows].sum()))
        required_pu = min(math.hypot(np.abs(p_mw).max(), q_mvar) / limit.limit_mva, 1.0)
        if required_pu > highest_pu[bus_index].min():
            required_pu = min(math.hypot(np.clip(0.0, *p_mw), q_mvar) / limit.limit_mva, 1.0)
            narrowed.append(limit)
        lowest_pu[bus_index] = lowest_pu[bus_index].clip(min=required_pu)
    warnings = _check_voltages(buses, lowest_pu, highest_pu)
    for limit in narrowed:
        voltage_pu = lowest_pu[generators.bus_index[limit.generator_index]].min()
        limit = replace(limit, label=f"{limit.label} at {voltage_pu:g} pu", limit_mva=limit.limit_mva * voltage_pu)
        changed, own_warnings = apply_unit_limits(replace(generators, unit_limits=(limit,)))
        # A machine's narrower range can narrow its unit's.
        generators = replace(
            apply_unit_limits(replace(changed, unit_limits=None))[0], unit_limits=generators.unit_limits
        )
        warnings += own_warnings
    lowest_pu = np.where(buses.in_service, np.minimum(lowest_pu, highest_pu), buses.voltage_min_pu)
    buses = replace(buses, voltage_min_pu=lowest_pu, voltage_max_pu=highest_pu)
    return replace(network, buses=buses, generators=_limit_compensators(generators)), warnings


def _list_generator_limits(generators: Generators) -> list[UnitLimit]:
    """Return the current limits of the machines in service, each alone and with the others of its unit."""
    limits = [limit for limit in generators.unit_limits or () if limit.is_current]
    if (currents := generators.max_mva_per_pu) is not None:
        is_machine = True if generators.q_voltage_exponent is None else generators.q_voltage_exponent == 0
        for row in np.flatnonzero(np.isfinite(currents) & (currents > 0) & is_machine):
            limits.append(UnitLimit(f"the terminal of gen.{row + 1}", np.array([row], np.int32), currents[row], False))
    running = ((limit, limit.generator_index[generators.in_service[limit.generator_index]]) for limit in limits)
    return [replace(limit, generator_index=rows) for limit, rows in running if len(rows)]


def _compute_load_voltages(buses: Buses, load_scale: FloatArray | float) -> FloatArray | float:
    if buses.load_current_limits is None:
        return 0.0
    total_mva, largest_scale = buses.load_current_limits.T
    with np.errstate(divide="ignore", invalid="ignore"):
        required_pu = np.fmax(np.hypot(buses.load_mw, buses.load_mvar) / total_mva, np.abs(load_scale) / largest_scale)
    return np.nan_to_num(required_pu).clip(max=1.0)


def _limit_compensators(generators: Generators) -> Generators:
    """A susceptance of at most the current limit meets that limit below 1 pu, as the range of Q does above it."""
    if generators.nominal_q_mvar is None or generators.q_voltage_exponent is None or generators.max_mva_per_pu is None:
        return generators
    limit_mvar = np.where(generators.q_voltage_exponent > 0, generators.max_mva_per_pu, np.inf)[:, None]
    return replace(generators, nominal_q_mvar=generators.nominal_q_mvar.clip(-limit_mvar, limit_mvar))


def _check_voltages(buses: Buses, lowest_pu: FloatArray, highest_pu: FloatArray) -> list[str]:
    """Return a warning for each bus whose limits are narrower than its own; raise ``InputError`` if they are empty."""
    is_raised = lowest_pu > buses.voltage_min_pu + _ROUNDING_TOLERANCE_PU
    is_changed = buses.in_service & (is_raised | (highest_pu < buses.voltage_max_pu - _ROUNDING_TOLERANCE_PU))

    def describe_bus(row: int) -> str:
        need = f"at least {lowest_pu[row]:g}" if is_raised[row] else f"at most {highest_pu[row]:g}"
        return f"bus.{buses.number[row]} needs {need} pu for the permanent limit of a load, generator or shunt"

    if rows := np.flatnonzero(is_changed & (lowest_pu > highest_pu + _ROUNDING_TOLERANCE_PU)).tolist():
        limits = [
            f"{buses.voltage_min_pu[row]:g} to {highest_pu[row] if is_raised[row] else buses.voltage_max_pu[row]:g}"
            for row in rows
        ]
        raise InputError(
            *(f"{describe_bus(row)}, but its limits are {text} pu" for row, text in zip(rows, limits, strict=True))
        )
    rows = np.flatnonzero(is_changed).tolist()
    warnings = [f"{describe_bus(row)}, which narrows its voltage limits" for row in rows[:_LISTED_BUS_COUNT]]
    if len(rows) > _LISTED_BUS_COUNT:
        warnings.append(
            f"the permanent limits of terminals narrow the voltage limits of {len(rows) - _LISTED_BUS_COUNT} more buses"
        )
    return warnings
