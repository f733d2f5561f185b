"""Deadlines that do not depend on the machines' clocks agreeing."""

from math import inf

from tdopf.cluster.catalog.records import CaseRecord, GridRecord
from tdopf.cluster.runtime.clock import CLOCK_TOLERANCE_SECONDS, CLUSTER_CLOCK
from tdopf.model.case_status import CaseStatus

PUBLICATION_RETRY_SECONDS = 0.25


def is_late_in_peer_time(case: CaseRecord) -> bool:
    """Return whether ``case`` is a new publication that a peer's time dates after its deadline.

    Either this host was paused or that peer's clocks jumped, so the case must stay pending until a host finds it
    overdue or the clocks agree.
    """
    lead_seconds = CLUSTER_CLOCK.state.peer_lead_seconds if CLUSTER_CLOCK.state else 0.0
    is_new_publication = case.status is CaseStatus.PUBLISHED and case.finished_before is None
    latency_seconds = (case.finished_at or 0.0) - case.received_at
    return is_new_publication and lead_seconds > CLOCK_TOLERANCE_SECONDS and latency_seconds >= case.deadline_seconds


class DeadlineTracker:
    """Converts the deadlines of one grid's pending cases to this process's monotonic clock.

    A case's age when it is first seen is measured to the lower bound of cluster time, so no minority of clocks ends it
    early. The age cannot be negative, nor exceed the time since the start of the last read that did not contain the
    case. That limit omits a delay of the commit, and the monotonic clock omits a suspension, so the deadline is also no
    later than ``received_before`` implies.
    """

    def __init__(self) -> None:
        self._first_seen_and_expiry: dict[str, tuple[float, float]] = {}
        self._last_read_started = -inf

    def observe_grid(self, grid: GridRecord, *, read_started: float, now: float, earliest_time: float) -> None:
        """Record a linearizable read that ran from the monotonic time ``read_started`` until ``now``."""
        known = self._first_seen_and_expiry
        # Reads finish in any order: one that started before a case was first seen says nothing of its absence.
        current = {case_id: times for case_id, times in known.items() if times[0] >= read_started}
        for case in grid.pending:
            age = min(max(earliest_time - case.accepted_at, 0.0), now - self._last_read_started)
            remaining_at_acceptance = case.deadline_seconds - (case.accepted_at - case.received_at)
            first_seen, expiry = known.get(case.case_id, (now, now + remaining_at_acceptance - age))
            if case.received_before is not None:
                expiry = min(expiry, now + case.received_before + case.deadline_seconds - earliest_time)
            current[case.case_id] = first_seen, expiry
        self._first_seen_and_expiry = current
        self._last_read_started = max(self._last_read_started, read_started)

    def find_overdue_cases(self, grid: GridRecord, now: float) -> list[CaseRecord]:
        """Return the overdue cases of the observed ``grid``, except those that a later read has shown to have ended."""
        known = self._first_seen_and_expiry
        return [case for case in grid.pending if case.case_id in known and now >= known[case.case_id][1]]
