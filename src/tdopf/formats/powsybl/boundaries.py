"""The boundary points of a CGMES model: which lines meet at each, and the exchange that is scheduled there."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.buses import BusTable


@dataclass(slots=True)
class BoundaryPoint:
    lines: list[Any] = field(default_factory=list)  # Rows of pypowsybl's boundary lines.
    terminals: list[CimObject] = field(default_factory=list)  # Those of the lines at this point.
    export_mva: complex = 0j


def list_boundary_points(network: Any, buses: BusTable, archive: Archive) -> Iterator[BoundaryPoint]:
    """pypowsybl pairs two lines only if their regions differ, so the lines are grouped by their node instead."""
    points: dict[str, BoundaryPoint] = defaultdict(BoundaryPoint)
    for line in network.get_boundary_lines(all_attributes=True).itertuples():
        terminal = buses.terminals[line.Index, "_Boundary"]
        point = points[_get_boundary_node(terminal, archive)]
        point.lines.append(line)
        point.terminals.append(terminal)
    injections = defaultdict(list)
    for identifier, (terminal, *_) in archive.terminals.items():
        if archive.get_object(identifier).class_name == "EquivalentInjection" and archive.is_connected(terminal):
            injections[_get_boundary_node(terminal, archive)].append(terminal)
    for node, point in points.items():
        point.export_mva = _compute_export(point, injections[node], archive)
        yield point


def get_boundary_kv(line: Any, buses: BusTable, archive: Archive) -> float:
    """Return the nominal voltage of ``line`` at its boundary point, where other lines may have another."""
    terminal, base_kv = buses.get_terminal(line, "_Boundary"), buses.get_bus(line).base_kv
    winding = archive.windings.get(terminal.id) if terminal else None
    return winding.parse_number("PowerTransformerEnd.ratedU", base_kv) if winding else base_kv


def _get_boundary_node(terminal: CimObject, archive: Archive) -> str:
    """A bus-branch model refers to the point's TopologicalNode, and a node-breaker model to its ConnectivityNode."""
    node = archive.get_target(terminal, "Terminal.ConnectivityNode")
    topological_id = node.properties.get("ConnectivityNode.TopologicalNode")
    return topological_id or terminal.properties.get("Terminal.TopologicalNode") or node.id


def _compute_export(point: BoundaryPoint, injections: list[CimObject], archive: Archive) -> complex:
    """An injection stands for the network at the other side, so it is omitted if the archive has both sides."""
    file_indices = {terminal.file_index for terminal in point.terminals}
    own_injections = [terminal for terminal in injections if terminal.file_index in file_indices] or injections
    exports = [
        complex(*(archive.get_equipment(terminal).parse_number(f"EquivalentInjection.{name}", 0.0) for name in "pq"))
        for terminal in own_injections
    ]
    are_opposed = len(point.lines) > 1 and len({export.real > 0 for export in exports if export.real}) > 1
    return 0j if len(file_indices) > 1 or are_opposed or any(line.paired for line in point.lines) else sum(exports, 0j)
