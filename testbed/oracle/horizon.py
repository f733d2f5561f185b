"""The reference of a plan: all intervals with their exact feeders as one Ipopt solve.

It shares no code with ``tdopf.solver``. A battery's charge and discharge are separate variables, so the optimum is a
lower bound where doing both at once pays. ``charging`` then selects one of them in each interval.
"""

import time
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from scipy import sparse

from testbed.oracle.feeder import FeederModel
from testbed.oracle.monolithic import CombinedModel, IpoptError
from testbed.oracle.program import (
    SQUARE,
    Program,
    create_ipopt_solver,
    differentiate_program,
    merge_programs,
    scale_rows,
)

_EDGE_WIDTH_PU = 1e-4
_FIXED_TOLERANCE_MW = 1e-5


class ExactFeeders(NamedTuple):
    feeders: list
    conditions: list  # [interval][feeder]. A battery's offers and its range of P are those of the horizon instead.
    battery_der: np.ndarray  # Per battery of the horizon: its index among its feeder's DERs.


class HorizonOptimum(NamedTuple):
    cost: float  # In $, with the secondary costs.
    generator_p_mw: np.ndarray  # [interval, generator]
    battery_p_mw: np.ndarray
    price_per_mwh: np.ndarray  # [interval, bus in service]
    solve_seconds: float  # The CPU time of Ipopt alone, without building the model.


def solve_horizon(horizon, exact=None, *, charging=None, binding_mw=None, **options):
    """Return a local optimum of ``horizon``, whose reduced feeders it ignores, or raise ``IpoptError``.

    ``binding_mw`` has the first interval's outputs of the generators and of the batteries. Those that affect later
    intervals are then fixed. ``options`` are Ipopt's.
    """
    batteries, durations = horizon.batteries, horizon.duration_hours
    intervals = [_build_interval(horizon, exact, index) for index in range(len(durations))]
    storage, weights = _build_storage(batteries, durations, charging), durations / durations.mean()
    for (each, _, _), weight in zip(intervals, weights, strict=True):
        each.costs = [weight * cost for cost in each.costs]
    program = merge_programs([*(each for each, _, _ in intervals), storage])
    *groups, own = program.variables.values()
    generator_mw, battery_mw = (
        [each[column] @ group for each, group in zip(intervals, groups, strict=True)] for column in (1, 2)
    )
    program.add_constraints(
        sparse.vstack(battery_mw), (storage.variables["charge"] - storage.variables["discharge"]) @ own
    )
    for index, hours in enumerate(durations[:-1]):
        is_limited = np.isfinite(horizon.ramp_mw_per_hour) & horizon.networks[index + 1].generators.in_service
        reach_mw = hours * horizon.ramp_mw_per_hour[is_limited]
        program.add_constraints(
            (generator_mw[index + 1] - generator_mw[index])[is_limited], lower=-reach_mw, upper=reach_mw
        )
    if binding_mw:
        is_limited = np.isfinite(horizon.ramp_mw_per_hour)
        rows = sparse.vstack([generator_mw[0][is_limited], battery_mw[0]])
        fixed_mw = np.append(binding_mw[0][is_limited], binding_mw[1])
        program.add_constraints(rows, lower=fixed_mw - _FIXED_TOLERANCE_MW, upper=fixed_mw + _FIXED_TOLERANCE_MW)

    solver = create_ipopt_solver(differentiate_program(program), options)
    start_time = time.process_time()
    output = solver(**program.build_arguments())
    solve_seconds = time.process_time() - start_time
    if not solver.stats()["success"]:
        raise IpoptError(solver.stats()["return_status"])
    x, multipliers, network = output["x"].full().ravel(), output["lam_g"].full().ravel(), horizon.networks[0]
    starts = np.cumsum([0, *(sum(map(len, each.row_lower)) for each, _, _ in intervals[:-1])])
    prices = multipliers[starts[:, None] + np.arange(network.buses.in_service.sum())] / (
        network.base_mva * weights[:, None]
    )
    outputs = (np.array([each @ x for each in expressions]) for expressions in (generator_mw, battery_mw))
    return HorizonOptimum(float(output["f"]) * durations.mean(), *outputs, prices, solve_seconds)


def _build_interval(horizon, exact, interval):
    """Return its program without the batteries' costs, and the MW of its generators and of its batteries."""
    batteries, network = horizon.batteries, horizon.networks[interval]
    rows, generators = batteries.generator_index[batteries.generator_index >= 0], network.generators
    is_battery = np.isin(np.arange(len(generators.bus_index)), rows)
    is_kept = ~is_battery[generators.segment_generator]
    segments = {
        name: getattr(generators, name)[is_kept] for name in ("segment_generator", "segment_slope", "segment_intercept")
    }
    polynomial = generators.cost_polynomial.copy()
    polynomial[rows, 1:] = 0
    generators = replace(generators, cost_polynomial=polynomial, **segments)
    if interval:
        range_mw = np.where(is_battery, [[-np.inf], [np.inf]], [generators.p_min_mw, generators.p_max_mw])
        generators = replace(generators, p_min_mw=range_mw[0], p_max_mw=range_mw[1])
    feeders, conditions = (exact.feeders, list(exact.conditions[interval])) if exact else ([], [])
    for battery in np.flatnonzero(batteries.feeder_index >= 0):
        feeder = batteries.feeder_index[battery]
        conditions[feeder] = _release_battery(conditions[feeder], exact.battery_der[battery])
    models = [FeederModel(feeder, each, _EDGE_WIDTH_PU, None) for feeder, each in zip(feeders, conditions, strict=True)]
    combined = CombinedModel(
        replace(network, generators=generators), feeders, conditions, models, shortage=horizon.shortage
    )
    master, *groups = combined.program.variables.values()
    generator_mw = network.base_mva * combined.master.variables["p"] @ master
    battery_mw = [
        generator_mw[[generator]]
        if feeder < 0
        else models[feeder].der_power_mva.real[[exact.battery_der[battery]]] @ groups[feeder]
        for battery, (feeder, generator) in enumerate(
            zip(batteries.feeder_index, batteries.generator_index, strict=True)
        )
    ]
    return combined.program, generator_mw, sparse.vstack([generator_mw[:0], *battery_mw], format="csr")


def _release_battery(conditions, der):
    values = {"der_cost_per_mwh": 0.0, "der_cost_per_mw2h": 0.0, "der_p_min_kw": -1e7, "der_p_max_kw": 1e7}
    if conditions.der_discharge_premium_per_mwh is not None:
        values["der_discharge_premium_per_mwh"] = 0.0
    is_battery = np.arange(len(conditions.der_p_min_kw)) == der
    return replace(
        conditions, **{name: np.where(is_battery, value, getattr(conditions, name)) for name, value in values.items()}
    )


def _build_storage(batteries, durations, charging):
    """The variables are in MW and MWh, by interval and then by battery."""
    count, size = len(batteries.stored_mwh), batteries.p_max_mw.size
    program = Program(discharge=size, charge=size, stored=size)
    discharge, charge, stored = program.variables.values()
    may_charge, may_discharge = (True, True) if charging is None else (charging, ~charging)
    program.bound_variables(
        "discharge", batteries.p_min_mw.clip(0).ravel(), (batteries.p_max_mw.clip(0) * may_discharge).ravel()
    )
    program.bound_variables(
        "charge", (-batteries.p_max_mw).clip(0).ravel(), ((-batteries.p_min_mw).clip(0) * may_charge).ravel()
    )
    program.bound_variables("stored", batteries.floor_mwh.ravel(), batteries.capacity_mwh.ravel())
    hours, weights = durations[:, None], (durations / durations.mean()).repeat(count)
    change_mwh = -hours * batteries.idle_mw
    change_mwh[0] += batteries.stored_mwh
    program.add_constraints(
        stored - sparse.eye_array(size, k=-count) @ stored if size else stored,
        scale_rows((hours / batteries.discharge_efficiency).ravel(), discharge),
        -scale_rows((hours * batteries.charge_efficiency).ravel(), charge),
        lower=change_mwh.ravel(),
        upper=change_mwh.ravel(),
    )
    program.add_cost(weights * batteries.discharge_cost_per_mwh.ravel(), discharge)
    program.add_cost(-weights * batteries.charge_value_per_mwh.ravel(), charge)
    program.add_cost(weights * batteries.cost_per_mw2h.ravel(), program.apply_function(SQUARE, [discharge - charge])[0])
    return program
