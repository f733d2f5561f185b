"""What the feeders' own replies and checks show about the cause of a case that fails or stalls. No I/O."""

from collections import Counter
from collections.abc import Collection, Sequence
from math import inf, nan
from typing import NamedTuple

import numpy as np

from tdopf.model.forecast import FeederOverrides
from tdopf.model.violations import ViolatedLimits
from tdopf.results.pipeline import FeederResult, VerificationError
from tdopf.solver.interface import InfeasibleError, IterationReport, SolveError

_STALL_ITERATION_COUNT = 40  # Without a new lowest barrier. A run that converges reaches one every few iterations.
_DOMINANT_SHARE = 0.75  # Of all iterations, in which a few feeders have the largest residual,
_MIN_FEEDER_SHARE = 0.1  # each of them in this part,
_SIGNIFICANT_RESIDUAL = 1e-3  # and at least this one. Otherwise the stall is the master's.
# A feeder that another bus voltage would relieve is a cause with this relative excess, or this part of the largest.
_SIGNIFICANT_EXCESS, _SIGNIFICANT_EXCESS_RATIO = 0.05, 0.1
_DISTANT_POSITION_REASON = (
    "from the stated setting or hold, the region's own limits cannot be reached within the move limits"
)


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


class ObstructionError(SolveError):
    """An attempt is abandoned for the rows of ``feeder_names`` or, if that is empty, for all contributions."""

    def __init__(self, message: str, feeder_names: frozenset[str] = frozenset()) -> None:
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
        self._bus_voltages_pu: dict[str, float] = {}  # By feeder, in the first solution.
        self.has_solution = False

    def record_iteration(self, report: IterationReport) -> None:
        self._stall_count = 0 if report.barrier < self._lowest_barrier else self._stall_count + 1
        self._lowest_barrier = min(self._lowest_barrier, report.barrier)
        is_significant = not report.details.worst_feeder_residual < _SIGNIFICANT_RESIDUAL
        self._failing_indices.append(report.details.worst_feeder_index if is_significant else None)

    def record_solution(self, results: Sequence[FeederResult]) -> None:
        self._rejected_names = frozenset(result.check.feeder for result in results if result.check.violations)
        if not (self.has_solution or self._rejected_names):
            checks = [result.check for result in results]
            self._bus_voltages_pu = {each.feeder: each.totals.bus_voltage_pu for each in checks if each.totals}
            self.has_solution = True

    def get_bus_voltage(self, feeder_name: str) -> float:
        """Return that of the first solution, in pu; NaN without one."""
        return self._bus_voltages_pu.get(feeder_name, nan)

    @property
    def iteration_count(self) -> int:
        return len(self._failing_indices)

    def find_obstructing_feeders(self) -> frozenset[str]:
        """Return the feeders whose own residuals keep a case without any solution from making progress."""
        is_stalled = not self.has_solution and self._stall_count >= _STALL_ITERATION_COUNT
        return self._find_dominant_feeders() if is_stalled else frozenset()

    def compute_residual_share(self, feeder_names: Collection[str]) -> float:
        """Return the fraction of iterations in which one of ``feeder_names`` has the largest residual."""
        return sum(share for name, share in self._compute_shares().items() if name in feeder_names)

    def find_causes(self, error: Exception) -> Causes:
        if isinstance(error, DistantPositionError):
            return Causes(certain=error.feeder_names, reason=_DISTANT_POSITION_REASON)
        if isinstance(error, InfeasibleError):
            return _find_infeasible_feeders({name: limits for name, limits in error.violations.items() if name})
        if isinstance(error, VerificationError):
            return Causes(certain=self._rejected_names)
        if isinstance(error, ObstructionError):
            return Causes(probable=error.feeder_names)
        return Causes(probable=self._find_dominant_feeders() if isinstance(error, SolveError) else frozenset())

    def _find_dominant_feeders(self) -> frozenset[str]:
        shares = {name: share for name, share in self._compute_shares().items() if share >= _MIN_FEEDER_SHARE}
        return frozenset(shares if sum(shares.values()) >= _DOMINANT_SHARE else ())

    def _compute_shares(self) -> dict[str, float]:
        indices = self._failing_indices.copy()
        counts = Counter(index for index in indices if index is not None)
        return {self._feeder_names[index]: count / len(indices) for index, count in counts.items()}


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
