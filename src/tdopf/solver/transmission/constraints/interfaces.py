"""The limits of interfaces: ``side * (flow - limit) + excess``, with a side of 1 for a minimum and -1 for a maximum."""

from dataclasses import dataclass, field, replace
from typing import Self

import numpy as np
from scipy import sparse

from tdopf.model.arrays import BoolArray, ComplexArray, FloatArray, IntegerArray
from tdopf.model.transmission import Interfaces, TransmissionNetwork
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    HessianTerms,
    Multipliers,
    NetworkState,
    SoftFamily,
    Violation,
    compute_side_keys,
    find_equality_rows,
)
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.constraints.terminal_sums import (
    add_power_hessians,
    compute_moved_power,
    differentiate_power,
    list_terminal_variables,
)
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.generator_model import INTERIOR_WIDTH_PU

_LARGEST_FLOW_PU = 1000.0
_SCREENED_ROW_COUNT = 128  # Fewer rows fill the factorization too little to be worth its new analysis.
_SMALLEST_SCALE_PU = 1.0  # A row is near within a part of its limit, or of this.


class InterfaceExcesses(PricedVariables):
    key_block = 2


@dataclass(frozen=True)
class InterfaceLimits(BorderedFamily, SoftFamily):
    """A *summand* is one branch in one row."""

    key_block = 3

    interface: IntegerArray  # Per row.
    side: FloatArray
    limit: FloatArray
    excess: IntegerArray  # The index in x of its priced excess. It is empty without those.
    row: IntegerArray  # Per summand.
    terminal: IntegerArray
    factor: FloatArray
    # The last result of ``select_rows``. While its pattern stays the same object, so does the Newton matrix.
    _selections: dict[bytes, Self] = field(default_factory=dict, kw_only=True, repr=False, compare=False)

    @property
    def is_screened(self) -> bool:
        return len(self) > _SCREENED_ROW_COUNT and not len(self.excess)

    def __len__(self) -> int:
        return len(self.interface)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.interface, self.side)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        values[:] = self._sum_flows(state.terminal_power[self.terminal]) - self.side * self.limit
        values[: len(self.excess)] += state.x[self.excess]
        derivatives = self.factor[:, None] * differentiate_power(state, self.terminal).real
        return replace(self, gradient=np.append(derivatives, np.ones(len(self.excess))))

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        add_power_hessians(state, self.terminal, (-z[self.row] * self.factor).astype(complex), terms)

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        ahead = compute_moved_power(state, self.terminal, dx, rotation)
        behind = compute_moved_power(state, self.terminal, -dx, rotation.conj())
        result[:] = self._sum_flows((ahead + behind) / 2 - state.terminal_power[self.terminal])

    def mark_near_rows(self, state: NetworkState, loading: float, flow_change_pu: float, is_near: BoolArray) -> None:
        if self.is_screened:
            distance = self._sum_flows(state.terminal_power[self.terminal]) - self.side * self.limit
            is_near[:] = distance < (1 - loading) * np.maximum(abs(self.limit), _SMALLEST_SCALE_PU) + flow_change_pu

    def select_rows(self, is_selected: BoolArray) -> Self:
        if is_selected.all():
            return self
        if (key := is_selected.tobytes()) not in self._selections:
            rows, is_kept = np.flatnonzero(is_selected), is_selected[self.row]
            row, vertex = (
                np.searchsorted(rows, self.row[is_kept]),
                np.unique(self.interface[rows], return_inverse=True)[1],
            )
            pattern = BorderPattern(vertex, row.repeat(4), self.pattern.entry_variable[is_kept.repeat(4)])
            by_row = self.interface[rows], self.side[rows], self.limit[rows], self.excess
            self._selections.clear()
            self._selections[key] = type(self)(pattern, *by_row, row, self.terminal[is_kept], self.factor[is_kept])
        return self._selections[key]

    def list_equality_rows(self) -> IntegerArray:
        return find_equality_rows(self.interface, -self.side * self.limit)

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        np.subtract.at(multipliers.interface, self.interface, self.side * z)

    def compute_row_scales(self) -> FloatArray:
        return np.ones(len(self))

    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        assert network.interfaces is not None
        return describe_excess(network.interfaces, self.interface[row], -self.side[row] * excess * network.base_mva)

    def _sum_flows(self, power: ComplexArray) -> FloatArray:
        """Return ``side * flow``, given each summand's ``power``."""
        return np.bincount(self.row, self.factor * power.real, len(self)).astype(float)


def describe_excess(interfaces: Interfaces, index: int, excess_mw: float) -> Violation:
    """``excess_mw`` is negative below the minimum."""
    element, is_maximum = f"interface.{interfaces.names[index]}", int(excess_mw > 0)
    bound = (interfaces.flow_min_mw, interfaces.flow_max_mw)[is_maximum][index]
    relation, limit = (("below the minimum", "flow_min"), ("above the maximum", "flow_max"))[is_maximum]
    description = f"{element}: the flow is {abs(excess_mw):.4g} MW {relation} of {bound:g} MW"
    return Violation(description, element, limit, bound + excess_mw, bound, "MW")


def build_interface_families(network: TransmissionNetwork, model: Formulation) -> list[ConstraintFamily]:
    """Return no families without limits. Both rows of an interface share a vertex with its excess, if it has one."""
    if (interfaces := network.interfaces) is None:
        return []
    is_closed = network.branches.in_service[interfaces.branch_index]
    limits = np.column_stack([interfaces.flow_min_mw, interfaces.flow_max_mw]) / network.base_mva
    # A limit of 0 on a flow that the network forces to 0 keeps an interior.
    limits += [-INTERIOR_WIDTH_PU / 2, INTERIOR_WIDTH_PU / 2]
    interface, column = np.nonzero(np.isfinite(limits))
    if not len(interface):
        return []
    closed, shape = np.flatnonzero(is_closed), (len(limits), len(is_closed))
    is_member = sparse.csr_array((is_closed[closed], (interfaces.interface_index[closed], closed)), shape)
    row, member = is_member[interface].nonzero()
    side, terminal = 1.0 - 2.0 * column, 2 * interfaces.branch_index[member].astype(np.int64)
    element, vertex = np.unique(interface, return_inverse=True)
    price = interfaces.excess_price_per_mwh
    priced, priced_rows = np.arange(len(element) if price else 0), np.arange(len(vertex) if price else 0)
    upper = abs(limits[np.isfinite(limits)]).max() + _LARGEST_FLOW_PU
    excesses = InterfaceExcesses(
        len(model.lower),
        element[priced],
        np.full(len(priced), upper),
        np.full(len(priced), (price or 0) * network.base_mva),
    )
    excess = excesses.start + vertex[priced_rows]
    entries = np.append(row.repeat(4), priced_rows), np.append(list_terminal_variables(model, terminal), excess)
    pattern, factor = (
        BorderPattern(vertex, *entries, excesses.start + priced, priced),
        side[row] * interfaces.sign[member],
    )
    return [
        excesses,
        InterfaceLimits(pattern, interface, side, limits[interface, column], excess, row, terminal, factor),
    ]
