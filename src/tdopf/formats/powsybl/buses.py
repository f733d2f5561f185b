"""The buses of a pypowsybl network, and the bus to which each disconnected terminal would return."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import INTERNAL_VOLTAGE_LIMITS_PU, Bus, Interval
from tdopf.formats.bus_branch.network import ConversionTask
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.topology import SwitchGraph
from tdopf.model.identifiers import normalize_name

_BRANCH_TABLES = ("lines", "2_windings_transformers")
_AUXILIARY_CLASSES = ("LinearShuntCompensator", "NonlinearShuntCompensator", "StationSupply")
_INJECTION_CLASSES = (
    "EnergyConsumer",
    "ConformLoad",
    "NonConformLoad",
    "AsynchronousMachine",
    "SynchronousMachine",
    "EnergySource",
    "EquivalentInjection",
    "ExternalNetworkInjection",
    "PowerElectronicsConnection",
    "StaticVarCompensator",
    "EquivalentShunt",
)
_NETWORK_CLASSES = ("BusbarSection", "ACLineSegment", "PowerTransformer", "SeriesCompensator", "EquivalentBranch")
_INJECTION_TABLES = (
    "busbar_sections",
    "boundary_lines",
    "generators",
    "loads",
    "shunt_compensators",
    "static_var_compensators",
    "vsc_converter_stations",
    "lcc_converter_stations",
)


class BusTable:
    def __init__(self, network: Any, task: ConversionTask, star_level_ids: set[str], archive: Archive) -> None:
        self.buses: dict[str, Bus] = {}  # By the identifier in pypowsybl's bus view, if the bus is in that view.
        self._archive, self._bus_numbers = archive, task.bus_numbers
        self._by_part: dict[str, Bus] = {}
        self._by_level: dict[str, Bus] = {}
        self._switchyards: dict[Bus, tuple[str, float]] = {}
        self._by_section: dict[str, Bus] = {}
        self._stated_limits: set[tuple[Bus, int]] = set()  # The index is that in voltage_limits_pu.
        # By terminal id, where they differ from pypowsybl's: its bus, and whether it is connected to that bus.
        self._connections: dict[str, tuple[Bus, bool]] = {}
        self._locked_out_ids: set[str] = set()  # The open terminals that have no unique bus to return to.
        self._moved_ids: set[str] = set()  # Those that return to another bus than pypowsybl gives them.
        self.terminals = {  # By pypowsybl's element and side.
            (row.Index, row.alias_type.removeprefix("CGMES.Terminal")): archive.objects[row.alias]
            for row in network.get_aliases().itertuples()
            if row.alias_type.startswith("CGMES.Terminal") and row.alias in archive.objects
        }
        levels = network.get_voltage_levels(all_attributes=True)
        self._add_buses(network, levels, task.default_voltage_limits_pu, star_level_ids)
        is_node_breaker = bool((levels["topology_kind"] == "NODE_BREAKER").any())
        self._graph = SwitchGraph(archive, network, prefers_connectivity_nodes=is_node_breaker)
        self._busbar_sections = {
            section
            for section, terminals in self._graph.section_terminals.items()
            if any(archive.get_equipment(item).class_name == "BusbarSection" for item in terminals)
        }
        self._attach_open_terminals(network)

    def _add_buses(self, network: Any, table: Any, default_limits_pu: Interval, star_level_ids: set[str]) -> None:
        levels = {level.Index: level for level in table.itertuples()}
        for part in network.get_bus_breaker_view_buses(all_attributes=True).sort_index().itertuples():
            level, key = levels[part.voltage_level_id], part.bus_id or part.Index
            if key in self.buses:
                self.buses[key].aliases.append((part.Index, part.name))
            else:
                is_star_point = level.Index in star_level_ids
                default = INTERNAL_VOLTAGE_LIMITS_PU if level.fictitious or is_star_point else default_limits_pu
                stated = np.array([level.low_voltage_limit, level.high_voltage_limit]) / level.nominal_v
                limits = tuple(np.where(stated > 0, stated, default).tolist())
                self.buses[key] = Bus(part.Index, part.name, level.nominal_v, limits, is_internal=is_star_point)
                if not is_star_point:
                    self._switchyards[self.buses[key]] = level.substation_id or level.Index, level.nominal_v
                self._stated_limits.update((self.buses[key], index) for index in (0, 1) if stated[index] > 0)
            self._by_part[part.Index] = self._by_level[level.Index] = self.buses[key]
        for section in network.get_busbar_sections(all_attributes=True).itertuples():
            if section.bus_breaker_bus_id in self._by_part:
                self._by_part[section.bus_breaker_bus_id].aliases.append((section.Index, section.name))
        for merged in network.get_buses(all_attributes=True).itertuples():
            self.buses[merged.Index].load_mva += complex(merged.fictitious_p0, merged.fictitious_q0)
        for bus_id in network.get_extensions("slackTerminal")["bus_id"]:
            if bus_id in self.buses:
                self.buses[bus_id].is_reference = True

    def _list_imported_terminals(self, network: Any) -> Iterator[tuple[CimObject, str, Bus, bool]]:
        """Yield each terminal with its element's table, its bus in pypowsybl, and whether it is connected there."""
        for table in (*_INJECTION_TABLES, *_BRANCH_TABLES):
            for element in getattr(network, f"get_{table}")(all_attributes=True).itertuples():
                for side in ("1", "2") if table in _BRANCH_TABLES else ("",):
                    if terminal := self.get_terminal(element, side):
                        yield terminal, table, self.get_bus(element, side), bool(getattr(element, f"bus{side}_id"))

    def _attach_open_terminals(self, network: Any) -> None:
        """A bay is a section with only one terminal, which open switches separate from other equipment."""
        graph, imported = self._graph, list(self._list_imported_terminals(network))
        for terminal, _, bus, _ in sorted(imported, key=lambda item: not item[3]):
            self._by_section.setdefault(graph.get_section(terminal), bus)
        bays, branch_tables = {}, (*_BRANCH_TABLES, "boundary_lines")
        used_sections = {graph.get_section(item[0]) for item in imported if item[3] and item[1] != "busbar_sections"}
        for terminal, table, bus, is_connected in imported:
            section = graph.get_section(terminal)
            if table == "busbar_sections":
                continue
            if not is_connected:
                # pypowsybl has no bus at a node whose other terminals are all open, although one of them may return.
                is_shared = len(graph.section_terminals[section]) > 1 and section not in used_sections
                is_attached = is_shared and self._archive.is_connected(terminal)
                self._connections[terminal.id] = self._by_section[section], is_attached
                if is_attached and table not in branch_tables:
                    self._by_section[section].in_service = False
            is_alone = len(graph.section_terminals[section]) == 1 and not (is_connected and self.is_listed(bus))
            if is_alone and (adjacent := graph.list_adjacent_sections(terminal)):
                bays[section] = terminal, table, adjacent, is_connected
            elif self._shares_open_bay(terminal) and not self.is_listed(bus):
                self._locked_out_ids.add(terminal.id)
        for section, (terminal, table, adjacent, is_connected) in list(bays.items()):
            # A step-up transformer stays in service behind an open generator breaker, so that the generator can return.
            tables = {bays[other][1] if other in bays else "" for other in adjacent}
            is_step_up = "generators" in tables and self._archive.is_connected(terminal)
            if table in branch_tables and tables.isdisjoint(("", *branch_tables)) and (is_step_up or is_connected):
                self._connections[terminal.id] = self._by_section[section], True
                del bays[section]
        for section, (terminal, _, adjacent, _) in bays.items():
            candidates = {other for other in adjacent if other in self._by_section and other not in bays}
            targets = {self._by_section[other] for other in candidates & used_sections or candidates}
            if len(targets) != 1:
                self._locked_out_ids.add(terminal.id)
                targets = {self._by_section[section]}
            if targets != {self._by_section[section]}:
                self._moved_ids.add(terminal.id)
            self._connections[terminal.id] = targets.pop(), False

    def list_open_bay_ids(self) -> set[str]:
        """Return the elements that open switches separate from the bus at which they are listed."""
        return {element_id for (element_id, _), terminal in self.terminals.items() if terminal.id in self._moved_ids}

    def _shares_open_bay(self, terminal: CimObject) -> bool:
        """Return whether ``terminal`` is behind open switches together with only its reactors or station supply."""
        others = [
            item for item in self._graph.section_terminals[self._graph.get_section(terminal)] if item is not terminal
        ]
        is_shared = all(self._archive.get_equipment(item).class_name in _AUXILIARY_CLASSES for item in others)
        return bool(others and is_shared) and any(
            self._archive.get_equipment(item).class_name in _NETWORK_CLASSES
            for section in self._graph.list_adjacent_sections(terminal)
            for item in self._graph.section_terminals[section]
        )

    def list_auxiliary_ids(self, terminal: CimObject | None) -> list[str]:
        """Return the shunts, loads and sources that lose their voltage when ``terminal`` is switched off."""
        graph = self._graph
        # A TopologicalNode hides its switches.
        if not terminal or (node := graph.get_node(terminal)) != terminal.properties.get("Terminal.ConnectivityNode"):
            return []
        # Without a BusbarSection in its section, a node with consumers or sources is itself the busbar.
        class_names = _AUXILIARY_CLASSES + _INJECTION_CLASSES * (graph.get_section(terminal) in self._busbar_sections)

        def is_auxiliary(item: CimObject) -> bool:
            return self._archive.get_equipment(item).class_name in class_names

        for bay_nodes in (set(graph.list_nodes_before_breakers(node)), {node}):  # A bay may have no breaker.
            nodes = bay_nodes.union(*(graph.list_spur_nodes(each, is_auxiliary) for each in bay_nodes))
            others = [item for item in graph.list_node_terminals(nodes) if item is not terminal]
            if all(map(is_auxiliary, others)) and not any(map(self.is_node_listed, nodes)):
                return sorted(self._archive.get_equipment(item).id for item in others)
        return []

    def count_section_terminals(self, terminal: CimObject) -> int:
        return len(self._graph.get_section_terminals(self._graph.get_node(terminal)))

    def get_terminal(self, element: Any, side: str = "") -> CimObject | None:
        return self.terminals.get((element.Index, side or "1"))

    def get_bus(self, element: Any, side: str = "") -> Bus:
        """Return the bus at one side of a row of an element table. A disconnected side gets the bus it returns to."""
        if (terminal := self.get_terminal(element, side)) and terminal.id in self._connections:
            return self._connections[terminal.id][0]
        bus = self._by_part.get(getattr(element, f"bus_breaker_bus{side}_id"))
        return bus or self._by_level[getattr(element, f"voltage_level{side}_id")]

    def get_switchyard(self, bus: Bus) -> object:
        """Return a key that is equal for the buses between which switches can move equipment."""
        return self._switchyards.get(bus, bus)

    def get_terminal_bus(self, terminal: CimObject) -> Bus | None:
        return self._by_section.get(self._graph.get_section(terminal))

    def get_return_bus(self, terminal: CimObject) -> Bus | None:
        """Return the bus to which a forecast would connect ``terminal``; None if it is connected or locked out."""
        bus, is_connected = self._connections.get(terminal.id, (None, True))
        return None if is_connected or terminal.id in self._locked_out_ids else bus

    def is_connected(self, element: Any, side: str = "") -> bool:
        if element.Index in self._archive.out_of_service_ids:
            return False
        if (terminal := self.get_terminal(element, side)) and terminal.id in self._connections:
            return self._connections[terminal.id][1]
        return bool(getattr(element, f"bus{side}_id"))

    def is_listed(self, bus: Bus | None) -> bool:
        """Return whether ``bus_numbers`` lists ``bus``, so that a feeder or a forecast may give it load."""
        names = bus.list_names() if bus else []
        return any(normalize_name(text) in self._bus_numbers for pair in names for text in pair)

    def is_node_listed(self, node: str) -> bool:
        """Return whether ``bus_numbers`` lists this node of the archive, and not just another part of its bus."""
        names = (node, self._archive.get_object(node).properties.get("IdentifiedObject.name", ""))
        return any(normalize_name(text) in self._bus_numbers for text in names)

    def can_close(self, element: Any) -> bool:
        terminals = filter(None, (self.get_terminal(element, side) for side in "12"))
        return all(terminal.id not in self._locked_out_ids for terminal in terminals)

    def add_boundary_bus(self, identifier: str, base_kv: float, terminals: list[CimObject]) -> Bus:
        bus = self.buses[identifier] = Bus(identifier, "", base_kv, INTERNAL_VOLTAGE_LIMITS_PU, is_internal=True)
        self._by_section.update((self._graph.get_section(terminal), bus) for terminal in terminals)
        return bus

    def add_voltage_limit(self, bus: Bus, limit_kv: float, *, is_upper: bool) -> None:
        """Replace the default limit of ``bus``, or tighten a stated one."""
        limits, index = list(bus.voltage_limits_pu), int(is_upper)
        candidates = [limit_kv / bus.base_kv] + [limits[index]] * ((bus, index) in self._stated_limits)
        limits[index] = min(candidates) if is_upper else max(candidates)
        bus.voltage_limits_pu = limits[0], limits[1]
        self._stated_limits.add((bus, index))
