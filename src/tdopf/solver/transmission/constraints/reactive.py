"""The limits of compensators and of converters' currents: ``constant + linear . (V, Q) + quadratic . (V^2, Q^2)``.

Such a generator has no segment that depends on Q, so its Q is independent of its P. With Q's compliance ``c`` without
these rows, their weights ``w`` and their gradients ``(a, b)`` by (V, Q):

    compliance = c / (1 + c * sum(w * b^2))
    dQ / dV    = -compliance * sum(w * a * b)

As in ``condensation.py``, the curvature that remains in V is a sum of squares, which does not cancel for a large ``w``.
"""

from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.converter_limits import compute_reactive_ranges, compute_scheduled_power, list_voltage_dependent_limits
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.condensation import GeneratorFactors, Responses
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    Elimination,
    HessianTerms,
    Multipliers,
    NetworkState,
    compute_side_keys,
)
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.generator_model import INTERIOR_WIDTH_PU

_REDUNDANCY_TOLERANCE_PU = 1e-12  # A row that no point within the bounds violates by more is omitted.


@dataclass(frozen=True)
class ReactiveLimits(ConstraintFamily):
    key_block = 7

    generator: IntegerArray  # Ascending.
    variable: IntegerArray  # [row, (V, Q)]
    constant: FloatArray
    linear: FloatArray
    quadratic: FloatArray
    gradient: FloatArray = field(default_factory=lambda: np.empty((0, 2)))

    def __len__(self) -> int:
        return len(self.generator)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.generator, self.linear[:, 1])

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        pairs = state.x[self.variable]
        values[:] = self.constant + ((self.linear + self.quadratic * pairs) * pairs).sum(axis=1)
        return replace(self, gradient=self.linear + 2 * self.quadratic * pairs)

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        np.subtract.at(result, self.variable, weights[:, None] * self.gradient)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        result[:] = (self.gradient * dx[self.variable]).sum(axis=1)

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        np.subtract.at(terms.diagonal, self.variable, 2 * z[:, None] * self.quadratic)

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _VoltageResponses(self, state.model, factors, weight)

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        result[:] = (self.quadratic * dx[self.variable] ** 2).sum(axis=1)

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        """Add each converter's multiplier per unit of apparent power, and subtract its part of the margin."""
        if (lines := network.dc_lines) is None or lines.max_mva_per_pu is None:
            return
        rows = np.flatnonzero(self.generator >= (generator_count := len(network.generators.bus_index)))
        converter, (voltage, q_pu) = self.generator[rows], state.x[self.variable[rows]].T
        end, line = np.divmod(converter - generator_count, len(lines.from_index))
        weight = z[rows] * network.base_mva / lines.max_mva_per_pu[line, end]
        multipliers.converter[converter] = z[rows] * voltage
        multipliers.generator[converter, 1] -= weight * q_pu
        # The line's variable is the injection at its from end, which is minus the power of both converters.
        p_pu = compute_scheduled_power(lines)[line, end] / network.base_mva
        np.add.at(multipliers.generator[:, 0], state.model.dc_generator[line], weight * p_pu)


@np.errstate(invalid="ignore")
def build_reactive_limits(
    network: TransmissionNetwork, lower: FloatArray, upper: FloatArray
) -> tuple[ReactiveLimits, BoolArray]:
    """Narrow ``lower`` and ``upper`` of each Q to what some voltage allows, and return the rows that cut those bounds.

    Also return [variable, side]: the bounds that they imply.
    """
    rows, bus_variable_count = list_voltage_dependent_limits(network), 2 * len(network.buses.number)
    variables = np.column_stack([2 * rows.bus + 1, q_variable := bus_variable_count + 3 * rows.source + 1])
    ranges_mvar = [compute_reactive_ranges(network, bound[1:bus_variable_count:2]) for bound in (lower, upper)]
    extremes = np.vstack(ranges_mvar)[:, rows.source] / network.base_mva
    lowest, highest = extremes.min(axis=0), extremes.max(axis=0)
    is_narrowed = np.column_stack([lowest > lower[q_variable], highest < upper[q_variable]])
    lower[q_variable], upper[q_variable] = lowest, highest

    # Each term is monotonic or concave, so it is smallest at a bound.
    ends = np.array([lower[variables].clip([0.0, -np.inf]), upper[variables]])
    smallest = rows.constant + ((rows.linear + rows.quadratic * ends) * ends).min(axis=0).sum(axis=1)
    is_kept, is_implied = ~(smallest >= -_REDUNDANCY_TOLERANCE_PU), np.zeros((len(lower), 2), np.bool_)
    limits_side = rows.linear[:, 1:] * [1, -1] >= 0
    np.logical_or.at(is_implied, q_variable, is_kept[:, None] & limits_side & is_narrowed)

    # The two rows of a compensator with a single susceptance would leave no interior.
    widening = np.where(rows.linear[:, 1], np.fmax(INTERIOR_WIDTH_PU - (extremes[3] - extremes[2]), 0.0) / 2, 0.0)
    columns = (rows.source, variables, rows.constant + widening, rows.linear, rows.quadratic)
    return ReactiveLimits(*(column[is_kept] for column in columns)), is_implied


class _VoltageResponses(Elimination):
    """The terms of ``dQ / dV``."""

    moves_generators = True

    def __init__(
        self, limits: ReactiveLimits, model: Formulation, factors: GeneratorFactors, weight: FloatArray
    ) -> None:
        """Lower the compliances of Q in ``factors``."""
        generators, owner = np.unique(limits.generator, return_inverse=True)
        by_voltage, by_q = limits.gradient.T
        own = factors.compliance[generators, 1]
        factors.compliance[generators, 1] = compliance = own / (1 + own * np.bincount(owner, weight * by_q**2))
        self._response = -compliance * np.bincount(owner, weight * by_voltage * by_q)
        self._curvature = np.bincount(owner, weight * (by_voltage + self._response[owner] * by_q) ** 2)
        self._curvature += np.divide(self._response**2, own, out=np.zeros_like(own), where=own != 0)
        self._injection = self._response * ~factors.is_proxied[generators]
        self._bus, self._variable = model.generator_bus[generators], 2 * len(model.load) + 3 * generators + 1

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        np.add.at(diagonal[:, 1, 1], self._bus, self._curvature)
        np.subtract.at(diagonal[:, 1, 3], self._bus, self._injection)
        np.subtract.at(diagonal[:, 3, 1], self._bus, self._injection)

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        np.subtract.at(right_hand_side[:, 1], self._bus, self._response * gradient[self._variable])

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        dx[self._variable] += self._response * solution[self._bus, 1]

    def list_responses(self) -> list[Responses]:
        return [Responses(following=self._variable, voltage=2 * self._bus.astype(np.int64) + 1, gain=self._response)]
