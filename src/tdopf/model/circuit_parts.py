"""Selection, renumbering and concatenation of a circuit's ragged arrays."""

from collections.abc import Callable
from dataclasses import fields, replace
from typing import Any, TypeVar

import numpy as np

from tdopf.model.arrays import BoolArray, IndexArray, NameArray, compute_offsets, expand_counts
from tdopf.model.circuit import GROUND, AdmittanceElements, Connections, Ders, Lines, Loads, Nodes, VoltageLimits
from tdopf.model.der_rules import NO_CURVE

Part = TypeVar("Part", Nodes, Lines, AdmittanceElements, Loads, Ders, VoltageLimits)

# The fields with several entries per element, by the power of the element's size that counts them.
_RAGGED_FIELDS = {
    **dict.fromkeys(("from_node", "to_node", "node", "port"), 1),
    **dict.fromkeys(("impedance", "end_admittance", "admittance"), 2),
}
_NODE_FIELDS = ("from_node", "to_node", "node", "port")
_RANK_TOLERANCE = 1e-12  # Relative. A conductor without capacitance has a singular matrix.


def _map_arrays(function: Callable[..., np.ndarray], *parts: Any) -> Any:
    """Return the first of ``parts``, with ``function(name, *arrays)`` in each of its array fields."""
    values = {field.name: [getattr(part, field.name) for part in parts] for field in fields(parts[0])}
    arrays = {name: function(name, *items) for name, items in values.items() if isinstance(items[0], np.ndarray)}
    return replace(parts[0], **arrays)


def select_part(part: Part, is_selected: BoolArray) -> Part:
    """Return the selected elements, with their node indices unchanged."""
    sizes = np.diff(part.offset) if hasattr(part, "offset") else np.ones(len(is_selected), np.int32)

    def select_entries(name: str, values: np.ndarray) -> np.ndarray:
        if name == "offset":
            return compute_offsets(sizes[is_selected])
        return values[is_selected.repeat(sizes ** _RAGGED_FIELDS.get(name, 0))]

    selected = _map_arrays(select_entries, part)
    if isinstance(part, Ders):
        return replace(selected, rules=_map_arrays(select_entries, part.rules))
    if isinstance(part, AdmittanceElements):
        owner = part.rated.element_index
        is_kept, lengths = is_selected[owner], {"admittance": sizes[owner]}
        rated = _map_arrays(lambda name, values: values[is_kept.repeat(lengths.get(name, 1))], part.rated)
        return replace(selected, rated=replace(rated, element_index=compute_new_indices(is_selected)[owner[is_kept]]))
    return selected


def join_parts(first: Part, second: Part) -> Part:
    """Return the elements of both, whose node indices must be of one numbering."""

    def join_entries(name: str, head: np.ndarray, tail: np.ndarray) -> np.ndarray:
        return np.concatenate([head, head[-1] + tail[1:] if name == "offset" else tail])

    def join_nested(name: str, **changes: Any) -> Any:
        return _map_arrays(join_entries, getattr(first, name), replace(getattr(second, name), **changes))

    if isinstance(first, Loads) and not (first.energised_fraction is second.energised_fraction is None):
        first = replace(first, energised_fraction=np.ones(len(first.name)) * first.get_energised_fraction())
        second = replace(second, energised_fraction=np.ones(len(second.name)) * second.get_energised_fraction())
    joined = _map_arrays(join_entries, first, second)
    if isinstance(first, Ders):
        curves, index = first.rules.efficiency_curves, second.rules.curve_index
        rules = join_nested("rules", curve_index=np.where(index == NO_CURVE, index, index + len(curves)))
        return replace(joined, rules=replace(rules, efficiency_curves=curves + second.rules.efficiency_curves))
    if isinstance(first, AdmittanceElements):
        return replace(joined, rated=join_nested("rated", element_index=second.rated.element_index + len(first.name)))
    return joined


def list_bus_names(nodes: Nodes) -> NameArray:
    """Return the name of each node's bus."""
    return np.strings.rpartition(nodes.name, b".")[0]


def compute_new_indices(is_selected: BoolArray) -> IndexArray:
    """Return each selected item's index among those, and ``GROUND`` for the others and for the index ``GROUND``."""
    return np.append(np.where(is_selected, np.cumsum(is_selected) - 1, GROUND), GROUND).astype(np.int32)


def renumber_nodes(part: Part, new_index: IndexArray) -> Part:
    """``new_index`` has a last entry for ``GROUND``."""
    return _map_arrays(lambda name, values: new_index[values] if name in _NODE_FIELDS else values, part)


def select_connections(connections: Connections, is_selected: BoolArray, new_index: IndexArray) -> Connections:
    """Return those of the selected elements, renumbered. A node without a ``new_index`` becomes an inner vertex."""
    is_conductor, is_coil = is_selected[connections.conductor_element], is_selected[connections.coil_element]
    vertex = np.vstack([connections.conductor[is_conductor], connections.coil[is_coil]])
    new_vertex, element_index = new_index[np.maximum(vertex, GROUND)], compute_new_indices(is_selected)
    is_inner = (new_vertex == GROUND) & (vertex != GROUND)
    new_vertex[is_inner] = GROUND - 1 - np.unique(vertex[is_inner], return_inverse=True)[1]
    return Connections(
        conductor=new_vertex[: is_conductor.sum()],
        conductor_element=element_index[connections.conductor_element[is_conductor]],
        coil=new_vertex[is_conductor.sum() :],
        coil_element=element_index[connections.coil_element[is_coil]],
        primary_distance=connections.primary_distance[is_coil],
        rated_kv=connections.rated_kv[is_coil],
        rated_kva=connections.rated_kva[is_coil],
    )


def join_connections(first: Connections, second: Connections, first_element_count: int) -> Connections:
    """Their node indices must be of one numbering."""
    inner_count = GROUND - min(first.conductor.min(initial=GROUND), first.coil.min(initial=GROUND))

    def join_entries(name: str, head: np.ndarray, tail: np.ndarray) -> np.ndarray:
        if name in ("conductor", "coil"):
            tail = np.where(tail < GROUND, tail - inner_count, tail)
        return np.concatenate([head, tail + first_element_count if name.endswith("element") else tail])

    return _map_arrays(join_entries, first, second)


def select_conductors(lines: Lines, is_conductor: BoolArray) -> Lines:
    """Return the lines that have a selected conductor, without their others, which must carry no current."""
    sizes = np.diff(lines.offset)
    owner, position = expand_counts(sizes**2)
    is_entry = is_conductor[lines.offset[owner] + np.divmod(position, sizes[owner])].all(axis=0)
    counts = np.diff(compute_offsets(is_conductor)[lines.offset])
    masks = (counts > 0, is_conductor, is_entry)

    def select_entries(name: str, values: np.ndarray) -> np.ndarray:
        return compute_offsets(counts[masks[0]]) if name == "offset" else values[masks[_RAGGED_FIELDS.get(name, 0)]]

    return _map_arrays(select_entries, lines)


def eliminate_nodes(elements: AdmittanceElements, is_kept_node: BoolArray) -> AdmittanceElements:
    """Apply Kron reduction to each element's other nodes, which must carry no current. Each must keep a node."""
    sizes, is_kept, rated = np.diff(elements.offset), is_kept_node[elements.node], elements.rated
    counts = np.diff(compute_offsets(is_kept)[elements.offset])
    if (counts == sizes).all():
        return elements
    matrices = np.split(elements.admittance, np.cumsum(sizes**2)[:-1])
    rows = np.split(rated.admittance, np.cumsum(np.bincount(rated.element_index, minlength=len(sizes)) * sizes)[:-1])
    for index in np.flatnonzero(counts < sizes).tolist():
        mask, matrix = is_kept[slice(*elements.offset[index : index + 2])], matrices[index].reshape(sizes[index], -1)
        voltages = np.eye(len(mask), dtype=np.complex128)[:, mask]
        voltages[~mask] = -np.linalg.pinv(matrix[~mask][:, ~mask], _RANK_TOLERANCE) @ matrix[~mask][:, mask]
        matrices[index], rows[index] = (
            (each @ voltages).ravel() for each in (matrix[mask], rows[index].reshape(-1, len(mask)))
        )
    return replace(
        elements,
        offset=compute_offsets(counts),
        node=elements.node[is_kept],
        admittance=np.concatenate(matrices),
        rated=replace(rated, admittance=np.concatenate(rows)),
    )


def find_elements_within(offset: IndexArray, nodes: IndexArray, is_selected_node: BoolArray) -> BoolArray:
    """Mark each element whose ``nodes``, which have one node or one port per entry, are all selected or ``GROUND``."""
    is_outside = ~np.append(is_selected_node, True)[nodes]
    outside_counts = is_outside.sum(axis=tuple(range(1, nodes.ndim)))
    return np.diff(compute_offsets(outside_counts)[offset]) == 0
