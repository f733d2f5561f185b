"""Priced injections of either sign and kind at every bus. With them, any schedule of the devices is a feasible plan.

No result has them: they only tell the earlier intervals how much an imbalance that cannot be avoided would cost.
"""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.catalog import Constraints, append_priced_variables
from tdopf.solver.transmission.constraints.family import Elimination, NetworkState
from tdopf.solver.transmission.constraints.priced import FIRST_SECURITY_KEY_BLOCK, PricedVariables
from tdopf.solver.transmission.problem import MasterPoint, MasterProblem

# Of the price of lost load, [(P, Q), (absorbed, injected)]. Shedding is cheaper than an injection.
_PRICE_FACTORS = np.array([[1.0, 2.0], [1.0, 4.0]])
_LARGEST_IMBALANCE_PU = 1000.0


@dataclass(frozen=True)
class Imbalances(PricedVariables):
    """An element is twice the index in the flattened ``balance[bus, (P, Q)]``, plus 1 for an injection."""

    key_block = FIRST_SECURITY_KEY_BLOCK - 1

    def sum_by_balance(self, values: FloatArray, bus_count: int, *, is_signed: bool = True) -> FloatArray:
        """Return [bus, (P, Q)]. If ``is_signed``, each of ``values`` has the sign of its variable in the balance."""
        values = values * (1 - 2 * (self.element & 1)) if is_signed else values
        return np.bincount(self.element >> 1, values, 2 * bus_count).astype(float).reshape(-1, 2)

    def subtract_injections(self, x: FloatArray, balance: FloatArray) -> None:
        balance += self.sum_by_balance(x[self.variables], len(balance))

    def compute_balance_gradient(self, y: FloatArray) -> FloatArray:
        gradient: FloatArray = y.ravel()[self.element >> 1] * (1 - 2 * (self.element & 1))
        return gradient

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _ImbalanceResponses(self, 1 / curvature[self.variables])


class _ImbalanceResponses(Elimination):
    def __init__(self, imbalances: Imbalances, compliance: FloatArray) -> None:
        self._imbalances, self._compliance = imbalances, compliance

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        diagonal[:, [2, 3], [2, 3]] -= self._imbalances.sum_by_balance(self._compliance, len(diagonal), is_signed=False)

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        step = self._compliance * gradient[self._imbalances.variables]
        right_hand_side[:, 2:] += self._imbalances.sum_by_balance(step, len(right_hand_side))

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        variables = self._imbalances.variables
        force = gradient[variables] + self._imbalances.compute_balance_gradient(solution[:, 2:])
        dx[variables] = -self._compliance * force


def add_imbalances(
    problem: MasterProblem, lost_load_price_per_mwh: float, surplus_factors: FloatArray
) -> MasterProblem:
    """``surplus_factors`` multiplies each interval's price of absorbed power."""
    element, network = np.flatnonzero(problem.network.buses.in_service.repeat(4)), problem.network
    price = lost_load_price_per_mwh * network.base_mva * _PRICE_FACTORS.ravel()[element % 4]
    price *= np.where(element % 2, 1.0, surplus_factors[element // (4 * problem.bus_count // len(surplus_factors))])
    imbalances = Imbalances(
        len(problem.formulation.lower), element, np.full(len(element), _LARGEST_IMBALANCE_PU), price
    )
    model = append_priced_variables(problem.formulation, [imbalances])
    return problem.replace_formulation(model, Constraints([*problem.constraints.families, imbalances]))


def sum_imbalances(point: MasterPoint, interval_count: int) -> FloatArray:
    """Return the MW and Mvar [interval, (P, Q)] of the imbalances that exceed the plan's tolerance, without signs."""
    problem, total_pu = point.problem, np.zeros((interval_count, 2))
    for family, _ in point.constraints.list_families(Imbalances):
        amounts = abs(family.sum_by_balance(point.iterate.x[family.variables], problem.bus_count))
        total_pu += (amounts * (amounts > problem.options.primal_tolerance)).reshape(interval_count, -1, 2).sum(axis=1)
    return problem.network.base_mva * total_pu
