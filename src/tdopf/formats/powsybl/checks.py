"""Checks for the parts of a CGMES model that pypowsybl would omit or replace by a default, without an error."""

from collections.abc import Iterator
from typing import Any

from tdopf.formats.bus_branch.elements import DcLine
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.model.errors import InputError

_NODE_PROPERTIES = ("Terminal.TopologicalNode", "Terminal.ConnectivityNode")
_BOUNDARY_REFERENCES = (*_NODE_PROPERTIES, "VoltageLevel.BaseVoltage")
# By class: a property that only the SSH profile gives.
_STEADY_STATE_PROPERTIES = {
    class_name: name
    for name, class_names in {
        "EnergyConsumer.p": "EnergyConsumer ConformLoad NonConformLoad StationSupply",
        "RotatingMachine.p": "SynchronousMachine AsynchronousMachine",
        "EquivalentInjection.p": "EquivalentInjection",
        "ExternalNetworkInjection.p": "ExternalNetworkInjection",
        "EnergySource.activePower": "EnergySource",
        "PowerElectronicsConnection.p": "PowerElectronicsConnection",
    }.items()
    for class_name in class_names.split()
}
_CONTROL_FLAG = "RegulatingCondEq.controlEnabled"
# By property of the SSH profile: the others without which pypowsybl replaces it with 0.
_REQUIRED_PROPERTIES = {
    "EnergyConsumer.p": ["EnergyConsumer.q"],
    "RotatingMachine.p": ["RotatingMachine.q"],
    "RotatingMachine.q": ["RotatingMachine.p"],
    "EquivalentInjection.p": ["EquivalentInjection.q"],
    "ExternalNetworkInjection.p": ["ExternalNetworkInjection.q"],
    "EnergySource.activePower": ["EnergySource.reactivePower"],
    "PowerElectronicsConnection.p": ["PowerElectronicsConnection.q"],
    "ACDCConverter.targetPpcc": ["ACDCConverter.p", "ACDCConverter.q"],
}
_REQUIRED_BY_CLASS = {"AsynchronousMachine": [_CONTROL_FLAG, "AsynchronousMachine.asynchronousMachineType"]}
_CONTROLS_WITHOUT_POWER_TARGET = ("dcCurrent", "dcVoltage", "udc", "phasePcc")
_DC_POWER_TOLERANCE = 0.02  # Relative. It covers a converter's losses.
_EXPONENTS = ("pVoltageExponent", "qVoltageExponent")
_VOLTAGE_DEPENDENT_SHARES = ("pConstantCurrent", "qConstantCurrent", "pConstantImpedance", "qConstantImpedance")
_CLASSES_WITHOUT_EFFECT = ("BusbarSection", "Junction")


def check_archive(archive: Archive) -> None:
    """Raise ``InputError`` for a missing profile, a voltage-dependent load, a cut line or a stray tap changer."""
    problems = list(_list_missing_profiles(archive))
    if not problems:
        problems = [*_list_voltage_dependent_loads(archive), *_list_open_cuts(archive), *_list_cut_connections(archive)]
        problems += [
            f"{item.format_label()}: it names no TransformerEnd of the archive"
            for item in _list_unattached_tap_changers(archive)
        ]
    if problems:
        raise InputError(*problems)


def _list_missing_profiles(archive: Archive) -> Iterator[str]:
    """Find them from the objects, because the headers do not show that one of several models lacks a profile."""
    objects = archive.objects
    terminals = [terminal for group in archive.terminals.values() for terminal in group]
    if not terminals:
        yield "the EQ (equipment) profile is missing: no XML file in the archive defines equipment"
    evidence = {
        "EQ (equipment) profile": [
            f"{item.format_label()} has no equipment"
            for item in objects.values()
            if terminals and item.class_name == "Terminal" and "Terminal.ConductingEquipment" not in item.properties
        ],
        "TP (topology) profile": [
            f"{terminal.format_label()} has no node"
            for terminal in terminals
            if not _get_node_id(terminal) and terminal.id not in archive.boundary_ids
        ],
        "SSH (steady state hypothesis) profile": [
            f"{item.format_label()} has no {name}"
            for item in objects.values()
            if (name := _STEADY_STATE_PROPERTIES.get(item.class_name)) and name not in item.properties
        ],
        "boundary set (EQ_BD, TP_BD)": [
            f"{item.format_label()} refers to the undefined {name.partition('.')[2]} {target!r}"
            for item in objects.values()
            for name in _BOUNDARY_REFERENCES
            if (target := item.properties.get(name)) and target not in objects
        ],
    }
    for profile, findings in evidence.items():
        if findings:
            yield f"the {profile} is missing or incomplete for {len(findings)} object(s): {findings[0]}"


def _get_node_id(terminal: CimObject) -> str:
    return next(filter(None, map(terminal.properties.get, _NODE_PROPERTIES)), "")


def _list_connected_equipment(archive: Archive) -> Iterator[tuple[CimObject, list[CimObject]]]:
    for identifier, terminals in archive.terminals.items():
        if any(map(archive.is_connected, terminals)):
            yield archive.get_object(identifier), terminals


def _list_voltage_dependent_loads(archive: Archive) -> Iterator[str]:
    for load, _ in _list_connected_equipment(archive):
        if response := archive.objects.get(load.properties.get("EnergyConsumer.LoadResponse", "")):
            values = {name.partition(".")[2]: value for name, value in response.properties.items()}
            names = _EXPONENTS if values.get("exponentModel") == "true" else _VOLTAGE_DEPENDENT_SHARES
            if used := [f"{name} = {values[name]}" for name in names if not _is_zero(values.get(name) or "0")]:
                yield f"{load.format_label()}: voltage-dependent loads are not supported: {', '.join(used)}"


def _list_open_cuts(archive: Archive) -> Iterator[str]:
    for cut in archive.objects.values():
        line_id = cut.properties.get("Cut.ACLineSegment", "")
        state = cut.properties.get("Switch.open") or cut.properties.get("Switch.normalOpen")
        if state == "true" and any(map(archive.is_connected, archive.terminals.get(line_id, ()))):
            yield f"{cut.format_label()}: an open cut is not supported; disconnect its line {line_id!r} instead"


def _list_cut_connections(archive: Archive) -> Iterator[str]:
    """pypowsybl omits a cut, which disconnects the equipment at its connectivity nodes."""
    equipment = list(_list_connected_equipment(archive))
    cuts = {
        node_id: item
        for item, terminals in equipment
        for terminal in terminals
        if item.class_name == "Cut" and (node_id := terminal.properties.get("Terminal.ConnectivityNode"))
    }
    for item, terminals in equipment:
        if item.class_name in ("Cut", *_CLASSES_WITHOUT_EFFECT) or item.properties.get("Switch.open") == "true":
            continue
        for terminal in filter(archive.is_connected, terminals):
            if cut := cuts.get(terminal.properties.get("Terminal.ConnectivityNode", "")):
                yield (
                    f"{cut.format_label()}: {item.format_label()} is connected to it, which is not supported; "
                    "split its line and replace the cut with a Switch"
                )


def _list_unattached_tap_changers(archive: Archive) -> Iterator[CimObject]:
    attached_ids = {key for winding in archive.windings.values() for key in archive.tap_changers.get(winding.id, ())}
    for item in archive.objects.values():
        if "TapChanger.neutralStep" in item.properties and item.id not in attached_ids:
            yield item


def _is_zero(text: str) -> bool:
    try:
        return float(text) == 0
    except ValueError:
        return False


def check_imported_equipment(archive: Archive, network: Any) -> None:
    """Raise ``InputError`` for connected equipment that is not in pypowsybl's ``network``."""
    imported_ids = {*network.get_identifiables().index, *network.get_aliases()["alias"]}
    problems = []
    for item, terminals in _list_connected_equipment(archive):
        node_ids = set(map(_get_node_id, terminals))
        is_internal_switch = "Switch.open" in item.properties and len(node_ids) == 1
        # An injection at a boundary point becomes part of the line to that point.
        is_exchange = item.class_name == "EquivalentInjection" and any(
            terminals[0].properties.get(name) in archive.boundary_ids for name in _NODE_PROPERTIES
        )
        is_imported = item.id in (
            archive.battery_ids if item.class_name == "PowerElectronicsConnection" else imported_ids
        )
        if not (is_imported or is_internal_switch or is_exchange or item.class_name in _CLASSES_WITHOUT_EFFECT):
            problems.append(f"{item.format_label()}: this class, or its data or connection, is not supported")
    if problems:
        raise InputError(*problems)


def check_steady_state(archive: Archive, dispatched_ids: set[str]) -> None:
    """Raise ``InputError`` for each stated value that pypowsybl drops. Those of ``dispatched_ids`` have no effect."""
    problems = []
    for item in archive.objects.values():
        terminals = archive.terminals.get(item.id, [])
        if item.id in dispatched_ids or (terminals and not any(map(archive.is_connected, terminals))):
            continue
        for name in sorted(item.properties.keys() & _REQUIRED_PROPERTIES.keys()):
            required = _REQUIRED_PROPERTIES[name] + _REQUIRED_BY_CLASS.get(item.class_name, [])
            missing = [other for other in required if other not in item.properties]
            if missing and item.parse_number(name) != 0:
                problem = f"its SSH profile has {name}, but lacks the mandatory {' and '.join(missing)}"
                problems.append(f"{item.format_label()}: {problem}")
                break
    if problems:
        raise InputError(*problems)


def check_dc_schedules(archive: Archive, dc_lines: list[DcLine]) -> None:
    """Raise ``InputError`` for each line whose schedule in pypowsybl contradicts its stated power or current."""
    problems: list[str] = []
    for line in dc_lines:
        ends = list(map(archive.get_object, line.converter_ids))
        problems += _find_current_mismatches(line, ends) if line.in_service else ()
        if line.in_service and not line.taken_mw and not any(map(_has_power_target, ends)):
            problems += [
                f"{end.format_label()}: ACDCConverter.p is {power_mw:g}, but neither end of its line has an "
                "ACDCConverter.targetPpcc other than 0; state the line's schedule there"
                for end in ends
                if (power_mw := end.parse_number("ACDCConverter.p")) < 0
            ]
    if problems:
        raise InputError(*problems)


def _find_current_mismatches(line: DcLine, ends: list[CimObject]) -> Iterator[str]:
    """Under current control the schedule is ACDCConverter.p, which may be only a starting value."""
    for end in ends:
        amps = end.parse_number("CsConverter.targetIdc")
        if end.get_literal("CsConverter.pPccControl") != "dcCurrent" or not amps > 0:
            continue
        voltage_ends = [each for each in ends if each.get_literal("CsConverter.pPccControl") == "dcVoltage"] or ends
        target_kv = max(each.parse_number("ACDCConverter.targetUdc", 0.0) for each in voltage_ends)
        target_mw = amps * (target_kv or end.parse_number("ACDCConverter.ratedUdc")) / 1e3
        if min(abs(power_mw - target_mw) for power_mw in line.dc_mw) > _DC_POWER_TOLERANCE * target_mw:
            yield (
                f"{end.format_label()}: its targetIdc of {amps:g} A means {target_mw:g} MW, but ACDCConverter.p is "
                f"{end.parse_number('ACDCConverter.p'):g}; state the line's schedule there"
            )


def _has_power_target(converter: CimObject) -> bool:
    control = converter.get_literal(f"{converter.class_name}.pPccControl")
    return "ACDCConverter.targetPpcc" in converter.properties and control not in _CONTROLS_WITHOUT_POWER_TARGET


def check_supported_elements(network: Any) -> None:
    tables = {
        "voltage angle limits": network.get_voltage_angle_limits(),
        "connected grounds": network.get_grounds().query("connected"),
        "converters of a detailed DC network": network.get_voltage_source_converters(),
    }
    if problems := [f"{name} are not supported: {table.index[0]}" for name, table in tables.items() if len(table)]:
        raise InputError(*problems)
