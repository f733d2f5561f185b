"""The power of loads on an edge where their model jumps.

Any P and any Q between the two sides satisfies such a load, and a result does not state which applies. They are
recovered from Kirchhoff's current law, by least squares within those bounds.
"""

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import GROUND, Circuit

_SWEEP_COUNT = 100  # Only the ports of one bus interact. One wye port converges in one sweep, a delta in about 20.


@compile_cached(nogil=True, error_model="numpy")
def _fit_fractions(port: IndexArray, current: ComplexArray, residual: ComplexArray, fraction: FloatArray) -> None:
    """Minimize the norm of ``residual`` by coordinate descent, when port k draws ``fraction[k] * current[k]``."""
    for _ in range(_SWEEP_COUNT):
        for k in range(len(port)):
            a, b = port[k, 0], port[k, 1]
            curvature = ((a != GROUND) + (b != GROUND)) * (current[k].real ** 2 + current[k].imag ** 2)
            if curvature > 0:
                residual[GROUND] = 0
                gradient = ((residual[a] - residual[b]) * current[k].conjugate()).real
                change = min(max(fraction[k] - gradient / curvature, 0.0), 1.0) - fraction[k]
                fraction[k] += change
                residual[a] += change * current[k]
                residual[b] -= change * current[k]


@compile_cached(nogil=True)
def _merge_nodes(from_node: IndexArray, to_node: IndexArray, group: IndexArray) -> None:
    """Change ``group`` from the identity to the lowest node of each node's connected component (union-find)."""
    for k in range(len(from_node)):
        a, b = from_node[k], to_node[k]
        while group[a] != a:
            a = group[a]
        while group[b] != b:
            b = group[b]
        group[a] = group[b] = group[from_node[k]] = group[to_node[k]] = min(a, b)
    for node in range(len(group)):
        group[node] = group[group[node]]


def fit_edge_powers(
    circuit: Circuit,
    is_stiff: BoolArray,
    port: IndexArray,
    port_voltage: ComplexArray,
    jump: ComplexArray,
    residual: ComplexArray,
) -> tuple[ComplexArray, tuple[complex, complex]]:
    """Return the part of each port's ``jump`` that best cancels the nodes' current ``residual``.

    A stiff terminal's current is not resolved by the voltages, so the final fit merges the nodes that stiff lines
    join. At a stiff source nothing determines the power; the second value is the resulting range of draw changes.
    """
    unknown_port = np.repeat(port, 2, axis=0)
    unknown_power = np.column_stack((jump.real, 1j * jump.imag))
    base_kv = circuit.nodes.base_kv  # Currents are in kA, because a stiff line may join two bases.
    current = np.conj(unknown_power / (port_voltage * base_kv[port[:, 0]])[:, None]).ravel()
    fraction = np.zeros(len(current))
    node_residual = np.append(residual / base_kv, 0)
    _fit_fractions(unknown_port, current, node_residual, fraction)

    lines, source = circuit.lines, circuit.source
    is_stiff_line = is_stiff[: len(lines.from_node)]
    group = np.arange(len(node_residual), dtype=np.int32)
    _merge_nodes(lines.from_node[is_stiff_line], lines.to_node[is_stiff_line], group)
    group[GROUND] = GROUND
    group_residual = np.zeros_like(node_residual)
    np.add.at(group_residual, group, node_residual)
    _fit_fractions(group[unknown_port], current, group_residual, fraction)

    fitted = (unknown_power * fraction.reshape(-1, 2)).sum(axis=1)
    at_source = np.isin(group[port[:, 0]], group[source.node[is_stiff[-len(source.node) :]]])
    ends = (-fitted[at_source]).view(float), (jump - fitted)[at_source].view(float)
    return fitted, (complex(np.minimum(*ends).view(complex).sum()), complex(np.maximum(*ends).view(complex).sum()))
