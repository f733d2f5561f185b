"""The buses of a pypowsybl network, numbered, and accumulating the loads and shunts of its elements."""

import re
from dataclasses import dataclass, field
from typing import Any

import numpy as np

from tdopf.formats.matpower.reader import ISOLATED_BUS, PQ_BUS, REFERENCE_BUS
from tdopf.formats.powsybl.raw_records import RawSupplement
from tdopf.formats.powsybl.types import ConversionTask, ModelFormat
from tdopf.model.errors import InputError

BASE_MVA = 100.0
FIRST_ASSIGNED_NUMBER = 1_000_001  # Above every PSS/E bus number.
INTERNAL_VOLTAGE_LIMITS_PU = (0.5, 1.5)  # For a bus that is no equipment, such as a transformer's star point.


@dataclass(slots=True)
class Bus:
    aliases: list[tuple[str, str]]  # The identifier and name of each part that closed switches join.
    base_kv: float
    voltage_limits_pu: tuple[float, float]
    bus_type: int = PQ_BUS
    load_mva: complex = 0j
    shunt_siemens: complex = 0j
    number: int = field(init=False)

    def build_row(self) -> list[float]:
        shunt_mva, (lowest, highest) = self.shunt_siemens * self.base_kv**2, self.voltage_limits_pu
        power = [self.load_mva.real, self.load_mva.imag, shunt_mva.real, shunt_mva.imag]
        return [self.number, self.bus_type, *power, 1, 1, 0, self.base_kv, 1, highest, lowest]


class BusTable:
    def __init__(
        self,
        network: Any,
        task: ConversionTask,
        internal_level_ids: set[str],
        supplement: RawSupplement,
    ) -> None:
        self.buses: dict[str, Bus] = {}  # By the identifier in pypowsybl's bus view, if the bus is in that view.
        self._by_part: dict[str, Bus] = {}
        self._by_level: dict[str, Bus] = {}
        levels = {level.Index: level for level in network.get_voltage_levels(all_attributes=True).itertuples()}
        for part in network.get_bus_breaker_view_buses(all_attributes=True).sort_index().itertuples():
            level, key = levels[part.voltage_level_id], part.bus_id or part.Index
            if key not in self.buses:
                is_internal = level.fictitious or level.Index in internal_level_ids
                default = INTERNAL_VOLTAGE_LIMITS_PU if is_internal else task.default_voltage_limits_pu
                stated = np.array([level.low_voltage_limit, level.high_voltage_limit]) / level.nominal_v
                limits = tuple(np.where(stated > 0, stated, default).tolist())
                self.buses[key] = Bus([], level.nominal_v, limits)
            self._by_part[part.Index] = self._by_level[level.Index] = bus = self.buses[key]
            bus.aliases.append((part.Index, part.name))
        for section in network.get_busbar_sections(all_attributes=True).itertuples():
            if section.bus_breaker_bus_id in self._by_part:
                self._by_part[section.bus_breaker_bus_id].aliases.insert(0, (section.Index, section.name))
        for merged in network.get_buses(all_attributes=True).itertuples():
            self.buses[merged.Index].load_mva += complex(merged.fictitious_p0, merged.fictitious_q0)
        for bus_id in network.get_extensions("slackTerminal")["bus_id"]:
            if bus_id in self.buses:
                self.buses[bus_id].bus_type = REFERENCE_BUS

        self._next_number = max([FIRST_ASSIGNED_NUMBER - 1, *task.bus_numbers.values()]) + 1
        self._number_buses(task)
        for bus_id, bus in self._by_part.items():
            bus.voltage_limits_pu = supplement.voltage_limits_pu.get(bus_id, bus.voltage_limits_pu)
            if bus_id in supplement.isolated_bus_ids:
                bus.bus_type = ISOLATED_BUS

    def get_bus_by_id(self, part_id: str) -> Bus:
        return self._by_part[part_id]

    def get_bus(self, element: Any, side: str = "") -> Bus:
        """Return the bus at one side of a row of an element table. A disconnected side may get any bus of its level."""
        bus = self._by_part.get(getattr(element, f"bus_breaker_bus{side}_id"))
        return bus or self._by_level[getattr(element, f"voltage_level{side}_id")]

    def add_internal_bus(self, key: str, base_kv: float) -> Bus:
        """Return the bus ``key``, which is created on first use."""
        if key not in self.buses:
            self.buses[key] = Bus([(key, "")], base_kv, INTERNAL_VOLTAGE_LIMITS_PU)
            self.buses[key].number = self._assign_number()
        return self.buses[key]

    def _assign_number(self) -> int:
        self._next_number += 1
        return self._next_number - 1

    def _number_buses(self, task: ConversionTask) -> None:
        unused = dict(task.bus_numbers)
        problems = []
        for bus in self.buses.values():
            keys = {text.strip().lower() for alias in bus.aliases for text in alias} & task.bus_numbers.keys()
            problems += [f"bus_numbers: {key!r} names several buses" for key in keys if unused.pop(key, None) is None]
            numbers = [task.bus_numbers[key] for key in keys]
            if not numbers and task.model_format is ModelFormat.RAW:
                numbers = [int(part_id[1:]) for part_id, _ in bus.aliases if re.fullmatch(r"B\d+", part_id)]
            bus.number = min(numbers) if numbers else self._assign_number()
        if problems := problems + [f"bus_numbers: no bus has the identifier or name {key!r}" for key in unused]:
            raise InputError(*problems)
