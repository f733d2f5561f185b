"""The Jacobian J of the power flow, stored as the symmetric matrix [[0, J^T], [J, 0]] that ``BlockLDL`` factors.

A bus's vector is (angle, voltage, P row, Q row), so one substitution solves a system in J and another in J^T.
"""

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray
from tdopf.solver.linalg.compilation import compile_inline, compile_kernel
from tdopf.solver.transmission.equations import compute_terminal_power
from tdopf.solver.transmission.formulation import Formulation

# Added to the derivative of the anchor bus's P by its angle. Without it, J is singular: all angles can shift together.
ANCHOR_STIFFNESS = 100.0
# The factorizations do not pivot, and a series capacitor that cancels a line's reactance gives their common bus a block
# of zeros. So a Jacobian, but no equation, has this relative error in each branch with a negative reactance.
_CAPACITOR_ERROR = 1e-4j


def compute_admittance_scales(mutual_admittance: ComplexArray) -> ComplexArray:
    """Return the factor of each terminal's admittances in a Jacobian. The argument is that of a ``Formulation``."""
    return 1 + _CAPACITOR_ERROR * (mutual_admittance.imag > 0)


@compile_inline
def _mask_rows(value: complex, is_energised: bool, holds_voltage: bool) -> complex:
    return complex(value.real if is_energised else 0.0, value.imag if is_energised and not holds_voltage else 0.0)


@compile_inline
def _store_derivatives(block: FloatArray, by_angle: complex, by_voltage: complex) -> bool:
    """Write the lower left quarter of ``block``, and return whether it changed."""
    is_changed = complex(block[2, 0], block[3, 0]) != by_angle or complex(block[2, 1], block[3, 1]) != by_voltage
    if is_changed:
        block[2, 0], block[3, 0] = by_angle.real, by_angle.imag
        block[2, 1], block[3, 1] = by_voltage.real, by_voltage.imag
    return is_changed


@compile_kernel
def update_jacobian(
    model: Formulation,
    x: FloatArray,
    mutual: ComplexArray,
    is_energised: BoolArray,
    holds_voltage: BoolArray,
    anchor_bus: int,
    diagonal: FloatArray,
    off_diagonal: FloatArray,
) -> BoolArray:
    """Write the Jacobian at ``x`` over the previous one, and return which buses' blocks have changed.

    The Q row of a bus that holds its voltage, and both rows of one that is not energised, are rows of the identity.
    """
    is_changed = np.zeros(len(diagonal), np.bool_)
    by_own_angle, by_own_voltage = np.zeros(len(diagonal), np.complex128), 2 * x[1::2] * model.shunt
    by_own_angle[anchor_bus] = ANCHOR_STIFFNESS
    for terminal, bus in enumerate(model.terminal_bus):
        far_bus = model.terminal_bus[terminal ^ 1]
        _, (by_angle, by_near, by_far) = compute_terminal_power(
            model.self_admittance[terminal], mutual[terminal], x[2 * bus + 1], x[2 * far_bus + 1]
        )
        by_own_angle[bus] += by_angle
        by_own_voltage[bus] += by_near
        by_angle = _mask_rows(-by_angle, is_energised[bus], holds_voltage[bus])
        by_far = _mask_rows(by_far, is_energised[bus], holds_voltage[bus])
        if terminal & 1:
            is_edge_changed = _store_derivatives(off_diagonal[terminal >> 1].T, by_angle, by_far)
        else:
            is_edge_changed = _store_derivatives(off_diagonal[terminal >> 1], by_angle, by_far)
        if is_edge_changed:
            is_changed[bus] = is_changed[far_bus] = True
    for bus in range(len(diagonal)):
        by_angle = _mask_rows(by_own_angle[bus], is_energised[bus], holds_voltage[bus])
        by_voltage = _mask_rows(by_own_voltage[bus], is_energised[bus], holds_voltage[bus])
        if not is_energised[bus]:
            by_angle += 1
        if holds_voltage[bus] or not is_energised[bus]:
            by_voltage += 1j
        if _store_derivatives(diagonal[bus], by_angle, by_voltage):
            _store_derivatives(diagonal[bus].T, by_angle, by_voltage)
            is_changed[bus] = True
    return is_changed
