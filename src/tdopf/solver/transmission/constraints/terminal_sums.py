"""Derivatives of the power into terminals, for bordered rows that are sums over several branches."""

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place
from tdopf.solver.transmission.assembly import add_terminal_hessian
from tdopf.solver.transmission.constraints.family import HessianTerms, NetworkState
from tdopf.solver.transmission.equations import compute_inner_product
from tdopf.solver.transmission.formulation import Formulation


def list_terminal_variables(model: Formulation, terminal: IntegerArray) -> IntegerArray:
    """Return [terminal, (angle, voltage, far angle, far voltage)], as indices in x."""
    return 2 * model.terminal_bus[terminal[:, None] ^ [0, 0, 1, 1]].astype(np.int64) + [0, 1, 0, 1]


def differentiate_power(state: NetworkState, terminal: IntegerArray) -> ComplexArray:
    """Return the derivatives of each terminal's power by the variables of ``list_terminal_variables``."""
    (near, far), mutual = _get_voltages(state.model, state.x, terminal), state.mutual[terminal]
    by_angle, by_near = 1j * near * far * mutual, 2 * near * state.model.self_admittance[terminal] + far * mutual
    return np.column_stack([by_angle, by_near, -by_angle, near * mutual])


def compute_moved_power(
    state: NetworkState, terminal: IntegerArray, dx: FloatArray, rotation: ComplexArray
) -> ComplexArray:
    """Return each terminal's power at ``x + dx``. ``rotation`` is that of ``measure_curvature``."""
    near, far = _get_voltages(state.model, state.x, terminal) + _get_voltages(state.model, dx, terminal)
    own_rotation = rotation[terminal >> 1]
    mutual = state.mutual[terminal] * np.where(terminal & 1, own_rotation.conj(), own_rotation)
    return near * (near * state.model.self_admittance[terminal] + far * mutual)


def add_power_hessians(state: NetworkState, terminal: IntegerArray, price: ComplexArray, terms: HessianTerms) -> None:
    """Add the Hessian of the sum of ``price.real * P + price.imag * Q`` over ``terminal``, which may repeat."""
    _add_power_hessians(state.model, state.x, state.mutual, terminal, price, terms.terminal_blocks, terms.branch_blocks)


def _get_voltages(model: Formulation, x: FloatArray, terminal: IntegerArray) -> FloatArray:
    return x[2 * model.terminal_bus[terminal ^ [[0], [1]]] + 1]


@compile_in_place
def _add_power_hessians(
    model: Formulation,
    x: FloatArray,
    mutual: ComplexArray,
    terminals: IntegerArray,
    price: ComplexArray,
    terminal_blocks: FloatArray,
    branch_blocks: FloatArray,
) -> None:
    for index, terminal in enumerate(terminals):
        near, far = x[2 * model.terminal_bus[terminal] + 1], x[2 * model.terminal_bus[terminal ^ 1] + 1]
        priced = price[index] * mutual[terminal].conjugate()
        near_near = 2 * compute_inner_product(price[index], model.self_admittance[terminal])
        entries = (-near * far * priced.real, far * priced.imag, near * priced.imag, near_near, priced.real, 0.0)
        add_terminal_hessian(terminal, entries, terminal_blocks, branch_blocks)
