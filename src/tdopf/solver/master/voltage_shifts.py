"""How far the voltages around a shortage could be restored; see journal/decisions/distant-shortages.md.

The model is the network linearized at equal voltages. A *regulator* is a bus whose generators hold its voltage. Every
other bus keeps its Q, so its voltage is a weighted mean of the regulators'.
"""

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.solver.linalg.network_lu import factor_network_matrix
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.short_buses import build_admittance_laplacian
from tdopf.solver.protocol import Reply
from tdopf.solver.transmission.formulation import get_generator_entries
from tdopf.solver.transmission.problem import MasterPoint

_SMALLEST_RESERVE_PU = 1e-3  # A generator with less remaining Q is at its limit.
_SHUNT_PU = 1e-6  # Makes an island without a regulator nonsingular.
_SMALLEST_WEIGHT = 0.03  # A regulator with less weight in a bus's voltage counts as independent of that bus.
# In $/h per pu. At the default prices, an emergency voltage excess costs about five times this, or more.
_SMALLEST_GRADIENT = 3000.0
_STEP_PU, _STEP_COUNT = 0.004, 40


def estimate_voltage_shifts(
    iterate: CoupledIterate, is_short: BoolArray, is_waiting: BoolArray, headroom: FloatArray, sign: int
) -> FloatArray:
    """Return how far each voltage can move within its ``headroom``: upward if ``sign`` is 1, and downward if it is -1.

    The result is 0 unless the buses ``is_short`` gain from the opposite move of a bus ``is_waiting``.
    """
    laplacian, no_shifts = build_admittance_laplacian(iterate.point), np.zeros(len(headroom))
    gradients = sign * _compute_voltage_gradients(iterate, laplacian) * is_short
    smallest_gradient = _SMALLEST_GRADIENT * iterate.cost_scale
    if gradients.clip(0).sum(axis=1).max() <= smallest_gradient:
        return no_shifts
    q_ranges = np.sort(sign * _compute_reactive_ranges(iterate.point), axis=0)
    susceptance = -laplacian.imag.tocsr()
    network = _RegulatedNetwork(susceptance, abs(q_ranges).min(axis=0) > _SMALLEST_RESERVE_PU)
    exposure = np.max([network.extend_voltages(network.compute_weights(each)) for each in gradients], axis=0)
    is_exposed = is_waiting & (exposure > smallest_gradient) if iterate.cost_scale else is_waiting
    return _advance_regulators(susceptance, q_ranges, is_short, is_exposed, headroom) if is_exposed.any() else no_shifts


def _compute_voltage_gradients(iterate: CoupledIterate, laplacian: sparse.csr_array) -> FloatArray:
    """Return two estimates of each bus's scaled cost per pu of its voltage.

    The first is that of its feeders' draw. The second follows from stationarity, so it includes the branches' limits
    and losses, but vanishes where the bus's own limits balance the rest.
    """
    prices, replies = iterate.master.y, iterate.replies
    slopes = iterate.attachment.sum_by_bus(replies[:, Reply.SLOPE_P : Reply.SLOPE_Q + 1])
    return np.array([(prices * slopes).sum(axis=1), -(laplacian @ (prices @ [1, 1j])).real])


def _advance_regulators(
    susceptance: sparse.csr_array,
    q_ranges: FloatArray,
    is_short: BoolArray,
    is_exposed: BoolArray,
    headroom: FloatArray,
) -> FloatArray:
    """Move the regulators on which the buses ``is_short`` depend together, and return the voltages' changes.

    A limit of a voltage stops those on which it depends. One that reaches a limit of its Q ceases to regulate, so that
    the short buses depend on further ones. All stop once the buses ``is_exposed`` can move no further.
    """
    lowest_q, highest_q = q_ranges
    network = _RegulatedNetwork(susceptance, highest_q > _SMALLEST_RESERVE_PU)
    shifts, is_stopped = np.zeros(len(headroom)), np.zeros_like(is_short)
    for _ in range(_STEP_COUNT):
        if not (is_moving := ~is_stopped & (network.compute_weights(is_short) > _SMALLEST_WEIGHT)).any():
            break
        step = network.extend_voltages(np.where(is_moving, _STEP_PU, 0.0))
        q = susceptance @ (shifts + step)
        is_saturated = network.is_regulator & ((q > highest_q) | (q < lowest_q - _SMALLEST_RESERVE_PU))
        is_blocked = (shifts + step > headroom) & (step > _SMALLEST_WEIGHT * _STEP_PU)
        if is_blocked.any():
            weights = network.compute_weights(is_blocked) * is_moving
            is_stopped |= is_moving & (weights >= min(_SMALLEST_WEIGHT, weights.max()))
            if network.compute_weights(is_exposed)[~is_stopped].max(initial=0.0) <= _SMALLEST_WEIGHT:
                break
        elif is_saturated.any():
            network = _RegulatedNetwork(susceptance, network.is_regulator & ~is_saturated)
        else:
            shifts += step
    return shifts.clip(0, headroom.clip(0))


def _compute_reactive_ranges(point: MasterPoint) -> FloatArray:
    """Return [(lowest, highest), bus]: the change of Q that the bus's generators permit."""
    model, bus_count = point.formulation, point.problem.bus_count
    q = get_generator_entries(model, point.iterate.x)[:, 1]
    changes = (get_generator_entries(model, bound)[:, 1] - q for bound in (model.lower, model.upper))
    return np.array([np.bincount(model.generator_bus, change, bus_count) for change in changes])


class _RegulatedNetwork:
    def __init__(self, susceptance: sparse.csr_array, is_regulator: BoolArray) -> None:
        self._susceptance, self.is_regulator = susceptance, is_regulator
        others = self._others = np.flatnonzero(~is_regulator)
        self._factors = factor_network_matrix(
            susceptance[others][:, others] + _SHUNT_PU * sparse.eye_array(len(others))
        )

    def extend_voltages(self, changes: FloatArray) -> FloatArray:
        """Return the change of every voltage for the regulators' ``changes``, which are 0 at other buses."""
        result = changes.copy()
        result[self._others] = -self._factors.solve((self._susceptance @ changes)[self._others])
        return result

    def compute_weights(self, factors: FloatArray | BoolArray) -> FloatArray:
        """Return each regulator's weight in the sum of the voltages times ``factors``, and 0 for other buses."""
        adjoint = np.zeros(len(factors))
        adjoint[self._others] = self._factors.solve(factors[self._others].astype(float), "T")
        return np.where(self.is_regulator, factors - self._susceptance.T @ adjoint, 0.0)
