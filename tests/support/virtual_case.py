"""Solves a case with the real solver under a deadline, on a virtual clock on which each step has a fixed duration."""

import asyncio
import queue
import threading
from dataclasses import dataclass, replace
from functools import partial
from math import inf
from typing import NamedTuple

from tdopf.formats.forecast.initial_state import resolve_initial_state
from tdopf.local.solve import _Executor, _run_to_completion
from tdopf.results.lifecycle import CaseIdentity
from tdopf.results.look_ahead.policy import CaseOutcome, execute_case
from tdopf.results.look_ahead.time_budget import TimeBudget
from tdopf.results.screening import SerialScreeningPool
from tests.support.simulated_cluster import run_in_virtual_time

FORECAST_DIGEST = "forecast"
_THREAD = threading.local()


@dataclass(frozen=True)
class StepSeconds:
    iteration: float = 1.0
    screening: float = 3.0
    capture: float = 1.0
    verification: float = 1.0
    reduction: float = 2.0
    plan_iteration: float = 0.5


class TimedOutcome(NamedTuple):
    outcome: CaseOutcome
    seconds: float
    solve_count: int
    late_plan: object

    @property
    def summary(self):
        return self.outcome.result.summary

    @property
    def files(self):
        return self.outcome.result.files


async def run_in_lockstep(function):
    """Call ``function`` on a thread, during which the clock stands still except within ``await_on_loop``."""
    requests, replies = queue.SimpleQueue(), queue.SimpleQueue()

    def call_function():
        _THREAD.queues = requests, replies
        try:
            requests.put(("return", function()))
        except BaseException as error:
            requests.put(("raise", error))

    threading.Thread(target=call_function, daemon=True).start()
    while (request := requests.get())[0] == "await":
        try:
            replies.put((await request[1](), None))
        except BaseException as error:
            replies.put((None, error))
    if request[0] == "raise":
        raise request[1]
    return request[1]


def await_on_loop(create_coroutine):
    requests, replies = _THREAD.queues
    requests.put(("await", create_coroutine))
    value, error = replies.get()
    if error:
        raise error
    return value


def spend_time(seconds):
    await_on_loop(partial(asyncio.sleep, seconds))


class _TimedScreeningPool(SerialScreeningPool):
    def __init__(self, seconds):
        super().__init__()
        self._seconds = seconds

    def screen_outages(self, *arguments):
        spend_time(self._seconds)
        return super().screen_outages(*arguments)


class _TimedSolution:
    def __init__(self, solution, seconds):
        self.solved, self._solution, self._seconds = solution.solved, solution, seconds

    async def verify_result(self, case):
        await asyncio.sleep(self._seconds)
        return await run_in_lockstep(lambda: _run_to_completion(self._solution.verify_result(case)))


class _TimedExecutor(_Executor):
    def __init__(self, solver, steps, intercept_iteration):
        def observe_iteration(report):
            spend_time(steps.iteration)
            intercept_iteration(self.solve_count, report)

        super().__init__(solver, observe_iteration)
        self._steps, self.solve_count = steps, 0

    async def reduce_feeders(self, *arguments):
        await asyncio.sleep(self._steps.reduction)
        return await super().reduce_feeders(*arguments)

    async def compute_plan(self, function):
        check_continuation = partial(spend_time, self._steps.plan_iteration)
        return await run_in_lockstep(partial(function, self._solver.screening_pool, check_continuation))

    async def solve_case(self, case, observe_point, **options):
        async def capture_solution(point):
            await asyncio.sleep(self._steps.capture)
            return _TimedSolution(await point.capture_solution(), self._steps.verification)

        async def observe_on_loop(point):
            return await_on_loop(
                lambda: observe_point(replace(point, capture_solution=partial(capture_solution, point)))
            )

        self.solve_count += 1
        await run_in_lockstep(partial(_run_to_completion, super().solve_case(case, observe_on_loop, **options)))


def solve_until_deadline(
    solver,
    forecast,
    deadline_seconds=inf,
    steps=StepSeconds(),
    start_count=0,
    intercept_iteration=lambda *_: None,
    preemption_seconds=None,
):
    """Solve from the state of the ``LocalSolver``, which stays as it is. The outcome may be after the deadline."""

    async def execute_timed_case():
        state = resolve_initial_state(solver.index, solver.initial_state) if solver.initial_state else None
        identity, budget = CaseIdentity("", FORECAST_DIGEST, None), TimeBudget(0.0, deadline_seconds, start_count)
        if preemption_seconds is not None:
            asyncio.get_running_loop().call_later(preemption_seconds, budget.preemption.set)
        outcome = await execute_case(executor, solver.index, forecast, state, identity, solver.plan_state, budget)
        return TimedOutcome(outcome, asyncio.get_running_loop().time(), executor.solve_count, executor.late_plan)

    executor, own_pool = _TimedExecutor(solver, steps, intercept_iteration), solver.screening_pool
    solver.screening_pool = _TimedScreeningPool(steps.screening)
    try:
        return run_in_virtual_time(execute_timed_case())
    finally:
        solver.screening_pool = own_pool
