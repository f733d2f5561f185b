"""Accumulation of a port's derivatives into its cluster. A real 2x2 matrix is a pair of complex rows."""

from tdopf.model.arrays import FloatArray
from tdopf.solver.compilation import compile_inline
from tdopf.solver.feeder.layout import (
    BALANCE_ROWS,
    BLOCK_A,
    BLOCK_P,
    RESIDUAL,
    VOLTAGE_ROWS,
    Record,
    compute_dot,
)
from tdopf.solver.feeder.primitives import add_complex, get_complex, prefetch_element, scale_complex


@compile_inline
def get_port_value(rows: FloatArray, row: int, port: Record) -> complex:
    index = row * rows.shape[1] + port.slot
    value = get_complex(rows, index)
    return value - get_complex(rows, index + port.distance) if port.distance else value


@compile_inline
def prefetch_port(blocks: FloatArray, port: Record) -> None:
    """Prefetch the matrix rows that ``add_port_current`` will update."""
    for block in (BLOCK_P, BLOCK_A):
        for row in range(2):
            prefetch_element(blocks, port.block + (block * port.stride + row) * port.stride)


@compile_inline
def add_port_value(rows: FloatArray, row: int, port: Record, value: complex) -> None:
    index = row * rows.shape[1] + port.slot
    add_complex(rows, index, value)
    if port.distance:
        add_complex(rows, index + port.distance, -value)


@compile_inline
def add_port_matrix(blocks: FloatArray, block: int, port: Record, first_row: complex, second_row: complex) -> None:
    start = port.block + block * port.stride * port.stride
    for index, row in ((start, first_row), (start + port.stride, second_row)):
        add_complex(blocks, index, row)
        if port.distance:
            add_complex(blocks, index + port.distance, -row)
            add_complex(blocks, index + port.distance * port.stride, -row)
            add_complex(blocks, index + port.distance * (port.stride + 1), row)


@compile_inline
def add_port_current(
    blocks: FloatArray,
    vectors: FloatArray,
    port: Record,
    voltage: complex,
    multiplier: complex,
    admittance: tuple[complex, complex, complex],
) -> None:
    """Add the current ``y * voltage``; ``admittance`` is ``y`` and its two derivatives by ``|voltage|**2 / 2``."""
    y, slope, curvature = admittance
    current_slope, gradient_slope = slope * voltage, slope.conjugate() * multiplier
    radial = compute_dot(gradient_slope, voltage)
    add_port_value(vectors, BALANCE_ROWS + RESIDUAL, port, y * voltage)
    add_port_value(vectors, VOLTAGE_ROWS + RESIDUAL, port, y.conjugate() * multiplier + scale_complex(radial, voltage))
    add_port_matrix(
        blocks,
        BLOCK_A,
        port,
        y.conjugate() + scale_complex(current_slope.real, voltage),
        complex(y.imag, y.real) + scale_complex(current_slope.imag, voltage),
    )
    half = gradient_slope + scale_complex(compute_dot(multiplier, curvature * voltage) / 2, voltage)
    mixed = half.real * voltage.imag + half.imag * voltage.real
    first_row = complex(radial + 2 * half.real * voltage.real, mixed)
    add_port_matrix(blocks, BLOCK_P, port, first_row, complex(mixed, radial + 2 * half.imag * voltage.imag))
