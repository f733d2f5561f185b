"""The limit on the change of a transmission bus's voltage from one interval to the next."""

from dataclasses import replace

import numpy as np

from tdopf.model.arrays import BoolArray, FloatArray
from tdopf.model.converter_limits import compute_lowest_voltages
from tdopf.model.forecast import Forecast, override_values
from tdopf.model.grid import GridSettings
from tdopf.model.transmission import Buses


def apply_voltage_change_limits(
    forecast: Forecast,
    settings: GridSettings,
    origin_pu: FloatArray | float = np.nan,
    interval_count: FloatArray | float = 1.0,
) -> Forecast:
    """Narrow each bus's limits to what it may reach from its measured voltage, or else from ``origin_pu``.

    An origin of NaN or 0 sets no limit. One outside the bus's own limits counts as the nearer of those.
    """
    if settings.max_voltage_change_pu is None:
        return forecast
    network = forecast.transmission
    buses = remove_voltage_change_limits(network.buses)
    is_measured = ~np.isnan(override_values(np.nan, forecast.measured_voltage_pu))
    origin_pu = override_values(origin_pu, forecast.measured_voltage_pu)
    reach_pu = override_values(settings.max_voltage_change_pu, forecast.max_voltage_change_pu)
    reach_pu = reach_pu * np.where(is_measured, 1.0, interval_count)
    is_limited = buses.in_service & (origin_pu > 0)
    if buses.is_internal is not None:
        is_limited &= ~buses.is_internal
    own_pu = np.array([buses.voltage_min_pu, buses.voltage_max_pu])
    centre_pu = np.clip(origin_pu, compute_lowest_voltages(buses, network.dc_lines), buses.voltage_max_pu)
    lowest_pu, highest_pu = np.where(is_limited, np.clip([centre_pu - reach_pu, centre_pu + reach_pu], *own_pu), own_pu)
    buses = replace(buses, voltage_min_pu=lowest_pu, voltage_max_pu=highest_pu, own_voltage_limits_pu=own_pu)
    return replace(forecast, transmission=replace(network, buses=buses))


def remove_voltage_change_limits(buses: Buses) -> Buses:
    if (own_pu := buses.own_voltage_limits_pu) is None:
        return buses
    return replace(buses, voltage_min_pu=own_pu[0], voltage_max_pu=own_pu[1], own_voltage_limits_pu=None)


def find_change_limits(buses: Buses) -> BoolArray:
    """Return [(minimum, maximum), bus]: which limits are those of the change."""
    limits_pu = np.array([buses.voltage_min_pu, buses.voltage_max_pu])
    return limits_pu != (limits_pu if buses.own_voltage_limits_pu is None else buses.own_voltage_limits_pu)
