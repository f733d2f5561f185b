"""The linear part of a feeder: lines, admittance elements and the source impedance.

A terminal is one conductor end of one of those. Terminal arrays list the lines' from ends, the lines' to ends, the
elements' nodes and the source's nodes. A terminal current flows from the node into the terminal.
"""

import numpy as np

from tdopf.kernel_cache import compile_cached
from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IndexArray
from tdopf.model.circuit import Circuit, compute_base_ratios

# Through a larger admittance, an acceptable voltage error of 1e-7 pu alone drives 1e-4 MVA, a whole power tolerance.
STIFF_ADMITTANCE_PU = 1e3

_compile = compile_cached(nogil=True, error_model="numpy")
# Kernels index with unsigned integers, for which Numba omits the test for a negative index.
_ONE = np.uintp(1)


@_compile
def _multiply_blocks(
    offset: IndexArray, node: IndexArray, matrices: ComplexArray, voltage: ComplexArray, product: ComplexArray
) -> None:
    entry = np.uintp(0)
    for block in range(len(offset) - 1):
        terminals = range(np.uintp(offset[block]), np.uintp(offset[block + 1]))
        for i in terminals:
            total = 0j
            for j in terminals:
                total += matrices[entry] * voltage[np.uintp(node[j])]
                entry += _ONE
            product[i] = total


@_compile
def _invert_blocks(offset: IndexArray, matrices: ComplexArray) -> ComplexArray:
    """Invert by Gauss-Jordan elimination; the impedance matrix of a passive line needs no pivoting."""
    a = matrices.copy()
    start = np.uintp(0)
    for block in range(len(offset) - 1):
        size = np.uintp(offset[block + 1] - offset[block])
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
    entry = np.uintp(0)
    for block in range(len(offset) - 1):
        terminals = range(np.uintp(offset[block]), np.uintp(offset[block + 1]))
        for i in terminals:
            total = 0.0
            for _ in terminals:
                total += abs(matrices[entry].real) + abs(matrices[entry].imag)
                entry += _ONE
            sums[i] = total
    return sums


@_compile
def _list_admittances(
    offset: IndexArray,
    base_ratio: FloatArray,
    series: ComplexArray,
    shunt: ComplexArray,
    element_admittance: ComplexArray,
    source_admittance: ComplexArray,
) -> ComplexArray:
    values = np.empty(4 * len(series) + len(element_admittance) + len(source_admittance), np.complex128)
    line_values, entry = values[: 4 * len(series)].reshape(4, len(series)), np.uintp(0)
    for line, ratio in enumerate(base_ratio):
        for _ in range((offset[line + 1] - offset[line]) ** 2):
            own, mutual = series[entry] + shunt[entry], series[entry]
            line_values[0, entry], line_values[1, entry] = own, complex(ratio**2 * own.real, ratio**2 * own.imag)
            line_values[2, entry] = line_values[3, entry] = complex(-ratio * mutual.real, -ratio * mutual.imag)
            entry += _ONE
    entry = np.uintp(line_values.size)
    for admittance in (element_admittance, source_admittance):
        for value in admittance:
            values[entry] = value
            entry += _ONE
    return values


@_compile
def _compute_line_currents(
    offset: IndexArray,
    from_node: IndexArray,
    to_node: IndexArray,
    base_ratio: FloatArray,
    series_admittance: ComplexArray,
    end_admittance: ComplexArray,
    voltage: ComplexArray,
    current: ComplexArray,
) -> None:
    """Write the currents at the from ends, then at the to ends."""
    to_current, entry = current[len(from_node) :], np.uintp(0)
    for line, ratio in enumerate(base_ratio):
        conductors = range(np.uintp(offset[line]), np.uintp(offset[line + 1]))
        for i in conductors:
            series = from_shunt = to_shunt = 0j
            for j in conductors:
                from_voltage, to_voltage = voltage[np.uintp(from_node[j])], voltage[np.uintp(to_node[j])]
                to_voltage = complex(ratio * to_voltage.real, ratio * to_voltage.imag)
                series += series_admittance[entry] * (from_voltage - to_voltage)
                from_shunt += end_admittance[entry] * from_voltage
                to_shunt += end_admittance[entry] * to_voltage
                entry += _ONE
            current[i], to_current[i] = from_shunt + series, ratio * (to_shunt - series)


@_compile
def _multiply_rows(
    offset: IndexArray, node: IndexArray, row_element: IndexArray, rows: ComplexArray, voltage: ComplexArray
) -> ComplexArray:
    """Multiply each of the concatenated ``rows`` by the voltages of its element's nodes."""
    product, entry = np.empty(len(row_element), np.complex128), np.uintp(0)
    for row, element in enumerate(row_element):
        total = 0j
        for terminal in range(np.uintp(offset[element]), np.uintp(offset[element + 1])):
            total += rows[entry] * voltage[np.uintp(node[terminal])]
            entry += _ONE
        product[row] = total
    return product


def _evaluate_terms(terms: ComplexArray, tap: float) -> ComplexArray:
    return np.dot((1 + 0j, 1 / tap, 1 / tap**2), terms.reshape(3, -1))


def _compute_element_admittances(circuit: Circuit, device_setting: FloatArray) -> tuple[ComplexArray, ComplexArray]:
    """Return ``admittance`` and ``rated.admittance`` of ``circuit.elements`` at ``device_setting``."""
    elements, rated = circuit.elements, circuit.elements.rated
    taps, step_counts = device_setting[: len(circuit.regulators)], device_setting[len(circuit.regulators) :]
    moved = [(item, tap) for item, tap in zip(circuit.regulators, taps, strict=True) if tap != item.tap]
    matrices = {item.element_index: _evaluate_terms(item.admittance_terms, tap) for item, tap in moved} | {
        capacitor.element_index: capacitor.admittance_by_setting[round(step_count)].ravel()
        for capacitor, step_count in zip(circuit.capacitors, step_counts, strict=True)
        if step_count != capacitor.closed_step_count
    }
    if not matrices:
        return elements.admittance, rated.admittance
    admittance, rated_admittance = elements.admittance.copy(), rated.admittance.copy()
    sizes = elements.offset[1:] - elements.offset[:-1]
    ends, entry_element = (sizes * sizes).cumsum(), rated.element_index.repeat(sizes.take(rated.element_index))
    for index, matrix in matrices.items():
        admittance[ends[index] - len(matrix) : ends[index]] = matrix
    for regulator, tap in moved:
        rated_admittance[entry_element == regulator.element_index] = _evaluate_terms(regulator.rated_terms, tap)
    return admittance, rated_admittance


class PassiveNetwork:
    """The linear equations of ``circuit`` with its devices at ``device_setting``."""

    def __init__(self, circuit: Circuit, device_setting: FloatArray) -> None:
        lines, elements, source = circuit.lines, circuit.elements, circuit.source
        self._circuit = circuit
        series_admittance = _invert_blocks(lines.offset, lines.impedance)
        self._line_parameters = (compute_base_ratios(circuit), series_admittance, lines.end_admittance)
        self._element_admittance, self._rated_admittance = _compute_element_admittances(circuit, device_setting)
        self._source_offset = np.array([0, len(source.node)], np.int32)
        self._source_admittance = _invert_blocks(self._source_offset, source.impedance.ravel())
        self.terminal_node = np.concatenate((lines.from_node, lines.to_node, elements.node, source.node))

        line_sum = _sum_magnitudes(lines.offset, series_admittance)
        source_sum = _sum_magnitudes(self._source_offset, self._source_admittance)
        self.element_admittance_sum = _sum_magnitudes(elements.offset, self._element_admittance)
        sums = np.concatenate((line_sum, line_sum, self.element_admittance_sum, source_sum))
        self.is_stiff: BoolArray = sums > STIFF_ADMITTANCE_PU

    def compute_currents(self, voltage: ComplexArray, source_voltage: ComplexArray | float) -> ComplexArray:
        """Return the terminal currents. A series current is computed once, so its rounding error cancels in a sum."""
        lines, elements, source_node = self._circuit.lines, self._circuit.elements, self._circuit.source.node
        current = np.empty(len(self.terminal_node), np.complex128)
        _compute_line_currents(lines.offset, lines.from_node, lines.to_node, *self._line_parameters, voltage, current)
        element_current = current[2 * len(lines.from_node) :]
        _multiply_blocks(elements.offset, elements.node, self._element_admittance, voltage, element_current)
        source_admittance = self._source_admittance.reshape(len(source_node), -1)
        current[-len(source_node) :] = source_admittance.dot(voltage.take(source_node) - source_voltage)
        return current

    def compute_rated_amps(self, voltage: ComplexArray) -> ComplexArray:
        """Return the currents of ``circuit.elements.rated``."""
        elements = self._circuit.elements
        return _multiply_rows(
            elements.offset, elements.node, elements.rated.element_index, self._rated_admittance, voltage
        )

    def list_admittances(self) -> ComplexArray:
        """Return the admittance matrix's entries, in the order of ``list_admittance_entries``."""
        offset = self._circuit.lines.offset
        return _list_admittances(offset, *self._line_parameters, self._element_admittance, self._source_admittance)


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
