"""Lines, transformers and boundary lines of a pypowsybl network, as rows of MATPOWER's ``branch``."""

from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

import numpy as np

from tdopf.formats.powsybl.buses import BASE_MVA, Bus, BusTable
from tdopf.formats.powsybl.raw_records import SwitchingDevice

SMALLEST_REACTANCE_PU = 1e-5  # Replaces a zero impedance.
_ZERO_IMPEDANCE_PU = 1e-7  # A winding of a star equivalent can cancel to a rounding error.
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

    @property
    def base_ohms(self) -> float:
        return self.ends[1].base_kv ** 2 / BASE_MVA

    @property
    def has_zero_impedance(self) -> bool:
        return abs(self.impedance) < _ZERO_IMPEDANCE_PU * self.base_ohms

    def convert_to_row(self, limits: dict[tuple[str, str], list[tuple[str, float]]]) -> list[float]:
        """Return the row, and add to the buses the shunt admittance that the row cannot hold."""
        (first, second), in_service = self.ends, all(self.is_connected)
        charging = min(shunt.imag for shunt in self.shunts)
        for end, (bus, gain) in enumerate(zip(self.ends, (self.ratio**2, 1.0), strict=True)):
            near, far = self.shunts[end], self.shunts[1 - end]
            if self.is_connected[end]:
                open_end_admittance = far / (1 + far * self.impedance)
                bus.shunt_siemens += gain * (near - 1j * charging if in_service else near + open_end_admittance)
        impedance_pu = 1j * SMALLEST_REACTANCE_PU if self.has_zero_impedance else self.impedance / self.base_ohms
        ratings = [
            value * (np.sqrt(3) * bus.base_kv / 1e3 if limit_type == "CURRENT" else 1.0)
            for side, bus in (("NONE", first), ("ONE", first), ("TWO", second))
            for limit_type, value in limits.get((self.element.Index, side), [])
        ]
        return [
            *(first.number, second.number, impedance_pu.real, impedance_pu.imag, 2 * charging * self.base_ohms),
            *(min(ratings, default=0.0), 0, 0, second.base_kv / (self.ratio * first.base_kv), 0.0 - self.angle_deg),
            in_service and first is not second,
        ]


def convert_switching_device(device: SwitchingDevice, buses: BusTable) -> list[float]:
    first, second = (buses.get_bus_by_id(bus_id).number for bus_id in device.bus_ids)
    reactance_pu = max(device.reactance_per_mva * BASE_MVA, SMALLEST_REACTANCE_PU)
    return [first, second, 0, reactance_pu, 0, device.rating_mva, 0, 0, 0, 0, device.is_closed and first != second]


def read_permanent_limits(network: Any) -> dict[tuple[str, str], list[tuple[str, float]]]:
    """Return the type and value of the selected permanent limits, by element and side."""
    limits: dict[tuple[str, str], list[tuple[str, float]]] = {}
    for limit in network.get_loading_limits().reset_index().itertuples():
        if limit.acceptable_duration == -1 and 0 < limit.value < _UNLIMITED_VALUE:
            limits.setdefault((limit.element_id, limit.side), []).append((limit.type, limit.value))
    return limits


def list_two_ports(network: Any, buses: BusTable) -> Iterator[TwoPort]:
    """Yield the lines, the transformers at their present taps, then the boundary lines, each to a bus of its own."""

    def get_ends(element: Any) -> tuple[tuple[Bus, Bus], tuple[bool, bool]]:
        return (buses.get_bus(element, "1"), buses.get_bus(element, "2")), (
            bool(element.bus1_id),
            bool(element.bus2_id),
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
        bus, is_connected = buses.get_bus(line), bool(line.bus_id)
        boundary = buses.add_internal_bus(line.tie_line_id or line.Index, bus.base_kv)
        if is_connected and not line.paired:
            supply = complex(*generation.loc[line.Index]) if line.Index in generation.index else 0j
            boundary.load_mva += complex(line.p0, line.q0) - supply
        shunts = (complex(line.g, line.b), 0j)
        yield TwoPort(line, (bus, boundary), (is_connected, True), complex(line.r, line.x), shunts)
