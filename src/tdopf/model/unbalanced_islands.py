"""Under ``[shortage]``, an island that cannot balance with any part of its load is de-energised.

The main network never is. See docs/reference/shortages.md.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray, encode_names
from tdopf.model.forecast import Forecast, disconnect_islanded_feeders, list_connected_buses
from tdopf.model.grid import GridHeader
from tdopf.model.islands import compute_shunt_range, label_islands, resolve_islands
from tdopf.model.shortage import compute_sheddable_load
from tdopf.model.transmission import Interfaces, TransmissionNetwork, find_bus_indices
from tdopf.model.unit_ranges import assign_required_outputs
from tdopf.model.violations import ViolatedLimits

# Whether the AC islands of a mask are infeasible, given the network, that mask and the buses of the feeders.
InfeasibilityTest = Callable[[TransmissionNetwork, BoolArray, IntegerArray], bool]

_TESTED_BUS_COUNT_MAX = 300  # A larger island is judged by its active power alone, since the test is a solve.
_LOSS_FRACTION_MAX = 0.25  # Of the load, with which an island's losses could absorb a surplus.
_TYPICAL_FEEDER_MW = 5.0  # Only for the choice of the main network.
_ROUNDING_MW = 1e-9


@dataclass(frozen=True, slots=True)
class Shutdowns:
    is_generator_stopped: BoolArray
    is_dc_line_stopped: BoolArray
    warnings: tuple[str, ...] = ()


class _Supply(NamedTuple):
    """Of a set of AC islands, in MW."""

    source_mw: float  # The most that its sources deliver, without what must be consumed.
    lowest_mw: float  # These two bound the injection of everything but the sheddable load.
    highest_mw: float
    load_mw: float
    feeder_count: int

    @property
    def lacks_source(self) -> bool:
        return self.source_mw <= 0 and (self.load_mw > 0 or self.feeder_count > 0)


def select_shutdowns(
    forecast: Forecast,
    header: GridHeader,
    is_infeasible: InfeasibilityTest | None = None,
    infeasible_bus_numbers: Sequence[int] = (),
) -> Shutdowns | None:
    """Return what must stop so that every island but the main one can balance; None if nothing must.

    ``forecast`` must have all its limits. An island first loses its DC lines, and only then its generators.
    Without ``is_infeasible``, only the bounds on its active power count. ``infeasible_bus_numbers`` are those of
    ``list_infeasible_island_buses``.
    """
    own = forecast.transmission
    if header.settings.shortage is None or own.buses.is_reference.sum() == 1:
        return None
    feeder_bus = find_bus_indices(own.buses, list_connected_buses(header, forecast.feeders)).astype(np.int64)
    network, island = own, label_islands(replace(own, dc_lines=None))
    is_main, warnings = _find_main_network(own, island, feeder_bus), []
    has_changed, is_known_infeasible = True, np.isin(own.buses.number, infeasible_bus_numbers)
    while has_changed:  # A DC line that stops can unbalance the island at its other end.
        is_other, has_changed = network.buses.in_service & ~is_main, False
        for is_member in _list_unbalanced_islands(network, is_other, feeder_bus, is_infeasible, is_known_infeasible):
            line_count = _count_running_lines(network)
            network, island_warnings = _stop_island(network, is_member, feeder_bus)
            warnings += island_warnings
            has_changed |= _count_running_lines(network) < line_count
    supplied = label_islands(network)
    if not warnings or not np.isin(supplied[is_main], supplied[_list_generator_buses(network)]).all():
        return None
    is_line_stopped = np.zeros(0, bool)
    if own.dc_lines is not None and network.dc_lines is not None:
        is_line_stopped = own.dc_lines.in_service & ~network.dc_lines.in_service
    return Shutdowns(own.generators.in_service & ~network.generators.in_service, is_line_stopped, tuple(warnings))


def list_infeasible_island_buses(
    forecast: Forecast, header: GridHeader, violations: Mapping[str, ViolatedLimits]
) -> list[int]:
    """Return a bus of each island but the main one that has feeders and an imbalance, or a violated interface.

    Only the whole case's solve knows what feeders can draw, and the flows of an interface's branches in other islands.
    ``violations`` are those of the verdict on ``forecast``.
    """
    network, limits = forecast.transmission, violations.get("")
    if header.settings.shortage is None or limits is None:
        return []
    feeder_bus = find_bus_indices(network.buses, list_connected_buses(header, forecast.feeders)).astype(np.int64)
    island = label_islands(replace(network, dc_lines=None))
    names = encode_names([f"bus.{number}" for number in network.buses.number.tolist()])
    is_unbalanced = np.isin(names, limits.element) & np.isin(island, island[feeder_bus])
    if (interfaces := network.interfaces) is not None:
        is_violated = np.isin(encode_names([f"interface.{name}" for name in interfaces.names]), limits.element)
        rows = interfaces.branch_index[is_violated[interfaces.interface_index]]
        is_unbalanced[network.branches.from_index[rows[network.branches.in_service[rows]]]] = True
    buses = np.flatnonzero(is_unbalanced & ~_find_main_network(network, island, feeder_bus))
    return network.buses.number[buses[np.unique(island[buses], return_index=True)[1]]].tolist()


def apply_shutdowns(forecast: Forecast, header: GridHeader, shutdowns: Shutdowns | None) -> Forecast:
    """Return ``forecast`` without the stopped elements, and without the buses and feeders that only they supply."""
    if shutdowns is None:
        return forecast
    network = own = forecast.transmission
    unramped = forecast.generators_without_ramps
    in_service = network.generators.in_service & ~shutdowns.is_generator_stopped
    if (lines := network.dc_lines) is not None:
        lines = replace(lines, in_service=lines.in_service & ~shutdowns.is_dc_line_stopped)
    if (costs := network.secondary_costs) is not None:
        is_running = in_service[:, None]
        weights = {name: getattr(costs, name) * is_running for name in ("reference_weight", "movement_weight")}
        costs = replace(costs, **weights)
    generators = replace(network.generators, in_service=in_service)
    network = replace(network, generators=generators, dc_lines=lines, secondary_costs=costs)
    network = resolve_islands(network, header.name, sheds_load=True)
    if (interfaces := network.interfaces) is not None:
        had_flow, has_flow = (find_interfaces(interfaces, each.branches.in_service) for each in (own, network))
        network = replace(network, interfaces=remove_interface_limits(interfaces, had_flow & ~has_flow))
    return replace(
        forecast,
        transmission=network,
        feeders=disconnect_islanded_feeders(header, network.buses, forecast.feeders),
        generators_without_ramps=unramped and replace(unramped, in_service=in_service),
        warnings=(*forecast.warnings, *shutdowns.warnings),
    )


def find_interfaces(interfaces: Interfaces, is_branch_selected: BoolArray) -> BoolArray:
    """Select the interfaces that have a selected branch."""
    rows = interfaces.interface_index[is_branch_selected[interfaces.branch_index]]
    return np.isin(np.arange(len(interfaces.names)), rows)


def remove_interface_limits(interfaces: Interfaces, is_selected: BoolArray) -> Interfaces:
    return replace(
        interfaces,
        flow_min_mw=np.where(is_selected, -np.inf, interfaces.flow_min_mw),
        flow_max_mw=np.where(is_selected, np.inf, interfaces.flow_max_mw),
    )


def _list_generator_buses(network: TransmissionNetwork) -> IntegerArray:
    return network.generators.bus_index[network.generators.in_service].astype(np.int64)


def _count_running_lines(network: TransmissionNetwork) -> int:
    return 0 if network.dc_lines is None else int(network.dc_lines.in_service.sum())


def _find_main_network(network: TransmissionNetwork, island: IntegerArray, feeder_bus: IntegerArray) -> BoolArray:
    """Return the buses of the AC island that can serve the most load; among equals, of the largest one."""

    def rank_island(is_member: BoolArray) -> tuple[float, bool, int]:
        supply = _sum_supply(network, is_member, feeder_bus)
        load_mw = supply.load_mw + _TYPICAL_FEEDER_MW * supply.feeder_count
        return min(supply.source_mw, load_mw), supply.source_mw > 0, int(is_member.sum())

    return max((island == label for label in np.unique(island[network.buses.in_service])), key=rank_island)


def _list_unbalanced_islands(
    network: TransmissionNetwork,
    is_candidate: BoolArray,
    feeder_bus: IntegerArray,
    is_infeasible: InfeasibilityTest | None,
    is_known_infeasible: BoolArray,
) -> list[BoolArray]:
    """Return the AC islands that fail by themselves, or else the groups of them that DC lines join and that fail."""
    partitions = [label_islands(replace(network, dc_lines=None))]
    if (lines := network.dc_lines) is not None:
        is_inner = lines.in_service & is_candidate[lines.from_index] & is_candidate[lines.to_index]
        if is_inner.any():
            partitions.append(label_islands(replace(network, dc_lines=replace(lines, in_service=is_inner))))
    reach = label_islands(network)
    is_candidate = is_candidate & np.isin(reach, reach[_list_generator_buses(network)])
    for labels in partitions:
        unbalanced, tested = [], []
        for label in np.unique(labels[is_candidate]):
            supply = _sum_supply(network, is_member := labels == label, feeder_bus)
            if is_known_infeasible[is_member].any() or not _can_balance_active_power(supply):
                unbalanced.append(is_member)
            elif is_member.sum() <= _TESTED_BUS_COUNT_MAX:
                tested.append(is_member)
        # One test of them all usually suffices.
        if is_infeasible and tested and is_infeasible(network, np.any(tested, 0), feeder_bus):
            unbalanced += [each for each in tested if len(tested) == 1 or is_infeasible(network, each, feeder_bus)]
        if unbalanced:
            return unbalanced
    return []


def _can_balance_active_power(supply: _Supply) -> bool:
    has_surplus = supply.lowest_mw > (1 + _LOSS_FRACTION_MAX) * supply.load_mw + 1.0
    is_unbalanced = has_surplus or supply.highest_mw < -_ROUNDING_MW
    return not (supply.lacks_source or (is_unbalanced and not supply.feeder_count))  # A feeder may draw or deliver.


def _sum_supply(network: TransmissionNetwork, is_member: BoolArray, feeder_bus: IntegerArray) -> _Supply:
    buses, generators = network.buses, assign_required_outputs(network.generators, is_member.astype(np.int64))
    load_mw = compute_sheddable_load(buses).real[is_member]
    rows = generators.in_service & is_member[generators.bus_index]
    ranges_mw: list[FloatArray] = [
        np.array([generators.p_min_mw, generators.p_max_mw])[:, rows],
        np.tile(load_mw - buses.load_mw[is_member], (2, 1)),
        -np.array(compute_shunt_range(buses, buses.shunt_mw))[::-1, is_member],
    ]
    if (lines := network.dc_lines) is not None:
        is_from, is_to = is_member[lines.from_index], is_member[lines.to_index]
        limits_mw = np.array([lines.p_min_mw, lines.p_max_mw])
        delivered_mw = limits_mw * (1 - lines.loss_per_mw) - lines.loss_mw
        taken_mw = np.where(limits_mw < 0, (limits_mw + lines.loss_mw) / (1 - lines.loss_per_mw), limits_mw)
        ranges_mw.append(-taken_mw[::-1, lines.in_service & is_from & ~is_to])
        ranges_mw.append(np.where(limits_mw < 0, limits_mw, delivered_mw)[:, lines.in_service & is_to & ~is_from])
    lowest_mw, highest_mw = np.hstack(ranges_mw)
    totals = highest_mw.clip(min=0).sum(), lowest_mw.sum(), highest_mw.sum(), load_mw.sum()
    return _Supply(*totals, feeder_count=int(is_member[feeder_bus].sum()))


def _stop_island(
    network: TransmissionNetwork, is_member: BoolArray, feeder_bus: IntegerArray
) -> tuple[TransmissionNetwork, list[str]]:
    """Stop the island's DC lines that must carry power, or else its other ones, or else its generators."""
    cause = "cannot balance, with or without its load"
    if _sum_supply(network, is_member, feeder_bus).lacks_source:
        cause = "has no active power for its load"
    if (lines := network.dc_lines) is not None:
        is_stopped = lines.in_service & (is_member[lines.from_index] | is_member[lines.to_index])
        is_forced = is_stopped & ((lines.p_min_mw > 0) | (lines.p_max_mw < 0))
        if (is_stopped := is_forced if is_forced.any() else is_stopped).any():
            lines = replace(lines, in_service=lines.in_service & ~is_stopped)
            text = f"is stopped, because the AC island at one end {cause}"
            return replace(network, dc_lines=lines), [f"dcline.{row + 1} {text}" for row in np.flatnonzero(is_stopped)]
    is_stopped = network.generators.in_service & is_member[network.generators.bus_index]
    generators = replace(network.generators, in_service=network.generators.in_service & ~is_stopped)
    warnings = [f"gen.{row + 1} is shut down, because its island {cause}" for row in np.flatnonzero(is_stopped)]
    return replace(network, generators=generators), warnings
