"""A monolithic preventive AC SCOPF: one copy of the network per outage, as in docs/reference/security.md.

After an outage, a bus with a reactive range holds its voltage, or is at a limit with its voltage on the consistent
side. Each solve fixes those modes. A bus whose mode restricts the optimum then takes the adjacent one, until none does.

It supports one island with plain generators and ratings, and is meant for up to about 120 buses.
"""

import time
from typing import NamedTuple

import numpy as np
from scipy import sparse

from tdopf.model.security import apply_post_outage_limits
from testbed.oracle.program import (
    SQUARE,
    create_ipopt_solver,
    define_function,
    differentiate_program,
    scale_rows,
)
from testbed.oracle.transmission import apply_branch_equations, build_transmission_program

_PRODUCT = define_function("product", 2, 0, lambda first, second: [first * second])
_OBJECTIVE_SCALE = 1e-4
_MODE_ROUND_LIMIT = 8
_SETPOINT_TOLERANCE_PU = 2e-4
_KINK_DISTANCE_PU = 1e-6
_KINK_MULTIPLIER = 1e-4  # Per pu, as a part of the objective.


class SecureOptimum(NamedTuple):
    total_cost: float  # $/h, with the penalties.
    price_per_mwh: np.ndarray
    solve_seconds: list[float]  # The CPU time of Ipopt alone, for each solve with fixed modes.


def solve_secure_opf(network, policy, start, phasors_by_outage, **options):
    """Return the local optimum near the solution ``start``, whose state after each outage index is given.

    ``options`` are Ipopt's. No further solve starts once their total time exceeds its ``max_cpu_time``.
    """
    buses, bus_count, count = network.buses, len(network.buses.number), len(phasors_by_outage)
    groups = dict.fromkeys(("outage_angle", "voltage_change", "outage_q"), count * bus_count)
    groups |= {"slack": count, "flow_excess": len(network.branches.from_index), "voltage_excess": 2 * bus_count}
    program = build_transmission_program(network, (), extra_variables=groups)
    variables = program.variables
    for name, values in (
        ("voltage", start.voltage_pu),
        ("angle", np.radians(start.angle_deg)),
        ("p", start.generator_p_mw / network.base_mva),
        ("q", start.generator_q_mvar / network.base_mva),
    ):
        program.start[variables[name].indices] = values
    program.bound_variables("flow_excess", 0, np.inf, 0.5)
    program.bound_variables("voltage_excess", 0, np.inf, 0.1)
    program.add_cost(policy.overload_price_per_mvah * network.base_mva, variables["flow_excess"])
    program.add_cost(policy.voltage_price_per_pu_h, variables["voltage_excess"])
    limited = apply_post_outage_limits(network, policy)
    controls, balances = [], [(0, buses.in_service)]  # The first row of each copy's active balances, and their buses.
    for index, (outage, phasor) in enumerate(phasors_by_outage.items()):
        balances.append((sum(map(len, program.row_lower)), phasor != 0))
        controls.append(_add_outage(program, limited, start, index, outage, phasor))
    q_index, change_index, lowest, highest, mode = (np.concatenate(column) for column in zip(*controls, strict=True))
    program.costs = [_OBJECTIVE_SCALE * each for each in program.costs]
    options = {"tol": 1e-7, "mu_init": 1e-3, "bound_relax_factor": 1e-9} | options
    solver, best, solve_seconds = create_ipopt_solver(differentiate_program(program), options), None, []
    for _ in range(_MODE_ROUND_LIMIT):
        program.lower[q_index], program.upper[q_index] = np.where([mode > 0, mode >= 0], highest, lowest)
        program.lower[change_index] = np.where(mode > 0, -0.9, 0)
        program.upper[change_index] = np.where(mode < 0, 0.9, 0)
        start_time = time.process_time()
        result = solver(**program.build_arguments())
        solve_seconds.append(time.process_time() - start_time)
        if not solver.stats()["success"] or (
            best and float(result["f"]) / _OBJECTIVE_SCALE > best.total_cost * 0.999999
        ):
            break
        x, multiplier = result["x"].full().ravel(), result["lam_x"].full().ravel() / abs(float(result["f"]))
        price = np.zeros(bus_count)
        for first, is_live in balances:
            price[is_live] += result["lam_g"].full()[first : first + is_live.sum(), 0] / network.base_mva
        best = SecureOptimum(float(result["f"]) / _OBJECTIVE_SCALE, price / _OBJECTIVE_SCALE, solve_seconds)
        program.start = x
        reached = np.where(abs(multiplier[q_index]) > _KINK_MULTIPLIER, np.sign(multiplier[q_index]), 0)
        returns = (abs(x[change_index]) < _KINK_DISTANCE_PU) & (mode * multiplier[change_index] > _KINK_MULTIPLIER)
        previous, mode = mode, np.where(mode == 0, reached, mode * ~returns)
        if (mode == previous).all() or sum(solve_seconds) > options.get("max_cpu_time", np.inf):
            break
    if best is None:
        raise RuntimeError(f"Ipopt ended with {solver.stats()['return_status']}")
    return best


def _add_outage(program, network, start, index, outage, phasor):
    """Return, for each bus that controls its voltage: its two variables, its reactive limits and its first mode."""
    buses, branches, generators, base_mva = network.buses, network.branches, network.generators, network.base_mva
    bus_count, variables, is_live = len(buses.number), program.variables, phasor != 0
    angle, change, q = (
        variables[name][index * bus_count : (index + 1) * bus_count]
        for name in ("outage_angle", "voltage_change", "outage_q")
    )
    is_present = np.append(branches.in_service, generators.in_service)
    is_present[outage] = False
    is_closed, is_running = np.split(is_present, [len(branches.from_index)])
    closed = np.flatnonzero(is_closed & is_live[branches.from_index])
    is_running = is_running & is_live[generators.bus_index]
    voltage = variables["voltage"] + change
    own_bus, _, (flow_p, flow_q, squared_flow) = apply_branch_equations(program, network, closed, voltage, angle)

    # The running generators share the imbalance in proportion to their reserves in its direction.
    has_surplus = start.generator_p_mw[~is_running].sum() < buses.load_mw[~is_live].sum()
    bound, sign = (generators.p_min_mw, -1) if has_surplus else (generators.p_max_mw, 1)
    slack = variables["slack"][np.full(len(bound), index)]
    (product,) = program.apply_function(_PRODUCT, [slack, variables["p"]])
    weight = sign * (is_running & (generators.p_max_mw > 0))
    output = program.sum_expressions(
        scale_rows(is_running, variables["p"]),
        scale_rows(weight * bound / base_mva, slack),
        scale_rows(-weight, product),
    )
    to_bus = sparse.eye_array(bus_count, format="csr")[is_live].tocsc()
    (squared_voltage,) = program.apply_function(SQUARE, [voltage])
    for flow, shunt, generation, load in (
        (flow_p, buses.shunt_mw, to_bus[:, generators.bus_index] @ output, buses.load_mw),
        (flow_q, -buses.shunt_mvar, to_bus @ q, buses.load_mvar),
    ):
        consumption = to_bus[:, own_bus] @ flow, to_bus @ scale_rows(shunt / base_mva, squared_voltage)
        program.add_constraints(
            *consumption, -generation, lower=-load[is_live] / base_mva, upper=-load[is_live] / base_mva
        )

    rating, excess = np.tile(branches.rating_mva[closed], 2) / base_mva, variables["flow_excess"][np.tile(closed, 2)]
    ends = np.flatnonzero(rating < np.inf)
    (squared_excess,) = program.apply_function(SQUARE, [excess[ends]])
    widening = scale_rows(2 * rating[ends], excess[ends])
    program.add_constraints(squared_flow[ends], -squared_excess, -widening, lower=-np.inf, upper=rating[ends] ** 2)
    below, above = variables["voltage_excess"][:bus_count], variables["voltage_excess"][bus_count:]
    program.add_constraints((voltage + below)[is_live], lower=buses.voltage_min_pu[is_live], upper=np.inf)
    program.add_constraints((voltage - above)[is_live], lower=-np.inf, upper=buses.voltage_max_pu[is_live])

    lowest, highest = (
        np.bincount(generators.bus_index[is_running], limit[is_running], bus_count) / base_mva
        for limit in (generators.q_min_mvar, generators.q_max_mvar)
    )
    is_fixed_angle, drop = ~is_live, start.voltage_pu - abs(phasor)
    is_fixed_angle[np.argmax(is_live)] = True
    for expression, is_fixed, values in ((angle, is_fixed_angle, np.angle(phasor)), (change, ~is_live, -drop)):
        program.start[expression.indices] = values
        program.lower[expression.indices[is_fixed]] = program.upper[expression.indices[is_fixed]] = values[is_fixed]
    program.lower[q.indices], program.upper[q.indices] = lowest, highest
    mode, is_controlled = np.sign(drop) * (abs(drop) > _SETPOINT_TOLERANCE_PU), highest > lowest
    return [column[is_controlled] for column in (q.indices, change.indices, lowest, highest, mode)]
