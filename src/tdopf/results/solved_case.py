"""The solution of a case, before its result is assembled."""

from collections.abc import Sequence
from dataclasses import dataclass

from tdopf.results.pipeline import FeederResult
from tdopf.solver.interface import MasterResult


@dataclass(frozen=True, slots=True)
class SolvedCase:
    master: MasterResult
    feeder_results: Sequence[FeederResult]
