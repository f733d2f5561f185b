"""Transmission elements with their identifiers. The fields mean what they do in ``model.transmission``."""

import math
from dataclasses import dataclass, field

from tdopf.model.arrays import FloatArray
from tdopf.model.transmission import UnitLimit

BASE_MVA = 100.0
INTERNAL_VOLTAGE_LIMITS_PU = (0.5, 1.5)  # For a bus that is no equipment, such as a transformer's star point.

Interval = tuple[float, float]


@dataclass(slots=True, eq=False)
class Element:
    id: str
    name: str
    line_number: int | None = field(default=None, kw_only=True)

    def format_problem(self, problem: str) -> str:
        location = "" if self.line_number is None else f"line {self.line_number}: "
        return f"{location}{type(self).__name__.lower()} {self.id.strip()!r}: {problem}"


@dataclass(slots=True)
class LoadLimit:
    """A load's power in the model, and the permanent limits of its terminal."""

    id: str
    power_mva: complex
    limit_mw: float = math.inf
    limit_mva: float = math.inf
    max_mva_per_pu: float = math.inf


@dataclass(frozen=True, slots=True)
class Rating:
    """A branch's limit on the apparent power at both ends, and that on the current at each."""

    mva: float = math.inf
    mva_per_pu: tuple[float, float] = (math.inf, math.inf)

    def intersect(self, other: "Rating") -> "Rating":
        from_limit, to_limit = map(min, self.mva_per_pu, other.mva_per_pu)
        return Rating(min(self.mva, other.mva), (from_limit, to_limit))

    def compute_nominal_mva(self) -> float:
        return min(self.mva, *self.mva_per_pu)


@dataclass(slots=True, eq=False)
class Bus(Element):
    base_kv: float
    voltage_limits_pu: Interval
    number: int | None = None  # None if the model has no number for it.
    in_service: bool = True
    is_reference: bool = False
    is_internal: bool = False
    load_mva: complex = 0j
    shunt_mva: complex = 0j  # G + jB, at 1 pu.
    shunt_voltage_max_pu: float = math.inf
    has_open_shunt: bool = False
    load_limits: list[LoadLimit] = field(default_factory=list)  # One for each load, if the model lists them.
    aliases: list[tuple[str, str]] = field(default_factory=list)  # The identifier and name of each further part.

    def list_names(self) -> list[tuple[str, str]]:
        return [(self.id, self.name), *self.aliases]


@dataclass(slots=True, eq=False)
class Generator(Element):
    bus: Bus
    in_service: bool
    p_limits_mw: Interval
    q_limits_mvar: Interval
    capability_curve: tuple[float, ...] = (0.0,) * 6
    curve_points: FloatArray | None = None
    q_per_p: float = math.nan
    nominal_q_mvar: Interval = (-math.inf, math.inf)
    q_voltage_exponent: float = 0.0
    requires_cost: bool = True  # Otherwise it has no cost, unless a row of the cost table names it.
    is_scheduled: bool = False
    terminal_limit_mw: float = math.inf
    terminal_limit_mva: float = math.inf
    max_mva_per_pu: float = math.inf
    unit_id: str = ""  # If it shares a unit's limits with other machines.
    unit_share: float = 1.0
    unit_limits_mw: Interval = (-math.inf, math.inf)
    machine_limits_mw: Interval = (-math.inf, math.inf)
    can_close: bool = True  # False for a generator out of service that would be misrepresented in service.


@dataclass(slots=True, eq=False)
class Branch(Element):
    ends: tuple[Bus, Bus]
    in_service: bool
    impedance_pu: complex
    ratings: list[Rating] = field(default_factory=lambda: [Rating()] * 3)  # A, B and C.
    charging_pu: float = 0.0
    end_shunts_pu: tuple[complex, complex] = (0j, 0j)
    bus_shunts_mva: tuple[complex, complex] = (0j, 0j)
    bus_loads_mva: tuple[complex, complex] = (0j, 0j)
    injection_ids: tuple[str, ...] = ()  # Those on its side of its switches.
    tap_ratio: float = 1.0
    shift_deg: float = 0.0
    is_transformer: bool = False
    max_rating_mva: float = math.inf
    can_close: bool = True  # False for an open branch that would be misrepresented in service.


@dataclass(slots=True, eq=False)
class DcLine(Element):
    """A line that is held at its schedule."""

    ends: tuple[Bus, Bus]
    in_service: bool
    taken_mw: float = 0.0
    delivered_mw: float = 0.0
    q_limits_mvar: tuple[Interval, Interval] = ((0.0, 0.0), (0.0, 0.0))
    max_mva_per_pu: tuple[float, float] = (math.inf, math.inf)
    converter_ids: tuple[str, ...] = ()  # By end, if the model identifies them.
    dc_mw: tuple[float, float] = (0.0, 0.0)  # By end, on the converter's DC side, if the model gives it.
    dc_amps: float = 0.0


@dataclass(frozen=True, slots=True)
class SharedLimit:
    """A copy of a generator or load, with the limits that apply while any of ``returning`` is in service."""

    limited: Generator | LoadLimit
    returning: list[Generator | Branch]


@dataclass(frozen=True, slots=True)
class Elements:
    buses: list[Bus]
    generators: list[Generator]
    branches: list[Branch]
    dc_lines: list[DcLine]
    warnings: list[str]
    shared_limits: dict[str, SharedLimit] = field(default_factory=dict)  # By the id of the generator or load.
    unit_limits: list[UnitLimit] = field(default_factory=list)
