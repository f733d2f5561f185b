"""The record of a solve: its counters, and the outcome of every run and search. A result lists it as ``solve_path``."""

from collections.abc import Callable
from dataclasses import dataclass, field
from enum import StrEnum, auto
from typing import NamedTuple, TypeVar

from tdopf.solver.interface import FeederStateLostError

T = TypeVar("T")


class Outcome(StrEnum):
    CONVERGED = auto()
    REJECTED = auto()  # A warm start is too distant, or a search has found nothing better than the saved solution.
    FAILED = auto()
    FEASIBLE = auto()
    INFEASIBLE = auto()
    ROWS_ADDED = auto()  # A screening pass has extended the problem.
    STATE_LOST = auto()  # The pool lost a feeder's iterate.


class PathEntry(NamedTuple):
    stage: str
    outcome: Outcome
    iteration_count: int

    def __str__(self) -> str:
        return f"{self.stage}:{self.outcome}:{self.iteration_count}"


@dataclass(slots=True)
class SolvePath:
    """Every iterate of one case shares this, so the entries' iterations add up to ``iteration_count``."""

    entries: list[PathEntry] = field(default_factory=list)
    iteration_count: int = 0
    round_count: int = 0
    is_cut_short: bool = False  # The search budget has omitted or interrupted a search.
    lost_iteration_count: int = 0  # Of the stages that were repeated after a loss of state.
    solution_count: int = 0  # Of the intermediate solutions, without those of such stages.

    @property
    def effective_iteration_count(self) -> int:
        """The count that the solve would have without any loss of state."""
        return self.iteration_count - self.lost_iteration_count

    def record_stage(self, stage: str, outcome: Outcome) -> Outcome:
        """Append an entry with the iterations since the previous one, and return ``outcome``."""
        recorded_count = sum(entry.iteration_count for entry in self.entries)
        self.entries.append(PathEntry(stage, outcome, self.iteration_count - recorded_count))
        return outcome

    def repeat_after_state_loss(self, stage: str, execute_stage: Callable[[], T]) -> T:
        """Return the value of ``execute_stage``, which begins with a START. The pool limits the number of losses."""
        initial_count, solution_count = self.effective_iteration_count, self.solution_count
        while True:
            try:
                return execute_stage()
            except FeederStateLostError:
                self.record_stage(stage, Outcome.STATE_LOST)
                self.lost_iteration_count = self.iteration_count - initial_count
                self.solution_count = solution_count
