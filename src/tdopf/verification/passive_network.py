"""The linear part of a feeder: lines, admittance elements and the source impedance.

A terminal is one conductor end of one of those. Terminal arrays list the lines' from ends, the lines' to ends, the
elements' nodes and the source's nodes. A terminal current flows from the node into the terminal.
"""

import numpy as np
from numba import njit

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import Circuit, compute_base_ratios

# Through a larger admittance, an acceptable voltage error of 1e-7 pu alone drives 1e-4 MVA, a whole power tolerance.
STIFF_ADMITTANCE_PU = 1e3

_compile = njit(cache=True, nogil=True, error_model="numpy")


@_compile
def _multiply_blocks(offset: IndexArray, matrices: ComplexArray, vector: ComplexArray) -> ComplexArray:
    product = np.zeros(len(vector), np.complex128)
    entry = 0
    for block in range(len(offset) - 1):
        for i in range(offset[block], offset[block + 1]):
            for j in range(offset[block], offset[block + 1]):
                product[i] += matrices[entry] * vector[j]
                entry += 1
    return product


@_compile
def _invert_blocks(offset: IndexArray, matrices: ComplexArray) -> ComplexArray:
    """Invert by Gauss-Jordan elimination; the impedance matrix of a passive line needs no pivoting."""
    a = matrices.copy()
    start = 0
    for block in range(len(offset) - 1):
        size = offset[block + 1] - offset[block]
        for k in range(size):
            pivot_row = start + k * size
            pivot = a[pivot_row + k]
            scale = pivot.conjugate() * (1 / (pivot.real**2 + pivot.imag**2))
            a[pivot_row + k] = 1
            for j in range(size):
                a[pivot_row + j] *= scale
            for i in range(size):
                if i != k:
                    row = start + i * size
                    factor, a[row + k] = a[row + k], 0
                    for j in range(size):
                        a[row + j] -= factor * a[pivot_row + j]
        start += size * size
    return a


@_compile
def _list_block_entries(offset: IndexArray, row_node: IndexArray, column_node: IndexArray) -> IndexArray:
    entries = np.empty((2, np.sum((offset[1:] - offset[:-1]) ** 2)), np.int32)
    entry = 0
    for block in range(len(offset) - 1):
        for i in range(offset[block], offset[block + 1]):
            for j in range(offset[block], offset[block + 1]):
                entries[0, entry], entries[1, entry] = row_node[i], column_node[j]
                entry += 1
    return entries


@_compile
def _sum_magnitudes(offset: IndexArray, matrices: ComplexArray) -> FloatArray:
    """Return the sum of ``|real| + |imaginary|`` over each matrix row."""
    sums = np.empty(offset[-1])
    entry = 0
    for block in range(len(offset) - 1):
        for i in range(offset[block], offset[block + 1]):
            total = 0.0
            for _ in range(offset[block], offset[block + 1]):
                total += abs(matrices[entry].real) + abs(matrices[entry].imag)
                entry += 1
            sums[i] = total
    return sums


@_compile
def _compute_line_currents(
    offset: IndexArray,
    from_node: IndexArray,
    to_node: IndexArray,
    base_ratio: FloatArray,
    series_admittance: ComplexArray,
    end_admittance: ComplexArray,
    voltage: ComplexArray,
) -> ComplexArray:
    """Return the currents at the from ends, then at the to ends."""
    current = np.empty(2 * len(from_node), np.complex128)
    entry = 0
    for line in range(len(offset) - 1):
        for i in range(offset[line], offset[line + 1]):
            series = from_shunt = to_shunt = 0j
            for j in range(offset[line], offset[line + 1]):
                from_voltage, to_voltage = voltage[from_node[j]], base_ratio[line] * voltage[to_node[j]]
                series += series_admittance[entry] * (from_voltage - to_voltage)
                from_shunt += end_admittance[entry] * from_voltage
                to_shunt += end_admittance[entry] * to_voltage
                entry += 1
            current[i], current[len(from_node) + i] = from_shunt + series, base_ratio[line] * (to_shunt - series)
    return current


@_compile
def _multiply_rows(
    offset: IndexArray, node: IndexArray, row_element: IndexArray, rows: ComplexArray, voltage: ComplexArray
) -> ComplexArray:
    """Multiply each of the concatenated ``rows`` by the voltages of its element's nodes."""
    product = np.zeros(len(row_element), np.complex128)
    entry = 0
    for row, element in enumerate(row_element):
        for terminal in range(offset[element], offset[element + 1]):
            product[row] += rows[entry] * voltage[node[terminal]]
            entry += 1
    return product


def _compute_rated_admittance(circuit: Circuit, device_setting: FloatArray) -> ComplexArray:
    rated = circuit.elements.rated
    moved = [(item, tap) for item, tap in zip(circuit.regulators, device_setting, strict=False) if tap != item.tap]
    if not moved:
        return rated.admittance
    admittance = rated.admittance.copy()
    entry_element = np.repeat(rated.element_index, np.diff(circuit.elements.offset)[rated.element_index])
    for regulator, tap in moved:
        rows = np.tensordot(tap ** -np.arange(3.0), regulator.rated_terms, 1)
        admittance[entry_element == regulator.element_index] = rows.ravel()
    return admittance


def _compute_element_admittance(circuit: Circuit, device_setting: FloatArray) -> ComplexArray:
    taps, step_counts = device_setting[: len(circuit.regulators)], device_setting[len(circuit.regulators) :]
    matrices = {
        regulator.element_index: np.tensordot(tap ** -np.arange(3.0), regulator.admittance_terms, 1)
        for regulator, tap in zip(circuit.regulators, taps, strict=True)
        if tap != regulator.tap
    } | {
        capacitor.element_index: capacitor.admittance_by_setting[round(step_count)]
        for capacitor, step_count in zip(circuit.capacitors, step_counts, strict=True)
        if step_count != capacitor.closed_step_count
    }
    if not matrices:
        return circuit.elements.admittance
    admittance = circuit.elements.admittance.copy()
    ends = np.cumsum(np.diff(circuit.elements.offset) ** 2)
    for index, matrix in matrices.items():
        admittance[ends[index] - matrix.size : ends[index]] = matrix.ravel()
    return admittance


class PassiveNetwork:
    """The linear equations of ``circuit`` with its devices at ``device_setting``."""

    def __init__(self, circuit: Circuit, device_setting: FloatArray) -> None:
        lines, elements, source = circuit.lines, circuit.elements, circuit.source
        self._circuit, self._base_ratio = circuit, compute_base_ratios(circuit)
        self._series_admittance = _invert_blocks(lines.offset, lines.impedance)
        self._element_admittance = _compute_element_admittance(circuit, device_setting)
        self._rated_admittance = _compute_rated_admittance(circuit, device_setting)
        self._source_offset = np.array([0, len(source.node)], np.int32)
        self._source_admittance = _invert_blocks(self._source_offset, source.impedance.ravel())
        self.terminal_node = np.concatenate((lines.from_node, lines.to_node, elements.node, source.node))

        line_sum = _sum_magnitudes(lines.offset, self._series_admittance)
        source_sum = _sum_magnitudes(self._source_offset, self._source_admittance)
        self.element_admittance_sum = _sum_magnitudes(elements.offset, self._element_admittance)
        sums = np.concatenate((line_sum, line_sum, self.element_admittance_sum, source_sum))
        self.is_stiff: BoolArray = sums > STIFF_ADMITTANCE_PU

    def compute_currents(self, voltage: ComplexArray, source_voltage: ComplexArray | float) -> ComplexArray:
        """Return the terminal currents. A series current is computed once, so its rounding error cancels in a sum."""
        lines, elements, source = self._circuit.lines, self._circuit.elements, self._circuit.source
        parameters = (self._base_ratio, self._series_admittance, lines.end_admittance)
        return np.concatenate(
            (
                _compute_line_currents(lines.offset, lines.from_node, lines.to_node, *parameters, voltage),
                _multiply_blocks(elements.offset, self._element_admittance, voltage.take(elements.node)),
                _multiply_blocks(self._source_offset, self._source_admittance, voltage[source.node] - source_voltage),
            )
        )

    def compute_rated_amps(self, voltage: ComplexArray) -> ComplexArray:
        """Return the currents of ``circuit.elements.rated``."""
        elements = self._circuit.elements
        return _multiply_rows(
            elements.offset, elements.node, elements.rated.element_index, self._rated_admittance, voltage
        )

    def list_admittances(self) -> ComplexArray:
        """Return the admittance matrix's entries, in the order of ``list_admittance_entries``."""
        lines = self._circuit.lines
        ratio = np.repeat(self._base_ratio, np.diff(lines.offset) ** 2)
        own, mutual = self._series_admittance + lines.end_admittance, -ratio * self._series_admittance
        return np.concatenate((own, ratio**2 * own, mutual, mutual, self._element_admittance, self._source_admittance))


def list_admittance_entries(circuit: Circuit) -> IndexArray:
    """Return [2, entry]: the row and column of each entry of the admittance matrix."""
    lines, elements, source = circuit.lines, circuit.elements, circuit.source
    blocks = (
        (lines.offset, lines.from_node, lines.from_node),
        (lines.offset, lines.to_node, lines.to_node),
        (lines.offset, lines.from_node, lines.to_node),
        (lines.offset, lines.to_node, lines.from_node),
        (elements.offset, elements.node, elements.node),
        (np.array([0, len(source.node)], np.int32), source.node, source.node),
    )
    return np.hstack([_list_block_entries(*block) for block in blocks])
