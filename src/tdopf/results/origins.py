"""Substitutes for a lost or expired result from which a case's ramp limits, move limits and stored energy count."""

import numpy as np
import pyarrow as pa

from tdopf.formats.forecast.initial_state import remove_plan_rows
from tdopf.formats.forecast.stored_energy import has_stored_energy, list_unstated_energy
from tdopf.formats.result.encoding import encode_table
from tdopf.formats.result.files import decode_table
from tdopf.model.element_index import GridIndex
from tdopf.model.forecast import Forecast, override_values


def reuse_initial_state(index: GridIndex, initial_state: bytes) -> bytes | None:
    """Return ``initial_state`` without interval count and plan, or None if it lacks origins that ``index`` needs."""
    table, settings = remove_plan_rows(decode_table(initial_state)), index.header.settings
    is_needed = {
        "p_mw": settings.generator_ramp_mw is not None,
        "setting": settings.optimize_discrete_controls and len(index.device_range) > 0,
        "stored_kwh": has_stored_energy(index),
    }
    stated = {name for name in table.column_names if table[name].null_count < len(table)}
    if any(is_needed[name] and name not in stated for name in is_needed):
        return None
    table = table.select([name for name in table.column_names if name != "interval_count"])
    return encode_table(table.append_column("interval_count", pa.nulls(len(table), pa.float64())))


def list_unstated_origins(index: GridIndex, forecast: Forecast) -> list[str]:
    """Return the columns that ``forecast`` must fill so that its limits depend on no earlier result."""
    settings, missing = index.header.settings, []
    if settings.generator_ramp_mw is not None:
        is_limited = np.isfinite(settings.generator_ramp_mw) & forecast.transmission.generators.in_service
        if (is_limited & np.isnan(override_values(np.nan, forecast.measured_mw))).any():
            missing.append("the measured_p_mw of every generator that has a ramp limit")
    if settings.optimize_discrete_controls:
        stated_count = sum(np.isfinite(feeder.columns.get("setting", ())).sum() for feeder in forecast.feeders)
        if stated_count < len(index.device_range):
            missing.append("the setting of every regulator and capacitor")
    if list_unstated_energy(index, forecast, np.ones(len(index.capacity_kwh), bool)):
        missing.append("the stored_kwh of every storage unit, and of every generator with UseFuel")
    if (batteries := forecast.transmission.batteries) is not None and np.isnan(batteries.stated_kwh).any():
        missing.append("the stored_kwh of every transmission battery")
    return missing
