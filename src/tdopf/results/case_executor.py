"""What the order of a case's work needs from the processes that do it, on one machine or in a cluster."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, Protocol, TypeVar

from tdopf.model.arrays import FloatArray
from tdopf.model.forecast import OverrideTable
from tdopf.results.lifecycle import Case, ProgressObserver
from tdopf.results.look_ahead.reduction import ReducedFeeder
from tdopf.results.screening import ScreeningPool
from tdopf.results.solved_case import SolvedCase

T = TypeVar("T")


class VerifiedResult(Protocol):
    """It has passed the release check, and lacks only its publication."""

    @property
    def summary(self) -> Mapping[str, Any]: ...


Result_co = TypeVar("Result_co", bound=VerifiedResult, covariant=True)


class Solution(Protocol[Result_co]):
    """A converged dispatch that no longer depends on the state of its solve."""

    @property
    def solved(self) -> SolvedCase: ...

    async def verify_result(self, case: Case) -> Result_co:
        """Raise ``VerificationError`` unless it passes. ``case`` may have other warnings and another stop point."""


@dataclass(frozen=True, slots=True)
class SolvePoint(Generic[Result_co]):
    """An ``IntermediateSolution``, or the end of a solve. The solve waits until its observer returns."""

    number: int | None  # None at the end.
    precedes_run: bool
    has_deferred_screening: bool
    capture_solution: Callable[[], Awaitable[Solution[Result_co]]]


# It returns whether to stop the solve.
PointObserver = Callable[[SolvePoint[Result_co]], Coroutine[Any, Any, bool]]
# It screens with that pool, and calls the second argument between iterations, which raises an exception to end it.
PlanComputation = Callable[[ScreeningPool, Callable[[], None]], T]


class SolveStoppedError(Exception):
    """Ends a solve for which an observer of its points or of its progress has asked."""


@dataclass(frozen=True, slots=True)
class LatePlan:
    """The part of a plan that follows its case, and only improves the next plan's warm start."""

    replaced: bytes | None  # The warm start in its case's ``PlanState``. A case with another one ignores this plan.
    finish: Callable[[], Coroutine[Any, Any, bytes | None]]  # It returns the new warm start.
    running: asyncio.Future[Any] | None = None  # What ``finish`` waits for. It must not outlive that.


class CaseExecutor(Protocol[Result_co]):
    """Runs the steps of one case. Cancelling a step ends its work."""

    async def compute(self, function: Callable[[], T]) -> T:
        """Call ``function``, which may block."""

    async def solve_case(
        self,
        case: Case,
        observe_point: PointObserver[Result_co],
        *,
        defers_screening: bool,
        is_cold: bool = False,
        permits_reduction: bool = False,
        observe_progress: ProgressObserver | None = None,
    ) -> None:
        """Solve ``case`` cold or from the last published result, or raise ``SolveError``. No two may overlap.

        With ``permits_reduction``, ``observe_point`` may call ``reduce_feeders`` at any point before the end.
        """

    def is_interruption(self, error: Exception) -> bool:
        """Return whether ``error`` must end this start of the case, and not only cost it its plan."""

    def start_planning(self) -> None:
        """Count the time until the next ``solve_case`` as the plan's."""

    async def reduce_feeders(self, overrides: OverrideTable, bus_voltage_pu: FloatArray) -> Sequence[ReducedFeeder]:
        """This changes no feeder's state. It overlaps a solve only as ``solve_case`` permits."""

    async def compute_plan(self, function: PlanComputation[T]) -> T:
        """This may overlap a solve, and may outlast the case as part of a ``LatePlan``."""

    def finish_plan_later(self, plan: LatePlan) -> None:
        """Finish ``plan`` once this case is published, if there is a next case to gain from it."""

    async def take_late_warm_start(self, replaced: bytes | None) -> bytes | None:
        """Wait for the plan of an earlier ``finish_plan_later``, if there is one with that ``replaced``."""
