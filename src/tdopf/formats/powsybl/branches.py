"""Lines, transformers and boundary lines of a pypowsybl network."""

import cmath
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from tdopf.formats.bus_branch.elements import BASE_MVA, Branch, Bus
from tdopf.formats.powsybl.archive import Archive
from tdopf.formats.powsybl.boundaries import get_boundary_kv, list_boundary_points
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.electrical_values import BranchValues, compute_branch_values
from tdopf.formats.powsybl.injections import list_consumers
from tdopf.model.errors import InputError


@dataclass(frozen=True, slots=True)
class Link:
    """The connections of a row of pypowsybl's lines, transformers or boundary lines."""

    element: Any
    ends: tuple[Bus, Bus]
    is_connected: tuple[bool, bool]
    nominal_kv: tuple[float, float]  # Of the element's own ends. Another line may give a boundary point its base.
    is_transformer: bool = False

    def convert_to_branch(self, values: BranchValues, can_close: bool, reactor_siemens: list[complex]) -> Branch:
        """Return the branch, unrated. If only one end is connected, its bus gets the admittance instead.

        ``reactor_siemens`` is, by end, the admittance of the bus's shunts that the branch's switches disconnect.
        """
        first, second = self.ends
        in_service, base_ohms = all(self.is_connected) and first is not second, second.base_kv**2 / BASE_MVA
        mva_per_siemens = ((abs(values.ratio) * first.base_kv) ** 2, second.base_kv**2)
        can_close &= first is not second
        bus_shunts_mva = []
        for end, bus in enumerate(self.ends):
            near, far = values.shunts[end], values.shunts[1 - end]
            bus_shunts_mva.append(self.is_connected[end] * reactor_siemens[end] * bus.base_kv**2)
            if self.is_connected[end] and not in_service and (near or far):
                own_mva = mva_per_siemens[end] * (near + far / (1 + far * values.impedance))
                bus.shunt_mva += own_mva
                bus_shunts_mva[end] += own_mva
                can_close = False  # Its admittance would count twice.
        charging = max(min(shunt.imag for shunt in values.shunts), 0.0)
        from_shunt, to_shunt = (
            (values.shunts[end] - 1j * charging) * mva_per_siemens[end] / BASE_MVA for end in (0, 1)
        )
        return Branch(
            self.element.Index,
            self.element.name,
            self.ends,
            in_service,
            impedance_pu=values.impedance / base_ohms,
            charging_pu=2 * charging * base_ohms,
            end_shunts_pu=(from_shunt, to_shunt),
            bus_shunts_mva=(bus_shunts_mva[0], bus_shunts_mva[1]),
            tap_ratio=second.base_kv / (abs(values.ratio) * first.base_kv),
            shift_deg=0.0 - math.degrees(cmath.phase(values.ratio)),
            is_transformer=self.is_transformer,
            can_close=can_close,
        )


def list_branches(network: Any, buses: BusTable, archive: Archive, siemens: dict[str, complex]) -> list[Branch]:
    """``siemens`` has the connected shunts. A branch with invalid values is refused, or locked out if it is open."""
    links, problems = [*_list_links(network, buses), *_list_boundary_links(network, buses, archive)], []
    load_mva = {load.Index: complex(load.p0, load.q0) for load in list_consumers(network, buses, archive)}

    def sum_reactors(element: Any, side: str) -> complex:
        return sum(siemens.get(key, 0j) for key in buses.list_auxiliary_ids(buses.get_terminal(element, side)))

    def list_injection_ids(element: Any, side: str) -> list[str]:
        if not (terminal := buses.get_terminal(element, side)) or not archive.is_connected(terminal):
            return []
        identifiers = buses.list_auxiliary_ids(terminal)
        if len(identifiers) + 1 == buses.count_section_terminals(terminal):
            return []  # The outage isolates the whole bus.
        return identifiers

    def convert_link(item: Link) -> Branch:
        element, terminal = item.element, buses.terminals[item.element.Index, "1"]
        try:
            values, can_close = compute_branch_values(archive, terminal, item.nominal_kv), buses.can_close(element)
        except InputError as error:
            values, can_close = BranchValues(1j), False
            equipment = archive.get_equipment(terminal)
            if any(item.is_connected) and any(map(archive.is_connected, archive.terminals[equipment.id])):
                problems.append(equipment.format_problem(str(error)))
        branch = item.convert_to_branch(values, can_close, [sum_reactors(element, side) for side in "12"])
        if any(item.is_connected):
            from_ids, to_ids = (list_injection_ids(element, side) for side in "12")
            from_mva, to_mva = (sum(load_mva.get(key, 0j) for key in keys) for keys in (from_ids, to_ids))
            branch.bus_loads_mva, branch.injection_ids = (from_mva, to_mva), (*from_ids, *to_ids)
        return branch

    branches = list(map(convert_link, links))
    if problems:
        raise InputError(*problems)
    return branches


def _list_links(network: Any, buses: BusTable) -> Iterator[Link]:
    """Yield the lines, then the transformers."""
    for get_table, is_transformer in ((network.get_lines, False), (network.get_2_windings_transformers, True)):
        for element in get_table(all_attributes=True).itertuples():
            ends = buses.get_bus(element, "1"), buses.get_bus(element, "2")
            is_connected = buses.is_connected(element, "1"), buses.is_connected(element, "2")
            yield Link(element, ends, is_connected, (ends[0].base_kv, ends[1].base_kv), is_transformer)


def _list_boundary_links(network: Any, buses: BusTable, archive: Archive) -> Iterator[Link]:
    """Yield the lines to each boundary point, which becomes a bus whose load is the scheduled export."""
    for point in list_boundary_points(network, buses, archive):
        identifier, *other_ids = dict.fromkeys(line.tie_line_id or line.Index for line in point.lines)
        base_kv = get_boundary_kv(point.lines[0], buses, archive)
        boundary = buses.add_boundary_bus(identifier, base_kv, point.terminals)
        boundary.aliases, boundary.load_mva = [(other_id, "") for other_id in other_ids], point.export_mva
        states = [
            (buses.is_connected(line), archive.is_connected(terminal))
            for line, terminal in zip(point.lines, point.terminals, strict=True)
        ]
        is_energised = any(map(all, states))
        for line, state in zip(point.lines, states, strict=True):
            bus = buses.get_bus(line)
            yield Link(line, (bus, boundary), (state[0], state[1] and is_energised), (bus.base_kv, bus.base_kv))
