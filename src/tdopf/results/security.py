"""The screenings of one case under ``[security]``: those of the master's passes, and that of its result."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from tdopf.model.arrays import IntegerArray
from tdopf.model.contingency import OperatingPoint, create_operating_point
from tdopf.model.forecast import Forecast
from tdopf.model.grid import GridHeader
from tdopf.model.ramps import remove_ramp_limits
from tdopf.model.result import Tables
from tdopf.model.screening import ScreeningFindings, ScreeningQuery
from tdopf.model.security import SecurityPolicy, SecurityRows, apply_post_outage_limits, select_outages
from tdopf.model.solution import TransmissionSolution
from tdopf.results.screening import Screening, ScreeningPool
from tdopf.results.warnings import describe_insecurity
from tdopf.verification.findings import Findings, Violation
from tdopf.verification.grid import TransmissionCheck
from tdopf.verification.outages.claim import (
    CheckedScreening,
    check_coverage,
    confirm_security_report,
    create_security_report,
    describe_rejected_states,
    list_watched_pairs,
    read_security_report,
)
from tdopf.verification.outages.report import SecuritySummary, build_security_tables, summarize_security
from tdopf.verification.outages.states import OutageVerifier

_NO_PAIRS = np.zeros((0, 2), np.int64)
_NO_ROWS = SecurityRows(_NO_PAIRS, np.zeros(0), _NO_PAIRS, np.zeros(0))


@dataclass(frozen=True, slots=True)
class SecurityCheck:
    violations: tuple[Violation, ...]
    summary: SecuritySummary | None = None  # None if there are violations.
    warnings: tuple[str, ...] = ()

    def add_to_check(self, check: TransmissionCheck) -> TransmissionCheck:
        return replace(check, violations=(*check.violations, *self.violations), security=self.summary)


class CaseScreening:
    """A ``SecurityTask``."""

    def __init__(self, header: GridHeader, forecast: Forecast, policy: SecurityPolicy, pool: ScreeningPool) -> None:
        self.policy, self._header, self._pool = policy, header, pool
        self._network = apply_post_outage_limits(remove_ramp_limits(forecast), policy)
        self.outages: IntegerArray = np.flatnonzero(np.append(*select_outages(self._network, policy)))
        self._last_checked: tuple[ScreeningQuery, Screening] | None = None

    def create_point(self, solution: TransmissionSolution) -> OperatingPoint:
        if solution.shed_mva is not None:  # Only the published solution includes the load of de-energised buses.
            solution = replace(solution, shed_mva=np.where(self._network.buses.in_service, solution.shed_mva, 0))
        return create_operating_point(self._header, self._network, replace(solution, prices=None, security_rows=None))

    def screen_outages(self, point: OperatingPoint, query: ScreeningQuery, *, may_be_final: bool) -> ScreeningFindings:
        screening = self._pool.screen_outages(point, replace(query, is_coarse=not may_be_final), may_be_final)
        if may_be_final:
            self._last_checked = query, screening
        return screening.findings

    def report_security(
        self, published: TransmissionSolution, rows: SecurityRows | None
    ) -> tuple[SecurityCheck, Tables]:
        """Return the check of the ``published`` solution and, unless it has failed, ``SECURITY_TABLES``."""
        findings, rows = Findings(None), rows or _NO_ROWS
        screening = self._screen_solution(findings, published, rows.terminal_pairs, rows.bus_pairs)
        if findings.violations:
            return SecurityCheck(tuple(findings.violations)), {}
        report = create_security_report(self.policy, screening, rows)
        summary = summarize_security(self._network, self.policy, report, published.generator_q_mvar)
        tables = build_security_tables(self._network, self.policy, report)
        warnings = (*describe_insecurity(summary, tables), *describe_rejected_states(screening))
        return SecurityCheck((), summary, warnings), tables

    def verify_tables(
        self, published: TransmissionSolution, tables: Tables, summary: Mapping[str, Any]
    ) -> SecurityCheck:
        """Screen the ``published`` solution again, and compare its stored ``tables`` with the states."""
        findings, details = Findings(None), summary.get("security_details")
        has_reserve = isinstance(details, dict) and details.get("has_reactive_reserve") is True
        if report := read_security_report(findings, self._network, self.policy, self.outages, tables, has_reserve):
            screening = self._screen_solution(findings, published, *list_watched_pairs(report))
            if not findings.violations:
                confirm_security_report(findings, report, screening)
        if report is None or findings.violations:
            return SecurityCheck(tuple(findings.violations))
        return SecurityCheck((), summarize_security(self._network, self.policy, report, published.generator_q_mvar))

    def _screen_solution(
        self, findings: Findings, published: TransmissionSolution, terminals: IntegerArray, buses: IntegerArray
    ) -> CheckedScreening:
        verifier = OutageVerifier(self.create_point(published))
        terminals, buses = np.unique(terminals, axis=0), np.unique(buses, axis=0)
        query = ScreeningQuery(self.outages, np.inf, np.inf, watched_terminals=terminals, watched_buses=buses)
        screening = self._get_reusable_screening(verifier.point_digest, query)
        screening = screening or self._pool.screen_outages(verifier.point, query, True)
        assert screening.states is not None
        checked = CheckedScreening(verifier, self.outages, screening.findings.outages, screening.states)
        check_coverage(findings, checked)
        return checked

    def _get_reusable_screening(self, point_digest: str, query: ScreeningQuery) -> Screening | None:
        if self._last_checked is None:
            return None
        last_query, screening = self._last_checked
        is_reusable = (
            screening.states is not None
            and screening.states.point_digests == (point_digest,)
            and np.array_equal(np.sort(last_query.outages), query.outages)
            and _contains_pairs(last_query.watched_terminals, query.watched_terminals)
            and _contains_pairs(last_query.watched_buses, query.watched_buses)
        )
        return screening if is_reusable else None


def _contains_pairs(pairs: IntegerArray, expected_pairs: IntegerArray) -> bool:
    return set(map(tuple, expected_pairs.tolist())) <= set(map(tuple, pairs.tolist()))
