"""The priced reactive reserve: ``sign * (Q - limit) + use``, with limits inside each generator's range."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.security import SecurityPolicy
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.bordered import BorderedFamily, BorderPattern
from tdopf.solver.transmission.constraints.family import Multipliers, NetworkState, compute_side_keys
from tdopf.solver.transmission.constraints.priced import FIRST_SECURITY_KEY_BLOCK, PricedVariables
from tdopf.solver.transmission.formulation import Formulation


@dataclass(frozen=True)
class ReactiveReserveUse(PricedVariables):
    key_block = FIRST_SECURITY_KEY_BLOCK + 2

    def compute_values(self, multipliers: Multipliers) -> FloatArray:
        return np.zeros(len(self.element))  # They are never omitted.


@dataclass(frozen=True)
class ReactiveReserve(BorderedFamily):
    key_block = FIRST_SECURITY_KEY_BLOCK + 3

    generator: IntegerArray  # Per row.
    sign: FloatArray
    limit: FloatArray

    def __len__(self) -> int:
        return len(self.generator)

    def compute_keys(self) -> IntegerArray:
        return compute_side_keys(self.generator, self.sign)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        evaluated = replace(self, gradient=np.append(self.sign, np.ones(len(self))))
        evaluated.multiply_jacobian(state, state.x, values)
        values -= self.sign * self.limit
        return evaluated

    def compute_row_ranges(self, model: Formulation) -> FloatArray:
        return np.minimum(np.diff(self.limit)[::2], 1.0).repeat(2)

    def add_multipliers(
        self, network: TransmissionNetwork, state: NetworkState, z: FloatArray, multipliers: Multipliers
    ) -> None:
        np.add.at(multipliers.generator[:, 1], self.generator, self.sign * z)


def build_reactive_reserve(
    network: TransmissionNetwork, policy: SecurityPolicy, model: Formulation
) -> tuple[ReactiveReserveUse, ReactiveReserve]:
    """The uses follow the variables of ``model``."""
    generators = network.generators
    bounds = np.column_stack([generators.q_min_mvar, generators.q_max_mvar]) / network.base_mva
    is_free = model.is_free[2 * len(model.load) + 1 :: 3][: len(bounds)]
    generator = np.flatnonzero(is_free & np.isfinite(bounds).all(axis=1))
    width, sign = np.diff(bounds[generator]).ravel(), np.tile([1.0, -1.0], len(generator))
    price = np.full(len(generator), policy.reactive_reserve_price_per_mvarh * network.base_mva)
    uses, owner = ReactiveReserveUse(len(model.lower), generator, width, price), np.arange(len(generator)).repeat(2)
    pattern = BorderPattern(
        term_vertex=owner,
        entry_term=np.tile(np.arange(len(owner)), 2),
        entry_variable=np.append(2 * len(model.load) + 3 * generator[owner] + 1, uses.start + owner),
        kept_variable=uses.start + owner[::2],
        kept_vertex=owner[::2],
    )
    limit = bounds[generator].ravel() + sign * policy.reactive_reserve_fraction * width[owner]
    return uses, ReactiveReserve(pattern, generator[owner], sign, limit)
