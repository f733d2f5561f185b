"""Spinning reserve. Each award and each priced shortfall is a variable, and the rows are linear:

capacity - P - award                               per generator, and summed over a generating unit
sustained - weight * P - award                     per battery
sum of the zone's awards + shortfall - requirement
"""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np
from scipy import sparse

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.reserves import compute_zone_maxima, get_reserve_capacity, trim_free_awards
from tdopf.model.transmission import Reserves, TransmissionNetwork
from tdopf.model.unit_ranges import get_unit_capacity, list_unit_ranges
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.family import (
    ConstraintFamily,
    Multipliers,
    NetworkState,
    SoftFamily,
    Violation,
)
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.formulation import Formulation, get_generator_entries
from tdopf.solver.transmission.generator_model import INTERIOR_WIDTH_PU

# A bound that the rows imply is moved outward by this factor, since it would otherwise share their multipliers.
_IMPLIED_BOUND_FACTOR = 1.2
_BINDING_DISTANCE_PU = 1e-5  # As in the release check.
_LARGEST_AWARD_PU = 1e4


class ReserveAwards(PricedVariables):
    """The elements are generators."""

    key_block = 9
    is_penalty = False

    def compute_awards(self, network: TransmissionNetwork, x: FloatArray) -> FloatArray:
        """Return ``TransmissionSolution.reserve_mw``."""
        assert network.reserves is not None
        reserve_mw = np.zeros(len(network.generators.bus_index))
        reserve_mw[self.element] = x[self.variables].clip(0, self.upper) * network.base_mva
        return trim_free_awards(network.reserves, reserve_mw)


class ReserveShortfalls(PricedVariables):
    """The elements are zones."""

    key_block = 10


@dataclass(frozen=True)
class _LinearRows(BorderedFamily):
    keys: IntegerArray
    constant: FloatArray

    def __len__(self) -> int:
        return len(self.keys)

    def compute_keys(self) -> IntegerArray:
        return self.keys

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        self.multiply_jacobian(state, state.x, values)
        values += self.constant
        return self


class ReserveHeadroom(_LinearRows):
    """A key is twice a generator's index, plus 1 for the row of its unit, plus twice their count for its energy."""

    key_block = 11

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        return (self.constant + self._sum_by_row(self.gradient * model.lower[self.pattern.entry_variable])).clip(max=1)

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        """At an output of ``capacity``, the row's price is part of that of the generator's own maximum."""
        is_power = self.pattern.entry_variable < 2 * len(state.model.load) + 3 * len(state.model.generator_bus)
        row, variable = self.pattern.entry_term[is_power], self.pattern.entry_variable[is_power]
        generator, is_unit = (variable - 2 * len(state.model.load)) // 3, self.keys[row] % 2 == 1
        gradient = self.gradient[is_power]
        is_apart = is_unit | (self.constant[row] + gradient * state.x[variable] > _BINDING_DISTANCE_PU)
        np.add.at(multipliers.generator[:, 0], generator, gradient * z[row] * is_apart)
        np.add.at(multipliers.unit, generator, z[row] * is_unit)


class ReserveRequirements(_LinearRows, SoftFamily):
    """A key is a zone's index."""

    key_block = 15

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        multipliers.reserve[self.keys] = z

    def compute_row_scales(self) -> FloatArray:
        return np.ones(len(self))

    def describe_violation(
        self, network: TransmissionNetwork, state: NetworkState, row: int, excess: float
    ) -> Violation:
        assert network.reserves is not None
        return describe_shortfall(network.reserves, self.keys[row], excess * network.base_mva)


def describe_shortfall(reserves: Reserves, zone: int, shortfall_mw: float) -> Violation:
    element, bound = f"reserve.{reserves.names[zone]}", reserves.requirement_mw[zone]
    description = f"{element}: the reserve is {shortfall_mw:.4g} MW below the requirement of {bound:g} MW"
    return Violation(description, element, "reserve_min", bound - shortfall_mw, bound, "MW")


def build_reserve_families(network: TransmissionNetwork, model: Formulation) -> list[ConstraintFamily]:
    """Return no families without reserve zones. Their variables follow those of ``model``."""
    if (reserves := network.reserves) is None:
        return []
    base_mva, count = network.base_mva, len(network.generators.bus_index)
    requirement, capacity = reserves.requirement_mw / base_mva, get_reserve_capacity(network) / base_mva
    lowest = get_generator_entries(model, model.lower)[:count, 0]
    ranges = tuple(replace(unit, p_max_mw=get_unit_capacity(unit)) for unit in network.generators.unit_ranges or ())
    units = [
        (unit.generator_index.astype(np.int64), unit.p_max_mw / base_mva)
        for unit in list_unit_ranges(replace(network.generators, p_max_mw=capacity * base_mva, unit_ranges=ranges))
    ]
    # A zone's member with a negative offer gains from an award beyond the requirement.
    is_paying = (reserves.cost_per_mwh < 0) & (compute_zone_maxima(reserves, np.ones(len(requirement))) > 0)
    useful = np.fmin(
        capacity - lowest, np.where(is_paying, _LARGEST_AWARD_PU, compute_zone_maxima(reserves, requirement))
    )
    for members, limit in units:
        useful[members] = np.minimum(useful[members], limit - lowest[members].sum())
    weight, sustained = np.zeros((2, count))
    if reserves.output_weight is not None and reserves.sustained_mw is not None:
        weight, sustained, rows = reserves.output_weight, reserves.sustained_mw / base_mva, reserves.output_weight > 0
        useful[rows] = np.minimum(useful[rows], sustained[rows] - weight[rows] * lowest[rows])
    upper = np.minimum(reserves.max_mw / base_mva, _IMPLIED_BOUND_FACTOR * useful)
    element = np.flatnonzero(network.generators.in_service & (upper > INTERIOR_WIDTH_PU))
    awards = ReserveAwards(len(model.lower), element, upper[element], base_mva * reserves.cost_per_mwh[element])

    zone = np.flatnonzero(requirement > INTERIOR_WIDTH_PU)
    priced = zone[:0] if reserves.shortfall_price_per_mwh is None else zone
    price = np.full(len(priced), base_mva * (reserves.shortfall_price_per_mwh or 0.0))
    shortfalls = ReserveShortfalls(awards.variables.stop, priced, _IMPLIED_BOUND_FACTOR * requirement[priced], price)
    row, award = sparse.csr_array(reserves.is_member)[zone][:, element].nonzero()
    shortfall = np.arange(len(priced))
    entries = np.append(row, shortfall), np.append(awards.start + award, shortfalls.start + shortfall)
    pattern = BorderPattern(np.arange(len(zone)), *entries, shortfalls.start + shortfall, shortfall)
    # A requirement of exactly the available reserve keeps an interior.
    constant = INTERIOR_WIDTH_PU - requirement[zone]
    requirements = ReserveRequirements(pattern, zone, constant, gradient=np.ones(len(entries[0])))
    return [awards, shortfalls, _build_headroom(model, awards, capacity, units, weight, sustained), requirements]


def _build_headroom(
    model: Formulation,
    awards: ReserveAwards,
    capacity: FloatArray,
    units: list[tuple[IntegerArray, float]],
    output_weight: FloatArray,
    sustained: FloatArray,
) -> ReserveHeadroom:
    """Each award shares a vertex with its generator's rows."""
    award_count, generator_start = len(awards.element), 2 * len(model.load)
    powered, stored = (
        np.flatnonzero(np.isfinite(capacity[awards.element])),
        np.flatnonzero(output_weight[awards.element]),
    )
    limited = np.append(powered, stored)
    generator, is_energy = awards.element[limited], np.arange(len(limited)) >= len(powered)
    keys, terms = [2 * (generator + len(capacity) * is_energy)], [np.tile(np.arange(len(limited)), 2)]
    constants = [np.where(is_energy, sustained[generator], capacity[generator])]
    variables = [generator_start + 3 * generator, awards.start + limited]
    for members, limit in units:
        if len(own := np.flatnonzero(np.isin(awards.element, members))) and limit < capacity[members].sum():
            terms.append(np.full(len(members) + len(own), len(limited) + len(keys) - 1))
            variables += [generator_start + 3 * members, awards.start + own]
            keys.append(2 * members[:1] + 1)
            constants.append(np.array([limit]))
    vertex, kept = np.append(limited, award_count + np.arange(len(keys) - 1)), np.arange(award_count)
    pattern = BorderPattern(vertex, np.concatenate(terms), np.concatenate(variables), awards.start + kept, kept)
    gradient = np.full(len(pattern.entry_term), -1.0)
    gradient[len(powered) : len(limited)] = -output_weight[awards.element[stored]]
    return ReserveHeadroom(pattern, np.concatenate(keys), np.concatenate(constants), gradient=gradient)
