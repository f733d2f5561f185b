"""Accumulation of a port's derivatives into its cluster. A real 2x2 matrix is a pair of complex rows."""

from typing import NamedTuple

from tdopf.model.arrays import FloatArray
from tdopf.solver.feeder.kernels.layout import BLOCK_A, BLOCK_P, BLOCK_RESIDUALS, RecordArray, compute_dot
from tdopf.solver.linalg.compilation import compile_inline
from tdopf.solver.linalg.primitives import add_complex, get_complex, mark_nonnegative, multiply_complex, scale_complex

# A floor that applies only to a first power-flow iterate in which a DER's port has no voltage yet.
SMALLEST_SQUARED_VOLTAGE = 1e-2


class Port(NamedTuple):
    """A copy of a PORT record. LLVM would read the record's own fields again after every store to a block."""

    slot: int
    block: int
    distance: int
    row: int
    size: int
    stride: int


@compile_inline
def read_port(ports: RecordArray, index: int) -> Port:
    port = ports[mark_nonnegative(index)]
    # Adding zero promotes each field to intp.
    return Port(port.slot + 0, port.block + 0, port.distance + 0, port.row + 0, port["size"] + 0, port.stride + 0)


@compile_inline
def get_port_value(rows: FloatArray, row: int, port: Port) -> complex:
    index = row * rows.shape[1] + port.slot
    value = get_complex(rows, index)
    return value - get_complex(rows, index + port.distance) if port.distance else value


@compile_inline
def add_port_residual(blocks: FloatArray, matrix: int, port: Port, value: complex) -> None:
    """Add to the residuals of the rows of ``matrix``, which is BLOCK_P or BLOCK_A."""
    index = port.block + (BLOCK_RESIDUALS * port.size + matrix) * port.stride + port.row
    add_complex(blocks, index, value)
    if port.distance:
        add_complex(blocks, index + port.distance, -value)


@compile_inline
def add_port_rows(blocks: FloatArray, matrix: int, port: Port, column: int, first: complex, second: complex) -> None:
    """Add a 2x2 matrix to the port's rows, starting at ``column``."""
    index = port.block + (matrix * port.size + port.row) * port.stride + column
    add_complex(blocks, index, first)
    add_complex(blocks, index + port.stride, second)
    if port.distance:
        add_complex(blocks, index + port.distance * port.stride, -first)
        add_complex(blocks, index + (port.distance + 1) * port.stride, -second)


@compile_inline
def add_port_matrix(blocks: FloatArray, matrix: int, port: Port, first_row: complex, second_row: complex) -> None:
    add_port_rows(blocks, matrix, port, port.row, first_row, second_row)
    if port.distance:
        add_port_rows(blocks, matrix, port, port.row + port.distance, -first_row, -second_row)


@compile_inline
def add_port_current(
    blocks: FloatArray, port: Port, voltage: complex, multiplier: complex, admittance: tuple[complex, complex, complex]
) -> None:
    """Add the current ``y * voltage``; ``admittance`` is ``y`` and its two derivatives by ``|voltage|**2 / 2``."""
    y, slope, curvature = admittance
    current_slope, gradient_slope = multiply_complex(voltage, slope), multiply_complex(slope.conjugate(), multiplier)
    radial = compute_dot(gradient_slope, voltage)
    add_port_residual(blocks, BLOCK_A, port, multiply_complex(voltage, y))
    add_port_residual(
        blocks, BLOCK_P, port, multiply_complex(y.conjugate(), multiplier) + scale_complex(radial, voltage)
    )
    add_port_matrix(
        blocks,
        BLOCK_A,
        port,
        y.conjugate() + scale_complex(current_slope.real, voltage),
        complex(y.imag, y.real) + scale_complex(current_slope.imag, voltage),
    )
    half = gradient_slope + scale_complex(compute_dot(multiplier, multiply_complex(voltage, curvature)) / 2, voltage)
    mixed = half.real * voltage.imag + half.imag * voltage.real
    first_row = complex(radial + 2 * half.real * voltage.real, mixed)
    add_port_matrix(blocks, BLOCK_P, port, first_row, complex(mixed, radial + 2 * half.imag * voltage.imag))
