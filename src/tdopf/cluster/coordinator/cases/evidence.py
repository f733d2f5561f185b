"""What the feeders' own replies and checks show about the cause of a case that fails or stalls. No I/O."""

from collections import Counter
from collections.abc import Sequence
from math import inf
from typing import NamedTuple

import numpy as np

from tdopf.model.forecast import FeederOverrides
from tdopf.model.violations import ViolatedLimits
from tdopf.results.pipeline import FeederResult, VerificationError
from tdopf.solver.interface import InfeasibleError, IterationReport, SolveError

_STALL_ITERATION_COUNT = 40  # Without a new lowest barrier. A run that converges reaches one every few iterations.
_DOMINANT_SHARE = 0.75  # Of all iterations, in which one feeder has the largest residual,
_SIGNIFICANT_RESIDUAL = 1e-3  # and at least this one. Otherwise the stall is the master's.
# A feeder that another bus voltage would relieve is a cause with this relative excess, or this part of the largest.
_SIGNIFICANT_EXCESS, _SIGNIFICANT_EXCESS_RATIO = 0.05, 0.1
_DISTANT_POSITION_REASON = "from the stated setting, the region's own limits cannot be reached within the move limits"


class Causes(NamedTuple):
    """Feeder names."""

    certain: frozenset[str] = frozenset()  # Each fails by itself.
    probable: frozenset[str] = frozenset()  # Another feeder or the network may share the blame.
    reason: str | None = None  # For their operators, in place of the general one.
    involved: frozenset[str] = frozenset()  # They resist the others, and count if none of those contributes.


class DistantPositionError(SolveError):
    def __init__(self, message: str, feeder_names: frozenset[str]) -> None:
        super().__init__(message)
        self.feeder_names = feeder_names


class FeederEvidence:
    """The solver's thread records iterations, while the event loop reads them."""

    def __init__(self, feeder_names: Sequence[str]) -> None:
        self._feeder_names = feeder_names
        self._lowest_barrier = inf
        self._stall_count = 0  # The iterations since that barrier.
        self._failing_indices: list[int | None] = []  # Of each iteration: the feeder with the largest residual.
        self._rejected_names: frozenset[str] = frozenset()  # By the release check of the last solution.
        self._has_solution = False

    def record_iteration(self, report: IterationReport) -> None:
        self._stall_count = 0 if report.barrier < self._lowest_barrier else self._stall_count + 1
        self._lowest_barrier = min(self._lowest_barrier, report.barrier)
        is_significant = not report.details.worst_feeder_residual < _SIGNIFICANT_RESIDUAL
        self._failing_indices.append(report.details.worst_feeder_index if is_significant else None)

    def record_solution(self, results: Sequence[FeederResult]) -> None:
        self._rejected_names = frozenset(result.check.feeder for result in results if result.check.violations)
        self._has_solution |= not self._rejected_names

    def find_obstructing_feeder(self) -> str | None:
        """Return the feeder whose own residuals keep a case without any solution from making progress."""
        return (
            None if self._has_solution or self._stall_count < _STALL_ITERATION_COUNT else self._find_dominant_feeder()
        )

    def find_causes(self, error: Exception) -> Causes:
        if isinstance(error, DistantPositionError):
            return Causes(certain=error.feeder_names, reason=_DISTANT_POSITION_REASON)
        if isinstance(error, InfeasibleError):
            return _find_infeasible_feeders({name: limits for name, limits in error.violations.items() if name})
        if isinstance(error, VerificationError):
            return Causes(certain=self._rejected_names)
        name = self._find_dominant_feeder() if isinstance(error, SolveError) else None
        return Causes(probable=frozenset([name] if name else []))

    def _find_dominant_feeder(self) -> str | None:
        indices = self._failing_indices.copy()
        for index, count in Counter(indices).most_common(1):
            if index is not None and count >= _DOMINANT_SHARE * len(indices):
                return self._feeder_names[index]
        return None


def _find_infeasible_feeders(violations: dict[str, ViolatedLimits]) -> Causes:
    """A verdict also names the feeders whose limits only resist the cause, with an excess near zero."""
    certain = frozenset(name for name, limits in violations.items() if not limits.is_avoidable)
    excesses = {name: _measure_excess(limits) for name, limits in violations.items()}
    threshold = min(_SIGNIFICANT_EXCESS, _SIGNIFICANT_EXCESS_RATIO * max(excesses.values(), default=0.0))
    probable = frozenset(name for name, excess in excesses.items() if excess >= threshold) - certain
    return Causes(certain, probable, involved=frozenset(violations) - certain - probable)


def _measure_excess(limits: ViolatedLimits) -> float:
    scale = np.maximum(abs(limits.value), abs(limits.bound))
    return float(
        np.divide(abs(limits.value - limits.bound), scale, np.zeros_like(scale), where=scale > 0).max(initial=0.0)
    )


def are_overrides_equal(first: FeederOverrides, second: FeederOverrides) -> bool:
    """Return whether both give the feeder the same binding interval. A missing column equals one of only NaN."""
    columns = [
        {name: values for name, values in each.columns.items() if not np.isnan(values).all()}
        for each in (first, second)
    ]
    limit_rows = [[repr(row._replace(row_index=0)) for row in each.limit_rows] for each in (first, second)]
    return (
        limit_rows[0] == limit_rows[1]
        and columns[0].keys() == columns[1].keys()
        and all(np.array_equal(values, columns[1][name], equal_nan=True) for name, values in columns[0].items())
    )
