"""Combination of the sensitivity columns into a step, and its application."""

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.feeder.layout import COLUMN_COUNT, CURRENT, MULTIPLIER, VOLTAGE, Record, unpack_arrays
from tdopf.solver.feeder.packing import PackedArrays
from tdopf.solver.feeder.primitives import add_complex, get_complex, multiply_complex, select_larger, set_complex
from tdopf.solver.feeder.transfers import get_coefficient, get_ratio_change

Weights = tuple[float, ...]  # One per sensitivity column.


@compile_inline
def combine_columns(columns: FloatArray, offset: int, weights: Weights) -> float:
    total = weights[0] * columns.flat[offset]
    for column in range(1, COLUMN_COUNT):
        total += weights[column] * columns.flat[offset + column]
    return total


@compile_subroutine
def add_combination(values: FloatArray, length: float, columns: FloatArray, weights: Weights) -> None:
    for index in range(len(values)):
        values[index] += length * combine_columns(columns, COLUMN_COUNT * index, weights)


@compile_subroutine
def add_scaled(values: FloatArray, length: float, step: FloatArray) -> None:
    for index in range(len(values)):
        values[index] += length * step[index]


@compile_inline
def _subtract_drop(cluster: Record, count: int, upstream_slot: int, matrices: ComplexArray, point: FloatArray) -> None:
    """Set the cluster's voltages to minus the drop along its branch, plus the parent's if it is an identity."""
    slot, matrix, is_identity = cluster.slot, cluster.matrix, cluster.is_identity
    for row in range(count):
        voltage = get_complex(point, upstream_slot + 2 * row) if is_identity else 0j
        for column in range(count):
            keep_loop_rolled()
            current = get_complex(point, CURRENT * point.shape[1] + slot + 2 * column)
            voltage -= multiply_complex(current, get_complex(matrices, matrix + row * count + column))
        set_complex(point, slot + 2 * row, voltage)


@compile_in_place
def set_boundary(arrays: PackedArrays, voltage: float, marginal: complex) -> None:
    """Write the ideal source's voltages and multipliers, and recompute all other voltages from the branch equations."""
    network, problem, iterate, _, _ = unpack_arrays(arrays)
    clusters, transfers, matrices, point = network.clusters, network.transfers, network.matrices, iterate.point
    for conductor, unit in enumerate(problem.phasor):
        keep_loop_rolled()
        set_complex(point, VOLTAGE * point.shape[1] + 2 * conductor, voltage * unit)
        set_complex(point, MULTIPLIER * point.shape[1] + 2 * conductor, marginal.conjugate() * voltage * unit)
    for index in range(1, len(clusters)):
        cluster = clusters[index]
        upstream_slot = clusters[cluster.parent].slot
        # A constant count unrolls the loops.
        if cluster.conductor_count == 1:
            _subtract_drop(cluster, 1, upstream_slot, matrices, point)
        elif cluster.conductor_count == 3:
            _subtract_drop(cluster, 3, upstream_slot, matrices, point)
        else:
            _subtract_drop(cluster, cluster.conductor_count + 0, upstream_slot, matrices, point)
        for entry in range(cluster.transfer_start, cluster.transfer_end):
            keep_loop_rolled()
            transfer = transfers[entry]
            factor = get_coefficient(transfer, get_ratio_change(arrays, cluster))
            add_complex(
                point, cluster.slot + transfer.own, factor * get_complex(point, upstream_slot + transfer.upstream)
            )


@compile_in_place
def find_largest_magnitude(values: FloatArray) -> float:
    largest = 0.0
    for index in range(len(values)):
        largest = select_larger(largest, abs(values[index]))
    return largest
