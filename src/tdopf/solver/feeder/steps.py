"""Combination of the sensitivity columns into a step, and its application."""

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.solver.compilation import compile_in_place
from tdopf.solver.feeder.layout import (
    CURRENT,
    MULTIPLIER,
    VOLTAGE,
    Network,
    Sensitivities,
    add_complex,
    get_complex,
)
from tdopf.solver.feeder.transfers import get_coefficient


@compile_in_place
def combine_columns(
    sensitivities: Sensitivities,
    weights: tuple[float, float, float, float],
    row_count: int,
    point_step: FloatArray,
    control_step: FloatArray,
) -> None:
    """Write the Newton column plus the weighted other columns, for the first ``row_count`` rows of the point."""
    for row in range(row_count + 1):
        columns = sensitivities.point[row] if row < row_count else sensitivities.control
        step = point_step[row] if row < row_count else control_step
        for index in range(columns.shape[1]):
            step[index] = (
                columns[0, index]
                + weights[0] * columns[1, index]
                + weights[1] * columns[2, index]
                + weights[2] * columns[3, index]
                + weights[3] * columns[4, index]
            )


@compile_in_place
def add_scaled(values: FloatArray, length: float, step: FloatArray) -> None:
    for index in range(values.size):
        values.flat[index] += length * step.flat[index]


@compile_in_place
def propagate_voltages(network: Network, point: FloatArray, ratio_changes: FloatArray) -> None:
    """Recompute all voltages from the source's, the branch currents and the ratios."""
    clusters, transfers, matrices = network.clusters, network.transfers, network.matrices
    for index in range(1, len(clusters)):
        cluster = clusters[index]
        count = cluster.conductor_count
        for row in range(count):
            drop = 0j
            for column in range(count):
                current = get_complex(point, CURRENT * point.shape[1] + cluster.slot + 2 * column)
                drop += matrices[cluster.matrix + row * count + column] * current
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
    for value in values:
        largest = max(largest, abs(value))
    return largest
