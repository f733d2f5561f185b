"""Islands of the transmission network: which are energised, and their reference buses."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.errors import InputError
from tdopf.model.transmission import TransmissionNetwork, compute_consumer_load, get_statuses

_LISTED_BUS_COUNT = 8
_SHUNT_LOAD_MIN_MW = 1.0  # An island's smaller shunt conductance is a no-load loss, and a larger one a consumer.
_LOSS_FRACTION_MAX = 0.1  # Of the power that an island's units absorb.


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
        statuses=None if energised.all() else get_statuses(network),
    )


def _find_loaded_buses(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> BoolArray:
    buses = network.buses
    return buses.in_service & (
        (buses.load_mw != 0) | (buses.load_mvar != 0) | np.isin(buses.number, feeder_bus_numbers)
    )


def find_unbalanced_generators(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> BoolArray:
    """Return the generators of each island without load whose ranges of P cannot supply just its shunts.

    A network's only island is never reported.
    """
    buses, generators = network.buses, network.generators
    if buses.is_reference.sum() == 1:
        return np.zeros(len(generators.bus_index), bool)
    island = label_islands(network)
    shunt_mw, generator_island = np.bincount(island, buses.shunt_mw), island[generators.bus_index]
    lowest, highest = (
        np.bincount(generator_island, np.where(generators.in_service, limit, 0.0), len(shunt_mw))
        for limit in (generators.p_min_mw, generators.p_max_mw)
    )
    is_unbalanced = (lowest > shunt_mw) | (highest <= shunt_mw)
    is_unbalanced[island[_find_loaded_buses(network, feeder_bus_numbers)]] = False
    return is_unbalanced[generator_island]


def shut_down_unloaded_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    """Stop the generators and DC lines of each AC island whose power has no use; also return warnings about them.

    ``network`` has resolved islands. If it has no load at all, its largest island stays energised.
    """
    warnings: list[str] = []
    while network.buses.is_reference.sum() > 1:  # A DC line that stops can unload the island at its other end.
        is_idle, lines = _find_idle_buses(network, feeder_bus_numbers), network.dc_lines
        if not is_idle.any():
            break
        if lines is not None:
            is_stopped = lines.in_service & (is_idle[lines.from_index] | is_idle[lines.to_index])
            warnings += [
                f"dcline.{row + 1} is stopped, because the AC island at one end can neither use nor supply its power"
                for row in np.flatnonzero(is_stopped)
            ]
            network = replace(network, dc_lines=replace(lines, in_service=lines.in_service & ~is_stopped))
        network, generator_warnings = _stop_generators(network, is_idle, source, feeder_bus_numbers)
        warnings += generator_warnings
    return network, warnings


def _find_idle_buses(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> BoolArray:
    """Return the energised buses of each AC island without load in which no unit can absorb another's output."""
    buses, island = network.buses, label_islands(replace(network, dc_lines=None))
    unit_island, lowest, highest = _list_injection_ranges(network, island)

    def sum_by_island(values: np.ndarray) -> FloatArray:
        return np.bincount(unit_island, values, island.max() + 1).astype(float)

    can_absorb, can_supply = lowest < 0, highest > 0
    is_used = (sum_by_island(can_absorb) > 0) & (sum_by_island(can_supply) > 0)
    is_used &= sum_by_island(can_absorb | can_supply) > 1
    is_used &= sum_by_island(lowest.clip(min=0)) <= (1 + _LOSS_FRACTION_MAX) * sum_by_island(-lowest.clip(max=0))
    is_loaded = _find_loaded_buses(network, feeder_bus_numbers)
    is_used[island[is_loaded]] = True
    if not is_loaded.any():
        generator_bus = network.generators.bus_index[network.generators.in_service]
        is_used[island[generator_bus[np.bincount(island)[island[generator_bus]].argmax()]]] = True
    return buses.in_service & ~is_used[island]


def _list_injection_ranges(network: TransmissionNetwork, island: IntegerArray) -> tuple[np.ndarray, ...]:
    """Return the AC island and the least and most MW of each generator, shunt load and converter to another island."""
    generators, lines, shunt_mw = network.generators, network.dc_lines, np.bincount(island, network.buses.shunt_mw)
    units = [
        (generators.in_service, island[generators.bus_index], generators.p_min_mw, generators.p_max_mw),
        (shunt_mw >= _SHUNT_LOAD_MIN_MW, np.arange(len(shunt_mw)), -shunt_mw, -shunt_mw),
    ]
    if lines is not None:
        is_tie = lines.in_service & (island[lines.from_index] != island[lines.to_index])
        units.append((is_tie, island[lines.from_index], -lines.p_max_mw, -lines.p_min_mw))
        units.append((is_tie, island[lines.to_index], lines.p_min_mw, lines.p_max_mw))
    is_present, *columns = map(np.concatenate, zip(*units, strict=True))
    return tuple(column[is_present] for column in columns)


def shut_down_surplus_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    """The rule of table versions 1 and 2: stop each island that has a positive ``p_min_mw`` and consumes nothing."""
    buses, generators, island = network.buses, network.generators, label_islands(network)
    can_consume = _find_loaded_buses(network, feeder_bus_numbers) | (buses.shunt_mw != 0)
    can_consume[generators.bus_index[generators.in_service & (generators.p_min_mw < 0)]] = True
    must_run_bus = generators.bus_index[generators.in_service & (generators.p_min_mw > 0)]
    is_idle = np.isin(island, island[must_run_bus]) & ~np.isin(island, island[can_consume])
    if buses.is_reference.sum() == 1 or not is_idle.any():
        return network, []
    return _stop_generators(network, is_idle, source, feeder_bus_numbers)


def _stop_generators(
    network: TransmissionNetwork, is_idle_bus: BoolArray, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    generators = network.generators
    is_stopped = generators.in_service & is_idle_bus[generators.bus_index]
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
