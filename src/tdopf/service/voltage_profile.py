"""A feeder's node voltages against their distance from the source."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from tdopf.api.types import NodeVoltage, VoltageProfile
from tdopf.formats.result.files import decode_table
from tdopf.model.arrays import IntegerArray
from tdopf.model.circuit import GROUND, Circuit
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import Feeder, FeederConditions


def build_voltage_profile(feeder: Feeder, conditions: FeederConditions, node_part: bytes) -> VoltageProfile:
    """Combine ``node_part``, whose rows are in the circuit's node order, with the feeder's topology."""
    table = decode_table(node_part)
    limits, bounds = feeder.circuit.voltage_limits, compute_voltage_bounds(conditions)
    (first, second), port_bounds = limits.port.T, np.broadcast_to(bounds, (2, len(limits.port)))
    to_ground = second == GROUND
    to_phase = ~to_ground & (limits.nominal_pu > 1)  # A neutral has no limit of its own.
    node_bounds = np.full((2, table.num_rows), None)
    node_bounds[:, first], node_bounds[:, second[to_phase]] = port_bounds, port_bounds[:, to_phase]
    node_bounds[:, first[to_ground]] = (port_bounds * limits.nominal_pu)[:, to_ground]
    is_limited = np.isin(np.arange(table.num_rows), np.append(first, second[to_phase]))
    columns = [table[name].to_pylist() for name in ("node", "vm_pu", "va_deg")]
    nodes = map(NodeVoltage, *columns, compute_node_depths(feeder.circuit).tolist(), is_limited.tolist(), *node_bounds)
    return VoltageProfile(feeder.name, float(bounds[0].min()), float(bounds[1].max()), tuple(nodes))


def compute_node_depths(circuit: Circuit) -> IntegerArray:
    """Return, for each node, the least count of lines and transformers between its bus and the source bus."""
    bus_index, elements = circuit.nodes.bus_index, circuit.elements
    first_element_node = elements.node[np.repeat(elements.offset[:-1], np.diff(elements.offset))]
    from_bus = bus_index[np.concatenate([circuit.lines.from_node, first_element_node])]
    to_bus = bus_index[np.concatenate([circuit.lines.to_node, elements.node])]
    graph = coo_array((np.ones(len(from_bus)), (from_bus, to_bus)), shape=(bus_index.max() + 1,) * 2)
    depth = dijkstra(graph.tocsr(), directed=False, unweighted=True, indices=bus_index[circuit.source.node[0]])
    return depth[bus_index].astype(np.int64)
