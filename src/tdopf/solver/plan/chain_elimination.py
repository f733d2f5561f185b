"""The part of the Newton system that is due to the rows which couple the intervals.

Eliminating a device's rows gives it a compliance matrix over time. The part within each interval enters the master's
factorization, which therefore stays block diagonal by interval. It preconditions a Krylov method for the rest, whose
unknowns are the injections that are due to the forces of other intervals.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.solver.linalg.compilation import compile_in_place, compile_inline
from tdopf.solver.linalg.tasks import compile_tasks, select_range
from tdopf.solver.linalg.vectors import add_multiple
from tdopf.solver.plan.chain_factors import ChainFactors, apply_force, factor_chain
from tdopf.solver.plan.chains import Chain
from tdopf.solver.plan.krylov import KrylovSolver
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.family import CoupledStep, IterativeElimination, NetworkState
from tdopf.solver.transmission.formulation import Formulation, UnsignedArray

_ERROR_FRACTION = 0.1  # A step leaves an imbalance of this part of the point's error,
_RELATIVE_TOLERANCE_RANGE = (1e-12, 0.1)  # within these parts of the injections that are due to other intervals.


class _Injections(NamedTuple):
    """[device, member, (P, Q)]: a member's step adds ``gain`` times itself to the Krylov vector's ``entry``.

    The transpose gives the force on it. A proxied generator acts on its proxy instead of its bus.
    """

    entry: UnsignedArray
    gain: FloatArray


class _ChainStep(NamedTuple):
    """Of one chain: [device, member], and [device, row]."""

    force: FloatArray  # Times the interval's weight.
    step: FloatArray  # Of P, beyond that of the local compliance.
    row_step: FloatArray


class ChainElimination(IterativeElimination):
    def __init__(
        self,
        chains: Sequence[Chain],
        interval_weight: FloatArray,
        row_weights: Sequence[FloatArray],
        select_inequalities: Callable[[Sequence[FloatArray]], FloatArray],
        state: NetworkState,
        factors: GeneratorFactors,
    ) -> None:
        """Replace the members' compliances in ``factors`` by their local ones. A concave cost is made convex."""
        self._members, self._select_inequalities = [chain.members for chain in chains], select_inequalities
        self._model, self._runner, self._generators = state.model, state.runner, factors
        self._weights = [np.tile(interval_weight, each.shape[1] // len(interval_weight)) for each in self._members]
        self._factors: list[ChainFactors] = []
        own_compliance = factors.compliance[:, 0]
        for chain, weight, row_weight in zip(chains, self._weights, row_weights, strict=True):
            compliance = own_compliance[chain.members]
            self.convexified_count += int(np.count_nonzero(compliance < 0))
            root = np.sqrt(abs(compliance) / weight)
            self._factors.append(factor_chain(state.runner, chain, root, row_weight, len(interval_weight)))
            own_compliance[chain.members] = self._factors[-1].local_compliance * weight
        self._injections: list[_Injections] = []
        self._responses: dict[int, FloatArray] = {}  # The condensed system's solution for each Krylov vector.

    def solve_coupling(
        self,
        gradient: FloatArray,
        right_hand_side: FloatArray,
        solve_condensed: Callable[[FloatArray], FloatArray],
        force_unknown: IntegerArray | None,
        error: float,
        guess: FloatArray | None,
    ) -> CoupledStep:
        if not self._injections:
            self._prepare_solver(force_unknown, right_hand_side.size)
        unknowns, generator_gradient = self._unknowns, gradient[2 * len(self._model.load) :]

        def multiply_matrix(index: int, power: FloatArray) -> FloatArray:
            self._injected[unknowns] = power
            self._responses[index] = response = solve_condensed(self._injected.reshape(-1, 4)).reshape(-1)
            return power - self._compute_remote_steps(response.take(unknowns), gradient[:0])[0]

        # Active rows give the gradient large terms that cancel over time. Without this start they would be injections.
        prices = guess if guess is not None and len(guess) == len(unknowns) else np.zeros(len(unknowns))
        power = self._compute_remote_steps(prices, generator_gradient)[0]
        right_hand_side.reshape(-1)[unknowns] += power
        solution = solve_condensed(right_hand_side).reshape(-1)
        remote_power, steps = self._compute_remote_steps(prices := solution.take(unknowns), generator_gradient)
        smallest, largest = (each * float(np.linalg.norm(remote_power)) for each in _RELATIVE_TOLERANCE_RANGE)
        tolerance = min(max(_ERROR_FRACTION * error, smallest), largest)
        if np.linalg.norm(imbalance := remote_power - power) > tolerance:
            for index, weight in enumerate(self._solver.compute_weights(multiply_matrix, imbalance, tolerance)):
                self._runner.run_tasks(add_multiple, solution, weight, self._responses[index], solution)
            steps = self._compute_remote_steps(prices := solution.take(unknowns), generator_gradient)[1]
        row_steps = self._select_inequalities([each.row_step for each in steps])
        return CoupledStep(solution.reshape(-1, 4), partial(self._add_steps, steps), row_steps, prices)

    def _prepare_solver(self, force_unknown: IntegerArray | None, unknown_count: int) -> None:
        """The Krylov unknowns are those of the condensed system whose equations a member's step changes."""
        force_unknown = np.empty(0, np.int64) if force_unknown is None else force_unknown
        rank, unknowns, count = np.zeros(unknown_count, np.uint32), np.empty(unknown_count, np.int64), 0
        for members in self._members:
            injections = _Injections(np.empty((*members.shape, 2), np.uint32), np.empty((*members.shape, 2)))
            count = _fill_injections(
                self._model, self._generators, force_unknown, members, injections, rank, unknowns, count
            )
            self._injections.append(injections)
        self._unknowns, self._solver, self._injected = unknowns[:count], KrylovSolver(count), np.zeros(unknown_count)

    def _compute_remote_steps(self, prices: FloatArray, gradient: FloatArray) -> tuple[FloatArray, list[_ChainStep]]:
        """Return the injections of the members' steps beyond those of their local compliances, and those steps.

        ``prices`` has the condensed solution's entries at the Krylov unknowns.
        ``gradient`` is that of the generators' variables, or empty for zeros.
        """
        power, steps = np.zeros(len(self._unknowns)), []
        for members, weight, injections, factors in zip(
            self._members, self._weights, self._injections, self._factors, strict=True
        ):
            step = _ChainStep(
                np.empty(members.shape), np.empty(members.shape), np.empty_like(factors.root_row_compliance)
            )
            self._runner.run_tasks(
                _apply_prices, factors, injections, members, weight, self._generators, prices, gradient, step
            )
            _add_injections(injections, step.step, power)
            steps.append(step)
        return power, steps

    def _add_steps(self, steps: Sequence[_ChainStep], dx: FloatArray) -> None:
        for members, step in zip(self._members, steps, strict=True):
            self._runner.run_tasks(
                _add_member_steps, self._generators, members, step.step, dx[2 * len(self._model.load) :]
            )


@compile_in_place
def _fill_injections(
    model: Formulation,
    generators: GeneratorFactors,
    force_unknown: IntegerArray,
    members: IntegerArray,
    injections: _Injections,
    rank: UnsignedArray,
    unknowns: IntegerArray,
    count: int,
) -> int:
    """Append new unknowns to the first ``count`` of ``unknowns``, and return their count. ``rank`` is 1 + the index."""
    for device in range(members.shape[0]):
        for member in range(members.shape[1]):
            generator = members[device, member]
            active, response = 4 * np.int64(model.generator_bus[generator]) + 2, generators.q_response[generator]
            gains = 1.0, response + model.q_per_p[generator]
            if generators.is_proxied[generator]:
                active, gains = force_unknown[2 * len(model.load) + 3 * generator], (-1.0, -response)
            for axis in range(2):
                unknown = active + axis * (gains[axis] != 0)
                if not rank[unknown]:
                    unknowns[count], rank[unknown], count = unknown, count + 1, count + 1
                injections.entry[device, member, axis], injections.gain[device, member, axis] = (
                    rank[unknown] - 1,
                    gains[axis],
                )
    return count


@compile_inline
def _compute_variable_steps(generators: GeneratorFactors, generator: int) -> tuple[float, float, float]:
    """Return the steps of P, Q and the epigraph per unit of P."""
    response = generators.q_response[generator]
    return 1.0, response, generators.mean_slope[generator, 0] + generators.mean_slope[generator, 1] * response


@compile_tasks
def _apply_prices(
    task: int,
    factors: ChainFactors,
    injections: _Injections,
    members: IntegerArray,
    weight: FloatArray,
    generators: GeneratorFactors,
    prices: FloatArray,
    gradient: FloatArray,
    result: _ChainStep,
) -> None:
    entry, gain = injections
    for device in select_range(task, len(members)):
        for member in range(members.shape[1]):
            force = gain[device, member, 0] * prices[entry[device, member, 0]]
            force += gain[device, member, 1] * prices[entry[device, member, 1]]
            if len(gradient):
                generator = members[device, member]
                for axis, step in enumerate(_compute_variable_steps(generators, generator)):
                    force -= step * gradient[3 * generator + axis]
            result.force[device, member] = weight[member] * force
        apply_force(factors, device, result.force[device], result.step[device], result.row_step[device])


@compile_in_place
def _add_injections(injections: _Injections, step: FloatArray, power: FloatArray) -> None:
    for device in range(step.shape[0]):
        for member in range(step.shape[1]):
            for axis in range(2):
                gain = injections.gain[device, member, axis]
                if gain != 0:
                    power[injections.entry[device, member, axis]] += gain * step[device, member]


@compile_tasks
def _add_member_steps(
    task: int, generators: GeneratorFactors, members: IntegerArray, step: FloatArray, generation: FloatArray
) -> None:
    for device in select_range(task, len(members)):
        for member in range(members.shape[1]):
            generator = members[device, member]
            for axis, ratio in enumerate(_compute_variable_steps(generators, generator)):
                generation[3 * generator + axis] += ratio * step[device, member]
