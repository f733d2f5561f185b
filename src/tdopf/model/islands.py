"""Islands of the transmission network: which are energised, and their reference buses."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import IntegerArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork, compute_consumer_load

_LISTED_BUS_COUNT = 8


def resolve_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int] = ()
) -> TransmissionNetwork:
    """Return ``network`` with one reference bus per island, and with islands that have no generator out of service.

    DC lines supply an island, but each side has its own reference.
    An island keeps its first reference bus; without one, the bus with the most generating capacity becomes the
    reference. Raises ``InputError``, prefixed by ``source``, for each island with load or feeders but no generator.
    """
    buses, generators, branches = network.buses, network.generators, network.branches
    bus_count = len(buses.number)
    island = label_islands(network)
    generator_bus = generators.bus_index[generators.in_service]
    energised = np.isin(island, island[generator_bus])

    has_demand = (compute_consumer_load(buses) != 0) | np.isin(buses.number, feeder_bus_numbers)
    problems = []
    for label in np.unique(island[buses.in_service & has_demand & ~energised]):
        numbers = buses.number[island == label]
        feeder_count = np.isin(feeder_bus_numbers, numbers).sum()
        problems.append(
            f"{source}: the island of bus {format_bus_numbers(numbers)} "
            f"has {buses.load_mw[island == label].sum():g} MW of load"
            f"{f' and {feeder_count} feeder(s)' if feeder_count else ''} but no generator in service"
        )
    if problems or not energised.any():
        raise InputError(*problems or [f"{source}: no generator is in service"])

    capacity = np.bincount(generator_bus, generators.p_max_mw[generators.in_service], bus_count)
    preference = np.argsort(np.where(buses.is_reference, -np.inf, -np.nan_to_num(capacity)), kind="stable")
    is_reference = np.zeros(bus_count, bool)
    lines = network.dc_lines
    if lines is not None:
        island = label_islands(replace(network, dc_lines=None))
        lines = replace(lines, in_service=lines.in_service & energised[lines.from_index])
    is_reference[preference[np.unique(island[preference], return_index=True)[1]]] = True
    return replace(
        network,
        buses=replace(buses, in_service=energised, is_reference=is_reference & energised),
        branches=replace(branches, in_service=branches.in_service & energised[branches.from_index]),
        dc_lines=lines,
    )


def find_unloaded_islands(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> IntegerArray:
    """Return per bus the label of its island if nothing there consumes active power, and otherwise -1.

    A network's only island is never reported.
    """
    buses, generators = network.buses, network.generators
    if buses.is_reference.sum() == 1:
        return np.full(len(buses.number), -1)
    can_consume = (buses.load_mw != 0) | (buses.load_mvar != 0) | (buses.shunt_mw != 0)
    can_consume |= np.isin(buses.number, feeder_bus_numbers)
    can_consume[generators.bus_index[generators.in_service & (generators.p_min_mw < 0)]] = True
    island = label_islands(network)
    return np.where(np.isin(island, island[can_consume]), -1, island)


def shut_down_unloaded_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    """De-energise each unloaded island whose generators cannot run at zero output; also return warnings about them."""
    generators = network.generators
    island = find_unloaded_islands(network, feeder_bus_numbers)[generators.bus_index]
    is_unloaded = generators.in_service & (island >= 0)
    is_stopped = is_unloaded & np.isin(island, island[is_unloaded & (generators.p_min_mw > 0)])
    if not is_stopped.any():
        return network, []
    warnings = [f"gen.{row + 1} is shut down, because its island has no load" for row in np.flatnonzero(is_stopped)]
    network = replace(network, generators=replace(generators, in_service=generators.in_service & ~is_stopped))
    return resolve_islands(network, source, feeder_bus_numbers), warnings


def describe_unserved_load(network: TransmissionNetwork) -> list[str]:
    """Return a warning if any bus that is out of service has load."""
    buses = network.buses
    rows = ~buses.in_service & (compute_consumer_load(buses) != 0)
    if not rows.any():
        return []
    return [
        f"{buses.load_mw[rows].sum():g} MW and {buses.load_mvar[rows].sum():g} Mvar of load are not served, "
        f"at out-of-service bus {format_bus_numbers(buses.number[rows])}"
    ]


def format_bus_numbers(numbers: IntegerArray) -> str:
    remainder = f" and {len(numbers) - _LISTED_BUS_COUNT} more" if len(numbers) > _LISTED_BUS_COUNT else ""
    return ", ".join(map(str, numbers[:_LISTED_BUS_COUNT])) + remainder


def label_islands(network: TransmissionNetwork) -> IntegerArray:
    """Label the sets of buses that branches and DC lines in service connect."""
    links, bus_count = [item for item in (network.branches, network.dc_lines) if item], len(network.buses.number)
    ends = tuple(np.hstack([np.stack([item.from_index, item.to_index])[:, item.in_service] for item in links]))
    return connected_components(coo_array((np.ones(len(ends[0])), ends), (bus_count, bus_count)), directed=False)[1]
