"""The families of a network, and their rows as one vector g."""

from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import accumulate, pairwise, starmap
from typing import Self, TypeVar, cast

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.branch_ratings import compute_end_limits
from tdopf.model.shortage import ShortagePolicy, select_overload_ratings
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.transmission.constraints.angles import build_angle_limits
from tdopf.solver.transmission.constraints.bounds import build_bounds
from tdopf.solver.transmission.constraints.family import KEY_BITS, ConstraintFamily, NetworkState, SoftFamily
from tdopf.solver.transmission.constraints.flows import FlowLimits, build_flow_limits
from tdopf.solver.transmission.constraints.interfaces import build_interface_families
from tdopf.solver.transmission.constraints.overloads import build_overloads
from tdopf.solver.transmission.constraints.priced import PricedVariables
from tdopf.solver.transmission.constraints.reactive import build_reactive_limits
from tdopf.solver.transmission.constraints.reserves import build_reserve_families
from tdopf.solver.transmission.constraints.segments import build_segments
from tdopf.solver.transmission.constraints.shedding import build_load_shedding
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

    def list_families(self, kind: Callable[..., Family]) -> list[tuple[Family, slice]]:
        """``kind`` is a class, which may be abstract."""
        return [(cast(Family, family), rows) for family, rows in self if kind in type(family).__mro__]

    def mark_soft_rows(self) -> BoolArray:
        return np.repeat([isinstance(each, SoftFamily) for each in self.families], list(map(len, self.families)))

    @cached_property
    def equality_rows(self) -> IntegerArray:
        return np.concatenate([rows.start + family.list_equality_rows() for family, rows in self])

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
    bounds, reserves = build_bounds(model, is_implied), build_reserve_families(network, model)
    interfaces = build_interface_families(network, model := append_priced_variables(model, reserves))
    return append_priced_variables(model, interfaces), Constraints(
        [
            bounds,
            build_segments(generators),
            *filter(len, [build_unit_ranges(generators.units), reactive_limits]),
            build_angle_limits(network.branches),
            *build_flow_limits(network.branches, network.branches.in_service, network.base_mva),
            *reserves,
            *interfaces,
        ]
    )


def add_shortage_families(
    network: TransmissionNetwork, policy: ShortagePolicy, model: Formulation, constraints: Constraints
) -> tuple[Formulation, Constraints]:
    """Return the result of ``build_constraints`` with the priced variables of ``policy``, which follow all others."""
    shedding = build_load_shedding(network, policy.lost_load_price_per_mwh, len(model.lower))
    families: list[ConstraintFamily] = [*constraints.families, shedding]
    branches, emergency = network.branches, select_overload_ratings(network.branches, policy)
    is_priced = branches.in_service & (compute_end_limits(emergency) > compute_end_limits(branches)).any(axis=1)
    if policy.branch_overload_price_per_mvah is not None and is_priced.any():
        price, start = policy.branch_overload_price_per_mvah, shedding.variables.stop
        families = [each for each in families if not isinstance(each, FlowLimits)]
        families += build_flow_limits(emergency, branches.in_service & ~is_priced, network.base_mva)
        families += build_flow_limits(emergency, is_priced, network.base_mva, is_emergency=True)
        families += build_overloads(network, emergency, is_priced, price, start)
    return append_priced_variables(model, families), Constraints(families)


def append_priced_variables(model: Formulation, families: Iterable[ConstraintFamily]) -> Formulation:
    """Return ``model`` with those variables of ``families`` that it lacks. They must be in the order of x."""
    new = [each.upper for each in families if isinstance(each, PricedVariables) and each.start >= len(model.lower)]
    upper = np.concatenate([np.empty(0), *new])
    lower, is_free = np.append(model.lower, np.zeros_like(upper)), np.append(model.is_free, upper > 0)
    return model._replace(lower=lower, upper=np.append(model.upper, upper), is_free=is_free)
