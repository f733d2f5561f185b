"""A verified solve on one machine."""

import itertools
import time
from collections.abc import Callable, Coroutine
from contextlib import suppress
from copy import copy
from dataclasses import dataclass, replace
from datetime import datetime
from functools import cached_property, partial
from typing import Any, TypeVar

from tdopf.cpu import count_cores
from tdopf.formats.forecast.initial_state import resolve_initial_state
from tdopf.local.pool import LocalPool, ProcessLostError
from tdopf.local.screening import LocalScreeningPool
from tdopf.model.arrays import FloatArray
from tdopf.model.element_index import GridIndex, index_grid
from tdopf.model.forecast import Forecast, OverrideTable, create_empty_forecast
from tdopf.model.forecast_time import parse_time
from tdopf.model.grid import Grid
from tdopf.results.case_executor import LatePlan, PlanComputation, PointObserver, SolvePoint, SolveStoppedError
from tdopf.results.lifecycle import Case, CaseIdentity, ProgressObserver, derive_initial_state, record_elapsed_time
from tdopf.results.look_ahead.plan_job import PlanState
from tdopf.results.look_ahead.policy import execute_case
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.pipeline import TransmissionResult, load_result_kernels
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import IntermediateSolution, IterationReport, MasterResult, SolveControl
from tdopf.solver.options import DEFAULT_OPTIONS, SolverOptions
from tdopf.solver.warmup import load_kernels

T = TypeVar("T")


class LocalSolver(LocalPool):
    """Solves consecutive forecasts of one grid as the cluster does: each starts from the last verified result."""

    def __init__(
        self,
        grid: Grid,
        process_count: int | None = None,
        initial_state: bytes | None = None,
        options: SolverOptions = DEFAULT_OPTIONS,
    ) -> None:
        if grid.feeders:
            load_kernels()
            load_result_kernels()
        super().__init__(grid, process_count, options)
        self._grid = grid
        self.screening_pool = LocalScreeningPool(process_count or count_cores())
        self.solve_ids = itertools.count(1)
        self.warm_start: bytes | None = None  # Set it to None to make the next solve cold.
        self.plan_state: PlanState | None = None
        self._late_plan: LatePlan | None = None  # Of the last result.
        self.initial_state = initial_state  # Set it to None to make the next case independent of the last result.
        self._origin_time: datetime | None = None  # The forecast time of the last result.

    @cached_property
    def index(self) -> GridIndex:
        return index_grid(self._grid)

    def solve_forecast(
        self,
        forecast: Forecast | None,
        *,
        model_digest: str = "",
        forecast_digest: str = "",
        forecast_time: str | None = None,
        observe_iteration: Callable[[IterationReport], None] | None = None,
    ) -> dict[str, bytes]:
        """Return the verified result's files, or raise ``SolveError`` and leave the next case unaffected."""
        header = self._grid.header
        identity = CaseIdentity(model_digest, forecast_digest, forecast_time)
        case_time = parse_time(forecast_time) if forecast_time else None
        initial_state = record_elapsed_time(header.settings, self.initial_state, self._origin_time, case_time)
        state = resolve_initial_state(self.index, initial_state) if initial_state else None
        forecast, executor = forecast or create_empty_forecast(header), _Executor(self, observe_iteration)
        self.prepare_next_plan()
        previous = self.plan_state if self.warm_start else None
        outcome = _run_to_completion(
            execute_case(executor, self.index, forecast, state, identity, previous, TimeBudget())
        )
        files, solution = outcome.result.files, outcome.result.solution
        self.broadcast_call("adopt_warm_starts", solution.solve_id)
        self.warm_start, self.plan_state = solution.solved.master.warm_start, outcome.plan_state
        self.initial_state = derive_initial_state(header.settings, files)
        self._origin_time, self._late_plan = case_time, executor.late_plan
        return files

    def prepare_next_plan(self) -> None:
        """Do what a cluster does between two forecasts. Otherwise the next ``solve_forecast`` begins with it."""
        plan, state = self._late_plan, self.plan_state
        if plan and state and self.warm_start and plan.replaced == state.warm_start:
            self.plan_state = replace(state, warm_start=_run_to_completion(plan.finish()) or plan.replaced)
        self._late_plan = None


@dataclass(frozen=True, slots=True)
class _Result:
    summary: dict[str, Any]
    files: dict[str, bytes]
    solution: "_Solution"


@dataclass(frozen=True)
class _Solution:
    case: Case
    solved: SolvedCase
    node_parts: list[bytes]
    solve_id: int
    solve_seconds: float

    @cached_property
    def _transmission(self) -> TransmissionResult:
        return self.case.finalize_transmission(self.solved.master)

    async def verify_result(self, case: Case) -> _Result:
        solved = self.solved
        result = case.assemble_result(solved.master, self._transmission, solved.feeder_results, self.solve_seconds)
        return _Result(result.summary, result.join_files(self.node_parts), self)


class _Executor:
    """The ``CaseExecutor`` of one case. Its coroutines never suspend."""

    def __init__(self, solver: LocalSolver, observe_iteration: Callable[[IterationReport], None] | None) -> None:
        self._solver, self._observe_iteration, self._start_time = solver, observe_iteration, time.perf_counter()
        self._solve_ids: list[int] = []  # Of the solutions so far.
        self.late_plan: LatePlan | None = None

    async def compute(self, function: Callable[[], T]) -> T:
        return function()

    def is_interruption(self, error: Exception) -> bool:
        return isinstance(error, ProcessLostError)

    def start_planning(self) -> None:
        pass

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> list[ReducedFeeder]:
        return self._solver.call_shards("reduce_feeders", list(zip(overrides, bus_voltage_pu.tolist(), strict=True)))

    async def compute_plan(self, function: PlanComputation[T]) -> T:
        return function(self._solver.screening_pool, lambda: None)

    def finish_plan_later(self, plan: LatePlan) -> None:
        self.late_plan = plan

    async def take_late_warm_start(self, replaced: bytes | None) -> None:
        return None

    async def solve_case(
        self,
        case: Case,
        observe_point: PointObserver[_Result],
        *,
        defers_screening: bool,
        is_cold: bool = False,
        permits_reduction: bool = False,
        observe_progress: ProgressObserver | None = None,
    ) -> None:
        solver, case = self._solver, case.attach_screening_pool(self._solver.screening_pool)

        def report_solution(each: IntermediateSolution) -> None:
            capture = partial(self._capture_solution, case, each.build_result)
            point = SolvePoint(each.number, each.precedes_run, each.has_deferred_screening, capture)
            if _run_to_completion(observe_point(point)):
                raise SolveStoppedError

        solver.call_shards("begin_case", case.forecast.feeders)
        control, warm_start = SolveControl(defers_screening, report_solution), None if is_cold else solver.warm_start
        with suppress(SolveStoppedError):
            arguments = self._observe_iteration, solver.options, control, observe_progress
            master = case.solve_master(solver, warm_start, *arguments)
            capture = partial(self._capture_solution, case, lambda: master)
            await observe_point(SolvePoint(None, False, master.has_deferred_screening, capture))

    async def _capture_solution(self, case: Case, build_result: Callable[[], MasterResult]) -> _Solution:
        solver, master, solve_seconds = self._solver, build_result(), time.perf_counter() - self._start_time
        self._solve_ids.append(solve_id := next(solver.solve_ids))
        arguments = case.forecast.transmission.base_mva, solve_id, self._solve_ids
        finalized = solver.call_shards("finalize_case", case.get_bus_voltages(master), *arguments)
        _ = master.solution  # The prices need the master's state, which a solve that continues will change.
        solved, node_parts = SolvedCase(master, [result for result, _ in finalized]), [part for _, part in finalized]
        return _Solution(replace(case, screening=copy(case.screening)), solved, node_parts, solve_id, solve_seconds)


def _run_to_completion(coroutine: Coroutine[None, None, T]) -> T:
    """Run a coroutine that never suspends. It needs no event loop, so the caller may be in one."""
    try:
        coroutine.send(None)
    except StopIteration as stop:
        value: T = stop.value
        return value
    raise RuntimeError("coroutine has suspended")


def solve_grid(
    grid: Grid,
    forecast: Forecast | None,
    *,
    process_count: int | None = None,
    initial_state: bytes | None = None,
    options: SolverOptions = DEFAULT_OPTIONS,
    **arguments: Any,
) -> dict[str, bytes]:
    """Solve one forecast from a cold start; ``arguments`` are those of ``LocalSolver.solve_forecast``."""
    with LocalSolver(grid, process_count, initial_state, options) as solver:
        return solver.solve_forecast(forecast, **arguments)
