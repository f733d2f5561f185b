"""Loads, shunts, compensators and HVDC lines of a pypowsybl network."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import DcLine, Elements, Generator, Interval, LoadLimit
from tdopf.formats.powsybl.archive import Archive
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.electrical_values import compute_shunt_siemens
from tdopf.formats.powsybl.topology import list_open_dc_equipment
from tdopf.model.errors import InputError

_UNLIMITED_VALUE = 1e300


def _is_source(load: Any, archive: Archive) -> bool:
    """pypowsybl imports an EnergySource and an asynchronous generator as loads."""
    item = archive.get_object(load.Index)
    if item.class_name != "AsynchronousMachine":
        return item.class_name == "EnergySource"
    kind = item.get_literal("AsynchronousMachine.asynchronousMachineType")
    return kind == "generator" or "RotatingMachine.GeneratingUnit" in item.properties or load.p0 < 0


def list_scheduled_sources(network: Any, buses: BusTable, archive: Archive) -> Iterator[Generator]:
    """Yield each source among pypowsybl's loads as a generator that is fixed at its schedule."""
    for row in network.get_loads(all_attributes=True).itertuples():
        if _is_source(row, archive):
            limits = (0.0 - row.p0,) * 2, (0.0 - row.q0,) * 2
            generator = Generator(row.Index, row.name, buses.get_bus(row), buses.is_connected(row), *limits)
            generator.is_scheduled, generator.requires_cost, generator.can_close = True, False, buses.can_close(row)
            yield generator


def list_consumers(network: Any, buses: BusTable, archive: Archive) -> Iterator[Any]:
    """Yield the rows of the connected loads that are no sources."""
    loads = filter(buses.is_connected, network.get_loads(all_attributes=True).itertuples())
    return (load for load in loads if not _is_source(load, archive))


def read_shunts(network: Any, buses: BusTable, archive: Archive) -> dict[str, complex]:
    """Return the admittance in siemens of each connected shunt."""
    siemens, problems = {}, []
    for shunt in filter(buses.is_connected, network.get_shunt_compensators(all_attributes=True).itertuples()):
        item = archive.get_object(shunt.Index)
        try:
            siemens[item.id] = compute_shunt_siemens(archive, item)
        except InputError as error:
            problems.append(item.format_problem(str(error)))
    if problems:
        raise InputError(*problems)
    return siemens


def add_fixed_injections(
    network: Any, buses: BusTable, archive: Archive, siemens: dict[str, complex]
) -> dict[str, float]:
    """Add the loads and the shunts ``siemens`` to ``buses``; return each one's MVA at nominal voltage."""
    power_mva = {}
    for load in list_consumers(network, buses, archive):
        buses.get_bus(load).load_mva += complex(load.p0, load.q0)
        buses.get_bus(load).load_limits.append(LoadLimit(load.Index, complex(load.p0, load.q0)))
        power_mva[load.Index] = abs(complex(load.p0, load.q0))
    for shunt in network.get_shunt_compensators(all_attributes=True).itertuples():
        bus = buses.get_bus(shunt)
        if not buses.is_connected(shunt):
            bus.has_open_shunt = True
            continue
        bus.shunt_mva += siemens[shunt.Index] * bus.base_kv**2
        power_mva[shunt.Index] = abs(siemens[shunt.Index]) * bus.base_kv**2
    return power_mva


def list_compensators(network: Any, buses: BusTable, archive: Archive) -> Iterator[Generator]:
    """Yield each static var compensator as a generator, with the range that it has at its bus's lowest voltage.

    The permanent limits must allow that range. ``widen_compensator_ranges`` then replaces it by what they allow.
    """
    for item in network.get_static_var_compensators(all_attributes=True).itertuples():
        bus, (b_min, b_max) = buses.get_bus(item), convert_limits(item.b_min, item.b_max)
        # PowSyBl exports a susceptance of 0 as a rating of 0 ohm, but imports that rating as unlimited.
        b_min, b_max = (
            0.0 if archive.get_object(item.Index).parse_number(f"StaticVarCompensator.{name}") == 0 else susceptance
            for name, susceptance in (("inductiveRating", b_min), ("capacitiveRating", b_max))
        )
        squared_kv = (bus.voltage_limits_pu[0] * bus.base_kv) ** 2
        q_limits = (b_min * squared_kv, b_max * squared_kv)
        generator = Generator(item.Index, item.name, bus, buses.is_connected(item), (0.0, 0.0), q_limits)
        generator.requires_cost, generator.can_close, generator.q_voltage_exponent = False, buses.can_close(item), 2.0
        generator.nominal_q_mvar = (b_min * bus.base_kv**2, b_max * bus.base_kv**2)
        yield generator


def widen_compensator_ranges(elements: Elements) -> None:
    """Leave each compensator limited only by its susceptance and by the permanent limits that have been applied."""
    for generator in elements.generators:
        if generator.q_voltage_exponent and generator.q_limits_mvar[0] <= generator.q_limits_mvar[1]:
            shared = elements.shared_limits.get(generator.id)
            limited = shared.limited if shared and isinstance(shared.limited, Generator) else generator
            generator.q_limits_mvar = (-generator.terminal_limit_mva, generator.terminal_limit_mva)
            for item in (generator, limited):
                if item.terminal_limit_mva < np.inf:
                    item.terminal_limit_mw = 0.0


def list_dc_lines(network: Any, buses: BusTable, archive: Archive) -> Iterator[DcLine]:
    """Yield each HVDC line, from its rectifier, held at its scheduled power. Its losses are exact at that power."""
    tables = (network.get_vsc_converter_stations, network.get_lcc_converter_stations)
    stations = {item.Index: item for get_table in tables for item in get_table(all_attributes=True).itertuples()}
    open_ids, aliases = list_open_dc_equipment(archive), network.get_aliases()["alias"]
    for line in network.get_hvdc_lines(all_attributes=True).itertuples():
        # pypowsybl appends -1 to a segment's id for the second pair of converters that the segment serves.
        own_ids = {line.Index, line.Index.removesuffix("-1"), *aliases[aliases.index == line.Index]}
        is_closed = open_ids.isdisjoint({*own_ids, line.converter_station1_id, line.converter_station2_id})
        ends = [stations[line.converter_station1_id], stations[line.converter_station2_id]]
        rectifier, inverter = ends if line.converters_mode.startswith("SIDE_1_RECTIFIER") else ends[::-1]
        dc_mw = line.target_p * (1 - rectifier.loss_factor / 100)
        received_mw = dc_mw - line.r * (dc_mw / line.nominal_v) ** 2
        delivered_mw = received_mw * (1 - inverter.loss_factor / 100)
        yield DcLine(
            line.Index,
            line.name,
            ends=(buses.get_bus(rectifier), buses.get_bus(inverter)),
            in_service=is_closed and buses.is_connected(rectifier) and buses.is_connected(inverter),
            taken_mw=line.target_p,
            delivered_mw=delivered_mw,
            q_limits_mvar=(_get_reactive_range(rectifier, line.target_p), _get_reactive_range(inverter, delivered_mw)),
            converter_ids=(rectifier.Index, inverter.Index),
            dc_mw=(dc_mw, received_mw),
            dc_amps=1e3 * dc_mw / line.nominal_v,
        )


def describe_unlimited_converters(dc_lines: list[DcLine]) -> Iterator[str]:
    for line in dc_lines:
        for identifier, limits_mvar in zip(line.converter_ids, line.q_limits_mvar, strict=True):
            if line.in_service and np.isinf(limits_mvar).any():
                yield line.format_problem(
                    f"converter {identifier!r} has no capability curve or permanent limit, so its Q is unlimited"
                )


def _get_reactive_range(station: Any, power_mw: float) -> Interval:
    if hasattr(station, "power_factor"):  # A line-commutated converter always consumes reactive power.
        q_mvar = -abs(power_mw * np.tan(np.arccos(station.power_factor)))
        return q_mvar, q_mvar
    return convert_limits(station.min_q_at_target_p, station.max_q_at_target_p)


def convert_limits(lowest: float, highest: float) -> Interval:
    """pypowsybl states an absent limit as the largest float."""
    return -np.inf if lowest < -_UNLIMITED_VALUE else lowest, np.inf if highest > _UNLIMITED_VALUE else highest
