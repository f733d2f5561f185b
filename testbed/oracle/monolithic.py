"""The test oracle: the whole combined problem as one Ipopt solve. It shares no code with ``tdopf.solver``."""

import time
from dataclasses import dataclass

import numpy as np
from scipy import sparse

from tdopf.model.solution import FeederSolution, TransmissionSolution
from tdopf.results.feeder_case import prepare_feeder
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
_RESIDUE = 1e-8  # Of an inactive slack, in pu or as a fraction.
_SQUARED_DISTANCE = define_function("squared_distance", 1, 1, lambda value, center: [(value - center) ** 2])


class IpoptError(Exception):
    """Ipopt stopped short of its tolerances. The message is its return status."""


@dataclass(frozen=True)
class IpoptRun:
    output: dict
    status: str
    iteration_count: int
    seconds: float

    @property
    def has_succeeded(self):
        return self.status == "Solve_Succeeded"


@dataclass(frozen=True)
class CombinedSolution:
    transmission: TransmissionSolution
    feeders: list[FeederSolution]
    boundaries: np.ndarray  # [feeder, (bus voltage, MW, Mvar)]

    def compute_edge_distance_pu(self, feeders):
        pairs = zip(feeders, self.feeders, strict=True)
        distances = (compute_edge_distance_pu(feeder.circuit.loads, each.voltage_pu) for feeder, each in pairs)
        return min(distances, default=np.inf)


@dataclass(frozen=True)
class MonolithicResult(CombinedSolution):
    objective: float  # $/h, without the secondary costs, the cost of excesses and penalty_cost.
    penalty_cost: float  # Of shed load and branch overloads.
    secondary_cost: float
    iteration_count: int
    variable_count: int
    solve_seconds: float  # The CPU time of Ipopt alone, without building the model.


def solve_monolithic_grid(grid, forecast=None, **options):
    return solve_monolithic(*resolve_forecast(grid, forecast), shortage=grid.header.settings.shortage, **options)


def resolve_forecast(grid, forecast):
    """Return the network, the feeders and the feeders' conditions."""
    if forecast is None:
        return grid.header.transmission, grid.feeders, [feeder.conditions for feeder in grid.feeders]
    pairs = zip(grid.feeders, forecast.feeders, strict=True)
    cases = [prepare_feeder(*pair, grid.header.settings) for pair in pairs]
    return forecast.transmission, tuple(case.feeder for case in cases), [case.conditions for case in cases]


class CombinedModel:
    """The transmission network coupled to a ``FeederModel`` of each feeder."""

    def __init__(self, network, feeders, conditions, models, use_flow_variables=False, shortage=None):
        self._shortage = shortage
        self._network, self._conditions, self._models = network, conditions, models
        self.master = master = build_transmission_program(
            network, [each.bus_number for each in feeders], use_flow_variables, shortage
        )
        generation_mva = network.base_mva * (master.variables["p"] + 1j * master.variables["q"])
        _add_secondary_costs(master, generation_mva, network.secondary_costs)
        for model, each in zip(models, conditions, strict=True):
            _add_secondary_costs(model.program, model.der_power_mva, each.der_secondary_costs)
        self.program = _couple_programs(master, [model.program for model in models])

    def run_ipopt(self, start, options):
        solver = create_ipopt_solver(differentiate_program(self.program), options)
        start_time = time.process_time()
        output = solver(**self.program.build_arguments() | start)
        seconds, statistics = time.process_time() - start_time, solver.stats()
        return IpoptRun(output, statistics["return_status"], statistics["iter_count"], seconds)

    def build_result(self, runs):
        """Return the result of the last of ``runs``, with the iterations and time of all, or raise ``IpoptError``."""
        if not runs[-1].has_succeeded:
            raise IpoptError(runs[-1].status)
        network, conditions, models, output = self._network, self._conditions, self._models, runs[-1].output
        x = output["x"].full().ravel()
        master_x, *feeder_xs = (group @ x for group in self.program.variables.values())
        solutions = list(map(_extract_feeder_solution, models, feeder_xs, conditions))
        transmission = _extract_transmission_solution(network, self.master, master_x, output["lam_g"].full().ravel())
        secondary_cost = compute_control_cost(
            network.secondary_costs, transmission.generator_p_mw, transmission.generator_q_mvar
        ) + sum(
            compute_control_cost(each.der_secondary_costs, solution.der_p_kw / 1e3, solution.der_q_kvar / 1e3)
            for each, solution in zip(conditions, solutions, strict=True)
        )
        pairs = zip(models, feeder_xs, strict=True)
        penalty = sum(model.excess_weights @ (model.program.variables["excess"] @ each) ** 2 for model, each in pairs)
        penalty_cost = sum(model.shed_cost * each.shed_fraction for model, each in zip(models, solutions, strict=True))
        if shortage := self._shortage:
            overload_mva = (self.master.variables["overload"] @ master_x).sum()
            penalty_cost += shortage.lost_load_price_per_mwh * (self.master.variables["shed"] @ master_x).sum()
            penalty_cost += (shortage.branch_overload_price_per_mvah or 0.0) * overload_mva
        return MonolithicResult(
            transmission,
            solutions,
            boundaries=(self.master.variables["boundary"] @ master_x).reshape(-1, 3),
            objective=float(output["f"]) - secondary_cost - penalty - penalty_cost,
            penalty_cost=penalty_cost,
            secondary_cost=secondary_cost,
            iteration_count=sum(run.iteration_count for run in runs),
            variable_count=len(x),
            solve_seconds=sum(run.seconds for run in runs),
        )


def solve_monolithic(
    network,
    feeders=(),
    conditions=(),
    *,
    pricings=None,
    shortage=None,
    use_flow_variables=False,
    edge_width_pu=1e-5,
    **options,
):
    """Return a local optimum with the devices at ``device_setting``, or raise ``IpoptError``; ``options`` are Ipopt's.

    The loads' edges are first smoothed widely. While some load ends inside a smoothed part, the solve continues with
    a narrower one, down to ``edge_width_pu``; a reduction after which Ipopt fails is repeated more gently.
    ``pricings`` has the ``PricedLimits`` of each feeder, in a grid with emergency limits. Under the policy
    ``shortage``, buses and feeders shed load, and branches are overloaded, at its prices.
    """
    start, runs, reduction = {}, [], 6.0
    solved_width_pu = reduction * INITIAL_EDGE_WIDTH_PU
    while solved_width_pu > edge_width_pu:
        width_pu = max(edge_width_pu, solved_width_pu / reduction)
        rows = zip(feeders, conditions, pricings or [None] * len(feeders), strict=True)
        models = [FeederModel(feeder, each, width_pu, pricing, shortage=shortage) for feeder, each, pricing in rows]
        combined = CombinedModel(network, feeders, conditions, models, use_flow_variables, shortage)
        runs.append(run := combined.run_ipopt(start, options))
        if not run.has_succeeded:
            reduction = (solved_width_pu / width_pu) ** 0.5
            if not start or reduction < 1.1 or run.status.endswith("Time_Exceeded"):
                raise IpoptError(run.status)
            continue
        result = combined.build_result(runs)
        if result.compute_edge_distance_pu(feeders) > width_pu:
            break
        solved_width_pu, start = width_pu, get_warm_start(run.output)
        options |= WARM_START_OPTIONS | {"mu_init": 1e-7, "max_iter": 40}
    return result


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
    setpoints = power_kva.real.copy(), power_kva.imag.copy(), conditions.device_setting
    shed_fraction = float((model.program.variables["shed"] @ x).sum())
    return FeederSolution(model.voltage @ x, *setpoints, shed_fraction=shed_fraction * (shed_fraction > _RESIDUE))


def _extract_transmission_solution(network, program, x, multipliers):
    values = {name: expression @ x for name, expression in program.variables.items()}
    price = np.zeros(len(network.buses.number))
    price[network.buses.in_service] = multipliers[: network.buses.in_service.sum()] / network.base_mva
    buses, shed_mva = network.buses, None
    if (is_shed := values["shed"] > _RESIDUE * network.base_mva).any():
        shed_mva = values["shed"] * is_shed * (1 + 1j * buses.load_mvar / np.where(is_shed, buses.load_mw, np.inf))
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
        shed_mva=shed_mva,
        reserve_mw=network.reserves and values["reserve"],
    )
