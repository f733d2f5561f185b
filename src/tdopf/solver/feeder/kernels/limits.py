"""The phasors that a feeder's limits bound, and the screening that decides which limits are inequalities.

A *quantity* index counts the voltages of ``Network.voltage_ports`` and then ``Network.limit_rows``, which are the
eliminated voltages and the currents. A *limit* index counts the lower limits of the voltages, then the upper limits of
all quantities. Every linearization screens every limit, so one that is not monitored holds at the iterate.
"""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.feeder.kernels.layout import (
    COLUMN_COUNT,
    CURRENT,
    NO_CLUSTER,
    VOLTAGE,
    Record,
    RecordArray,
    compute_dot,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.ports import get_port_value, read_port
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import get_complex, mark_nonnegative, prefetch_element, subtract_product
from tdopf.solver.linalg.static_blocks import Block, store_static

# A current's whole range changes its limit's value about as much as it changes a voltage.
CURRENT_LIMIT_SCALE = 0.1
_PREFETCH_DISTANCE = 128


@compile_inline
def evaluate_row(cluster: Record, offset: int, coefficients: ComplexArray, point: FloatArray) -> complex:
    count, slot, by_voltage, by_current = cluster.conductor_count, cluster.slot, 0j, 0j
    for conductor in range(count):
        keep_loop_rolled()
        voltage = get_complex(point, slot + 2 * conductor)
        current = get_complex(point, CURRENT * point.shape[1] + slot + 2 * conductor)
        by_voltage = subtract_product(by_voltage, voltage, get_complex(coefficients, offset + conductor))
        by_current = subtract_product(by_current, current, get_complex(coefficients, offset + count + conductor))
    return -(by_voltage + by_current)


@compile_in_place
def evaluate_rows(arrays: PackedArrays, rows: RecordArray, values: ComplexArray) -> None:
    network, _, iterate, _, _ = unpack_arrays(arrays)
    for index, row in enumerate(rows):
        if row.cluster == NO_CLUSTER:
            values[index] = get_complex(iterate.point, row.offset)
        else:
            cluster = network.clusters[row.cluster]
            values[index] = evaluate_row(cluster, row.offset, network.row_coefficients, iterate.point)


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


@compile_subroutine
def _mark_port_limits(arrays: PackedArrays, distance: float, marks_nearest: bool) -> int:
    """With ``marks_nearest``, also mark each chunk's nearest two, which bound the step for its distant limits."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    ports, scale, bounds, point = network.voltage_ports, network.voltage_scale, problem.voltage_bounds, iterate.point
    is_monitored, count = work.is_monitored.flat, 0
    for chunk in range(1, len(network.chunks)):
        start, end = network.chunks[chunk - 1].voltage + 0, network.chunks[chunk].voltage + 0
        nearest_lower = nearest_upper = (np.inf, start)
        for index in range(start, end):
            keep_loop_rolled()
            prefetch_element(ports, index + _PREFETCH_DISTANCE)
            voltage = get_port_value(point, VOLTAGE, read_port(ports, index))
            lower, upper = compute_voltage_values(bounds, index, scale.flat[index] * compute_dot(voltage, voltage))
            if min(lower, upper) < distance:
                for limit, value in ((index, lower), (len(scale) + index, upper)):
                    count += value < distance and not is_monitored[limit]
                    is_monitored[limit] |= value < distance
            if marks_nearest:
                nearest_lower = (lower, index) if lower < nearest_lower[0] else nearest_lower
                nearest_upper = (upper, index) if upper < nearest_upper[0] else nearest_upper
        if marks_nearest and start < end:
            is_monitored[nearest_lower[1]] = is_monitored[len(scale) + nearest_upper[1]] = True
    return count


@compile_subroutine
def _mark_eliminated_limits(arrays: PackedArrays, distance: float) -> int:
    network, problem, iterate, _, work = unpack_arrays(arrays)
    clusters, rows, coefficients = network.clusters, network.limit_rows, network.row_coefficients
    scale, bounds, point = network.voltage_scale, problem.voltage_bounds, iterate.point
    is_monitored, first, count = work.is_monitored.flat, len(network.voltage_ports), 0
    for index in range(first, len(scale)):
        row = rows[mark_nonnegative(index - first)]
        prefetch_element(coefficients, row.offset + _PREFETCH_DISTANCE)
        voltage = evaluate_row(clusters[mark_nonnegative(row.cluster)], row.offset, coefficients, point)
        lower, upper = compute_voltage_values(bounds, index, scale.flat[index] * compute_dot(voltage, voltage))
        if min(lower, upper) < distance:
            for limit, value in ((index, lower), (len(scale) + index, upper)):
                count += value < distance and not is_monitored[limit]
                is_monitored[limit] |= value < distance
    return count


@compile_subroutine
def _mark_current_limits(arrays: PackedArrays, loading: float) -> int:
    """Mark the currents that may exceed ``loading`` times their scaled rating."""
    network, problem, iterate, _, work = unpack_arrays(arrays)
    clusters, point, is_monitored, count = network.clusters, iterate.point, work.is_monitored.flat, 0
    loading, range_fraction = loading * problem.ampacity_scale, problem.options[0].monitored_range_fraction
    end, first = 2 * len(network.voltage_scale), len(network.voltage_scale) + len(network.voltage_ports)
    for index in range(len(clusters)):
        cluster, largest = clusters[index], 0.0
        start, end = end, end + cluster.limit_count
        for conductor in range(cluster.carried_count, cluster.conductor_count):
            keep_loop_rolled()
            current = get_complex(point, CURRENT * point.shape[1] + cluster.slot + 2 * conductor)
            largest = max(largest, compute_dot(current, current))
        threshold = max(loading - range_fraction * cluster.loading_range, 0.0)
        if largest * cluster.loading_gain**2 < max(threshold - cluster.loading_offset, 0.0) ** 2:
            continue
        for limit in range(start, end):
            if not is_monitored[limit]:
                offset = network.limit_rows[mark_nonnegative(limit - first)].offset
                current = evaluate_row(cluster, offset, network.row_coefficients, point)
                is_monitored[limit] = compute_dot(current, current) >= threshold**2
                count += is_monitored[limit]
    return count


@compile_in_place
def mark_near_limits(arrays: PackedArrays, is_wide: bool) -> int:
    """Set ``is_monitored`` for the limits that could soon bind; return the count of new ones.

    ``is_wide`` also marks those that are a little farther, so that the next steps seldom add any.
    """
    options = unpack_arrays(arrays)[1].options[0]
    factor = options.monitored_widening if is_wide else 1.0
    count = _mark_port_limits(arrays, factor * options.monitored_distance_pu, is_wide)
    count += _mark_eliminated_limits(arrays, factor * options.monitored_eliminated_distance_pu)
    return count + _mark_current_limits(arrays, 1 - factor * (1 - options.monitored_loading))
