"""The assignment of a CGMES archive's limits on flows to the branches and injections whose flows they limit."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import replace
from itertools import islice
from typing import Any

import numpy as np
from scipy.optimize import brentq

from tdopf.formats.bus_branch.elements import Bus, DcLine, Elements, Generator, LoadLimit, Rating, SharedLimit
from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.buses import BusTable
from tdopf.formats.powsybl.operational_limits import (
    FLOW_LIMIT_CLASSES,
    OperationalLimit,
    add_implied_permanent_limits,
    lacks_winding,
    list_limits,
    select_emergency_limits,
)
from tdopf.formats.powsybl.topology import SwitchGraph, list_feeding_converters
from tdopf.model.capability import compute_reactive_extent
from tdopf.model.errors import InputError
from tdopf.model.transmission import UnitLimit

_ROUNDING_TOLERANCE = 1e-9  # Relative.


class FlowLimits:
    """Gives each permanent limit to the branch whose flow it limits, or refuses it unless it cannot be exceeded."""

    def __init__(
        self, archive: Archive, network: Any, buses: BusTable, elements: Elements, fixed_mva: dict[str, float]
    ) -> None:
        """``fixed_mva`` is the apparent power of loads and shunts, by identifier."""
        self._archive, self._buses, self._fixed_mva = archive, buses, fixed_mva
        self._graph = SwitchGraph(archive, network, prefers_connectivity_nodes=True)
        self._element_ids = {terminal.id: element_id for (element_id, _), terminal in buses.terminals.items()}
        self._ends = {terminal.id: int(side != "1") for (_, side), terminal in buses.terminals.items()}
        self._limits = add_implied_permanent_limits(archive, list(list_limits(archive, FLOW_LIMIT_CLASSES)))
        self._emergency_limits = select_emergency_limits(archive, self._limits)
        self._branches = {branch.id: branch for branch in elements.branches}
        self._generators = {generator.id: generator for generator in elements.generators}
        loads = {load.id: load for bus in elements.buses for load in bus.load_limits}
        self._injections: dict[str, Generator | LoadLimit] = {**loads, **self._generators}
        self._reduced_limits, self._unit_limits = elements.shared_limits, elements.unit_limits
        self._generator_index = {generator.id: index for index, generator in enumerate(elements.generators)}
        self._converters = {
            converter_id: (line, end)
            for line in elements.dc_lines
            for end, converter_id in enumerate(line.converter_ids)
        }
        self._problems: dict[str, str] = {}  # By the id of the equipment with the limit.
        # A closed switch's limit, the terminals that it feeds, and those that a forecast could add to them.
        self._shared_limits: list[tuple[OperationalLimit, list[CimObject], list[CimObject]]] = []

    def apply_limits(self) -> None:
        """Set the ratings of the branches and the reactive ranges of the converters."""
        bay_limits: dict[str, list[OperationalLimit]] = defaultdict(list)  # By terminal id.
        permanent = sorted((limit for limit in self._limits if limit.kind == "patl"), key=lambda limit: abs(limit.sign))
        one_way_mw: dict[tuple[str, int], float] = defaultdict(lambda: math.inf)
        for limit in permanent:
            for key in self._list_directions(limit) if limit.sign else ():
                one_way_mw[key] = min(one_way_mw[key], limit.value)
        for limit in permanent:
            equipment = self._archive.get_equipment(limit.terminals[0])
            if limit.sign and not self._is_two_way(limit, one_way_mw):
                self._refuse_one_way_limit(limit)
            elif lacks_winding(self._archive, limit):
                if all(map(self._archive.is_connected, limit.terminals)):
                    self._add_problem(limit, "a transformer's current limit needs OperationalLimitSet.Terminal")
            elif limit.unit:
                self._apply_unit_limit(limit, limit.unit)
            elif equipment.id not in self._graph.is_closed:
                self._apply_limit(limit, limit.terminals)
            elif self._graph.is_closed[equipment.id] and self._can_carry_flow(limit.terminals[0]):
                self._apply_limit(limit, self._list_limited_terminals(limit))
            else:
                for terminal in self._list_bays_across(equipment.id):
                    bay_limits[terminal.id].append(limit)
        for terminal_id, limits in bay_limits.items():
            self._apply_bay_limits(self._archive.objects[terminal_id], limits)
        for limit, present, returning in self._shared_limits:
            self._apply_shared_limit(limit, present, returning)
        for terminal_id, levels in self._emergency_limits.items():
            if self._element_ids.get(terminal_id) in self._branches:
                self._limit_branch(self._archive.objects[terminal_id], [[], *levels])
        dc_limits = list(list_limits(self._archive, FLOW_LIMIT_CLASSES, is_dc=True))
        for limit in add_implied_permanent_limits(self._archive, dc_limits):
            for terminal in limit.terminals if limit.kind == "patl" else ():
                self._check_dc_limit(limit, terminal)
        if self._problems:
            raise InputError(*self._problems.values())

    def _list_directions(self, limit: OperationalLimit) -> list[tuple[str, int]]:
        """Return the equipment's id with each direction that ``limit`` bounds; 1 is into its first terminal."""
        directions = []
        for terminal in limit.terminals:
            identifier = self._archive.get_equipment(terminal).id
            first, *others = self._archive.terminals[identifier]
            if len(others) == 1:
                directions.append((identifier, limit.sign if terminal is first else -limit.sign))
            else:
                directions.append((terminal.id, limit.sign))
        return directions

    def _is_two_way(self, limit: OperationalLimit, one_way_mw: dict[tuple[str, int], float]) -> bool:
        """Return whether the flow in the other direction cannot exceed the value of the one-way ``limit`` either."""
        for terminal, (key, sign) in zip(limit.terminals, self._list_directions(limit), strict=True):
            element_id = self._element_ids.get(terminal.id, "")
            if generator := self._generators.get(element_id):
                opposite_mw = max(limit.sign * power_mw for power_mw in generator.p_limits_mw)
            elif isinstance(load := self._injections.get(element_id), LoadLimit):
                opposite_mw = -limit.sign * load.power_mva.real
            else:
                opposite_mw = self._compute_largest_mva(limit, element_id) if element_id else math.inf
            if limit.value < max(min(opposite_mw, one_way_mw[key, -sign]), 0.0):
                return False
        return True

    def _refuse_one_way_limit(self, limit: OperationalLimit) -> None:
        for terminal in limit.terminals:
            element_id = self._element_ids.get(terminal.id, "")
            element = self._branches.get(element_id) or self._generators.get(element_id)
            if element and not element.in_service:
                element.can_close = False
            elif self._archive.is_connected(terminal) or self._list_bays(terminal):
                self._add_problem(
                    limit,
                    "a limit that requires a flow, or bounds only one of its directions, is not supported; "
                    "give it the direction absoluteValue, or remove it",
                )

    def _list_bays(self, terminal: CimObject) -> list[CimObject]:
        """Return the bays that can return across the equipment of ``terminal``, if that is a switch."""
        identifier = self._archive.get_equipment(terminal).id
        return list(self._list_bays_across(identifier)) if identifier in self._graph.is_closed else []

    def _limit_branch(self, terminal: CimObject, levels: list[list[OperationalLimit]]) -> None:
        """Add the limits of the ratings A, B and C to the end of a branch that is ``terminal``."""
        branch, end = self._branches[self._element_ids[terminal.id]], self._ends[terminal.id]
        for level, limits in enumerate(levels):
            for limit in limits:
                rating = _create_rating(limit, end, limit.convert_to_mva(branch.ends[end].base_kv))
                branch.ratings[level] = branch.ratings[level].intersect(rating)

    def _reserve_branch_range(self, limit: OperationalLimit, terminal: CimObject) -> None:
        """Hold a branch to its rating A, in the quantity that ``limit`` has, in every forecast and emergency."""
        branch = self._branches[self._element_ids[terminal.id]]
        branch.max_rating_mva = branch.ratings[0].compute_nominal_mva()
        rating = _create_rating(limit, self._ends[terminal.id], branch.max_rating_mva)
        branch.ratings = [each.intersect(rating) for each in branch.ratings]

    def _apply_unit_limit(self, limit: OperationalLimit, unit: CimObject) -> None:
        machines = [(item, self._injections.get(self._element_ids.get(item.id, ""))) for item in limit.terminals]
        generators = [
            each for _, each in machines if isinstance(each, Generator) and (each.in_service or each.can_close)
        ]
        terminals = [item for item, machine in machines if machine in generators]
        if len(terminals) < 2 or not limit.value:
            self._apply_limit(limit, terminals)
            return
        limit_mva = min(self._convert_to_mva(limit, terminal) for terminal in terminals)
        is_active_power = limit.item.class_name == "ActivePowerLimit"
        rows = np.array(sorted(self._generator_index[generator.id] for generator in generators), np.int32)
        self._unit_limits.append(UnitLimit(unit.format_label(), rows, limit_mva, is_active_power, limit.is_current))

    def _apply_shared_limit(
        self, limit: OperationalLimit, present: list[CimObject], returning: list[CimObject]
    ) -> None:
        """Reserve the model's range for each of ``returning``, and leave the remainder of ``limit`` to ``present``."""
        element_ids = [self._element_ids[terminal.id] for terminal in returning]
        elements = [self._branches.get(element_id) or self._generators[element_id] for element_id in element_ids]
        reserved_loading = sum(self._compute_largest_loading(limit, terminal) for terminal in returning)
        if reserved_loading + sum(self._compute_largest_loading(limit, terminal) for terminal in present) > 1:
            for element in elements:
                element.can_close = False
            return
        for terminal, element_id in zip(returning, element_ids, strict=True):
            if generator := self._generators.get(element_id):
                _record_injection_limit(limit, generator, self._compute_largest_mva(limit, element_id))
            else:
                self._reserve_branch_range(limit, terminal)
        for terminal in present:
            if self._element_ids.get(terminal.id) in self._branches:
                self._reserve_branch_range(limit, terminal)
            injection = self._injections.get(self._element_ids.get(terminal.id, ""))
            if injection and (limit_mva := self._convert_to_mva(limit, terminal)) < math.inf:
                shared = self._reduced_limits.setdefault(injection.id, SharedLimit(replace(injection), []))
                shared.returning.extend(elements)
                _record_injection_limit(limit, shared.limited, (1 - reserved_loading) * limit_mva)

    def _add_problem(self, limit: OperationalLimit, problem: str) -> None:
        dc_equipment_id, archive = limit.terminals[0].get_dc_equipment_id(), self._archive
        equipment = limit.unit or (
            archive.get_object(dc_equipment_id) if dc_equipment_id else archive.get_equipment(limit.terminals[0])
        )
        self._problems[equipment.id] = f"{limit.item.format_label()} of {equipment.format_label()}: {problem}"

    def _check_dc_limit(self, limit: OperationalLimit, terminal: CimObject) -> None:
        """No forecast changes a DC line's schedule, so the limit holds always or never."""
        is_current, flows = limit.is_current, {}
        for converter_id in list_feeding_converters(self._archive, terminal):
            line, end = self._converters.get(converter_id, (None, 0))
            if line and line.in_service:
                flows[line.id] = abs(line.dc_amps if is_current else line.dc_mw[end])
        # pypowsybl appends -1 to a segment's id for a second pair of converters. Two poles do not add in their return.
        totals: dict[str, float] = defaultdict(float)
        for line_id, flow in flows.items():
            totals[line_id.removesuffix("-1") if line_id.removesuffix("-1") in flows else line_id] += flow
        for line_id, flow in totals.items():
            if limit.value < 0:
                self._add_problem(limit, "a limit that requires a flow is not supported; remove it")
            elif (limit.value or limit.sign >= 0) and flow > limit.value * (1 + _ROUNDING_TOLERANCE):
                unit = "A" if is_current else "MW"
                self._add_problem(
                    limit,
                    f"the schedule of {line_id!r} needs {flow:g} {unit}, above this limit of {limit.value:g} {unit}",
                )

    def _convert_to_mva(self, limit: OperationalLimit, terminal: CimObject) -> float:
        bus = self._buses.get_terminal_bus(terminal)
        return limit.convert_to_mva(bus.base_kv) if bus else math.inf

    def _compute_largest_mva(self, limit: OperationalLimit, element_id: str) -> float:
        if branch := self._branches.get(element_id):
            return branch.ratings[0].compute_nominal_mva()
        if generator := self._generators.get(element_id):
            return _compute_largest_power(generator.p_limits_mw, generator.q_limits_mvar, limit)
        line, end = self._converters.get(element_id, (None, 0))
        if line and line.in_service:
            return _compute_largest_power([_get_converter_mw(line, end)], line.q_limits_mvar[end], limit)
        return self._fixed_mva.get(element_id, 0.0)

    def _compute_largest_loading(self, limit: OperationalLimit, terminal: CimObject) -> float:
        power_mva = self._compute_largest_mva(limit, self._element_ids.get(terminal.id, ""))
        return power_mva / self._convert_to_mva(limit, terminal) if limit.value else math.inf

    def _apply_limit(self, limit: OperationalLimit, terminals: list[CimObject]) -> None:
        branch_terminals = [item for item in terminals if self._element_ids.get(item.id) in self._branches]
        for terminal in branch_terminals:
            self._apply_branch_limit(limit, terminal)
        for terminal in () if branch_terminals else terminals:
            self._apply_injection_limit(limit, terminal)

    def _apply_branch_limit(self, limit: OperationalLimit, terminal: CimObject) -> None:
        """``limit`` also bounds the emergency ratings, unless its own equipment has temporary limits there."""
        branch = self._branches[self._element_ids[terminal.id]]
        if limit.value:
            owner = terminal if terminal in limit.terminals else limit.terminals[0]
            self._limit_branch(terminal, [[limit], *self._emergency_limits.get(owner.id, [[limit]] * 2)])
        elif branch.in_service:
            self._add_problem(limit, f"it is 0 or less, but {branch.id!r} is in service; correct or remove it")
        else:
            branch.can_close = False

    def _apply_injection_limit(self, limit: OperationalLimit, terminal: CimObject) -> None:
        """Prefer a branch in series if the injection can exceed ``limit`` at a voltage within its bus's limits."""
        element_id, limit_mva = self._element_ids.get(terminal.id, ""), self._convert_to_mva(limit, terminal)
        if not (bus := self._buses.get_terminal_bus(terminal)):
            return
        power_mva, injection = self._compute_largest_mva(limit, element_id), self._injections.get(element_id)
        is_shunt = element_id in self._fixed_mva and not injection
        # The loading follows this power of the voltage.
        exponent = 2 * is_shunt - limit.is_current
        largest_mva = power_mva * max(max(voltage_pu, 1e-3) ** exponent for voltage_pu in bus.voltage_limits_pu)
        if line_end := self._converters.get(element_id):
            is_met = power_mva <= limit_mva or _narrow_reactive_range(*line_end, limit_mva)
            if is_met:
                _record_converter_limit(limit, *line_end, limit_mva)
                return
        series = self._find_series_terminal(terminal) if max(power_mva, largest_mva) > limit_mva else None
        if series and self._element_ids.get(series.id) in self._branches:
            self._apply_branch_limit(limit, series)
        elif power_mva <= limit_mva:
            if injection:
                _record_injection_limit(limit, injection, limit_mva)
            elif is_shunt and power_mva and limit.item.class_name != "ActivePowerLimit":
                bus.shunt_voltage_max_pu = min(bus.shunt_voltage_max_pu, (limit_mva / power_mva) ** (1 / exponent))
        elif isinstance(injection, Generator) and not injection.in_service:
            injection.can_close = False
        else:
            self._add_problem(
                limit,
                f"{element_id!r} can reach {power_mva:g} MVA, above this limit of {limit_mva:g} MVA; "
                "a limit that can bind is supported only on a branch",
            )

    def _omit_busbars(self, terminals: Iterable[CimObject]) -> Iterator[CimObject]:
        return (item for item in terminals if self._archive.get_equipment(item).class_name != "BusbarSection")

    def _find_series_terminal(self, terminal: CimObject) -> CimObject | None:
        """Return the terminal of the only other equipment at the bus of ``terminal``."""
        node = self._graph.get_node(terminal)
        if self._find_bay(node) and (exits := self._list_return_nodes(terminal)):
            node = exits[0]
        others = [item for item in self._omit_busbars(self._graph.get_section_terminals(node)) if item is not terminal]
        if len(others) != 1 or self._buses.is_listed(self._buses.get_terminal_bus(others[0])):
            return None
        if any(self._find_bay(other) not in (None, terminal) for other in self._graph.list_bay_exits(others[0])):
            return None
        return others[0]

    def _can_carry_flow(self, terminal: CimObject) -> bool:
        """Return whether the section of ``terminal`` has equipment other than a bay."""
        node = self._graph.get_node(terminal)
        return bool(self._graph.get_section_terminals(node)) and not self._find_bay(node)

    def _get_node_bus(self, entry_node: str) -> Bus | None:
        return next(
            filter(None, map(self._buses.get_terminal_bus, self._graph.get_section_terminals(entry_node))), None
        )

    def _can_return(self, terminal: CimObject) -> bool:
        element_id = self._element_ids.get(terminal.id)
        is_switchable = element_id in self._branches or element_id in self._generators
        return is_switchable and self._buses.get_return_bus(terminal) is not None

    def _find_bay(self, node: str) -> CimObject | None:
        """Return the only terminal in the section of ``node``, if a forecast can return it to service."""
        terminals = self._graph.get_section_terminals(node)
        return terminals[0] if len(terminals) == 1 and self._can_return(terminals[0]) else None

    def _list_return_nodes(self, bay: CimObject, blocked_ids: Iterable[str] = ()) -> list[str]:
        """Return the nodes at which ``bay`` can enter its bus without closing a switch of ``blocked_ids``."""
        bus = self._buses.get_return_bus(bay)
        return [node for node in self._graph.list_bay_exits(bay, set(blocked_ids)) if self._get_node_bus(node) is bus]

    def _list_bays_across(self, switch_id: str) -> Iterator[CimObject]:
        """Yield the bays that can return across a switch that carries no flow now."""
        ends = self._archive.terminals[switch_id]
        for near_end, far_end in (ends, ends[::-1]):
            for node in self._graph.list_entry_nodes(self._graph.get_node(near_end), {switch_id}):
                if not (bay := self._find_bay(node)):
                    continue
                # A path may continue through the bay's section only from a switch within it, and away from the bay.
                source_nodes = set(self._graph.list_nodes_behind(far_end))
                if self._graph.get_node(bay) in source_nodes:
                    continue
                source_nodes &= self._graph.get_section_nodes(node)
                far_nodes = self._graph.list_entry_nodes(self._graph.get_node(far_end), {switch_id}, source_nodes)
                if not set(far_nodes).isdisjoint(self._list_return_nodes(bay)):
                    yield bay

    def _apply_bay_limits(self, bay: CimObject, limits: list[OperationalLimit]) -> None:
        """Of parallel paths of open switches, ``bay`` returns by the one with the highest stated limit."""
        switch_ids = [self._archive.get_equipment(limit.terminals[0]).id for limit in limits]
        values_mva = [self._convert_to_mva(limit, bay) for limit in limits]
        for limit, value_mva in sorted(zip(limits, values_mva, strict=True), key=lambda pair: -pair[1]):
            lower_ids = {item for item, other in zip(switch_ids, values_mva, strict=True) if other < value_mva}
            is_lowest_of_switch = self._archive.get_equipment(limit.terminals[0]).id not in lower_ids
            if is_lowest_of_switch and self._list_return_nodes(bay, lower_ids):
                self._apply_limit(limit, [bay])
                return

    def _list_returning_terminals(self, end: CimObject) -> list[CimObject]:
        """Return the terminals that can return to service only behind ``end`` of a closed switch."""
        nodes = set(self._graph.list_nodes_behind(end))
        terminals = {item.id: item for item in self._graph.list_node_terminals(nodes) if self._can_return(item)}
        switch_ids = {self._archive.get_equipment(end).id}
        for node in self._graph.list_entry_nodes(self._graph.get_node(end), switch_ids, nodes):
            if (bay := self._find_bay(node)) and (exits := self._list_return_nodes(bay)) and nodes.issuperset(exits):
                terminals[bay.id] = bay
        return list(terminals.values())

    def _list_limited_terminals(self, limit: OperationalLimit) -> list[CimObject]:
        """Return the terminals that carry the flow of a closed switch; record any that can join them."""
        in_series, sides = [], []
        for end in self._archive.terminals[self._archive.get_equipment(limit.terminals[0]).id]:
            present = list(islice(self._omit_busbars(self._graph.list_terminals_behind(end)), 2))
            if len(present) > 1:
                continue
            if len(list(self._graph.list_terminals_behind(end))) > len(present):  # It has a busbar.
                if self._buses.is_listed(self._buses.get_terminal_bus(end)):
                    continue
            elif not present and any(map(self._buses.is_node_listed, self._graph.list_nodes_behind(end))):
                continue
            else:
                in_series += present
            sides.append((present, [item for item in self._list_returning_terminals(end) if item not in present]))
        if not sides:
            self._add_problem(
                limit,
                "a permanent limit on a closed switch is supported only if the switch is in series with "
                "one piece of equipment; remove the limit, or model the switch as a line with an impedance",
            )
            return []
        if self._buses.is_listed(self._buses.get_terminal_bus(limit.terminals[0])):
            # A feeder or forecast can load the present terminal without any flow through the switch.
            sides = [side for side in sides if not side[0]] or sides
        present, returning = min(sides, key=lambda side: (len(side[0]) + len(side[1]), len(side[0])))
        if len(present) + len(returning) > 1:
            self._shared_limits.append((limit, present, returning))
            returning = []
        return [*in_series, *present] if present else returning


def _create_rating(limit: OperationalLimit, end: int, limit_mva: float) -> Rating:
    if not limit.is_current:
        return Rating(limit_mva)
    return Rating(mva_per_pu=(math.inf, limit_mva) if end else (limit_mva, math.inf))


def _record_converter_limit(limit: OperationalLimit, line: DcLine, end: int, limit_mva: float) -> None:
    if limit.is_current and limit_mva:
        line.max_mva_per_pu = (
            Rating(mva_per_pu=line.max_mva_per_pu).intersect(_create_rating(limit, end, limit_mva)).mva_per_pu
        )


def _record_injection_limit(limit: OperationalLimit, injection: Generator | LoadLimit, limit_mva: float) -> None:
    """Keep a limit that the model's own values meet, since a forecast can raise them or lower the voltage."""
    if limit.is_current:
        injection.max_mva_per_pu = min(injection.max_mva_per_pu, limit_mva)
    is_active_power = limit.item.class_name == "ActivePowerLimit"
    if isinstance(injection, Generator):
        limit_mw = limit_mva
        if not is_active_power:
            limit_mw = _compute_active_limit(injection, limit_mva)
            injection.terminal_limit_mva = min(injection.terminal_limit_mva, limit_mva)
        limit_mw = max(limit_mw, *map(abs, injection.p_limits_mw))  # Rounding must not narrow its own range.
        injection.terminal_limit_mw = min(injection.terminal_limit_mw, limit_mw)
    elif is_active_power:
        injection.limit_mw = min(injection.limit_mw, limit_mva)
    else:
        injection.limit_mva = min(injection.limit_mva, limit_mva)


def _compute_active_limit(generator: Generator, limit_mva: float) -> float:
    """Return the MW up to which ``limit_mva`` allows the whole reactive range of ``generator``."""
    limit_mw = math.sqrt(max(limit_mva**2 - max(map(abs, generator.q_limits_mvar)) ** 2, 0.0))
    (p_min_mw, p_max_mw), own_mw = generator.p_limits_mw, max(map(abs, generator.p_limits_mw))
    if (points := generator.curve_points) is None or not own_mw < limit_mw < math.inf:
        return limit_mw

    def compute_excess(p_mw: float) -> float:
        extent = compute_reactive_extent(
            points, -p_mw if p_min_mw < 0 else p_min_mw, p_max_mw if p_max_mw < 0 else p_mw
        )
        return math.hypot(p_mw, max(map(abs, extent))) - limit_mva

    if compute_excess(limit_mw) <= _ROUNDING_TOLERANCE * limit_mva:
        return limit_mw
    return float(brentq(compute_excess, own_mw, limit_mw)) if compute_excess(own_mw) < 0 else own_mw


def _get_converter_mw(line: DcLine, end: int) -> float:
    return (line.taken_mw, line.delivered_mw)[end]


def _narrow_reactive_range(line: DcLine, end: int, limit_mva: float) -> bool:
    """Keep a converter within ``limit_mva`` at its scheduled power; return False if no reactive power does."""
    if (squared_mvar := limit_mva**2 - _get_converter_mw(line, end) ** 2) < 0:
        return False
    ranges, largest_mvar = list(line.q_limits_mvar), math.sqrt(squared_mvar)
    lowest, highest = ranges[end] = max(ranges[end][0], -largest_mvar), min(ranges[end][1], largest_mvar)
    if lowest > highest:
        return False
    line.q_limits_mvar = ranges[0], ranges[1]
    return True


def _compute_largest_power(
    p_limits_mw: Iterable[float], q_limits_mvar: Iterable[float], limit: OperationalLimit
) -> float:
    p_mw, q_mvar = (max(map(abs, limits)) for limits in (p_limits_mw, q_limits_mvar))
    return p_mw if limit.item.class_name == "ActivePowerLimit" else math.hypot(p_mw, q_mvar)
