"""The operational limits of a CGMES archive. pypowsybl omits some without an error, and invents others."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from operator import attrgetter

from tdopf.formats.powsybl.archive import Archive, CimObject
from tdopf.formats.powsybl.buses import BusTable

FLOW_LIMIT_CLASSES = ("CurrentLimit", "ApparentPowerLimit", "ActivePowerLimit")
_KINDS = ("patl", "patlt", "tatl", "tc", "tct", "highvoltage", "lowvoltage", "alarmvoltage", "warningvoltage")
_UNLIMITED_VALUE = 1e300
_SHORTEST_EMERGENCY_S = 300.0  # A temporary limit that does not last for an interval cannot apply to a steady state.


@dataclass(frozen=True, slots=True)
class OperationalLimit:
    item: CimObject
    kind: str  # In lower case.
    value: float  # In A, MVA, MW or kV.
    terminals: list[CimObject]
    unit: CimObject | None  # The generating unit or battery that has the limit, which then bounds the terminals' sum.
    # 1 or -1 if it limits only the power into or out of its terminal. A negative ``value`` then requires a flow.
    sign: int = 0
    duration_s: float = math.inf
    is_implied: bool = False  # A temporary limit in place of a permanent one.

    @property
    def set_id(self) -> str:
        return self.item.properties.get("OperationalLimit.OperationalLimitSet", "")

    @property
    def is_current(self) -> bool:
        return self.item.class_name == "CurrentLimit"

    def convert_to_mva(self, base_kv: float) -> float:
        """Return a current as its power at 1 pu."""
        return self.value * (math.sqrt(3) * base_kv / 1e3 if self.is_current else 1.0)


def list_limits(archive: Archive, class_names: tuple[str, ...], *, is_dc: bool = False) -> Iterator[OperationalLimit]:
    """Yield the limits on AC or DC terminals. One on equipment, a line or a unit applies to all of its terminals."""
    container_terminals: dict[str | None, list[CimObject]] = defaultdict(list)
    units: dict[str, CimObject] = {}
    for identifier, terminals in archive.terminals.items():
        if (item := archive.get_object(identifier)).class_name == "ACLineSegment":
            container_terminals[item.properties.get("Equipment.EquipmentContainer")] += terminals
        elif len(own_units := archive.units.get(identifier, {})) == 1:
            container_terminals[next(iter(own_units))] += terminals
            units |= own_units
    for item in archive.objects.values():
        if item.class_name not in class_names:
            continue
        limit_set = archive.get_target(item, "OperationalLimit.OperationalLimitSet")
        limit_type = archive.get_target(item, "OperationalLimit.OperationalLimitType")
        terminal = archive.get_target(limit_set, "OperationalLimitSet.Terminal")
        if "Terminal.ConductingEquipment" in terminal.properties or terminal.get_dc_equipment_id():
            terminals, equipment_id = [terminal], ""
        else:
            equipment_id = limit_set.properties.get("OperationalLimitSet.Equipment", "")
            terminals = archive.terminals.get(equipment_id) or container_terminals.get(equipment_id, [])
            terminals = terminals or archive.dc_terminals.get(equipment_id, [])
        terminals = [each for each in terminals if bool(each.get_dc_equipment_id()) == is_dc]
        value = item.parse_number(f"{item.class_name}.value", item.parse_number(f"{item.class_name}.normalValue"))
        direction = limit_type.get_literal("OperationalLimitType.direction")
        if not (terminals and value < _UNLIMITED_VALUE):
            continue
        unit, sign = units.get(equipment_id), 0
        is_minimum_magnitude = direction == "low" and item.class_name != "ActivePowerLimit"
        if value <= 0 and (is_minimum_magnitude or item.class_name == "VoltageLimit"):
            continue
        if direction == "low" and item.class_name != "VoltageLimit":
            value, sign = -value, -1
        elif direction == "high" and item.class_name == "ActivePowerLimit" and not unit:
            sign = 1
        duration_s = limit_type.parse_number("OperationalLimitType.acceptableDuration", math.inf)
        if not duration_s and limit_type.properties.get("OperationalLimitType.isInfiniteDuration") == "true":
            duration_s = math.inf
        kind = _get_limit_kind(limit_type, item, direction)
        yield OperationalLimit(item, kind, value if sign else max(value, 0.0), terminals, unit, sign, duration_s)


def _get_limit_kind(limit_type: CimObject, limit: CimObject, direction: str) -> str:
    """Without a kind or a name that tells its duration, a limit is permanent unless it has a duration."""
    name = limit_type.properties.get("IdentifiedObject.name", "").lower()
    kind = limit_type.get_literal("OperationalLimitType.kind") or limit_type.get_literal(
        "OperationalLimitType.limitType"
    )
    if (kind := kind.lower() or name) not in _KINDS:
        is_infinite = limit_type.properties.get("OperationalLimitType.isInfiniteDuration")
        has_duration = limit_type.parse_number("OperationalLimitType.acceptableDuration") > 0
        kind = "tatl" if is_infinite == "false" or (has_duration and is_infinite != "true") else "patl"
    return f"{direction}voltage" if kind == "patl" and limit.class_name == "VoltageLimit" else kind


def lacks_winding(archive: Archive, limit: OperationalLimit) -> bool:
    """Return whether ``limit`` is a current of a whole transformer, whose windings have different ones."""
    return limit.is_current and len(limit.terminals) > 1 and limit.terminals[0].id in archive.windings


def _is_temporary_bound(archive: Archive, limit: OperationalLimit) -> bool:
    """Return whether ``limit`` is a temporary limit or a tripping current on the magnitude of a flow."""
    return limit.kind in ("tatl", "tc") and limit.value > 0 and not limit.sign and not lacks_winding(archive, limit)


def add_implied_permanent_limits(archive: Archive, limits: list[OperationalLimit]) -> list[OperationalLimit]:
    """Add a permanent limit for each temporary one that no permanent limit of its terminals and class implies.

    A flow that is allowed only for some time cannot be exceeded permanently.
    """
    lowest: dict[tuple[str, str], float] = defaultdict(lambda: math.inf)
    implied = []
    for limit in sorted(limits, key=lambda limit: (limit.value, limit.kind != "patl")):
        keys = [(terminal.id, limit.item.class_name) for terminal in limit.terminals]
        is_temporary = _is_temporary_bound(archive, limit)
        if is_temporary and any(limit.value < lowest[key] for key in keys):
            implied.append(replace(limit, kind="patl", is_implied=True))
        if is_temporary or (limit.kind == "patl" and not limit.sign):
            lowest.update({key: min(lowest[key], limit.value) for key in keys})
    return [*limits, *implied]


def select_emergency_limits(
    archive: Archive, limits: Iterable[OperationalLimit]
) -> dict[str, list[list[OperationalLimit]]]:
    """Return, by id of a terminal with temporary limits, the limits that bound its rating B, and those that bound C."""
    by_terminal: dict[str, list[OperationalLimit]] = defaultdict(list)
    for limit in limits:
        is_permanent = limit.kind == "patl" and not limit.is_implied and limit.value > 0 and not limit.sign
        if _is_temporary_bound(archive, limit) or (is_permanent and not lacks_winding(archive, limit)):
            for terminal in limit.terminals:
                by_terminal[terminal.id].append(limit)
    return {
        terminal_id: _select_terminal_limits(own)
        for terminal_id, own in by_terminal.items()
        if any(map(_is_emergency_limit, own))
    }


def _is_emergency_limit(limit: OperationalLimit) -> bool:
    return limit.kind == "tatl" and limit.duration_s >= _SHORTEST_EMERGENCY_S


def _select_terminal_limits(limits: list[OperationalLimit]) -> list[list[OperationalLimit]]:
    """Every temporary limit bounds B. C is the most that each set allows for the shortest duration that it states.

    Sets without a permanent limit count as one, which complements each set that has no temporary limit.
    A temporary limit replaces the permanent ones of its class, or those of any class if it has none to replace.
    """
    temporary = [limit for limit in limits if limit.kind != "patl"]
    complete_ids = {limit.set_id for limit in limits if limit.kind == "patl"}
    groups: dict[tuple[str, str], list[OperationalLimit]] = defaultdict(list)  # By set and class.
    for limit in filter(_is_emergency_limit, limits):
        groups[limit.set_id if limit.set_id in complete_ids else "", limit.item.class_name].append(limit)
    permanent = all_permanent = [limit for limit in limits if limit.kind == "patl"]
    for set_id, class_name in groups:
        candidates = [limit for limit in all_permanent if set_id in ("", limit.set_id)]
        replaced = [limit for limit in candidates if limit.item.class_name == class_name] or candidates
        permanent = [limit for limit in permanent if limit not in replaced]
    shortest = [min(group, key=attrgetter("duration_s", "value")) for group in groups.values()]
    transient = [limit for limit in temporary if not _is_emergency_limit(limit)]
    return [[*permanent, *temporary], [*permanent, *transient, *shortest]]


def apply_voltage_limits(archive: Archive, buses: BusTable) -> None:
    for limit in list_limits(archive, ("VoltageLimit",)):
        candidates = list(filter(None, map(buses.get_terminal_bus, limit.terminals)))
        if candidates and limit.kind in ("highvoltage", "lowvoltage"):
            # A limit on a whole transformer is for the winding of the nearest voltage.
            base_kv = min((abs(bus.base_kv - limit.value), bus.base_kv) for bus in candidates)[1]
            for bus in candidates:
                if bus.base_kv == base_kv:
                    buses.add_voltage_limit(bus, limit.value, is_upper=limit.kind == "highvoltage")
