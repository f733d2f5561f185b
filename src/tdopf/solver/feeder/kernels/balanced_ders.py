"""A DER whose currents are of positive sequence only.

It acts as one port whose voltage ``v`` and multiplier ``m`` are the positive-sequence components of its three ports'.
Its term of the Lagrangian is ``-Re(power * m / v)``, which is the real part of a holomorphic function.
"""

import numpy as np

from tdopf.solver.feeder.kernels.layout import (
    BLOCK_A,
    BLOCK_P,
    MULTIPLIER,
    RESIDUAL,
    VOLTAGE,
    compute_dot,
    unpack_arrays,
)
from tdopf.solver.feeder.kernels.ports import (
    SMALLEST_SQUARED_VOLTAGE,
    add_port_residual,
    add_port_rows,
    get_port_value,
    read_port,
)
from tdopf.solver.linalg.compilation import compile_subroutine, keep_loop_rolled, prevent_inlining
from tdopf.solver.linalg.packing import PackedArrays
from tdopf.solver.linalg.primitives import add_complex, scale_complex

# The weight of each port in the positive-sequence component.
SEQUENCE_WEIGHTS = tuple((np.exp(2j * np.pi / 3 * np.arange(3)) / 3).tolist())


@compile_subroutine
def add_balanced_der(arrays: PackedArrays, der: int) -> None:
    """Add the derivatives of the DER's currents to its cluster, and to its controls' couplings and residuals."""
    prevent_inlining()
    network, _, iterate, _, work = unpack_arrays(arrays)
    ports, first, blocks, length = network.der_ports, network.der_offset[der], work.blocks, work.couplings.shape[2]
    voltage = multiplier = 0j
    for phase in range(3):
        keep_loop_rolled()
        port = read_port(ports, first + phase)
        voltage += SEQUENCE_WEIGHTS[phase] * get_port_value(iterate.point, VOLTAGE, port)
        multiplier += SEQUENCE_WEIGHTS[phase] * get_port_value(iterate.point, MULTIPLIER, port)
    inverse = scale_complex(1 / max(compute_dot(voltage, voltage), SMALLEST_SQUARED_VOLTAGE), voltage.conjugate())
    power, price = complex(iterate.control[2 * der], iterate.control[2 * der + 1]), multiplier * inverse
    work.pivots[2 * der, RESIDUAL] -= price.real
    work.pivots[2 * der + 1, RESIDUAL] += price.imag
    for phase in range(3):
        keep_loop_rolled()
        port, weight = read_port(ports, first + phase), SEQUENCE_WEIGHTS[phase] * inverse
        for side in range(2):
            keep_loop_rolled()
            # The derivative per unit of power, by the port's voltage and then by its multiplier, and its order in v.
            matrix, derivative, order = (BLOCK_A, -weight, -1.0) if side else (BLOCK_P, weight * price, -2.0)
            add_port_residual(blocks, matrix, port, (power * derivative).conjugate())
            for control in range(2):
                keep_loop_rolled()
                entry = (2 * (2 * der + control) + side) * length + port.row
                coupling = (1j * derivative if control else derivative).conjugate()
                add_complex(work.couplings, entry, coupling)
                if port.distance:
                    add_complex(work.couplings, entry + port.distance, -coupling)
            for other_phase in range(3):
                keep_loop_rolled()
                other = read_port(ports, first + other_phase)
                row = (order * power * derivative * SEQUENCE_WEIGHTS[other_phase] * inverse).conjugate()
                add_port_rows(blocks, matrix, port, other.row, row, -1j * row)
                if other.distance:
                    add_port_rows(blocks, matrix, port, other.row + other.distance, -row, 1j * row)
