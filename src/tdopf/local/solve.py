"""A verified solve on one machine."""

import itertools
import time
from collections.abc import Callable, Coroutine
from contextlib import nullcontext
from dataclasses import replace
from datetime import datetime
from functools import cached_property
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
from tdopf.results.lifecycle import Case, CaseIdentity, derive_initial_state, record_elapsed_time
from tdopf.results.look_ahead.policy import (
    LatePlan,
    PathObserver,
    PlanState,
    choose_preliminary_options,
    execute_case,
)
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.pipeline import load_result_kernels
from tdopf.results.screening import ScreeningPool
from tdopf.results.solved_case import SolvedCase
from tdopf.solver.interface import IterationReport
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
        self.plan_state = _run_to_completion(
            execute_case(executor, self.index, forecast, state, identity, previous, TimeBudget())
        )
        self.broadcast_call("adopt_warm_starts", executor.solve_id)
        self.warm_start, self.initial_state = executor.warm_start, derive_initial_state(header.settings, executor.files)
        self._origin_time, self._late_plan = case_time, executor.late_plan
        return executor.files

    def prepare_next_plan(self) -> None:
        """Do what a cluster does between two forecasts. Otherwise the next ``solve_forecast`` begins with it."""
        plan, state = self._late_plan, self.plan_state
        if plan and state and self.warm_start and plan.replaced == state.warm_start:
            self.plan_state = replace(state, warm_start=plan.finish(self.screening_pool, lambda: None) or plan.replaced)
        self._late_plan = None


class _Executor:
    """The ``CaseExecutor`` of one case. Its coroutines never suspend."""

    def __init__(self, solver: LocalSolver, observe_iteration: Callable[[IterationReport], None] | None) -> None:
        self._solver, self._observe_iteration, self._start_time = solver, observe_iteration, time.perf_counter()
        self.screening_pool: ScreeningPool = solver.screening_pool
        self.late_plan: LatePlan | None = None
        # Of the last call of solve_binding.
        self.solve_id = 0
        self.warm_start: bytes | None = None
        self.files: dict[str, bytes] = {}

    async def compute(self, function: Callable[[], T]) -> T:
        return function()

    def start_planning(self) -> None:
        pass

    def limit_time(self, seconds: float) -> nullcontext[None]:
        return nullcontext()

    def check_continuation(self) -> None:
        pass

    def is_interruption(self, error: Exception) -> bool:
        return isinstance(error, ProcessLostError)

    def finish_plan_later(self, plan: LatePlan) -> None:
        self.late_plan = plan

    async def take_late_warm_start(self, replaced: bytes | None) -> None:
        return None

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> list[ReducedFeeder]:
        return self._solver.call_shards("reduce_feeders", list(zip(overrides, bus_voltage_pu.tolist(), strict=True)))

    async def solve_preliminary(self, case: Case, observe_path: PathObserver) -> SolvedCase:
        options = choose_preliminary_options(self._solver.options)
        return self._solve_case(case.attach_screening_pool(self.screening_pool), options, None, observe_path)[0]

    async def solve_binding(self, case: Case, observe_path: PathObserver | None) -> SolvedCase:
        case = case.attach_screening_pool(self.screening_pool)
        solved, node_parts, solve_seconds = self._solve_case(
            case, self._solver.options, self._observe_iteration, observe_path
        )
        transmission = case.finalize_transmission(solved.master)
        result = case.assemble_result(solved.master, transmission, solved.feeder_results, solve_seconds)
        self.warm_start, self.files = solved.master.warm_start, result.join_files(node_parts)
        return solved

    def _solve_case(
        self,
        case: Case,
        options: SolverOptions,
        observe_iteration: Callable[[IterationReport], None] | None,
        observe_path: PathObserver | None,
    ) -> tuple[SolvedCase, list[bytes], float]:
        """Return the solution, the feeders' node parts, and the seconds until the master had converged."""
        solver, self.solve_id = self._solver, next(self._solver.solve_ids)
        solver.call_shards("begin_case", case.forecast.feeders)
        master = case.solve_master(solver, solver.warm_start, observe_iteration, options, observe_path)
        solve_seconds = time.perf_counter() - self._start_time
        base_mva = case.forecast.transmission.base_mva
        finalized = solver.call_shards("finalize_case", case.get_bus_voltages(master), base_mva, self.solve_id)
        return SolvedCase(master, [result for result, _ in finalized]), [part for _, part in finalized], solve_seconds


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
