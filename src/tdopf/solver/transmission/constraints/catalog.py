"""The families of a network, and their rows as one vector g."""

from collections.abc import Iterable, Iterator
from itertools import accumulate, pairwise, starmap
from typing import Self, TypeVar

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.angles import build_angle_limits
from tdopf.solver.transmission.constraints.bounds import build_bounds
from tdopf.solver.transmission.constraints.family import KEY_BITS, ConstraintFamily, NetworkState, SoftFamily
from tdopf.solver.transmission.constraints.flows import CurrentLimits, FlowLimits
from tdopf.solver.transmission.constraints.reactive import build_reactive_limits
from tdopf.solver.transmission.constraints.segments import build_segments
from tdopf.solver.transmission.constraints.units import build_unit_ranges
from tdopf.solver.transmission.formulation import Formulation, build_formulation
from tdopf.solver.transmission.generator_model import FIXED_WIDTH_PU, build_generator_model

Family = TypeVar("Family", bound=ConstraintFamily)


class Constraints:
    """Iteration yields each family with the slice of its rows."""

    def __init__(self, families: Iterable[ConstraintFamily]) -> None:
        self.families = tuple(families)
        starts = list(accumulate(map(len, self.families), initial=0))
        self.row_count, self._rows = starts[-1], list(starmap(slice, pairwise(starts)))

    def __iter__(self) -> Iterator[tuple[ConstraintFamily, slice]]:
        return zip(self.families, self._rows, strict=True)

    def get_family(self, kind: type[Family]) -> tuple[Family, slice]:
        """Return the first family of ``kind``, which must exist."""
        return next((family, rows) for family, rows in self if isinstance(family, kind))

    def list_soft_families(self) -> list[tuple[SoftFamily, slice]]:
        return [(family, rows) for family, rows in self if isinstance(family, SoftFamily)]

    def mark_soft_rows(self) -> BoolArray:
        return np.repeat([isinstance(each, SoftFamily) for each in self.families], list(map(len, self.families)))

    def compute_keys(self) -> IntegerArray:
        """Return an identifier of each row that does not depend on which other rows exist."""
        keys = [each.compute_keys().astype(np.int64) + (each.key_block << KEY_BITS) for each in self.families]
        return np.concatenate(keys)

    def select_rows(self, is_selected: BoolArray) -> Self:
        return type(self)(family.select_rows(is_selected[rows]) for family, rows in self)

    def evaluate_rows(self, state: NetworkState, values: FloatArray) -> Self:
        """Fill ``values`` with g, and return the families with their derivatives at ``state``."""
        return type(self)(family.evaluate_rows(state, values[rows]) for family, rows in self)

    def subtract_gradient(self, state: NetworkState, weights: FloatArray, result: FloatArray) -> None:
        for family, rows in self:
            family.subtract_gradient(state, weights[rows], result)


def build_constraints(network: TransmissionNetwork) -> tuple[Formulation, Constraints]:
    """Return the formulation, with the ranges of its variables narrowed to what the rows allow, and those rows."""
    generators = build_generator_model(network)
    model = build_formulation(network, generators)
    reactive_limits, is_implied = build_reactive_limits(network, model.lower, model.upper)
    model = model._replace(is_free=model.upper - model.lower > FIXED_WIDTH_PU)
    # A family with kernels stays even without rows, so that any solve compiles them.
    return model, Constraints(
        [
            build_bounds(model, is_implied),
            build_segments(generators),
            *filter(len, [build_unit_ranges(generators.units), reactive_limits]),
            build_angle_limits(network.branches),
            FlowLimits.build_rows(network),
            *filter(len, [CurrentLimits.build_rows(network)]),
        ]
    )
