"""Conversion of primitive admittance matrices to per-unit lines and admittance elements."""

from dataclasses import dataclass, replace

import numpy as np

from tdopf.formats.opendss.primitives import Primitives
from tdopf.model.arrays import (
    BoolArray,
    ComplexArray,
    FloatArray,
    IndexArray,
    IntegerArray,
    compute_offsets,
    expand_counts,
)
from tdopf.model.circuit import GROUND, AdmittanceElements, Lines, Nodes, RatedCurrents


@dataclass(frozen=True, slots=True)
class NodeMap:
    """The circuit's nodes, and the translation from the engine's node indices."""

    nodes: Nodes
    index: IndexArray  # GROUND for a de-energised node. An extra last entry maps GROUND to itself.


def _convert_admittances(primitives: Primitives, base_kv: FloatArray) -> ComplexArray:
    return primitives.siemens * (base_kv[primitives.row] * base_kv[primitives.column])


def keep_stray_admittances(primitives: Primitives, node_map: NodeMap, is_sensitive: BoolArray) -> Primitives:
    """Connect each element's open conductors at the buses where one touches a node that ``is_sensitive`` marks.

    Only capacitance holds such a node's voltage, so that of an open switch matters.
    """
    node, element = node_map.index[primitives.stated_node], primitives.element
    is_candidate = primitives.is_open & (node != GROUND)
    terminal = element.astype(np.int64) * len(is_sensitive) + node_map.nodes.bus_index[node]
    is_kept = is_candidate & np.isin(terminal, terminal[is_candidate & is_sensitive[node]])
    # A node that only such an element touches is not in node_map, and is left to eliminate_star_points.
    is_kept |= np.isin(element, element[is_kept]) & (node == GROUND) & ~np.isin(primitives.stated_node, primitives.node)
    return replace(
        primitives,
        node=np.where(is_kept, primitives.stated_node, primitives.node),
        is_pi_section=primitives.is_pi_section & (np.bincount(element, is_kept) == 0),
    )


def _find_uniform_ratings(primitives: Primitives, is_series: BoolArray) -> BoolArray:
    """Mark the elements whose series conductors share one rating, and that have no other."""
    element, max_amps = primitives.element[is_series], primitives.ratings.max_amps[is_series]
    is_uniform = np.ones(len(primitives.name), np.bool_)
    is_uniform[element[1:][(element[1:] == element[:-1]) & (max_amps[1:] != max_amps[:-1])]] = False
    is_uniform[primitives.element[primitives.neutrals.conductor]] = False
    return is_uniform


def build_lines(primitives: Primitives, node_map: NodeMap) -> tuple[Lines, BoolArray]:
    """Return the pi sections whose conductors all join two nodes and have one rating, and the mask of those."""
    nodes, node, element = node_map.nodes, node_map.index[primitives.node], primitives.element
    base_kv = nodes.base_kv[node]
    terminal_size = (primitives.conductor_count // 2)[element]
    is_from = expand_counts(primitives.conductor_count)[1] < terminal_size
    other_end = (
        np.arange(len(node)) + np.where(is_from, terminal_size, -terminal_size) * primitives.is_pi_section[element]
    )
    is_series = (node != GROUND) & (node[other_end] != GROUND)
    is_absent = primitives.is_open & primitives.is_open[other_end]
    count = np.bincount(element[is_series & is_from], minlength=len(primitives.name))
    is_selected = primitives.is_pi_section & (count > 0)
    is_selected[element[~is_series & ~is_absent]] = False
    is_selected &= _find_uniform_ratings(primitives, is_series)
    count = count[is_selected]
    is_series &= is_selected[element]
    is_from, is_to = is_series & is_from, is_series & ~is_from

    admittance = _convert_admittances(primitives, np.where(is_to, base_kv[other_end], base_kv))
    series = -admittance[is_from[primitives.row] & is_to[primitives.column]]
    impedance = np.empty_like(series)
    entry_order = np.repeat(count, count**2)
    for order in np.unique(count):
        is_entry = entry_order == order
        impedance[is_entry] = np.linalg.inv(series[is_entry].reshape(-1, order, order)).ravel()
    offset = compute_offsets(count)
    first_conductor = np.flatnonzero(is_from)[offset[:-1]]
    lines = Lines(
        name=primitives.name[is_selected],
        offset=offset,
        from_node=node[is_from],
        to_node=node[is_to],
        impedance=impedance,
        end_admittance=admittance[is_from[primitives.row] & is_from[primitives.column]] - series,
        current_max_pu=primitives.ratings.max_amps[first_conductor] * base_kv[first_conductor] / 1000,
        is_default_rating=primitives.ratings.is_default[first_conductor],
    )
    return lines, is_selected


def build_elements(primitives: Primitives, node_map: NodeMap, is_selected: BoolArray) -> AdmittanceElements:
    """Return the selected elements that touch an energised node, with the conductors on one node merged."""
    node, element = node_map.index[primitives.node], primitives.element
    node_count = len(node_map.nodes.name)
    is_kept = is_selected[element] & (node != GROUND)
    keys, merged_index = np.unique((element * node_count + node)[is_kept], return_inverse=True)
    merged_element, merged_node = np.divmod(keys, node_count)
    kept_elements, count = np.unique(merged_element, return_counts=True)
    owner, position = expand_counts(count)

    conductor_to_merged = np.zeros(len(node), np.int64)
    conductor_to_merged[is_kept] = merged_index
    is_entry = is_kept[primitives.row] & is_kept[primitives.column]
    row, column = conductor_to_merged[primitives.row[is_entry]], conductor_to_merged[primitives.column[is_entry]]
    matrix_offset = compute_offsets(count**2)
    admittance = np.zeros(matrix_offset[-1], np.complex128)
    target = matrix_offset[owner[row]] + position[row] * count[owner[row]] + position[column]
    np.add.at(admittance, target, _convert_admittances(primitives, node_map.nodes.base_kv[node])[is_entry])

    column_position = np.where(is_kept, np.append(position, 0)[conductor_to_merged], GROUND)
    return AdmittanceElements(
        name=primitives.name[kept_elements],
        offset=compute_offsets(count),
        node=merged_node.astype(np.int32),
        admittance=admittance,
        rated=_build_rated_currents(primitives, node_map.nodes.base_kv[node], kept_elements, count, column_position),
    )


def _build_rated_currents(
    primitives: Primitives,
    base_kv: FloatArray,
    kept_elements: IntegerArray,
    node_count: IntegerArray,
    position: IntegerArray,
) -> RatedCurrents:
    """Return each kept element's rated conductors, then its rated coils and reduced neutrals.

    ``position`` is the index of each conductor's node among the ``node_count`` nodes of its element, or ``GROUND``.
    """
    ratings, coils, conductor_count = primitives.ratings, primitives.coils, len(primitives.element)
    is_rated_coil, neutrals = np.isfinite(coils.max_amps), primitives.neutrals
    # The candidates are all conductors, then the inner currents. A coil belongs to the winding of its first conductor.
    conductor = np.append(np.arange(conductor_count), np.append(coils.conductor[is_rated_coil, 0], neutrals.conductor))
    element = primitives.element[conductor]
    max_amps = np.concatenate([ratings.max_amps, coils.max_amps[is_rated_coil], neutrals.max_amps])
    inner, inner_column = expand_counts(primitives.conductor_count[element[conductor_count:]])
    inner_row = conductor_count + inner
    inner_column += compute_offsets(primitives.conductor_count)[element[inner_row]]
    row, column = np.append(primitives.row, inner_row), np.append(primitives.column, inner_column)

    is_rated = np.isfinite(max_amps) & np.isin(element, kept_elements)
    rated = np.flatnonzero(is_rated)[np.argsort(element[is_rated], kind="stable")]
    rated_element = np.searchsorted(kept_elements, element[rated]).astype(np.int32)
    offset = compute_offsets(node_count[rated_element])
    row_offset = np.zeros(len(conductor), np.int64)
    row_offset[rated] = offset[:-1]
    is_entry = is_rated[row] & (position[column] != GROUND)
    row, column = row[is_entry], column[is_entry]
    siemens = np.concatenate([primitives.siemens, primitives.coil_siemens, neutrals.siemens])[is_entry]
    admittance = np.zeros(offset[-1], np.complex128)
    np.add.at(admittance, row_offset[row] + position[column], 1000 * base_kv[column] * siemens)
    return RatedCurrents(
        element_index=rated_element,
        admittance=admittance,
        max_amps=max_amps[rated],
        winding=ratings.winding[conductor[rated]],
        is_default=ratings.is_default[conductor[rated]],
        is_coil=rated >= conductor_count,
    )
