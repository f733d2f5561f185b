"""The solve of a case whose feeders cannot all meet their normal limits; docs/degraded-results.md has the method."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace

from tdopf.model.arrays import FloatArray
from tdopf.model.emergency_limits import EmergencyLimits
from tdopf.model.relaxation import LimitRelaxation
from tdopf.model.transmission import TransmissionNetwork, isolate_buses
from tdopf.model.violations import ViolatedLimits
from tdopf.solver.interface import (
    ConvergenceError,
    FeederCommand,
    FeederPool,
    InfeasibleError,
    IterationReport,
    MasterResult,
    Operation,
    SolveError,
)
from tdopf.solver.master.boundary import Attachment
from tdopf.solver.master.coupled import CoupledIterate
from tdopf.solver.master.loop import Observer
from tdopf.solver.master.relaxation_search import RelaxationSearch
from tdopf.solver.master.two_stage import solve_two_stage
from tdopf.solver.options import SolverOptions
from tdopf.solver.protocol import Action, AdvanceParameters
from tdopf.solver.transmission.problem import MasterProblem

# Limits that no power flow reaches.
_UNLIMITED = LimitRelaxation(EmergencyLimits(0.5, 1.5, 1e3), emergency_fraction=1.0)


def solve_with_emergency_limits(
    limits: EmergencyLimits,
    network: TransmissionNetwork,
    feeder_names: Sequence[str],
    feeder_bus_numbers: Sequence[int],
    pool: FeederPool,
    *,
    warm_start: bytes | None,
    options: SolverOptions,
    observe_iteration: Observer | None,
) -> MasterResult:
    """Return the result of ``solve_two_stage``: under the normal limits, or else under the least wider ones."""
    counter = _RunCounter(pool, observe_iteration)
    case = _DegradedCase(limits, network, feeder_names, feeder_bus_numbers, counter, warm_start, options)
    try:
        return case.solve_under_present_limits()
    except SolveError as error:
        result = case.solve_after_failure(error)
    totals = replace(result.statistics, master_iterations=counter.iteration_count, gather_rounds=counter.round_count)
    return replace(result, statistics=totals)


class _RunCounter:
    """A ``FeederPool`` and an observer that number the rounds and iterations of several solves consecutively."""

    def __init__(self, pool: FeederPool, observe: Observer | None) -> None:
        self._pool, self._observe = pool, observe
        self.iteration_count = self.round_count = 0

    def exchange(self, command: FeederCommand, rows: FloatArray) -> FloatArray:
        self.round_count += 1
        if command.operation == Operation.ADVANCE:
            self.iteration_count += AdvanceParameters(*command.parameters).action == Action.STEP
        return self._pool.exchange(command, rows)

    def describe_violations(self, feeder_indices: list[int]) -> list[ViolatedLimits]:
        return self._pool.describe_violations(feeder_indices) if feeder_indices else []

    def relax_limits(self, relaxations: Mapping[int, LimitRelaxation]) -> None:
        self._pool.relax_limits(relaxations)

    def observe_iteration(self, report: IterationReport) -> None:
        if self._observe:
            self._observe(replace(report, iteration=self.iteration_count))


@dataclass(frozen=True, slots=True)
class _DegradedCase:
    limits: EmergencyLimits
    network: TransmissionNetwork
    feeder_names: Sequence[str]
    feeder_bus_numbers: Sequence[int]
    pool: _RunCounter
    warm_start: bytes | None
    options: SolverOptions

    def solve_under_present_limits(self, *, tries_once: bool = False) -> MasterResult:
        return solve_two_stage(
            self.network,
            self.feeder_names,
            self.feeder_bus_numbers,
            self.pool,
            warm_start=self.warm_start,
            options=self.options,
            observe_iteration=self.pool.observe_iteration,
            tries_once=tries_once,
        )

    def solve_after_failure(self, failure: SolveError) -> MasterResult:
        """Solve the case that has raised ``failure`` under the normal limits. Raise it if no feeder is at fault."""
        search = self._create_search(self.network)
        with suppress(SolveError):
            if search.revise_limits(() if isinstance(failure, InfeasibleError) else range(len(self.feeder_names))):
                return self._solve_with_margins(search, self.options.least_violation_margin_scales)
        if not (indices := search.faulty_indices | search.relaxations.keys()):
            raise failure
        return self._solve_at_economic_voltages(indices)

    def _create_search(self, network: TransmissionNetwork) -> RelaxationSearch:
        problem = MasterProblem(network, self.options)
        iterate = CoupledIterate(problem, Attachment(network, self.feeder_names, self.feeder_bus_numbers), self.pool)
        return RelaxationSearch(iterate, self.limits, self.pool.observe_iteration)

    def _solve_with_margins(self, search: RelaxationSearch, margin_scales: Sequence[float]) -> MasterResult:
        """Try one run with each margin. Rounding other feeders' devices can put the least violation out of reach."""
        for search.margin_scale in margin_scales[:-1]:
            search.apply_relaxations(search.relaxations)
            with suppress(ConvergenceError):
                return self.solve_under_present_limits(tries_once=True)
            with suppress(ConvergenceError):
                search.revise_limits()
        search.margin_scale = margin_scales[-1]
        search.apply_relaxations(search.relaxations)
        return self.solve_under_present_limits(tries_once=True)

    def _solve_at_economic_voltages(self, indices: set[int]) -> MasterResult:
        """Take the least violation at the bus voltages that are optimal when the feeders ``indices`` have no limits.

        The least violation over all bus voltages is an extreme of the whole grid, where a solve may not converge.
        """
        optimum = self._solve_without_limits(indices)
        network = isolate_buses(self.network)
        voltage_pu, half_band_pu = optimum.solution.voltage_pu, self.options.economic_voltage_band_pu / 2
        buses = replace(
            network.buses, voltage_min_pu=voltage_pu - half_band_pu, voltage_max_pu=voltage_pu + half_band_pu
        )
        isolated, search = self._create_search(replace(network, buses=buses)), self._create_search(self.network)
        with suppress(ConvergenceError):  # The search in the whole network then continues from these limits.
            while isolated.revise_limits(indices):
                pass
        search.relaxations = isolated.relaxations
        case = replace(self, warm_start=optimum.warm_start)
        with suppress(ConvergenceError):
            return case._solve_with_margins(search, self.options.economic_margin_scales)
        with suppress(ConvergenceError):
            while search.revise_limits():
                pass
        search.apply_relaxations(search.relaxations)
        return case.solve_under_present_limits()

    def _solve_without_limits(self, indices: set[int]) -> MasterResult:
        """Add to ``indices`` each further feeder that the diagnosis names."""
        while True:
            self.pool.relax_limits(dict.fromkeys(indices, _UNLIMITED))
            try:
                return self.solve_under_present_limits()
            except InfeasibleError as error:
                others = {self.feeder_names.index(name) for name in error.violations if name}
                if others <= indices:
                    raise
                indices |= others
