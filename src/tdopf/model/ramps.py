"""Generator ramp limits."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.capability import compute_active_power_range, compute_capability_lines
from tdopf.model.curve_fitting import fit_capability_lines, list_moved_generators, restore_withheld_power
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast, list_connected_buses, override_values
from tdopf.model.grid import GridHeader
from tdopf.model.islands import find_unbalanced_generators
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.model.unit_limits import divide_within_windows

_LISTED_GENERATOR_COUNT = 8


def apply_ramp_limits(
    forecast: Forecast,
    header: GridHeader,
    origin_mw: FloatArray,
    interval_count: FloatArray | float = 1.0,
    uncertainty_mw: FloatArray | float = 0.0,
) -> Forecast:
    """Narrow each generator's range to what it can reach from ``origin_mw``, NaN if unknown, in ``interval_count``.

    The range must be within reach of every origin within ``uncertainty_mw``; raises ``InputError`` if no output is.
    The range takes precedence: a generator that cannot reach it is fixed at its nearer end. The generators of an island
    without load may also ramp from 0 MW if only that gives a balance, since their output has already dropped.
    """
    if header.settings.generator_ramp_mw is None:
        return forecast
    network, generators = forecast.transmission, forecast.transmission.generators
    own = forecast.generators_without_ramps or generators
    reach_mw = header.settings.generator_ramp_mw * interval_count - uncertainty_mw
    power_range = compute_active_power_range(generators)
    is_unknown = generators.in_service & (reach_mw < 0) & (power_range[0] < power_range[1])
    if len(rows := np.flatnonzero(is_unknown)):
        raise InputError(
            f"the ramp origin of {_format_generator_names(rows)} is unknown, because the last result is of a model "
            "version in which no single generator matches: submit a forecast with the measured_p_mw of each"
        )
    model, window_mw = header.transmission.generators, np.array([origin_mw - reach_mw, origin_mw + reach_mw])
    generators = restore_withheld_power(generators, np.where(np.isfinite(reach_mw), origin_mw, np.nan))
    generators = _fit_lines_to_window(model, divide_within_windows(generators, window_mw), window_mw)
    power_range = compute_active_power_range(generators)
    own = replace(
        generators,
        p_min_mw=np.fmin(own.p_min_mw, generators.p_min_mw),
        p_max_mw=np.fmax(own.p_max_mw, generators.p_max_mw),
    )
    ramped = replace(
        generators,
        p_min_mw=override_values(generators.p_min_mw, np.clip(origin_mw - reach_mw, *power_range)),
        p_max_mw=override_values(generators.p_max_mw, np.clip(origin_mw + reach_mw, *power_range)),
    )
    feeder_buses = list_connected_buses(header, forecast.feeders)
    step_mw = header.settings.generator_ramp_mw * np.minimum(interval_count, 1)
    lowest_mw, highest_mw = np.clip([-step_mw, step_mw], *compute_active_power_range(own))
    dropped = replace(own, p_min_mw=np.fmin(ramped.p_min_mw, lowest_mw), p_max_mw=np.fmax(ramped.p_max_mw, highest_mw))
    is_exempt = find_unbalanced_generators(
        replace(network, generators=dropped), ramped, forecast.is_shut_down, feeder_buses
    )
    if len(rows := np.flatnonzero(is_exempt & generators.in_service)):
        warning = f"{_format_generator_names(rows)} may ramp from 0 MW, to balance an island without load"
        forecast = replace(forecast, warnings=(*forecast.warnings, warning))
    ramped = replace(
        ramped,
        p_min_mw=np.where(is_exempt, dropped.p_min_mw, ramped.p_min_mw),
        p_max_mw=np.where(is_exempt, dropped.p_max_mw, ramped.p_max_mw),
    )
    if is_exempt.any():
        ramped = _fit_lines_to_window(model, ramped, np.full_like(window_mw, np.nan))
    return replace(forecast, transmission=replace(network, generators=ramped), generators_without_ramps=own)


def _fit_lines_to_window(model: Generators, generators: Generators, window_mw: FloatArray) -> Generators:
    """Fit the lines to the part of each range in ``window_mw``, NaN if unknown, unless those of ``model`` apply."""
    if not model.curve_points:
        return generators
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    range_mw = override_values(range_mw, np.clip(window_mw, *range_mw))
    rows = set(list_moved_generators(model, generators.in_service, range_mw))
    is_refitted = np.not_equal(compute_capability_lines(model), compute_capability_lines(generators))
    rows.update(row for row in model.curve_points if is_refitted[:, row].any())
    return fit_capability_lines(generators, sorted(rows), range_mw)


def _format_generator_names(rows: IntegerArray) -> str:
    remainder = f" and {len(rows) - _LISTED_GENERATOR_COUNT} more" if len(rows) > _LISTED_GENERATOR_COUNT else ""
    return ", ".join(f"gen.{row + 1}" for row in rows[:_LISTED_GENERATOR_COUNT]) + remainder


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
    """Return a warning if the origin of a ramp limit ``is_missing``."""
    if (ramp_mw := header.settings.generator_ramp_mw) is None:
        return []
    rows = np.flatnonzero(is_missing & np.isfinite(ramp_mw) & forecast.transmission.generators.in_service)
    effect = "the ramp origin is inferred for" if forecast.requires_ramp_origins else "no ramp limit applies to"
    cause = "no generator of the last result matches, and the forecast has no measured_p_mw"
    return [f"{effect} {_format_generator_names(rows)}: {cause}"] if len(rows) else []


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
