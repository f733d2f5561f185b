"""How the two-stage loop reaches the feeders, and how a solve ends."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass
from enum import IntEnum, StrEnum
from functools import cached_property
from typing import Protocol

from tdopf.model.arrays import FloatArray
from tdopf.model.solution import SolveStatistics, TransmissionSolution
from tdopf.model.violations import ViolatedLimits


class Operation(IntEnum):
    START = 0  # Discard the iterate, initialize it and reply. Earlier requests no longer affect the feeder.
    ADVANCE = 2  # Take a step, solve the barrier problem, and reply with cost, gradient and Hessian.
    RESTART = 3  # Like START, but keep the saved solution, so earlier requests still affect the feeder.


@dataclass(frozen=True, slots=True)
class FeederCommand:
    """The part of a request that all feeders share."""

    operation: Operation
    barrier: float
    penalty: float
    parameters: tuple[float, ...]  # Defined by the operation; opaque to a pool.


class FeederStateLostError(Exception):
    """A pool cannot reproduce some feeder's iterate. It is ready for a START, which the loop sends next."""


class FeederPool(Protocol):
    """All feeders of one case.

    A feeder's state is a deterministic function of its conditions, its warm start and the requests since the last
    START, so a pool can rebuild it elsewhere by replaying those requests.
    """

    def exchange(self, command: FeederCommand, rows: FloatArray) -> FloatArray:
        """Apply ``command`` with ``rows[k]`` to feeder ``k``; return one reply row per feeder, in feeder order."""

    def describe_violations(self, feeder_indices: list[int]) -> list[ViolatedLimits]:
        """Return ``FeederSolver.describe_violations()`` of each listed feeder at its present iterate."""


class Coupling(StrEnum):
    """How much feeders solve between master steps; see journal/decisions/coupling.md."""

    DEFAULT = "default"
    EXACT = "exact"
    SINGLE_STEP = "single-step"


@dataclass(frozen=True, slots=True)
class StepDetails:
    """How the last step went, for the iteration log."""

    violation: float  # Of the feeders' limits.
    regularization: float  # Of the master's inertia correction.
    factorization_count: int  # The directions computed until one lay within the trust region.
    rejection_count: int  # The rounds whose replies rejected the step.
    worst_feeder_index: int | None  # Of the feeder with the largest residual.
    worst_feeder_residual: float


@dataclass(frozen=True, slots=True)
class IterationReport:
    """Progress after one master iteration. The observer may raise an exception to abandon the solve."""

    iteration: int
    barrier: float
    objective: float
    primal_residual: float
    dual_residual: float
    boundary_mismatch_pu: float
    step_length: float
    details: StepDetails


@dataclass(frozen=True)
class MasterResult:
    """A converged solve. Each feeder's setpoints are in the state that gave its last reply."""

    unpriced_solution: TransmissionSolution
    statistics: SolveStatistics
    warm_start: bytes  # For the next solve; still safe to pass after an outage or a model change.
    add_prices: Callable[[TransmissionSolution], TransmissionSolution]
    penalty: float = 0.0  # $/h, of the master's shed load and overloads. The objective omits it.
    feeder_windows_pu: FloatArray | None = None  # [(lowest, highest), feeder] bus voltage; see feeder/window.py.
    has_deferred_screening: bool = False  # ``SolveControl.defers_screening`` has omitted a screening.
    has_plain_start: bool = False  # It has also omitted the N-1 rows of the warm start, if that had any.

    @cached_property
    def solution(self) -> TransmissionSolution:
        """With prices, which cost as much as an iteration and which the feeders' finalization need not wait for."""
        return self.add_prices(self.unpriced_solution)


@dataclass(frozen=True, slots=True)
class IntermediateSolution:
    """A converged iterate after which the solve continues. The feeders have its state until its observer returns."""

    number: int  # From 1. It depends on neither the observer nor a loss of state.
    precedes_run: bool  # A further run follows. Otherwise this is the first solution, which may also be the last.
    has_deferred_screening: bool
    build_result: Callable[[], MasterResult]


@dataclass(frozen=True, slots=True)
class SolveControl:
    """How a caller with a deadline follows a solve. The solver itself reads no clock."""

    defers_screening: bool = False  # The first run converges before any outage is screened.
    # It gets the first solution, and the best one before each further run. It may raise an exception to end the solve.
    observe_solution: Callable[[IntermediateSolution], None] | None = None


NO_CONTROL = SolveControl()


class SolveError(Exception):
    """A solve that ended without an optimum. ``str(error)`` is the reason shown to the operator."""


class InfeasibleError(SolveError):
    """The limits cannot all hold. The message starts with "infeasible:"."""

    def __init__(self, reason: str, violations: Mapping[str, ViolatedLimits] | None = None) -> None:
        """``violations`` has the name of each feeder at fault, and the empty name for the transmission network."""
        super().__init__(reason)
        self.violations = violations or {}


class ConvergenceError(SolveError):
    """Every run stopped short of the tolerances. The message starts with "did not converge:"."""
