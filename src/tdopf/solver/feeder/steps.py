"""Combination of the sensitivity columns into a step, and its application."""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IndexArray
from tdopf.solver.compilation import compile_in_place, compile_inline, compile_subroutine
from tdopf.solver.feeder.layout import (
    COLUMN_COUNT,
    CURRENT,
    MULTIPLIER,
    VOLTAGE,
    RecordArray,
)
from tdopf.solver.feeder.primitives import add_complex, get_complex, multiply_complex, select_larger
from tdopf.solver.feeder.transfers import get_coefficient

Weights = tuple[float, float, float, float]


@compile_inline
def _combine_columns(columns: FloatArray, weights: Weights, start: np.intp, count: int, step: FloatArray) -> None:
    """Write ``count`` entries of the Newton column plus the weighted other columns."""
    for index in range(start, start + count):
        total = columns.flat[index]
        for column in range(1, COLUMN_COUNT):
            total += weights[column - 1] * columns.flat[column * columns.shape[1] + index]
        step.flat[index] = total


@compile_subroutine
def combine_limited_entries(
    clusters: RecordArray,
    monitored: IndexArray,
    columns: FloatArray,
    control_columns: FloatArray,
    weights: Weights,
    point_step: FloatArray,
    control_step: FloatArray,
) -> None:
    """Write the entries of the step that the inequalities depend on: controls, voltages and monitored currents."""
    _combine_columns(control_columns, weights, np.intp(0), len(control_step), control_step)
    _combine_columns(columns[VOLTAGE], weights, np.intp(0), columns.shape[2], point_step[VOLTAGE])
    for index in monitored:
        start, count = np.intp(clusters[index].slot), 2 * clusters[index].conductor_count
        _combine_columns(columns[CURRENT], weights, start, count, point_step[CURRENT])


@compile_subroutine
def combine_remaining_entries(columns: FloatArray, weights: Weights, point_step: FloatArray) -> None:
    """Write the entries that only a step that is taken needs."""
    for row in (CURRENT, MULTIPLIER):
        _combine_columns(columns[row], weights, np.intp(0), columns.shape[2], point_step[row])


@compile_subroutine
def add_scaled(values: FloatArray, length: float, step: FloatArray) -> None:
    for index in range(values.size):
        values.flat[index] += length * step.flat[index]


@compile_in_place
def propagate_voltages(
    clusters: RecordArray, transfers: RecordArray, matrices: ComplexArray, point: FloatArray, ratio_changes: FloatArray
) -> None:
    """Recompute all voltages from the source's, the branch currents and the ratios."""
    for index in range(1, len(clusters)):
        cluster = clusters[index]
        count = cluster.conductor_count
        for row in range(count):
            drop = 0j
            for column in range(count):
                current = get_complex(point, CURRENT * point.shape[1] + cluster.slot + 2 * column)
                drop += multiply_complex(current, get_complex(matrices, cluster.matrix + row * count + column))
            point.flat[cluster.slot + 2 * row], point.flat[cluster.slot + 2 * row + 1] = -drop.real, -drop.imag
        for entry in range(cluster.transfer_start, cluster.transfer_end):
            transfer = transfers[entry]
            upstream = get_complex(point, clusters[cluster.parent].slot + transfer.upstream)
            add_complex(
                point, cluster.slot + transfer.own, get_coefficient(cluster, transfer, ratio_changes) * upstream
            )


@compile_in_place
def set_source(phasor: ComplexArray, voltage: float, marginal: complex, point: FloatArray) -> None:
    """Write the ideal source's voltages and multipliers."""
    for conductor, unit in enumerate(phasor):
        for row, value in ((VOLTAGE, voltage * unit), (MULTIPLIER, marginal.conjugate() * voltage * unit)):
            point[row, 2 * conductor], point[row, 2 * conductor + 1] = value.real, value.imag


@compile_in_place
def find_largest_magnitude(values: FloatArray) -> float:
    largest = 0.0
    for index in range(len(values)):
        largest = select_larger(largest, abs(values[index]))
    return largest
