"""The operational limits of a CGMES archive. pypowsybl omits some without an error, and invents others."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import islice
from typing import Any

from tdopf.formats.bus_branch.elements import Branch, Generator
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.boundaries import get_boundary_kv
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.topology import SwitchGraph
from tdopf.model.errors import InputError

_FLOW_LIMIT_CLASSES = ("CurrentLimit", "ApparentPowerLimit", "ActivePowerLimit")
_KINDS = ("patl", "patlt", "tatl", "tc", "tct", "highvoltage", "lowvoltage")
_UNLIMITED_VALUE = 1e300


@dataclass(frozen=True, slots=True)
class OperationalLimit:
    item: CimObject
    kind: str  # In lower case.
    value: float  # In A, MVA, MW or kV.
    terminals: list[CimObject]

    def convert_to_mva(self, base_kv: float) -> float:
        return self.value * (math.sqrt(3) * base_kv / 1e3 if self.item.class_name == "CurrentLimit" else 1.0)


def _list_limits(archive: Archive, class_names: tuple[str, ...]) -> Iterator[OperationalLimit]:
    """Yield the limits on AC terminals. One on equipment, a line or a unit applies to all of its terminals."""
    container_terminals: dict[str | None, list[CimObject]] = defaultdict(list)
    for identifier, terminals in archive.terminals.items():
        if (item := archive.get_object(identifier)).class_name == "ACLineSegment":
            container_terminals[item.properties.get("Equipment.EquipmentContainer")] += terminals
        elif unit_id := item.properties.get("RotatingMachine.GeneratingUnit"):
            container_terminals[unit_id] += terminals
    for item in archive.objects.values():
        if item.class_name not in class_names:
            continue
        limit_set = archive.get_target(item, "OperationalLimit.OperationalLimitSet")
        limit_type = archive.get_target(item, "OperationalLimit.OperationalLimitType")
        terminal = archive.get_target(limit_set, "OperationalLimitSet.Terminal")
        if "Terminal.ConductingEquipment" in terminal.properties:
            terminals = [terminal]
        else:
            equipment_id = limit_set.properties.get("OperationalLimitSet.Equipment", "")
            terminals = archive.terminals.get(equipment_id) or container_terminals.get(equipment_id, [])
        value = item.parse_number(f"{item.class_name}.value", item.parse_number(f"{item.class_name}.normalValue"))
        direction = limit_type.get_literal("OperationalLimitType.direction")
        if direction == "low" and item.class_name == "ActivePowerLimit":
            value = abs(value)
        if terminals and 0 < value < _UNLIMITED_VALUE:
            yield OperationalLimit(item, _get_limit_kind(limit_type, item, direction), value, terminals)


def _get_limit_kind(limit_type: CimObject, limit: CimObject, direction: str) -> str:
    """Without a stated kind or a name that is one, a limit is permanent unless it has a duration."""
    name = limit_type.properties.get("IdentifiedObject.name", "").lower()
    kind = limit_type.get_literal("OperationalLimitType.kind") or limit_type.get_literal(
        "OperationalLimitType.limitType"
    )
    if kind or name in _KINDS:
        return kind.lower() or name
    is_infinite = limit_type.properties.get("OperationalLimitType.isInfiniteDuration")
    has_duration = limit_type.parse_number("OperationalLimitType.acceptableDuration") > 0
    if is_infinite == "false" or (has_duration and is_infinite != "true"):
        return "tatl"
    return f"{direction}voltage" if limit.class_name == "VoltageLimit" else "patl"


def apply_voltage_limits(archive: Archive, buses: BusTable) -> None:
    for limit in _list_limits(archive, ("VoltageLimit",)):
        candidates = list(filter(None, map(buses.get_terminal_bus, limit.terminals)))
        if candidates and limit.kind in ("highvoltage", "lowvoltage"):
            # A limit on a whole transformer is for the winding of the nearest voltage.
            base_kv = min((abs(bus.base_kv - limit.value), bus.base_kv) for bus in candidates)[1]
            for bus in candidates:
                if bus.base_kv == base_kv:
                    buses.add_voltage_limit(bus, limit.value, is_upper=limit.kind == "highvoltage")


class FlowLimits:
    """Gives each permanent limit to the branch whose flow it limits, or refuses it unless it cannot be exceeded."""

    def __init__(self, archive: Archive, network: Any, buses: BusTable) -> None:
        self._archive, self._buses = archive, buses
        self._graph = SwitchGraph(archive, network, prefers_connectivity_nodes=True)
        self._element_ids = {terminal.id: element_id for (element_id, _), terminal in buses.terminals.items()}
        self._boundary_kv = {
            terminal.id: get_boundary_kv(line, buses, archive)
            for line in network.get_boundary_lines(all_attributes=True).itertuples()
            if (terminal := buses.get_terminal(line, "_Boundary"))
        }

    def apply_limits(self, branches: list[Branch], generators: list[Generator], fixed_mva: dict[str, float]) -> None:
        """Set the ratings of ``branches``. ``fixed_mva`` is the apparent power of other equipment, by identifier."""
        branch_by_id, problems = {branch.id: branch for branch in branches}, {}
        generator_by_id = {generator.id: generator for generator in generators}
        for limit in _list_limits(self._archive, _FLOW_LIMIT_CLASSES):
            if limit.kind != "patl":
                continue
            equipment = self._archive.get_equipment(limit.terminals[0])
            prefix = f"{limit.item.format_label()} of {equipment.format_label()}"
            is_current = limit.item.class_name == "CurrentLimit"
            if is_current and equipment.class_name == "PowerTransformer" and len(limit.terminals) > 1:
                if all(map(self._archive.is_connected, limit.terminals)):
                    problems[equipment.id] = (
                        f"{prefix}: a transformer's current limit needs OperationalLimitSet.Terminal"
                    )
                continue
            terminals = self._list_limited_terminals(limit)
            if terminals is None:
                problems[equipment.id] = (
                    f"{prefix}: a permanent limit on a closed switch is supported only if the switch is in series with "
                    "one piece of equipment; remove the limit, or model the switch as a line with an impedance"
                )
            branch_terminals = [item for item in terminals or () if self._element_ids.get(item.id) in branch_by_id]
            for terminal in branch_terminals or terminals or ():
                element_id, bus = self._element_ids.get(terminal.id, ""), self._buses.get_terminal_bus(terminal)
                if bus is None:
                    continue
                limit_mva = limit.convert_to_mva(self._boundary_kv.get(terminal.id, bus.base_kv))
                if branch := branch_by_id.get(element_id):
                    branch.rating_mva = min(branch.rating_mva or math.inf, limit_mva)
                    continue
                generator = generator_by_id.get(element_id)
                power_mva = _compute_largest_power(generator, limit) if generator else fixed_mva.get(element_id, 0.0)
                if power_mva <= limit_mva:
                    continue
                if branch := branch_by_id.get(self._find_series_element(terminal)):
                    branch.rating_mva = min(branch.rating_mva or math.inf, limit_mva)
                elif generator and not generator.in_service:
                    generator.can_close = False
                else:
                    problems[equipment.id] = (
                        f"{prefix}: {element_id!r} can reach {power_mva:g} MVA, above this limit of {limit_mva:g} MVA; "
                        "a limit that can bind is supported only on a branch"
                    )
        if problems:
            raise InputError(*problems.values())

    def _find_series_element(self, terminal: CimObject) -> str:
        """Return the id of the only other equipment at the bus of ``terminal``, or an empty string."""
        others = [
            item
            for item in self._graph.section_terminals[self._graph.get_section(terminal)]
            if item is not terminal and self._archive.get_equipment(item).class_name != "BusbarSection"
        ]
        is_in_series = len(others) == 1 and not self._buses.is_listed(self._buses.get_terminal_bus(terminal))
        return self._element_ids.get(others[0].id, "") if is_in_series else ""

    def _list_limited_terminals(self, limit: OperationalLimit) -> list[CimObject] | None:
        """Return the terminals that carry the flow of ``limit``, or None for a closed switch that several share."""
        switch_id = limit.terminals[0].properties["Terminal.ConductingEquipment"]
        if switch_id not in self._graph.is_closed:
            return limit.terminals

        def list_sides(closes_switches: bool) -> list[list[CimObject]]:
            """Return up to two terminals for each side of the switch."""
            return [
                list(islice(self._graph.list_terminals_behind(end, closes_switches=closes_switches), 2))
                for end in self._archive.terminals[switch_id]
            ]

        present_sides = list_sides(closes_switches=False)
        in_series = {
            side[0].id: side[0]
            for side in (*list_sides(closes_switches=True), *present_sides)
            if len(side) == 1 and self._archive.get_equipment(side[0]).class_name != "BusbarSection"
        }
        if in_series:
            return list(in_series.values())
        if not (self._graph.is_closed[switch_id] and all(present_sides)):
            return []
        for end in self._archive.terminals[switch_id]:
            terminals = self._graph.list_terminals_behind(end, closes_switches=False)
            others = [item for item in terminals if self._archive.get_equipment(item).class_name != "BusbarSection"]
            if len(others) <= 1 and not self._buses.is_listed(self._buses.get_terminal_bus(end)):
                return others
        return None


def _compute_largest_power(generator: Generator, limit: OperationalLimit) -> float:
    p_mw, q_mvar = (max(map(abs, limits)) for limits in (generator.p_limits_mw, generator.q_limits_mvar))
    return p_mw if limit.item.class_name == "ActivePowerLimit" else math.hypot(p_mw, q_mvar)
