"""The conductors and coils of the engine's network elements."""

import numpy as np

from tdopf.formats.opendss.branches import NodeMap
from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import IntegerArray, NameArray, expand_counts
from tdopf.model.circuit import GROUND, Connections
from tdopf.model.circuit_parts import select_connections

# Of a coil's admittance to ground, on its own rating. The default ppm_antifloat gives 2e-6; Rneut gives over 1e-3.
_MIN_GROUNDING_PU = 1e-4


def _list_conductor_pairs(primitives: Primitives) -> IntegerArray:
    """Return the [pair, 2] conductors between which a line, reactor, capacitor or neutral impedance conducts."""
    element, coils = primitives.element, primitives.coils
    conductor, position = np.arange(len(element)), expand_counts(primitives.conductor_count)[1]
    half = primitives.conductor_count[element] // 2
    other = conductor - np.where(primitives.has_two_terminals[element], half * (position >= half), position)
    conducts = ~primitives.is_transformer[element] & ~primitives.is_switched_off & (conductor != other)
    shunt = np.zeros(len(element), np.complex128)
    np.add.at(shunt, primitives.row, primitives.siemens)
    shunt_pu = np.abs(shunt[coils.conductor]) * (1e3 * coils.rated_kv**2 / coils.rated_kva)[:, None]
    grounded = coils.conductor[shunt_pu > _MIN_GROUNDING_PU]
    return np.vstack([np.c_[conductor, other][conducts], np.c_[grounded, np.full_like(grounded, GROUND)]])


def build_connections(primitives: Primitives) -> Connections:
    """Return those of all ``primitives``, in the engine's numbering. An open conductor is a vertex of its own."""
    inner_vertex = GROUND - np.cumsum(primitives.is_open)
    vertex = np.append(np.where(primitives.is_open, inner_vertex, primitives.node), GROUND).astype(np.int32)
    pairs, coils = _list_conductor_pairs(primitives), primitives.coils
    return Connections(
        conductor=vertex[pairs],
        conductor_element=primitives.element[pairs[:, 0]].astype(np.int32),
        coil=vertex[coils.conductor],
        coil_element=primitives.element[coils.conductor[:, 0]].astype(np.int32),
        primary_distance=coils.primary_distance.astype(np.int32),
        rated_kv=coils.rated_kv,
        rated_kva=coils.rated_kva,
    )


def build_element_connections(primitives: Primitives, node_map: NodeMap, element_names: NameArray) -> Connections:
    """Return the connections of ``element_names``, which are in the order of ``primitives``, on ``node_map``."""
    return select_connections(build_connections(primitives), np.isin(primitives.name, element_names), node_map.index)
