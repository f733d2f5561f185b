"""The load that each voltage limit of a feeder affects, which sets the price of its excess."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import breadth_first_tree, depth_first_order

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.circuit import Circuit
from tdopf.model.secondary_costs import compute_der_sizes

_SMALLEST_FEEDER_MW = 1e-3
_SMALLEST_LIMIT_MW = 1e-2  # A cheaper limit is exceeded to save losses, which costs iterations.


class AffectedLoads:
    """A limit affects what its bus supplies, in the tree of the paths with the fewest branches from the source."""

    def __init__(self, circuit: Circuit) -> None:
        bus_index, (first, end) = circuit.nodes.bus_index, _number_subtrees(circuit)
        self._load_count = len(circuit.loads.name)
        ports = np.concatenate([each.port[each.offset[:-1], 0] for each in (circuit.loads, circuit.ders)])
        self._order = np.argsort(first[bus_index[ports]], kind="stable")
        self._der_mva = compute_der_sizes(circuit.ders)
        limit_buses = bus_index[circuit.voltage_limits.port[:, 0]]
        # Each limit's loads and DERs are one range of ``_order``.
        self._start, self._end = first[bus_index[ports]][self._order].searchsorted(
            np.array([first, end])[:, limit_buses]
        )
        self._share = 1 / np.sqrt(np.bincount(limit_buses)[limit_buses])

    def compute_amounts(self, load_kw: FloatArray) -> tuple[float, FloatArray]:
        """Return the MW of the whole feeder and of each limit: that of the loads, or the DERs' size if it is larger.

        The limits of one bus share its amount, which is their Euclidean norm.
        """
        amounts = np.zeros((2, len(self._order)))
        amounts[0, : self._load_count], amounts[1, self._load_count :] = abs(load_kw) / 1e3, self._der_mva
        sums = np.cumulative_sum(amounts[:, self._order], axis=1, include_initial=True)
        by_limit = (sums[:, self._end] - sums[:, self._start]).max(axis=0) * self._share
        feeder_mw = max(float(sums[:, -1].max()), _SMALLEST_FEEDER_MW)
        return feeder_mw, np.maximum(by_limit, min(feeder_mw, _SMALLEST_LIMIT_MW))


def _number_subtrees(circuit: Circuit) -> tuple[IntegerArray, IntegerArray]:
    """Return each bus's position in a depth-first order, and the position after its last descendant."""
    bus_index, lines, elements = circuit.nodes.bus_index, circuit.lines, circuit.elements
    first_nodes = elements.node[elements.offset[:-1].repeat(np.diff(elements.offset))]
    ends = bus_index[np.append(lines.from_node, first_nodes)], bus_index[np.append(lines.to_node, elements.node)]
    bus_count, root = int(bus_index.max()) + 1, bus_index[circuit.source.node[0]]
    graph = sparse.csr_array((np.ones(len(ends[0])), ends), shape=(bus_count, bus_count))
    order, parent = depth_first_order(breadth_first_tree(graph, root, directed=False), root)
    first, sizes, parents = np.full(bus_count, bus_count), [1] * bus_count, parent.tolist()
    first[order] = np.arange(len(order))
    for bus in order[:0:-1].tolist():
        sizes[parents[bus]] += sizes[bus]
    return first, first + sizes
