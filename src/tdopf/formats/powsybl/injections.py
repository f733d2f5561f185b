"""Loads, shunts, generators, compensators and HVDC lines of a pypowsybl network."""

from collections.abc import Iterator
from typing import Any

import numpy as np

from tdopf.formats.bus_branch.elements import DcLine, Generator, Interval
from tdopf.formats.powsybl.buses import BusTable
from tdopf.model.arrays import FloatArray

_UNLIMITED_VALUE = 1e300


def add_fixed_injections(network: Any, buses: BusTable) -> None:
    """Add the loads, the shunts at their present steps and the batteries at their present output to ``buses``."""

    def list_connected(table: Any) -> Iterator[Any]:
        return filter(buses.is_connected, table.itertuples())

    for load in list_connected(network.get_loads(all_attributes=True)):
        buses.get_bus(load).load_mva += complex(load.p0, load.q0)
    for battery in list_connected(network.get_batteries(all_attributes=True)):
        buses.get_bus(battery).load_mva -= complex(battery.target_p, np.nan_to_num(battery.target_q))
    for shunt in list_connected(network.get_shunt_compensators(all_attributes=True)):
        bus = buses.get_bus(shunt)
        bus.shunt_mva += complex(shunt.g, shunt.b) * bus.base_kv**2


def list_generators(network: Any, buses: BusTable) -> Iterator[Generator]:
    """Yield the machines and the injections that stand for other networks.

    Active power without limits, as of a synchronous condenser, is fixed at its schedule. So is all the power of an
    equivalent injection that does not regulate.
    """
    curves = dict(list(network.get_reactive_capability_curve_points().groupby(level="id")))
    table = network.get_generators(all_attributes=True).rename(columns={"CGMES.originalClass": "class_name"})
    for item in table.itertuples():
        p_limits, q_limits = _convert_limits(item.min_p, item.max_p), _convert_limits(item.min_q, item.max_q)
        generator = Generator(item.Index, item.name, buses.get_bus(item), buses.is_connected(item), p_limits, q_limits)
        if getattr(item, "class_name", "") == "EquivalentInjection" and not item.voltage_regulator_on:
            generator.p_limits_mw, generator.requires_cost = (item.target_p, item.target_p), False
            generator.q_limits_mvar = (item.target_q, item.target_q)
        elif item.Index in curves:
            points = curves[item.Index][["p", "min_q", "max_q"]].sort_values("p").to_numpy()
            p_min, p_max = np.clip(p_limits, points[0, 0], points[-1, 0])
            q_min, q_max, curve = _inscribe_capability_curve(points, p_min, p_max)
            generator.p_limits_mw, generator.q_limits_mvar = (p_min, p_max), (q_min, q_max)
            generator.capability_curve = tuple(curve)
        elif np.isinf(p_limits).all():
            generator.p_limits_mw, generator.requires_cost = (item.target_p, item.target_p), False
        yield generator


def list_compensators(network: Any, buses: BusTable) -> Iterator[Generator]:
    """Yield each static var compensator as a generator, with the range that it has at its bus's lowest voltage."""
    for item in network.get_static_var_compensators(all_attributes=True).itertuples():
        bus, (b_min, b_max) = buses.get_bus(item), _convert_limits(item.b_min, item.b_max)
        squared_kv = (bus.voltage_limits_pu[0] * bus.base_kv) ** 2
        q_limits = (b_min * squared_kv, b_max * squared_kv)
        yield Generator(item.Index, item.name, bus, buses.is_connected(item), (0.0, 0.0), q_limits, requires_cost=False)


def list_dc_lines(network: Any, buses: BusTable) -> Iterator[DcLine]:
    """Yield each HVDC line, from its rectifier, held at its scheduled power. Its losses are exact at that power."""
    tables = (network.get_vsc_converter_stations, network.get_lcc_converter_stations)
    stations = {item.Index: item for get_table in tables for item in get_table(all_attributes=True).itertuples()}
    for line in network.get_hvdc_lines(all_attributes=True).itertuples():
        ends = [stations[line.converter_station1_id], stations[line.converter_station2_id]]
        rectifier, inverter = ends if line.converters_mode.startswith("SIDE_1_RECTIFIER") else ends[::-1]
        dc_mw = line.target_p * (1 - rectifier.loss_factor / 100)
        delivered_mw = (dc_mw - line.r * (dc_mw / line.nominal_v) ** 2) * (1 - inverter.loss_factor / 100)
        yield DcLine(
            line.Index,
            line.name,
            ends=(buses.get_bus(rectifier), buses.get_bus(inverter)),
            in_service=buses.is_connected(rectifier) and buses.is_connected(inverter),
            taken_mw=line.target_p,
            delivered_mw=delivered_mw,
            q_limits_mvar=(_get_reactive_range(rectifier, line.target_p), _get_reactive_range(inverter, delivered_mw)),
        )


def _get_reactive_range(station: Any, power_mw: float) -> Interval:
    if hasattr(station, "power_factor"):  # A line-commutated converter always consumes reactive power.
        q_mvar = -abs(power_mw * np.tan(np.arccos(station.power_factor)))
        return q_mvar, q_mvar
    return _convert_limits(station.min_q_at_target_p, station.max_q_at_target_p)


def _convert_limits(lowest: float, highest: float) -> Interval:
    """pypowsybl states an absent limit as the largest float."""
    return -np.inf if lowest < -_UNLIMITED_VALUE else lowest, np.inf if highest > _UNLIMITED_VALUE else highest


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
