"""A feeder's node voltages against their distance from the source."""

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import dijkstra

from tdopf.api.types import NodeVoltage, VoltageProfile
from tdopf.formats.result.files import decode_table
from tdopf.model.arrays import IntegerArray
from tdopf.model.circuit import Circuit
from tdopf.model.feeder_limits import compute_voltage_bounds
from tdopf.model.grid import Feeder, FeederConditions


def build_voltage_profile(feeder: Feeder, conditions: FeederConditions, node_part: bytes) -> VoltageProfile:
    """Combine ``node_part``, whose rows are in the circuit's node order, with the feeder's topology."""
    table = decode_table(node_part)
    port, bounds = feeder.circuit.voltage_limits.port, compute_voltage_bounds(conditions)
    node_bounds = np.full((2, table.num_rows + 1), None)  # GROUND is the last column.
    node_bounds[:, port[:, 0]] = node_bounds[:, port[:, 1]] = bounds
    is_limited = np.isin(np.arange(table.num_rows), port)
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
