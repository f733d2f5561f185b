"""Which voltages the network leaves floating.

A floating mode is a change of the node voltages that drives no current through any conductor, coil or source. Stray
admittances do not count: line charging, magnetizing branches and ``ppm_antifloat``. The modes follow from the
connections and turns ratios alone, so neither the class nor the impedance of a grounding element matters.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import BoolArray, FloatArray, IndexArray, IntegerArray, expand_counts
from tdopf.model.circuit import GROUND

# Of a coil's admittance to ground, on its own rating. The default ppm_antifloat gives 2e-6; Rneut gives over 1e-3.
_MIN_GROUNDING_PU = 1e-4
_SHIFT = 1e-12  # Of the inverse iteration: above rounding error, and far below any nonzero eigenvalue.
_MIN_MODE_KV = 1e-8


def _list_connections(primitives: Primitives) -> IntegerArray:
    """Return the [pair, 2] conductors between which a line, reactor, capacitor or neutral impedance conducts."""
    element, coils = primitives.element, primitives.coils
    conductor, position = np.arange(len(element)), expand_counts(primitives.conductor_count)[1]
    half = primitives.conductor_count[element] // 2
    other = conductor - np.where(primitives.has_two_terminals[element], half * (position >= half), position)
    conducts = ~primitives.is_transformer[element] & ~primitives.is_switched_off
    shunt = np.zeros(len(element), np.complex128)
    np.add.at(shunt, primitives.row, primitives.siemens)
    shunt_pu = np.abs(shunt[coils.conductor]) * (1e3 * coils.rated_kv**2 / coils.rated_kva)[:, None]
    grounded = coils.conductor[shunt_pu > _MIN_GROUNDING_PU]
    return np.vstack([np.c_[conductor, other][conducts], np.c_[grounded, np.full_like(grounded, GROUND)]])


def compute_floating_mode(primitives: Primitives, node_count: int, fixed_ports: IntegerArray) -> FloatArray:
    """Return a generic combination of the floating modes that keep the voltages of ``fixed_ports``.

    It has a value in kV for each node of the engine, and a last one for ``GROUND``.
    """
    # An open conductor is a vertex of its own. The last vertex is ground.
    size = node_count + len(primitives.node) + 1
    vertex = np.append(np.where(primitives.is_open, np.arange(node_count, size - 1), primitives.node), GROUND)
    first, second = np.vstack([vertex[_list_connections(primitives)], fixed_ports]).T % size
    graph = sparse.coo_array((np.ones(len(first)), (first, second)), shape=(size, size))
    component_count, component = connected_components(graph, directed=False)
    mode = np.random.default_rng(0).uniform(1, 2, component_count)
    mode[component[GROUND]] = 0

    # Each row equates the per-unit voltages of two coils on one core.
    coils = primitives.coils
    is_secondary = coils.winding > 0
    ends = component[vertex[np.hstack([coils.conductor, coils.primary_conductor])[is_secondary]]]
    rated_kv = np.c_[coils.rated_kv, -coils.rated_kv, -coils.primary_kv, coils.primary_kv][is_secondary]
    is_free = ends != component[GROUND]
    free, column = np.unique(ends[is_free], return_inverse=True)
    if len(free):
        unit_kv = np.zeros(len(free))
        np.maximum.at(unit_kv, column, np.abs(rated_kv[is_free]))
        values = np.zeros(ends.shape)
        values[is_free] = unit_kv[column] / rated_kv[is_free]
        values /= np.abs(values).max(axis=1, keepdims=True, initial=1.0)
        rows = sparse.csr_array((values[is_free], (np.nonzero(is_free)[0], column)))
        factors = splu((rows.T @ rows / _SHIFT + sparse.eye_array(len(free))).tocsc())
        mode[free] = unit_kv * factors.solve(factors.solve(factors.solve(mode[free])))
    return np.append(mode[component[:node_count]], 0.0)


def find_floating_ports(mode_kv: FloatArray, port: IndexArray) -> BoolArray:
    return np.abs(mode_kv[port[:, 0]] - mode_kv[port[:, 1]]) > _MIN_MODE_KV


def list_ground_ports(node: IndexArray | IntegerArray) -> IndexArray:
    return np.column_stack([node, np.full_like(node, GROUND)]).astype(np.int32)
