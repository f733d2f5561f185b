"""The test oracle: the whole combined problem as one Ipopt solve. It shares no code with ``tdopf.solver``."""

import time
from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model.forecast import apply_overrides
from tdopf.model.solution import FeederSolution, TransmissionSolution
from tests.support.monolithic_feeder import FeederModel
from tests.support.monolithic_program import create_ipopt_solver, differentiate_program, merge_programs
from tests.support.monolithic_transmission import build_transmission_program


class IpoptError(Exception):
    """Ipopt stopped short of its tolerances. The message is its return status."""


@dataclass(frozen=True)
class MonolithicResult:
    objective: float  # $/h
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


def solve_monolithic(network, feeders=(), conditions=(), *, use_flow_variables=False, **ipopt_options):
    """Return a local optimum with the devices at ``device_setting``, or raise ``IpoptError``."""
    master = build_transmission_program(network, [feeder.bus_number for feeder in feeders], use_flow_variables)
    models = [FeederModel(*pair) for pair in zip(feeders, conditions, strict=True)]
    program = merge_programs([master, *(model.program for model in models)])
    if models:
        feeder_boundaries = sparse.block_diag([model.program.variables["boundary"] for model in models])
        program.add_constraints(sparse.hstack([master.variables["boundary"], -feeder_boundaries]))
    solver = create_ipopt_solver(differentiate_program(program), ipopt_options)

    start_time = time.perf_counter()
    result = solver(**program.build_arguments())
    solve_seconds = time.perf_counter() - start_time
    statistics = solver.stats()
    if statistics["return_status"] != "Solve_Succeeded":
        raise IpoptError(statistics["return_status"])

    x = result["x"].full().ravel()
    master_x, *feeder_xs = (group @ x for group in program.variables.values())
    solutions = []
    for model, feeder_x, each in zip(models, feeder_xs, conditions, strict=True):
        power_kva = 1000 * (model.der_power_mva @ feeder_x)
        solutions.append(FeederSolution(model.voltage @ feeder_x, power_kva.real, power_kva.imag, each.device_setting))
    transmission = _extract_transmission_solution(network, master, master_x, result["lam_g"].full().ravel())
    return MonolithicResult(
        float(result["f"]), transmission, solutions, statistics["iter_count"], len(x), solve_seconds
    )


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
    )
