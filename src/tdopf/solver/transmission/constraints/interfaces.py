"""The limits of interfaces: ``side * (flow - limit)``, with a side of 1 for a minimum and -1 for a maximum."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.family import (
    HessianTerms,
    Multipliers,
    NetworkState,
    SoftFamily,
    Violation,
    compute_side_keys,
)
from tdopf.solver.transmission.constraints.terminal_sums import (
    add_power_hessians,
    compute_moved_power,
    differentiate_power,
    list_terminal_variables,
)
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.generator_model import INTERIOR_WIDTH_PU


@dataclass(frozen=True)
class InterfaceLimits(BorderedFamily, SoftFamily):
    """A *summand* is one branch in one row."""

    key_block = 3

    interface: IntegerArray  # Per row.
    side: FloatArray
    limit: FloatArray
    row: IntegerArray  # Per summand.
    terminal: IntegerArray
    factor: FloatArray

    def __len__(self) -> int:
        return len(self.interface)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.interface, self.side)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        values[:] = self._sum_flows(state.terminal_power[self.terminal]) - self.side * self.limit
        return replace(self, gradient=(self.factor[:, None] * differentiate_power(state, self.terminal).real).ravel())

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        add_power_hessians(state, self.terminal, (-z[self.row] * self.factor).astype(complex), terms)

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        ahead = compute_moved_power(state, self.terminal, dx, rotation)
        behind = compute_moved_power(state, self.terminal, -dx, rotation.conj())
        result[:] = self._sum_flows((ahead + behind) / 2 - state.terminal_power[self.terminal])

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        np.subtract.at(multipliers.interface, self.interface, self.side * z)

    def compute_row_scales(self) -> FloatArray:
        return np.ones(len(self))

    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        interfaces, index, is_maximum = network.interfaces, self.interface[row], int(self.side[row] < 0)
        assert interfaces is not None
        element, excess_mw = f"interface.{interfaces.names[index]}", excess * network.base_mva
        bound = (interfaces.flow_min_mw, interfaces.flow_max_mw)[is_maximum][index]
        relation, limit = (("below the minimum", "flow_min"), ("above the maximum", "flow_max"))[is_maximum]
        description = f"{element}: the flow is {excess_mw:.4g} MW {relation} of {bound:g} MW"
        return Violation(description, element, limit, bound - self.side[row] * excess_mw, bound, "MW")

    def _sum_flows(self, power: ComplexArray) -> FloatArray:
        """Return ``side * flow``, given each summand's ``power``."""
        return np.bincount(self.row, self.factor * power.real, len(self)).astype(float)


def build_interface_limits(network: TransmissionNetwork, model: Formulation) -> list[InterfaceLimits]:
    """Return the family, unless it has no rows. Both rows of an interface share a vertex."""
    if (interfaces := network.interfaces) is None:
        return []
    is_closed = network.branches.in_service[interfaces.branch_index]
    limits = np.column_stack([interfaces.flow_min_mw, interfaces.flow_max_mw]) / network.base_mva
    # Equal limits keep an interior, and so does a limit of 0 on a flow that the network forces to 0.
    limits += [-INTERIOR_WIDTH_PU / 2, INTERIOR_WIDTH_PU / 2]
    interface, column = np.nonzero(np.isfinite(limits))
    if not len(interface):
        return []
    row, member = np.nonzero((interface[:, None] == interfaces.interface_index) & is_closed)
    side, terminal = 1.0 - 2.0 * column, 2 * interfaces.branch_index[member].astype(np.int64)
    vertex = np.unique(interface, return_inverse=True)[1]
    pattern = BorderPattern(vertex, row.repeat(4), list_terminal_variables(model, terminal).ravel())
    factor = side[row] * interfaces.sign[member]
    return [InterfaceLimits(pattern, interface, side, limits[interface, column], row, terminal, factor)]
