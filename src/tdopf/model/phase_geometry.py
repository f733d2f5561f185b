"""Which voltages are limited, and the nominal value of each."""

from itertools import combinations

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import Circuit, Ders, Loads, Nodes, VoltageLimits
from tdopf.model.grounding import find_floating_nodes, list_ground_ports

# At no load a phase is near 1 pu. A neutral or an open conductor is near 0, or 0.5 if back-fed between two phases.
MIN_PHASE_VOLTAGE_PU = 0.7
_MIN_LINE_VOLTAGE_PU = MIN_PHASE_VOLTAGE_PU * np.sqrt(3)
_MIN_BACK_FED_VOLTAGE_PU = 0.1  # Above what coupling alone gives a loaded conductor.
_MAX_WYE_VOLTAGE_PU = 1.4  # Between a phase-to-neutral voltage and a line-to-line or high-leg one.
_NOMINAL_VOLTAGES_PU = np.array([np.sqrt(3) / 2, 1.0, 1.5, np.sqrt(3), 2.0])
_RATING_TOLERANCE = 0.01
MIN_DER_VOLTAGE_PU = 0.3


def compute_port_phasors(port: IndexArray, voltage_pu: ComplexArray) -> ComplexArray:
    return np.append(voltage_pu, 0)[port] @ np.array([1, -1], np.complex128)


def find_phase_numbers(nodes: Nodes) -> BoolArray:
    """Mark the nodes 1 to 3 of each bus, which are phases by convention."""
    return np.isin(np.strings.rpartition(nodes.name, b".")[2], [b"1", b"2", b"3"])


def find_limited_phases(circuit: Circuit, node_count: int) -> BoolArray:
    """Mark the nodes that the voltage limits of ``circuit`` treat as phases, among the first ``node_count``."""
    limits = circuit.voltage_limits
    return np.isin(np.arange(node_count), np.append(limits.port[:, 0], limits.port[limits.nominal_pu > 1, 1]))


def find_reversed_ders(ders: Ders, no_load_pu: ComplexArray) -> BoolArray:
    """Mark the balanced DERs without a positive-sequence voltage."""
    ports = ders.port[ders.offset[:-1][ders.is_balanced, None] + np.arange(3)]
    positive_pu = compute_port_phasors(ports, no_load_pu) @ np.exp(2j * np.pi * np.arange(3) / 3) / 3
    is_reversed = ders.is_balanced.copy()
    is_reversed[ders.is_balanced] = np.abs(positive_pu) < MIN_DER_VOLTAGE_PU
    return is_reversed


class PhaseGeometry:
    """The role of each node in its section, from the no-load voltages. Node arrays have a last entry for ``GROUND``."""

    def __init__(
        self,
        bus_index: IndexArray,
        section: IndexArray,
        no_load_pu: ComplexArray,
        floating_mode_kv: FloatArray,
        coil_voltage_pu: FloatArray,
    ) -> None:
        """``coil_voltage_pu`` is the result of ``sections.compute_coil_voltages`` on each node's base."""
        self._no_load_pu = np.append(no_load_pu, 0)
        self._is_floating = find_floating_nodes(floating_mode_kv)
        magnitude, is_grounded = np.abs(no_load_pu), ~self._is_floating[:-1]
        is_phase = magnitude > MIN_PHASE_VOLTAGE_PU
        # A 240 V winding may have the base of its 120 V halves.
        line_pu = np.where(np.isclose(coil_voltage_pu, 2, _RATING_TOLERANCE).any(axis=0), 2, np.sqrt(3))

        # A delta that is grounded at a corner, or at the centre of a coil, has a phase far above 1 pu.
        is_high = is_grounded & (np.minimum(magnitude, coil_voltage_pu[0]) > _MAX_WYE_VOLTAGE_PU)
        is_in_delta = is_grounded & np.isin(section, section[is_high])
        is_half = is_in_delta & is_phase & ~is_high
        is_high_leg = is_high & np.isin(section, section[is_half])
        to_ground_pu = np.select([is_high_leg, is_high, is_half], np.outer([np.sqrt(3) / 2, 1, 0.5], line_pu), is_phase)
        self._nominal_phasor = np.append(to_ground_pu * np.exp(1j * np.angle(no_load_pu)), 0)
        self._line_pu = line_pu

        pairs = np.vstack([self._list_phase_pairs(bus_index, mask) for mask in (~is_grounded, is_in_delta & is_phase)])
        self._bus_ports = np.vstack([list_ground_ports(np.flatnonzero(is_grounded & is_phase)), pairs])
        self._is_phase = np.append(is_phase, False)
        self._is_phase[pairs] = True
        # Stray admittances divide the voltage of an ungrounded single coil at will, so neither end may reach 0.7 pu.
        is_single = ~is_grounded & ~np.isin(section, section[np.bincount(bus_index)[bus_index] > 2])
        ends = self._list_phase_pairs(bus_index, is_single, MIN_PHASE_VOLTAGE_PU)
        self._is_phase[ends[np.arange(len(ends)), magnitude[ends].argmax(axis=1)]] = True
        self.is_supplied = self._is_phase[:-1] | np.isin(np.arange(len(bus_index)), ends)

    def get_phase_mask(self) -> BoolArray:
        return self._is_phase[:-1]

    def _list_phase_pairs(
        self, bus_index: IndexArray, is_selected: BoolArray, min_pu: float = _MIN_LINE_VOLTAGE_PU
    ) -> IndexArray:
        nodes_by_bus: dict[int, list[int]] = {}
        for node in np.flatnonzero(is_selected).tolist():
            nodes_by_bus.setdefault(bus_index[node], []).append(node)
        pairs = [
            (first, second)
            for nodes in nodes_by_bus.values()
            for first, second in combinations(nodes, 2)
            if abs(self._no_load_pu[first] - self._no_load_pu[second]) > min_pu
        ]
        return np.array(pairs, np.int32).reshape(-1, 2)

    def find_supplied_loads(self, loads: Loads, voltage_pu: ComplexArray) -> BoolArray:
        """Mark the load ports that are on a phase, or on an open conductor that is back-fed at ``voltage_pu``.

        A port that is rated line to line needs two phases. With one, its other end is open, and not a neutral.
        """
        is_back_fed = np.abs(compute_port_phasors(loads.port, voltage_pu)) > _MIN_BACK_FED_VOLTAGE_PU
        rated_pu, is_phase = loads.rated_voltage_pu.repeat(np.diff(loads.offset)), self._is_phase[loads.port]
        is_on_phase = np.where(rated_pu > _MAX_WYE_VOLTAGE_PU, is_phase.all(axis=1), is_phase.any(axis=1))
        return is_on_phase | (is_back_fed & (is_phase.any(axis=1) | (rated_pu > MIN_PHASE_VOLTAGE_PU)))

    def find_open_delta_phases(self, nodes: Nodes, loads: Loads) -> BoolArray:
        """Mark the nodes 1 to 3 that have no phase voltage, although a load is rated line to line between them."""
        ports = loads.port[loads.rated_voltage_pu.repeat(np.diff(loads.offset)) > _MAX_WYE_VOLTAGE_PU]
        has_phase_number = np.append(find_phase_numbers(nodes), False)
        is_used = np.isin(np.arange(len(self._is_phase)), ports[has_phase_number[ports].all(axis=1)])
        return is_used & ~self._is_phase

    def select_limits(self, supplied_ports: IndexArray, is_open_phase: BoolArray) -> VoltageLimits:
        """Limit each bus's phases, to ground or else line to line, and each distinct port of ``supplied_ports``."""
        is_reversed = ~self._is_phase[supplied_ports[:, :1]] & self._is_phase[supplied_ports[:, 1:]]
        port = np.vstack([self._bus_ports, np.where(is_reversed, supplied_ports[:, ::-1], supplied_ports)])
        joins_phases = self._is_phase[port[:, 1]]
        port[joins_phases] = np.sort(port[joins_phases])
        distinct = np.sort(np.unique(port @ np.array([len(self._is_phase), 1]), return_index=True)[1])
        port, joins_phases = port[distinct], joins_phases[distinct]
        # A port without a phase is back-fed, so it has no nominal phasor.
        nominal_pu = np.where(
            self._is_floating[port].any(axis=1) | ~self._is_phase[port].any(axis=1),
            np.where(joins_phases, self._line_pu[port[:, 0]], 1.0),
            np.abs(self._nominal_phasor[port] @ [1, -1]),
        )
        spans_open_phase = is_open_phase[port].any(axis=1) & (self._is_phase | is_open_phase)[port].all(axis=1)
        nominal_pu = np.where(spans_open_phase, self._line_pu[port[:, 0]], nominal_pu)
        nearest = np.abs(nominal_pu[:, None] - _NOMINAL_VOLTAGES_PU).argmin(axis=1)
        return VoltageLimits(port, _NOMINAL_VOLTAGES_PU[nearest])
