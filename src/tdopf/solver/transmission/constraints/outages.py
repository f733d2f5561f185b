"""Priced limits after an outage: ``limit + excess - |value|``, for the models of ``outage_rows.py``.

The Hessian of ``|value|`` has the term ``v v' / |value|``, where ``v`` is the gradient of the value's component at a
right angle to itself. It couples all of a row's variables, so each flow's row has it as a further term of the border.
"""

from dataclasses import dataclass, field, replace
from typing import NamedTuple, Self, TypeVar

import numpy as np

from tdopf.model.arrays import ComplexArray, FloatArray, IntegerArray
from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.family import KEY_BITS, HessianTerms, Multipliers, NetworkState
from tdopf.solver.transmission.constraints.priced import FIRST_SECURITY_KEY_BLOCK, PricedVariables
from tdopf.solver.transmission.constraints.terminal_sums import (
    add_power_hessians,
    compute_moved_power,
    differentiate_power,
    list_terminal_variables,
)
from tdopf.solver.transmission.formulation import Formulation
from tdopf.solver.transmission.outage_rows import SLOT_COUNT, OutageRows, decode_voltage_monitors

_LARGEST_EXCESS_PER_LIMIT = 1e3  # A priced variable needs a bound, which must never bind.
# Rows of one excess can be almost parallel. With less, rounding gives the matrix a wrong inertia at the final barrier.
_SMALLEST_REGULARIZATION = 1e-9
_STORED_OUTAGE_BITS = 20  # Of a key in a stored warm start.
_SMALLEST_MAGNITUDE_PU = 1e-6  # No row binds here, where the magnitude has no derivative.


@dataclass(frozen=True)
class OutageExcesses(PricedVariables):
    key_block = FIRST_SECURITY_KEY_BLOCK

    def compute_values(self, multipliers: Multipliers) -> FloatArray:
        return np.zeros(len(self.element))  # They are never omitted.


class RowValues(NamedTuple):
    """The rows' values as sums over *parts*, which are terminals, and over linear terms in x."""

    part_row: IntegerArray
    part_terminal: IntegerArray
    part_factor: ComplexArray  # [part, (P, Q)]
    linear_row: IntegerArray
    linear_variable: IntegerArray
    linear_factor: ComplexArray
    offset: ComplexArray

    def compute_values(self, x: FloatArray, part_power: ComplexArray) -> ComplexArray:
        values = self.offset.copy()
        parts = self.part_factor[:, 0] * part_power.real + self.part_factor[:, 1] * part_power.imag
        np.add.at(values, self.part_row, parts)
        np.add.at(values, self.linear_row, self.linear_factor * x[self.linear_variable])
        return values


@dataclass(frozen=True)
class OutageLimits(BorderedFamily):
    """The entries are those of the values, of the tangential terms, of the limits' voltages and of the excesses."""

    key_block = FIRST_SECURITY_KEY_BLOCK + 1

    rows: OutageRows
    sums: RowValues
    flow_rows: IntegerArray
    flow_entries: IntegerArray  # Among the entries of the values.
    voltage_variable: IntegerArray  # Per row: that of the monitored bus or terminal.
    excess_variable: IntegerArray
    values: ComplexArray = field(default_factory=lambda: np.empty(0, complex))

    def __len__(self) -> int:
        return len(self.rows)

    def compute_keys(self) -> IntegerArray:
        """Two rows of a very long plan can share a key, which only gives one the other's start."""
        pair_keys = (self.rows.monitor << _STORED_OUTAGE_BITS) + self.rows.outage
        return (SLOT_COUNT * pair_keys + self.rows.slot) % (1 << KEY_BITS)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        sums, rows, x = self.sums, self.rows, state.x
        own = sums.compute_values(x, state.terminal_power[sums.part_terminal])
        values[:] = rows.limit + rows.limit_slope * x[self.voltage_variable] + x[self.excess_variable] - abs(own)
        derivative = differentiate_power(state, sums.part_terminal)
        derivative = sums.part_factor[:, :1] * derivative.real + sums.part_factor[:, 1:] * derivative.imag
        derivative = np.append(derivative, sums.linear_factor)
        derivative *= _compute_rotations(own)[self.pattern.entry_term[: len(derivative)]]
        gradient = [-derivative.real, derivative.imag[self.flow_entries], rows.limit_slope, np.ones(len(self))]
        return replace(self, values=own, gradient=np.concatenate(gradient))

    def add_hessian_terms(self, state: NetworkState, z: FloatArray, weight: FloatArray, terms: HessianTerms) -> None:
        sums = self.sums
        price = ((z * _compute_rotations(self.values))[sums.part_row, None] * sums.part_factor).real
        add_power_hessians(state, sums.part_terminal, price[:, 0] + 1j * price[:, 1], terms)

    def compute_curvature_weights(self, z: FloatArray) -> FloatArray:
        return (z / np.maximum(abs(self.values), _SMALLEST_MAGNITUDE_PU))[self.flow_rows]

    def measure_curvature(
        self, state: NetworkState, dx: FloatArray, rotation: ComplexArray, result: FloatArray
    ) -> None:
        result[:] = abs(self.values)
        for step, step_rotation in ((dx, rotation), (-dx, rotation.conj())):
            power = compute_moved_power(state, self.sums.part_terminal, step, step_rotation)
            result -= abs(self.sums.compute_values(state.x + step, power)) / 2

    def fill_regularization(self, largest: float, result: FloatArray) -> None:
        super().fill_regularization(largest, result)
        result += _SMALLEST_REGULARIZATION

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        is_flow = self.rows.monitor < len(model.terminal_bus)
        return np.where(is_flow, np.minimum(self.rows.limit + self.rows.limit_slope, 1.0), 0.1) * 0.1

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        """Subtract, from each generator's margin, the price of the rows that depend on its output."""
        sums, start = self.sums, 2 * len(state.model.load)
        price = ((z * _compute_rotations(self.values))[sums.linear_row] * sums.linear_factor).real
        is_output = sums.linear_variable >= start
        np.subtract.at(multipliers.generator, np.divmod(sums.linear_variable[is_output] - start, 3), price[is_output])


_Limits = TypeVar("_Limits", bound=OutageLimits)


def list_row_values(model: Formulation, rows: OutageRows, *, has_own_voltages: bool = True) -> RowValues:
    terminal_count, index = len(model.terminal_bus), np.arange(len(rows))
    is_flow, is_branch_lost = rows.monitor < terminal_count, rows.outage < terminal_count // 2
    bus, sign = decode_voltage_monitors(terminal_count, rows.monitor[~is_flow])
    generator, by_output = rows.outage[~is_branch_lost] - terminal_count // 2, rows.factor[~is_branch_lost, 0]
    by_output[:, 0] += model.q_per_p[generator] * by_output[:, 1]
    correction = rows.correction.tocoo()
    return RowValues(
        part_row=np.append(index[is_flow], index[is_branch_lost].repeat(2)),
        part_terminal=np.append(rows.monitor[is_flow], 2 * rows.outage[is_branch_lost, None] + [0, 1]),
        part_factor=np.vstack([np.tile([1, 1j], (is_flow.sum(), 1)), rows.factor[is_branch_lost].reshape(-1, 2)]),
        linear_row=np.concatenate([index[~is_flow], index[~is_branch_lost].repeat(2), correction.row]),
        linear_variable=np.concatenate(
            [2 * bus + 1, (2 * len(model.load) + 3 * generator[:, None] + [0, 1]).ravel(), correction.col]
        ),
        linear_factor=np.concatenate([sign * has_own_voltages, by_output.ravel(), correction.data]),
        offset=rows.offset,
    )


def list_monitored_voltages(model: Formulation, monitor: IntegerArray) -> IntegerArray:
    """Return the index in x of the voltage at each monitored terminal or bus."""
    count = len(model.terminal_bus)
    bus = np.where(monitor < count, model.terminal_bus[monitor % count], decode_voltage_monitors(count, monitor)[0])
    return 2 * bus + 1


def compute_excess_prices(network: TransmissionNetwork, policy: SecurityPolicy, element: IntegerArray) -> FloatArray:
    """Return the price of each element's excess, in $/h per unit."""
    is_branch = element < len(network.branches.from_index)
    return np.where(is_branch, policy.overload_price_per_mvah * network.base_mva, policy.voltage_price_per_pu_h)


def build_outage_limits(
    network: TransmissionNetwork, policy: SecurityPolicy, model: Formulation, rows: OutageRows
) -> tuple[OutageExcesses, OutageLimits]:
    """The excesses follow the variables of ``model``."""
    element, first_row, owner = np.unique(rows.monitor >> 1, return_index=True, return_inverse=True)
    upper = _LARGEST_EXCESS_PER_LIMIT * (rows.limit + rows.limit_slope)[first_row]
    excesses = OutageExcesses(len(model.lower), element, upper, compute_excess_prices(network, policy, element))
    return excesses, build_row_family(OutageLimits, model, rows, list_row_values(model, rows), excesses, owner)


def build_row_family(
    kind: type[_Limits],
    model: Formulation,
    rows: OutageRows,
    sums: RowValues,
    excesses: OutageExcesses,
    owner: IntegerArray,
) -> _Limits:
    """``owner`` is each row's index among ``excesses``."""
    index, element, is_flow = np.arange(len(rows)), excesses.element, rows.monitor < len(model.terminal_bus)
    value_row = np.append(sums.part_row.repeat(4), sums.linear_row)
    value_variable = np.append(list_terminal_variables(model, sums.part_terminal), sums.linear_variable)
    flow_entries, tangential_term = np.flatnonzero(is_flow[value_row]), len(rows) + np.cumsum(is_flow) - 1
    voltage_variable, excess_variable = list_monitored_voltages(model, rows.monitor), excesses.start + owner
    vertices = _group_unknowns(np.concatenate([np.arange(len(element)), owner, owner[is_flow]]))
    pattern = BorderPattern(
        term_vertex=vertices[len(element) :],
        entry_term=np.concatenate([value_row, tangential_term[value_row[flow_entries]], index, index]),
        entry_variable=np.concatenate(
            [value_variable, value_variable[flow_entries], voltage_variable, excess_variable]
        ),
        kept_variable=excesses.start + np.arange(len(element)),
        kept_vertex=vertices[: len(element)],
    )
    return kind(pattern, rows, sums, index[is_flow], flow_entries, voltage_variable, excess_variable)


def _group_unknowns(owner: IntegerArray) -> IntegerArray:
    """Return a vertex for each unknown. Those of one ``owner`` fill its vertices in their order."""
    order = np.argsort(owner, kind="stable")
    rank, vertices = np.arange(len(owner)) - np.searchsorted(owner[order], owner[order]), np.empty_like(order)
    vertices[order] = np.cumsum(rank % 4 == 0) - 1
    return vertices


def _compute_rotations(values: ComplexArray) -> ComplexArray:
    """Return the factors that turn ``values`` into their magnitudes."""
    return values.conj() / np.maximum(abs(values), _SMALLEST_MAGNITUDE_PU)
