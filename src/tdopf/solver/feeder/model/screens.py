"""The bounds with which screening skips the limit rows of a cluster; see SCREEN in kernels/layout.py."""

import numpy as np

from tdopf.model.arrays import ComplexArray, IndexArray, compute_offsets
from tdopf.solver.feeder.kernels.layout import Network, compute_dot
from tdopf.solver.feeder.model.rows import VOLTAGE_BOUND_PU
from tdopf.solver.linalg.compilation import compile_in_place, compile_subroutine


@compile_subroutine
def _compute_magnitude(value: complex) -> float:
    return np.sqrt(compute_dot(value, value))  # abs would call hypot.


@compile_subroutine
def _sum_magnitudes(coefficients: ComplexArray, start: int, count: int) -> float:
    total = 0.0
    for value in coefficients[start : start + count]:
        total += _compute_magnitude(value)
    return total


@compile_in_place
def _bound_rows(network: Network, port_offsets: IndexArray) -> None:
    coefficients, ports, scale = network.row_coefficients, network.voltage_ports, network.voltage_scale
    for quantity, row in enumerate(network.limit_rows, len(ports)):
        screen, count = network.screens[row.cluster], network.clusters[row.cluster].conductor_count
        by_voltage = _sum_magnitudes(coefficients, row.offset + 0, count)
        by_current = _sum_magnitudes(coefficients, row.offset + count, count)
        if quantity >= len(scale):
            screen.loading_offset = max(screen.loading_offset, VOLTAGE_BOUND_PU * by_voltage)
            screen.loading_gain, screen.current_count = max(screen.loading_gain, by_current), screen.current_count + 1
            continue
        factor, smallest = np.sqrt(scale[quantity]), np.inf
        for index in range(port_offsets[row.cluster], port_offsets[row.cluster + 1]):
            port, difference = ports[index], factor * by_voltage
            for side in range(1 + (port.distance != 0)):
                value = factor * coefficients[row.offset + (port.row + side * port.distance) // 2]
                difference += _compute_magnitude(value - (1 - 2 * side) * np.sqrt(scale[index]))
                difference -= _compute_magnitude(value)
            smallest = min(smallest, difference)
        screen.drop_offset = max(screen.drop_offset, VOLTAGE_BOUND_PU * smallest)
        screen.drop_gain = max(screen.drop_gain, factor * by_current)
        screen.eliminated_count += 1


def fill_screens(network: Network) -> None:
    """Fill the zeroed ``network.screens``."""
    screens, clusters, ports = network.screens, network.clusters, network.voltage_ports
    screens["slot"] = clusters["slot"] + 2 * clusters["carried_count"]
    count = screens["conductor_count"] = clusters["conductor_count"] - clusters["carried_count"]
    port_cluster = np.searchsorted(clusters["slot"], ports["slot"], "right") - 1
    port_count = screens["port_count"] = np.bincount(port_cluster, minlength=len(clusters))
    is_regular = (ports["distance"] == 0) & (network.voltage_scale[: len(ports)] == 1)
    is_regular &= np.diff(ports["slot"], prepend=-1) > 0
    screens["is_regular"] = (port_count == count) & (np.bincount(port_cluster, is_regular, len(clusters)) == count)
    _bound_rows(network, compute_offsets(port_count))
