"""The phasors that a feeder's limits bound, and the screening that decides which limits are inequalities.

A *quantity* index counts the voltages of ``Network.voltage_ports`` and then ``Network.limit_rows``, which are the
eliminated voltages and the currents. A *limit* index counts the lower limits of the voltages, then the upper limits of
all quantities. Every linearization screens every limit, so one that is not monitored holds at the iterate.
"""

from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.feeder.kernels.layout import (
    COLUMN_COUNT,
    CURRENT,
    MULTIPLIER,
    NO_CLUSTER,
    VOLTAGE,
    Record,
    RecordArray,
    compute_dot,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.ports import get_port_value, read_port
from tdopf.solver.linalg.compilation import (
    compile_in_place,
    compile_inline,
    compile_subroutine,
    keep_loop_rolled,
    prevent_inlining,
)
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import (
    get_complex,
    mark_nonnegative,
    prefetch_element,
    select_larger,
    subtract_product,
)
from tdopf.solver.linalg.static_blocks import Block, store_static

# A current's whole range changes its limit's value about as much as it changes a voltage.
CURRENT_LIMIT_SCALE = 0.1
_SCREEN_DISTANCE, _SLOT_DISTANCE = 96, 256  # How far ahead screening prefetches, in elements of each array.


@compile_inline
def get_row_coefficient(arrays: PackedArrays, offset: int, index: int) -> complex:
    network = unpack_arrays(arrays)[0]
    if offset < 0:
        return complex(network.compact_coefficients.flat[~offset + index])
    return get_complex(network.row_coefficients, offset + index)


class Row(NamedTuple):
    """A row has coefficients for a range of copies, then for the bus's voltages, and then for the bus's currents."""

    offset: int
    first_copy: int
    copy_count: int
    bus_count: int  # Of conductors.


@compile_inline
def read_row(arrays: PackedArrays, row: Record, cluster: Record) -> Row:
    """With a border, one further coefficient comes first: ``first_copy + 1j * copy_count``."""
    offset, bus_count = row.offset + 0, cluster.conductor_count - cluster.carried_count
    if not cluster.carried_count:
        return Row(offset, 0, 0, bus_count)
    copies = get_row_coefficient(arrays, offset, mark_nonnegative(0))
    return Row(offset - 1 if offset < 0 else offset + 1, int(copies.real), int(copies.imag), bus_count)


@compile_inline
def evaluate_row(arrays: PackedArrays, row: Record) -> complex:
    network, _, iterate, _, _ = unpack_arrays(arrays)
    cluster, point, by_voltage, by_current = network.clusters[mark_nonnegative(row.cluster)], iterate.point, 0j, 0j
    offset, first_copy, copy_count, count = read_row(arrays, row, cluster)
    for entry in range(copy_count):
        keep_loop_rolled()
        voltage = get_complex(point, cluster.slot + 2 * (first_copy + entry))
        by_voltage = subtract_product(by_voltage, voltage, get_row_coefficient(arrays, offset, entry))
    slot = cluster.slot + 2 * (cluster.carried_count - copy_count)
    for entry in range(copy_count, copy_count + count):
        keep_loop_rolled()
        voltage = get_complex(point, slot + 2 * entry)
        current = get_complex(point, CURRENT * point.shape[1] + slot + 2 * entry)
        by_voltage = subtract_product(by_voltage, voltage, get_row_coefficient(arrays, offset, entry))
        by_current = subtract_product(by_current, current, get_row_coefficient(arrays, offset, count + entry))
    return -(by_voltage + by_current)


@compile_in_place
def evaluate_rows(arrays: PackedArrays, rows: RecordArray, values: ComplexArray) -> None:
    point = unpack_arrays(arrays)[2].point
    for index, row in enumerate(rows):
        values[index] = get_complex(point, row.offset) if row.cluster == NO_CLUSTER else evaluate_row(arrays, row)


@compile_inline
def get_quantity(limit: int, voltage_count: int) -> int:
    return mark_nonnegative(limit if limit < voltage_count else limit - voltage_count)


@compile_subroutine
def count_monitored(arrays: PackedArrays, end: int) -> int:
    """Return how many of the limits before ``end`` are monitored."""
    return int(np.searchsorted(unpack_arrays(arrays)[2].monitored, np.int32(end)))


@compile_inline
def store_limit_columns(arrays: PackedArrays, index: int, columns: Block) -> None:
    """Limits are recovered out of order, so a store of the whole vector would overwrite the next one's columns."""
    _, _, _, linearization, work = unpack_arrays(arrays)
    store_static(work.rows, 0, 0, columns)
    for column in range(COLUMN_COUNT):
        linearization.limits.flat[COLUMN_COUNT * index + column] = work.rows.flat[column]


@compile_inline
def compute_voltage_values(bounds: FloatArray, quantity: int, squared_pu: float) -> tuple[float, float]:
    """Return the values of a voltage's lower and upper limit, which are about their distances in pu."""
    column = min(quantity, bounds.shape[1] - 1)
    lower, upper = bounds.flat[column], bounds.flat[bounds.shape[1] + column]
    return (squared_pu - lower * lower) / 2, (upper * upper - squared_pu) / 2


@compile_inline
def _compute_squared_voltage(arrays: PackedArrays, port: int) -> float:
    network, _, iterate, _, _ = unpack_arrays(arrays)
    voltage = get_port_value(iterate.point, VOLTAGE, read_port(network.voltage_ports, port))
    return network.voltage_scale.flat[port] * compute_dot(voltage, voltage)


@compile_subroutine
def _mark_nearest_ports(arrays: PackedArrays) -> None:
    """Mark each chunk's nearest lower and upper limit, which restrict a step on behalf of its distant ones."""
    network, problem, _, _, work = unpack_arrays(arrays)
    for chunk in range(1, len(network.chunks)):
        start, end = network.chunks[chunk - 1].voltage + 0, network.chunks[chunk].voltage + 0
        nearest_lower = nearest_upper = (np.inf, start)
        for index in range(start, end):
            lower, upper = compute_voltage_values(
                problem.voltage_bounds, index, _compute_squared_voltage(arrays, index)
            )
            nearest_lower = (lower, index) if lower < nearest_lower[0] else nearest_lower
            nearest_upper = (upper, index) if upper < nearest_upper[0] else nearest_upper
        if start < end:
            work.is_monitored[nearest_lower[1]] = True
            work.is_monitored[len(network.voltage_scale) + nearest_upper[1]] = True


@compile_subroutine
def _mark_voltage_limits(arrays: PackedArrays, start: int, end: int, distance: float) -> int:
    """Mark the limits within ``distance`` of the voltages from ``start`` to ``end``; count the new ones."""
    prevent_inlining()
    network, problem, _, _, work = unpack_arrays(arrays)
    scale, is_monitored, count = network.voltage_scale, work.is_monitored.flat, 0
    for index in range(start, end):
        if index < len(network.voltage_ports):
            squared = _compute_squared_voltage(arrays, index)
        else:
            voltage = evaluate_row(arrays, network.limit_rows[mark_nonnegative(index - len(network.voltage_ports))])
            squared = scale.flat[index] * compute_dot(voltage, voltage)
        lower, upper = compute_voltage_values(problem.voltage_bounds, index, squared)
        for limit, value in ((index, lower), (len(scale) + index, upper)):
            if (value < distance) & ~is_monitored[limit]:
                is_monitored[limit], count = True, count + 1
    return count


@compile_subroutine
def _mark_current_limits(arrays: PackedArrays, start: int, end: int, loading: float) -> int:
    """Mark those of the quantities from ``start`` to ``end`` that reach ``loading``; count the new ones."""
    prevent_inlining()
    network, _, _, _, work = unpack_arrays(arrays)
    is_monitored, count = work.is_monitored[len(network.voltage_scale) :].flat, 0
    for index in range(start, end):
        if not is_monitored[index]:
            current = evaluate_row(arrays, network.limit_rows[mark_nonnegative(index - len(network.voltage_ports))])
            is_monitored[index] = compute_dot(current, current) >= loading**2
            count += is_monitored[index]
    return count


@compile_inline
def _prefetch_ports(arrays: PackedArrays, index: int) -> None:
    """Prefetch cache line ``index`` of the short arrays that assembly reads in the order of the chunks."""
    network = unpack_arrays(arrays)[0]
    if 16 * index < len(network.load_order):
        for indices in (network.load_order, network.der_order, network.der_offset):
            prefetch_element(indices, min(16 * index, len(indices)))
        prefetch_element(network.der_ports, min(4 * index, len(network.der_ports)))


@compile_inline
def _measure_cluster(arrays: PackedArrays, screen: Record, first_port: int) -> tuple[float, float, float]:
    """Return the squares of a cluster's lowest and highest limited port voltage, and of its largest current."""
    point, lowest, highest, largest = unpack_arrays(arrays)[2].point, np.inf, 0.0, 0.0
    for row in (VOLTAGE, CURRENT, MULTIPLIER):
        prefetch_element(point, row * point.shape[1] + screen.slot + _SLOT_DISTANCE)
    for conductor in range(screen.conductor_count):
        keep_loop_rolled()
        slot = screen.slot + 2 * conductor
        voltage, current = get_complex(point, slot), get_complex(point, CURRENT * point.shape[1] + slot)
        squared, largest = compute_dot(voltage, voltage), max(largest, compute_dot(current, current))
        lowest, highest = min(lowest, squared), max(highest, squared)
    if not screen.is_regular:
        lowest, highest = np.inf, 0.0
        for port in range(first_port, first_port + screen.port_count):
            keep_loop_rolled()
            squared = _compute_squared_voltage(arrays, port)
            lowest, highest = min(lowest, squared), max(highest, squared)
    return lowest, highest, largest


@compile_in_place
def mark_near_limits(arrays: PackedArrays, is_wide: bool) -> int:
    """Set ``is_monitored`` for the limits that could soon bind; return the count of new ones.

    ``is_wide`` also marks those that are a little farther, so that the next steps seldom add any.
    """
    network, problem, _, _, _ = unpack_arrays(arrays)
    options, bounds, screens = problem.options[0], problem.voltage_bounds, network.screens
    distance = options.monitored_distance_pu * (options.monitored_widening if is_wide else 1.0)
    loading, lower, upper = max(1 - distance / CURRENT_LIMIT_SCALE, 0.0) * problem.ampacity_scale, 0.0, -np.inf
    for column in range(bounds.shape[1]):
        lower, upper = select_larger(lower, bounds[0, column] ** 2), select_larger(upper, -(bounds[1, column] ** 2))
    # No limit is near while the squared port voltages, or the eliminated voltages, are in these ranges.
    port_min, port_max = lower + 2 * distance, -upper - 2 * distance
    row_min, row_max = np.sqrt(port_min), np.sqrt(max(port_max, 0.0))
    port, eliminated, current, count = 0, len(network.voltage_ports), len(network.voltage_scale), 0
    for index in range(len(screens)):
        screen = screens[index]
        prefetch_element(screens, index + _SCREEN_DISTANCE)
        # The sweep up reads parents and transfers in an order that it cannot prefetch by itself.
        prefetch_element(network.clusters, index)
        prefetch_element(network.transfers, min(2 * index, len(network.transfers)))
        prefetch_element(network.voltage_ports, port + _SCREEN_DISTANCE)
        prefetch_element(network.voltage_scale, port + _SCREEN_DISTANCE)
        _prefetch_ports(arrays, index)
        lowest, highest, largest = _measure_cluster(arrays, screen, port)
        if lowest < port_min or highest > port_max:
            count += _mark_voltage_limits(arrays, port, port + screen.port_count, distance)
        drop = screen.drop_offset + screen.drop_gain * np.sqrt(largest)
        if ((lowest < (row_min + drop) ** 2) | (highest >= max(row_max - drop, 0.0) ** 2)) and screen.eliminated_count:
            count += _mark_voltage_limits(arrays, eliminated, eliminated + screen.eliminated_count, distance)
        if screen.loading_offset + screen.loading_gain * np.sqrt(largest) >= loading:
            count += _mark_current_limits(arrays, current, current + screen.current_count, loading)
        port, eliminated = port + screen.port_count, eliminated + screen.eliminated_count
        current += screen.current_count
    if is_wide:
        _mark_nearest_ports(arrays)
    return count
