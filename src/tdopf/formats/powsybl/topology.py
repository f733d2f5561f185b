"""The nodes and switches of a CGMES archive, which pypowsybl's buses do not show."""

from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator
from typing import Any

from scipy.cluster.hierarchy import DisjointSet

from tdopf.formats.powsybl.archive import Archive, CimObject

_DISCONNECTOR_CLASSES = ("Disconnector", "Jumper")
_GROUND_CLASSES = ("Ground", "GroundDisconnector")
_NODE_PROPERTIES = ("Terminal.ConnectivityNode", "Terminal.TopologicalNode")


class SwitchGraph:
    """A section is a set of nodes that closed switches join."""

    def __init__(self, archive: Archive, network: Any, *, prefers_connectivity_nodes: bool) -> None:
        self._archive = archive
        self._node_properties = _NODE_PROPERTIES if prefers_connectivity_nodes else _NODE_PROPERTIES[::-1]
        self.is_closed: dict[str, bool] = {}  # By switch id.
        self._edges: dict[str, list[tuple[str, str]]] = defaultdict(list)  # By node: a switch and its other node.
        self._terminals: dict[str, list[CimObject]] = defaultdict(list)  # By node, without those of switches.
        is_open, branch_ids = network.get_switches()["open"].to_dict(), set(network.get_boundary_lines().index)
        sections = DisjointSet()
        for identifier, terminals in archive.terminals.items():
            item, nodes = archive.get_object(identifier), list(map(self.get_node, terminals))
            for node in nodes:
                sections.add(node)
            state = item.properties.get("Switch.open") or item.properties.get("Switch.normalOpen")
            if item.class_name in _GROUND_CLASSES:
                continue
            if len(nodes) == 2 and (state or identifier in is_open) and identifier not in branch_ids:
                is_closed = not is_open.get(identifier, state == "true") and all(map(archive.is_connected, terminals))
                self.is_closed[identifier] = is_closed
                for node, other_node in (nodes, nodes[::-1]):
                    self._edges[node].append((identifier, other_node))
                if is_closed:
                    sections.merge(*nodes)
            elif item.class_name != "Junction":
                for node, terminal in zip(nodes, terminals, strict=True):
                    self._terminals[node].append(terminal)
        self._sections = sections
        self.section_terminals: dict[str, list[CimObject]] = defaultdict(list)
        for node, terminals in self._terminals.items():
            self.section_terminals[sections[node]] += terminals

    def get_node(self, terminal: CimObject) -> str:
        return next(filter(None, map(terminal.properties.get, self._node_properties)), terminal.id)

    def get_section(self, terminal: CimObject) -> str:
        return str(self._sections[self.get_node(terminal)])

    def list_adjacent_sections(self, terminal: CimObject) -> set[str]:
        """Return the nearest sections with equipment that open switches separate from that of ``terminal``."""
        own_section = self.get_section(terminal)

        def is_adjacent(node: str) -> bool:
            return self._sections[node] != own_section and bool(self.section_terminals.get(self._sections[node]))

        nodes = self._traverse(self.get_node(terminal), lambda node, _: not is_adjacent(node))
        return {self._sections[node] for node in nodes if is_adjacent(node)}

    def list_terminals_behind(self, terminal: CimObject) -> Iterator[CimObject]:
        """Yield the connected terminals at ``list_nodes_behind(terminal)``."""
        return filter(self._archive.is_connected, self.list_node_terminals(self.list_nodes_behind(terminal)))

    def list_nodes_behind(self, terminal: CimObject) -> Iterator[str]:
        """Yield the nodes that other closed switches join to a switch's ``terminal``."""
        switch_id = terminal.properties["Terminal.ConductingEquipment"]
        return self._traverse(self.get_node(terminal), lambda _, other: other != switch_id and self.is_closed[other])

    def list_nodes_before_breakers(self, node: str) -> Iterator[str]:
        """Yield the nodes that are reached across closed disconnectors."""

        def can_cross(_: str, switch_id: str) -> bool:
            return self.is_closed[switch_id] and self._archive.get_object(switch_id).class_name in _DISCONNECTOR_CLASSES

        return self._traverse(node, can_cross)

    def list_spur_nodes(self, node: str, is_member: Callable[[CimObject], bool]) -> Iterator[str]:
        """Yield the nodes behind each closed switch at ``node`` that leads only to terminals that ``is_member``."""

        def has_only_members(other: str) -> bool:
            return all(map(is_member, self._terminals.get(other, ())))

        def can_cross(other: str, switch_id: str) -> bool:
            return other != node and self.is_closed[switch_id] and has_only_members(other)

        for switch_id, start_node in self._edges.get(node, ()):
            nodes = set(self._traverse(start_node, can_cross)) - {node}
            if self.is_closed[switch_id] and all(map(has_only_members, nodes)):
                yield from nodes

    def list_node_terminals(self, nodes: Iterable[str]) -> Iterator[CimObject]:
        return (terminal for node in nodes for terminal in self._terminals.get(node, ()))

    def get_section_nodes(self, node: str) -> set[str]:
        return set(self._sections.subset(node))

    def get_section_terminals(self, node: str) -> list[CimObject]:
        return self.section_terminals.get(self._sections[node], [])

    def list_entry_nodes(
        self, start_node: str, blocked_ids: Container[str] = (), source_nodes: Container[str] = ()
    ) -> list[str]:
        """Return the first node with equipment in its section on each path from ``start_node``.

        A path crosses any switch that is not in ``blocked_ids``, and does not end at one of ``source_nodes``.
        """

        def is_entry(node: str) -> bool:
            return node not in source_nodes and bool(self.get_section_terminals(node))

        nodes = self._traverse(start_node, lambda node, switch_id: switch_id not in blocked_ids and not is_entry(node))
        return list(filter(is_entry, nodes))

    def list_bay_exits(self, terminal: CimObject, blocked_ids: Container[str] = ()) -> list[str]:
        """Return the entry nodes of the sections that open switches separate from that of ``terminal``."""
        node = self.get_node(terminal)
        return self.list_entry_nodes(node, blocked_ids, self.get_section_nodes(node))

    def _traverse(self, start_node: str, can_cross: Callable[[str, str], bool]) -> Iterator[str]:
        """Yield the nodes that are reached over each switch for which ``can_cross(node, switch_id)`` is true."""
        visited, stack = {start_node}, [start_node]
        while stack:
            yield (node := stack.pop())
            for switch_id, other_node in self._edges.get(node, ()):
                if other_node not in visited and can_cross(node, switch_id):
                    visited.add(other_node)
                    stack.append(other_node)


def _list_converter_ids(archive: Archive) -> set[str]:
    name = "ACDCConverterDCTerminal.DCConductingEquipment"
    return {identifier for identifier, items in archive.dc_terminals.items() if name in items[0].properties}


def _merge_dc_nodes(archive: Archive, omitted_ids: set[str]) -> DisjointSet:
    """Return the sets of DC nodes that all equipment but ``omitted_ids`` joins."""
    sections = DisjointSet(item.get_dc_node_id() for items in archive.dc_terminals.values() for item in items)
    for identifier, items in archive.dc_terminals.items():
        if identifier not in omitted_ids:
            sections.merge(items[0].get_dc_node_id(), items[-1].get_dc_node_id())
    return sections


def list_feeding_converters(archive: Archive, terminal: CimObject) -> list[str]:
    """Return the converters whose current can pass the DC ``terminal``: those of its station, or else of both ends."""
    equipment_id, converter_ids = terminal.get_dc_equipment_id(), _list_converter_ids(archive)
    if equipment_id in converter_ids:
        return [equipment_id]
    open_ids = list_open_dc_equipment(archive)
    if equipment_id in open_ids or len(archive.dc_terminals[equipment_id]) < 2:
        return []
    segment_ids = {item for item in archive.dc_terminals if archive.get_object(item).class_name == "DCLineSegment"}
    for omitted_ids in (segment_ids, set()):
        nodes = _merge_dc_nodes(archive, converter_ids | open_ids | omitted_ids).subset(terminal.get_dc_node_id())
        if found := [
            identifier
            for identifier in sorted(converter_ids)
            if any(item.get_dc_node_id() in nodes for item in archive.dc_terminals[identifier])
        ]:
            return found
    return []


def list_open_dc_equipment(archive: Archive) -> set[str]:
    """Return the converters and DC line segments that are disconnected, directly or by the DC switches at one end."""
    terminals, converter_ids = archive.dc_terminals, _list_converter_ids(archive)
    nodes = {identifier: [item.get_dc_node_id() for item in items] for identifier, items in terminals.items()}
    open_ids = {
        identifier
        for identifier, items in terminals.items()
        if identifier in archive.out_of_service_ids
        or archive.get_object(identifier).properties.get("Switch.open") == "true"
        or any(item.properties.get("ACDCTerminal.connected") == "false" for item in items)
    }
    segment_ids = {identifier for identifier in nodes if archive.get_object(identifier).class_name == "DCLineSegment"}

    def count_links(identifier: str, omitted_ids: set[str]) -> int:
        """Count the terminals of a converter that reach a segment, or those of a segment that reach a converter."""
        sections = _merge_dc_nodes(archive, converter_ids | segment_ids | omitted_ids)
        other_ids = converter_ids if identifier in segment_ids else segment_ids
        reached = {sections[node] for other_id in other_ids for node in nodes[other_id]}
        return sum(sections[node] in reached for node in nodes[identifier])

    return open_ids | {
        identifier
        for identifier in (segment_ids | converter_ids if open_ids else ())
        if count_links(identifier, open_ids) < count_links(identifier, set())
        and (identifier in segment_ids or not count_links(identifier, open_ids))
    }
