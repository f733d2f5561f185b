"""Lines, transformers and boundary lines of a pypowsybl network."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import BASE_MVA, Branch, Bus
from tdopf.formats.powsybl.buses import BusTable

_UNLIMITED_VALUE = 1e300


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

    def convert_to_branch(self, limits: dict[tuple[str, str], list[tuple[str, float]]]) -> Branch:
        """Return the branch. If only one end is connected, add the admittance at that end to its bus instead."""
        first, second = self.ends
        in_service, base_ohms = all(self.is_connected) and first is not second, second.base_kv**2 / BASE_MVA
        mva_per_siemens = ((self.ratio * first.base_kv) ** 2, second.base_kv**2)
        can_close = first is not second
        for end, bus in enumerate(self.ends):
            near, far = self.shunts[end], self.shunts[1 - end]
            if self.is_connected[end] and not in_service and (near or far):
                bus.shunt_mva += mva_per_siemens[end] * (near + far / (1 + far * self.impedance))
                can_close = False  # Its admittance would count twice.
        charging = max(min(shunt.imag for shunt in self.shunts), 0.0)
        from_shunt, to_shunt = ((self.shunts[end] - 1j * charging) * mva_per_siemens[end] / BASE_MVA for end in (0, 1))
        ratings = [
            value * (np.sqrt(3) * bus.base_kv / 1e3 if limit_type == "CURRENT" else 1.0)
            for side, bus in (("NONE", first), ("ONE", first), ("TWO", second))
            for limit_type, value in limits.get((self.element.Index, side), [])
        ]
        return Branch(
            self.element.Index,
            self.element.name,
            self.ends,
            in_service,
            impedance_pu=self.impedance / base_ohms,
            rating_mva=min(ratings, default=0.0),
            charging_pu=2 * charging * base_ohms,
            end_shunts_pu=(from_shunt, to_shunt),
            tap_ratio=second.base_kv / (self.ratio * first.base_kv),
            shift_deg=0.0 - self.angle_deg,
            can_close=can_close,
        )


def list_branches(network: Any, buses: BusTable) -> list[Branch]:
    limits = _read_permanent_limits(network)
    return [two_port.convert_to_branch(limits) for two_port in _list_two_ports(network, buses)]


def _read_permanent_limits(network: Any) -> dict[tuple[str, str], list[tuple[str, float]]]:
    """Return the type and value of the selected permanent limits, by element and side."""
    limits: dict[tuple[str, str], list[tuple[str, float]]] = {}
    for limit in network.get_loading_limits().reset_index().itertuples():
        if limit.acceptable_duration == -1 and 0 < limit.value < _UNLIMITED_VALUE:
            limits.setdefault((limit.element_id, limit.side), []).append((limit.type, limit.value))
    return limits


def _list_two_ports(network: Any, buses: BusTable) -> Iterator[TwoPort]:
    """Yield the lines, the transformers at their present taps, then the boundary lines, each to a bus of its own."""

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

    generation = network.get_boundary_lines_generation()[["target_p", "target_q"]].fillna(0.0)
    for line in network.get_boundary_lines(all_attributes=True).itertuples():
        bus, is_connected = buses.get_bus(line), buses.is_connected(line)
        boundary = buses.add_internal_bus(line.tie_line_id or line.Index, bus.base_kv)
        if is_connected and not line.paired:
            supply = complex(*generation.loc[line.Index]) if line.Index in generation.index else 0j
            boundary.load_mva += complex(line.p0, line.q0) - supply
        shunts = (complex(line.g, line.b), 0j)
        yield TwoPort(line, (bus, boundary), (is_connected, True), complex(line.r, line.x), shunts)
