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
        ports = np.concatenate([each.port[each.offset[:-1], 0] for each in (circuit.loads, circuit.ders)])
        self._order = np.argsort(first[bus_index[ports]], kind="stable")
        limit_buses = bus_index[circuit.voltage_limits.port[:, 0]]
        # Each limit's loads and DERs are one range of ``_order``.
        self._start, self._end = first[bus_index[ports]][self._order].searchsorted(
            np.array([first, end])[:, limit_buses]
        )
        self._share = 1 / np.sqrt(np.bincount(limit_buses)[limit_buses])
        der_mva = np.append(np.zeros(len(circuit.loads.name)), compute_der_sizes(circuit.ders))
        self._der_sums = np.cumulative_sum(der_mva[self._order], include_initial=True)

    def compute_amounts(self, load_kw: FloatArray) -> tuple[float, FloatArray]:
        """Return the MW of the whole feeder and of each limit: that of the loads, or the DERs' size if it is larger.

        The limits of one bus share its amount, which is their Euclidean norm.
        """
        load_mw = np.append(abs(load_kw) / 1e3, np.zeros(len(self._order) - len(load_kw)))
        sums = (np.cumulative_sum(load_mw.take(self._order), include_initial=True), self._der_sums)
        by_limit = np.maximum(*(each.take(self._end) - each.take(self._start) for each in sums)) * self._share
        feeder_mw = max(*(float(each[-1]) for each in sums), _SMALLEST_FEEDER_MW)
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
