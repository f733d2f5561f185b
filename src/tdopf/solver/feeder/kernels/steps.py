"""Combination of the sensitivity columns into a step, and its application."""

from typing import Any

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.feeder.kernels.layout import (
    COLUMN_COUNT,
    CURRENT,
    MULTIPLIER,
    TILE_CONDUCTOR_COUNT,
    VOLTAGE,
    Record,
    RecordArray,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.transfers import get_coefficient, get_ratio_change, list_transfers
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline, compile_subroutine, keep_loop_rolled
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import (
    add_complex,
    clear_range,
    get_complex,
    mark_nonnegative,
    multiply_complex,
    prefetch_element,
    set_complex,
    subtract_product,
)

Weights = tuple[Any, ...]  # One per sensitivity column.
# How far ahead set_boundary prefetches, in elements of each array.
_CLUSTER_DISTANCE, _MATRIX_DISTANCE, _SLOT_DISTANCE = 48, 192, 192


@compile_inline
def combine_columns(columns: FloatArray, offset: int, weights: Weights) -> float:
    total = weights[0] * columns.flat[offset]
    for column in range(1, COLUMN_COUNT):
        total += weights[column] * columns.flat[offset + column]
    return total


@compile_subroutine
def write_combination(values: FloatArray, columns: FloatArray, weights: Weights) -> None:
    """Combine single-precision ``columns``, also in single precision."""
    a, b, c, d, e = weights
    rounded = np.float32(a), np.float32(b), np.float32(c), np.float32(d), np.float32(e)
    for index in range(len(values)):
        values[index] = combine_columns(columns, COLUMN_COUNT * index, rounded)


@compile_subroutine
def add_scaled(values: FloatArray, length: float, step: FloatArray) -> None:
    for index in range(len(values)):
        values[index] += length * step[index]


@compile_inline
def _subtract_drop(
    cluster: Record, own: int, count: int, upstream: int, matrices: ComplexArray, point: FloatArray
) -> None:
    """Set ``count`` voltages from row ``own`` to minus the branch's drop, plus the parent's if it is an identity."""
    slot, matrix, is_identity = cluster.slot + own, cluster.matrix, cluster.is_identity
    for row in range(count):
        keep_loop_rolled()
        voltage = get_complex(point, upstream + own + 2 * row) if is_identity else 0j
        for column in range(count):
            current = get_complex(point, CURRENT * point.shape[1] + slot + 2 * column)
            voltage = subtract_product(voltage, current, get_complex(matrices, matrix + row * count + column))
        set_complex(point, slot + 2 * row, voltage)


@compile_inline
def _copy_tiles(cluster: Record, upstream: int, transfers: RecordArray, point: FloatArray) -> None:
    """Give the copies their upstream voltages and multipliers, and add the upstream voltages to the bus's."""
    for entry in list_transfers(cluster):
        keep_loop_rolled()
        target, source = cluster.slot + transfers[entry].own, upstream + transfers[entry].upstream
        for row in range(0, 2 * TILE_CONDUCTOR_COUNT, 2):
            if target < cluster.slot + 2 * cluster.carried_count:
                for start in (VOLTAGE * point.shape[1] + row, MULTIPLIER * point.shape[1] + row):
                    set_complex(point, start + target, get_complex(point, start + source))
            else:
                add_complex(point, target + row, get_complex(point, source + row))


@compile_inline
def _copy_carried(cluster: Record, upstream: int, transfers: RecordArray, point: FloatArray) -> None:
    """Zero a border's voltages, and make its multipliers the upstream ones."""
    own, multipliers = 2 * cluster.carried_count, MULTIPLIER * point.shape[1]
    for start in (VOLTAGE * point.shape[1], multipliers):
        clear_range(point, start + cluster.slot, own)
    for transfer in transfers[cluster.transfer_start : cluster.transfer_end]:
        if transfer.own < own:
            value = get_complex(point, multipliers + upstream + transfer.upstream)
            set_complex(point, multipliers + cluster.slot + transfer.own, value)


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
        upstream_slot, own = clusters[mark_nonnegative(cluster.parent)].slot + 0, 2 * cluster.carried_count
        prefetch_element(clusters, index + _CLUSTER_DISTANCE)
        prefetch_element(matrices, cluster.matrix + _MATRIX_DISTANCE)
        prefetch_element(point, cluster.slot + _SLOT_DISTANCE)
        # A constant count unrolls the loops.
        if cluster.conductor_count == 1:
            _subtract_drop(cluster, 0, 1, upstream_slot, matrices, point)
        elif cluster.conductor_count == 2:
            prefetch_element(matrices, cluster.matrix + _MATRIX_DISTANCE + 4)
            _subtract_drop(cluster, 0, 2, upstream_slot, matrices, point)
        elif cluster.conductor_count == 3 or own:
            for offset in range(4, 18, 4):
                prefetch_element(matrices, cluster.matrix + _MATRIX_DISTANCE + offset)
            _subtract_drop(cluster, own, 3, upstream_slot, matrices, point)
            if cluster.is_tiled:
                _copy_tiles(cluster, upstream_slot, transfers, point)
                continue
            if own:
                _copy_carried(cluster, upstream_slot, transfers, point)
        else:
            _subtract_drop(cluster, 0, cluster.conductor_count + 0, upstream_slot, matrices, point)
        for entry in list_transfers(cluster):
            keep_loop_rolled()
            transfer = transfers[entry]
            factor = get_coefficient(transfer, get_ratio_change(arrays, cluster))
            value = multiply_complex(factor, get_complex(point, upstream_slot + transfer.upstream))
            add_complex(point, cluster.slot + transfer.own, value)
