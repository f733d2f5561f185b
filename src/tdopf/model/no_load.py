"""The no-load voltages of a switched circuit. They only classify its nodes, so an error of 10% does not matter."""

import numpy as np
from scipy import sparse
from scipy.sparse.linalg import splu

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray, compute_offsets, expand_counts
from tdopf.model.circuit import Circuit, compute_base_ratios
from tdopf.model.energisation import find_shunt_capacitors

_MAX_ADMITTANCE_PU = 1e5  # The rounding error of a stiffer branch would exceed the stray admittances.
_RELATIVE_SHIFT, _ABSOLUTE_SHIFT_PU = 1e-14, 1e-14  # Of the diagonal. They give a node without any path 0 V.

_Entries = tuple[np.ndarray, np.ndarray, ComplexArray]  # The rows, columns and values of a sparse matrix.


def _list_block_indices(offset: IndexArray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the owner of each entry of concatenated square matrices, and its row and column among all conductors."""
    sizes = np.diff(offset)
    owner, position = expand_counts(sizes**2)
    row, column = np.divmod(position, sizes[owner])
    return owner, offset[owner] + row, offset[owner] + column


def _invert_impedances(impedance: ComplexArray) -> ComplexArray:
    admittance: ComplexArray = np.linalg.inv(impedance + np.eye(impedance.shape[-1]) / _MAX_ADMITTANCE_PU).astype(
        complex
    )
    return admittance


def _list_line_entries(circuit: Circuit) -> list[_Entries]:
    lines, sizes = circuit.lines, np.diff(circuit.lines.offset)
    owner, row, column = _list_block_indices(lines.offset)
    series, ratio = np.empty_like(lines.impedance), compute_base_ratios(circuit)[owner]
    for size in np.unique(sizes):
        is_entry = sizes[owner] == size
        series[is_entry] = _invert_impedances(lines.impedance[is_entry].reshape(-1, size, size)).ravel()
    own = series + lines.end_admittance.real + lines.end_admittance.imag
    return [
        (lines.from_node[row], lines.from_node[column], own),
        (lines.from_node[row], lines.to_node[column], -ratio * series),
        (lines.to_node[row], lines.from_node[column], -ratio * series),
        (lines.to_node[row], lines.to_node[column], ratio**2 * own),
    ]


def _list_element_entries(circuit: Circuit) -> _Entries:
    elements = circuit.elements
    owner, row, column = _list_block_indices(elements.offset)
    largest_pu = np.maximum.reduceat(np.abs(elements.admittance), compute_offsets(np.diff(elements.offset) ** 2)[:-1])
    factor = np.where(find_shunt_capacitors(circuit), -1j, 1) / np.maximum(largest_pu / _MAX_ADMITTANCE_PU, 1)
    return elements.node[row], elements.node[column], factor[owner] * elements.admittance


def compute_no_load_voltages(circuit: Circuit, shunt_pu: FloatArray) -> ComplexArray:
    """Solve without loads and DERs, with the conductance ``shunt_pu`` from each node to ground.

    Line charging and shunt capacitors count as conductances, because in resonance with a magnetizing branch they can
    give an open phase any voltage.
    """
    source, size = circuit.source, len(shunt_pu)
    source_pu, source_size = _invert_impedances(source.impedance), len(source.node)
    source_entries = (source.node.repeat(source_size), np.tile(source.node, source_size), source_pu.ravel())
    entries = [*_list_line_entries(circuit), _list_element_entries(circuit), source_entries]
    row, column, values = map(np.concatenate, zip(*entries, strict=True))
    matrix = sparse.csc_array((values, (row, column)), shape=(size, size))
    matrix += sparse.diags_array(shunt_pu + _RELATIVE_SHIFT * np.abs(matrix.diagonal()) + _ABSOLUTE_SHIFT_PU)
    current_pu = np.zeros(size, np.complex128)
    current_pu[source.node] = source_pu @ source.phasor
    return splu(matrix.tocsc(), permc_spec="MMD_AT_PLUS_A").solve(current_pu)
