"""Finds the generators of one model version in another, whose rows may have been inserted, removed or reordered."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import FloatArray, IntegerArray
from tdopf.model.grid import GridHeader

NO_MATCH = -1
_DIGEST_BYTES = 6
_CAPACITY_TOLERANCE = 0.1  # Relative. A battery's capacity fades by less between two model versions.
_PROPORTION_TOLERANCE = 0.02  # Between the ratios of new to old capacities.
_MAX_COMMON_CHANGE = 0.25  # Relative. Beyond it, equal ratios are more likely those of standard sizes.


class GeneratorIdentity(NamedTuple):
    """An empty string is unknown. The digests are of the model's own values, without a forecast."""

    bus: int
    name: str = ""
    limits_digest: str = ""
    cost_digest: str = ""


class BranchIdentity(NamedTuple):
    """An empty string is unknown."""

    number: int
    from_bus: int
    to_bus: int
    name: str = ""
    impedance_digest: str = ""  # Distinguishes parallel branches.


def list_generator_identities(header: GridHeader) -> list[GeneratorIdentity]:
    generators = header.transmission.generators
    buses = header.transmission.buses.number[generators.bus_index].tolist()
    limits = np.column_stack([generators.p_min_mw, generators.p_max_mw, generators.q_min_mvar, generators.q_max_mvar])
    # The width of cost_polynomial depends on the other rows, so its higher coefficients are summed.
    polynomial = np.column_stack([generators.cost_polynomial[:, :3], generators.cost_polynomial[:, 3:].sum(axis=1)])
    segments = np.column_stack([generators.segment_slope, generators.segment_intercept])
    starts = np.searchsorted(generators.segment_generator, np.arange(len(buses) + 1)).tolist()
    return [
        GeneratorIdentity(
            bus, name, _hash_values(limits[row]), _hash_values(polynomial[row], segments[starts[row] : starts[row + 1]])
        )
        for row, (bus, name) in enumerate(zip(buses, header.generator_names or [""] * len(buses), strict=True))
    ]


def list_branch_identities(header: GridHeader, rows: IntegerArray) -> list[BranchIdentity]:
    branches, numbers, names = header.transmission.branches, header.transmission.buses.number, header.branch_names
    ends = numbers[np.column_stack([branches.from_index[rows], branches.to_index[rows]])].tolist()
    digests = map(_hash_values, np.column_stack([branches.resistance_pu[rows], branches.reactance_pu[rows]]))
    return [
        BranchIdentity(row + 1, from_bus, to_bus, names[row] if names else "", digest)
        for row, (from_bus, to_bus), digest in zip(rows.tolist(), ends, digests, strict=True)
    ]


def _hash_values(*arrays: FloatArray) -> str:
    return hashlib.blake2b(b"".join(array.tobytes() for array in arrays), digest_size=_DIGEST_BYTES).hexdigest()


def separate_by_capacity(
    present: Sequence[GeneratorIdentity],
    previous: Sequence[GeneratorIdentity],
    present_kwh: FloatArray,
    previous_kwh: FloatArray,
) -> tuple[list[GeneratorIdentity], list[GeneratorIdentity]]:
    """Add the capacity, NaN if there is none, to the limits of batteries that share a bus and their other limits.

    A battery gets the capacity of the one that it continues.
    """
    sides, capacities_kwh = (list(present), list(previous)), (present_kwh, previous_kwh)
    groups = [
        _group_indices(side, np.flatnonzero(~np.isnan(kwh)).tolist(), attrgetter("bus", "limits_digest"))
        for side, kwh in zip(sides, capacities_kwh, strict=True)
    ]
    for key in groups[0].keys() & groups[1].keys():
        new, old = (kwh[group[key]] for kwh, group in zip(capacities_kwh, groups, strict=True))
        # Costs that all of them share must not contradict the capacities.
        costs = {side[index].cost_digest for side, group in zip(sides, groups, strict=True) for index in group[key]}
        for side, labels, group in zip(sides, (_find_previous_capacities(new, old), old), groups, strict=True):
            for index, label in zip(group[key], labels.tolist(), strict=True):
                side[index] = side[index]._replace(limits_digest=f"{side[index].limits_digest}/{label}")
                if len(costs) == 1:
                    side[index] = side[index]._replace(cost_digest=f"{side[index].cost_digest}/{label}")
    return sides


def _find_previous_capacities(present_kwh: FloatArray, previous_kwh: FloatArray) -> FloatArray:
    """Pair the capacities one to one, and return the previous one of each of ``present_kwh``, or else its own.

    They keep their order if all change little or in proportion. Otherwise the closest pair first, then equal indices.
    """
    present, previous, result_kwh = Counter(present_kwh.tolist()), Counter(previous_kwh.tolist()), present_kwh.copy()
    if present <= previous or previous <= present:
        return result_kwh
    count = min(len(present_kwh), len(previous_kwh))
    ratios = present_kwh[:, None] / previous_kwh
    is_proportional = np.ptp(ratios.diagonal()) < _PROPORTION_TOLERANCE
    if count > 1 and abs(ratios.diagonal() - 1).max() <= (
        _MAX_COMMON_CHANGE if is_proportional else _CAPACITY_TOLERANCE
    ):
        result_kwh[:count] = previous_kwh[:count]
        return result_kwh
    pairs = sorted((abs(ratio - 1), row != index, row, index) for (row, index), ratio in np.ndenumerate(ratios))
    rows, indices = set[int](), set[int]()
    for change, is_moved, row, index in pairs:
        if (change <= _CAPACITY_TOLERANCE or not is_moved) and row not in rows and index not in indices:
            result_kwh[row] = previous_kwh[index]
            rows.add(row)
            indices.add(index)
    return result_kwh


def list_possible_origins(
    present: Sequence[GeneratorIdentity], previous: Sequence[GeneratorIdentity]
) -> dict[int, list[int]]:
    """Return, for each row of ``present`` without a certain match, the indices in ``previous`` that it may continue.

    They include ``NO_MATCH`` if it may be a new generator.
    """
    matches = match_generators(present, previous, assumes_reordering=False)
    rows = np.flatnonzero(matches == NO_MATCH).tolist()
    unmatched = sorted(set(range(len(previous))) - set(matches.tolist()))
    get_bus, buses = attrgetter("bus"), {identity.bus for identity in present}
    rows_by_bus, indices_by_bus = _group_indices(present, rows, get_bus), _group_indices(previous, unmatched, get_bus)
    indices_by_limits = _group_indices(previous, unmatched, attrgetter("limits_digest"))
    renumbered = [index for index in unmatched if previous[index].bus not in buses]
    origins = {}
    for row in rows:
        identity = present[row]
        local = indices_by_bus[identity.bus]
        if not identity.name and len(local) == len(rows_by_bus[identity.bus]):
            origins[row] = local
        else:
            origins[row] = [NO_MATCH, *(local or indices_by_limits[identity.limits_digest] or renumbered)]
    return origins


def match_generators(
    present: Sequence[GeneratorIdentity], previous: Sequence[GeneratorIdentity], assumes_reordering: bool = True
) -> IntegerArray:
    """Return the index in ``previous`` of each of ``present``, or ``NO_MATCH``.

    Rows that exchange only their costs, or only their limits, match as reordered if ``assumes_reordering``.
    docs/reference/forecasts.md has the rules.
    """
    if present == previous:
        return np.arange(len(present))
    index_by_name = {identity.name: index for index, identity in enumerate(previous) if identity.name}
    matches = [index_by_name.get(identity.name, NO_MATCH) for identity in present]

    def group_unmatched(*fields: str) -> list[tuple[list[int], list[int]]]:
        """Return the unmatched indices of ``present`` and of ``previous`` that share a bus and ``fields``."""
        get_key = attrgetter("bus", *fields)
        candidates = _group_indices(previous, sorted(set(range(len(previous))) - set(matches)), get_key)
        unmatched = [row for row, index in enumerate(matches) if index == NO_MATCH]
        return [(rows, candidates[key]) for key, rows in _group_indices(present, unmatched, get_key).items()]

    def match_in_order(*fields: str, needs_equal_counts: bool = True) -> None:
        for rows, indices in group_unmatched(*fields):
            if needs_equal_counts and len(rows) != len(indices):
                continue
            for row, index in zip(rows, indices, strict=False):
                if not (present[row].name and previous[index].name):
                    matches[row] = index

    in_place_matches = [
        pair
        for rows, indices in group_unmatched()
        if _is_in_place_edit([present[row] for row in rows], [previous[index] for index in indices], assumes_reordering)
        for pair in zip(rows, indices, strict=True)
    ]
    match_in_order("limits_digest", "cost_digest")
    match_in_order("limits_digest")
    match_in_order("cost_digest")
    match_in_order()
    match_in_order("limits_digest", "cost_digest", needs_equal_counts=False)
    for row, index in in_place_matches:
        if matches[row] != index:  # Ambiguous. A wrong origin would force a move beyond the ramp limit.
            matches[row] = NO_MATCH
    return np.array(matches, np.int64)


def _is_in_place_edit(
    present: Sequence[GeneratorIdentity], previous: Sequence[GeneratorIdentity], assumes_reordering: bool
) -> bool:
    """Return whether each row keeps its limits or its costs, and the rows do not count as merely reordered."""
    get_digests = attrgetter("limits_digest", "cost_digest")
    is_permutation = sorted(map(get_digests, present)) == sorted(map(get_digests, previous))
    if len(present) != len(previous) or (assumes_reordering and is_permutation):
        return False
    pairs = zip(present, previous, strict=True)
    return all(new.limits_digest == old.limits_digest or new.cost_digest == old.cost_digest for new, old in pairs)


def _group_indices(
    identities: Sequence[GeneratorIdentity], indices: Iterable[int], get_key: Callable[[GeneratorIdentity], Hashable]
) -> defaultdict[Hashable, list[int]]:
    groups = defaultdict(list)
    for index in indices:
        groups[get_key(identities[index])].append(index)
    return groups
