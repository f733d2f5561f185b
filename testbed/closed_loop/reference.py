"""A scenario's closed loop with Ipopt as the plan and the dispatch: exact feeders, held devices, no shedding."""

from dataclasses import replace

import numpy as np

from tdopf.formats.forecast.reader import parse_forecast
from tdopf.model.der_bounds import advance_stored_energy
from tdopf.model.element_index import index_grid
from tdopf.model.forecast import apply_overrides, join_advisory_overrides
from tdopf.results.lifecycle import CaseIdentity, CompiledFeeder, LoadedFeeder, create_case
from tdopf.results.look_ahead.horizon import build_horizon
from testbed.closed_loop.scenarios import INTERVAL_COUNT, STEP_HOURS
from testbed.oracle.horizon import ExactFeeders, solve_horizon
from testbed.oracle.monolithic import IpoptError

SLACK = 0.02  # Its loads are this much larger, and its advisory ramps this much slower.


def count_served_intervals(scenario):
    """Return for how many intervals Ipopt solves the horizon, starting each from its last dispatch."""
    grid, index, state = scenario.grid, index_grid(scenario.grid), {}
    feeders = [LoadedFeeder(CompiledFeeder(each)) for each in grid.feeders]
    for count in range(INTERVAL_COUNT):
        forecast = parse_forecast(scenario.encode_forecast(count, load_scale=1 + SLACK, state=state), index)
        forecast = create_case(grid.header, forecast, None, CaseIdentity("", "", None)).forecast
        horizon, exact = _build_inputs(grid, feeders, forecast)
        try:
            optimum = solve_horizon(horizon, exact, max_iter=300)
        except IpoptError:
            return count
        state = {("", f"gen.{row + 1}", "measured_p_mw"): p_mw for row, p_mw in enumerate(optimum.generator_p_mw[0])}
        state |= _advance_batteries(grid, horizon.batteries, exact, optimum.battery_p_mw[0])
    return INTERVAL_COUNT


def _build_inputs(grid, feeders, forecast):
    """Take the inputs of a plan, without the batteries' limits in their feeders."""
    settings, reduced = grid.header.settings, []
    for feeder, overrides in zip(feeders, join_advisory_overrides(forecast), strict=True):
        feeder.begin_case(overrides, settings, None)
        reduced.append(feeder.reduce_horizon(overrides, 1.0))
    horizon = build_horizon(grid.header, forecast, reduced, None)
    ders = [np.flatnonzero(each.der_group < 0) for each in reduced]
    rated_mw = [feeder.circuit.ders.nominal_kw[rows] / 1e3 for feeder, rows in zip(grid.feeders, ders, strict=True)]
    rated_mw, batteries = np.concatenate([np.empty(0), *rated_mw]), horizon.batteries
    batteries.p_min_mw[:, : len(rated_mw)], batteries.p_max_mw[:, : len(rated_mw)] = -rated_mw, rated_mw
    ramp_mw_per_hour = (1 - SLACK) * horizon.ramp_mw_per_hour
    horizon = replace(horizon, networks=_limit_starts(horizon), ramp_mw_per_hour=ramp_mw_per_hour, shortage=None)
    conditions = [
        [_hold_devices(apply_overrides(*pair, settings)) for pair in zip(grid.feeders, each.feeders, strict=True)]
        for each in (forecast, *forecast.advisory)
    ]
    return horizon, ExactFeeders(list(grid.feeders), conditions, np.concatenate([np.empty(0, int), *ders]))


def _hold_devices(conditions):
    setting = conditions.device_setting
    return replace(conditions, device_setting_min=setting, device_setting_max=setting)


def _limit_starts(horizon):
    """Return the networks with each minimum load within reach."""
    networks, highest_mw = list(horizon.networks), None
    for index, network in enumerate(networks):
        table = network.generators
        if index:
            highest_mw = highest_mw + (1 - SLACK) * horizon.ramp_mw_per_hour * horizon.duration_hours[index - 1]
            table = replace(table, p_min_mw=np.minimum(table.p_min_mw, highest_mw))
        highest_mw = np.where(table.in_service, np.minimum(table.p_max_mw, highest_mw) if index else table.p_max_mw, 0)
        networks[index] = replace(network, generators=table)
    return tuple(networks)


def _advance_batteries(grid, batteries, exact, p_mw):
    """Return the forecast's cells of the energy after one interval at ``p_mw``."""
    cells = {}
    for battery, (feeder_index, row) in enumerate(zip(batteries.feeder_index, batteries.generator_index, strict=True)):
        stored_kwh, p_kw = 1e3 * batteries.stored_mwh[battery], 1e3 * p_mw[battery]
        if feeder_index < 0:
            lost_kw = max(p_kw / batteries.discharge_efficiency[battery], p_kw * batteries.charge_efficiency[battery])
            stored_kwh = np.clip(stored_kwh - STEP_HOURS * lost_kw, 0, 1e3 * batteries.capacity_mwh[0, battery] - 1e-9)
            cells["", f"gen.{row + 1}", "stored_kwh"] = stored_kwh
        else:
            feeder, der = grid.feeders[feeder_index], exact.battery_der[battery]
            ders = feeder.circuit.ders
            columns = (np.full(len(ders.name), each) for each in (stored_kwh, p_kw, STEP_HOURS))
            cells[feeder.name, ders.name[der].decode(), "stored_kwh"] = advance_stored_energy(ders, *columns)[der]
    return cells
