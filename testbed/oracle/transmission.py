"""The transmission part of the oracle: AC OPF in polar voltages, per unit of the case's base."""

from functools import cache
from itertools import pairwise

import casadi
import numpy as np
from scipy import sparse

from tdopf.model.branch_ratings import compute_end_limits, get_current_limits
from tdopf.model.shortage import select_overload_ratings
from testbed.oracle.program import SQUARE, SQUARED_MAGNITUDE, Program, define_function, scale_rows


def _compute_terminal_flow(own_voltage, other_voltage, angle, own_g, own_b, mutual_g, mutual_b):
    cosine, sine = own_voltage * other_voltage * casadi.cos(angle), own_voltage * other_voltage * casadi.sin(angle)
    p = own_g * own_voltage**2 + mutual_g * cosine + mutual_b * sine
    q = -own_b * own_voltage**2 + mutual_g * sine - mutual_b * cosine
    return [p, q, p**2 + q**2]


_TERMINAL_FLOW = define_function("terminal_flow", 3, 4, _compute_terminal_flow)


@cache
def _define_polynomial(coefficient_count):
    return define_function(
        "polynomial", 1, coefficient_count, lambda x, *terms: [sum(term * x**power for power, term in enumerate(terms))]
    )


def build_transmission_program(
    network, feeder_bus_numbers, use_flow_variables=False, shortage=None, extra_variables=None
):
    """The first rows are the active power balances of the buses in service, with the load on the right negated.

    Variable group ``boundary`` holds (bus voltage, MW, Mvar) of each feeder. Under the policy ``shortage``, ``shed``
    holds the shed MW of each bus, and ``overload`` the excess in MVA of each branch in service.
    """
    buses, generators, base_mva = network.buses, network.generators, network.base_mva
    bus_count, generator_count = len(buses.number), len(generators.bus_index)
    cost_curves = {"p": generators.active_cost} | ({"q": generators.reactive_cost} if generators.reactive_cost else {})
    flow_count = 2 * network.branches.in_service.sum() * use_flow_variables
    lines = network.dc_lines
    line_count = 0 if lines is None else len(lines.from_index)
    overload_price = shortage and shortage.branch_overload_price_per_mvah
    program = Program(
        voltage=bus_count,
        angle=bus_count,
        p=generator_count,
        q=generator_count,
        **{
            f"{name}_epigraph": len(_list_segments(curves, generators.in_service)[1])
            for name, curves in cost_curves.items()
        },
        dc_p=2 * line_count,  # Injected at all from ends, then at all to ends.
        dc_q=2 * line_count,
        dc_epigraph=0 if lines is None else len(_list_segments(lines.cost, lines.in_service)[1]),
        flow_p=flow_count,
        flow_q=flow_count,
        reserve=generator_count if network.reserves else 0,
        shortfall=len(network.reserves.names) if network.reserves else 0,
        shed=bus_count if shortage else 0,
        overload=network.branches.in_service.sum() if overload_price else 0,
        boundary=3 * len(feeder_bus_numbers),
        **(extra_variables or {}),
    )
    variables = program.variables
    angle_bound = np.where(buses.is_reference, 0, np.inf)
    for name, in_service, lower, upper, start in (
        ("voltage", buses.in_service, buses.voltage_min_pu, buses.voltage_max_pu, 1),
        ("angle", buses.in_service, -angle_bound, angle_bound, 0),
        ("p", generators.in_service, generators.p_min_mw / base_mva, generators.p_max_mw / base_mva, 0),
        ("q", generators.in_service, generators.q_min_mvar / base_mva, generators.q_max_mvar / base_mva, 0),
    ):
        program.bound_variables(name, np.where(in_service, lower, 0), np.where(in_service, upper, 0), start)
    program.bound_variables("boundary", -np.inf, np.inf, np.tile([1, 0, 0], len(feeder_bus_numbers)))

    branch_indices = np.flatnonzero(network.branches.in_service)
    own_bus, angle_difference, (flow_p, flow_q, squared_flow) = apply_branch_equations(
        program, network, branch_indices, variables["voltage"], variables["angle"]
    )
    index_by_number = {number: index for index, number in enumerate(buses.number.tolist())}
    host = np.array([index_by_number[number] for number in feeder_bus_numbers], dtype=int)
    to_bus = sparse.eye_array(bus_count, format="csr")[buses.in_service].tocsc()
    (squared_voltage,) = program.apply_function(SQUARE, [variables["voltage"]])
    converter_bus = np.zeros(0, int) if lines is None else np.append(lines.from_index, lines.to_index)
    shed_mva = _add_shedding(program, buses, shortage)
    for name, flow, draw, shunt, load in (
        ("p", flow_p, variables["boundary"][1::3], buses.shunt_mw, buses.load_mw),
        ("q", flow_q, variables["boundary"][2::3], -buses.shunt_mvar, buses.load_mvar),
    ):
        program.add_constraints(
            to_bus[:, own_bus] @ (variables[f"flow_{name}"] if use_flow_variables else flow),
            to_bus @ scale_rows(shunt / base_mva, squared_voltage),
            to_bus[:, host] @ draw / base_mva,
            -to_bus[:, generators.bus_index] @ variables[name],
            -to_bus[:, converter_bus] @ variables[f"dc_{name}"],
            -to_bus @ (shed_mva.real if name == "p" else shed_mva.imag) / base_mva,
            lower=-to_bus @ load / base_mva,
            upper=-to_bus @ load / base_mva,
        )
    program.add_constraints(variables["boundary"][::3], -variables["voltage"][host])
    if use_flow_variables:
        program.add_constraints(flow_p, -variables["flow_p"])
        program.add_constraints(flow_q, -variables["flow_q"])
        (squared_flow,) = program.apply_function(SQUARED_MAGNITUDE, [variables["flow_p"], variables["flow_q"]])
    hard_limits = select_overload_ratings(network.branches, shortage)
    if overload_price:
        _add_overloads(program, network, hard_limits, squared_flow, own_bus, overload_price)
    rating = np.tile(hard_limits.rating_mva[branch_indices], 2) / base_mva
    program.add_constraints(squared_flow[rating < np.inf], lower=-np.inf, upper=rating[rating < np.inf] ** 2)
    if hard_limits.max_mva_per_pu is not None:
        current = hard_limits.max_mva_per_pu[branch_indices].T.ravel() / base_mva
        ends = np.flatnonzero(current < np.inf)
        allowed = scale_rows(current[ends] ** 2, squared_voltage[own_bus[ends]])
        program.add_constraints(squared_flow[ends], -allowed, lower=-np.inf, upper=0)
    if use_flow_variables:
        program.bound_variables("flow_p", -rating, rating)
        program.bound_variables("flow_q", -rating, rating)
    lower, upper = np.radians([network.branches.angle_min_deg, network.branches.angle_max_deg])[:, branch_indices]
    limited = np.flatnonzero(np.isfinite(lower) | np.isfinite(upper))
    program.add_constraints(angle_difference[limited], lower=lower[limited], upper=upper[limited])

    _add_reactive_capability(program, generators, base_mva)
    _add_polygons(program, generators, base_mva)
    _add_voltage_dependent_limits(program, network, squared_voltage)
    for unit in generators.unit_ranges or ():
        total_mw = (
            sparse.csr_array(np.full((1, len(unit.generator_index)), base_mva)) @ variables["p"][unit.generator_index]
        )
        program.add_constraints(total_mw, lower=unit.p_min_mw, upper=unit.p_max_mw)
    if network.reserves:
        _add_reserves(program, network)
    if interfaces := network.interfaces:
        members = (interfaces.interface_index, interfaces.branch_index)
        shape = len(interfaces.names), len(network.branches.in_service)
        summands = sparse.csr_array((base_mva * interfaces.sign, members), shape)[:, branch_indices]
        flow_mw = summands @ flow_p[: len(branch_indices)]
        program.add_constraints(flow_mw, lower=interfaces.flow_min_mw, upper=interfaces.flow_max_mw)
    if lines is not None:
        _add_dc_lines(program, lines, base_mva)
    for name, curves in cost_curves.items():
        _add_cost(program, curves, generators.in_service, variables[name] * base_mva, variables[f"{name}_epigraph"])
    return program


def _add_reserves(program, network):
    """The variables ``reserve`` and ``shortfall`` are in MW."""
    reserves, generators = network.reserves, network.generators
    reserve_mw, shortfall_mw = program.variables["reserve"], program.variables["shortfall"]
    is_offered, price = generators.in_service & reserves.is_member.any(axis=0), reserves.shortfall_price_per_mwh
    program.bound_variables("reserve", 0, np.where(is_offered, reserves.max_mw, 0))
    program.bound_variables("shortfall", 0, np.inf if price else 0)
    program.add_cost(reserves.cost_per_mwh, reserve_mw)
    program.add_cost(price or 0.0, shortfall_mw)
    zone_mw = sparse.csr_array(reserves.is_member.astype(float)) @ reserve_mw
    program.add_constraints(zone_mw, shortfall_mw, lower=reserves.requirement_mw, upper=np.inf)
    total_mw, rows = network.base_mva * program.variables["p"] + reserve_mw, np.flatnonzero(is_offered)
    capacity_mw = generators.p_max_mw if reserves.capacity_mw is None else reserves.capacity_mw
    program.add_constraints(total_mw[rows], lower=-np.inf, upper=capacity_mw[rows])
    if reserves.output_weight is not None:
        rows = np.flatnonzero(is_offered & (reserves.output_weight > 0))
        drawn_mw = scale_rows(network.base_mva * reserves.output_weight, program.variables["p"]) + reserve_mw
        program.add_constraints(drawn_mw[rows], lower=-np.inf, upper=reserves.sustained_mw[rows])
    for unit in generators.unit_ranges or ():
        ones = sparse.csr_array(np.ones((1, len(unit.generator_index))))
        program.add_constraints(ones @ total_mw[unit.generator_index], lower=-np.inf, upper=unit.p_max_mw)


def _add_shedding(program, buses, shortage):
    """Return the shed MVA of each bus."""
    shed_mw = program.variables["shed"]
    if shortage is None:
        return sparse.csr_array((len(buses.number), program.variable_count))
    is_consumer = buses.in_service & (buses.load_mw > 0) & (True if buses.is_internal is None else ~buses.is_internal)
    program.bound_variables("shed", 0, np.where(is_consumer, buses.load_mw, 0))
    program.add_cost(shortage.lost_load_price_per_mwh, shed_mw)
    return scale_rows(1 + 1j * buses.load_mvar / np.where(is_consumer, buses.load_mw, np.inf), shed_mw)


def _add_overloads(program, network, hard_limits, squared_flow, own_bus, price):
    """Limit both ends of each branch that has a higher hard limit to its rating plus its overload."""
    branches, base_mva, variables = network.branches, network.base_mva, program.variables
    is_priced = (compute_end_limits(hard_limits) > compute_end_limits(branches)).any(axis=1)[branches.in_service]
    program.bound_variables("overload", 0, np.where(is_priced, np.inf, 0))
    program.add_cost(price, variables["overload"])
    excess = sparse.vstack([variables["overload"]] * 2, format="csr") / base_mva
    rating = np.tile(branches.rating_mva[branches.in_service], 2) / base_mva
    ends = np.flatnonzero(np.tile(is_priced, 2) & (rating < np.inf))
    (squared_excess,) = program.apply_function(SQUARE, [excess[ends]])
    widening = scale_rows(2 * rating[ends], excess[ends])
    program.add_constraints(squared_flow[ends], -squared_excess, -widening, lower=-np.inf, upper=rating[ends] ** 2)
    current = get_current_limits(branches)[branches.in_service].T.ravel() / base_mva
    if len(ends := np.flatnonzero(np.tile(is_priced, 2) & (current < np.inf))):
        allowed = scale_rows(current[ends], variables["voltage"][own_bus[ends]]) + excess[ends]
        program.add_constraints(squared_flow[ends], -program.apply_function(SQUARE, [allowed])[0], lower=-np.inf)


def _add_reactive_capability(program, generators, base_mva):
    p_mw, q_mvar = program.variables["p"] * base_mva, program.variables["q"] * base_mva
    if (curve := generators.capability_curve) is not None:
        rows = np.flatnonzero(generators.in_service & (curve[:, 0] != curve[:, 1]))
        pc1, pc2, qc1_min, qc1_max, qc2_min, qc2_max = curve[rows].T
        for qc1, qc2, lower, upper in ((qc1_min, qc2_min, 0, np.inf), (qc1_max, qc2_max, -np.inf, 0)):
            slope = (qc2 - qc1) / (pc2 - pc1)
            offset = qc1 - slope * pc1
            program.add_constraints(
                q_mvar[rows], -scale_rows(slope, p_mw[rows]), lower=lower + offset, upper=upper + offset
            )
    if generators.q_per_p is not None:
        rows = np.flatnonzero(generators.in_service & ~np.isnan(generators.q_per_p))
        program.add_constraints(q_mvar[rows], -scale_rows(generators.q_per_p[rows], p_mw[rows]))


def _add_polygons(program, generators, base_mva):
    """Add the line of each edge within the range of P, which is exact only if the polygon is convex there."""
    for row, points in (generators.curve_points or {}).items():
        p_mw, q_mvar = (program.variables[name][[row]] * base_mva for name in "pq")
        lowest, highest = generators.p_min_mw[row], generators.p_max_mw[row]
        corners = [lowest, *points[(lowest < points[:, 0]) & (points[:, 0] < highest), 0], highest]
        for start, end in pairwise(corners if generators.in_service[row] else ()):
            for column, lower, upper in ((1, 0, np.inf), (2, -np.inf, 0)):
                first, second = np.interp([start, end], points[:, 0], points[:, column])
                slope = (second - first) / (end - start or 1)
                offset = first - slope * start
                program.add_constraints(q_mvar, -slope * p_mw, lower=lower + offset, upper=upper + offset)


def _add_voltage_dependent_limits(program, network, squared_voltage):
    generators, lines, variables = network.generators, network.dc_lines, program.variables
    if generators.nominal_q_mvar is not None:
        for exponent, factor in ((1, variables["voltage"]), (2, squared_voltage)):
            is_selected = generators.in_service & (generators.q_voltage_exponent == exponent)
            for limit_mvar, lower, upper in zip(generators.nominal_q_mvar.T, (0, -np.inf), (np.inf, 0), strict=True):
                rows = np.flatnonzero(is_selected & np.isfinite(limit_mvar))
                limit = scale_rows(limit_mvar[rows] / network.base_mva, factor[generators.bus_index[rows]])
                program.add_constraints(variables["q"][rows], -limit, lower=lower, upper=upper)
    if lines is not None and lines.max_mva_per_pu is not None:
        current_pu = lines.max_mva_per_pu.T.ravel() / network.base_mva
        rows = np.flatnonzero(np.tile(lines.in_service, 2) & np.isfinite(current_pu))
        (squared_power,) = program.apply_function(SQUARED_MAGNITUDE, [variables["dc_p"], variables["dc_q"]])
        limit = scale_rows(current_pu[rows] ** 2, squared_voltage[np.append(lines.from_index, lines.to_index)[rows]])
        program.add_constraints(squared_power[rows], -limit, lower=-np.inf, upper=0)


def _add_dc_lines(program, lines, base_mva):
    p_min, p_max, rows = lines.p_min_mw, lines.p_max_mw, np.flatnonzero(lines.in_service)
    lower = np.append(np.where(p_max >= 0, -p_max, -np.inf), np.where(p_min < 0, p_min, -np.inf))
    upper = np.append(np.where(p_min >= 0, -p_min, np.inf), np.where(p_max < 0, p_max, np.inf))
    for name, bounds in (("dc_p", (lower, upper)), ("dc_q", (lines.q_min_mvar.T.ravel(), lines.q_max_mvar.T.ravel()))):
        program.bound_variables(name, *np.where(np.tile(lines.in_service, 2), bounds, 0) / base_mva)
    injection = program.variables["dc_p"] * base_mva
    flow, delivery, loss = -injection[: len(p_min)], injection[len(p_min) :], lines.loss_mw[rows]
    program.add_constraints(scale_rows(1 - lines.loss_per_mw, flow)[rows], -delivery[rows], lower=loss, upper=loss)
    _add_cost(program, lines.cost, lines.in_service, flow, program.variables["dc_epigraph"])


def _list_segments(curves, in_service):
    """Return the segments in service, their distinct owners, and each segment's index among those owners."""
    segments = np.flatnonzero(in_service[curves.segment_owner])
    return segments, *np.unique(curves.segment_owner[segments], return_inverse=True)


def _add_cost(program, curves, in_service, power, epigraph):
    coefficients = curves.polynomial[in_service].T
    (cost,) = program.apply_function(_define_polynomial(len(coefficients)), [power[in_service]], coefficients)
    program.add_cost(1.0, cost)
    program.add_cost(1.0, epigraph)
    segments, _, epigraph_index = _list_segments(curves, in_service)
    program.add_constraints(
        epigraph[epigraph_index],
        -scale_rows(curves.segment_slope[segments], power[curves.segment_owner[segments]]),
        lower=curves.segment_intercept[segments],
        upper=np.inf,
    )


def apply_branch_equations(program, network, indices, voltage, angle):
    """Return the bus, the angle difference and the flow expressions of all from ends, then of all to ends."""
    branches = network.branches
    series = 1 / (branches.resistance_pu[indices] + 1j * branches.reactance_pu[indices])
    total = series + 0.5j * branches.charging_pu[indices]
    tap = branches.tap_ratio[indices] * np.exp(1j * np.radians(branches.shift_deg[indices]))
    own = np.concatenate([total / np.abs(tap) ** 2, total])
    if branches.end_shunt_pu is not None:
        own += branches.end_shunt_pu[indices].T.ravel()
    mutual = np.concatenate([-series / tap.conj(), -series / tap])
    own_bus = np.concatenate([branches.from_index[indices], branches.to_index[indices]])
    other_bus = np.roll(own_bus, len(indices))
    difference = angle[own_bus] - angle[other_bus]
    inputs, parameters = (
        [voltage[own_bus], voltage[other_bus], difference],
        [own.real, own.imag, mutual.real, mutual.imag],
    )
    return own_bus, difference, program.apply_function(_TERMINAL_FLOW, inputs, parameters)
