"""The two-stage solve: a warm run, then colder and more cautious ones, and a diagnosis when they fail."""

from collections.abc import Sequence
from contextlib import suppress

import numpy as np

from tdopf.model.solution import SolveStatistics
from tdopf.model.transmission import TransmissionNetwork
from tdopf.solver.interface import (
    ConvergenceError,
    FeederPool,
    FeederStateLostError,
    InfeasibleError,
    MasterResult,
)
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.device_recovery import find_failing_feeders, revise_device_policies
from tdopf.solver.master.diagnosis import describe_infeasibility, minimize_violations
from tdopf.solver.master.infeasibility_signs import InfeasibilityMonitor
from tdopf.solver.master.loop import Observer, follow_central_path
from tdopf.solver.master.prices import find_undetermined_prices
from tdopf.solver.master.strategy import list_strategies
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.protocol import DevicePolicy
from tdopf.solver.transmission.iterate import MasterIterate
from tdopf.solver.transmission.problem import MasterProblem
from tdopf.solver.transmission.report import build_solution
from tdopf.solver.transmission.start import export_iterate, import_iterate

_WARM_START_VERSION = 1


def solve_two_stage(
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    *,
    warm_start: bytes | None = None,
    options: SolverOptions = DEFAULT_OPTIONS,
    observe_iteration: Observer | None = None,
) -> MasterResult:
    """Return the optimum, or raise ``InfeasibleError`` or ``ConvergenceError``."""
    problem = MasterProblem(network, options)
    warm = _decode_warm_start(problem, warm_start) if warm_start else None
    iterate = CoupledIterate(problem, Attachment(network, feeder_bus_numbers), pool)
    strategies, is_warm = list_strategies(options, len(feeder_names)), None
    while is_warm is None:
        with suppress(FeederStateLostError):
            is_warm = _try_strategies(iterate, warm, strategies, feeder_names, observe_iteration)
    statistics = SolveStatistics(
        objective=iterate.compute_objective(),
        master_iterations=iterate.iteration_count,
        gather_rounds=iterate.round_count,
        final_barrier=iterate.barrier,
        kkt_residual=max(iterate.residuals.dual, iterate.residuals.complementarity),
        warm_started=is_warm,
    )
    stored = np.append([_WARM_START_VERSION, problem.cost_scale], export_iterate(problem, iterate.master))
    solution = build_solution(problem, iterate.master, *iterate.power.T.copy())
    solution.price_per_mwh[find_undetermined_prices(iterate)] = np.nan
    return MasterResult(solution, statistics, stored.tobytes())


def _decode_warm_start(problem: MasterProblem, warm_start: bytes) -> MasterIterate | None:
    """Return the stored iterate and adopt its cost scale, unless the format, network or costs differ too much."""
    stored = np.frombuffer(warm_start)
    if stored[0] != _WARM_START_VERSION or not 0.1 < stored[1] / problem.cost_scale < 10:
        return None
    problem.cost_scale = float(stored[1])
    return import_iterate(problem, stored[2:], problem.options.warm_barrier)


def _start_warm(iterate: CoupledIterate, warm: MasterIterate) -> None:
    """Start at a barrier in proportion to the change of load since the stored solution."""
    iterate.start(iterate.options.warm_barrier, warm)
    load = abs(iterate.problem.formulation.load.real).sum() + abs(iterate.point.draw[:, 0]).sum()
    barrier = min(float(abs(iterate.point.balance[:, 0]).sum() / (load + 1e-9)), iterate.options.largest_warm_barrier)
    if barrier > iterate.options.load_change_factor * iterate.barrier:
        iterate.start(barrier, warm)


def _try_strategies(
    iterate: CoupledIterate,
    warm: MasterIterate | None,
    strategies: Sequence[SolverOptions],
    feeder_names: Sequence[str],
    observe: Observer | None,
) -> bool:
    """Leave ``iterate`` at the optimum, and return whether the warm start led there."""
    runs = [(strategies[0], warm)] * (warm is not None) + [(strategy, None) for strategy in strategies]
    policies, has_devices = [DevicePolicy.OPTIMIZE] * len(feeder_names), False
    # Moves can also fail in the transmission network, where no feeder is identified. So with devices two more runs
    # follow: one that holds them all, and one that frees those of the feeders that fail then.
    for index, (strategy, start) in enumerate(runs + [(strategies[0], None)] * 2):
        if index >= len(runs) and not has_devices:
            break
        if index == len(runs):
            policies = [DevicePolicy.HOLD] * len(feeder_names)
        try:
            if start is not None:
                _start_warm(iterate, start)
            else:
                iterate.start(strategy.cold_barrier, None, device_policies=policies)
            has_devices |= iterate.has_relaxed_devices()
            follow_central_path(iterate, strategy, observe, None if index else InfeasibilityMonitor(strategy))
            return start is not None
        except ConvergenceError as error:
            failure = error
        if has_devices:
            bus_index, voltage = iterate.attachment.bus_index, iterate.master.voltage
            is_failing = find_failing_feeders(iterate.replies, bus_index, voltage, strategy)
            policies = revise_device_policies(policies, is_failing)
        with suppress(ConvergenceError):
            if index == 0 and minimize_violations(iterate, observe):
                raise InfeasibleError(describe_infeasibility(iterate, feeder_names))
    raise failure
