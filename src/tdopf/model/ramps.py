"""Generator ramp limits."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray, IntegerArray
from tdopf.model.capability import compute_active_power_range, extend_reactive_ranges
from tdopf.model.errors import InputError
from tdopf.model.forecast import Forecast, list_connected_buses, override_values
from tdopf.model.grid import GridHeader
from tdopf.model.islands import find_unbalanced_generators
from tdopf.model.transmission import Generators, TransmissionNetwork
from tdopf.model.unit_ranges import get_unit_capacity, limit_sum, list_unit_ranges
from tdopf.model.voltage_changes import find_change_limits, remove_voltage_change_limits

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
    A generator that cannot reach its minimum load ramps toward it. One that cannot reach its maximum or its schedule
    is fixed there. The generators of an island without load may also ramp from 0 MW if only that gives a balance,
    since their output has already dropped.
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
    window_mw = np.array([origin_mw - reach_mw, origin_mw + reach_mw])
    ramped, is_starting = _narrow_to_windows(generators, header.transmission.generators, window_mw)
    ramped, has_starting_unit = _move_to_unit_ranges(ramped, generators, header.transmission.generators)
    forecast = replace(forecast, warnings=(*forecast.warnings, *_describe_starts(is_starting | has_starting_unit)))
    feeder_buses = list_connected_buses(header, forecast.feeders)
    step_mw = header.settings.generator_ramp_mw * np.minimum(interval_count, 1)
    lowest_mw, highest_mw = np.clip([-step_mw, step_mw], *compute_active_power_range(own))
    lowest_mw, highest_mw = np.maximum(lowest_mw, -step_mw), np.minimum(highest_mw, step_mw)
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
    return replace(forecast, transmission=replace(network, generators=ramped), generators_without_ramps=own)


def _narrow_to_windows(
    generators: Generators, model: Generators, window_mw: FloatArray
) -> tuple[Generators, BoolArray]:
    """Return ``generators`` within ``window_mw`` [(lowest, highest), generator], and which are below minimum load."""
    range_mw, is_starting = compute_reachable_range(generators, model.p_max_mw, window_mw)
    p_min_mw, p_max_mw = override_values(np.array([generators.p_min_mw, generators.p_max_mw]), range_mw)
    return extend_reactive_ranges(generators, replace(generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw)), is_starting


def compute_reachable_range(
    generators: Generators, model_p_max_mw: FloatArray, window_mw: FloatArray
) -> tuple[FloatArray, BoolArray]:
    """Return the MW [(lowest, highest), generator] that ``window_mw`` leaves, and which are below minimum load.

    The minimum load is the end of the range that is nearer to 0 MW, as for a pump, unless the forecast has lowered it.
    The binding interval and the plan both take their ramps from this rule.
    """
    can_start = generators.in_service & (window_mw[0] <= window_mw[1])
    if generators.is_scheduled is not None:
        can_start &= ~generators.is_scheduled
    has_minimum_consumption = can_start & (generators.p_max_mw >= model_p_max_mw)
    from_standstill = replace(
        generators,
        p_min_mw=np.where(can_start, generators.p_min_mw.clip(max=0), generators.p_min_mw),
        p_max_mw=np.where(has_minimum_consumption, generators.p_max_mw.clip(min=0), generators.p_max_mw),
    )
    reachable_mw = np.clip(window_mw, *compute_active_power_range(from_standstill))
    range_mw = np.clip(window_mw, *compute_active_power_range(generators))
    is_starting = (reachable_mw[1] < range_mw[1]) | (reachable_mw[0] > range_mw[0])
    return np.where(is_starting, np.clip(range_mw, *reachable_mw), range_mw), is_starting


def _move_to_unit_ranges(ramped: Generators, generators: Generators, model: Generators) -> tuple[Generators, BoolArray]:
    """Fix each unit whose range is out of reach; also return the machines of those that are below minimum load.

    ``generators`` has the ranges without the windows. To reach any other end, each machine exceeds its window by the
    same fraction of its remaining range.
    """
    range_mw, is_starting = np.array([ramped.p_min_mw, ramped.p_max_mw]), np.zeros_like(ramped.in_service)
    unit_ranges = list(generators.unit_ranges or ())
    for unit in list_unit_ranges(generators):
        lowest_mw, highest_mw = range_mw[:, rows := unit.generator_index]
        if unit.p_min_mw <= highest_mw.sum() and lowest_mw.sum() <= unit.p_max_mw:
            continue
        index = next(index for index, item in enumerate(unit_ranges) if rows[0] in item.generator_index)
        if highest_mw.sum() < unit.p_min_mw:
            nearest_mw, end_mw, reach_mw = highest_mw, unit.p_min_mw, generators.p_max_mw[rows] - highest_mw
            is_minimum_load = end_mw > 0
        else:
            nearest_mw, end_mw, reach_mw = lowest_mw, unit.p_max_mw, lowest_mw - generators.p_min_mw[rows]
            model_mw = next((item.p_max_mw for item in model.units or () if rows[0] in item.generator_index), 0.0)
            is_minimum_load = model_mw <= end_mw < 0
        if is_minimum_load:
            range_mw[:, rows], is_starting[rows], total_mw = nearest_mw, True, float(nearest_mw.sum())
            capacity_mw = get_unit_capacity(unit_ranges[index])
            unit_ranges[index] = replace(
                unit_ranges[index], p_min_mw=total_mw, p_max_mw=total_mw, capacity_mw=capacity_mw
            )
        else:
            gap_mw = end_mw - nearest_mw.sum()
            range_mw[:, rows] = nearest_mw + np.sign(gap_mw) * limit_sum(reach_mw, abs(gap_mw))
    ramped = replace(ramped, p_min_mw=range_mw[0], p_max_mw=range_mw[1], unit_ranges=tuple(unit_ranges) or None)
    return ramped, is_starting


def _describe_starts(is_starting: BoolArray) -> list[str]:
    if not len(rows := np.flatnonzero(is_starting)):
        return []
    if len(rows) == 1:
        return [f"gen.{rows[0] + 1} cannot reach its minimum load within its ramp limit, and ramps toward it"]
    names = _format_generator_names(rows)
    return [f"{names} cannot reach their minimum load within their ramp limits, and ramp toward it"]


def _format_generator_names(rows: IntegerArray) -> str:
    remainder = f" and {len(rows) - _LISTED_GENERATOR_COUNT} more" if len(rows) > _LISTED_GENERATOR_COUNT else ""
    return ", ".join(f"gen.{row + 1}" for row in rows[:_LISTED_GENERATOR_COUNT]) + remainder


def remove_ramp_limits(forecast: Forecast) -> TransmissionNetwork:
    """Return the forecast's network with each generator's whole range, and each bus's own voltage limits."""
    network, buses = forecast.transmission, remove_voltage_change_limits(forecast.transmission.buses)
    return replace(network, buses=buses, generators=forecast.generators_without_ramps or network.generators)


def list_ramp_relaxations(forecast: Forecast) -> list[tuple[str, TransmissionNetwork]]:
    """Return the networks without each kind of limit on changes and without both, with the cause that each tests."""
    network, relaxed, relaxations = forecast.transmission, remove_ramp_limits(forecast), []
    if ramps := describe_ramp_limits(forecast):
        cause = f"the generator ramp limits are the cause: {ramps}"
        relaxations.append((cause, replace(network, generators=relaxed.generators)))
    if bus_count := np.count_nonzero(find_change_limits(network.buses).any(axis=0)):
        voltages = f"max_voltage_change_pu narrows the limits of {bus_count} buses"
        relaxations.append(
            (f"the voltage change limits are the cause: {voltages}", replace(network, buses=relaxed.buses))
        )
        if ramps:
            relaxations.append(
                (f"the ramp and voltage change limits together are the cause: {ramps}; {voltages}", relaxed)
            )
    return relaxations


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
    return f"they limit {subject} to {_format_total_range(ramped, rows)}, out of {_format_total_range(own, rows)}"


def describe_ramp_deficit(forecast: Forecast, deficit_mw: float) -> str | None:
    """Name the ramp limits of a case that is infeasible without them too, if they withhold its whole deficit."""
    ramped, own = forecast.transmission.generators, remove_ramp_limits(forecast).generators
    rows = own.in_service & (own.p_max_mw > ramped.p_max_mw)
    if not 0 < deficit_mw <= (own.p_max_mw[rows] - ramped.p_max_mw[rows]).sum():
        return None
    return f"the ramp limits can explain the deficit, but are not the only cause: {describe_ramp_limits(forecast)}"


def _format_total_range(generators: Generators, rows: IntegerArray) -> str:
    range_mw = np.array([generators.p_min_mw, generators.p_max_mw])
    for unit in list_unit_ranges(generators, np.isin(np.arange(range_mw.shape[1]), rows)):
        range_mw[:, unit.generator_index] = np.array([[unit.p_min_mw], [unit.p_max_mw]]) / len(unit.generator_index)
    return f"{range_mw[0, rows].sum():.6g} to {range_mw[1, rows].sum():.6g} MW"
