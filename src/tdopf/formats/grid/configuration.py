"""The schema of ``grid.toml``."""

import difflib
import tomllib
from collections.abc import Iterable
from typing import Annotated

import msgspec

from tdopf.formats.tables.problems import ProblemList
from tdopf.model import security
from tdopf.model.branch_ratings import RATING_NAMES
from tdopf.model.conditions import DEFAULT_VOLTAGE_MAX_PU, DEFAULT_VOLTAGE_MIN_PU
from tdopf.model.emergency_limits import DEFAULT_OVERLOAD_PRICE_PER_MVAH, DEFAULT_VOLTAGE_PRICE_PER_PU_H
from tdopf.model.errors import InputError
from tdopf.model.grid import MIN_VOLTAGE_CHANGE_PU
from tdopf.model.shortage import DEFAULT_LOST_LOAD_PRICE_PER_MWH, DEFAULT_RESERVE_PRICE_PER_MWH

CONFIGURATION_FILE = "grid.toml"

_NAME_RULE = "expected text of up to 64 letters, digits, '.', '_' and '-' that starts with a letter or a digit"

_Voltage = Annotated[float, msgspec.Meta(gt=0, le=10)]
_MoveCount = Annotated[int, msgspec.Meta(ge=0, le=1_000_000)]
_ShortagePrice = Annotated[float, msgspec.Meta(ge=1, le=1e6)]


class ItdConfiguration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Feeders given as PowerModelsITD takes them."""

    boundary: str
    models: list[str]


class EmergencyLimitsConfiguration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    voltage_min_pu: Annotated[float, msgspec.Meta(gt=0, le=1)]
    voltage_max_pu: Annotated[float, msgspec.Meta(ge=1, le=10)]
    rating_scale: Annotated[float, msgspec.Meta(ge=1, le=10)]
    voltage_price_per_pu_h: Annotated[float, msgspec.Meta(ge=1e3, le=1e7)] = DEFAULT_VOLTAGE_PRICE_PER_PU_H
    overload_price_per_mvah: Annotated[float, msgspec.Meta(ge=10, le=1e5)] = DEFAULT_OVERLOAD_PRICE_PER_MVAH


class ShortageConfiguration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    lost_load_price_per_mwh: _ShortagePrice = DEFAULT_LOST_LOAD_PRICE_PER_MWH
    reserve_price_per_mwh: _ShortagePrice = DEFAULT_RESERVE_PRICE_PER_MWH
    branch_overload_price_per_mvah: _ShortagePrice | None = None


class SecurityConfiguration(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    outages: tuple[str, ...] = ("branch.*", "gen.*")
    excluded_outages: tuple[str, ...] = ()
    rating: str = "C"
    rating_scale: Annotated[float, msgspec.Meta(gt=0, le=100)] = 1.0
    overload_price_per_mvah: _ShortagePrice = security.DEFAULT_OVERLOAD_PRICE_PER_MVAH
    voltage_margin_pu: Annotated[float, msgspec.Meta(ge=0, le=0.5)] = security.DEFAULT_VOLTAGE_MARGIN_PU
    voltage_price_per_pu_h: Annotated[float, msgspec.Meta(ge=1, le=1e8)] = security.DEFAULT_VOLTAGE_PRICE_PER_PU_H
    reactive_reserve_fraction: Annotated[float, msgspec.Meta(ge=0, lt=0.5)] = security.DEFAULT_REACTIVE_RESERVE_FRACTION
    reactive_reserve_price_per_mvarh: _ShortagePrice = security.DEFAULT_REACTIVE_RESERVE_PRICE_PER_MVARH

    def __post_init__(self) -> None:
        if (rating := self.rating.strip().upper()) not in RATING_NAMES:
            raise ValueError(f"rating is {self.rating!r}; expected 'A', 'B' or 'C'")
        msgspec.structs.force_setattr(self, "rating", rating)


class GridConfiguration(msgspec.Struct, frozen=True):
    name: Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*\Z", max_length=64)]
    transmission: str
    # These three keys are only for a RAW or CGMES model.
    generator_costs: str | None = None
    bus_numbers: str | None = None
    transmission_voltage_limits_pu: tuple[_Voltage, _Voltage] | None = None
    feeders: str | None = None
    der_costs: str | None = None
    held_devices: str | None = None
    generator_ramps: str | None = None
    batteries: str | None = None
    reserve_zones: str | None = None
    reserve_offers: str | None = None
    interfaces: str | None = None
    interface_branches: str | None = None
    voltage_levels: str | None = None
    data_roots: tuple[str, ...] = ()
    powermodels_itd: ItdConfiguration | None = None
    voltage_min_pu: Annotated[float, msgspec.Meta(ge=0)] = DEFAULT_VOLTAGE_MIN_PU
    voltage_max_pu: Annotated[float, msgspec.Meta(gt=0)] = DEFAULT_VOLTAGE_MAX_PU
    voltage_margin_pu: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    ampacity_scale: Annotated[float, msgspec.Meta(ge=0)] = 1.0
    optimize_discrete_controls: bool = False
    max_tap_moves: _MoveCount | None = None
    max_capacitor_moves: _MoveCount | None = None
    max_voltage_change_pu: Annotated[float, msgspec.Meta(ge=MIN_VOLTAGE_CHANGE_PU, le=1)] | None = None
    secondary_cost_scale: Annotated[float, msgspec.Meta(ge=0, le=1000)] = 1.0
    emergency_limits: EmergencyLimitsConfiguration | None = None
    shortage: ShortageConfiguration | None = None
    security: SecurityConfiguration | None = None


_TABLE_TYPES: dict[str, type[msgspec.Struct]] = {
    "powermodels_itd": ItdConfiguration,
    "emergency_limits": EmergencyLimitsConfiguration,
    "shortage": ShortageConfiguration,
    "security": SecurityConfiguration,
}


def _describe_unknown_key(key: str, known_keys: Iterable[str]) -> str:
    suggestions = difflib.get_close_matches(key.lower(), known_keys, n=1)
    return f"unknown key {key!r}" + "".join(f"; did you mean {name!r}?" for name in suggestions)


def parse_grid_configuration(data: bytes, source: str) -> GridConfiguration:
    """Parse ``grid.toml``. Each key is converted separately, so that the error lists every problem."""
    try:
        document = tomllib.loads(data.decode("utf-8-sig", errors="replace"))
    except (tomllib.TOMLDecodeError, RecursionError) as error:
        raise InputError(f"{source}: not valid TOML: {error}") from error
    problems = ProblemList(source)
    fields = {field.name: field for field in msgspec.structs.fields(GridConfiguration)}
    for field in fields.values():
        if field.required and field.name not in document:
            problems.add(f"the required key {field.name!r} is missing")
    values = {}
    for key, value in document.items():
        if key not in fields:
            problems.add(_describe_unknown_key(key, fields))
            continue
        if key in _TABLE_TYPES and isinstance(value, dict):
            own_keys = _TABLE_TYPES[key].__struct_fields__
            for name in [name for name in value if name not in own_keys]:
                misplaced = f"the key {name!r} belongs above the first [table]"
                problems.add(f"[{key}]: {misplaced if name in fields else _describe_unknown_key(name, own_keys)}")
                del value[name]
        try:
            values[key] = msgspec.convert(value, fields[key].type)
        except (msgspec.ValidationError, OverflowError) as error:
            problems.add(f"{key} = {value!r}: {_NAME_RULE if key == 'name' else error}")
    problems.raise_if_any()
    return GridConfiguration(**values)
