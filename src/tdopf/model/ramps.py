"""Generator ramp limits."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.capability import compute_active_power_range
from tdopf.model.forecast import Forecast, list_connected_buses, override_values
from tdopf.model.grid import GridHeader
from tdopf.model.islands import find_unloaded_islands
from tdopf.model.transmission import TransmissionNetwork

_LISTED_GENERATOR_COUNT = 8


def apply_ramp_limits(
    forecast: Forecast, header: GridHeader, origin_mw: FloatArray, interval_count: FloatArray | float = 1.0
) -> Forecast:
    """Narrow each generator's range to what it can reach from ``origin_mw``, NaN if unknown, in ``interval_count``.

    The range takes precedence: a generator that cannot reach it is fixed at its nearer end. A generator that has lost
    its island's load has no ramp limit, since its output has already dropped.
    """
    if header.settings.generator_ramp_mw is None:
        return forecast
    network, generators = forecast.transmission, forecast.transmission.generators
    is_unloaded = (
        find_unloaded_islands(network, list_connected_buses(header, forecast.feeders))[generators.bus_index] >= 0
    )
    origin_mw = np.where(is_unloaded, np.nan, origin_mw)
    reach_mw = header.settings.generator_ramp_mw * interval_count
    power_range = compute_active_power_range(generators)
    ramped = replace(
        generators,
        p_min_mw=override_values(generators.p_min_mw, np.clip(origin_mw - reach_mw, *power_range)),
        p_max_mw=override_values(generators.p_max_mw, np.clip(origin_mw + reach_mw, *power_range)),
    )
    return replace(
        forecast,
        transmission=replace(network, generators=ramped),
        generators_without_ramps=forecast.generators_without_ramps or generators,
    )


def remove_ramp_limits(forecast: Forecast) -> TransmissionNetwork:
    """Return the forecast's network with each generator's whole range."""
    network = forecast.transmission
    return replace(network, generators=forecast.generators_without_ramps or network.generators)


def is_ramp_limited(forecast: Forecast) -> bool:
    """Return whether the ramp limits keep most generators with a range from moving across half of it."""
    ramped, own = forecast.transmission.generators, remove_ramp_limits(forecast).generators
    own_range_mw = (own.p_max_mw - own.p_min_mw)[own.in_service]
    is_narrowed = (ramped.p_max_mw - ramped.p_min_mw)[own.in_service] < own_range_mw / 2
    return bool(2 * is_narrowed.sum() > np.count_nonzero(own_range_mw))


def describe_missing_origins(forecast: Forecast, header: GridHeader, is_missing: BoolArray) -> list[str]:
    """Return a warning if a ramp limit does not apply because the generator's origin ``is_missing``."""
    if (ramp_mw := header.settings.generator_ramp_mw) is None:
        return []
    rows = np.flatnonzero(is_missing & np.isfinite(ramp_mw) & forecast.transmission.generators.in_service)
    names = [f"gen.{row + 1}" for row in rows[:_LISTED_GENERATOR_COUNT]] + ["..."] * (
        len(rows) > _LISTED_GENERATOR_COUNT
    )
    cause = "no generator of the last result matches, and the forecast has no measured_p_mw"
    return [f"no ramp limit applies to {', '.join(names)}: {cause}"] if names else []


def describe_ramp_limits(forecast: Forecast) -> str | None:
    """Return the total range that the ramp limits leave, or None if they narrow no generator in service."""
    ramped, own = forecast.transmission.generators, forecast.generators_without_ramps
    if own is None:
        return None
    rows = np.flatnonzero(ramped.in_service & ((ramped.p_min_mw > own.p_min_mw) | (ramped.p_max_mw < own.p_max_mw)))
    if not len(rows):
        return None
    subject = f"gen.{rows[0] + 1}" if len(rows) == 1 else f"{len(rows)} generators"
    return (
        f"they limit {subject} to {ramped.p_min_mw[rows].sum():.6g} to {ramped.p_max_mw[rows].sum():.6g} MW, "
        f"out of {own.p_min_mw[rows].sum():.6g} to {own.p_max_mw[rows].sum():.6g} MW"
    )
