"""Horizons on the small transmission network, and the binding case with a plan's transfer."""

from dataclasses import replace

import numpy as np

from tdopf.model.plan import Batteries
from tdopf.model.reserves import record_reserve_capacity
from tdopf.solver.plan.minimal import create_network_horizon
from tdopf.solver.transmission_only import solve_transmission
from tests.support.transmission_networks import NETWORK_VARIANTS, create_network, update_rows

DURATION_HOURS = np.array([5, 5, 10, 20, 20]) / 60
LOAD_SCALES = (0.75, 0.9, 1.05, 0.8, 1.0)
BATTERY_ROW = 4


def scale_load(network, scale):
    buses = network.buses
    return replace(network, buses=replace(buses, load_mw=scale * buses.load_mw, load_mvar=scale * buses.load_mvar))


def create_horizon(
    network, load_scales=LOAD_SCALES, ramp_mw_per_hour=(100, 150, 120, np.inf, 200), durations=DURATION_HOURS
):
    ramps = np.full(len(network.generators.bus_index), np.inf)
    ramps[: len(ramp_mw_per_hour)] = ramp_mw_per_hour[: len(ramps)]
    return create_network_horizon(
        [scale_load(record_reserve_capacity(network), each) for each in load_scales], np.array(durations), ramps
    )


def create_batteries(interval_count, feeder_index=(-1,), generator_index=(BATTERY_ROW,), **values):
    """Return batteries of 30 MW and 10 MWh, with the fields in ``values`` broadcast to their shapes."""
    row = {"stored_mwh": 4.0, "charge_efficiency": 0.9, "discharge_efficiency": 0.92, "idle_mw": 0.0}
    table = {"floor_mwh": 1.0, "capacity_mwh": 10.0, "p_min_mw": -30.0, "p_max_mw": 30.0, "cost_per_mw2h": 0.0}
    table |= {"charge_value_per_mwh": 18.0, "discharge_cost_per_mwh": 22.0}
    shapes = dict.fromkeys(row, len(feeder_index)) | dict.fromkeys(table, (interval_count, len(feeder_index)))
    columns = {name: np.full(shapes[name], value, float) for name, value in (row | table | values).items()}
    return Batteries(np.array(feeder_index), np.array(generator_index), **columns)


def add_battery(horizon, **values):
    """Make generator ``BATTERY_ROW`` a battery."""
    batteries = create_batteries(len(horizon.networks), **values)
    first, (hours, *_) = horizon.networks[0], horizon.duration_hours
    p_min_mw, p_max_mw = first.generators.p_min_mw.copy(), first.generators.p_max_mw.copy()
    room_mw = (batteries.capacity_mwh[0] - batteries.stored_mwh) / (hours * batteries.charge_efficiency)
    usable_mw = (batteries.stored_mwh - batteries.floor_mwh[0]) * batteries.discharge_efficiency / hours
    p_min_mw[BATTERY_ROW] = max(batteries.p_min_mw[0, 0], -room_mw[0])
    p_max_mw[BATTERY_ROW] = min(batteries.p_max_mw[0, 0], max(usable_mw[0], 0.0))
    first = replace(first, generators=replace(first.generators, p_min_mw=p_min_mw, p_max_mw=p_max_mw))
    return replace(horizon, networks=(first, *horizon.networks[1:]), batteries=batteries)


def create_one_bus_horizon(load_mw, offers, ramp_mw_per_hour=(np.inf,), durations=None):
    """The first generators have 0 to 160 MW at the linear ``offers``, and the others none. The bus has no losses."""
    network = update_rows(NETWORK_VARIANTS["one_bus"](create_network()), "buses", 0, shunt_mw=0)
    network = update_rows(network, "generators", ..., p_max_mw=0, cost_polynomial=0)
    polynomial = [[0, offer, 0] for offer in offers]
    network = update_rows(network, "generators", slice(len(offers)), p_max_mw=160, cost_polynomial=polynomial)
    scales = np.array(load_mw) / network.buses.load_mw[0]
    return create_horizon(network, scales, ramp_mw_per_hour, durations or [0.25] * len(load_mw))


def update_interval(horizon, interval, table_name, rows, **values):
    networks = list(horizon.networks)
    networks[interval] = update_rows(networks[interval], table_name, rows, **values)
    return replace(horizon, networks=tuple(networks))


def solve_binding_case(horizon, transfer):
    """Return the solution of the first network with ``transfer``. Its batteries must be generators without segments."""
    network, rows = horizon.networks[0], horizon.batteries.generator_index
    generators = network.generators
    polynomial = generators.cost_polynomial.copy()
    polynomial[rows, 1], polynomial[rows, 2] = 0.0, transfer.battery_cost_per_mw2h
    polynomial[:, 1] += transfer.generator_cost_per_mwh
    polynomial[:, 2] += transfer.generator_cost_per_mw2h
    owner = np.append(generators.segment_generator, np.tile(rows, 2)).astype(np.int32)
    offers = transfer.battery_charge_value_per_mwh, transfer.battery_discharge_cost_per_mwh
    order, bounds = np.argsort(owner, kind="stable"), (transfer.generator_p_min_mw, transfer.generator_p_max_mw)
    p_min_mw, p_max_mw = np.clip(bounds, generators.p_min_mw, generators.p_max_mw)
    generators = replace(
        generators,
        p_min_mw=p_min_mw,
        p_max_mw=p_max_mw,
        cost_polynomial=polynomial,
        segment_generator=owner[order],
        segment_slope=np.concatenate([generators.segment_slope, *offers])[order],
        segment_intercept=np.pad(generators.segment_intercept, (0, 2 * len(rows)))[order],
    )
    return solve_transmission(replace(network, generators=generators), shortage=horizon.shortage).solution
