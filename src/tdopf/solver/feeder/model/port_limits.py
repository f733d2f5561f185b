"""Further voltage limits at load ports. Those ports are never eliminated, so the network need not be compiled again."""

import numpy as np

from tdopf.model.arrays import FloatArray, IndexArray
from tdopf.solver.feeder.model.network import CompiledNetwork


def add_port_limits(compiled: CompiledNetwork, load_ports: IndexArray, nominal_pu: FloatArray) -> CompiledNetwork:
    """Return the network of a circuit with a limit for each of ``load_ports`` appended to its voltage limits."""
    network, order = compiled.network, np.argsort(compiled.network.load_ports["slot"][load_ports], kind="stable")
    ports = network.load_ports[load_ports[order]]
    positions = np.searchsorted(network.voltage_ports["slot"], ports["slot"], "right")
    port_clusters = np.searchsorted(network.clusters["slot"], ports["slot"], "right") - 1
    chunks, screens = network.chunks.copy(), network.screens.copy()
    chunks["voltage"] += np.searchsorted(port_clusters, chunks["cluster"]).astype(np.int32)
    # The screens' bounds on the eliminated voltages remain valid, since they need only one port of each cluster.
    np.add.at(screens["port_count"], port_clusters, 1)
    screens["is_regular"][port_clusters] = False
    network = network._replace(
        chunks=chunks,
        screens=screens,
        voltage_ports=np.insert(network.voltage_ports, positions, ports),
        voltage_scale=np.insert(network.voltage_scale, positions, nominal_pu[order] ** -2.0),
    )
    voltage_order = np.insert(compiled.voltage_order, positions, len(compiled.voltage_order) + order)
    return compiled._replace(network=network, voltage_order=voltage_order)
