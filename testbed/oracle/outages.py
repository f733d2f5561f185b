"""Post-outage power flows by lightsim2grid, with the rules of docs/reference/security.md and none of the solver's code.

It handles one island, with no DC lines, capability curves or fixed power factors.
"""

import warnings
from dataclasses import replace

import numpy as np
from lightsim2grid.network import init_from_matpower
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from tdopf.model.contingency import OutageStatus
from tdopf.solver.options import ContingencyOptions
from tdopf.verification.transmission import compute_branch_flows
from testbed.screening import SingleOutageScreener

ITERATION_LIMIT = 30
TOLERANCE = 1e-8
_SWITCH_TOLERANCE = 1e-8


def build_lightsim_grid(point, is_energised, is_closed, generator_bus, p_mw, weight):
    """Return the energised buses as a grid whose generators hold their voltage, and share the slack by ``weight``."""
    network, solution = point.network, point.solution
    buses, branches = network.buses, network.branches
    bus = np.zeros((len(buses.number), 13))
    bus[:, 0], bus[:, 1], bus[:, 9] = np.arange(len(bus)) + 1, 1, 100
    bus[:, 2:6] = np.column_stack([buses.load_mw, buses.load_mvar, buses.shunt_mw, buses.shunt_mvar])
    if branches.end_shunt_pu is not None:
        ends = np.column_stack([branches.from_index, branches.to_index])[is_closed]
        np.add.at(bus[:, 4], ends, network.base_mva * branches.end_shunt_pu[is_closed].real)
        np.add.at(bus[:, 5], ends, network.base_mva * branches.end_shunt_pu[is_closed].imag)
    bus[generator_bus, 1], bus[generator_bus[weight.argmax()], 1] = 2, 3
    gen = np.zeros((len(generator_bus), 21))
    gen[:, 0], gen[:, 1], gen[:, 5] = generator_bus + 1, p_mw, solution.voltage_pu[generator_bus]
    gen[:, 3], gen[:, 4], gen[:, 7], gen[:, 8], gen[:, 9] = 1e6, -1e6, 1, 1e6, -1e6
    branch = np.zeros((len(is_closed), 13))
    branch[:, 0], branch[:, 1], branch[:, 10] = branches.from_index + 1, branches.to_index + 1, 1
    branch[:, 2:5] = np.column_stack([branches.resistance_pu, branches.reactance_pu, branches.charging_pu])
    branch[:, 8], branch[:, 9] = branches.tap_ratio, branches.shift_deg
    case = {"baseMVA": network.base_mva, "bus": bus[is_energised], "gen": gen, "branch": branch[is_closed]}
    with warnings.catch_warnings(action="ignore"):
        grid = init_from_matpower(case)
    for index in np.flatnonzero(weight > 0):
        grid.add_gen_slackbus(index, weight[index])
    return grid


def solve_outage(point, outage):
    """Return each bus's voltage and each branch's MVA, zero if de-energised; None without convergence."""
    network, solution = point.network, point.solution
    generators, branches, bus_count = network.generators, network.branches, len(network.buses.number)
    is_closed, is_running = branches.in_service.copy(), generators.in_service.copy()
    (is_running if outage.is_generator else is_closed)[outage.row] = False
    ends = (branches.from_index[is_closed], branches.to_index[is_closed])
    part = connected_components(coo_array((np.ones(len(ends[0])), ends), (bus_count, bus_count)), directed=False)[1]
    is_energised = part == np.bincount(part).argmax()
    is_closed &= is_energised[branches.from_index]
    is_running &= is_energised[generators.bus_index]

    p_mw = solution.generator_p_mw
    is_short = p_mw[~is_running].sum() >= network.buses.load_mw[~is_energised & network.buses.in_service].sum()
    reserve = (generators.p_max_mw - p_mw if is_short else p_mw - generators.p_min_mw) * (generators.p_max_mw > 0)
    buses = np.unique(generators.bus_index[is_running])
    p_mw, weight, q_min, q_max = (
        np.bincount(generators.bus_index[is_running], values[is_running], bus_count)[buses]
        for values in (p_mw, reserve, generators.q_min_mvar, generators.q_max_mvar)
    )
    grid = build_lightsim_grid(point, is_energised, is_closed, buses, p_mw, weight)
    voltage = solution.voltage_pu * np.exp(1j * np.radians(solution.angle_deg)) * is_energised
    side = np.zeros(len(buses))
    for _ in range(ITERATION_LIMIT):
        result = grid.ac_pf(voltage[is_energised], ITERATION_LIMIT, TOLERANCE)
        if not len(result):
            return None
        voltage[is_energised] = result
        q_mvar, deviation = grid.get_gen_res()[1], np.abs(voltage[buses]) - solution.voltage_pu[buses]
        exceeded = 1.0 * (q_mvar > q_max + _SWITCH_TOLERANCE) - (q_mvar < q_min - _SWITCH_TOLERANCE)
        is_returning = (side * deviation > _SWITCH_TOLERANCE) & (q_max > q_min)
        previous, side = side, np.where(side == 0, exceeded, np.where(is_returning, 0, side))
        if np.array_equal(previous, side):
            after = replace(solution, voltage_pu=np.abs(voltage), angle_deg=np.angle(voltage, deg=True))
            flows = compute_branch_flows(replace(network, branches=replace(branches, in_service=is_closed)), after)
            return after.voltage_pu, np.abs(flows).max(axis=0)
        for index in np.flatnonzero(previous != side):
            if side[index]:
                grid.change_q_gen(index, q_max[index] if side[index] > 0 else q_min[index])
            grid.set_gen_voltage_regulator_on(index, not side[index])
    return None


class StateReader:
    """Reads the screener's whole post-outage state, by giving it limits that every voltage and flow violates."""

    def __init__(self, point, **options):
        buses, branches = point.network.buses, point.network.branches
        buses = replace(buses, number=np.arange(1, len(buses.number) + 1), voltage_min_pu=0 * buses.base_kv - 1)
        buses = replace(buses, voltage_max_pu=0 * buses.base_kv)
        branches = replace(branches, rating_mva=np.full(len(branches.rating_mva), 1e-9))
        point = replace(point, network=replace(point.network, buses=buses, branches=branches))
        self._sizes = {"bus": len(buses.number), "branch": len(branches.rating_mva)}
        self._screener = SingleOutageScreener(point, ContingencyOptions(max_listed_violations=10**9, **options))

    def solve_outage(self, outage):
        """Return the same as the function of this name."""
        result = self._screener.screen_outage(outage)
        if result.status is OutageStatus.NOT_CONVERGED:
            return None
        values = {kind: np.zeros(size) for kind, size in self._sizes.items()}
        for violation in result.violations:
            kind, number = violation.element.split(".")
            if kind in values:
                values[kind][int(number) - 1] = violation.value
        return values["bus"], values["branch"]
