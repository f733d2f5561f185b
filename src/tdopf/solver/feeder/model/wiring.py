"""A feeder's passive network at given device settings, with optimized devices rewritten as ideal ratios.

An optimized regulator becomes its transformer at the imported tap, followed by an ideal transformer. An optimized
capacitor becomes a fixed admittance behind an ideal transformer. The solver thus knows one kind of device: a ratio.
"""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Circuit, Regulator, SwitchedCapacitor, compute_base_ratios

_EQUIVALENCE_TOLERANCE = 1e-10
_LEAKAGE_TOLERANCE_SIEMENS = 1e-11  # The OpenDSS engine gives each conductor of an open capacitor 1e-12 S.
_RANK_TOLERANCE = 1e-9
_REGULATED_WINDING = 2


@dataclass(frozen=True, slots=True)
class RatioStage:
    """An ideal transformer: ``v[secondary] = (I + (ratio - 1) * projector) @ v[primary]``."""

    device_index: int
    primary_nodes: IndexArray
    secondary_nodes: IndexArray
    projector: FloatArray
    settings: FloatArray  # The whole settings, ascending.
    ratios: FloatArray  # The ratio at each whole setting.


@dataclass(frozen=True, slots=True)
class Meter:
    """A branch of zero impedance between a regulated bus and its stages.

    The current of a regulated winding is its transformer's divided by the ratio, but linear in the meter's current.
    """

    bus_nodes: IndexArray
    stage_nodes: IndexArray
    rated_index: IndexArray
    # Each of those rated currents, over its rating, is by_voltage @ v + by_current @ (current toward the stages).
    by_voltage: ComplexArray
    by_current: ComplexArray


@dataclass(frozen=True, slots=True)
class DeltaLoop:
    """An extra conductor that takes a regulated delta's circulating current through its stage, which scales it.

    The second node's balance holds the conductor at zero voltage, so the feeder is unchanged, and the second node's
    voltage equals the scaled current.
    """

    nodes: IndexArray  # At the regulated bus: the conductor's node, and the second node.
    by_voltage: ComplexArray  # From the transformer's node voltages to the unscaled current, over a coil's rating.


@dataclass(slots=True)
class Wiring:
    """The circuit's nodes come first. The source impedance is the last line, from the nodes of the ideal source."""

    node_bus: IndexArray
    line_offset: IndexArray
    from_node: IndexArray
    to_node: IndexArray
    impedance: ComplexArray
    end_admittance: ComplexArray
    base_ratio: FloatArray
    line_current_max: FloatArray
    element_offset: IndexArray
    element_node: IndexArray
    admittance: ComplexArray
    rated_element: IndexArray
    rated_admittance: ComplexArray  # As in RatedCurrents, but over the rating. A metered current's row is zero.
    stages: list[RatioStage] = field(default_factory=list)
    meters: list[Meter] = field(default_factory=list)

    @property
    def source_nodes(self) -> IndexArray:
        return self.from_node[self.line_offset[-2] :]

    def list_ideal_branches(self) -> list[tuple[IndexArray, IndexArray]]:
        """Return the nodes at both ends of each branch without impedance."""
        stages = [(stage.primary_nodes, stage.secondary_nodes) for stage in self.stages]
        return stages + [(meter.bus_nodes, meter.stage_nodes) for meter in self.meters]

    def get_element(self, index: int) -> tuple[IndexArray, ComplexArray]:
        """Return writable views of an element's nodes and admittance."""
        sizes = np.diff(self.element_offset)
        start, size = int((sizes[:index] ** 2).sum()), sizes[index]
        nodes = self.element_node[self.element_offset[index] :][:size]
        return nodes, self.admittance[start : start + size**2].reshape(size, size)

    def get_rated_rows(self, index: int) -> tuple[IndexArray, ComplexArray]:
        """Return the indices of an element's rated currents, and a writable view of their rows."""
        sizes = np.diff(self.element_offset)
        first, end = np.searchsorted(self.rated_element, [index, index + 1])
        rows = self.rated_admittance[sizes[self.rated_element[:first]].sum() :][: (end - first) * sizes[index]]
        return np.arange(first, end, dtype=np.int32), rows.reshape(-1, sizes[index])

    def add_element(self, nodes: IndexArray, admittance: ComplexArray) -> None:
        self.element_offset = np.append(self.element_offset, self.element_offset[-1] + len(nodes))
        self.element_node = np.append(self.element_node, nodes)
        self.admittance = np.append(self.admittance, admittance)

    def add_bus(self, node_count: int) -> IndexArray:
        """Add a bus and return its nodes."""
        self.node_bus = np.append(self.node_bus, np.full(node_count, self.node_bus.max() + 1))
        return np.arange(len(self.node_bus) - node_count, len(self.node_bus), dtype=np.int32)


def build_wiring(circuit: Circuit, device_setting: FloatArray, is_optimized: BoolArray) -> Wiring:
    """Build the wiring. A device that no ideal ratio reproduces exactly gets no stage and stays at its setting."""
    lines, elements, source, rated = circuit.lines, circuit.elements, circuit.source, circuit.elements.rated
    wiring = Wiring(
        node_bus=circuit.nodes.bus_index,
        line_offset=np.append(lines.offset, lines.offset[-1] + len(source.node)),
        from_node=lines.from_node,
        to_node=np.append(lines.to_node, source.node),
        impedance=np.append(lines.impedance, source.impedance),
        end_admittance=np.append(lines.end_admittance, np.zeros_like(source.impedance)),
        base_ratio=np.append(compute_base_ratios(circuit), 1.0),
        line_current_max=np.append(lines.current_max_pu, np.inf),
        element_offset=elements.offset,
        element_node=elements.node.copy(),
        admittance=elements.admittance.copy(),
        rated_element=rated.element_index,
        rated_admittance=rated.admittance / rated.max_amps.repeat(np.diff(elements.offset)[rated.element_index]),
    )
    wiring.from_node = np.append(wiring.from_node, wiring.add_bus(len(source.node)))
    banks: dict[tuple[int, int], dict[int, Regulator]] = defaultdict(dict)
    for index, regulator in enumerate(circuit.regulators):
        nodes, admittance = wiring.get_element(regulator.element_index)
        admittance += _compute_tap_change(regulator.admittance_terms, regulator.tap, device_setting[index])
        rated_index, rows = wiring.get_rated_rows(regulator.element_index)
        rows += (
            _compute_tap_change(regulator.rated_terms, regulator.tap, device_setting[index])
            / rated.max_amps[rated_index, None]
        )
        winding_bus = int(wiring.node_bus[regulator.winding_port[0, 0]])
        other_buses = set(wiring.node_bus[nodes].tolist()) - {winding_bus}
        if is_optimized[index] and other_buses:
            banks[winding_bus, min(other_buses)][index] = regulator
    for buses, bank in banks.items():
        _add_regulator_stages(wiring, circuit, buses, bank, device_setting)
    for index, capacitor in enumerate(circuit.capacitors, len(circuit.regulators)):
        step_count = round(device_setting[index])
        wiring.get_element(capacitor.element_index)[1][:] = capacitor.admittance_by_setting[step_count]
        if is_optimized[index]:
            _add_capacitor_stage(wiring, circuit, index, capacitor, step_count)
    return wiring


def _compute_tap_change(terms: ComplexArray, old_tap: float, new_tap: float) -> ComplexArray:
    powers = -np.arange(3.0)
    return np.tensordot(new_tap**powers - old_tap**powers, terms, 1)


def _find_terminals(wiring: Wiring, bus: int, other_bus: int) -> list[tuple[IndexArray, BoolArray]]:
    """Return each node array of the wiring with a mask of the terminals at ``bus`` that lead to ``other_bus``."""
    from_bus, to_bus = wiring.node_bus[wiring.from_node], wiring.node_bus[wiring.to_node]
    element_bus = wiring.node_bus[wiring.element_node]
    reaches_other_bus = np.logical_or.reduceat(element_bus == other_bus, wiring.element_offset[:-1])
    return [
        (wiring.from_node, (from_bus == bus) & (to_bus == other_bus)),
        (wiring.to_node, (to_bus == bus) & (from_bus == other_bus)),
        (wiring.element_node, (element_bus == bus) & np.repeat(reaches_other_bus, np.diff(wiring.element_offset))),
    ]


def _list_bank_ports(
    wiring: Wiring, circuit: Circuit, bus: int, terminals: list[tuple[IndexArray, BoolArray]]
) -> IndexArray:
    """Return [port, 3]: the regulator's index or -1, and the two nodes, of each port through which a bank conducts.

    A stage scales its own winding's ports and preserves the others: held regulators, jumpers and parallel elements.
    """
    is_other = terminals[2][1].copy()
    ports = []
    for index, regulator in enumerate(circuit.regulators):
        own = slice(*wiring.element_offset[regulator.element_index : regulator.element_index + 2])
        if is_other[own].any() and wiring.node_bus[regulator.winding_port[0, 0]] == bus:
            ports += [(index, *port) for port in regulator.winding_port]
            is_other[own] &= ~np.isin(wiring.element_node[own], regulator.winding_port)
    ports += [
        (-1, node, GROUND) for nodes, mask in (*terminals[:2], (wiring.element_node, is_other)) for node in nodes[mask]
    ]
    return np.array(ports)


def _add_delta_loop(wiring: Wiring, circuit: Circuit, regulator: Regulator, bus: int) -> DeltaLoop | None:
    """Add the nodes of a loop to ``bus``, if a current can circulate in the regulated winding."""
    rated, (rated_index, rows) = circuit.elements.rated, wiring.get_rated_rows(regulator.element_index)
    coil_rows = rows[rated.is_coil[rated_index] & (rated.winding[rated_index] == _REGULATED_WINDING)]
    if abs(coil_rows.sum(axis=0)).max() <= _RANK_TOLERANCE * abs(coil_rows).sum():
        return None
    nodes = np.arange(len(wiring.node_bus), len(wiring.node_bus) + 2, dtype=np.int32)
    wiring.node_bus = np.append(wiring.node_bus, [bus, bus])
    wiring.add_element(nodes, np.array([[1, -1], [-1, 0]], np.complex128))
    return DeltaLoop(nodes, coil_rows.mean(axis=0))


def _add_regulator_stages(
    wiring: Wiring, circuit: Circuit, buses: tuple[int, int], bank: dict[int, Regulator], device_setting: FloatArray
) -> None:
    """Put one stage per regulator between the bus of winding 2 and every element that joins ``buses``."""
    loops = {
        index: loop
        for index, regulator in bank.items()
        if (loop := _add_delta_loop(wiring, circuit, regulator, buses[0]))
    }
    bus_nodes = np.flatnonzero(wiring.node_bus == buses[0]).astype(np.int32)
    terminals = _find_terminals(wiring, *buses)
    owner, first, second = _list_bank_ports(wiring, circuit, buses[0], terminals).T
    incidence = (first[:, None] == bus_nodes) * 1.0 - (second[:, None] == bus_nodes)
    outer_nodes, shunts, metered, loop_sources = bus_nodes, [], [], []
    for index, regulator in bank.items():
        own_ports = incidence * (owner == index)[:, None]
        projector = np.linalg.pinv(incidence) @ own_ports
        nodes, admittance = wiring.get_element(regulator.element_index)
        selection = (nodes[:, None] == bus_nodes) * 1.0
        at_bus = selection.any(axis=1)
        # The winding's admittance to ground does not scale with the tap, so it stays on the original bus.
        shunt = regulator.admittance_terms[0] * np.outer(at_bus, at_bus)
        tap, doubling = device_setting[index], np.eye(len(nodes)) + selection @ projector @ selection.T
        scaled = admittance - shunt
        error = doubling.T @ scaled @ doubling - scaled - _compute_tap_change(regulator.admittance_terms, tap, tap / 2)
        if abs(error).max() > _EQUIVALENCE_TOLERANCE * abs(scaled).max():
            continue
        if not np.allclose(incidence @ projector, own_ports):
            continue
        admittance -= shunt
        shunts.append((nodes[at_bus], shunt[np.ix_(at_bus, at_bus)]))
        rated_index, rows = wiring.get_rated_rows(regulator.element_index)
        is_metered = circuit.elements.rated.winding[rated_index] == _REGULATED_WINDING
        by_voltage = (regulator.rated_terms[0] * at_bus / circuit.elements.rated.max_amps[rated_index, None])[
            is_metered
        ]
        # The transposed projector selects this winding's share of the bank's currents.
        share = projector.T @ selection.T @ scaled
        by_terminals, by_bus_voltage = rows[is_metered] - by_voltage, by_voltage @ selection
        if loop := loops.get(index):
            is_coil = circuit.elements.rated.is_coil[rated_index[is_metered]]
            conductor, sensor = np.searchsorted(bus_nodes, loop.nodes)
            by_terminals[is_coil] -= loop.by_voltage
            by_bus_voltage[is_coil, sensor], projector[conductor, conductor] = 1, 1
            loop_sources.append((nodes, conductor, loop.by_voltage))
        by_current = by_terminals @ np.linalg.pinv(share, _RANK_TOLERANCE) @ projector.T
        metered.append((rated_index[is_metered], by_bus_voltage, by_current))
        rows[is_metered] = 0
        if outer_nodes is bus_nodes:
            outer_nodes = stage_nodes = wiring.add_bus(len(bus_nodes))
        position_count = round((regulator.tap_max - regulator.tap_min) / regulator.tap_step) + 1
        settings = regulator.tap_min + regulator.tap_step * np.arange(position_count)
        inner_nodes = wiring.add_bus(len(bus_nodes))
        wiring.stages.append(RatioStage(index, inner_nodes, outer_nodes, projector, settings, settings / tap))
        outer_nodes = inner_nodes
    if metered:
        wiring.meters.append(Meter(bus_nodes, stage_nodes, *map(np.concatenate, zip(*metered, strict=True))))
    for nodes, mask in terminals:
        nodes[mask] = outer_nodes[np.searchsorted(bus_nodes, nodes[mask])]
    for nodes, shunt in shunts:
        wiring.add_element(nodes, shunt)
    for nodes, conductor, row in loop_sources:
        coupling = np.pad(row[None], ((len(row), 0), (0, 1)))
        wiring.add_element(np.append(nodes, outer_nodes[conductor]), coupling + coupling.T)


def _add_capacitor_stage(
    wiring: Wiring, circuit: Circuit, index: int, capacitor: SwitchedCapacitor, step_count: int
) -> None:
    """Add ``2 * (ratio**2 - 1)`` times the whole bank, which spans every setting with ratios far from zero."""
    by_setting = capacitor.admittance_by_setting
    whole_bank = by_setting[-1]
    fractions = abs(by_setting).sum(axis=(1, 2)) / abs(whole_bank).sum()
    nodes, admittance = wiring.get_element(capacitor.element_index)
    base_kv = circuit.nodes.base_kv[circuit.elements.node[circuit.elements.offset[capacitor.element_index]]]
    tolerance = _EQUIVALENCE_TOLERANCE + _LEAKAGE_TOLERANCE_SIEMENS * base_kv**2
    is_proportional = np.allclose(by_setting, fractions[:, None, None] * whole_bank, 0, tolerance)
    if is_proportional and np.ptp(wiring.node_bus[nodes]) == 0:
        admittance -= 2 * whole_bank
        inner_nodes = wiring.add_bus(len(nodes))
        ratios = np.sqrt(1 + (fractions - fractions[step_count]) / 2)
        settings = np.arange(len(ratios), dtype=np.float64)
        wiring.stages.append(RatioStage(index, nodes.copy(), inner_nodes, np.eye(len(nodes)), settings, ratios))
        wiring.add_element(inner_nodes, 2 * whole_bank)
