"""The optimum of a horizon's problem as a ``Plan``."""

import numpy as np

from tdopf.model.arrays import FloatArray
from tdopf.model.plan import Horizon, Plan
from tdopf.model.reserves import compute_shortfalls
from tdopf.model.solution import TransmissionSolution
from tdopf.solver.master.path import SolvePath
from tdopf.solver.plan.battery_reserve import list_restrictions
from tdopf.solver.plan.horizon_model import HorizonModel
from tdopf.solver.plan.imbalances import sum_imbalances
from tdopf.solver.plan.storage import compute_stored_energy
from tdopf.solver.plan.transfer import build_transfer, compute_opportunity_costs
from tdopf.solver.transmission import equations
from tdopf.solver.transmission.constraints.segments import CurveSegments
from tdopf.solver.transmission.problem import MasterPoint
from tdopf.solver.transmission.report import build_solution

UNSERVED_TOLERANCE_MW = 0.01


def build_plan(model: HorizonModel, point: MasterPoint, path: SolvePath, warm_start: bytes) -> Plan:
    count, durations, network = model.interval_count, model.horizon.duration_hours, point.problem.network
    solution = build_solution(point.problem, point.iterate, np.empty(0), np.empty(0))
    p_mw = solution.generator_p_mw.reshape(count, -1)
    generator_p_mw = model.sum_own_outputs(p_mw)
    battery_p_mw = model.compute_battery_outputs(p_mw)
    unserved_mw, imbalance_mva = sum_shed_load(solution, count), np.hypot(*sum_imbalances(point, count).T)
    is_short = bool(unserved_mw[0] + imbalance_mva[0] > UNSERVED_TOLERANCE_MW)
    return Plan(
        generator_p_mw=generator_p_mw,
        group_p_mw=p_mw[:, model.group_rows] / model.feeders.group_gain,
        battery_p_mw=battery_p_mw,
        battery_stored_mwh=compute_stored_energy(model.horizon.batteries, battery_p_mw, durations),
        feeder_p_mw=model.compute_feeder_draws(p_mw).real,
        feeder_voltage_pu=solution.voltage_pu.reshape(count, -1)[:, model.horizon.feeders.bus_index],
        price_per_mwh=np.where(network.buses.in_service, solution.price_per_mwh, np.nan).reshape(count, -1),
        unserved_mw=unserved_mw,
        imbalance_mva=imbalance_mva,
        cost=compute_cost(model, point),
        transfer=build_transfer(model, compute_opportunity_costs(model, point), p_mw, is_short=is_short),
        iteration_count=path.iteration_count,
        solve_path=tuple(map(str, path.entries)),
        warm_start=warm_start,
    )


def list_reserve_restrictions(model: HorizonModel, point: MasterPoint) -> list[Horizon]:
    """Return the horizons of ``battery_reserve.py``, if the batteries' awards at ``point`` lack their energy."""
    solution, horizon = build_solution(point.problem, point.iterate, np.empty(0), np.empty(0)), model.horizon
    if solution.reserve_mw is None:
        return []
    p_mw, reserve_mw = (
        each.reshape(model.interval_count, -1) for each in (solution.generator_p_mw, solution.reserve_mw)
    )
    stored_mwh = compute_stored_energy(horizon.batteries, model.compute_battery_outputs(p_mw), horizon.duration_hours)
    return list_restrictions(horizon, reserve_mw, stored_mwh)


def get_awards(model: HorizonModel, point: MasterPoint) -> FloatArray:
    """Return the MW [interval, row of an island] of a horizon with reserve zones."""
    reserve_mw = build_solution(point.problem, point.iterate, np.empty(0), np.empty(0)).reserve_mw
    assert reserve_mw is not None
    return reserve_mw.reshape(model.interval_count, -1)


def compute_cost(model: HorizonModel, point: MasterPoint) -> float:
    """Return the horizon's cost in $: of the offers, the reserve, shed load, imbalances and reserve shortfalls."""
    network, formulation, generation = point.problem.network, point.formulation, point.iterate.generation
    count, solution = model.interval_count, build_solution(point.problem, point.iterate, np.empty(0), np.empty(0))
    costs = formulation.epigraph_cost * np.nan_to_num(
        point.constraints.get_family(CurveSegments)[0].compute_epigraphs(generation), neginf=0.0
    )
    for axis, polynomial in enumerate((formulation.cost_polynomial, formulation.reactive_cost_polynomial)):
        costs += equations.evaluate_costs(polynomial, generation, axis)[0]
    totals: FloatArray = model.split_rows(costs).sum(axis=1)
    totals += model.shortage.lost_load_price_per_mwh * (
        sum_shed_load(solution, count) + sum_imbalances(point, count).sum(axis=1)
    )
    if (reserves := network.reserves) and (reserve_mw := solution.reserve_mw) is not None:
        shortfall_mw = compute_shortfalls(reserves, reserve_mw, point.problem.options.primal_tolerance * model.base_mva)
        totals += (reserves.cost_per_mwh * reserve_mw).reshape(count, -1).sum(axis=1)
        totals += (reserves.shortfall_price_per_mwh or 0.0) * shortfall_mw.reshape(count, -1).sum(axis=1)
    return float(model.horizon.duration_hours @ totals)


def sum_shed_load(solution: TransmissionSolution, count: int) -> FloatArray:
    return np.zeros(count) if solution.shed_mva is None else solution.shed_mva.real.reshape(count, -1).sum(axis=1)
