"""The energised nodes of the engine's present circuit, with their voltage bases and no-load voltages."""

from collections.abc import Sequence

import numpy as np

from tdopf.formats.opendss import topology
from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.connections import build_connections
from tdopf.formats.opendss.ders import DER_KINDS
from tdopf.formats.opendss.devices import select_controlled
from tdopf.formats.opendss.engine import Batch, Engine
from tdopf.formats.opendss.no_load import compute_no_load_volts
from tdopf.formats.opendss.primitives import NETWORK_CLASSES, read_primitives
from tdopf.formats.opendss.script import Script
from tdopf.formats.opendss.star_points import find_star_points
from tdopf.formats.opendss.voltage_bases import find_default_bases, find_nodes_without_base, infer_voltage_bases
from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, encode_names
from tdopf.model.circuit import GROUND, Nodes
from tdopf.model.grounding import compute_floating_mode, list_ground_ports
from tdopf.model.phase_geometry import PhaseGeometry
from tdopf.model.sections import compute_coil_voltages

_DEFAULT_BASE_TOLERANCE = 1e-3  # Relative. It covers rounded ratings, such as 120 V for 208 V line to line.


def get_source_kv(source: Batch) -> float:
    """Return the line-to-ground magnitude of the ideal source at 1 pu."""
    (phase_count,), (base_kv,) = source.get_integers("phases"), source.get_floats("basekv")
    return base_kv if phase_count == 1 else base_kv / (2 * np.sin(np.pi / phase_count))


class EngineNetwork:
    """The engine's circuit at the time of construction. Node arrays are in the engine's numbering."""

    def __init__(self, engine: Engine, dead_names: Sequence[str] = ()) -> None:
        """``dead_names`` are nodes that count as de-energised although a line couples them to a neutral."""
        self.engine, self.source = engine, engine.get_batch("vsource")
        self.injections = [engine.get_batch(class_name) for class_name in ("load", *DER_KINDS)]
        capacitors = select_controlled(engine, "capacitor")
        batches = [engine.get_batch(class_name) for class_name in NETWORK_CLASSES]
        self.primitives = read_primitives(engine, batches, frozenset(capacitors.get_names()))
        self.connections = build_connections(self.primitives)
        names, bus_bases = engine.get_node_names(), engine.get_bus_bases()
        index_by_bus = {bus: index for index, bus in enumerate(bus_bases)}
        self.node_names = encode_names(names)
        self.bus_index = np.array([index_by_bus[name.rpartition(".")[0]] for name in names], np.int32)
        self.bus_names = encode_names(list(bus_bases))[self.bus_index]
        self._stated_base_kv = np.array(list(bus_bases.values()))[self.bus_index]
        is_allowed = ~np.isin(self.node_names, encode_names(dead_names))
        self.is_energised = topology.find_energised_nodes(is_allowed, self.primitives, self.source, self.injections)
        self.is_energised[find_star_points(capacitors, self.primitives, [self.source, *self.injections])] = False
        self.section = topology.label_sections(self.primitives, self.bus_index)
        self._source_ports = list_ground_ports(self.source.get_nodes())

    def infer_bases(self, no_load_kv: ComplexArray) -> FloatArray:
        source_node = self._source_ports[0, 0]
        return infer_voltage_bases(self.engine, self.section, no_load_kv, source_node, get_source_kv(self.source))

    def solve_bases(self, script: Script) -> tuple[FloatArray, ComplexArray]:
        """Return the voltage bases, and the no-load kV at a source of 1 pu. This changes the engine's bases."""
        engine, bus_index, base_kv = self.engine, self.bus_index, self._stated_base_kv
        no_load_kv = compute_no_load_volts(engine, self.primitives, bus_index, self._source_ports)
        no_load_kv = no_load_kv / (1e3 * self.source.get_floats("pu")[0])
        needs_base = find_nodes_without_base(base_kv, bus_index, no_load_kv) & self.is_energised
        is_default = find_default_bases(engine, script, bus_index, self.section, base_kv) & self.is_energised
        if (needs_base | is_default).any():
            inferred_kv = self.infer_bases(no_load_kv)
            needs_base |= is_default & (inferred_kv > 0) & ~np.isclose(base_kv, inferred_kv, _DEFAULT_BASE_TOLERANCE)
            base_kv = np.where(needs_base & ~np.isclose(base_kv, inferred_kv), inferred_kv, base_kv)
        return base_kv, no_load_kv

    def map_nodes(self, base_kv: FloatArray) -> NodeMap:
        is_energised = self.is_energised
        bus_index = np.unique(self.bus_index[is_energised], return_inverse=True)[1].astype(np.int32)
        index = np.append(np.where(is_energised, np.cumsum(is_energised) - 1, GROUND), GROUND).astype(np.int32)
        return NodeMap(Nodes(self.node_names[is_energised], bus_index, base_kv[is_energised]), index)

    def compute_mode(self, *fixed_ports: IndexArray) -> FloatArray:
        """Return the floating mode that keeps the voltages of ``fixed_ports``, numbered as by ``map_nodes``."""
        engine_node = np.append(np.flatnonzero(self.is_energised), GROUND)
        ports = np.vstack([self._source_ports, *(engine_node[each] for each in fixed_ports)])
        return compute_floating_mode(self.connections, len(self.node_names), ports)[engine_node]

    def create_geometry(self, nodes: Nodes, no_load_pu: ComplexArray, mode_kv: FloatArray) -> PhaseGeometry:
        coil_voltage_pu = compute_coil_voltages(self.connections, self.section)[:, self.is_energised] / nodes.base_kv
        return PhaseGeometry(nodes.bus_index, self.section[self.is_energised], no_load_pu, mode_kv, coil_voltage_pu)
