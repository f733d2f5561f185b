"""Lines, transformers and boundary lines of a pypowsybl network."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from tdopf.formats.bus_branch.elements import BASE_MVA, Branch, Bus
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.boundaries import get_boundary_kv, list_boundary_points
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.injections import list_consumers


@dataclass(frozen=True, slots=True)
class TwoPort:
    """An ideal transformer at the first end, then a pi section, in kV, ohms and siemens."""

    element: Any
    ends: tuple[Bus, Bus]
    is_connected: tuple[bool, bool]
    impedance: complex
    shunts: tuple[complex, complex]
    ratio: float = 1.0  # The voltage at the pi section over that at the first end.
    angle_deg: float = 0.0

    def convert_to_branch(self, can_close: bool, reactor_siemens: list[complex]) -> Branch:
        """Return the branch, unrated. If only one end is connected, its bus gets the admittance instead.

        ``reactor_siemens`` is, by end, the admittance of the bus's shunts that the branch's switches disconnect.
        """
        first, second = self.ends
        in_service, base_ohms = all(self.is_connected) and first is not second, second.base_kv**2 / BASE_MVA
        mva_per_siemens = ((self.ratio * first.base_kv) ** 2, second.base_kv**2)
        can_close &= first is not second
        bus_shunts_mva = []
        for end, bus in enumerate(self.ends):
            near, far = self.shunts[end], self.shunts[1 - end]
            bus_shunts_mva.append(self.is_connected[end] * reactor_siemens[end] * bus.base_kv**2)
            if self.is_connected[end] and not in_service and (near or far):
                own_mva = mva_per_siemens[end] * (near + far / (1 + far * self.impedance))
                bus.shunt_mva += own_mva
                bus_shunts_mva[end] += own_mva
                can_close = False  # Its admittance would count twice.
        charging = max(min(shunt.imag for shunt in self.shunts), 0.0)
        from_shunt, to_shunt = ((self.shunts[end] - 1j * charging) * mva_per_siemens[end] / BASE_MVA for end in (0, 1))
        return Branch(
            self.element.Index,
            self.element.name,
            self.ends,
            in_service,
            impedance_pu=self.impedance / base_ohms,
            rating_mva=0.0,
            charging_pu=2 * charging * base_ohms,
            end_shunts_pu=(from_shunt, to_shunt),
            bus_shunts_mva=(bus_shunts_mva[0], bus_shunts_mva[1]),
            tap_ratio=second.base_kv / (self.ratio * first.base_kv),
            shift_deg=0.0 - self.angle_deg,
            can_close=can_close,
        )


def list_branches(network: Any, buses: BusTable, archive: Archive) -> list[Branch]:
    two_ports = [*_list_two_ports(network, buses), *_list_boundary_two_ports(network, buses, archive)]
    shunts = filter(buses.is_connected, network.get_shunt_compensators(all_attributes=True).itertuples())
    siemens = {shunt.Index: complex(shunt.g, shunt.b) for shunt in shunts}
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

    def convert_two_port(item: TwoPort) -> Branch:
        element = item.element
        branch = item.convert_to_branch(buses.can_close(element), [sum_reactors(element, side) for side in "12"])
        if any(item.is_connected):
            from_ids, to_ids = (list_injection_ids(element, side) for side in "12")
            from_mva, to_mva = (sum(load_mva.get(key, 0j) for key in keys) for keys in (from_ids, to_ids))
            branch.bus_loads_mva, branch.injection_ids = (from_mva, to_mva), (*from_ids, *to_ids)
        return branch

    return list(map(convert_two_port, two_ports))


def _list_two_ports(network: Any, buses: BusTable) -> Iterator[TwoPort]:
    """Yield the lines, then the transformers at their present taps."""

    def get_ends(element: Any) -> tuple[tuple[Bus, Bus], tuple[bool, bool]]:
        return (buses.get_bus(element, "1"), buses.get_bus(element, "2")), (
            buses.is_connected(element, "1"),
            buses.is_connected(element, "2"),
        )

    for line in network.get_lines(all_attributes=True).itertuples():
        shunts = (complex(line.g1, line.b1), complex(line.g2, line.b2))
        yield TwoPort(line, *get_ends(line), complex(line.r, line.x), shunts)
    for item in network.get_2_windings_transformers(all_attributes=True).itertuples():
        impedance = complex(item.r_at_current_tap, item.x_at_current_tap)
        shunts = (complex(item.g_at_current_tap, item.b_at_current_tap), 0j)
        yield TwoPort(item, *get_ends(item), impedance, shunts, item.rho, item.alpha)


def _list_boundary_two_ports(network: Any, buses: BusTable, archive: Archive) -> Iterator[TwoPort]:
    """Yield the lines to each boundary point, which becomes a bus whose load is the scheduled export."""
    for point in list_boundary_points(network, buses, archive):
        identifier, *other_ids = dict.fromkeys(line.tie_line_id or line.Index for line in point.lines)
        base_kv = get_boundary_kv(point.lines[0], buses, archive)
        boundary = buses.add_boundary_bus(identifier, base_kv, point.terminals)
        boundary.aliases, boundary.load_mva = [(other_id, "") for other_id in other_ids], point.export_mva
        terminals = [buses.get_terminal(line, "_Boundary") for line in point.lines]
        states = [
            (buses.is_connected(line), not terminal or archive.is_connected(terminal))
            for line, terminal in zip(point.lines, terminals, strict=True)
        ]
        is_energised = any(map(all, states))
        for line, terminal, state in zip(point.lines, terminals, states, strict=True):
            ends, is_connected = (buses.get_bus(line), boundary), (state[0], state[1] and is_energised)
            impedance, shunt, ratio = complex(line.r, line.x), complex(line.g, line.b), 1.0
            if terminal and terminal.id in archive.windings:
                impedance, shunt, ratio = _refer_windings(terminal, archive)
            is_pi_section = archive.get_object(line.Index).class_name == "ACLineSegment"
            shunts = (shunt / 2, shunt / 2) if is_pi_section else (shunt, 0j)
            yield TwoPort(line, ends, is_connected, impedance, shunts, ratio)


def _refer_windings(terminal: CimObject, archive: Archive) -> tuple[complex, complex, float]:
    """Return a transformer's impedance and admittance at ``terminal``, and its rated ratio, which pypowsybl omits."""
    own_kv = archive.windings[terminal.id].parse_number("PowerTransformerEnd.ratedU")
    impedance, shunt, total_ratio = 0j, 0j, 1.0
    for end in archive.terminals[archive.get_equipment(terminal).id]:
        winding = archive.windings[end.id]
        r, x, g, b = (winding.parse_number(f"PowerTransformerEnd.{name}", 0.0) for name in "rxgb")
        ratio = own_kv / winding.parse_number("PowerTransformerEnd.ratedU")
        impedance, shunt = impedance + complex(r, x) * ratio**2, shunt + complex(g, b) / ratio**2
        total_ratio *= ratio
    return impedance, shunt, total_ratio
