"""The stored energy and fuel that a case takes over from the last published result."""

import numpy as np

from tdopf.model.arrays import BoolArray
from tdopf.model.element_index import DER_SECTION, GridIndex
from tdopf.model.forecast import Forecast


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
        f"the model's stored energy applies to {len(names)} units, the first in feeder {names[0]}: the last result "
        "has none for them, and the forecast has no stored_kwh"
    ]
