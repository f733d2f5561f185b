"""The buses of a pypowsybl network."""

from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import INTERNAL_VOLTAGE_LIMITS_PU, Bus, Interval


class BusTable:
    def __init__(
        self,
        network: Any,
        default_limits_pu: Interval,
        internal_level_ids: set[str],
        out_of_service_ids: frozenset[str],
    ) -> None:
        self.buses: dict[str, Bus] = {}  # By the identifier in pypowsybl's bus view, if the bus is in that view.
        self._by_part: dict[str, Bus] = {}
        self._by_level: dict[str, Bus] = {}
        self._out_of_service_ids = out_of_service_ids
        levels = {level.Index: level for level in network.get_voltage_levels(all_attributes=True).itertuples()}
        for part in network.get_bus_breaker_view_buses(all_attributes=True).sort_index().itertuples():
            level, key = levels[part.voltage_level_id], part.bus_id or part.Index
            if key in self.buses:
                self.buses[key].aliases.append((part.Index, part.name))
            else:
                is_internal = level.fictitious or level.Index in internal_level_ids
                default = INTERNAL_VOLTAGE_LIMITS_PU if is_internal else default_limits_pu
                stated = np.array([level.low_voltage_limit, level.high_voltage_limit]) / level.nominal_v
                limits = tuple(np.where(stated > 0, stated, default).tolist())
                self.buses[key] = Bus(part.Index, part.name, level.nominal_v, limits)
            self._by_part[part.Index] = self._by_level[level.Index] = self.buses[key]
        for section in network.get_busbar_sections(all_attributes=True).itertuples():
            if section.bus_breaker_bus_id in self._by_part:
                self._by_part[section.bus_breaker_bus_id].aliases.append((section.Index, section.name))
        for merged in network.get_buses(all_attributes=True).itertuples():
            self.buses[merged.Index].load_mva += complex(merged.fictitious_p0, merged.fictitious_q0)
        for bus_id in network.get_extensions("slackTerminal")["bus_id"]:
            if bus_id in self.buses:
                self.buses[bus_id].is_reference = True

    def get_bus(self, element: Any, side: str = "") -> Bus:
        """Return the bus at one side of a row of an element table. A disconnected side may get any bus of its level."""
        bus = self._by_part.get(getattr(element, f"bus_breaker_bus{side}_id"))
        return bus or self._by_level[getattr(element, f"voltage_level{side}_id")]

    def is_connected(self, element: Any, side: str = "") -> bool:
        return bool(getattr(element, f"bus{side}_id")) and element.Index not in self._out_of_service_ids

    def add_internal_bus(self, key: str, base_kv: float) -> Bus:
        """Return the bus ``key``, which is created on first use."""
        return self.buses.setdefault(key, Bus(key, "", base_kv, INTERNAL_VOLTAGE_LIMITS_PU))
