"""Loads, shunts, generators, compensators and HVDC lines of a pypowsybl network, in MATPOWER's terms."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from tdopf.formats.powsybl.buses import BASE_MVA, BusTable
from tdopf.model.arrays import FloatArray

Row = tuple[Any, list[float]]  # With the row of pypowsybl's table that it comes from.

_UNLIMITED_VALUE = 1e300


def add_fixed_injections(network: Any, buses: BusTable) -> None:
    """Add the loads, the shunts at their present steps and the batteries at their present output to ``buses``."""

    def list_connected(table: Any) -> Iterator[Any]:
        return table[table["connected"]].itertuples()

    for load in list_connected(network.get_loads(all_attributes=True)):
        buses.get_bus(load).load_mva += complex(load.p0, load.q0)
    for battery in list_connected(network.get_batteries(all_attributes=True)):
        buses.get_bus(battery).load_mva -= complex(battery.target_p, np.nan_to_num(battery.target_q))
    for shunt in list_connected(network.get_shunt_compensators(all_attributes=True)):
        buses.get_bus(shunt).shunt_siemens += complex(shunt.g, shunt.b)


def list_generators(network: Any, buses: BusTable) -> Iterator[Row]:
    curves = dict(list(network.get_reactive_capability_curve_points().groupby(level="id")))
    for item in network.get_generators(all_attributes=True).itertuples():
        p_min, p_max, q_min, q_max = _convert_limits(item.min_p, item.max_p, item.min_q, item.max_q)
        curve = [0.0] * 6
        if item.Index in curves:
            points = curves[item.Index][["p", "min_q", "max_q"]].sort_values("p").to_numpy()
            p_min, p_max = np.clip([p_min, p_max], points[0, 0], points[-1, 0])
            q_min, q_max, curve = _inscribe_capability_curve(points, p_min, p_max)
        limits = [q_max, q_min, 1, BASE_MVA, bool(item.bus_id), p_max, p_min]
        yield item, [buses.get_bus(item).number, 0, 0, *limits, *curve]


def list_compensators(network: Any, buses: BusTable) -> Iterator[Row]:
    """Yield each static var compensator as a generator, with the range that it has at its bus's lowest voltage."""
    for item in network.get_static_var_compensators(all_attributes=True).itertuples():
        bus = buses.get_bus(item)
        q_min, q_max = _convert_limits(item.b_min, item.b_max) * (bus.voltage_limits_pu[0] * bus.base_kv) ** 2
        yield item, [bus.number, 0, 0, q_max, q_min, 1, BASE_MVA, bool(item.bus_id), *[0.0] * 8]


def list_dc_lines(network: Any, buses: BusTable) -> Iterator[Row]:
    """Yield each HVDC line, from its rectifier, held at its scheduled power. Its losses are exact at that power."""
    tables = (network.get_vsc_converter_stations, network.get_lcc_converter_stations)
    stations = {item.Index: item for get_table in tables for item in get_table(all_attributes=True).itertuples()}
    for line in network.get_hvdc_lines(all_attributes=True).itertuples():
        ends = [stations[line.converter_station1_id], stations[line.converter_station2_id]]
        rectifier, inverter = ends if line.converters_mode.startswith("SIDE_1_RECTIFIER") else ends[::-1]
        dc_mw = line.target_p * (1 - rectifier.loss_factor / 100)
        delivered_mw = (dc_mw - line.r * (dc_mw / line.nominal_v) ** 2) * (1 - inverter.loss_factor / 100)
        numbers = [buses.get_bus(rectifier).number, buses.get_bus(inverter).number]
        in_service = bool(rectifier.bus_id and inverter.bus_id)
        reactive_limits = [*_get_reactive_range(rectifier, line.target_p), *_get_reactive_range(inverter, delivered_mw)]
        losses = [line.target_p - delivered_mw, 0]
        yield line, [*numbers, in_service, 0, 0, 0, 0, 1, 1, line.target_p, line.target_p, *reactive_limits, *losses]


def _get_reactive_range(station: Any, power_mw: float) -> FloatArray:
    if hasattr(station, "power_factor"):  # A line-commutated converter always consumes reactive power.
        return np.full(2, -abs(power_mw * np.tan(np.arccos(station.power_factor))))
    return _convert_limits(station.min_q_at_target_p, station.max_q_at_target_p)


def _convert_limits(*limits: float) -> FloatArray:
    """pypowsybl states an absent limit as the largest float."""
    return np.where(np.abs(limits) > _UNLIMITED_VALUE, np.copysign(np.inf, limits), limits)


def _inscribe_capability_curve(points: FloatArray, p_min: float, p_max: float) -> tuple[float, float, list[float]]:
    """Return Qmin, Qmax and MATPOWER's curve, which lie inside the polygon of ``points`` [point, (P, Qmin, Qmax)].

    Each line is the chord between the ends of the range of P, moved inward until it crosses no corner.
    """
    power = np.unique(np.clip(points[:, 0], p_min, p_max))
    lower, upper = (np.interp(power, points[:, 0], points[:, column]) for column in (1, 2))
    lower_line, upper_line = (np.interp(power, power[[0, -1]], side[[0, -1]]) for side in (lower, upper))
    lower_line += (lower - lower_line).max()
    upper_line += (upper - upper_line).min()
    if len(power) == 1 or (upper_line <= lower_line).all():
        return lower.max(), upper.min(), [0.0] * 6
    return lower.min(), upper.max(), [p_min, p_max, lower_line[0], upper_line[0], lower_line[-1], upper_line[-1]]
