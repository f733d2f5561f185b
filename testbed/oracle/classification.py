"""How a published result relates to the local minima that Ipopt finds."""

import math
from contextlib import suppress
from dataclasses import dataclass
from enum import StrEnum

from testbed.oracle.local_minimum import solve_adjacent_regions
from testbed.oracle.monolithic import IpoptError, MonolithicResult, solve_monolithic


class Verdict(StrEnum):
    SAME = "Ipopt's minimum"
    CHEAPER = "another local minimum, cheaper"
    DEARER = "another local minimum, dearer"
    UNCOMPARED = "a local minimum; Ipopt's cold start fails"
    NOT_MINIMAL = "not a local minimum"


@dataclass(frozen=True)
class Classification:
    verdict: Verdict
    reference: MonolithicResult  # From a cold start if the verdict is SAME, and otherwise from the published result.
    cold_start_gap: float  # Against Ipopt's cold start; NaN if that fails.


def classify_solution(solution, problem, compute_gap, tolerance, pricings=None):
    """``compute_gap(result)`` is the cost of ``solution`` minus that of Ipopt's ``result``, over the latter.

    ``problem`` is the value of ``resolve_forecast``. Raise ``IpoptError`` if Ipopt fails from ``solution``.
    """
    gap = math.nan
    with suppress(IpoptError):
        gap = compute_gap(reference := solve_monolithic(*problem, pricings=pricings))
        if abs(gap) <= tolerance:
            return Classification(Verdict.SAME, reference, gap)
    reference = max(solve_adjacent_regions(solution, *problem, pricings), key=compute_gap)
    verdict = Verdict.UNCOMPARED if math.isnan(gap) else Verdict.CHEAPER if gap < 0 else Verdict.DEARER
    return Classification(verdict if abs(compute_gap(reference)) <= tolerance else Verdict.NOT_MINIMAL, reference, gap)
