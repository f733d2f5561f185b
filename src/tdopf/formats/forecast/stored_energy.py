"""The stored energy and fuel that a case takes over from the last published result."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.batteries import advance_battery_energy
from tdopf.model.element_index import DER_SECTION, GridIndex
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast, override_values

_UNKNOWN_ENERGY_CAUSE = "the last result has none for them, and the forecast has no stored_kwh"


def has_stored_energy(index: GridIndex) -> bool:
    return bool(index.capacity_kwh.any()) or index.header.transmission.batteries is not None


class BatteryOrigins(NamedTuple):
    """Per generator, with NaN for an unknown value."""

    stored_kwh: FloatArray  # When its last setpoint began to apply.
    floor_kwh: FloatArray
    is_uncertain: BoolArray  # It may continue any of several batteries, whose energies differ.


def carry_battery_energy(
    forecast: Forecast, origins: BatteryOrigins, p_mw: FloatArray, hours: FloatArray, is_result: bool
) -> Forecast:
    """Start each transmission battery from ``origins`` after ``p_mw`` for ``hours``, which are per generator.

    Raise ``InputError`` if an origin is uncertain and ``forecast`` does not state the energy.
    """
    if (batteries := forecast.transmission.batteries) is None:
        return forecast
    rows, warnings = batteries.generator_index, forecast.warnings
    if len(uncertain := rows[origins.is_uncertain[rows] & np.isnan(batteries.stated_kwh)]):
        raise InputError(
            f"the stored energy of {', '.join(f'gen.{row + 1}' for row in uncertain)} is unknown, because the last "
            "result is of a model version in which no single battery matches: submit a forecast with its stored_kwh"
        )
    carried_kwh = advance_battery_energy(
        batteries, origins.stored_kwh[rows], np.nan_to_num(p_mw[rows]), hours[rows], origins.floor_kwh[rows]
    )
    if is_result and len(unknown := rows[np.isnan(carried_kwh) & np.isnan(batteries.stated_kwh)]):
        names = ", ".join(f"gen.{row + 1}" for row in unknown)
        warnings += (f"the model's stored energy applies to {names}: {_UNKNOWN_ENERGY_CAUSE}",)
    batteries = replace(batteries, stored_kwh=override_values(batteries.stored_kwh, carried_kwh))
    return replace(forecast, transmission=replace(forecast.transmission, batteries=batteries), warnings=warnings)


def list_unstated_energy(index: GridIndex, forecast: Forecast, is_selected: BoolArray) -> list[str]:
    """Return the feeder of each DER that ``is_selected``, has a capacity, and has no ``stored_kwh`` in ``forecast``."""
    if not (is_selected := is_selected & (index.capacity_kwh > 0)).any():
        return []
    column, names = forecast.feeders.columns.get("stored_kwh"), []
    ends = np.diff(index.sections)[:, DER_SECTION].cumsum()
    for feeder_index, flags in enumerate(np.split(is_selected, ends[:-1])):
        if column is not None and flags.any() and len(stated_kwh := column.unpack_array(feeder_index)):
            flags = flags & np.isnan(stated_kwh)
        names += [index.header.feeder_names[feeder_index]] * int(flags.sum())
    return names


def describe_unknown_energy(index: GridIndex, forecast: Forecast, is_unknown: BoolArray) -> list[str]:
    """Return a warning if neither the initial state nor ``forecast`` has the energy of a unit."""
    if not (names := list_unstated_energy(index, forecast, is_unknown)):
        return []
    return [
        f"the model's stored energy applies to {len(names)} units, the first in feeder {names[0]}: "
        f"{_UNKNOWN_ENERGY_CAUSE}"
    ]
