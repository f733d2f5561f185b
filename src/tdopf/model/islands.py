"""Islands of the transmission network: which are energised, and their reference buses."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.errors import InputError
from tdopf.model.island_balance import has_feasible_power_flow
from tdopf.model.transmission import Buses, Generators, TransmissionNetwork, compute_consumer_load, get_statuses
from tdopf.model.unit_ranges import assign_required_outputs

_LISTED_BUS_COUNT = 8
_SHUNT_LOAD_MIN_MW = 1.0  # An island's smaller shunt conductance is a no-load loss, and a larger one a consumer.
_LOSS_FRACTION_MAX = 0.1  # Of the power that an island's units absorb.


def resolve_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int] = (), *, sheds_load: bool = False
) -> TransmissionNetwork:
    """Return ``network`` with one reference bus per island, and with islands that have no generator out of service.

    DC lines supply an island, but each side has its own reference.
    An island keeps its first reference bus; without one, the bus with the most generating capacity becomes the
    reference. Raises ``InputError``, prefixed by ``source``, for each island with load or feeders but no generator,
    unless ``sheds_load``.
    """
    buses, generators, branches = network.buses, network.generators, network.branches
    bus_count = len(buses.number)
    island = label_islands(network)
    generator_bus = generators.bus_index[generators.in_service]
    energised = np.isin(island, island[generator_bus])

    has_demand = (compute_consumer_load(buses) != 0) | np.isin(buses.number, feeder_bus_numbers)
    problems = []
    for label in np.unique(island[buses.in_service & has_demand & ~energised]) if not sheds_load else ():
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


def find_unbalanced_generators(
    network: TransmissionNetwork, ramped: Generators, is_shut_down: BoolArray | None, feeder_bus_numbers: Sequence[int]
) -> BoolArray:
    """Return the generators of each island without load that can balance, but not within the ranges of ``ramped``.

    An island that can export is reported only if it is idle, or was before it lost the generators ``is_shut_down``.
    A network's only island never is.
    """
    buses, generators = network.buses, network.generators
    is_unbalanced = np.zeros(len(generators.bus_index), bool)
    if buses.is_reference.sum() == 1:
        return is_unbalanced
    island, group = label_islands(network), _label_unloaded_groups(network, feeder_bus_numbers)
    is_unloaded = ~np.isin(island, island[_find_loaded_buses(network, feeder_bus_numbers)])
    is_idle = _find_idle_buses(network, feeder_bus_numbers)
    if is_shut_down is not None:
        ac_island = label_islands(replace(network, dc_lines=None))
        is_idle |= np.isin(ac_island, ac_island[generators.bus_index[is_shut_down]])
    is_narrowed = (ramped.p_min_mw > generators.p_min_mw) | (ramped.p_max_mw < generators.p_max_mw)
    is_narrowed &= (is_unloaded | is_idle)[generators.bus_index]
    for label in np.unique(group[generators.bus_index[generators.in_service & is_narrowed]]):
        is_member = group == label
        if not has_feasible_power_flow(replace(network, generators=ramped), is_member):
            is_unbalanced[is_narrowed & is_member[generators.bus_index]] = has_feasible_power_flow(network, is_member)
    return is_unbalanced


def shut_down_unloaded_islands(
    network: TransmissionNetwork, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    """Stop the generators and DC lines of each AC island whose power has no use; also return warnings about them.

    ``network`` has resolved islands. If it has no load at all, its largest island stays energised.
    """
    warnings: list[str] = []
    while network.buses.is_reference.sum() > 1:  # A DC line that stops can unload the island at its other end.
        is_idle, is_shut_down = _select_shutdowns(network, feeder_bus_numbers)
        if not (is_idle.any() or is_shut_down.any()):
            break
        if (lines := network.dc_lines) is not None:
            is_stopped = lines.in_service & (is_idle[lines.from_index] | is_idle[lines.to_index])
            warnings += [
                f"dcline.{row + 1} is stopped, because the AC island at one end can neither use nor supply its power"
                for row in np.flatnonzero(is_stopped)
            ]
            network = replace(network, dc_lines=replace(lines, in_service=lines.in_service & ~is_stopped))
        network, generator_warnings = _stop_generators(network, is_shut_down, source, feeder_bus_numbers)
        warnings += generator_warnings
    return network, warnings


def _select_shutdowns(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> tuple[BoolArray, BoolArray]:
    """Return the buses to de-energise and the generators to stop.

    An idle island stays energised if it has a power flow, and its loss would stop an exchange, a shunt load or a
    converter that supplies Q to consumers. If necessary, it loses only the generators that cannot run at 0 MW.
    """
    buses, generators = network.buses, network.generators
    is_idle, group = _find_idle_buses(network, feeder_bus_numbers), _label_unloaded_groups(network, feeder_bus_numbers)
    island, ac_island = label_islands(network), label_islands(replace(network, dc_lines=None))
    is_served = _find_loaded_buses(network, feeder_bus_numbers)
    is_served |= abs(np.bincount(ac_island, buses.shunt_mw))[ac_island] >= _SHUNT_LOAD_MIN_MW
    can_absorb = generators.in_service & (generators.p_min_mw < 0) & ~is_idle[generators.bus_index]
    is_served[generators.bus_index[can_absorb]] = True
    required = assign_required_outputs(generators, ac_island)
    cannot_idle = generators.in_service & ((required.p_min_mw > 0) | (required.p_max_mw < 0))
    is_shut_down = np.zeros(len(generators.bus_index), bool)
    for label in np.unique(group[is_idle & np.isin(island, island[is_served])]):
        is_member = group == label
        is_blocking = cannot_idle & (is_member & is_idle)[generators.bus_index]
        reduced = replace(network, generators=replace(generators, in_service=generators.in_service & ~is_blocking))
        if has_feasible_power_flow(network, is_member):
            is_idle &= ~is_member
        elif is_blocking.any() and has_feasible_power_flow(reduced, is_member):
            is_idle &= ~is_member
            is_shut_down |= is_blocking
        elif len(labels := np.unique(ac_island[is_member & is_idle])) > 1:  # The others may balance without the worst.
            can_balance = np.array([has_feasible_power_flow(network, ac_island == each) for each in labels])
            if not can_balance.all():
                is_idle &= ~np.isin(ac_island, labels[can_balance])
    return is_idle, is_shut_down | (generators.in_service & is_idle[generators.bus_index])


def _label_unloaded_groups(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> IntegerArray:
    """Label the AC islands, with one label for those without consumers that DC lines join."""
    if (lines := network.dc_lines) is None:
        return label_islands(network)
    island = label_islands(replace(network, dc_lines=None))
    is_loaded = np.isin(island, island[_find_consumer_buses(network, feeder_bus_numbers)])
    is_inner = lines.in_service & ~is_loaded[lines.from_index] & ~is_loaded[lines.to_index]
    return label_islands(replace(network, dc_lines=replace(lines, in_service=is_inner)))


def _find_consumer_buses(network: TransmissionNetwork, feeder_bus_numbers: Sequence[int]) -> BoolArray:
    """Like ``_find_loaded_buses``, without the buses whose load is a scheduled exchange."""
    buses = network.buses
    return buses.in_service & ((compute_consumer_load(buses) != 0) | np.isin(buses.number, feeder_bus_numbers))


def compute_shunt_range(buses: Buses, nominal_power: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return each bus's least and most shunt power within its voltage limits; ``nominal_power`` is that at 1 pu."""
    has_shunt = buses.in_service & (nominal_power != 0)
    first, second = (
        np.where(has_shunt, nominal_power, 0) * np.where(has_shunt, limit_pu, 0) ** 2
        for limit_pu in (buses.voltage_min_pu, buses.voltage_max_pu)
    )
    return np.minimum(first, second), np.maximum(first, second)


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
    is_loaded = _find_consumer_buses(network, feeder_bus_numbers)
    is_used[island[is_loaded]] = True
    if not is_loaded.any():
        generator_bus = network.generators.bus_index[network.generators.in_service]
        is_used[island[generator_bus[np.bincount(island)[island[generator_bus]].argmax()]]] = True
    return buses.in_service & ~is_used[island]


def _list_injection_ranges(network: TransmissionNetwork, island: IntegerArray) -> tuple[np.ndarray, ...]:
    """Return the AC island and the least and most MW of each generator, shunt load, exchange and tie converter."""
    buses, generators, lines = network.buses, assign_required_outputs(network.generators, island), network.dc_lines
    shunt_mw = np.bincount(island, buses.shunt_mw)
    lowest_mw, highest_mw = (np.bincount(island, power) for power in compute_shunt_range(buses, buses.shunt_mw))
    exchange_mw = compute_consumer_load(buses).real - buses.load_mw
    units = [
        (generators.in_service, island[generators.bus_index], generators.p_min_mw, generators.p_max_mw),
        (shunt_mw >= _SHUNT_LOAD_MIN_MW, np.arange(len(shunt_mw)), -highest_mw, -lowest_mw),
        (buses.in_service & (exchange_mw != 0), island, exchange_mw, exchange_mw),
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
    must_run_bus = generators.bus_index[
        generators.in_service & (assign_required_outputs(generators, island).p_min_mw > 0)
    ]
    is_idle = np.isin(island, island[must_run_bus]) & ~np.isin(island, island[can_consume])
    if buses.is_reference.sum() == 1 or not is_idle.any():
        return network, []
    return _stop_generators(network, generators.in_service & is_idle[generators.bus_index], source, feeder_bus_numbers)


def _stop_generators(
    network: TransmissionNetwork, is_stopped: BoolArray, source: str, feeder_bus_numbers: Sequence[int]
) -> tuple[TransmissionNetwork, list[str]]:
    generators = network.generators
    warnings = [
        f"gen.{row + 1} is shut down, because its island {_describe_shutdown_cause(network, row)}"
        for row in np.flatnonzero(is_stopped).tolist()
    ]
    network = replace(network, generators=replace(generators, in_service=generators.in_service & ~is_stopped))
    return resolve_islands(network, source, feeder_bus_numbers), warnings


def _describe_shutdown_cause(network: TransmissionNetwork, generator_index: int) -> str:
    if (p_max_mw := network.generators.p_max_mw[generator_index]) < 0:
        return f"cannot balance: its consumption of {-p_max_mw:g} MW is not served"
    return "has no load"


def describe_unserved_load(network: TransmissionNetwork) -> list[str]:
    """Return a warning for each kind of consumption at the buses that are out of service."""
    buses, warnings = network.buses, []
    if (rows := ~buses.in_service & (compute_consumer_load(buses) != 0)).any():
        warnings.append(
            f"{buses.load_mw[rows].sum():g} MW and {buses.load_mvar[rows].sum():g} Mvar of load are not served, "
            f"at out-of-service bus {format_bus_numbers(buses.number[rows])}"
        )
    if (rows := ~buses.in_service & ~rows & ((buses.load_mw != 0) | (buses.load_mvar != 0))).any():
        exchange_mw = buses.load_mw[rows]
        warnings.append(
            f"{exchange_mw.clip(min=0).sum():g} MW of exports and {abs(exchange_mw.clip(max=0).sum()):g} MW of imports "
            f"are not served, at out-of-service bus {format_bus_numbers(buses.number[rows])}"
        )
    if (generators := network.generators).is_scheduled is not None:
        own = get_statuses(network)  # The shutdown of an island has its own warning.
        rows = own.generators & ~own.buses[generators.bus_index] & generators.is_scheduled & (generators.p_max_mw < 0)
        if rows.any():
            warnings.append(
                f"{-generators.p_max_mw[rows].sum():g} MW of scheduled consumption are not served, "
                f"at out-of-service bus {format_bus_numbers(np.unique(buses.number[generators.bus_index[rows]]))}"
            )
    rows = ~buses.in_service & (abs(buses.shunt_mw) > 0)
    if abs(buses.shunt_mw[rows]).sum() >= _SHUNT_LOAD_MIN_MW:
        warnings.append(
            f"{buses.shunt_mw[rows].sum():g} MW of shunt conductance are not served, "
            f"at out-of-service bus {format_bus_numbers(buses.number[rows])}"
        )
    return warnings


def format_bus_numbers(numbers: IntegerArray) -> str:
    remainder = f" and {len(numbers) - _LISTED_BUS_COUNT} more" if len(numbers) > _LISTED_BUS_COUNT else ""
    return ", ".join(map(str, numbers[:_LISTED_BUS_COUNT])) + remainder


def label_islands(network: TransmissionNetwork) -> IntegerArray:
    """Label the sets of buses that branches and DC lines in service connect."""
    links, bus_count = [item for item in (network.branches, network.dc_lines) if item], len(network.buses.number)
    ends = tuple(np.hstack([np.stack([item.from_index, item.to_index])[:, item.in_service] for item in links]))
    return connected_components(coo_array((np.ones(len(ends[0])), ends), (bus_count, bus_count)), directed=False)[1]
