"""Islands of the transmission network: which are energised, and their reference buses."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork

_LISTED_BUS_COUNT = 8


def resolve_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int] = ()
) -> TransmissionNetwork:
    """Return ``network`` with one reference bus per island, and with islands that have no generator out of service.

    An island keeps its first reference bus; without one, the bus with the most generating capacity becomes the
    reference. Raises ``InputError``, prefixed by ``source``, for each island with load or feeders but no generator.
    """
    buses, generators, branches = network.buses, network.generators, network.branches
    bus_count = len(buses.number)
    ends = (branches.from_index[branches.in_service], branches.to_index[branches.in_service])
    _, island = connected_components(coo_array((np.ones(len(ends[0])), ends), (bus_count, bus_count)), directed=False)
    generator_bus = generators.bus_index[generators.in_service]
    energised = np.isin(island, island[generator_bus])

    has_demand = (buses.load_mw != 0) | (buses.load_mvar != 0) | np.isin(buses.number, feeder_bus_numbers)
    problems = []
    for label in np.unique(island[buses.in_service & has_demand & ~energised]):
        numbers = buses.number[island == label]
        listed = ", ".join(map(str, numbers[:_LISTED_BUS_COUNT]))
        remainder = f" and {len(numbers) - _LISTED_BUS_COUNT} more" if len(numbers) > _LISTED_BUS_COUNT else ""
        feeder_count = np.isin(feeder_bus_numbers, numbers).sum()
        problems.append(
            f"{source}: the island of bus {listed}{remainder} has {buses.load_mw[island == label].sum():g} MW of load"
            f"{f' and {feeder_count} feeder(s)' if feeder_count else ''} but no generator in service"
        )
    if problems or not energised.any():
        raise InputError(*problems or [f"{source}: no generator is in service"])

    capacity = np.bincount(generator_bus, generators.p_max_mw[generators.in_service], bus_count)
    preference = np.argsort(np.where(buses.is_reference, -np.inf, -np.nan_to_num(capacity)), kind="stable")
    is_reference = np.zeros(bus_count, bool)
    is_reference[preference[np.unique(island[preference], return_index=True)[1]]] = True
    return replace(
        network,
        buses=replace(buses, in_service=energised, is_reference=is_reference & energised),
        branches=replace(branches, in_service=branches.in_service & energised[branches.from_index]),
    )
