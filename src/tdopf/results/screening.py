"""The screening of an operating point together with the release check of its states, in one process or in a pool."""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple, Protocol

from tdopf.model.contingency import OperatingPoint, list_outage_indices
from tdopf.model.minimal import build_minimal_network
from tdopf.model.screening import ScreeningFindings, ScreeningQuery, merge_findings
from tdopf.solver.contingency.screening import OutageScreener, load_screening_kernels
from tdopf.solver.transmission_only import solve_transmission
from tdopf.verification.outages.states import OutageVerifier, StateFindings, merge_state_findings


class Screening(NamedTuple):
    findings: ScreeningFindings
    states: StateFindings | None  # None unless the states were checked.


class ScreeningPool(Protocol):
    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, is_checked: bool) -> Screening:
        """Return the result of ``PointScreener``, however the outages are divided."""


class PointScreener:
    def __init__(self, point: OperatingPoint) -> None:
        self._point, self._screener = point, OutageScreener(point)

    @cached_property
    def _verifier(self) -> OutageVerifier:
        return OutageVerifier(self._point)

    def screen_outages(self, query: ScreeningQuery, is_checked: bool) -> Screening:
        *_, screening = self.iterate_screening(query, is_checked)
        assert screening
        return screening

    def iterate_screening(self, query: ScreeningQuery, is_checked: bool) -> Iterator[Screening | None]:
        """See ``OutageScreener.iterate_screening``."""
        check = self._verifier.start_check(query) if is_checked else None
        for findings in self._screener.iterate_screening(query, check.check_states if check else None):
            yield Screening(findings, check.get_result() if check else None) if findings else None


class SerialScreeningPool:
    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, is_checked: bool) -> Screening:
        return PointScreener(point).screen_outages(query, is_checked)


def merge_screenings(query: ScreeningQuery, parts: Sequence[Screening]) -> Screening:
    """Return the screening of ``query`` from those of its shards."""
    states = [part.states for part in parts if part.states]
    findings = merge_findings(query, [part.findings for part in parts])
    return Screening(findings, merge_state_findings(states) if states else None)


def load_checked_screening_kernels() -> None:
    """Compile or load the kernels, which would otherwise block a process during its first screening."""
    load_screening_kernels()
    network = build_minimal_network()
    point = OperatingPoint(network, solve_transmission(network).solution)
    PointScreener(point).screen_outages(ScreeningQuery(list_outage_indices(network)), is_checked=True)
