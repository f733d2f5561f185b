"""Priced overloads: one variable per branch, in pu of apparent power, which widens the normal limits of both its ends.

With ``limit`` the rating or the current limit at 1 pu, ``u = |power|^2 / limit^2``, and ``scale`` the terminal's
voltage for a current limit and otherwise 1, a row is

    2 * (scale + overload / limit - sqrt(u)).

It is linear in the overload and concave in the power. At the limit it has the slope of a row of ``FlowLimits``, and so
its multiplier. Below ``_SMOOTHED_LOADING``, where no row binds, the root continues as its tangent.
"""

from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import compute_end_limits, get_current_limits
from tdopf.model.transmission import Branches, TransmissionNetwork
from tdopf.solver.transmission.condensation import GeneratorFactors
from tdopf.solver.transmission.constraints.family import (
    KEY_BITS,
    ConstraintFamily,
    Elimination,
    HessianTerms,
    Multipliers,
    NetworkState,
)
from tdopf.solver.transmission.constraints.flows import CurrentLimits, FlowLimits
from tdopf.solver.transmission.constraints.priced import FIRST_PRICED_KEY_BLOCK, PricedVariables

_SMOOTHED_LOADING = 0.3
# The bound of an overload, as a multiple of the emergency rating, and at most of the normal one. The emergency rating
# has its own rows, so this bound only gives the diagnosis, which has no costs, a minimum.
_BOUND_PER_EMERGENCY_RATING, _BOUND_PER_RATING = 2.0, 100.0


@dataclass(frozen=True)
class Overloads(PricedVariables):
    """``PricedRatings`` eliminates these variables."""

    key_block = FIRST_PRICED_KEY_BLOCK + 1

    def compute_values(self, multipliers: Multipliers) -> FloatArray:
        return multipliers.rating[self.element]


@dataclass(frozen=True)
class PricedRatings(ConstraintFamily):
    """It must follow its ``Overloads``, whose Hessian terms it reads."""

    key_block = FlowLimits.key_block  # A row continues that of the same limit in a solve without overloads.

    overloads: Overloads
    flows: FlowLimits  # Their rows are ``1 - u``. A terminal with both kinds of limit occurs twice.
    owner: IntegerArray  # Per row: the index of its overload.
    is_current: BoolArray
    squared_loading: FloatArray = field(default_factory=lambda: np.empty(0))  # ``u``
    # The derivatives of the rows without their overloads, as in ``FlowLimits``.
    limits: FlowLimits = field(default_factory=lambda: FlowLimits(np.empty(0, np.uint32), np.empty(0), np.empty(0)))

    def __len__(self) -> int:
        return len(self.owner)

    def compute_keys(self) -> IntegerArray:
        return self.flows.terminal + self.is_current * (CurrentLimits.key_block - FlowLimits.key_block << KEY_BITS)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        flows = self.flows.evaluate_rows(state, values)
        squared_loading = 1 - values
        root = _smooth_root(squared_loading)
        overload = state.x[self.overloads.variables][self.owner]
        values[:] = 2 * self._get_scales(state) + flows.compute_row_scales() * overload - root - squared_loading / root
        gradient = flows.gradient / root[:, None]
        gradient[:, 1] += 2 * self.is_current
        return replace(self, flows=flows, squared_loading=squared_loading, limits=replace(flows, gradient=gradient))

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        self.limits.subtract_gradient(state, weights, result)
        result[self.overloads.variables] -= self._sum_by_overload(self.flows.compute_row_scales() * weights)

    def multiply_jacobian(self, state: NetworkState, dx: FloatArray, result: FloatArray) -> None:
        self.limits.multiply_jacobian(state, dx, result)
        result += self.flows.compute_row_scales() * dx[self.overloads.variables][self.owner]

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        """What remains after the elimination of the overloads is a sum of squares, as in ``condensation.py``."""
        root = _smooth_root(self.squared_loading)
        self.flows.add_hessian_terms(state, z / root, self._compute_root_curvature() * -z, terms)
        own_curvature = terms.diagonal[self.overloads.variables].copy()
        scale, terminal = self.flows.compute_row_scales(), self.flows.terminal
        terms.diagonal[self.overloads.variables] += self._sum_by_overload(weight * scale**2)
        response = self._compute_responses(weight, terms.diagonal)
        gradient = self.limits.gradient + scale[:, None] * _orient_gradients(response.gradient[self.owner], terminal)
        replace(self.flows, gradient=gradient).add_hessian_terms(state, np.zeros_like(z), weight, terms)
        response.add_hessian_terms(state, np.zeros_like(own_curvature), own_curvature, terms)

    def eliminate_variables(
        self, state: NetworkState, weight: FloatArray, curvature: FloatArray, factors: GeneratorFactors
    ) -> Elimination:
        response = self._compute_responses(weight, curvature)
        return _FlowResponses(state, self.overloads.variables, response, 1 / curvature[self.overloads.variables])

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        self.flows.measure_curvature(state, dx, rotation, result)
        self.flows.multiply_jacobian(state, dx, change := np.empty_like(result))
        loadings = np.array([self.squared_loading - result + change, self.squared_loading - result - change])
        loadings = np.vstack([loadings, self.squared_loading])
        behind, ahead, present = (root := _smooth_root(loadings)) + loadings / root
        result[:] = present - (behind + ahead) / 2

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        self.limits.fill_regularization(largest, result)

    def mark_near_rows(self, state: NetworkState, loading: float, flow_change_pu: float, is_near: BoolArray) -> None:
        self.flows.mark_near_rows(state, loading, flow_change_pu, is_near)
        if self.is_current.any():
            currents, is_near_current = CurrentLimits(**vars(self.flows)), np.empty_like(is_near)
            currents.mark_near_rows(state, loading, flow_change_pu, is_near_current)
            np.copyto(is_near, is_near_current, where=self.is_current)

    def select_rows(self, is_selected: BoolArray) -> Self:
        flows = self.flows.select_rows(is_selected)
        return replace(self, flows=flows, owner=self.owner[is_selected], is_current=self.is_current[is_selected])

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        self.flows.add_multipliers(network, state, z, multipliers)

    def _get_scales(self, state: NetworkState) -> FloatArray:
        return np.where(self.is_current, state.x[2 * state.model.terminal_bus[self.flows.terminal] + 1], 1.0)

    def _compute_root_curvature(self) -> FloatArray:
        """Return the second derivative of a row by ``u``."""
        return (self.squared_loading > _SMOOTHED_LOADING**2) / (2 * _smooth_root(self.squared_loading) ** 3)

    def _sum_by_overload(self, values: FloatArray) -> FloatArray:
        return np.bincount(self.owner, values, len(self.overloads.element)).astype(float)

    def _compute_responses(self, weight: FloatArray, curvature: FloatArray) -> FlowLimits:
        """Return, as the gradients of rows at the from ends, each overload's response to its branch's variables."""
        weighted = (weight * self.flows.compute_row_scales())[:, None] * self.limits.gradient
        sums = np.column_stack([*map(self._sum_by_overload, _orient_gradients(weighted, self.flows.terminal).T)])
        terminal, zeros = (2 * self.overloads.element).astype(np.uint32), np.zeros(len(sums))
        return FlowLimits(terminal, zeros, zeros, sums / -curvature[self.overloads.variables, None])


def build_overloads(
    network: TransmissionNetwork, emergency: Branches, is_priced: BoolArray, price_per_mvah: float, start: int
) -> tuple[Overloads, PricedRatings]:
    """Return the families of the branches that ``is_priced``. ``emergency`` has their hard limits."""
    branches, base_mva, element = network.branches, network.base_mva, np.flatnonzero(is_priced)
    normal_mva, emergency_mva = (compute_end_limits(each)[element] for each in (branches, emergency))
    upper_mva = np.minimum(
        _BOUND_PER_EMERGENCY_RATING * emergency_mva.max(axis=1), _BOUND_PER_RATING * normal_mva.min(axis=1)
    )
    overloads = Overloads(start, element, upper_mva / base_mva, np.full(len(element), price_per_mvah * base_mva))
    limits_mva = np.stack(np.broadcast_arrays(branches.rating_mva[:, None], get_current_limits(branches)), axis=2)
    owner, end, kind = np.nonzero(np.isfinite(limits_mva := limits_mva[element]))
    limit_mva = limits_mva[owner, end, kind]
    flows = FlowLimits((2 * element[owner] + end).astype(np.uint32), limit_mva, (base_mva / limit_mva) ** 2)
    return overloads, PricedRatings(overloads, flows, owner, kind == 1)


def _smooth_root(squared_loading: FloatArray) -> FloatArray:
    """Return the ``root`` for which ``(root + u / root) / 2`` is the continued square root."""
    return np.sqrt(np.maximum(squared_loading, _SMOOTHED_LOADING**2))


def _orient_gradients(gradient: FloatArray, terminal: np.ndarray) -> FloatArray:
    """Convert derivatives by the variables of ``terminal`` into those of its branch's from end, or back."""
    return np.where((terminal & 1)[:, None], gradient[:, [0, 2, 1]] * [-1.0, 1.0, 1.0], gradient)


@dataclass(frozen=True)
class _FlowResponses(Elimination):
    state: NetworkState
    variables: slice
    response: FlowLimits
    compliance: FloatArray

    def add_matrix_terms(self, diagonal: FloatArray, edge_blocks: FloatArray) -> None:
        """``PricedRatings.add_hessian_terms`` has added them."""

    def add_terms(self, gradient: FloatArray, right_hand_side: FloatArray) -> None:
        terms = np.zeros(2 * len(right_hand_side))
        self.response.subtract_gradient(self.state, gradient[self.variables], terms)
        right_hand_side[:, :2] += terms.reshape(-1, 2)

    def expand_solution(self, gradient: FloatArray, solution: FloatArray, dx: FloatArray) -> None:
        self.response.multiply_jacobian(self.state, dx, dx[self.variables])
        dx[self.variables] -= self.compliance * gradient[self.variables]
