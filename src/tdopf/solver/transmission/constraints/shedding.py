"""Load shedding: per bus, a priced injection at the power factor of its load. Its variable is the apparent power."""

from dataclasses import dataclass

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.shortage import compute_sheddable_load
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.linalg.compilation import compile_in_place, compile_kernel
from tdopf.solver.linalg.tasks import TaskRunner, compile_tasks, select_range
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
        _subtract_injections(self.element, self.direction, x[self.variables], balance)

    def compute_balance_gradient(self, y: FloatArray) -> FloatArray:
        return _compute_balance_gradient(self.element, self.direction, y)

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        return _PriceResponses(state.runner, self.variables, (self.element, self.direction, curvature[self.variables]))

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


_Loads = tuple[IntegerArray, ComplexArray, FloatArray]  # Each variable's bus, direction and curvature.


@dataclass(frozen=True)
class _PriceResponses(Elimination):
    runner: TaskRunner
    variables: slice
    loads: _Loads

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        self.runner.run_tasks(_subtract_compliances, self.loads, diagonal)

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        self.runner.run_tasks(_add_injection_steps, self.loads, gradient[self.variables], right_hand_side)

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        self.runner.run_tasks(_expand_steps, self.loads, gradient[self.variables], solution, dx[self.variables])


@compile_in_place
def _subtract_injections(buses: IntegerArray, direction: ComplexArray, amount: FloatArray, balance: FloatArray) -> None:
    for index, bus in enumerate(buses):
        balance[bus, 0] -= amount[index] * direction[index].real
        balance[bus, 1] -= amount[index] * direction[index].imag


@compile_kernel
def _compute_balance_gradient(buses: IntegerArray, direction: ComplexArray, y: FloatArray) -> FloatArray:
    gradient = np.empty(len(buses))
    for index, bus in enumerate(buses):
        gradient[index] = -(y[bus, 0] * direction[index].real + y[bus, 1] * direction[index].imag)
    return gradient


@compile_tasks
def _subtract_compliances(task: int, loads: _Loads, diagonal: FloatArray) -> None:
    buses, direction, curvature = loads
    for index in select_range(task, len(buses)):
        bus, p, q, compliance = buses[index], direction[index].real, direction[index].imag, 1 / curvature[index]
        diagonal[bus, 2, 2] -= compliance * p**2
        diagonal[bus, 2, 3] -= compliance * p * q
        diagonal[bus, 3, 2] -= compliance * p * q
        diagonal[bus, 3, 3] -= compliance * q**2


@compile_tasks
def _add_injection_steps(task: int, loads: _Loads, gradient: FloatArray, right_hand_side: FloatArray) -> None:
    buses, direction, curvature = loads
    for index in select_range(task, len(buses)):
        step = -gradient[index] / curvature[index]
        right_hand_side[buses[index], 2] += step * direction[index].real
        right_hand_side[buses[index], 3] += step * direction[index].imag


@compile_tasks
def _expand_steps(task: int, loads: _Loads, gradient: FloatArray, solution: FloatArray, steps: FloatArray) -> None:
    buses, direction, curvature = loads
    for index in select_range(task, len(buses)):
        price_step = (
            solution[buses[index], 2] * direction[index].real + solution[buses[index], 3] * direction[index].imag
        )
        steps[index] = (price_step - gradient[index]) / curvature[index]
