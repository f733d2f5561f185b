"""The test oracle: the whole combined problem as one Ipopt solve. It shares no code with ``tdopf.solver``."""

import time
from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model.forecast import apply_overrides
from tdopf.model.solution import FeederSolution, TransmissionSolution
from tdopf.verification.secondary_costs import compute_control_cost
from testbed.oracle.feeder import FeederModel, compute_edge_distance_pu
from testbed.oracle.program import (
    WARM_START_OPTIONS,
    create_ipopt_solver,
    define_function,
    differentiate_program,
    get_warm_start,
    merge_programs,
)
from testbed.oracle.transmission import build_transmission_program

INITIAL_EDGE_WIDTH_PU = 2**-9
_SQUARED_DISTANCE = define_function("squared_distance", 1, 1, lambda value, center: [(value - center) ** 2])


class IpoptError(Exception):
    """Ipopt stopped short of its tolerances. The message is its return status."""


@dataclass(frozen=True)
class MonolithicResult:
    objective: float  # $/h, without the secondary costs and the cost of excesses.
    secondary_cost: float
    transmission: TransmissionSolution
    feeders: list[FeederSolution]
    iteration_count: int
    variable_count: int
    solve_seconds: float  # Ipopt alone, without building the model.


def solve_monolithic_grid(grid, forecast=None, **options):
    return solve_monolithic(*resolve_forecast(grid, forecast), **options)


def resolve_forecast(grid, forecast):
    """Return the network, the feeders and the feeders' conditions."""
    if forecast is None:
        return grid.header.transmission, grid.feeders, [feeder.conditions for feeder in grid.feeders]
    pairs = zip(grid.feeders, forecast.feeders, strict=True)
    return forecast.transmission, grid.feeders, [apply_overrides(*pair, grid.header.settings) for pair in pairs]


def solve_monolithic(
    network, feeders=(), conditions=(), *, pricings=None, use_flow_variables=False, edge_width_pu=1e-5, **options
):
    """Return a local optimum with the devices at ``device_setting``, or raise ``IpoptError``; ``options`` are Ipopt's.

    The loads' edges are first smoothed widely. While some load ends inside a smoothed part, the solve continues with
    a narrower one, down to ``edge_width_pu``; a reduction after which Ipopt fails is repeated more gently.
    ``pricings`` has the ``PricedLimits`` of each feeder, in a grid with emergency limits.
    """
    master = build_transmission_program(network, [feeder.bus_number for feeder in feeders], use_flow_variables)
    generation_mva = network.base_mva * (master.variables["p"] + 1j * master.variables["q"])
    _add_secondary_costs(master, generation_mva, network.secondary_costs)
    start, iteration_count, solve_seconds = {}, 0, 0.0
    reduction = 6.0
    solved_width_pu = reduction * INITIAL_EDGE_WIDTH_PU
    while solved_width_pu > edge_width_pu:
        width_pu = max(edge_width_pu, solved_width_pu / reduction)
        rows = zip(feeders, conditions, pricings or [None] * len(feeders), strict=True)
        models = [FeederModel(feeder, each, width_pu, pricing) for feeder, each, pricing in rows]
        for model, each in zip(models, conditions, strict=True):
            _add_secondary_costs(model.program, model.der_power_mva, each.der_secondary_costs)
        program = _couple_programs(master, [model.program for model in models])
        solver = create_ipopt_solver(differentiate_program(program), options)
        start_time = time.perf_counter()
        result = solver(**program.build_arguments() | start)
        solve_seconds += time.perf_counter() - start_time
        iteration_count += solver.stats()["iter_count"]
        if (status := solver.stats()["return_status"]) != "Solve_Succeeded":
            reduction = (solved_width_pu / width_pu) ** 0.5
            if not start or reduction < 1.1 or status == "Maximum_WallTime_Exceeded":
                raise IpoptError(status)
            continue

        x = result["x"].full().ravel()
        master_x, *feeder_xs = (group @ x for group in program.variables.values())
        solutions = list(map(_extract_feeder_solution, models, feeder_xs, conditions))
        pairs = zip(feeders, solutions, strict=True)
        if all(compute_edge_distance_pu(feeder.circuit.loads, each.voltage_pu) > width_pu for feeder, each in pairs):
            break
        solved_width_pu, start = width_pu, get_warm_start(result)
        options |= WARM_START_OPTIONS | {"mu_init": 1e-7, "max_iter": 40}
    transmission = _extract_transmission_solution(network, master, master_x, result["lam_g"].full().ravel())
    secondary_cost = compute_control_cost(
        network.secondary_costs, transmission.generator_p_mw, transmission.generator_q_mvar
    ) + sum(
        compute_control_cost(each.der_secondary_costs, solution.der_p_kw / 1e3, solution.der_q_kvar / 1e3)
        for each, solution in zip(conditions, solutions, strict=True)
    )
    pairs = zip(models, feeder_xs, strict=True)
    penalty = sum(model.excess_weights @ (model.program.variables["excess"] @ each) ** 2 for model, each in pairs)
    objective = float(result["f"]) - secondary_cost - penalty
    return MonolithicResult(objective, secondary_cost, transmission, solutions, iteration_count, len(x), solve_seconds)


def _add_secondary_costs(program, power_mva, costs):
    if costs is None:
        return
    for weight, center in ((costs.reference_weight, costs.reference), (costs.movement_weight, costs.origin)):
        for column, power in enumerate((power_mva.real, power_mva.imag)):
            (squared_distance,) = program.apply_function(_SQUARED_DISTANCE, [power], [center[:, column]])
            program.add_cost(weight[:, column], squared_distance)


def _couple_programs(master, feeder_programs):
    program = merge_programs([master, *feeder_programs])
    if feeder_programs:
        feeder_boundaries = sparse.block_diag([each.variables["boundary"] for each in feeder_programs])
        program.add_constraints(sparse.hstack([master.variables["boundary"], -feeder_boundaries]))
    return program


def _extract_feeder_solution(model, x, conditions):
    power_kva = 1000 * (model.der_power_mva @ x)
    return FeederSolution(model.voltage @ x, power_kva.real.copy(), power_kva.imag.copy(), conditions.device_setting)


def _extract_transmission_solution(network, program, x, multipliers):
    values = {name: expression @ x for name, expression in program.variables.items()}
    price = np.zeros(len(network.buses.number))
    price[network.buses.in_service] = multipliers[: network.buses.in_service.sum()] / network.base_mva
    return TransmissionSolution(
        voltage_pu=values["voltage"],
        angle_deg=np.degrees(values["angle"]),
        price_per_mwh=price,
        generator_p_mw=values["p"] * network.base_mva,
        generator_q_mvar=values["q"] * network.base_mva,
        boundary_p_mw=values["boundary"][1::3].copy(),
        boundary_q_mvar=values["boundary"][2::3].copy(),
        dc_line_power=network.dc_lines
        and np.append(values["dc_p"], values["dc_q"]).reshape(4, -1).T * [-1, 1, 1, 1] * network.base_mva,
    )
