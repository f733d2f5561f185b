"""Load shedding: per bus, a priced injection at the power factor of its load. Its variable is the apparent power."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray
from tdopf.model.shortage import compute_sheddable_load
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.family import Elimination, Multipliers, NetworkState
from tdopf.solver.transmission.constraints.priced import FIRST_PRICED_KEY_BLOCK, PricedVariables

# A smaller amount is not reported, and a smaller load is not shed. It is half of the release check's tolerance.
SMALLEST_SHED_PU = 5e-7


@dataclass(frozen=True)
class LoadShedding(PricedVariables):
    key_block = FIRST_PRICED_KEY_BLOCK

    direction: ComplexArray  # Of each load, with a magnitude of 1.

    def compute_values(self, multipliers: Multipliers) -> FloatArray:
        return -self.compute_balance_gradient(np.column_stack([multipliers.active, multipliers.reactive]))

    def subtract_injections(self, x: FloatArray, balance: FloatArray) -> None:
        balance.view(np.complex128)[self.element, 0] -= x[self.variables] * self.direction

    def compute_balance_gradient(self, y: FloatArray) -> FloatArray:
        return -(y[self.element, 0] * self.direction.real + y[self.element, 1] * self.direction.imag)

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _PriceResponses(self, 1 / curvature[self.variables])

    def compute_shed_load(self, network: TransmissionNetwork, x: FloatArray) -> ComplexArray | None:
        """Return ``TransmissionSolution.shed_mva``."""
        amount, fraction = x[self.variables], np.zeros(len(network.buses.number))
        fraction[self.element] = np.where(self.upper - amount < SMALLEST_SHED_PU, 1.0, amount / self.upper)
        fraction[self.element[amount < SMALLEST_SHED_PU]] = 0.0
        return fraction * compute_sheddable_load(network.buses) if fraction.any() else None


def build_load_shedding(network: TransmissionNetwork, price_per_mwh: float, start: int) -> LoadShedding:
    load = compute_sheddable_load(network.buses) / network.base_mva
    bus = np.flatnonzero(np.abs(load) > SMALLEST_SHED_PU)
    direction = load[bus] / np.abs(load[bus])
    return LoadShedding(start, bus, np.abs(load[bus]), price_per_mwh * network.base_mva * direction.real, direction)


class _PriceResponses(Elimination):
    def __init__(self, shedding: LoadShedding, compliance: FloatArray) -> None:
        self._shedding, self._compliance = shedding, compliance

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        bus, direction = self._shedding.element, self._shedding.direction
        diagonal[bus, 2, 2] -= self._compliance * direction.real**2
        diagonal[bus, 2, 3] -= (mutual := self._compliance * direction.real * direction.imag)
        diagonal[bus, 3, 2] -= mutual
        diagonal[bus, 3, 3] -= self._compliance * direction.imag**2

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        shedding = self._shedding
        step = -self._compliance * gradient[shedding.variables]
        right_hand_side.view(np.complex128)[shedding.element, 1] += step * shedding.direction

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        variables = self._shedding.variables
        force = gradient[variables] + self._shedding.compute_balance_gradient(solution[:, 2:])
        dx[variables] = -self._compliance * force
